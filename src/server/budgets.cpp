#include "server/budgets.h"

#include <ctime>

#include "runtime/heap/heap.h"
#include "runtime/os/memory.h"
#include "runtime/os/process.h"
#include "server/settings.h"

namespace weir::server {
namespace {

/// Reading the heap is much of an idle broker's work, and one that has hardly run can have allocated little.
std::uint64_t recent_heap_bytes() {
  constexpr std::clock_t kProcessorTimeBetweenReadings = CLOCKS_PER_SEC / 200;
  thread_local std::clock_t next_reading = 0;
  thread_local std::uint64_t bytes = 0;
  if (const std::clock_t now = std::clock(); now >= next_reading) {
    next_reading = now + kProcessorTimeBetweenReadings;
    bytes = heap::bytes_in_use();
  }
  return bytes;
}

}  // namespace

std::size_t files_for_stomp() { return os::raise_open_file_limit() / 4; }

std::size_t files_in_reserve() {
  return std::min<std::size_t>((os::raise_open_file_limit() - files_for_stomp()) / 2, 1024);
}

Settings with_memory_limit(const Settings& tuning) {
  constexpr std::uint64_t kLeastShare = 512 << 20;
  const std::uint64_t usable = os::available_memory() / 3 * 2;
  Settings settings = tuning;
  if (settings[setting::memory_limit] == 0)
    settings[setting::memory_limit] =
        std::max(usable / tuning[setting::brokers_on_host], std::min(usable, kLeastShare));
  settings[setting::memory_limit] = std::min(settings[setting::memory_limit], usable);
  return settings;
}

std::uint64_t memory_for_spare(const Settings& tuning) {
  constexpr std::uint64_t kLeast = 128 << 20;
  return std::max(with_memory_limit(tuning)[setting::memory_limit] / 4, kLeast);
}

std::uint64_t memory_for_shedding(const gateway::Metrics& stomp, const accept::Metrics& acceptor,
                                  const http::Server& http) {
  const std::uint64_t all = recent_heap_bytes(), handshakes = acceptor.handshakes * accept::Acceptor::kHandshakeBytes;
  return all - std::min(all, stomp.held_bytes + handshakes + http.body_bytes());
}

std::uint64_t memory_for_stomp(const Settings& tuning) {
  constexpr std::uint64_t kLeast = 32 << 20;
  return std::min(tuning[setting::stomp_bytes], std::max(with_memory_limit(tuning)[setting::memory_limit] / 4, kLeast));
}

}  // namespace weir::server
