// Tests what `keep` and last values do when disks are small or a clock is wrong.

#include "core/log/settings.h"
#include "tests/sim/nodes/status.h"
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

TEST_F(Keeping, LastsWhileMostOfEachDiskIsFree) {
  plan.disk_bytes = 4 << 20;
  begin();
  const Time start = time_now();
  const std::vector<std::uint64_t> expected = publish_bulk(publisher(), "oak", 1200);
  pass(10s);
  const std::vector<std::uint64_t> replayed = replay_from({start});
  EXPECT_EQ(replayed, expected);
}

TEST_F(Keeping, GivesWayToASecondCopyOnASmallerDisk) {
  begin();
  for (Machine* machine : cluster->machines())
    if (machine != &primary() && machine != &backup()) machine->drive().set_capacity(1 << 20);
  publish_bulk(publisher(), "oak", 2000);
  pass(10s);
  kill_for_good(primary());
  pass(60s);
  const ClusterReport report = cluster->report();
  ASSERT_TRUE(report.find(kStream, "backup"));
  EXPECT_TRUE(report.find(kStream, "backup")->complete);
  for (Machine* machine : cluster->machines()) machine->drive().set_capacity(1 << 30);
}

/// Otherwise its copy could lack the start of a replay that its successor begins.
TEST_F(Keeping, APrimaryNeverTrimsBeyondItsBackup) {
  plan.settings[setting::keep] = 2s;
  begin();
  Publisher& feed = publisher();
  Offset trimmed = 0;
  for (int step = 0; step < 20'000; ++step, pass(250us)) {
    if (step % 400 == 0) feed.publish({"oak"});
    if (step < 12'000) continue;
    const ClusterReport report = cluster->report();
    trimmed = report.find(kStream, "primary")->trimmed;
    ASSERT_LE(trimmed, report.find(kStream, "backup")->trimmed);
  }
  EXPECT_GT(count_of(trimmed), 10u);
}

TEST_F(Keeping, AReplayFromAnIdOutlastsAClockThatWentBack) {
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
  EXPECT_EQ(replayed, expected);
}

TEST_F(Keeping, ATimeThatAClockHasPassedTwiceIsRefused) {
  begin();
  cluster->history().clock_was_wrong = true;
  Publisher& feed = publisher();
  const Time start = time_now();
  for (int event = 0; event < 35; ++event, pass(100ms)) {
    primary().time_of_day_error = event >= 10 && event < 30 ? -2min : 0min;
    acknowledged(feed.publish({"oak"}));
  }
  expect_refusal({start});
  const Time later = time_now();
  expect_replay(later, {acknowledged(feed.publish({"oak"})).serial});
}

TEST_F(Keeping, AFastClockHasNoReplayFromANewIdRefused) {
  begin();
  cluster->history().clock_was_wrong = true;
  primary().time_of_day_error = 5s;
  const Publication& event = acknowledged(publisher().publish({"oak"}));
  const std::vector<std::uint64_t> replayed = replay_from({.publisher = "feed", .number = event.number});
  EXPECT_THAT(replayed, testing::ElementsAre(event.serial));
}

TEST_F(Keeping, ThatReplayBeginsAtTheSameMomentInTheOtherStreams) {
  begin();
  cluster->history().clock_was_wrong = true;
  primary().time_of_day_error = 2h;
  Publisher &feed = publisher(), &other = publisher("other", "b1");
  acknowledged(other.publish({"elm"}));
  pass(1s);
  const Publication& event = acknowledged(feed.publish({"oak"}));
  const Publication& next = acknowledged(other.publish({"elm"}));
  pass(1min);
  const std::vector<std::uint64_t> replayed = replay_from({.publisher = "feed", .number = event.number});
  EXPECT_THAT(replayed, testing::UnorderedElementsAre(event.serial, next.serial));
}

TEST_F(Keeping, OneFastClockTrimsNothing) {
  begin();
  const Time start = time_now();
  const std::vector<std::uint64_t> expected = publish_bulk(publisher(), "oak", 10);
  Machine& fast = backup();
  fast.time_of_day_error = 48h;
  kill_for_good(primary());
  pass(20s);
  fast.time_of_day_error = {};
  EXPECT_EQ(replay_from({start}), expected);
}

TEST_F(Keeping, ASequencedPublishersNewKeyWaitsWhileAnotherProgramTakesTheDisk) {
  begin();
  Publisher& feed = keyed(Sequencing::sequenced);
  for (int key = 1; key <= 500; ++key)
    feed.publish({.topic = fmt::format("k{}", key), .payload_bytes = 4000, .sequence = key});
  pass(10s);
  for (Machine* machine : cluster->machines()) machine->drive().set_capacity(8'000'000);
  pass(5s);
  const Publication& event = feed.publish({.topic = "new", .sequence = 501});
  pass(10s);
  EXPECT_EQ(event.answered, kNotYet);
  EXPECT_THAT(
      status_of(*cluster, 1s).problems,
      testing::Contains(testing::Field(&admin::Problem::text, testing::HasSubstr("no room for more last values"))));
  for (Machine* machine : cluster->machines()) machine->drive().set_capacity(1 << 30);
  acknowledged(event);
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
  EXPECTED_TO_FAIL(EXPECT_TRUE(update.answered != kNotYet && update.code == Code::ok), "Actual: false");
  for (Machine* machine : cluster->machines()) machine->drive().set_capacity(1 << 30);
  answered(update);
}

}  // namespace
}  // namespace weir::sim
