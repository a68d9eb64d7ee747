#pragma once

#include <algorithm>
#include <vector>

#include "base/registry.h"
#include "matching/index/condition.h"
#include "matching/index/node.h"

namespace weir::match {

/// How the values of a feature become bytes. Byte zero is for absence.
///
/// A number's byte is its place on the scale, roughly. The values of a set fall into 16 *bins*, which are the byte's
/// upper four bits. Each listed value has a bin to itself, and all others share the remaining bytes by their hashes.
struct Encoding {
  static constexpr std::size_t kMaxListed = 13;

  Feature feature;
  Scale scale;
  std::vector<Key> listed;  ///< Ascending.
};

/// An Encoding that is in use. It gives events their bytes, and conditions their tests. The Catalog owns it.
class Axis : public Registered, public Encoding {
 public:
  explicit Axis(const Encoding& encoding);

  static std::uint8_t byte_of_place(Place place) {
    return std::min<std::int64_t>(
        std::max<std::int64_t>(std::int64_t(place - Scale::kSpanStart) >> (Scale::kSpanBits - 8), 1), UINT8_MAX);
  }
  /// This never reverses the order of two numbers. It rounds to odd, so that `x > 100` does not tie with 100.
  std::array<Word, 2> words_of(TwoDoubles numbers, Unit unit) const {
    constexpr std::int64_t kDropped = (1 << 29) - 1;
    const auto in_places = [&](double number) {
      return double(std::int64_t(scale(number) - Scale::kSpanStart)) * 0x1p-22;
    };
    const auto bits = TwoMasks(unit == Unit::steps ? scale.in_steps(numbers)
                                                   : TwoDoubles{in_places(numbers[0]), in_places(numbers[1])});
    const TwoDoubles size = absolute(TwoDoubles((bits | ((bits & kDropped) + kDropped)) & ~kDropped));
    const TwoDoubles limited = size > 0 ? lesser_of(greater_of(size, two(0x1p-100)), two(0x1p100)) : two(0);
    const auto words = TwoDoubles(TwoMasks(limited) | (bits & INT64_MIN) | ~(numbers <= Interval::kInfinity));
    return {Word(words[0]), Word(words[1])};
  }
  /// Whether every number that has the word of a bound is inside the range.
  bool has_exact_words(const Condition& range, Unit unit) const;
  std::uint8_t byte_of_key(Key key) const {
    const std::uint64_t hash = key * multiplier_;
    const unsigned bin = guesses_[hash >> 56], is_own = -unsigned{keys_[bin] == key};
    const unsigned shared = first_shared_ + (((hash ^ hash >> 32) * multiplier_ >> 32) * (256 - first_shared_) >> 32);
    return (bin << 4 & is_own) | (shared & ~is_own);
  }

  /// Fills in the part of a condition on this feature that depends on the encoding.
  void locate(Condition& condition);
  /// Takes the bytes of a sample of events, from which locate() estimates shares.
  void learn_shares(std::span<const std::uint8_t> bytes);
  float share_passing(Test test) const;

 private:
  bool has_own_bin(Key key) const { return keys_[guesses_[key * multiplier_ >> 56]] == key; }
  bool try_multiplier(std::uint64_t multiplier);
  void locate_set(Condition& set) const;

  // A perfect hash from the listed values to their bins.
  std::uint64_t multiplier_ = 0, first_shared_;
  std::array<Key, 16> keys_;
  std::array<std::uint8_t, 256> guesses_;

  std::array<std::array<float, 16>, 4> share_of_bins_;  ///< For each four bits of a mask.
  std::array<float, 257> share_below_;                  ///< By byte.
};

}  // namespace weir::match
