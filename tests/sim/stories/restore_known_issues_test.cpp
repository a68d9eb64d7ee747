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

TEST_F(RestoreFaults, AFolderThatMissedItIsNotYetRefusedIfItFirstMeetsAnEmptyEtcd) {
  begin();
  back_up_all();
  Machine& added = cluster->join(0);
  pass(10s);
  kill_for_good(added);
  restore_all();
  restart_all([&] {
    cluster->etcd().lose_data();
    added.gone = false;
  });
  pass(20s);
  EXPECTED_TO_FAIL(EXPECT_FALSE(added.up()));
  recover_stuck_logs(/*empty=*/false);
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

TEST_F(RestoreFaults, ANumberIsStillPublishedAgainWhileAnotherStreamHasYetToStart) {
  begin();
  Publisher& first = feed(Sequencing::sequenced);
  acknowledged(first.publish({.topic = "red", .sequence = 1}));
  Machine& late = holder("stream-1", "backup");
  Subscriber& running = subscriber("running", "a3");
  running.life().may_end_with = Code::data_lost;
  back_up_all();
  acknowledged(running.subscribe(1, topic_is("blue")));
  const Publication& lost = acknowledged(first.publish({.topic = "red", .sequence = 3}));
  first.app().kill();
  restart_all([&] {
    for (Machine* machine : cluster->machines()) machine->drive().damage(Damage::rolled_back);
    cluster->etcd().restore();
    late.gone = true;
  });
  EXPECT_EQ(ending_of(running), Code::data_lost);
  const Publication& again = feed(Sequencing::sequenced).publish({.topic = "red", .sequence = 3});
  pass(5s);
  EXPECTED_TO_FAIL(EXPECT_FALSE(again.acknowledged()));
  late.gone = false;
  late.start();
  cluster->history().events[lost.serial].content.sequence = 2;  // The checkers would report the same.
}

TEST_F(RestoreFaults, ASnapshotFromBeforeTheEvidenceCameStillStaysStale) {
  begin();
  Publisher& pub = feed(Sequencing::none, {.key = "topic"});
  acknowledged(pub.publish({"red", 6}));
  back_up_all();
  const Publication& lost = acknowledged(pub.publish({"red", 7}));
  pub.app().pause_reading(true);
  restore_all();
  SessionLife& life = cluster->new_session("screen");
  life.uses_keys = true;
  life.may_end_with = Code::data_lost;
  Subscriber& sub = app_near("b5").subscriber(life, OpenMode::create);
  acknowledged(sub.send({{}, ChangeOp::subscribe, 1, everything(), false, {true, true}}));
  pub.app().pause_reading(false);
  EXPECT_EQ(ending_of(pub), Code::data_lost);
  pass(10s);
  EXPECTED_TO_FAIL(EXPECT_EQ(sub.ending(), Code::data_lost));
  excuse(lost);
}

/// The receipt is from a drill, in which a copy of this cluster's backup was started later than the cluster itself.
TEST(RestoreDrill, ACopysReceiptStillShowsALossInTheOriginal) {
  LogHistory original;
  original.note({.id = 100, .previous = offset_at(1, 5), .first = offset_at(2, 6)});
  EXPECTED_TO_FAIL(EXPECT_EQ(original.start_that_lacks({200, offset_at(2, 6)}), nullptr));
}

}  // namespace
}  // namespace weir::sim
