#include "runtime/net/write_budget.h"

#include <gtest/gtest.h>

namespace weir::net {
namespace {

int writes_allowed(WriteBudget& budget, Instant now, Duration waited = {}) {
  int writes = 0;
  while (writes < 1000 && budget.try_write(now, now - waited)) ++writes;
  return writes;
}

TEST(WriteBudget, SavesUpALittleAndThenKeepsToItsRate) {
  WriteBudget budget({.between_writes = 1ms, .longest_wait = 100ms});
  const Instant start = Instant() + 1h;
  EXPECT_EQ(writes_allowed(budget, start), 101);
  EXPECT_EQ(writes_allowed(budget, start + 8ms), 8);
}

TEST(WriteBudget, OverdueOutputLeavesAndMakesNoDebt) {
  WriteBudget budget({.between_writes = 1ms, .longest_wait = 100ms});
  const Instant start = Instant() + 1h;
  EXPECT_EQ(writes_allowed(budget, start, /*waited=*/100ms), 1000);
  EXPECT_EQ(writes_allowed(budget, start + 8ms), 8);
}

TEST(WriteBudget, AllowsFewerWritesWhileProcessorsAreScarce) {
  WriteBudget budget({.between_writes = 1ms, .longest_wait = 100ms});
  const Instant now = Instant() + 1h;
  int writes = 0;
  while (writes < 1000 && budget.try_write(now, now, /*slowdown=*/2)) ++writes;
  EXPECT_EQ(writes, 51);
}

TEST(WriteBudget, HasNoLimitByDefault) {
  WriteBudget budget({});
  EXPECT_EQ(writes_allowed(budget, Instant() + 1h), 1000);
}

}  // namespace
}  // namespace weir::net
