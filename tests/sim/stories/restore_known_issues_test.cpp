// The open faults of restores and recoveries. Each story checks the right behaviour, and that check is expected to
// fail.

#include "tests/sim/stories/restore_story.h"
#include "tests/support/known_issue.h"

namespace weir::sim {
namespace {

class RestoreFaults : public Restore {
 protected:
  bool has_a_waiting_log() {
    return std::ranges::any_of(cluster->report().logs, [](const auto& log) {
      return std::ranges::none_of(log.second, &ClusterReport::Copy::in_sync);
    });
  }
};

TEST_F(RestoreFaults, SnapshotsDoNotYetStartUnaidedIfEtcdWasEmptiedBetweenThem) {
  begin();
  publish_once();
  back_up_all();
  cluster->etcd().lose_data();
  pass(15s);
  primary().crash();
  primary().drive().damage(Damage::emptied);
  fail_over_and_back(primary());
  publish_once();
  pass(6s);
  broker("b2").drive().back_up();
  restore_all();
  pass(60s);
  const bool waits = has_a_waiting_log();
  EXPECTED_TO_FAIL(EXPECT_FALSE(waits));
}

TEST_F(RestoreFaults, FoldersThatMissedItAreStillAcceptedIfFiveFindEtcdEmptyFirst) {
  begin();
  back_up_all();
  std::vector<Machine*> added;
  for (int count = 0; count < 5; ++count) {
    added.push_back(&cluster->join(0));
    pass(3s);
  }
  for (Machine* machine : added) kill_for_good(*machine);
  restore_all();
  bool has_joined = false;
  cluster->on_notice = [&](Machine&, std::string_view what) { has_joined |= what == "etcd_rebuilding"; };
  for (Machine* machine : cluster->machines()) machine->crash();
  cluster->etcd().lose_data();
  for (Machine* machine : added) machine->gone = false;
  for (Machine* machine : added) machine->start();
  pass(15s);
  cluster->on_notice = [](Machine&, std::string_view) {};
  EXPECTED_TO_FAIL(EXPECT_FALSE(has_joined));
  for (Machine* machine : added) machine->crash();
  for (Machine* machine : added) machine->gone = true;
  cluster->etcd().lose_data();
  for (Machine* machine : cluster->machines()) machine->start();
  pass(10s);
}

TEST_F(RestoreFaults, ASessionWhoseProcessRanThroughItIsStillToldTwice) {
  begin();
  Subscriber& earlier = absent_reader();
  back_up_all();
  Subscriber& running = successor(earlier);
  until_received(running, publish_once());
  restore_all();
  EXPECT_EQ(ending_of(running), Code::data_lost);
  Subscriber& next = accept_gap(earlier);
  pass(10s);
  EXPECTED_TO_FAIL(EXPECT_FALSE(next.ending()));
}

TEST_F(RestoreFaults, AnAbsentSessionIsStillToldTwiceOfWhatItsGroupAndAStreamHaveLost) {
  begin();
  Subscriber &running = reader("running"), &absent = absent_reader();
  const Publication& kept = publish_once();
  pass(3s);
  back_up_all();
  const Publication& lost = publish_once();
  until_received(running, lost);
  acknowledged(running.modify(1, topic_is("red")));
  restore_all();
  EXPECT_EQ(ending_of(successor(absent)), Code::data_lost);
  excuse(lost);
  Subscriber& next = accept_gap(absent);
  pass(10s);
  EXPECTED_TO_FAIL(EXPECT_FALSE(next.ending()));
  EXPECT_THAT(next.received(), testing::ElementsAre(kept.serial));
  until_received(accept_gap(absent), publish_once());
}

TEST_F(RestoreFaults, TwoHoldersThatGoBackToARecentColdBackupStillMakeUnknownNamesCountAsLost) {
  begin();
  back_up_all();
  restart_all();
  publish_once();
  pass(6s);
  for (Machine* machine : {&primary(), &backup()}) machine->crash();
  for (Machine* machine : {&primary(), &backup()}) {
    machine->drive().damage(Damage::rolled_back);
    machine->start();
  }
  pass(10s);
  recover_stuck_logs(/*empty=*/false);
  pass(10s);
  SessionLife& life = cluster->new_session("new");
  life.may_end_with = Code::data_lost;
  Subscriber& sub = app_near("b5").subscriber(life);
  pass(5s);
  EXPECTED_TO_FAIL(EXPECT_FALSE(sub.ending()));
}

TEST_F(RestoreFaults, ASessionThatAcceptsTheGapStillHasTheBackupsFilters) {
  begin();
  Subscriber& sub = reader("desk", topic_is("red"));
  back_up_all();
  acknowledged(sub.modify(1, topic_is("blue")));
  restore_all();
  EXPECT_EQ(ending_of(sub), Code::data_lost);
  Subscriber& next = accept_gap(sub);
  publish_once({"red"});
  pass(5s);
  EXPECTED_TO_FAIL(EXPECT_THAT(next.received(), testing::IsEmpty()));
  sub.life().incarnations.front().changes.pop_back();  // The checkers would report the same.
}

TEST_F(RestoreFaults, ANumberIsStillPublishedAgainBeforeTheEvidenceComes) {
  begin();
  Subscriber& running = reader("running");
  back_up_all();
  Publisher& first = feed(Sequencing::sequenced);
  const Publication& lost = acknowledged(first.publish({.topic = "red", .sequence = 2}));
  until_received(running, lost);
  first.app().kill();
  running.app().pause_reading(true);
  restore_all();
  Publisher& second = feed(Sequencing::sequenced);
  const Publication& again = answered(second.publish({.topic = "red", .sequence = 2}));
  EXPECTED_TO_FAIL(EXPECT_EQ(again.number, 0u));
  running.app().pause_reading(false);
  EXPECT_EQ(ending_of(second), Code::data_lost);
  cluster->history().events[lost.serial].content.sequence = 1;  // The checkers would report the same.
}

/// The receipt is from a drill, in which a copy of this cluster's backup was started later than the cluster itself, and
/// at the same addresses.
TEST(RestoreDrill, ACopysReceiptStillShowsALossInTheOriginal) {
  LogHistory original;
  original.note({.id = LogStart::id_above(1000, 0), .previous = offset_at(1, 5), .first = offset_at(2, 6)});
  EXPECTED_TO_FAIL(EXPECT_EQ(original.start_that_lacks({LogStart::id_above(2000, 0), offset_at(2, 6)}), nullptr));
}

TEST(RestoreDrill, SoDoesOneIfTheOriginalHasMovedSinceTheBackup) {
  LogHistory original;
  original.note({.id = LogStart::id_above(1000, 1), .previous = offset_at(1, 5), .first = offset_at(2, 6)});
  EXPECTED_TO_FAIL(EXPECT_EQ(original.start_that_lacks({LogStart::id_above(2000, 1), offset_at(2, 6)}), nullptr));
}

TEST(RestoreDrill, SoDoesOneFromOtherAddressesIfTheOriginalHasStartedSince) {
  LogHistory original;
  original.note({.id = LogStart::id_above(3000, 0), .previous = offset_at(1, 5), .first = offset_at(2, 6)});
  EXPECTED_TO_FAIL(EXPECT_EQ(original.start_that_lacks({LogStart::id_above(2000, 1), offset_at(2, 6)}), nullptr));
}

}  // namespace
}  // namespace weir::sim
