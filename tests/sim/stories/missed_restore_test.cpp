// Most of a cluster's folders have missed a restore, and start first beside an etcd that cannot show it.

#include "tests/sim/stories/restore_story.h"

namespace weir::sim {
namespace {

using testing::HasSubstr;

/// The parameter says whether etcd is emptied, or goes back to the backup.
class FoldersThatMissedARestore : public Restore, public testing::WithParamInterface<bool> {
 protected:
  /// Brokers join after the backup, and are stopped for the restore. The restored cluster then does some work.
  void restore_without(int added, bool rebuilds_first = false) {
    begin();
    restored = cluster->machines();
    back_up_all();
    for (int count = 0; count < added; ++count) {
      stale.push_back(&cluster->join(0));
      pass(3s);
    }
    if (rebuilds_first) command(broker("a3"), R"({"op":"rebuild","replace":0})");
    for (int round = 0; round < 2; ++round) fail_over_and_back(primary());
    for (Machine* machine : stale) kill_for_good(*machine);
    restore_all();
    absent = &absent_reader();
    absent->life().may_end_with.reset();
    later = &publish_once();
    pass(1s);
  }
  void stop_all_and_start_the_stale() {
    for (Machine* machine : restored) machine->crash();
    if (GetParam())
      cluster->etcd().lose_data();
    else
      cluster->etcd().restore();
    for (Machine* machine : stale) {
      machine->gone = false;
      machine->start();
    }
    pass(30s);
  }
  void expect_the_later_work_to_be_kept() {
    for (Machine* machine : restored)
      if (!machine->gone) machine->start();
    pass(20s);
    for (Machine* machine : stale) {
      EXPECT_FALSE(machine->up()) << machine->name();
      kill_for_good(*machine);
    }
    until_received(successor(*absent), *later);
  }

  std::vector<Machine*> restored, stale;
  Subscriber* absent = nullptr;
  const Publication* later = nullptr;
};
INSTANTIATE_TEST_SUITE_P(, FoldersThatMissedARestore, testing::Bool());

TEST_P(FoldersThatMissedARestore, AreRefusedThoughFiveComeFirst) {
  restore_without(5);
  stop_all_and_start_the_stale();
  expect_the_later_work_to_be_kept();
}

TEST_P(FoldersThatMissedARestore, AreRefusedThoughTheyAreTheMajorityAndKnowALaterGeneration) {
  restore_without(10, /*rebuilds_first=*/true);
  stop_all_and_start_the_stale();
  expect_the_later_work_to_be_kept();
}

TEST_P(FoldersThatMissedARestore, LinkToNobodyAndSayWhomTheyAwait) {
  restore_without(5);
  stop_all_and_start_the_stale();
  for (Machine* machine : stale) {
    const std::string report = cluster->ask(*machine, R"({"op":"report"})");
    EXPECT_THAT(report, HasSubstr("waiting for a1"));
    EXPECT_THAT(report, HasSubstr(R"("peer_links":0)"));
  }
  expect_the_later_work_to_be_kept();
}

TEST_P(FoldersThatMissedARestore, AreRefusedThoughTheOthersComeOneByOneAndOneIsEmpty) {
  restore_without(5);
  stop_all_and_start_the_stale();
  broker("b2").drive().damage(Damage::emptied);
  broker("b2").start();
  pass(15s);
  broker("b3").start();
  pass(15s);
  expect_the_later_work_to_be_kept();
}

TEST_P(FoldersThatMissedARestore, DoNotKeepAnOperatorFromGoingOnWithoutADeadBroker) {
  restore_without(5);
  stop_all_and_start_the_stale();
  broker("b4").gone = true;
  for (Machine* machine : restored)
    if (!machine->gone) machine->start();
  pass(10s);
  command(broker("a3"), R"({"op":"rebuild","replace":0,"without":["b4"]})");
  expect_the_later_work_to_be_kept();
}

}  // namespace
}  // namespace weir::sim
