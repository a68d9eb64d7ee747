#pragma once

#include <algorithm>
#include <cstddef>

namespace weir::match {

/// Prefetches for a loop over a list, which may grow meanwhile. The prefetches are issued in bursts, because each may
/// have to walk the page tables, and the processor overlaps those walks only if few other instructions lie between.
class Bursts {
 public:
  /// Call it before reading each item. It calls prefetch(index) for later ones.
  [[gnu::always_inline]] void advance(std::size_t reading, std::size_t size, auto prefetch) {
    if (next_ > reading + kBurst) [[likely]]
      return;
    for (const std::size_t end = std::min(size, reading + 2 * kBurst); next_ < end; ++next_) prefetch(next_);
  }

 private:
  static constexpr std::size_t kBurst = 32;

  std::size_t next_ = 0;
};

}  // namespace weir::match
