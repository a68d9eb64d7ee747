#pragma once

#include <algorithm>
#include <cstddef>

#include "base/prefetch.h"
#include "matching/index/work_list.h"

namespace weir::match {

/// Call it before reading each of `size` items in turn. Now and then it calls fetch(first, end) for a burst of later ones.
///
/// A prefetch that misses the TLB holds the processor up until the page tables have been walked. Prefetches that follow
/// each other closely are walked for together, while those that are spread through a long loop wait one by one.
template <std::size_t kBurst>
[[gnu::always_inline]] inline void prefetch_in_bursts(std::size_t reading, std::size_t size, auto fetch) {
  if (reading % kBurst != 0) [[likely]] return;
  fetch(std::min(reading == 0 ? 0 : reading + kBurst, size), std::min(reading + 2 * kBurst, size));
}

/// Gathers lines that are about to be written, to prefetch them in one burst.
class Burst {
 public:
  void add(const void* address) { lines_.push(address); }
  void add(const void* first, std::size_t bytes) {
    for (std::size_t at = 0; at < bytes; at += 64) add(static_cast<const char*>(first) + at);
  }
  void prefetch() {
    for (const void* line : lines_) prefetch_to_write(line);
    lines_.clear();
  }

 private:
  WorkList<const void*> lines_;
};

}  // namespace weir::match
