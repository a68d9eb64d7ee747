#pragma once

#include <atomic>
#include <thread>
#include <vector>

namespace weir::bench {

/// Calls work(0) to work(count - 1) on up to `threads` threads, the caller's among them.
template <class Work>
void in_parallel(std::size_t count, unsigned threads, Work work) {
  std::atomic<std::size_t> next = 0;
  const auto drain = [&] {
    for (std::size_t i = next++; i < count; i = next++) work(i);
  };
  std::vector<std::jthread> helpers;
  while (helpers.size() + 1 < std::min<std::size_t>(threads, count)) helpers.emplace_back(drain);
  drain();
}

}  // namespace weir::bench
