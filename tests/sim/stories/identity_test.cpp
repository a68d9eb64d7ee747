// Two clusters that have the same names and addresses, and two processes that have the same name.

#include "core/cluster/settings.h"
#include "core/directory/keys.h"
#include "core/directory/latest_starts.h"
#include "protocol/directory_value.h"
#include "tests/sim/stories/story.h"
#include "tests/support/known_issue.h"

namespace weir::sim {
namespace {

class Identity : public Story {
 protected:
  void count_notices() {
    cluster->on_notice = [this](Machine& machine, std::string_view what) { ++said[machine.name()][std::string(what)]; };
  }

  void start_empty(const std::vector<Machine*>& machines) {
    for (Machine* machine : machines) machine->crash();
    for (Machine* machine : machines) {
      machine->drive().damage(Damage::emptied);
      machine->start();
    }
  }

  /// Does as an operator who is sure that those brokers have no data.
  void found_without(const std::set<std::string>& names) {
    pass(1s);
    cluster->init(names);
    until([&] { return cluster->etcd().keys().contains("root"); }, "a new cluster");
  }

  /// Replaces the stream's primary, which must be out of action, and returns its successor.
  Machine& replace_primary(bool keeps_address = false) {
    pass(2s);
    Machine& successor = cluster->replace(primary(), keeps_address);
    until([&] { return cluster->report().roles_of("a1") > 0; }, "the replacement to get logs");
    pass(5s);
    until_replicated();
    return successor;
  }

  /// The primary is paused, and its replacement is not started yet.
  Machine& copy_primary_to_its_replacement() {
    pass(1s);
    Machine& old = primary();
    old.process().pause();
    Machine& successor = cluster->replace(old, /*keeps_address=*/true);
    successor.crash();
    old.drive().back_up();
    successor.drive().restore_backup_of(old.drive());
    return successor;
  }

  bool lists_a_former_machine(Machine& asked) {
    const std::string membership = cluster->ask(asked, R"({"op":"membership"})");
    EXPECT_THAT(membership, testing::HasSubstr(R"("former_machines":[)"));
    return membership.find(R"("former_machines":[])") == membership.npos;
  }

  /// Does as an operator who moves a1 back to a former address, where it has been started with an empty folder.
  void retire_the_holder_until_the_name_has_moved(Machine& asked) {
    command(asked, R"({"op":"drain","broker":"a1","state":"retired"})");
    pass(20s);
    command(asked, R"({"op":"drain","broker":"a1","state":"active"})");
    pass(5s);
  }

  void expect_to_exit_unnoticed(Machine& old) {
    count_notices();
    pass(5s);
    EXPECT_FALSE(old.up());
    EXPECT_TRUE(primary().up());
    EXPECT_EQ(said["a1"]["broker_replaced"], 1);
    for (auto& [broker, counts] : said) EXPECT_EQ(counts["took_over"] + counts["backup_replaced"], 0) << broker;
  }

