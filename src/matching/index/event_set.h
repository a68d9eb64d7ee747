#pragma once

#include <emmintrin.h>

#include "matching/index/catalog.h"

namespace weir::match {

/// A subset of the group of events being matched, as a bitmap.
class EventSet {
 public:
  bool has(std::size_t event) const { return words_[event / 64] >> event % 64 & 1; }
  std::size_t size() const { return std::popcount(words_[0]) + std::popcount(words_[1]); }
  void for_each(auto visit) const {
    for (std::size_t word = 0; word < words_.size(); ++word)
      for (std::uint64_t bits = words_[word]; bits; bits &= bits - 1) visit(64 * word + std::countr_zero(bits));
  }

  /// Adds those of the first `count` events that lie in the bounding box. It tests four at a time.
  void admit(const Layout& layout, const BoundingBox& box, std::size_t count, const Positions* const* positions) {
    for (std::size_t base = 0; base < count; base += 64) {
      const std::size_t end = std::min<std::size_t>(64, count - base);
      std::uint64_t open = 0;
      for (std::size_t first = 0; first < end; first += 4) {
        __m128 passed = _mm_castsi128_ps(_mm_set1_epi8(-1));
#pragma GCC unroll 4
        for (std::size_t c = 0; c < kBoxColumns; ++c) {
          const __m128 values = _mm_load_ps(&positions[layout.positions[c]]->rounded[base + first]) * layout.signs[c];
          passed = _mm_and_ps(passed, _mm_cmple_ps(_mm_set1_ps(box[c]), values));
        }
        open |= std::uint64_t(_mm_movemask_ps(passed)) << first;
      }
      words_[base / 64] |= open & ~0ull >> (64 - end);
    }
  }

 private:
  static_assert(Matches::kMaxEvents == 128);
  std::array<std::uint64_t, 2> words_{};
};

}  // namespace weir::match
