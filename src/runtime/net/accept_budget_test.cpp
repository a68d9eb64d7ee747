#include "runtime/net/accept_budget.h"

#include <gtest/gtest.h>

namespace weir::net {
namespace {

/// Takes turns that use all that they may, with a millisecond between them, and returns the time that they used.
Duration used_in(Duration length, AcceptBudget& budget, Instant& now) {
  Duration used{};
  for (const Instant end = now + length; now < end; now += 1ms) {
    const Duration allowed = budget.allowance(now);
    EXPECT_LE(allowed, 8ms);
    budget.spend(allowed, now += allowed);
    used += allowed;
  }
  return used;
}

TEST(AcceptBudget, GivesACrowdMostOfTheTimeAndAFloodLittle) {
  AcceptBudget budget;
  Instant now = Instant() + 1h;
  for (int crowd = 0; crowd < 2; ++crowd, now += 2s) {
    EXPECT_GT(used_in(60ms, budget, now), 50ms);
    EXPECT_LT(used_in(10s, budget, now), 600ms);
  }
}

}  // namespace
}  // namespace weir::net
