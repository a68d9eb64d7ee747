#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace weir {

/// How a broker's disk is doing. Each broker measures its own (core/log/journal/disk_monitor.h) and sends this in its
/// heartbeats. It decides only where logs are kept: no promise depends on it.
struct DiskHealth {
  enum class State : std::uint8_t {
    healthy,
    slow,        ///< It hangs or is very slow. Its logs move to any broker whose disk is much faster.
    recovering,  ///< It was slow a short while ago. It keeps the logs that it still has, but is the last to get more.
  };

  static constexpr int kFieldNumbers[] = {1, 2};
  State state = State::healthy;
  /// How long its latest read or flush took, or how long the present one has waited, whichever is longer.
  std::uint32_t latency_ms = 0;

  bool is_healthy() const { return state == State::healthy; }
  bool is_slow() const { return state == State::slow; }
  Duration latency() const { return 1ms * latency_ms; }
};

/// Whether a log should leave the disk `holder` for the disk `candidate`. `slow_disk` is the setting of that name.
///
/// A slow disk is judged against the one that would replace it, so nothing moves when all are slow together.
inline bool is_worth_leaving(DiskHealth holder, DiskHealth candidate, Duration slow_disk) {
  constexpr int kTimesFaster = 4, kAssumedOfARecentlySlowDisk = 5;
  if (!holder.is_slow() || holder.latency() < slow_disk) return false;
  // A disk that was slow until its logs left it may be fast now only because it is idle. If we believed its latency,
  // logs would keep moving around a cluster whose disks are all overloaded.
  const Duration assumed = candidate.is_healthy() ? 0s : kAssumedOfARecentlySlowDisk * slow_disk;
  return holder.latency() >= kTimesFaster * std::max(candidate.latency(), assumed);
}

}  // namespace weir
