#include "core/cluster/pace_monitor.h"

#include <gtest/gtest.h>

#include <vector>

namespace weir {
namespace {

using Cause = Pace::Cause;

class PaceMonitorTest : public testing::Test {
 protected:
  /// Takes turns of that length without a rest, of each of which the broker works for `ran`.
  Pace run(Duration time, Duration turn, Duration ran) {
    for (const Instant end = now + time; now < end;) {
      const Instant due = std::exchange(now, now + turn);
      monitor.on_turn(now, due, time_at_work += ran, slowdown);
      if (now < judged_at + 150ms) continue;
      judged_at = now;
      pace = monitor.judge(disk, unflushed_bytes, peers);
    }
    return pace;
  }
  Pace starve(Duration time) { return run(time, 300ms, 20ms); }
  Pace keep_up(Duration time) { return run(time, 1ms, 1ms); }

  PaceMonitor monitor{{.heartbeat_timeout = 700ms, .slow_disk = 200ms, .failback_delay = 3s}};
  std::vector<PaceMonitor::Peer> peers{8, {{.held_up_ms = 1, .slowdown_percent = 110}, {.latency_ms = 2}}};
  DiskHealth disk;
  std::uint64_t unflushed_bytes = 0;
  double slowdown = 1;
  Instant now = Instant() + 24h, judged_at;
  Duration time_at_work{};
  Pace pace;
};

TEST_F(PaceMonitorTest, AStarvedBrokerGivesUpStreamsAndThenSessions) {
  EXPECT_EQ(starve(2100ms).cause, Cause::none);
  EXPECT_EQ(starve(300ms).cause, Cause::processor);
  EXPECT_FALSE(pace.gives_up_sessions);
  EXPECT_TRUE(starve(600ms).gives_up_sessions);
}

TEST_F(PaceMonitorTest, ABrokerThatHardlyTakesATurnGivesUpEverythingAsSoon) {
  keep_up(150ms);
  EXPECT_EQ(run(1100ms, 1100ms, 30ms).cause, Cause::none);
  EXPECT_TRUE(run(1100ms, 1100ms, 30ms).gives_up_everything());
}

TEST_F(PaceMonitorTest, LongTurnsOfItsOwnWorkAreHeldNeitherAgainstItNorAgainstItsDisk) {
  disk.latency_ms = 200;
  EXPECT_EQ(run(1min, 300ms, 300ms).cause, Cause::none);
  EXPECT_EQ(run(1min, 300ms, 150ms).cause, Cause::none) << "it shares a core with one other thread";
}

TEST_F(PaceMonitorTest, TheBusiestBrokerOfACrowdedMachineKeepsItsRoles) {
  for (PaceMonitor::Peer& peer : peers) peer.pace.slowdown_percent = 300;
  EXPECT_EQ(run(1min, 400ms, 50ms).cause, Cause::none);
  for (PaceMonitor::Peer& peer : peers) peer.pace.slowdown_percent = 600;
  EXPECT_EQ(run(1min, 400ms, 1ms).cause, Cause::none);
}

TEST_F(PaceMonitorTest, OnePauseIsForgivenHoweverLong) {
  keep_up(1s);
  EXPECT_EQ(run(1h, 1h, 0s).cause, Cause::none);
}

TEST_F(PaceMonitorTest, NoMoreGiveUpRolesOnceAThirdHave) {
  for (int peer = 0; peer < 3; ++peer) peers[peer].pace.cause = Cause::processor;
  EXPECT_EQ(starve(1min).cause, Cause::none);
  peers[0].pace.cause = Cause::none;
  EXPECT_EQ(starve(3s).cause, Cause::processor);
}

TEST_F(PaceMonitorTest, OnePeerIsNoMeasure) {
  peers.resize(1);
  EXPECT_EQ(starve(1min).cause, Cause::none);
}

TEST_F(PaceMonitorTest, SlowFlushesCountUnlessTheyAreLarge) {
  disk.latency_ms = 150;
  unflushed_bytes = 8 << 20;
  EXPECT_EQ(keep_up(1min).cause, Cause::none);
  unflushed_bytes = 64 << 10;
  EXPECT_EQ(keep_up(3s).cause, Cause::disk);
  EXPECT_FALSE(pace.gives_up_lanes());
}

TEST_F(PaceMonitorTest, SlowFlushesAreNotExcusedByTheBacklogThatTheyCause) {
  disk.latency_ms = 150;
  unflushed_bytes = 4 << 20;
  EXPECT_EQ(keep_up(3s).cause, Cause::disk);
}

TEST_F(PaceMonitorTest, NothingReturnsToAStarvedBrokerBesidePeersThatAreNearlyInAGeneralOverload) {
  starve(4s);
  for (PaceMonitor::Peer& peer : peers) peer.pace.slowdown_percent = 350;
  slowdown = 6;
  EXPECT_TRUE(keep_up(1min).gives_up_sessions);
}

TEST_F(PaceMonitorTest, NothingReturnsWhileANeighbourStillTakesTheProcessor) {
  starve(4s);
  for (PaceMonitor::Peer& peer : peers) peer.pace.slowdown_percent = 300;
  slowdown = 6;
  EXPECT_TRUE(keep_up(1min).gives_up_sessions);
  EXPECT_FALSE(pace.is_on_probation);
  slowdown = 1;
  EXPECT_TRUE(keep_up(14s).gives_up_sessions);
  EXPECT_TRUE(pace.is_on_probation);
  EXPECT_FALSE(keep_up(2s).gives_up_sessions);
  EXPECT_TRUE(pace.gives_up_streams());
  EXPECT_FALSE(keep_up(8s).gives_up_streams());
  for (PaceMonitor::Peer& peer : peers) peer.pace.slowdown_percent = 600;
  EXPECT_TRUE(starve(3s).gives_up_streams()) << "a relapse counts even on a crowded machine";
}

TEST_F(PaceMonitorTest, RolesReturnToABrokerThatIsSlowedNoMoreThanItsPeers) {
  starve(4s);
  for (PaceMonitor::Peer& peer : peers) peer.pace.slowdown_percent = 450;
  slowdown = 6;
  EXPECT_FALSE(keep_up(1min).gives_up_streams());
}

}  // namespace
}  // namespace weir