  std::map<std::string, std::map<std::string, int>> said;  ///< By broker, then by kind.
};

TEST_F(Identity, AMachineThatIsReplacedAtItsOwnAddressIsListedForRevocations) {
  begin();
  Machine& old = primary();
  old.process().pause();
  const std::string membership = cluster->ask(replace_primary(/*keeps_address=*/true), R"({"op":"membership"})");
  ASSERT_NE(membership.find(R"("former_machines":[)"), membership.npos);
  EXPECT_EQ(membership.find(R"("former_machines":[])"), membership.npos);
  old.process().resume();
  until([&] { return !old.up(); }, "the old one to exit");
  command(backup(), R"({"op":"drain","broker":"a1","state":"stopped"})");
  EXPECT_THAT(cluster->ask(primary(), R"({"op":"membership"})"), testing::HasSubstr(R"("former_machines":[])"));
}

TEST_F(Identity, AMachineWhoseFolderIsCopiedToItsReplacementIsListed) {
  begin();
  Machine& old = primary();
  Machine& successor = copy_primary_to_its_replacement();
  successor.start();
  pass(10s);
  EXPECT_TRUE(lists_a_former_machine(successor));
  old.process().resume();
  until([&] { return !old.up(); }, "the old one to exit");
}

/// The replacement looks just like the old machine after a power cut. tenant_lease_test.cpp has the revocations.
TEST_F(Identity, AMachineWhoseWholeDeviceIsClonedExitsWhenItWakes) {
  begin();
  Machine& old = primary();
  Machine& successor = copy_primary_to_its_replacement();
  successor.folder_identity() = old.folder_identity();
  successor.start();
  pass(10s);
  old.process().resume();
  until([&] { return !old.up(); }, "the old one to exit");
}

TEST_F(Identity, AMachineThatIsReplacedWhileEtcdIsEmptyIsListed) {
  begin();
  pass(1s);
  Machine& old = primary();
  old.process().pause();
  cluster->etcd().lose_data();
  Machine& successor = replace_primary(/*keeps_address=*/true);
  EXPECT_TRUE(lists_a_former_machine(successor));
  old.process().resume();
  until([&] { return !old.up(); }, "the old one to exit");
}

TEST_F(Identity, ABrokerThatMissedARebuildOfEtcdIsNotTakenForItsOwnReplacement) {
  begin();
  pass(1s);
  primary().crash(Crash::power_cut);
  cluster->etcd().lose_data();
  pass(5s);
  command(edge(), R"({"op":"rebuild","replace":0,"without":["a1"]})");
  pass(10s);
  primary().start();
  pass(10s);
  EXPECT_FALSE(lists_a_former_machine(primary()));
}

TEST_F(Identity, AMachineThatRestartsWhileItIsCutOffDoesNotOustItsReplacement) {
  begin();
  keep_busy(publisher(), subscriber());
  pass(1s);
  Machine& old = primary();
  isolate(old);
  old.crash(Crash::power_cut);
  old.start();
  Machine& successor = replace_primary(/*keeps_address=*/true);
  release_all();
  pass(30s);
  EXPECT_FALSE(old.up());
  EXPECT_TRUE(successor.up());
}

TEST_F(Identity, AReplacementThatRestartsNeedNotChallengeAnybody) {
  begin();
  pass(1s);
  primary().crash();
  Machine& successor = replace_primary(/*keeps_address=*/true);
  for (const bool is_emptied : {false, true, false}) {
    successor.crash();
    if (is_emptied) successor.drive().damage(Damage::emptied);
    successor.start();
    pass(5 * plan.settings[setting::heartbeat_timeout]);
    EXPECT_THAT(cluster->ask(successor, R"({"op":"membership"})"), testing::HasSubstr("members"));
    until_replicated();
  }
}

TEST_F(Identity, RestoredCopiesOfAllFoldersStartTogetherAgainAndAgain) {
  begin();
  for (int restores = 0; restores < 2; ++restores) {
    pass(2s);
    for (Machine* machine : cluster->machines()) machine->crash(Crash::power_cut);
    for (Machine* machine : cluster->machines()) {
      ++machine->folder_identity();
      machine->start();
    }
    pass(5 * plan.settings[setting::heartbeat_timeout]);
    for (Machine* machine : cluster->machines())
      EXPECT_THAT(cluster->ask(*machine, R"({"op":"membership","cached":true})"), testing::HasSubstr("members"));
    until_replicated();
  }
}

TEST_F(Identity, NeitherARebootNorAnEmptiedFolderLeavesAFormerMachine) {
  begin();
  pass(1s);
  primary().crash(Crash::power_cut);
  primary().start();
  pass(10s);
  start_empty({&primary()});
  pass(10s);
  EXPECT_THAT(cluster->ask(primary(), R"({"op":"membership"})"), testing::HasSubstr(R"("former_machines":[])"));
}

TEST_F(Identity, AFolderThatIsEmptiedAlongWithEtcdLeavesNoFormerMachine) {
  begin();
  pass(1s);
  primary().crash();
  cluster->etcd().lose_data();
  start_empty({&primary()});
  pass(20s);
  EXPECT_FALSE(lists_a_former_machine(primary()));
}

TEST_F(Identity, ANewClusterTakesNothingFromAnOldOneThatIsSlowToStop) {
  begin();
  kill_for_good(primary());  // So that the old cluster's epochs are ahead of any in the new one.
  until_replicated();
  primary().gone = false;
  Machine& straggler = holder(kStream, "primary");
  std::vector<Machine*> others = cluster->machines();
  std::erase(others, &straggler);

  cluster->cut({&straggler.host()}, {&cluster->etcd().host()});
  for (Machine* machine : others) machine->crash();
  pass(100ms);
  cluster->etcd().lose_data();
  count_notices();
  start_empty(others);
  found_without({straggler.name()});
  pass(10s);
  EXPECT_EQ(said[straggler.name()]["peer_up"], 0);
  EXPECT_EQ(said[straggler.name()]["foreign_peer"], 1);
  EXPECT_EQ(said[primary().name()]["foreign_peer"], 1);

  straggler.crash();
  release_all();
  start_empty({&straggler});
  until_replicated();
  keep_busy(publisher(), subscriber());
  pass(200ms);
}

TEST_F(Identity, RunningBrokersDoNotFollowEtcdIntoAnotherCluster) {
  begin();
  count_notices();
  // Most brokers start empty and found a new cluster, while the rest cannot reach etcd to prevent that.
  std::vector<Machine*> founders{&replacement()};
  std::vector<Host*> stragglers;
  for (Machine* machine : cluster->machines()) {
    if (machine->host().site == 1)
      founders.push_back(machine);
    else if (machine != &replacement())
      stragglers.push_back(&machine->host());
  }
  cluster->cut(stragglers, {&cluster->etcd().host()});
  for (Machine* machine : founders) machine->crash();
  pass(100ms);
  cluster->etcd().lose_data();
  start_empty(founders);
  found_without({"a1", "a2", "a4"});
  pass(2s);
  release_all();
  pass(8s);
  EXPECT_FALSE(cluster->etcd().keys().contains("generation-1/membership"));
  EXPECT_EQ(said[primary().name()]["foreign_membership"], 1);
  EXPECT_EQ(said[replacement().name()]["foreign_peer"], 1);
  EXPECT_THAT(cluster->ask(primary(), R"({"op":"drain","broker":"b2","state":"draining"})"),
              testing::HasSubstr("error"));
}

TEST_F(Identity, EmptyBrokersFoundNoClusterWhileAFounderThatMayHaveDataIsSilent) {
  plan.brokers_in_site = {3};
  plan.brokers_on_host = {{2, 1}};
  plan.shape = {.sites = 1, .streams = 1, .lanes = 1, .groups_per_broker = 1};
  cluster.emplace(world, plan);
  until_replicated();
  Subscriber& sub = subscriber("desk", "a1");
  acknowledged(sub.subscribe(1, everything()));
  sub.close();
  until([&] { return sub.left(); });
  const Publication& owed = acknowledged(publisher("feed", "a1").publish({"red"}));

  broker("a3").process().pause();
  cluster->etcd().lose_data();
  start_empty({&broker("a1"), &broker("a2")});
  const InitCommand& init = cluster->init();
  pass(60s);
  ASSERT_FALSE(cluster->etcd().keys().contains("root"));
  EXPECT_THAT(init.outcome().reason, testing::HasSubstr("no reply from a3"));
  broker("a3").process().resume();
  until_received(app_near("a1").subscriber(sub.life()), owed);
}

TEST_F(Identity, AClusterFormsAfterAPowerCutAndALossOfEtcdWhileItIsFounded) {
  cluster.emplace(world, plan);
  for (Machine* machine : cluster->machines()) machine->drive().hang_writes(true);
  pass(1s);
  for (Machine* machine : cluster->machines()) {
    lose_unflushed(*machine);
    machine->drive().hang_writes(false);
  }
  primary().start();
  pass(1s);
  cluster->etcd().lose_data();
  pass(1s);
  for (Machine* machine : cluster->machines()) machine->start();
  cluster->init();  // Nothing may be left of the first founding.
  until_replicated();
}

TEST_F(Identity, AClusterThatIsWhollyWipedWaitsForTheOperator) {
  plan.brokers_in_site = {3};
  plan.shape = {.sites = 1, .streams = 1, .lanes = 1, .groups_per_broker = 1};
  cluster.emplace(world, plan);
  until_replicated();
  for (Machine* machine : cluster->machines()) machine->crash();
  pass(100ms);
  cluster->etcd().lose_data();
  count_notices();
  start_empty(cluster->machines());
  Publisher& pub = app_near("a1").publisher("feed");
  pass(120s);
  EXPECT_FALSE(cluster->etcd().keys().contains("root"));
  EXPECT_FALSE(pub.opened());
  for (Machine* machine : cluster->machines()) {
    EXPECT_EQ(said[machine->name()]["awaiting_init"], 1);
    EXPECT_THAT(cluster->ask(*machine, R"({"op":"report"})"), testing::HasSubstr("weir init"));
    EXPECT_THAT(cluster->ask(*machine, R"({"op":"rebuild","replace":0})"), testing::HasSubstr("invalid_request"));
  }

  // The brokers have written a membership by now, which etcd loses too.
  cluster->etcd().lose_data();
  const InitCommand& init = cluster->init();
  acknowledged(pub.publish({"red"}));
  EXPECT_EQ(init.outcome().state, directory::FoundingOutcome::State::founded);
}

TEST_F(Identity, InitFoundsNoClusterOverBrokersThatHaveData) {
  begin();
  keep_busy(publisher(), subscriber());
  for (const bool loses_etcd : {false, true}) {
    if (loses_etcd) cluster->etcd().lose_data();
    const InitCommand& init = cluster->init();
    pass(5s);
    EXPECT_EQ(init.outcome().state, directory::FoundingOutcome::State::exists);
    EXPECT_FALSE(init.outcome().has_sent_root);
  }
}

TEST_F(Identity, ARetiredBrokerStaysRecordedAsStoppedOnlyWhileItIs) {
  begin();
  const auto is_recorded = [&] {
    pass(5s);
    return cluster->ask(primary(), R"({"op":"membership"})").find(R"("stopped":true)") != std::string::npos;
  };
  const auto record = [&] { command(primary(), R"({"op":"drain","broker":"b2","state":"stopped"})"); };
  command(primary(), R"({"op":"drain","broker":"b2","state":"retired"})");
  pass(5s);
  record();
  EXPECT_FALSE(is_recorded());

  broker("b2").crash();
  record();
  EXPECT_TRUE(is_recorded());
  cluster->etcd().lose_data();
  EXPECT_TRUE(is_recorded());
  broker("b2").start();
  EXPECT_FALSE(is_recorded());
}

TEST_F(Identity, AReplacedBrokerThatBootsExits) {
  begin();
  keep_busy(publisher(), subscriber());
  Machine& old = primary();
  old.crash();
  replace_primary();
  for (int boots = 0; boots < 2; ++boots) {
    said.clear();
    old.start();
    expect_to_exit_unnoticed(old);
  }
}

TEST_F(Identity, AReplacedMachineThatBootsEmptyDoesNotDisplaceALiveHolder) {
  begin();
  keep_busy(publisher(), subscriber());
  Machine& old = primary();
  old.crash();
  replace_primary();
  start_empty({&old});
  expect_to_exit_unnoticed(old);

  // Its supervisor starts it again and again, which must not disturb the cluster.
  const auto membership = [&] {
    const std::string reply = cluster->ask(edge(), R"({"op":"membership"})");
    return reply.substr(0, reply.find("moment"));  // The last field is a reading of the broker's clock.
  };
  const std::string before = membership();
  said.clear();
  old.start();
  expect_to_exit_unnoticed(old);
  EXPECT_EQ(membership(), before);
}

TEST_F(Identity, AReplacedMachineThatBootsEmptyDoesNotDisplaceAHolderThatIsCutOffFromEtcd) {
  begin();
  Machine& old = primary();
  old.crash();
  Machine& successor = replace_primary();
  std::vector<Host*> others{&cluster->etcd().host()};
  for (Machine* machine : cluster->machines())
    if (machine != &successor) others.push_back(&machine->host());

  // First only the old machine reaches the holder, and then only the other brokers do.
  for (const auto& out_of_reach : {others, std::vector{&cluster->etcd().host(), &old.host()}}) {
    cluster->cut({&successor.host()}, out_of_reach);
    start_empty({&old});
    pass(20s);
    EXPECT_FALSE(old.up());
    release_all();
    pass(5s);
    ASSERT_TRUE(successor.up());
    until_replicated();
  }
}

TEST_F(Identity, TimeWithoutEtcdDoesNotCountForAReplacedMachineThatBootsEmpty) {
  begin();
  Machine& old = primary();
  old.crash();
  Machine& successor = replace_primary();
  successor.process().pause();
  start_empty({&old});
  pass(2s);
  cluster->etcd().set_down(true);
  pass(20s);
  cluster->etcd().set_down(false);
  pass(2s);
  successor.process().resume();
  pass(10s);
  EXPECT_FALSE(old.up());
  EXPECT_TRUE(successor.up());
}

TEST_F(Identity, ABrokerMovesBackToItsFormerAddressOnceTheHolderIsDown) {
  begin();
  keep_busy(publisher(), subscriber());
  Machine& old = primary();
  old.crash();
  Machine& successor = replace_primary();
  successor.crash();
  successor.gone = successor.is_replaced = true;
  old.gone = old.is_replaced = false;
  start_empty({&old});
  retire_the_holder_until_the_name_has_moved(edge());
  until_replicated();
  EXPECT_GT(cluster->report().roles_of("a1"), 0);
  successor.start();
  expect_to_exit_unnoticed(successor);
}

TEST_F(Identity, ABrokerMovesBackAlthoughEtcdLosesItsChallenge) {
  begin();
  Machine& old = primary();
  old.crash();
  Machine& successor = replace_primary();
  successor.crash();
  successor.gone = successor.is_replaced = true;
  old.gone = old.is_replaced = false;
  pass(5s);
  std::vector<Machine*> others = cluster->machines();
  std::erase(others, &old);
  for (Machine* machine : others) machine->crash();
  cluster->etcd().back_up();
  start_empty({&old});
  pass(2s);
  cluster->etcd().restore();
  pass(2s);
  for (Machine* machine : others) machine->start();
  pass(20s);
  ASSERT_TRUE(old.up());
  retire_the_holder_until_the_name_has_moved(edge());
  until_replicated();
  EXPECT_GT(cluster->report().roles_of("a1"), 0);
}

TEST_F(Identity, APeerThatWasPausedDoesNotAnswerForAHolderThatIsDead) {
  begin();
  Machine& old = primary();
  old.crash();
  Machine& successor = replace_primary();
  isolate(successor);  // So that its links are not seen to close.
  successor.crash();
  successor.gone = successor.is_replaced = true;
  old.gone = old.is_replaced = false;
  start_empty({&old});
  pass(plan.settings[setting::heartbeat_timeout] / 2);
  backup().process().pause();
  pass(6 * plan.settings[setting::heartbeat_timeout]);
  backup().process().resume();
  pass(20s);
  ASSERT_TRUE(old.up());
  retire_the_holder_until_the_name_has_moved(edge());
  until_replicated();
  EXPECT_GT(cluster->report().roles_of("a1"), 0);
}

TEST_F(Identity, AHolderThatIsPausedKeepsItsNameFromAWipedFormerMachine) {
  begin();
  keep_busy(publisher(), subscriber());
  Machine& old = primary();
  old.crash();
  Machine& successor = replace_primary();
  successor.process().pause();
  count_notices();
  start_empty({&old});
  pass(20s);
  EXPECT_EQ(said["a1"]["name_withheld"], 1);
  successor.process().resume();
  pass(5s);
  EXPECT_TRUE(successor.up());
  EXPECT_NE(old.up(), successor.up());
}

TEST_F(Identity, AHolderThatRestartsSlowlyKeepsItsNameFromAWipedFormerMachine) {
  begin();
  keep_busy(publisher(), subscriber());
  Machine& old = primary();
  old.crash();
  Machine& successor = replace_primary();
  successor.crash();
  start_empty({&old});
  pass(20s);
  successor.start();
  pass(10s);
  EXPECT_TRUE(successor.up());
  EXPECT_FALSE(old.up());
  until_replicated();
}

TEST_F(Identity, AMachineWhoseAddressHasPassedOnExitsBeforeAnyPeerMeetsBoth) {
  begin();
  keep_busy(publisher(), subscriber());
  Machine& old = primary();
  const std::vector<Host*> unaware{&old.host(), &backup().host()};
  std::vector<Host*> aware;
  Machine& successor = cluster->replace(old, /*keeps_address=*/true);
  for (Machine* machine : cluster->machines())
    if (!std::ranges::count(unaware, &machine->host())) aware.push_back(&machine->host());
  cluster->cut(unaware, aware);
  pass(10s);
  EXPECT_FALSE(old.up());
  release_all();
  until([&] { return !old.up(); }, "the old one to exit");
  until_replicated();
  EXPECT_TRUE(successor.up());
}

// A known issue: the replacement reaches too few witnesses to record itself.
TEST_F(Identity, ExpectedToFailAMachineWhoseAddressHasPassedOnExitsThoughItHasTheWitnesses) {
  begin();
  keep_busy(publisher(), subscriber());
  Machine& old = primary();
  std::vector<Host*> unaware;
  for (Machine* machine : cluster->machines()) unaware.push_back(&machine->host());
  Machine& successor = cluster->replace(old, /*keeps_address=*/true);
  cluster->cut(unaware, {&successor.host()});
  pass(10s);
  EXPECTED_TO_FAIL(EXPECT_FALSE(old.up()), "Actual: true");
  release_all();
  until([&] { return !old.up(); }, "the old one to exit");
  until_replicated();
  EXPECT_TRUE(successor.up());
}

class PassedOnAddress : public Identity {
 protected:
  bool exits_while_cut_off_with_the_backup_and(Machine& third, bool keeps_the_witnesses = false) {
    Machine& old = primary();
    const std::vector<Host*> unaware{&old.host(), &backup().host(), &third.host()};
    std::vector<Host*> aware;
    Machine& successor = cluster->replace(old, /*keeps_address=*/true);
    for (Machine* machine : cluster->machines())
      if (!std::ranges::count(unaware, &machine->host())) aware.push_back(&machine->host());
    cluster->cut(unaware, aware);
    if (keeps_the_witnesses) cluster->etcd().hold_swaps(old.host());
    pass(10s);
    const bool has_exited = !old.up();
    cluster->etcd().let_swaps_through();
    release_all();
    until_replicated();
    EXPECT_TRUE(successor.up());
    return has_exited;
  }
};

TEST_F(PassedOnAddress, EndsAMachineThatIsCutOffWithTwoOthers) {
  begin();
  keep_busy(publisher(), subscriber());
  EXPECT_TRUE(exits_while_cut_off_with_the_backup_and(broker("a4")));
}

/// This shows the known issue above. Unless the old machine happens to replace a witness just as it is cut off, its
/// replacement cannot use etcd.
TEST_F(PassedOnAddress, DoesNotYetEndAMachineThatIsCutOffWithTwoWitnesses) {
  begin();
  keep_busy(publisher(), subscriber());
  const bool has_exited = exits_while_cut_off_with_the_backup_and(replacement(), /*keeps_the_witnesses=*/true);
  EXPECTED_TO_FAIL(EXPECT_TRUE(has_exited), "Actual: false");
}

TEST_F(Identity, AReplacedBrokerThatBootsExitsAlthoughEtcdHasGoneBackToItsTenure) {
  begin();
  keep_busy(publisher(), subscriber());
  cluster->etcd().back_up();
  Machine& old = primary();
  old.crash();
  Machine& successor = replace_primary();
  for (Machine* machine : cluster->machines()) machine->crash();
  cluster->etcd().restore();
  old.start();
  pass(2s);
  for (Machine* machine : cluster->machines()) machine->start();
  until([&] { return !old.up(); }, "the old one to exit");
  until_replicated();
  EXPECT_TRUE(successor.up());
}

TEST_F(Identity, NothingIsLostWhileOnlySomePeersKnowOfAReplacement) {
  begin();
  keep_busy(publisher(), subscriber());
  Machine& old = primary();
  const std::vector<Host*> unaware{&old.host(), &backup().host(), &replacement().host()};
  std::vector<Host*> aware{&cluster->etcd().host()};
  Machine& successor = cluster->replace(old);
  for (Machine* machine : cluster->machines())
    if (!std::ranges::count(unaware, &machine->host())) aware.push_back(&machine->host());
  cluster->cut(unaware, aware);
  pass(10s);
  EXPECT_TRUE(old.up());
  release_all();
  until([&] { return !old.up(); }, "the old one to exit");
  until_replicated();
  EXPECT_TRUE(successor.up());
}

TEST_F(Identity, AMachineThatWakesExitsIfItsAddressHasPassedToAnother) {
  begin();
  keep_busy(publisher(), subscriber());
  Machine& old = primary();
  old.process().pause();
  replace_primary(/*keeps_address=*/true);
  old.process().resume();
  expect_to_exit_unnoticed(old);

  said.clear();
  old.start();  // As its supervisor would.
  expect_to_exit_unnoticed(old);
}

/// Found by the simulator. It started again before its disk said that it was displaced, and took the name back.
TEST_F(Identity, AMachineThatWakesWithAStalledDiskLeavesTheNameToItsReplacement) {
  begin();
  keep_busy(publisher(), subscriber());
  Machine& old = primary();
  old.process().pause();
  Machine& successor = replace_primary(/*keeps_address=*/true);
  old.drive().hang_writes(true);
  old.process().resume();
  pass(5 * plan.settings[setting::failback_delay]);
  old.drive().hang_writes(false);
  pass(30s);
  EXPECT_FALSE(old.up());
  EXPECT_TRUE(successor.up());
}

TEST_F(Identity, OfTwoMachinesThatRunWithOneAddressOnlyOneGoesOn) {
  begin();
  keep_busy(publisher(), subscriber());
  Machine& old = primary();
  Machine& successor = replace_primary(/*keeps_address=*/true);
  EXPECT_FALSE(old.up());

  // They also start at the same moment, with no write to etcd between them.
  successor.crash();
  pass(5s);
  old.drive().damage(Damage::emptied);
  old.start();
  successor.start();
  pass(30s);
  EXPECT_NE(old.up(), successor.up());
  old.crash();
  successor.start();
}

TEST_F(Identity, ADisplacedMachineGetsTheNameBackOnceItsRivalIsGone) {
  begin();
  keep_busy(publisher(), subscriber());
  Machine& old = primary();
  Machine& successor = replace_primary(/*keeps_address=*/true);
  ASSERT_FALSE(old.up());
  successor.crash();
  successor.gone = successor.is_replaced = old.has_address = true;
  old.gone = old.is_replaced = false;
  cluster->etcd().lose_data();  // So that it cannot even set its flag.
  old.start();
  pass(10s);
  until_replicated();
  EXPECT_GT(cluster->report().roles_of("a1"), 0);
}

TEST_F(Identity, FoundersThatAreAllWipedWaitForBrokersThatJoinedLater) {
  plan.brokers_in_site = {2};
  plan.shape = {.sites = 1, .streams = 1, .lanes = 1, .groups_per_broker = 1};
  cluster.emplace(world, plan);
  until_replicated();
  Machine& joiner = cluster->join(0);
  until_replicated();
  joiner.crash();
  for (const char* name : {"a1", "a2"}) broker(name).crash();
  cluster->etcd().lose_data();
  start_empty({&broker("a1"), &broker("a2")});
  pass(10s);
  EXPECT_FALSE(cluster->etcd().keys().contains("root"));
  start_empty({&joiner});
  cluster->init();
}

TEST_F(Identity, BrokersThatJoinedLaterKeepTheirDataFromAClusterFoundedByMistakeAndCanRestoreTheirOwn) {
  plan.brokers_in_site = {2};
  plan.shape = {.sites = 1, .streams = 1, .lanes = 1, .groups_per_broker = 1};
  cluster.emplace(world, plan);
  until_replicated();
  const std::vector<Machine*> founders = cluster->machines(), joiners{&cluster->join(0), &cluster->join(0)};
  until_replicated();
  Subscriber& sub = subscriber("desk", "a1");
  acknowledged(sub.subscribe(1, everything()));
  sub.close();
  until([&] { return sub.left(); });
  Publisher& pub = publisher("feed", "a1");
  const Publication& owed = acknowledged(pub.publish({"red"}));
  pub.close();
  command(*founders[1],
          R"({"op":"drain","broker":"a1","state":"draining"})");  // So that no log has both copies on the founders.
  pass(5s);
  until_replicated();
  ASSERT_EQ(cluster->report().roles_of("a1"), 0);

  for (Machine* machine : cluster->machines()) machine->crash();
  cluster->etcd().lose_data();
  start_empty(founders);
  cluster->init();
  until([&] { return cluster->etcd().keys().contains("root"); }, "a new cluster");
  pass(2s);
  for (Machine* joiner : joiners) {
    const auto files = joiner->drive().files();
    joiner->start();
    pass(5s);
    joiner->crash();
    for (const auto& [segment, bytes] : files) EXPECT_TRUE(joiner->drive().files().at(segment).starts_with(bytes));
  }
  EXPECT_THAT(cluster->ask(*founders[0], R"({"op":"report"})"), testing::HasSubstr("founded by mistake"));

  // The operator does as the guide says.
  for (Machine* founder : founders) founder->crash();
  cluster->etcd().lose_data();
  for (Machine* joiner : joiners) joiner->start();
  until([&] { return cluster->etcd().keys().contains(directory::LatestStarts::kKey); }, "the wait for the founders");
  start_empty(founders);
  until_received(app_near("a2").subscriber(sub.life()), owed);
}

TEST_F(Identity, AReplacedBrokerThatWakesExitsEvenIfItCannotReachEtcd) {
  begin();
  keep_busy(publisher(), subscriber());
  Machine& old = primary();
  old.process().pause();
  replace_primary();
  cluster->cut({&old.host()}, {&cluster->etcd().host()});
  old.process().resume();
  expect_to_exit_unnoticed(old);
}

TEST_F(Identity, AReplacedBrokerThatWakesExitsIfAllThatItHearsOfIsItsSuccessorsRecord) {
  begin();
  pass(1s);
  Machine& old = primary();
  old.process().pause();
  std::vector<Host*> peers;
  for (Machine* machine : cluster->machines())
    if (machine != &old) peers.push_back(&machine->host());
  cluster->cut({&old.host()}, peers);
  replace_primary();
  cluster->cut({&old.host()}, {&cluster->etcd().host(), &primary().host()});
  old.process().resume();
  expect_to_exit_unnoticed(old);
}

TEST_F(Identity, ABrokerThatIsReplacedWhileItRunsGivesWay) {
  begin();
  keep_busy(publisher(), subscriber());
  Machine& old = primary();
  cluster->cut({&old.host()}, {&cluster->etcd().host()});
  replace_primary();
  EXPECT_FALSE(old.up());
}

TEST_F(Identity, AClientFollowsAClusterWhoseBrokersAreAllReplacedInTurn) {
  plan.brokers_in_site = {2};
  plan.shape = {.sites = 1, .streams = 1, .lanes = 1, .groups_per_broker = 1};
  cluster.emplace(world, plan);
  until_replicated();
  Publisher& pub = publisher("feed", "a1");
  for (const char* name : {"a2", "a1"}) {
    broker(name).crash();
    cluster->replace(broker(name));
    pass(2s);
    until_replicated();
  }
  acknowledged(pub.publish({"red"}));
}

/// Found by the simulator. A broker named no neighbour that was draining, even if it had no other.
TEST_F(Identity, AClientFollowsBothReplacementsAlthoughOneBrokerIsDraining) {
  plan.brokers_in_site = {2};
  plan.shape = {.sites = 1, .streams = 1, .lanes = 1, .groups_per_broker = 1};
  cluster.emplace(world, plan);
  until_replicated();
  command(broker("a1"), R"({"op":"drain","broker":"a2","state":"draining"})");
  Publisher& pub = publisher("feed", "a1");
  for (const char* name : {"a2", "a1"}) {
    broker(name).crash();
    cluster->replace(broker(name));
    pass(2s);
    until_replicated();
  }
  acknowledged(pub.publish({"red"}));
}

/// This shows a known issue, so its last check is expected to fail.
TEST_F(Identity, AClientThatSleptThroughBothReplacementsStillFindsNoBroker) {
  plan.brokers_in_site = {2};
  plan.shape = {.sites = 1, .streams = 1, .lanes = 1, .groups_per_broker = 1};
  cluster.emplace(world, plan);
  until_replicated();
  App& idle = app_near("a1");
  for (const char* name : {"a2", "a1"}) {
    broker(name).crash();
    cluster->replace(broker(name));
    pass(2s);
    until_replicated();
  }
  Publisher& pub = idle.publisher("feed");
  pass(5s);
  EXPECTED_TO_FAIL(EXPECT_TRUE(pub.opened()), "Actual: false");
  pub.drop();
}

/// This shows the same known issue for a client that has a connection, which is stalled.
TEST_F(Identity, AClientThatWasCutOffThroughBothReplacementsStillFindsNoBroker) {
  plan.brokers_in_site = {2};
  plan.shape = {.sites = 1, .streams = 1, .lanes = 1, .groups_per_broker = 1};
  cluster.emplace(world, plan);
  until_replicated();
  Publisher& pub = publisher("feed", "a1");
  const std::vector<Host*> founders{&broker("a1").host(), &broker("a2").host()};
  cluster->cut({&pub.app().host()}, founders);
  for (const char* name : {"a2", "a1"}) {
    broker(name).crash();
    cluster->replace(broker(name));
    pass(2s);
    until_replicated();
  }
  release_all();
  const Publication& event = pub.publish({"red"});
  pass(30s);
  EXPECTED_TO_FAIL(EXPECT_TRUE(event.acknowledged()), "Actual: false");
  pub.drop();
}

TEST_F(Identity, AReplacedBrokerCannotEndARebuildInItsSuccessorsPlace) {
  begin();
  Machine& old = primary();
  old.crash();
  Machine& successor = replace_primary();
  successor.process().pause();
  for (Machine* machine : cluster->machines()) cluster->cut({&machine->host()}, {&old.host(), &cluster->etcd().host()});
  // It would not begin a rebuild alone, unless an operator had said that the others are gone.
  cluster->etcd().lose_data();
  for (const Machine* machine : cluster->machines())
    cluster->etcd().plant(directory::compared_key(0, machine->name()), directory::kIsExcused);
  old.start();
  until([&] { return cluster->etcd().keys().contains("generation-1/done/a1"); }, "the old one to do its part");
  release_all();
  pass(5s);
  EXPECT_FALSE(old.up());
  EXPECT_THAT(cluster->ask(edge(), R"({"op":"membership"})"), testing::HasSubstr("waiting for a1"));
  successor.process().resume();
  until_replicated();
}

}  // namespace
}  // namespace weir::sim
