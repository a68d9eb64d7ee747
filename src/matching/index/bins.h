#pragma once

#include <span>

#include "base/split_mix.h"
#include "matching/index/condition.h"
#include "matching/index/row.h"

namespace weir::match {

/// What an event has on a dimension where it has no value. As a number it is NaN.
inline constexpr Key kAbsentKey = ~Key{0};

/// Sorts the values of a dimension into the 32 bins of a mask. Each listed value has a bin to itself, and so has
/// absence. All other values share the remaining bins by their hashes.
class Bins {
 public:
  static constexpr std::size_t kCount = 32;
  static constexpr Word kAbsent = 1;

  /// There may be at most Field::kMaxListed.
  explicit Bins(std::span<const Key> listed) : own_(listed.size() + 1) {
    keys_.fill(kAbsentKey);
    std::ranges::copy(listed, keys_.begin() + 1);
    for (SplitMix random(0); !try_multiplier(random.next() | 1);) {
    }
  }

  bool has_own_bin(Key key) const { return keys_[guess(key * multiplier_)] == key; }
  unsigned bin_of(Key key) const {
    const std::uint64_t hash = key * multiplier_;
    const unsigned own = guess(hash),
                   shared = own_ + (((hash ^ hash >> 32) * multiplier_ >> 32) * (kCount - own_) >> 32);
    const unsigned is_own = -unsigned{keys_[own] == key};
    return (own & is_own) | (shared & ~is_own);
  }

  /// The bins of all events that may pass a condition on a set. Clears `is_exact` unless they all do.
  Word mask_for(const Condition& set, bool& is_exact) const {
    Word mask = 0;
    for (std::size_t i = 0; i < set.size(); ++i) {
      const Key key = set.feature.facet == Facet::presence && set.key(i) == 0 ? kAbsentKey : set.key(i);
      const bool is_own = has_own_bin(key);
      is_exact &= is_own;
      mask |= Word{is_own || !set.is_negated} << bin_of(key);
    }
    return set.is_negated ? ~(mask | kAbsent) : mask;
  }

 private:
  unsigned guess(std::uint64_t hash) const { return guesses_[hash >> 56]; }

  /// Succeeds if it makes a perfect hash of the listed values, which about one in five does.
  bool try_multiplier(std::uint64_t multiplier) {
    multiplier_ = multiplier;
    guesses_.fill(0);
    for (unsigned bin = 0; bin < own_; ++bin) guesses_[keys_[bin] * multiplier >> 56] = bin;
    return std::all_of(keys_.begin(), keys_.begin() + own_, [&](Key key) { return has_own_bin(key); });
  }

  std::uint64_t multiplier_ = 0, own_;
  std::array<Key, kCount> keys_;
  std::array<std::uint8_t, 256> guesses_;
};

}  // namespace weir::match
