#include "core/log/journal/disk_monitor.h"

#include <gtest/gtest.h>

namespace weir {
namespace {

using State = DiskHealth::State;
constexpr Duration kSlowDisk = 200ms, kProbation = 3s, kTurn = 10ms;

class DiskMonitorTest : public testing::Test {
 protected:
  void wait(Duration time, DiskMonitor::Request flush = 0, DiskMonitor::Request read = 0) {
    monitor.observe(now, flush, read);
    for (const Instant end = now + time; now < end;) monitor.observe(now += kTurn, flush, read);
  }
  void flush(Duration takes) {
    wait(takes, ++requests);
    monitor.observe(now, 0, 0);
  }
  /// Returns how long it took to come to that state, with one flush after another. It gives up after an hour.
  Duration flush_until(State wanted, Duration each_takes) {
    const Instant began = now;
    while (state() != wanted && now - began < 1h) flush(each_takes);
    return now - began;
  }
  State state() const { return monitor.health().state; }

  DiskMonitor monitor{kSlowDisk, kProbation};
  Instant now = Instant() + 24h;
  DiskMonitor::Request requests = 0;
};

TEST_F(DiskMonitorTest, AFlushOrAReadThatHangsMakesTheDiskSlow) {
  wait(1100ms, 1);
  EXPECT_EQ(state(), State::healthy);
  wait(100ms, 1);
  EXPECT_EQ(state(), State::slow);
  EXPECT_EQ(monitor.health().latency(), 1200ms);

  flush_until(State::healthy, kTurn);
  for (int turn = 0; turn < 120; ++turn) wait(kTurn, ++requests, /*read=*/1);
  EXPECT_EQ(state(), State::slow);
}

TEST_F(DiskMonitorTest, FlushesThatCrawlAddUpEvenWithFastOnesBetween) {
  for (int round = 0; round < 6; ++round) {
    flush(450ms);
    flush(kTurn);
  }
  EXPECT_EQ(state(), State::slow);
}

TEST_F(DiskMonitorTest, ABusyDiskAndAnOccasionalHiccupAreForgiven) {
  for (int round = 0; round < 100; ++round) {
    flush(900ms);
    for (int count = 0; count < 20; ++count) flush(190ms);
    ASSERT_EQ(state(), State::healthy);
  }
}

TEST_F(DiskMonitorTest, APauseOfTheProcessIsNotHeldAgainstTheDisk) {
  monitor.observe(now, 1, 0);
  monitor.observe(now += 1min, 0, 0);
  EXPECT_EQ(state(), State::healthy);
  EXPECT_LE(monitor.health().latency(), kSlowDisk);
}

TEST_F(DiskMonitorTest, TheLongTurnsOfAnOverloadedProcessAreNotHeldAgainstTheDisk) {
  // Each flush begins as one turn ends. It is still under way as the next begins, and is seen to be over in the third.
  for (int turn = 0; turn < 1000; ++turn) {
    monitor.observe(now += 300ms, 1 + turn / 2, 0);
    ASSERT_EQ(state(), State::healthy);
  }
  for (int turn = 0; turn < 13; ++turn) monitor.observe(now += 300ms, 1, 0);
  EXPECT_EQ(state(), State::slow) << "a disk that hangs is still noticed";
}

TEST_F(DiskMonitorTest, ProbationDoublesWithEachRelapseUntilALongSpellOfHealth) {
  const auto probation_after_a_stall = [this] {
    flush(2s);
    flush_until(State::recovering, kTurn);
    return flush_until(State::healthy, kTurn);
  };
  for (const int times : {1, 2, 4, 8, 16, 32, 64, 128, 128}) EXPECT_EQ(probation_after_a_stall(), times * kProbation);
  wait(128 * kProbation);
  EXPECT_EQ(probation_after_a_stall(), kProbation);
}

TEST_F(DiskMonitorTest, AnIdleDiskIsTestedAndSoonerAfterASlowFlush) {
  flush(kTurn);
  wait(1900ms);
  EXPECT_FALSE(monitor.wants_test_write());
  wait(100ms);
  EXPECT_TRUE(monitor.wants_test_write());
  flush(400ms);
  wait(50ms);
  EXPECT_TRUE(monitor.wants_test_write());
}

TEST(DiskHealth, ASlowDiskIsLeftOnlyForAMuchFasterOne) {
  const auto leaves = [](DiskHealth holder, DiskHealth candidate) {
    return is_worth_leaving(holder, candidate, kSlowDisk);
  };
  EXPECT_TRUE(leaves({State::slow, 400}, {State::healthy, 5}));
  EXPECT_FALSE(leaves({State::slow, 400}, {State::healthy, 150}));
  EXPECT_FALSE(leaves({State::healthy, 900}, {State::healthy, 5}));
  EXPECT_FALSE(leaves({State::slow, 20}, {State::healthy, 1})) << "it has just come back";
  EXPECT_FALSE(leaves({State::slow, 2000}, {State::recovering, 1})) << "that one may be fast only while idle";
  EXPECT_TRUE(leaves({State::slow, 5000}, {State::slow, 1000})) << "crawling is better than hanging";
  EXPECT_FALSE(leaves({State::slow, 60'000}, {State::slow, 58'000}));
}

}  // namespace
}  // namespace weir
