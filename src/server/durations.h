#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

#include "base/time.h"

namespace weir::server {

/// How long something took, each time.
struct Durations {
  /// Bucket n counts those under 2^n microseconds that fit no earlier one. The last takes all the rest.
  std::array<std::uint64_t, 24> buckets{};
  std::uint64_t count = 0;
  Duration total{}, longest{};

  void record(Duration taken) {
    ++buckets[std::min<std::size_t>(std::bit_width(static_cast<std::uint64_t>(taken / 1us)), buckets.size() - 1)];
    ++count;
    total += taken;
    longest = std::max(longest, taken);
  }

  /// A time that at least this share of them did not exceed, and at most twice the least such time.
  Duration bound(double share) const {
    std::uint64_t seen = 0;
    for (std::size_t n = 0; n + 1 < buckets.size(); ++n) {
      if ((seen += buckets[n]) >= share * count) return std::min<Duration>(1us * (1 << n), longest);
    }
    return longest;
  }
};

}  // namespace weir::server
