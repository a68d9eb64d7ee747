#include "base/linger.h"

#include <gtest/gtest.h>

namespace weir {
namespace {

constexpr Instant kLongAfterStart = Instant() + 1h;

int batches_in_a_second(Linger linger, std::size_t writes) {
  int count = 0;
  for (Instant now = kLongAfterStart; now < kLongAfterStart + 1s; now = std::max(now, linger.next())) {
    linger.on_batch(now, writes);
    ++count;
  }
  return count;
}

TEST(Linger, AFewBatchesAfterAnIdleTimeDoNotWait) {
  Linger linger(500us);
  for (int batch = 0; batch < 6; ++batch) {
    linger.on_batch(kLongAfterStart);
    EXPECT_LE(linger.next(), kLongAfterStart);
  }
  linger.on_batch(kLongAfterStart);
  EXPECT_GT(linger.next(), kLongAfterStart);
}

TEST(Linger, TheWaitGrowsWithTheRootOfTheCostUpToALimit) {
  EXPECT_NEAR(batches_in_a_second(Linger(500us), 1), 2000, 10);
  EXPECT_NEAR(batches_in_a_second(Linger(500us), 100), 200, 2);
  EXPECT_NEAR(batches_in_a_second(Linger(500us), 1'000'000), 1s / Linger::kLongest, 1);
}

TEST(Linger, FullBatchesThatWentEarlyAreNotPaidForLater) {
  Linger linger(500us);
  for (int batch = 0; batch < 1000; ++batch) linger.on_batch(kLongAfterStart);
  EXPECT_EQ(linger.next(), kLongAfterStart + 500us);
}

TEST(Linger, ABurstDoublesOnlyShortWaits) {
  const auto wait_in_burst = [](Duration usual) {
    const Instant now(1h);
    Linger linger(usual, /*saved_up=*/0);
    linger.on_batch(now, 1, /*is_in_burst=*/true);
    return linger.next() - now;
  };
  EXPECT_EQ(wait_in_burst(2ms), 4ms);
  EXPECT_EQ(wait_in_burst(5ms), 6ms);
  EXPECT_EQ(wait_in_burst(15ms), 15ms);
}

}  // namespace
}  // namespace weir
