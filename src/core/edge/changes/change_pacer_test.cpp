#include "core/edge/changes/change_pacer.h"

#include <gtest/gtest.h>

#include <deque>

namespace weir {
namespace {

struct ChangePacerTest : testing::Test {
  /// Changes arrive together every 8 ms. Returns the longest wait of any that went on.
  Duration play(Duration time, int changes, Duration behind) {
    Duration longest{};
    for (const Instant end = now + time; now < end; now += 2ms) {
      for (int left = now.time_since_epoch() % 8ms == 0s ? changes : 0; left > 0; --left) {
        waiting.push_back(now);
        pacer.on_arrival();
      }
      pacer.update(now, behind, /*times=*/2);
      for (; !waiting.empty() && pacer.admits(waiting.front()); waiting.pop_front())
        longest = std::max(longest, now - waiting.front());
    }
    return longest;
  }

  ChangePacer pacer;
  Instant now{1h};
  std::deque<Instant> waiting;
};

TEST_F(ChangePacerTest, ChangesAtTheUsualRateWaitOnlyIfEventsAreFarBehind) {
  EXPECT_EQ(play(2s, 100, 5ms), 0s);
  EXPECT_EQ(play(100ms, 100, 15ms), 0s);
  EXPECT_GT(play(200ms, 100, 80ms), 100ms);
}

TEST_F(ChangePacerTest, ABurstDoesNotWaitWhileEventsAreOnTime) {
  play(2s, 100, 30ms);
  EXPECT_EQ(play(100ms, 300, 29ms), 0s);
}

TEST_F(ChangePacerTest, ABurstWaitsInProportionToHowLateEventsAre) {
  play(2s, 100, 5ms);
  const Duration longest = play(100ms, 300, 25ms);
  EXPECT_GE(longest, 24ms);
  EXPECT_LE(longest, 32ms);
  EXPECT_FALSE(waiting.empty());
  EXPECT_LE(play(100ms, 100, 5ms), 32ms);
  EXPECT_TRUE(waiting.empty());
}

TEST_F(ChangePacerTest, ALoadThatBeginsAfterAPauseIsTheUsualOne) {
  play(2s, 1, 1ms);
  now += 8s;
  EXPECT_LE(play(1s, 100, 20ms), 2ms);
}

}  // namespace
}  // namespace weir
