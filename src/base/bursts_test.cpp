#include "base/bursts.h"

#include <gtest/gtest.h>

namespace weir {
namespace {

struct BurstDetectorTest : testing::Test {
  /// Returns for how many of those milliseconds there was a burst.
  int play(int milliseconds, std::size_t bytes_in_each) {
    int in_burst = 0;
    for (; milliseconds > 0; --milliseconds) {
      detector.on_arrival(bytes_in_each);
      now += 1ms;
      in_burst += detector.update(now);
    }
    return in_burst;
  }

  BurstDetector detector{1000};
  Instant now;
};

TEST_F(BurstDetectorTest, SeesNearlyAllOfABurstAndLittleElse) {
  play(1000, 500);
  EXPECT_EQ(play(5000, 500), 0);
  EXPECT_GE(play(100, 1500), 95);
  EXPECT_LT(play(5000, 500), 50);
}

TEST_F(BurstDetectorTest, ARiseThatLastsBecomesUsual) {
  play(5000, 500);
  EXPECT_LT(play(10'000, 5000), 450);
}

TEST_F(BurstDetectorTest, ALightLoadHasNoBursts) {
  for (int round = 0; round < 10; ++round) EXPECT_EQ(play(1, 900) + play(500, 0), 0);
}

TEST(Postponement, GrowsWithinItsLimitDuringABurstAndThenFallsEvenly) {
  Postponement postponement;
  const Instant start;
  EXPECT_EQ(postponement.update(start, false, 70, 100), 0u);
  EXPECT_EQ(postponement.update(start, true, 70, 100), 70u);
  EXPECT_EQ(postponement.update(start, true, 70, 100), 100u);
  EXPECT_EQ(postponement.update(start + 250ms, false, 70, 100), 50u);
  EXPECT_EQ(postponement.update(start + 250ms, true, 10, 100), 60u);
  EXPECT_EQ(postponement.update(start + 1s, false, 0, 100), 0u);
}

}  // namespace
}  // namespace weir
