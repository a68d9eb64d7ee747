#pragma once

#include <algorithm>
#include <cstdint>
#include <initializer_list>
#include <iterator>

#include "base/split_mix.h"
#include "base/time.h"

namespace weir::sim {

/// SplitMix64 with a few distributions of our own: the standard library's differ between implementations, and a seed
/// must mean the same run everywhere.
class Random : public SplitMix {
 public:
  using SplitMix::SplitMix;

  /// A generator whose draws do not disturb this one's.
  Random fork() { return Random(next()); }

  std::uint64_t below(std::uint64_t bound) { return next() % bound; }
  /// Both ends are included.
  std::int64_t between(std::int64_t low, std::int64_t high) { return low + below(high - low + 1); }
  Duration between(Duration low, Duration high) { return Duration(between(low.count(), high.count())); }
  bool percent(unsigned chance) { return below(100) < chance; }

  /// As likely to fall in any doubling of `low` as in another, so that small values are tried as often as large.
  std::int64_t scaled(std::int64_t low, std::int64_t high) {
    int doublings = 0;
    while (low << (doublings + 1) < high) ++doublings;
    const std::int64_t least = low << below(doublings + 1);
    return between(least, std::min(high, 2 * least));
  }
  Duration scaled(Duration low, Duration high) { return Duration(scaled(low.count(), high.count())); }

  template <class T>
  T one_of(std::initializer_list<T> choices) {
    return choices.begin()[below(choices.size())];
  }
  template <class Range>
  decltype(auto) pick(Range&& range) {
    return *std::next(std::begin(range), below(std::size(range)));
  }
};

}  // namespace weir::sim
