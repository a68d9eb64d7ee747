#pragma once

#include <algorithm>
#include <bit>
#include <cmath>
#include <vector>

#include "bench/generator/workload/workload.h"

namespace weir::bench {

/// Latencies, in buckets of 32 µs up to 2 ms and of at most 3% beyond. A percentile is the top of its bucket, so it is
/// never too low.
struct Histogram {
  void record(Micros latency, std::uint64_t times = 1) {
    const std::size_t bucket = bucket_of(std::max<Micros>(latency, 0));
    if (bucket >= counts.size()) counts.resize(bucket + 1);
    counts[bucket] += times;
    max = std::max(max, latency);
  }

  void add(const Histogram& other) {
    if (other.counts.size() > counts.size()) counts.resize(other.counts.size());
    for (std::size_t i = 0; i < other.counts.size(); ++i) counts[i] += other.counts[i];
    max = std::max(max, other.max);
  }

  void clear() {
    counts.clear();
    max = 0;
  }

  std::uint64_t count() const {
    std::uint64_t sum = 0;
    for (const std::uint64_t in_bucket : counts) sum += in_bucket;
    return sum;
  }

  Micros percentile(double percent) const {
    const double rank = std::ceil(percent / 100 * static_cast<double>(count()));
    std::uint64_t seen = 0;
    for (std::size_t bucket = 0; bucket < counts.size(); ++bucket) {
      seen += counts[bucket];
      if (static_cast<double>(seen) >= rank) return std::min(top_of(bucket), max);
    }
    return max;
  }

  std::vector<std::uint64_t> counts;
  Micros max = 0;

 private:
  static constexpr int kGrainBits = 5, kStepBits = 5;

  static std::size_t bucket_of(Micros latency) {
    const std::uint64_t grains = latency >> kGrainBits;
    const int shift = std::max(0, static_cast<int>(std::bit_width(grains)) - kStepBits - 1);
    return (shift << kStepBits) + (grains >> shift);
  }
  static Micros top_of(std::size_t bucket) {
    const int shift = std::max(0, static_cast<int>(bucket >> kStepBits) - 1);
    return static_cast<Micros>(bucket - (shift << kStepBits) + 1) << (shift + kGrainBits);
  }
};

}  // namespace weir::bench
