#include "core/cluster/priority.h"

#include <gtest/gtest.h>

namespace weir {
namespace {

class PriorityTest : public testing::Test {
 protected:
  struct PutOff {
    Duration in_all{}, longest{};
  };

  /// Takes a turn each millisecond, and tells for how long other work had to wait.
  PutOff run(Duration time, bool is_strained) {
    PutOff put_off;
    for (Duration stretch{}; time > 0s; time -= 1ms) {
      now += 1ms;
      priority.on_turn(now, {is_strained}, patience);
      stretch = priority.events_first() ? stretch + 1ms : 0ms;
      put_off.in_all += priority.events_first() * 1ms;
      put_off.longest = std::max(put_off.longest, stretch);
    }
    return put_off;
  }

  Priority priority;
  Instant now = Instant() + 1h;
  Duration patience = 150ms;
};

TEST_F(PriorityTest, NothingWaitsWithoutStrain) {
  EXPECT_EQ(run(10s, false).in_all, 0ms);
  EXPECT_EQ(priority.stretched(4ms), 4ms);
}

TEST_F(PriorityTest, LongerRestsPutNothingOff) {
  priority.on_turn(now, {.stretch = 2.5}, patience);
  EXPECT_EQ(priority.stretched(4ms), 10ms);
  EXPECT_FALSE(priority.events_first());
}

TEST_F(PriorityTest, EventsGoFirstThroughEachShortBurstAndNoLonger) {
  for (int burst = 0; burst < 10; ++burst) {
    EXPECT_EQ(run(900ms, false).in_all, 0ms);
    EXPECT_EQ(run(100ms, true).longest, 100ms);
  }
}

TEST_F(PriorityTest, NoRestEarnsMoreThanThePatience) {
  run(1min, false);
  now += 24h;
  priority.on_turn(now, {}, patience);
  EXPECT_EQ(run(10s, true).longest, patience);
}

TEST_F(PriorityTest, UnderLastingOverloadOtherWorkHasMostOfTheTime) {
  const PutOff put_off = run(10s, true);
  EXPECT_GT(put_off.in_all, 1s);
  EXPECT_LT(put_off.in_all, 5s);
}

TEST_F(PriorityTest, OneLongTurnUsesUpThePatience) {
  run(1ms, true);
  ASSERT_TRUE(priority.events_first());
  now += 1s;
  priority.on_turn(now, {true}, patience);
  EXPECT_FALSE(priority.events_first());
}

TEST_F(PriorityTest, NoPatienceTreatsAllWorkAlike) {
  patience = 0ms;
  run(1s, false);
  EXPECT_EQ(run(1s, true).in_all, 0ms);
}

}  // namespace
}  // namespace weir
