#include "core/flow/replay_allowance.h"

#include <gtest/gtest.h>

namespace weir {
namespace {

TEST(ReplayAllowance, IsOneChunkInAQuietTurn) {
  ReplayAllowance allowance(1000);
  allowance.spend(999);
  EXPECT_FALSE(allowance.is_spent());
  allowance.spend(1);
  EXPECT_TRUE(allowance.is_spent());
}

TEST(ReplayAllowance, OutrunsTheLiveEventsOfALongTurnButHasALimit) {
  ReplayAllowance allowance(1000);
  allowance.on_live(2000);
  EXPECT_GT(allowance.bytes(), 4 * 2000);
  allowance.on_live(1'000'000);
  EXPECT_LT(allowance.bytes(), 20 * 1000);
}

TEST(ReplayAllowance, CarriesNothingOverToTheNextTurn) {
  ReplayAllowance allowance(1000);
  allowance.on_live(2000);
  allowance.spend(100'000);
  allowance.begin_turn();
  EXPECT_EQ(allowance.bytes(), 1000);
  EXPECT_FALSE(allowance.is_spent());
}

}  // namespace
}  // namespace weir
