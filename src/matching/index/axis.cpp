#include "matching/index/axis.h"

#include <numeric>

#include "base/split_mix.h"
#include "matching/filter/constraint_view.h"

namespace weir::match {

Axis::Axis(const Encoding& encoding) : Encoding(encoding), first_shared_(16 * (listed.size() + 1)) {
  keys_.fill(kAbsentKey);
  std::ranges::copy(listed, keys_.begin() + 1);
  for (SplitMix random(0); !try_multiplier(random.next() | 1);) {
  }
  learn_shares({});
}

bool Axis::try_multiplier(std::uint64_t multiplier) {
  multiplier_ = multiplier;
  guesses_.fill(0);
  for (std::size_t bin = 0; bin <= listed.size(); ++bin) guesses_[keys_[bin] * multiplier >> 56] = bin;
  return std::ranges::all_of(keys_, [&](Key key) { return has_own_bin(key); });
}

// One more event is spread over all bytes, so that no share is zero.
void Axis::learn_shares(std::span<const std::uint8_t> bytes) {
  const float each = 1.0F / (bytes.size() + 1);
  share_below_.fill(each / 256);
  share_below_[0] = 0;
  for (const std::uint8_t byte : bytes) share_below_[byte + 1] += each;
  std::partial_sum(share_below_.begin(), share_below_.end(), share_below_.begin());
  for (std::size_t part = 0; part < share_of_bins_.size(); ++part) {
    share_of_bins_[part][0] = 0;
    for (unsigned bins = 1; bins < 16; ++bins) {
      const std::size_t first = 16 * (4 * part + std::countr_zero(bins));
      share_of_bins_[part][bins] =
          share_of_bins_[part][bins & (bins - 1)] + (share_below_[first + 16] - share_below_[first]);
    }
  }
}

void Axis::locate(Condition& condition) {
  condition.axis = this;
  if (feature.facet == Facet::infix) return;  // A string has many, and only one byte.
  if (feature.is_set) {
    locate_set(condition);
  } else {
    condition.first = condition.has_low() ? scale(condition.interval.low) : 0;
    condition.last = condition.has_high() ? scale(condition.interval.high) : INT64_MAX;
    condition.test = Test::of_range(byte_of_place(condition.first), byte_of_place(condition.last));
    if (!scale.is_fitted() && (condition.has_low() || condition.has_high())) return;
  }
  // A test that all sampled events pass still gets a spare place in a row, since they may have been made up.
  constexpr float kMostShare = 0.95F;
  const bool names_values = feature.is_set || condition.has_low() || condition.has_high();
  condition.share = std::min(share_passing(condition.test), names_values ? kMostShare : 1);
}

bool Axis::has_exact_words(const Condition& range, Unit unit) const {
  const auto is_exact = [&](double bound, bool is_high) {
    const auto [own, beyond] = words_of(TwoDoubles{bound, next_double(bound, is_high)}, unit);
    return std::isfinite(bound) && own != beyond;
  };
  return (!range.has_low() || is_exact(range.interval.low, false)) &&
         (!range.has_high() || is_exact(range.interval.high, true));
}

void Axis::locate_set(Condition& set) const {
  unsigned own_bins = 0, shared_bins = 0, byte = 0;
  for (std::size_t i = 0; i < set.size(); ++i) {
    byte = byte_of_key(set.key(i));
    own_bins |= unsigned{byte < first_shared_} << (byte >> 4);
    shared_bins |= unsigned{byte >= first_shared_} << (byte >> 4);
  }
  set.is_test_exact = shared_bins == 0 && !(own_bins & 1);
  set.test = set.is_negated    ? Test::of_mask(~(own_bins | 1))
             : set.size() == 1 ? Test::of_range(byte, byte)
                               : Test::of_mask(own_bins | shared_bins);
}

float Axis::share_passing(Test test) const {
  if (!test.is_mask) return share_below_[std::min(test.a + test.b + 1, 256)] - share_below_[test.a];
  float share = 0;
#pragma GCC unroll 4
  for (std::size_t part = 0; part < 4; ++part) share += share_of_bins_[part][(test.mask() >> 4 * part) % 16];
  return share;
}

}  // namespace weir::match
