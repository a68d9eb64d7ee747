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
  restart_all([this] {
    for (Machine* machine : cluster->machines()) machine->drive().damage(Damage::rolled_back);
    cluster->etcd().restore();
    // The logs wait only if this broker begins the rebuild before the others have done their part of an earlier one.
    broker("b2").start();
    pass(50ms);
  });
  pass(60s);
  const bool waits = has_a_waiting_log();
  EXPECTED_TO_FAIL(EXPECT_FALSE(waits), "Actual: true");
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
  EXPECTED_TO_FAIL(EXPECT_EQ(again.number, 0u), "Which is: [1-9]");
  running.app().pause_reading(false);
  EXPECT_EQ(ending_of(second), Code::data_lost);
  cluster->history().events[lost.serial].content.sequence = 1;  // The checkers would report the same.
}

}  // namespace
}  // namespace weir::sim
