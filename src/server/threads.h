#pragma once

#include <algorithm>
#include <cmath>

#include "core/cluster/settings.h"
#include "core/edge/sessions/settings.h"
#include "runtime/os/control_groups.h"
#include "runtime/os/memory.h"
#include "server/settings.h"

namespace weir::server {

/// The setting `threads`, or else one and a half shares of the cores, since a machine's brokers are seldom all busy at
/// the same moment.
inline std::size_t threads_of(const Settings& tuning) {
  constexpr std::size_t kMostByDefault = 32;           // The broker's one loop cannot feed more.
  constexpr std::uint64_t kMemoryForEach = 256 << 20;  // Stacks and buffers then take a small part of it.
  if (tuning[setting::threads] > 0) return tuning[setting::threads];
  const std::size_t brokers = tuning[setting::brokers_on_host], cores = os::available_cores();
  const std::size_t share =
      std::min({cores, (3 * cores + brokers) / (2 * brokers), os::available_memory() / kMemoryForEach});
  return std::clamp<std::size_t>(share, 1, kMostByDefault);
}

inline double cores_of(const Settings& tuning) {
  return static_cast<double>(os::available_cores()) / tuning[setting::brokers_on_host];
}

/// A turn and a write cost the same however few cores a broker has, so one that has few must take them less often.
inline Duration linger_of(const Settings& tuning) {
  constexpr double kEnoughCores = 3, kMostFactor = 4;
  return std::chrono::duration_cast<Duration>(tuning[setting::linger] *
                                              std::clamp(std::sqrt(kEnoughCores / cores_of(tuning)), 1.0, kMostFactor));
}

/// The setting is the work that a broker can do without batching on half a core.
inline std::uint64_t idle_work_of(const Settings& tuning) {
  return std::llround(tuning[setting::idle_work] * std::min(2 * cores_of(tuning), 1.0));
}

/// A small write and the reply to it take about 30 µs, so at this pace they take a third of the broker's cores.
inline Duration time_between_client_writes(const Settings& tuning) {
  return std::chrono::duration_cast<Duration>(100us / cores_of(tuning));
}

/// Each checkpoint wakes the client and both holders, and costs two flushes. It only shortens the replay after a
/// failure.
inline Duration checkpoint_of(const Settings& tuning) {
  constexpr double kEnoughCores = 0.25, kMostFactor = 8;
  return std::chrono::duration_cast<Duration>(tuning[setting::checkpoint] *
                                              std::clamp(kEnoughCores / cores_of(tuning), 1.0, kMostFactor));
}

/// Where brokers outnumber their machine's cores, another relay brings no processor with it, and costs its edges
/// another link (journal/lanes-and-blocks.md).
inline std::uint32_t relay_percent_of(const Settings& tuning) {
  const std::uint32_t percent = tuning[setting::relay_percent];
  if (percent != Settings()[setting::relay_percent]) return percent;
  return percent * std::min(cores_of(tuning), 1.0);
}

}  // namespace weir::server
