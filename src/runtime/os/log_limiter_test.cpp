#include "runtime/os/log_limiter.h"

#include <gtest/gtest.h>

namespace weir::os {
namespace {

TEST(LogLimiter, PassesABurstAndThenCountsWhatItLeavesOut) {
  LogLimiter limiter;
  const Instant now{1h};
  int passed = 0;
  for (int line = 0; line < 1000; ++line) passed += limiter.pass("wrong", now).has_value();
  EXPECT_EQ(passed, 10);
  EXPECT_EQ(limiter.pass("wrong", now + 1s), "wrong (and 990 more that were not logged)");
  EXPECT_EQ(limiter.pass("wrong", now + 1s), std::nullopt);
}

}  // namespace
}  // namespace weir::os
