#include "bench/generator/drive/background_budget.h"

#include <gtest/gtest.h>

namespace weir::bench {
namespace {

class BackgroundWork : public testing::Test {
 protected:
  /// The time allowed during so many milliseconds of traffic.
  Micros allowed(int milliseconds, std::uint64_t traffic, bool piling_up = true) {
    Micros sum = 0;
    while (milliseconds-- > 0) sum += budget_.allowance(now_ += kMillisecond, traffic, piling_up);
    return sum;
  }

  Micros now_ = 1'000 * kSecond;
  BackgroundBudget budget_;
};

TEST_F(BackgroundWork, WaitsDuringABurstAndForAsLongAgain) {
  allowed(1'000, 400);
  EXPECT_EQ(allowed(100, 400), 25 * kMillisecond);
  EXPECT_LT(allowed(100, 1'200), kMillisecond);
  EXPECT_EQ(allowed(100, 400), 0);
  EXPECT_GT(allowed(100, 400), 20 * kMillisecond);
}

TEST_F(BackgroundWork, GetsLessTimeWhileItKeepsUp) {
  allowed(1'000, 400);
  EXPECT_EQ(2 * allowed(100, 400, /*piling_up=*/false), allowed(100, 400));
}

TEST_F(BackgroundWork, DoesNotWaitForEverOnTrafficThatStaysHigh) {
  allowed(3'000, 400);
  allowed(3'000, 4'000);
  EXPECT_EQ(allowed(100, 4'000), 25 * kMillisecond);
}

}  // namespace
}  // namespace weir::bench
