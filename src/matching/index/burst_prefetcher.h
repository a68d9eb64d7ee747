#pragma once

#include <algorithm>
#include <cstddef>

namespace weir::match {

/// Prefetches for a loop over a list, which may grow meanwhile. The prefetches are issued in bursts, because each may
/// have to walk the page tables, and the processor overlaps those walks only if few other instructions lie between.
class BurstPrefetcher {
 public:
  explicit BurstPrefetcher(std::size_t size = 32) : size_(size) {}

  /// Call it before reading each item. It calls prefetch(index) for later ones.
  [[gnu::always_inline]] void advance(std::size_t reading, std::size_t items, auto prefetch) {
    if (next_ > reading + size_) [[likely]]
      return;
    for (const std::size_t end = std::min(items, reading + 2 * size_); next_ < end; ++next_) prefetch(next_);
  }

 private:
  std::size_t size_, next_ = 0;
};

}  // namespace weir::match
