#include "base/durations.h"

#include <gtest/gtest.h>

namespace weir {
namespace {

TEST(Durations, ATimeFallsInTheFirstBucketWhoseLimitIsAboveIt) {
  for (std::size_t bucket = 0; bucket + 1 < Durations::kBuckets; ++bucket) {
    Durations durations;
    durations.record(Durations::limit(bucket) - 1ns);
    durations.record(Durations::limit(bucket), 2);
    EXPECT_EQ(durations.buckets[bucket], 1u);
    EXPECT_EQ(durations.buckets[bucket + 1], 2u);
  }
}

TEST(Durations, ABoundIsNeverTooLowAndAtMostAQuarterTooHigh) {
  Durations durations;
  durations.record(3100us, 99);
  durations.record(1h);
  EXPECT_GE(durations.bound(0.99), 3100us);
  EXPECT_LE(durations.bound(0.99), 3875us);
  EXPECT_EQ(durations.bound(1), 1h);
}

}  // namespace
}  // namespace weir
