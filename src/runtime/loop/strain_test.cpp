#include "runtime/loop/strain.h"

#include <gtest/gtest.h>

namespace weir::loop {
namespace {

class StrainTest : public testing::Test {
 protected:
  /// Whether it is strained after so many turns of two milliseconds.
  bool after(int turns, Duration worked) {
    while (turns-- > 0) strain.on_turn(2ms, worked);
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

TEST_F(StrainTest, ItPassesSoonAfterTheBurst) {
  ASSERT_TRUE(after(1000, 2ms));
  EXPECT_FALSE(after(20, 500us));
}

TEST_F(StrainTest, OneLongSleepEndsIt) {
  ASSERT_TRUE(after(1000, 2ms));
  strain.on_turn(150ms, 100us);
  EXPECT_FALSE(strain.pressure().is_strained);
}

}  // namespace
}  // namespace weir::loop
