#include "base/duration_histogram.h"

#include <gtest/gtest.h>

namespace weir {
namespace {

TEST(DurationHistogram, ATimeFallsInTheFirstBucketWhoseLimitIsAboveIt) {
  for (std::size_t bucket = 0; bucket + 1 < DurationHistogram::kBuckets; ++bucket) {
    DurationHistogram durations;
    durations.record(DurationHistogram::limit(bucket) - 1ns);
    durations.record(DurationHistogram::limit(bucket), 2);
    EXPECT_EQ(durations.buckets[bucket], 1u);
    EXPECT_EQ(durations.buckets[bucket + 1], 2u);
  }
}

TEST(DurationHistogram, AQuantileIsNeverTooLowAndAtMostAQuarterTooHigh) {
  DurationHistogram durations;
  durations.record(3100us, 99);
  durations.record(1h);
  EXPECT_GE(durations.quantile(0.99), 3100us);
  EXPECT_LE(durations.quantile(0.99), 3875us);
  EXPECT_EQ(durations.quantile(1), 1h);
}

}  // namespace
}  // namespace weir
