#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

#include "base/time.h"

namespace weir {

/// How long something took, each time: a histogram with four buckets for each doubling, from 1 µs to half a minute.
struct DurationHistogram {
  static constexpr std::size_t kBuckets = 97;

  /// Bucket n counts those under limit(n) that fit no earlier one. The last takes all the rest.
  std::array<std::uint64_t, kBuckets> buckets{};
  std::uint64_t count = 0;
  Duration total{}, longest{};

  static constexpr Duration limit(std::size_t bucket) {
    return 1us * (bucket < 4 ? bucket + 1 : (5 + bucket % 4) << (bucket / 4 - 1));
  }

  void record(Duration taken, std::uint64_t times = 1) {
    const auto micros = static_cast<std::uint64_t>(taken / 1us);
    const std::size_t shift = std::bit_width(micros >> 3);
    buckets[std::min<std::size_t>(4 * shift + (micros >> shift), kBuckets - 1)] += times;
    count += times;
    total += taken * static_cast<std::int64_t>(times);
    longest = std::max(longest, taken);
  }

  /// A time that at least this share of them did not exceed, and at most a quarter above the least such time.
  Duration quantile(double share) const {
    std::uint64_t seen = 0;
    for (std::size_t n = 0; n + 1 < kBuckets; ++n) {
      if ((seen += buckets[n]) >= share * count) return std::min(limit(n), longest);
    }
    return longest;
  }
};

}  // namespace weir
