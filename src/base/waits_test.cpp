#include "base/waits.h"

#include <gtest/gtest.h>

namespace weir::waits {
namespace {

constexpr double kIdleWork = 10'000;

class Waits : public testing::Test {
 protected:
  /// Takes a turn in each millisecond, and returns how long a tick then is.
  Duration tick_after(Duration time, std::size_t work_in_a_turn, double slowdown = 1) {
    for (const Instant end = now_ + time; now_ < end; now_ += 1ms) {
      factor_.count_work(work_in_a_turn);
      factor_.update(now_, slowdown);
    }
    return factor_.times(tick);
  }

  Factor factor_{usual_linger, kIdleWork};
  Instant now_{1h};
};

TEST_F(Waits, AreNothingWhileAThreadIsIdleHoweverLongLingerIs) {
  factor_ = {10ms, kIdleWork};
  EXPECT_EQ(tick_after(1s, 9), 0s);
}

TEST_F(Waits, RiseWithTheWorkUntilTheyAreThoseOfTheTable) {
  const Duration between = tick_after(1s, 25);
  EXPECT_GT(between, tick / 3);
  EXPECT_LT(between, tick * 2 / 3);
  EXPECT_EQ(tick_after(1s, 50), tick);
  EXPECT_EQ(tick_after(1s, 5000), tick);
}

TEST_F(Waits, BeginWithinABurstAndEndSoonAfterIt) {
  EXPECT_EQ(tick_after(2ms, 500), tick);
  EXPECT_EQ(tick_after(50ms, 1), 0s);
}

TEST_F(Waits, BeginSoonerAndLastLongerWhereProcessorsAreShort) {
  EXPECT_GT(tick_after(1s, 9, /*slowdown=*/2), 0s);
  EXPECT_EQ(tick_after(1s, 50, /*slowdown=*/4), 2 * tick);
}

TEST_F(Waits, FollowLingerButNeverKeepAHeartbeatForLong) {
  factor_ = {10 * usual_linger, kIdleWork};
  EXPECT_EQ(tick_after(1s, 50), 10 * tick);
  EXPECT_EQ(factor_.times(longest / 2), longest);
}

}  // namespace
}  // namespace weir::waits
