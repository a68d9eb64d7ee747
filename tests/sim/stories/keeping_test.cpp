// Tests what `keep` and last values do when disks are small or a clock is wrong.

#include "core/log/settings.h"
#include "tests/sim/stories/keyed_story.h"
#include "tests/support/known_issue.h"

namespace weir::sim {
namespace {

class Keeping : public Keyed {
 protected:
  Keeping() {
    plan.settings[setting::keep] = 24h;
    plan.settings[setting::disk_reserve_bytes] = 128 << 10;
  }

  /// What a replay gets in ten seconds. The checkers allow it to be refused.
  std::vector<std::uint64_t> replay_from(const ReplayStart& start) {
    Subscriber& subscriber = screen({}, start);
    subscriber.life().may_end_with = Code::data_lost;
    subscriber.subscribe(1, everything());
    pass(10s);
    return subscriber.received();
  }
};

TEST_F(Keeping, DoesNotYetLastWhileMostOfEachDiskIsFree) {
  plan.disk_bytes = 4 << 20;
  begin();
  const Time start = time_now();
  const std::vector<std::uint64_t> expected = publish_bulk(publisher(), "oak", 1200);
  pass(10s);
  const std::vector<std::uint64_t> replayed = replay_from({start});
  EXPECTED_TO_FAIL(EXPECT_EQ(replayed, expected));
}

TEST_F(Keeping, DoesNotYetGiveWayToASecondCopyOnASmallerDisk) {
  begin();
  for (Machine* machine : cluster->machines())
    if (machine != &primary() && machine != &backup()) machine->drive().set_capacity(1 << 20);
  publish_bulk(publisher(), "oak", 2000);
  pass(10s);
  kill_for_good(primary());
  pass(60s);
  const ClusterReport report = cluster->report();
  ASSERT_TRUE(report.find(kStream, "backup"));
  EXPECTED_TO_FAIL(EXPECT_TRUE(report.find(kStream, "backup")->complete));
  for (Machine* machine : cluster->machines()) machine->drive().set_capacity(1 << 30);
}

TEST_F(Keeping, AReplayFromAnIdDoesNotYetOutlastAClockThatWentBack) {
  begin();
  cluster->history().clock_was_wrong = true;
  Publisher& feed = publisher();
  std::vector<std::uint64_t> expected;
  for (int event = 0; event < 35; ++event, pass(100ms)) {
    primary().time_of_day_error = event >= 10 && event < 30 ? -2min : 0min;
    const std::uint64_t serial = acknowledged(feed.publish({"oak"})).serial;
    if (event >= 5) expected.push_back(serial);
  }
  const std::vector<std::uint64_t> replayed =
      replay_from({.publisher = "feed", .number = cluster->history().events[expected[0]].number});
  EXPECTED_TO_FAIL(EXPECT_EQ(replayed, expected));
}

TEST_F(Keeping, ABrokerDoesNotYetTakeEventsWhileLastValuesFillHalfOfItsDisk) {
  plan.settings[setting::keep] = 0s;
  begin();
  cluster->history().disk_was_full = true;
  Publisher& feed = keyed();
  publish_keys(feed, 500, 4000);
  pass(30s);
  for (Machine* machine : cluster->machines()) machine->drive().set_capacity(4'000'000);
  pass(30s);
  const Publication& update = feed.publish({"k0"});
  pass(10s);
  EXPECTED_TO_FAIL(EXPECT_TRUE(update.answered != kNotYet && update.code == Code::ok));
  for (Machine* machine : cluster->machines()) machine->drive().set_capacity(1 << 30);
  answered(update);
}

}  // namespace
}  // namespace weir::sim
