#include "server/strain.h"

#include <gtest/gtest.h>

namespace weir::server {
namespace {

class StrainTest : public testing::Test {
 protected:
  /// Whether the strain is high after so many turns of two milliseconds.
  bool after(int turns, Duration worked, Duration late = 0us) {
    while (turns-- > 0) strain.on_turn(2ms, worked, late);
    return strain.is_high();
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

TEST_F(StrainTest, QueueingForAProcessorIsStrainThoughTheLoopDoesLittle) { EXPECT_TRUE(after(20, 200us, 1700us)); }

TEST_F(StrainTest, ATimersUsualLatenessIsNotQueueing) { EXPECT_FALSE(after(1000, 1600us, 60us)); }

TEST_F(StrainTest, ItPassesSoonAfterTheBurst) {
  ASSERT_TRUE(after(1000, 1ms, 1ms));
  EXPECT_FALSE(after(20, 500us));
}

TEST_F(StrainTest, OneLongSleepEndsIt) {
  ASSERT_TRUE(after(1000, 2ms));
  strain.on_turn(150ms, 100us, 0us);
  EXPECT_FALSE(strain.is_high());
}

}  // namespace
}  // namespace weir::server
