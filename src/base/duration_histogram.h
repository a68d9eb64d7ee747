#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

#include "base/time.h"

namespace weir {

/// A histogram of how long something took, with four buckets for each doubling, from 1 µs to half a minute.
struct DurationHistogram {
  static constexpr std::size_t kBuckets = 97;

  /// Bucket n counts the times from limit(n - 1) up to, but not including, limit(n). The last bucket has no limit.
  std::array<std::uint64_t, kBuckets> buckets{};
  std::uint64_t count = 0;
  std::chrono::duration<double, std::micro>
      total{};  ///< A sample may count so many times that an integer would overflow.
  Duration longest{};

  static constexpr Duration limit(std::size_t bucket) {
    return 1us * (bucket < 4 ? bucket + 1 : (5 + bucket % 4) << (bucket / 4 - 1));
  }

  void record(Duration taken, std::uint64_t times = 1) {
    if (times == 0) return;
    const auto micros = static_cast<std::uint64_t>(taken / 1us);
    const std::size_t shift = std::bit_width(micros >> 3);
    buckets[std::min<std::size_t>(4 * shift + (micros >> shift), kBuckets - 1)] += times;
    count += times;
    total += taken * static_cast<double>(times);
    longest = std::max(longest, taken);
  }

  /// Returns a time that at least this share of the samples did not exceed. It is at most 25% above the exact quantile.
  Duration quantile(double share) const {
    std::uint64_t seen = 0;
    for (std::size_t n = 0; n + 1 < kBuckets; ++n) {
      seen += buckets[n];
      if (seen >= share * count) return std::min(limit(n), longest);
    }
    return longest;
  }
};

}  // namespace weir
