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
}

void Axis::locate(Condition& condition) {
  condition.axis = this;
  if (feature.facet == Facet::infix) return;  // A string has many, and only one byte.
  if (feature.is_set) {
    condition.test = test_of_set(condition);
    condition.is_test_exact = condition.size() <= listed.size();
    for (std::size_t i = 0; condition.is_test_exact && i < condition.size(); ++i)
      condition.is_test_exact = has_own_bin(condition.key(i));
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
    return std::isfinite(bound) && word_of(next_double(bound, is_high), unit) != word_of(bound, unit);
  };
  return (!range.has_low() || is_exact(range.interval.low, false)) &&
         (!range.has_high() || is_exact(range.interval.high, true));
}

Test Axis::test_of_set(const Condition& set) const {
  if (set.size() == 1 && !set.is_negated) return Test::of_range(byte_of_key(set.key(0)), byte_of_key(set.key(0)));
  unsigned mask = 0;
  for (std::size_t i = 0; i < set.size(); ++i)
    mask |= unsigned{!set.is_negated || has_own_bin(set.key(i))} << (byte_of_key(set.key(i)) >> 4);
  return Test::of_mask(set.is_negated ? ~(mask | 1) : mask);
}

float Axis::share_passing(Test test) const {
  if (!test.is_mask) return share_below_[std::min(test.a + test.b + 1, 256)] - share_below_[test.a];
  float share = 0;
  for (unsigned bins = test.mask(); bins; bins &= bins - 1) {
    const std::size_t first = 16 * std::size_t(std::countr_zero(bins));
    share += share_below_[first + 16] - share_below_[first];
  }
  return share;
}

}  // namespace weir::match
