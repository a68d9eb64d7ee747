#include "runtime/loop/strain.h"

#include <gtest/gtest.h>

namespace weir::loop {
namespace {

class StrainTest : public testing::Test {
 protected:
  /// Whether it is strained after so many turns of two milliseconds.
  bool after(int turns, Duration worked, Duration late = 0us) {
    while (turns-- > 0) strain.on_turn(2ms, worked, late);
    return strain.pressure().is_strained;
  }

  Strain strain{0.85};
};

TEST_F(StrainTest, ALoopThatRestsHalfTheTimeIsNotStrained) { EXPECT_FALSE(after(1000, 1ms)); }

TEST_F(StrainTest, ALoopThatFillsItsProcessorIsStrainedEarlyInABurst) {
  after(1000, 500us);
  EXPECT_TRUE(after(20, 2ms));
}

TEST_F(StrainTest, OneFullTurnIsNoStrain) {
  after(1000, 500us);
  EXPECT_FALSE(after(1, 2ms));
}

TEST_F(StrainTest, QueueingForAProcessorLengthensRestsButPutsNothingOff) {
  EXPECT_FALSE(after(1000, 200us, 120us));
  const double slightly_crowded = strain.pressure().stretch;
  EXPECT_GT(slightly_crowded, 1);
  EXPECT_FALSE(after(1000, 200us, 300us));
  const double crowded = strain.pressure().stretch;
  EXPECT_GT(crowded, slightly_crowded);
  EXPECT_FALSE(after(20, 200us, 1700us));
  EXPECT_GT(strain.pressure().stretch, crowded);
}

TEST_F(StrainTest, ATimersUsualLatenessIsNotQueueing) {
  after(1000, 2ms, 60us);
  EXPECT_EQ(strain.pressure().stretch, 1);
}

TEST_F(StrainTest, ItPassesSoonAfterTheBurst) {
  ASSERT_TRUE(after(1000, 2ms));
  EXPECT_FALSE(after(20, 500us));
}

TEST_F(StrainTest, OnlyLastingWorkLeavesNoTimeToSpare) {
  after(50, 2ms);
  EXPECT_TRUE(strain.has_time_to_spare());
  after(2000, 1ms);
  EXPECT_FALSE(strain.has_time_to_spare());
}

TEST_F(StrainTest, OneLongSleepEndsIt) {
  ASSERT_TRUE(after(1000, 2ms));
  strain.on_turn(150ms, 100us, 0us);
  EXPECT_FALSE(strain.pressure().is_strained);
}

}  // namespace
}  // namespace weir::loop
