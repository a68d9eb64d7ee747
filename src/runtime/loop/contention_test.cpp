#include "runtime/loop/contention.h"

#include <gtest/gtest.h>

namespace weir::loop {
namespace {

TEST(Contention, FollowsTheWaitForAProcessorUpToALimit) {
  Contention contention;
  Instant now;
  os::ThreadTimes totals;
  const auto slowdown_after_a_second_of = [&](Duration ran, Duration queued) {
    for (int sample = 0; sample < 50; ++sample) {
      totals.ran += ran;
      totals.queued += queued;
      contention.on_sample(now += 20ms, totals);
    }
    return contention.slowdown();
  };
  EXPECT_EQ(slowdown_after_a_second_of(20ms, 0ms), 1);
  EXPECT_NEAR(slowdown_after_a_second_of(5ms, 10ms), 3, 0.2);
  EXPECT_EQ(slowdown_after_a_second_of(1ms, 19ms), 6);
  EXPECT_NEAR(slowdown_after_a_second_of(0ms, 0ms), 1, 0.01);
}

}  // namespace
}  // namespace weir::loop
