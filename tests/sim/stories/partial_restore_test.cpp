// Restores in which the disks and etcd do not all go back to the same moment.

#include "tests/sim/stories/restore_story.h"

namespace weir::sim {
namespace {

using testing::ElementsAre;

class PartialRestore : public Restore {};

TEST_F(PartialRestore, TellsASessionBeforeItGetsEventsUnderAnOldFilter) {
  begin();
  absent_reader().life().over = true;  // It keeps the events from being trimmed.
  Subscriber& sub = reader("desk", topic_is("red"));
  pass(6s);
  back_up_all();
  acknowledged(sub.modify(1, topic_is("blue")));
  sub.app().kill();
  publish_once({"red"});
  pass(6s);
  // Only the two holders of its group keep their earlier snapshots.
  for (const char* name : {"a1", "a2", "a3", "a4", "b2", "b3", "b4"}) broker(name).drive().back_up();
  restore_all();
  until_replicated();
  Subscriber& back = successor(sub);
  EXPECT_EQ(ending_of(back), Code::data_lost);
  EXPECT_THAT(back.received(), testing::IsEmpty());
  sub.life().incarnations.front().changes.pop_back();  // The restore has undone it.
}

TEST_F(PartialRestore, GivesASessionTheEventsOfItsOwnBackupFirstAndTheRestOnceItAccepts) {
  begin();
  Subscriber& absent = absent_reader();
  const Publication& earlier = publish_once();
  pass(6s);
  back_up_all();
  const Publication& later = publish_once();
  reader("other").app().kill();
  cluster->history().sessions.back().over = true;
  pass(6s);
  for (const char* name : {"a1", "a2", "a3", "a4", "b2", "b3", "b4"}) broker(name).drive().back_up();
  restore_all();
  until_replicated();
  pass(6s);
  restart_all();
  Subscriber& back = successor(absent);
  EXPECT_EQ(ending_of(back), Code::data_lost);
  EXPECT_THAT(back.received(), ElementsAre(earlier.serial));
  until_received(accept_gap(absent), later);
}

TEST_F(PartialRestore, OfAGroupsHoldersIsToldThoughEtcdIsEmptiedToo) {
  begin();
  Subscriber& earlier = subscriber("desk", "a3");
  earlier.life().may_end_with = Code::data_lost;
  acknowledged(earlier.subscribe(1, everything()));
  earlier.app().kill();
  back_up_all();
  restart_all();
  Subscriber& sub = app_near("a3").subscriber(earlier.life());
  acknowledged(sub.modify(1, topic_is("red")));
  sub.app().kill();
  Subscriber& later = subscriber("later", "a3");
  later.life().may_end_with = Code::data_lost;
  later.app().kill();
  pass(12s);
  restart_all([this] {
    for (const char* name : {"a3", "a4"}) broker(name).drive().damage(Damage::rolled_back);
    cluster->etcd().lose_data();
  });
  pass(10s);
  recover_stuck_logs(/*empty=*/true);
  Subscriber& back = successor(sub);
  pass(10s);
  EXPECT_EQ(back.ending(), Code::data_lost);
  EXPECT_EQ(ending_of(successor(later)), Code::data_lost);
  sub.life().incarnations.at(1).changes.clear();  // The restore has undone it.
}

TEST_F(PartialRestore, RefusesAFolderThatMissedItAfterARebuildOfEtcdToo) {
  begin();
  back_up_all();
  Machine& added = cluster->join(0);
  pass(10s);
  for (int round = 0; round < 3; ++round) fail_over_and_back(primary());
  kill_for_good(added);
  restore_all();
  command(broker("a3"), R"({"op":"rebuild","replace":0})");
  pass(10s);
  Subscriber& absent = absent_reader();
  absent.life().may_end_with.reset();
  const Publication& later = publish_once();
  added.start();
  pass(20s);
  EXPECT_FALSE(added.up());
  until_received(successor(absent), later);
}

TEST_F(PartialRestore, KeepsAFolderThatItHasRefusedOutOfALaterRebuild) {
  begin();
  back_up_all();
  Machine& added = cluster->join(0);
  pass(10s);
  for (int round = 0; round < 3; ++round) fail_over_and_back(primary());
  kill_for_good(added);
  restore_all();
  added.start();
  pass(5s);
  ASSERT_FALSE(added.up());
  Subscriber& absent = absent_reader();
  absent.life().may_end_with.reset();
  const Publication& later = publish_once();
  restart_all([&] {
    cluster->etcd().lose_data();
    added.start();
    pass(5s);
    EXPECT_FALSE(added.up());
  });
  until_received(successor(absent), later);
}

/// The parameter is by how many seconds the folder's broker starts before the others.
class RestoreAndAnEmptiedEtcd : public Restore, public testing::WithParamInterface<int> {
 protected:
  void expect_to_be_kept_out(Machine& stale) {
    Subscriber& absent = absent_reader();
    absent.life().may_end_with.reset();
    const Publication& later = publish_once();
    restart_all([&] {
      cluster->etcd().lose_data();
      if (GetParam() == 0) stale.gone = false;
      if (GetParam() > 0) stale.start();
      pass(GetParam() * 1s);
    });
    pass(20s);
    EXPECT_FALSE(stale.up());
    stale.gone = true;
    until_received(successor(absent), later);
  }
};
INSTANTIATE_TEST_SUITE_P(, RestoreAndAnEmptiedEtcd, testing::Values(0, 5, 30));

TEST_F(PartialRestore, RefusesAFolderThatMissedItThoughItIsLongAloneWithAnEmptyEtcd) {
  begin();
  back_up_all();
  Machine& added = cluster->join(0);
  pass(10s);
  kill_for_good(added);
  restore_all();
  restart_all([&] {
    cluster->etcd().lose_data();
    added.gone = false;
    added.start();
    pass(15s);
  });
  pass(20s);
  EXPECT_FALSE(added.up());
}

TEST_F(PartialRestore, OfOneDiskAloneGoesOnOnceAllOtherBrokersHaveComeWithEmptyOnes) {
  begin();
  Machine &kept = broker("a1"), &last = broker("b5");
  bool has_joined = false;
  cluster->on_notice = [&](Machine&, std::string_view what) { has_joined |= what == "etcd_rebuilding"; };
  restart_all([&] {
    cluster->etcd().lose_data();
    for (Machine* machine : cluster->machines())
      if (machine != &kept) machine->drive().damage(Damage::emptied);
    last.gone = true;
  });
  pass(10s);
  EXPECT_FALSE(has_joined);
  last.gone = false;
  last.start();
  pass(15s);
  cluster->on_notice = [](Machine&, std::string_view) {};
  EXPECT_TRUE(has_joined);
  recover_stuck_logs(/*empty=*/true);
}

TEST_P(RestoreAndAnEmptiedEtcd, KeepOutAFolderThatIsNewerThanTheBackup) {
  begin();
  back_up_all();
  Machine& added = cluster->join(0);
  pass(10s);
  kill_for_good(added);
  restore_all();
  expect_to_be_kept_out(added);
}

TEST_P(RestoreAndAnEmptiedEtcd, KeepItOutThoughItKnowsOfFailoversAndOfARebuild) {
  begin();
  back_up_all();
  Machine& added = cluster->join(0);
  pass(10s);
  command(broker("a3"), R"({"op":"rebuild","replace":0})");
  for (int round = 0; round < 3; ++round) fail_over_and_back(primary());
  kill_for_good(added);
  restore_all();
  expect_to_be_kept_out(added);
}

TEST_P(RestoreAndAnEmptiedEtcd, KeepOutNoFolderThatHasOnlyMissedAStart) {
  begin();
  back_up_all();
  Machine& late = broker("a4");
  restart_all([&] {
    for (Machine* machine : cluster->machines()) machine->drive().damage(Damage::rolled_back);
    cluster->etcd().restore();
    late.gone = true;
  });
  restart_all([&] {
    cluster->etcd().lose_data();
    late.gone = false;
    late.start();
    pass(GetParam() * 1s);
  });
  pass(10s);
  EXPECT_TRUE(late.up());
  publish_once();
}

TEST_F(PartialRestore, AcceptsAFolderThatItHasRefusedIfAllOthersAreRestoredAgain) {
  begin();
  back_up_all();
  for (int round = 0; round < 3; ++round) fail_over_and_back(primary());
  Machine& late = broker("b2");
  kill_for_good(late);
  restore_all();
  late.start();
  pass(10s);
  ASSERT_FALSE(late.up());
  restart_all([&] {
    for (Machine* machine : cluster->machines())
      if (machine != &late) machine->drive().damage(Damage::rolled_back);
    cluster->etcd().restore();
    late.start();
    pass(2s);
  });
  late.gone = false;
  pass(20s);
  EXPECT_TRUE(late.up());
  publish_once();
}

TEST_F(PartialRestore, WithADeadMachineLosesUnknownSessionsToo) {
  begin();
  back_up_all();
  Subscriber& absent = absent_reader();
  Publisher& pub = feed();
  acknowledged(pub.publish({"red"}));
  Machine& dead = backup();
  restart_all([&] {
    for (Machine* machine : cluster->machines()) machine->drive().damage(Damage::rolled_back);
    cluster->etcd().restore();
    dead.gone = true;
  });
  recover_stuck_logs(/*empty=*/false);
  EXPECT_EQ(ending_of(pub), Code::data_lost);
  pass(2s);
  Subscriber& back = successor(absent);
  pass(10s);
  EXPECT_EQ(back.ending(), Code::data_lost);
}

TEST_F(PartialRestore, RefusesTheFolderOfAMemberThatWasLeftOutOfIt) {
  begin();
  back_up_all();
  for (int round = 0; round < 3; ++round) fail_over_and_back(primary());
  Machine& left_out = broker("b2");
  for (Machine* machine : cluster->machines()) machine->crash();
  cluster->etcd().restore();
  for (Machine* machine : cluster->machines()) {
    if (machine == &left_out) continue;
    machine->drive().damage(Damage::rolled_back);
    machine->start();
  }
  pass(10s);
  command(broker("a3"), R"({"op":"rebuild","replace":0,"without":["b2"]})");
  pass(15s);
  for (int attempt = 0; attempt < 2; ++attempt) {
    left_out.start();
    pass(10s);
    ASSERT_FALSE(left_out.up());
  }
  left_out.drive().damage(Damage::rolled_back);
  left_out.gone = false;
  left_out.start();
  pass(10s);
  command(broker("a2"), R"({"op":"drain","broker":"b2","state":"active"})");
}

TEST_F(PartialRestore, OfEtcdToBeforeAJoinLetsTheNewGroupsBeFounded) {
  begin();
  const std::string membership = cluster->etcd().keys().at(Membership::kKey).bytes;
  Machine& added = cluster->join(0);
  ASSERT_TRUE(
      world.run_until([&] { return cluster->etcd().keys().at(Membership::kKey).bytes != membership; }, 30s, 1ms));
  isolate(added);
  pass(50ms);
  cluster->etcd().lose_data();
  release_all();
  pass(60s);
  ASSERT_TRUE(added.up());
  until_replicated();
  acknowledged(subscriber("desk", added.name()).subscribe(1, everything()));
}

/// The parameter says whether the brokers get new addresses.
class RestoreOfSnapshotsWithoutEtcd : public Restore, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(, RestoreOfSnapshotsWithoutEtcd, testing::Bool());

TEST_P(RestoreOfSnapshotsWithoutEtcd, KeepsTheSessionsOfTheEarlierOnes) {
  begin();
  Subscriber& absent = absent_reader();
  const Publication& kept = publish_once();
  pass(6s);
  back_up_all();
  absent_reader("other").life().over = true;
  pass(6s);
  for (const char* name : {"a1", "a2", "a3", "a4", "b2", "b3", "b4"}) broker(name).drive().back_up();
  for (Machine* machine : cluster->machines()) machine->crash();
  cluster->etcd().lose_data();
  for (Machine* machine : cluster->machines()) {
    Machine& next = GetParam() ? cluster->replace(*machine) : *machine;
    next.crash();
    next.drive().restore_backup_of(machine->drive());
    next.start();
  }
  pass(20s);
  // At the old addresses, nothing shows that newer disks are not to be had.
  if (!GetParam()) command(broker("b5"), R"({"op":"recover","log":"sessions-b5-0"})");
  until_replicated();
  Subscriber& back = successor(absent);
  EXPECT_EQ(ending_of(back), Code::data_lost);
  EXPECT_THAT(back.received(), ElementsAre(kept.serial));
  until_received(accept_gap(absent), publish_once());
}

TEST_F(PartialRestore, UnderASlowClockDoesNotPassForADrill) {
  begin();
  Subscriber& absent = absent_reader();
  back_up_all();
  for (Machine* machine : cluster->machines()) machine->time_of_day_error = 1h;
  restart_all();
  Publisher& pub = feed();
  acknowledged(pub.publish({"red"}));
  for (Machine* machine : cluster->machines()) machine->time_of_day_error = {};
  restore_all();
  EXPECT_EQ(ending_of(pub), Code::data_lost);
  EXPECT_EQ(ending_of(successor(absent)), Code::data_lost);
}

/// The parameter says whether the broker joins again, with an empty folder.
class RestoreToBeforeAJoin : public Restore, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(, RestoreToBeforeAJoin, testing::Bool());

TEST_P(RestoreToBeforeAJoin, TellsThatBrokersSessionOfTheLoss) {
  begin();
  back_up_all();
  Machine& added = cluster->join(0);
  pass(10s);
  Subscriber& sub = subscriber("desk", added.name());
  sub.life().may_end_with = Code::data_lost;
  acknowledged(sub.subscribe(1, everything()));
  sub.app().pause_reading(true);
  kill_for_good(added);
  restore_all();
  if (GetParam()) {
    added.drive().damage(Damage::emptied);
    added.gone = false;
    added.start();
    pass(10s);
  }
  sub.app().pause_reading(false);
  EXPECT_EQ(ending_of(sub), Code::data_lost);
  EXPECT_EQ(ending_of(successor(sub)), Code::data_lost);
}

TEST_F(PartialRestore, OfOneStreamLosesNoNamesAtALaterRestart) {
  begin();
  Publisher& pub = feed();
  pass(11s);
  acknowledged(pub.publish({"red"}));  // A mark is written now, and then not for five seconds.
  back_up_all();
  acknowledged(pub.publish({"red"}));
  for (Machine* machine : {&primary(), &backup()}) machine->crash();
  for (Machine* machine : {&primary(), &backup()}) {
    machine->drive().damage(Damage::rolled_back);
    machine->start();
  }
  EXPECT_EQ(ending_of(pub), Code::data_lost);
  pass(10s);
  restart_all();
  acknowledged(subscriber("new").subscribe(1, everything()));
}

TEST_F(PartialRestore, OfOneStreamDoesNotBecomeAWholeOneWhenTheOtherSiteRestarts) {
  begin();
  Publisher& pub = feed();
  pass(11s);
  acknowledged(pub.publish({"red"}));  // A mark is written now, and then not for five seconds.
  back_up_all();
  acknowledged(pub.publish({"red"}));
  for (Machine* machine : {&primary(), &backup()}) machine->crash();
  for (Machine* machine : {&primary(), &backup()}) {
    machine->drive().damage(Damage::rolled_back);
    machine->start();
  }
  EXPECT_EQ(ending_of(pub), Code::data_lost);
  pass(10s);
  Subscriber& later = subscriber("later");
  acknowledged(later.subscribe(1, everything()));
  for (const char* name : {"b1", "b2", "b3", "b4", "b5"}) broker(name).crash();
  for (const char* name : {"b1", "b2", "b3", "b4", "b5"}) broker(name).start();
  pass(15s);
  EXPECT_FALSE(later.ending());
}

TEST_F(PartialRestore, OfTwoHoldersToARecentColdBackupIsNoRestoreOfEverything) {
  begin();
  cluster->history().lost_publishers.insert("far");
  Publisher& far = app_near("b1").publisher("far", {}, Sequencing::sequenced);
  acknowledged(far.publish({.topic = "red", .sequence = 1}));
  far.app().kill();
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
  Publisher& again = app_near("b1").publisher("far", {}, Sequencing::sequenced);
  Subscriber& added = app_near("b5").subscriber(cluster->new_session("new"), OpenMode::create);
  pass(5s);
  EXPECT_FALSE(again.ending());
  EXPECT_FALSE(added.ending());
}

TEST_F(PartialRestore, OfOneSiteIsNoRestoreOfEverythingThoughAllRestartAtOnce) {
  begin();
  pass(1s);
  const std::array site{&broker("a1"), &broker("a2"), &broker("a3"), &broker("a4")};
  for (Machine* machine : site) machine->drive().back_up();
  publish_once();
  cluster->history().lost_publishers.insert("far");
  Publisher& far = app_near("b1").publisher("far", {}, Sequencing::sequenced);
  acknowledged(far.publish({.topic = "red", .sequence = 1}));
  far.app().kill();
  pass(6s);
  for (Machine* machine : site) machine->crash();
  for (Machine* machine : site) machine->drive().damage(Damage::rolled_back);
  for (Machine* machine : site) machine->start();
  pass(10s);
  recover_stuck_logs(/*empty=*/false);
  until_replicated();
  for (Machine* machine : cluster->machines()) machine->crash();
  for (Machine* machine : cluster->machines()) machine->start();
  pass(10s);
  Publisher& again = app_near("b1").publisher("far", {}, Sequencing::sequenced);
  pass(5s);
  EXPECT_FALSE(again.ending());
}

TEST_F(PartialRestore, TellsTheSessionsOfASiteThatStartsLate) {
  begin();
  restart_all();
  Subscriber& sub = reader("desk", topic_is("red"));
  back_up_all();
  acknowledged(sub.modify(1, topic_is("blue")));
  sub.app().kill();
  acknowledged(feed().publish({"green"}));
  for (Machine* machine : cluster->machines()) machine->crash();
  for (Machine* machine : cluster->machines()) machine->drive().damage(Damage::rolled_back);
  cluster->etcd().restore();
  for (const char* name : {"a1", "a2", "a3", "a4", "b2", "b3", "b4"}) broker(name).start();
  pass(60s);
  for (const char* name : {"b1", "b5"}) broker(name).start();
  pass(15s);
  acknowledged(publisher("other", "b1").publish({"red"}));
  Subscriber& back = successor(sub);
  EXPECT_EQ(ending_of(back), Code::data_lost);
  EXPECT_THAT(back.received(), testing::IsEmpty());
  sub.life().incarnations.front().changes.pop_back();  // The restore has undone it.
}

TEST_F(PartialRestore, TellsARunningSessionThatHasRemovedItsLastFilter) {
  begin();
  Subscriber& sub = reader("desk");
  acknowledged(sub.unsubscribe(1));
  pass(6s);
  back_up_all();
  reader("other").app().kill();
  cluster->history().sessions.back().over = true;
  pass(6s);
  for (const char* name : {"a1", "a2", "a3", "a4", "b2", "b3", "b4"}) broker(name).drive().back_up();
  restore_all();
  until_replicated();
  EXPECT_EQ(ending_of(sub), Code::data_lost);
}

TEST_F(PartialRestore, TellsASessionInDoubtWhileAStreamIsDown) {
  begin();
  Subscriber& absent = absent_reader();
  const Publication& owed = publish_once();
  pass(6s);
  back_up_all();
  reader("other").app().kill();
  cluster->history().sessions.back().over = true;
  pass(6s);
  for (const char* name : {"a1", "a2", "a3", "a4", "b2", "b3", "b4"}) broker(name).drive().back_up();
  restore_all();
  until_replicated();
  const std::array holders{&holder(kStream, "primary"), &holder(kStream, "backup")};
  for (Machine* machine : holders) machine->crash();
  Subscriber& back = successor(absent);
  pass(10s);
  EXPECT_EQ(back.ending(), Code::data_lost);
  for (Machine* machine : holders) machine->start();
  until_received(accept_gap(absent), owed);
}

}  // namespace
}  // namespace weir::sim
