// etcd goes back in time. The brokers must notice before they act on it, and then rebuild it.

#include "core/broker/binding_audit.h"
#include "core/broker/clients/deleted_ranks.h"
#include "core/broker/clients/name_binding.h"
#include "core/cluster/settings.h"
#include "core/directory/keys.h"
#include "protocol/directory_value.h"
#include "tests/sim/nodes/status.h"
#include "tests/sim/stories/story.h"

namespace weir::sim {
namespace {

using testing::HasSubstr;
using testing::Not;

class EtcdLoss : public Story {
 protected:
  Etcd& etcd() { return cluster->etcd(); }

  void count_notices() {
    cluster->on_notice = [this](Machine& machine, std::string_view what) { ++said[machine.name()][std::string(what)]; };
  }

  /// Uses the names "feed" and "desk" in site a, and leaves the session owed one event.
  void use_names() {
    sub = &subscriber("desk", "a3");
    acknowledged(sub->subscribe(1, everything()));
    sub->close();
    Publisher& pub = publisher("feed", "a3");
    owed = &acknowledged(pub.publish({"red"}));
    pub.close();
    until([&] { return sub->left() && pub.left(); });
  }

  /// Opens both through site b, where a name that seemed new would get another log. The checkers would then find an
  /// event ID used twice, and a session that had forgotten its filter.
  void expect_names_to_be_known() {
    Subscriber& resumed = successor(*sub);
    until_received(resumed, *owed);
    until_received(resumed, acknowledged(publisher("feed", "b1").publish({"blue"})));
  }

  /// Returns how many rebuilds every broker has completed.
  std::uint64_t generations() { return cluster->report().totals["etcd_generation"] / cluster->machines().size(); }
  void until_rebuilt() {
    until([&] { return generations() > 0; }, "a rebuild");
    until_replicated();
  }

  std::vector<Host*> hosts_in_site(std::uint32_t site) {
    std::vector<Host*> hosts;
    for (Machine* machine : cluster->machines())
      if (machine->host().site == site) hosts.push_back(&machine->host());
    return hosts;
  }

  Subscriber* sub = nullptr;
  const Publication* owed = nullptr;
  std::map<std::string, std::map<std::string, int>> said;  ///< By broker, then by kind.
};

TEST_F(EtcdLoss, NamesThatARestoreLostAreNotTakenForNewOnes) {
  begin();
  etcd().back_up();
  use_names();
  etcd().restore();
  expect_names_to_be_known();
  EXPECT_EQ(generations(), 1);
}

TEST_F(EtcdLoss, ARebuildMovesNoLogAndFailoverWorksAfterIt) {
  begin();
  etcd().back_up();
  kill_for_good(primary());
  until_replicated();
  primary().gone = false;
  primary().start();
  pass(10s);
  until_replicated();
  keep_busy(publisher(), subscriber());

  count_notices();
  etcd().restore();
  until_rebuilt();
  for (auto& [broker, counts] : said) EXPECT_EQ(counts["took_over"] + counts["backup_replaced"], 0) << broker;
  kill_for_good(holder(kStream, "primary"));
  until_replicated();
}

TEST_F(EtcdLoss, AnOutageThatLosesNothingCausesNoRebuild) {
  begin();
  use_names();
  etcd().set_down(true);
  pass(3s);
  etcd().set_down(false);
  expect_names_to_be_known();
  EXPECT_EQ(generations(), 0);
}

TEST_F(EtcdLoss, IsMadeGoodFromTheDisksAfterEveryBrokerHasLostPower) {
  begin();
  use_names();
  for (Machine* machine : cluster->machines()) machine->crash(Crash::power_cut);
  etcd().lose_data();
  for (Machine* machine : cluster->machines()) machine->start();
  until_rebuilt();
  expect_names_to_be_known();
}

TEST_F(EtcdLoss, ASiteThatMissedTheLostWritesWaitsForTheOthers) {
  plan.brokers_in_site = {5, 4};
  begin();
  for (Host* host : hosts_in_site(1)) broker(host->name).crash();
  pass(100ms);
  etcd().back_up();
  Publisher& pub = publisher("feed", "a3");
  acknowledged(pub.publish({"red"}));
  pub.close();
  until([&] { return pub.left(); });
  for (Host* host : hosts_in_site(0)) broker(host->name).crash();

  // To site b, etcd looks just as it left it.
  etcd().restore();
  for (Host* host : hosts_in_site(1)) broker(host->name).start();
  pass(100ms);
  Publisher& again = app_near("b1").publisher("feed");
  pass(20s);
  EXPECT_FALSE(again.opened());
  EXPECT_THAT(cluster->ask(broker("b1"), R"({"op":"report"})"), HasSubstr("too few brokers answer"));

  for (Host* host : hosts_in_site(0)) broker(host->name).start();
  acknowledged(again.publish({"blue"}));
}

TEST_F(EtcdLoss, IsNoticedAlthoughAnUnawareBrokerHasUsedTheLostRevisionsAgain) {
  begin();
  Machine& unaware = broker("b4");
  isolate(unaware);
  pass(5s);
  etcd().back_up();
  use_names();

  // The others cannot reach etcd while this broker's clients have it write far past the revisions that were lost.
  std::vector<Host*> others = cluster->hosts_other_than(etcd().host());
  std::erase(others, &unaware.host());
  cluster->cut(others, {&etcd().host()});
  etcd().restore();
  cluster->heal({&unaware.host()}, {&etcd().host()});
  App& app = app_near("b4");
  for (int n = 0; n < 20; ++n) app.publisher(fmt::format("other{}", n));
  until([&] { return etcd().keys().contains("publishers/other19"); }, "the unaware broker to write");

  release_all();
  expect_names_to_be_known();
}

TEST_F(EtcdLoss, IsNoticedAlthoughTheLastWriterHasForgottenItsWritesAndMadeMore) {
  begin();
  pass(2s);
  etcd().back_up();
  use_names();  // The stream's primary writes last.
  std::vector<Host*> others = cluster->hosts_other_than(etcd().host());
  std::erase(others, &primary().host());
  cluster->cut(others, {&etcd().host(), &primary().host()});
  primary().crash();
  primary().drive().damage(Damage::emptied);
  etcd().restore();
  primary().start();
  pass(1s);
  App& app = app_near("a1");
  for (int n = 0; n < 20; ++n) app.publisher(fmt::format("other{}", n));
  until([&] { return etcd().keys().contains("publishers/other19"); }, "the forgetful broker to write");

  release_all();
  expect_names_to_be_known();
}

/// The parameter says whether the writer got etcd's answer, which it then could not check, or no answer at all.
class EtcdLossAfterAnUncertainWrite : public EtcdLoss, public testing::WithParamInterface<bool> {};

TEST_P(EtcdLossAfterAnUncertainWrite, IsNoticedAlthoughItsWriterMakesMore) {
  begin();
  Machine& unaware = broker("b4");
  isolate(unaware);
  pass(5s);
  etcd().back_up();
  use_names();

  // This broker writes last, so its write becomes the newest that the others know of.
  App& app = app_near("b4");
  std::vector<Host*> others = cluster->hosts_other_than(app.host());
  std::erase(others, &unaware.host());
  std::erase(others, &etcd().host());
  cluster->cut({&app.host()}, others);
  if (!GetParam()) etcd().hold_swaps(unaware.host());
  cluster->heal({&unaware.host()}, {&etcd().host()});
  app.publisher("last");
  if (!GetParam()) {
    until([&] { return etcd().held_swaps() > 0; });
    pass(1s);
    etcd().let_swaps_through();
  }
  until([&] { return etcd().keys().contains("publishers/last"); }, "the unaware broker to write");
  pass(3s);

  cluster->cut(others, {&etcd().host()});
  etcd().restore();
  for (int n = 0; n < 50; ++n) app.publisher(fmt::format("other{}", n));
  pass(10s);

  release_all();
  expect_names_to_be_known();
}

INSTANTIATE_TEST_SUITE_P(AnsweredOrNot, EtcdLossAfterAnUncertainWrite, testing::Bool());

TEST_F(EtcdLoss, ANameIsNotGivenOutOnAnAnswerFromBeforeTheLoss) {
  begin();
  pass(2s);
  etcd().back_up();
  Publisher& first = app_near("a1").publisher("feed");
  until([&] { return etcd().keys().contains("publishers/feed"); });
  // Only this broker will ever hear of the write, and it is paused with the answer unread.
  primary().process().pause();
  etcd().restore();
  Publisher& other = publisher("other", "b1");
  acknowledged(other.publish({"red"}));
  primary().process().resume();

  acknowledged(first.publish({"red"}));
  first.close();
  until([&] { return first.left(); });
  acknowledged(publisher("feed", "b1").publish({"blue"}));
}

TEST_F(EtcdLoss, AnEmptyBrokerThatFoundsAClusterInAnEmptyEtcdEndsUpInTheOldOne) {
  begin();
  use_names();
  count_notices();
  std::vector<Host*> others = cluster->hosts_other_than(etcd().host());
  std::erase(others, &primary().host());
  cluster->cut(others, {&etcd().host()});
  primary().crash();
  primary().drive().damage(Damage::emptied);
  etcd().lose_data();
  primary().start();
  until([&] { return etcd().keys().contains("membership"); }, "the empty broker to write a membership");
  pass(10s);
  EXPECT_FALSE(etcd().keys().contains("streams/0"));

  release_all();
  until_rebuilt();
  EXPECT_EQ(said[primary().name()]["broker_restarting"], 1);
  expect_names_to_be_known();
}

TEST_F(EtcdLoss, ARebuildWaitsForADeadBrokerUntilAnOperatorGivesItUp) {
  begin();
  use_names();
  etcd().lose_data();
  kill_for_good(primary());
  pass(10s);
  EXPECT_EQ(generations(), 0);
  EXPECT_THAT(cluster->ask(edge(), R"({"op":"membership"})"), HasSubstr("waiting for a1"));

  command(edge(), R"({"op":"rebuild","replace":0,"without":["a1"]})");
  until_rebuilt();
  expect_names_to_be_known();
}

/// The order may be old: its command may have timed out while another broker was down, or its request may be late.
TEST_F(EtcdLoss, ARebuildDoesNotLeaveOutABrokerThatHasComeBackSinceItWasGivenUp) {
  begin();
  use_names();
  Machine &given_up = primary(), &awaited = broker("b2");
  for (Machine* machine : {&given_up, &awaited}) machine->process().pause();
  etcd().lose_data();
  pass(5s);
  command(edge(), R"({"op":"rebuild","replace":0,"without":["a1"]})");
  pass(5s);

  cluster->cut({&given_up.host()}, {&etcd().host()});  // It is merely the last to do its part.
  given_up.process().resume();
  pass(5s);
  awaited.process().resume();
  pass(10s);
  EXPECT_FALSE(decode_directory_value<directory::Root>(etcd().keys().at(directory::Root::kKey).bytes)->is_complete);

  release_all();
  until_rebuilt();
  EXPECT_THAT(cluster->ask(edge(), R"({"op":"membership"})"), Not(HasSubstr(R"("retired":true)")));
  expect_names_to_be_known();
}

TEST_F(EtcdLoss, ARebuildKeepsTheNamesAndPlacementsOfLogsWhoseHoldersAreAllGone) {
  begin();
  subscriber("desk", "b5").close();
  App& app = app_near("b1");
  std::vector<Publisher*> publishers;
  for (int n = 0; n < 100; ++n) publishers.push_back(&app.publisher(fmt::format("feed{}", n)));
  pass(2s);
  for (Publisher* pub : publishers) pub->close();
  pass(1s);
  const auto before = etcd().keys();
  for (const char* name : {"b1", "b5"}) kill_for_good(broker(name));
  command(primary(), R"({"op":"rebuild","replace":0,"without":["b1","b5"]})");
  until([&] { return generations() > 0; }, "a rebuild");

  ASSERT_TRUE(before.contains("sessions/desk"));
  for (const auto& [key, value] : before)
    EXPECT_TRUE(key == directory::Root::kKey || key.starts_with(directory::empty_disk_key("")) ||
                etcd().keys().contains("generation-1/" + key))
        << key;
  pass(2s);  // Until the other brokers have heard too.
  recover_stuck_logs(/*empty=*/true);
}

/// Found by the simulator. No broker knew of a write in the new generation, so each took the empty etcd for intact, and
/// a binding that had been written to it was preferred to the true one.
TEST_F(EtcdLoss, JustAfterARebuildLetsNoStrayWriteDisplaceAName) {
  begin();
  use_names();
  subscriber("other", "b5");
  const std::string wrong_binding = etcd().keys().at("sessions/other").bytes;
  cluster->on_notice = [this](Machine&, std::string_view what) {
    if (what == "etcd_rebuilt") etcd().set_down(true);
  };
  command(primary(), R"({"op":"rebuild","replace":0})");
  until([&] { return generations() == 1; }, "a rebuild");
  cluster->on_notice = {};
  etcd().lose_data();
  etcd().plant("generation-1/sessions/desk", wrong_binding);
  etcd().set_down(false);
  until([&] { return generations() == 2; }, "a second rebuild");
  expect_names_to_be_known();
}

TEST_F(EtcdLoss, BrokersThatWereDrainedMayAllBeStoppedAtOnce) {
  plan.brokers_in_site = {8};
  plan.shape = {.sites = 1, .streams = 1, .lanes = 1, .groups_per_broker = 1};
  begin();
  const std::vector<std::string> names{"a1", "a2", "a3"};  // Three of the five witnesses.
  for (const std::string& name : names) {
    command(broker("a8"), fmt::format(R"({{"op":"drain","broker":"{}","state":"draining"}})", name));
    until([&] { return cluster->report().roles_of(name) == 0; }, "the drain");
    for (int checks = 0; !status_of(*cluster, 1s).can_spare(name); ++checks, pass(100ms)) ASSERT_LT(checks, 300);
  }
  for (const std::string& name : names) kill_for_good(broker(name));
  acknowledged(publisher("feed", "a8").publish({"red"}));
  kill_for_good(holder(kStream, "primary"));
  until_replicated();
}

TEST_F(EtcdLoss, JustAfterABrokerWasGivenUpLeavesAMembershipThatCanStillBeChanged) {
  begin();
  etcd().lose_data();
  kill_for_good(primary());
  pass(10s);
  // One broker retires the dead one, and is kept from completing the rebuild.
  std::vector<Host*> others = cluster->hosts_other_than(etcd().host());
  std::erase(others, &edge().host());
  cluster->cut(others, {&etcd().host()});
  const auto membership = [&] { return etcd().keys().at("generation-1/membership").revision; };
  const auto before = membership();
  command(edge(), R"({"op":"rebuild","replace":0,"without":["a1"]})");
  until([&] { return membership() != before; }, "the retirement");
  etcd().hold_swaps(edge().host());
  until([&] { return etcd().held_swaps() > 0; });

  etcd().stop_holding_swaps();
  etcd().lose_data();
  release_all();
  until_rebuilt();
  command(edge(), R"({"op":"drain","broker":"a2","state":"draining"})");
  until([&] { return cluster->report().roles_of("a2") == 0; }, "the drain");
}

TEST_F(EtcdLoss, ABrokerThatWasGivenUpWhileItWasOnlyCutOffStartsAgain) {
  begin();
  use_names();
  count_notices();
  isolate(primary());
  primary().gone = true;
  etcd().lose_data();
  command(edge(), R"({"op":"rebuild","replace":0,"without":["a1"]})");
  until_rebuilt();

  release_all();
  until([&] { return said[primary().name()]["broker_restarting"] == 1; }, "the broker to notice");
  pass(1s);
  primary().gone = false;
  command(edge(), R"({"op":"drain","broker":"a1","state":"active"})");
  until([&] { return cluster->report().roles_of("a1") > 0 && cluster->report().why_not_replicated().empty(); });
  expect_names_to_be_known();
}

TEST_F(EtcdLoss, InTheMiddleOfARebuildOrAfterItIsMadeGoodToo) {
  begin();
  use_names();
  etcd().lose_data();
  until([&] { return etcd().keys().contains("generation-1/membership"); });
  etcd().back_up();
  until([&] { return etcd().keys().contains("generation-1/done/a1"); });
  etcd().restore();
  until_rebuilt();

  Publisher& late = publisher("late", "a3");
  acknowledged(late.publish({"red"}));
  late.close();
  until([&] { return late.left(); });
  count_notices();
  etcd().restore();
  acknowledged(publisher("late", "b1").publish({"red"}));
  // Those that served the publisher waited for the rebuild. Any other may learn of its end at its next look at etcd.
  for (const char* name : {"b1", "a1"}) EXPECT_EQ(said[name]["etcd_rebuilt"], 1) << name;
  pass(2 * plan.settings[setting::heartbeat]);
  EXPECT_EQ(generations(), 2);
  expect_names_to_be_known();
}

/// Found by the simulator. No broker knew of a write to look for, so etcd passed for intact, and a binding that was
/// written to it after the loss displaced the true one.
TEST_F(EtcdLoss, AgainBeforeAnyBrokerHasUsedTheRebuiltEtcdDoesNotRebindAName) {
  begin();
  use_names();
  App& app = app_near("b2");
  pass(1s);
  for (Machine* one : cluster->machines())
    for (Machine* other : cluster->machines())
      if (one != other) hold(one->host(), other->host());
  etcd().lose_data();
  until([&] { return generations() > 0; }, "a rebuild");
  pass(20ms);

  etcd().lose_data();
  Subscriber& resumed = app.subscriber(sub->life());
  // No broker binds a name before the logs are listed, so this stands in for b2's write.
  etcd().plant("generation-1/sessions/desk", directory::stored_as_new(encode_directory_value(NameBinding{LogId{7}})));
  release_all();
  until_received(resumed, *owed);
}

/// Found by the simulator. A primary that has not noticed the rebuild makes a session, after its backup has listed its
/// names. If the primary then forgets the session, no list has it.
class EtcdLossWithALateName : public EtcdLoss {
 protected:
  /// Stops when the client has yet to accept its invitation, and the backup has done its part.
  void invite_late() {
    begin();
    pass(2s);
    etcd().back_up();
    app = &app_near("b5");
    sub = &app->subscriber(cluster->new_session("desk"));
    ASSERT_TRUE(world.run_until([&] { return etcd().keys().contains("sessions/desk"); }, 10s, 10us));
    hold(app->host(), edge().host());
    pass(50ms);
    cluster->cut({&edge().host()}, {&etcd().host()});
    etcd().restore();
    command(broker("b1"), R"({"op":"rebuild","replace":0})");
    until([&] { return etcd().keys().contains("generation-1/done/b1"); }, "the backup to do its part");
    ASSERT_FALSE(etcd().keys().contains(kBinding));
  }
  void make_late_session(bool backup_reaches_etcd) {
    invite_late();
    if (!backup_reaches_etcd) cluster->cut({&broker("b1").host()}, {&etcd().host()});
    edge().drive().hang_writes(true);
    cluster->heal({&app->host()}, {&edge().host()});
    pass(250ms);
    lose_unflushed(edge());
    edge().drive().hang_writes(false);
  }
  void finish_rebuild() {
    cluster->heal({&edge().host()}, {&etcd().host()});
    edge().start();
    until([&] { return cluster->report().totals["etcd_generation"] > 0; }, "the rebuild");
  }
  /// The session must be bound by the time that it is used, and its next process must find it.
  void expect_session_to_be_bound() {
    release_all();
    acknowledged(sub->subscribe(1, everything()));
    EXPECT_TRUE(etcd().keys().contains(kBinding));
    sub->close();
    until([&] { return sub->left(); });
    const Publication& event = acknowledged(publisher().publish({"red"}));
    until_received(successor(*sub), event);
  }

  static constexpr const char* kBinding = "generation-1/sessions/desk";
  App* app = nullptr;
};

TEST_F(EtcdLossWithALateName, IsBoundIfTheBackupReachesEtcd) {
  make_late_session(/*backup_reaches_etcd=*/true);
  finish_rebuild();
  expect_session_to_be_bound();
  until_rebuilt();
}

TEST_F(EtcdLossWithALateName, IsBoundIfTheRebuildEndsWithoutTheBackup) {
  make_late_session(/*backup_reaches_etcd=*/false);
  finish_rebuild();
  expect_session_to_be_bound();
}

TEST_F(EtcdLossWithALateName, IsBoundIfTheBackupRestartsToo) {
  make_late_session(/*backup_reaches_etcd=*/false);
  isolate(broker("b1"));
  finish_rebuild();
  broker("b1").crash();
  broker("b1").start();
  expect_session_to_be_bound();
}

/// The next process comes while the backup still cannot reach etcd, so it is too late to bind the name afterwards.
TEST_F(EtcdLossWithALateName, IsNotAcknowledgedWhileARebuildCouldMissIt) {
  invite_late();
  cluster->cut({&broker("b1").host()}, {&etcd().host()});
  cluster->heal({&app->host()}, {&edge().host()});
  const Change& change = sub->subscribe(1, everything());
  pass(1s);
  EXPECT_FALSE(change.acknowledged());
  app->kill();
  edge().crash();
  edge().drive().damage(Damage::emptied);
  isolate(broker("b1"));
  finish_rebuild();

  Subscriber& next = app_near("b2").subscriber(sub->life());
  const Change& next_change = next.subscribe(2, topic_is("blue"));
  pass(3s);
  EXPECT_FALSE(next.opened());
  release_all();
  acknowledged(next_change);
  until_replicated();
  acknowledged(publisher().publish({"red"}));
  EXPECT_EQ(cluster->report().totals["sessions"], 1);
}

/// The entry is held up for less than `heartbeat_timeout`, so the backup still follows the primary that has died.
TEST_F(EtcdLossWithALateName, IsBoundIfItsEntryComesAfterTheRebuild) {
  plan.settings[setting::heartbeat_timeout] = 5s;
  invite_late();
  hold(edge().host(), broker("b1").host());
  edge().drive().hang_writes(true);
  cluster->heal({&app->host()}, {&edge().host()});
  pass(250ms);
  lose_unflushed(edge());
  edge().drive().hang_writes(false);
  finish_rebuild();
  until([&] { return generations() == 1; }, "the backup to hear of it");
  expect_session_to_be_bound();
}

TEST_F(EtcdLossWithALateName, IsOpenedAfterTheRebuildIfItsPrimaryLives) {
  invite_late();
  cluster->heal({&app->host()}, {&edge().host()});
  pass(3s);
  EXPECT_FALSE(sub->opened());
  expect_session_to_be_bound();
}

TEST_F(EtcdLoss, NamesThatExistCanBeOpenedWhileARebuildWaits) {
  begin();
  use_names();
  broker("a4").crash();
  etcd().lose_data();
  until([&] { return etcd().keys().contains("generation-1/done/b1"); }, "a backup to do its part");
  pass(2s);
  acknowledged(publisher("feed", primary().name()).publish({"blue"}));
  EXPECT_EQ(generations(), 0);
  broker("a4").start();
  until_rebuilt();
  expect_names_to_be_known();
}

/// etcd loses everything, and is rebuilt without both holders of a log. They come back after all.
class EtcdLossWithoutALog : public EtcdLoss {
 protected:
  void rebuild_without(Machine& one, Machine& other) {
    pass(2s);
    absent = {&one, &other};
    for (Machine* machine : absent) kill_for_good(*machine);
    etcd().lose_data();
    pass(2s);
    command(broker("b2"),
            fmt::format(R"({{"op":"rebuild","replace":0,"without":["{}","{}"]}})", one.name(), other.name()));
    until([&] { return generations() > 0; }, "a rebuild");
    pass(2s);
  }
  void bring_back() {
    for (Machine* machine : absent) {
      machine->gone = false;
      machine->start();
      pass(2s);
      command(broker("b2"), fmt::format(R"({{"op":"drain","broker":"{}","state":"active"}})", machine->name()));
    }
    pass(5s);
  }
  /// Earlier builds made new names without waiting for the logs, and the records that they left must still be mended.
  void admit_names_as_earlier_builds_did() {
    for (int log = 0; log < 11; ++log) {
      const std::string key = fmt::format("generation-1/listed/{}", log);
      if (etcd().keys().contains(key)) continue;
      etcd().plant(key, directory::stored_as_new("listed"));
      // A key from an earlier generation counts for nothing.
      world.after(1s, [this, key] { etcd().plant(key, directory::stored_as_restored({"listed", 1})); });
    }
    pass(2s);
  }

  std::vector<Machine*> absent;
};

TEST_F(EtcdLossWithoutALog, ItsSessionsAreBoundAgainWhenItReturns) {
  begin();
  sub = &subscriber("desk", "b5");
  acknowledged(sub->subscribe(1, everything()));
  sub->close();
  owed = &acknowledged(publisher().publish({"red"}));
  rebuild_without(edge(), broker("b1"));
  ASSERT_FALSE(etcd().keys().contains("generation-1/sessions/desk"));
  bring_back();
  until_replicated();
  until_received(successor(*sub), *owed);
}

TEST_F(EtcdLossWithoutALog, ASessionThatWasMadeAgainMeanwhileIsNotServedTwice) {
  begin();
  sub = &subscriber("desk", "b5");
  acknowledged(sub->subscribe(1, everything()));
  sub->life().may_end_with = Code::data_lost;
  rebuild_without(edge(), broker("b1"));
  admit_names_as_earlier_builds_did();
  Subscriber& second = subscriber("desk", "b2");
  acknowledged(second.subscribe(1, everything()));
  bring_back();
  EXPECT_EQ(ending_of(*sub), Code::data_lost);
  until_received(second, acknowledged(publisher().publish({"red"})));
}

/// A primary looks for a name in its own logs before it asks etcd.
TEST_F(EtcdLossWithoutALog, ARecordThatWasGivenUpDoesNotHideTheLaterSession) {
  begin();
  sub = &subscriber("desk", "b5");
  acknowledged(sub->subscribe(1, everything()));
  sub->life().may_end_with = Code::data_lost;
  rebuild_without(edge(), broker("b1"));
  admit_names_as_earlier_builds_did();
  Subscriber& second = subscriber("desk", "b2");
  acknowledged(second.subscribe(1, everything()));
  second.close();
  until([&] { return second.left(); });
  bring_back();
  EXPECT_EQ(ending_of(*sub), Code::data_lost);
  pass(10s);
  until_replicated();
  EXPECT_EQ(cluster->report().totals["sessions"], 1);
  owed = &acknowledged(publisher().publish({"red"}));
  until_received(app_near("b5").subscriber(second.life()), *owed);
}

/// The later session's binding is deleted with it, so that cannot show that the older record is out of date.
TEST_F(EtcdLossWithoutALog, ASessionThatWasMadeAgainAndDeletedIsNotRevived) {
  begin();
  sub = &subscriber("desk", "b5");
  acknowledged(sub->subscribe(1, everything()));
  sub->close();
  Subscriber& untouched = subscriber("other", "b5");
  acknowledged(untouched.subscribe(1, everything()));
  untouched.close();
  rebuild_without(edge(), broker("b1"));
  admit_names_as_earlier_builds_did();
  Subscriber& second = subscriber("desk", "b2");
  const DeletedSessions deleted{
      {{"desk", directory::value_from(1, etcd().keys().at("generation-1/sessions/desk")).revision}}};
  second.erase();
  until([&] { return second.left(); }, "the deletion");
  etcd().plant(DeletedRanks::key_of("", "desk").replace(0, kDeletedRankKeys.size(), "generation-1/sessions-deleted/"),
               directory::stored_as_new(encode_directory_value(deleted)));
  sub->life().over = true;  // Nothing more is owed to any earlier session of that name.
  pass(1s);
  bring_back();
  pass(10s);
  until_replicated();
  EXPECT_EQ(cluster->report().totals["sessions"], 1);
  EXPECT_FALSE(etcd().keys().contains("generation-1/sessions/desk"));

  Subscriber& third = subscriber("desk", "b5");
  acknowledged(third.subscribe(1, topic_is("blue")));
  owed = &acknowledged(publisher().publish({"red"}));
  until_received(successor(untouched), *owed);
  EXPECT_THAT(third.received(), testing::IsEmpty());
}

TEST_F(EtcdLoss, ASessionThatWasMadeAfterADeletionOutlivesTheNextRebuild) {
  begin();
  etcd().lose_data();
  pass(10s);
  until_rebuilt();
  Subscriber& first = subscriber("desk", "a3");
  first.erase();
  until([&] { return first.left(); }, "the deletion");
  use_names();
  pass(1s);
  command(broker("b2"), R"({"op":"rebuild","replace":1})");
  pass(15s);
  ASSERT_EQ(generations(), 2);
  expect_names_to_be_known();
}

TEST_F(EtcdLossWithoutALog, DeletingItsSessionWaitsUntilItReturns) {
  begin();
  sub = &subscriber("desk", "b5");
  sub->close();
  rebuild_without(edge(), broker("b1"));
  Subscriber& deletion = app_near("b2").subscriber(cluster->new_session("desk"));
  deletion.erase();
  pass(10s);
  EXPECT_FALSE(deletion.left());
  bring_back();
  pass(10s);
  until_replicated();
  EXPECT_EQ(ending_of(deletion), Code::closed);
  EXPECT_EQ(cluster->report().totals["sessions"], 0);
}

TEST_F(EtcdLossWithoutALog, ItsAbsentSessionWaitsUntilItReturns) {
  begin();
  sub = &subscriber("desk", "b5");
  acknowledged(sub->subscribe(1, everything()));
  sub->app().kill();
  owed = &acknowledged(publisher().publish({"red"}));
  rebuild_without(edge(), broker("b1"));
  Subscriber& back = app_near("b2").subscriber(sub->life());
  pass(10s);
  EXPECT_FALSE(back.opened());
  EXPECT_THAT(cluster->ask(broker("b2"), R"({"op":"report"})"),
              testing::ContainsRegex("new sessions wait for the names in [^;]*sessions-b5-0"));
  bring_back();
  until_received(back, *owed);
  EXPECT_TRUE(back.resumed());
}

TEST_F(EtcdLossWithoutALog, NotEvenCreateMakesItsNameInASecondLog) {
  begin();
  sub = &subscriber("desk", "b5");
  rebuild_without(edge(), broker("b1"));
  Subscriber& rival = app_near("b2").subscriber(cluster->new_session("desk"), OpenMode::create);
  rival.life().may_end_with = Code::session_exists;
  pass(10s);
  bring_back();
  EXPECT_EQ(ending_of(rival), Code::session_exists);
  EXPECT_FALSE(rival.opened());
  acknowledged(sub->subscribe(1, everything()));
}

TEST_F(EtcdLossWithoutALog, OtherSessionsAndNewPublishersDoNotWaitForAGroup) {
  begin();
  use_names();
  rebuild_without(edge(), broker("b1"));
  expect_names_to_be_known();
  acknowledged(subscriber("~generated", "b2").subscribe(1, everything()));
  acknowledged(publisher("new").publish({"red"}));
}

/// An earlier build makes the publisher's name again in the other stream. A subscriber drops an event whose ID does not
/// rise.
class EtcdLossWithoutAStream : public EtcdLossWithoutALog {
 protected:
  void make_publisher_again() {
    if (!cluster) begin();
    sub = &subscriber();
    acknowledged(sub->subscribe(1, everything()));
    publish_once("a3");
    rebuild_without(primary(), backup());
    admit_names_as_earlier_builds_did();
    begin_a_series_as_earlier_builds_did();
    publish_once("b1");
  }
  /// They counted every rebuild as a reset, and began a later series for it.
  void begin_a_series_as_earlier_builds_did() {
    const std::string key = directory::prefix_of(1) + "streams/1";
    auto placement = decode_directory_value<Placement>(directory::value_from(1, etcd().keys().at(key)).bytes).value();
    ++placement.reset_count;
    ++placement.id_lead;
    etcd().plant(key, directory::stored_as_new(encode_directory_value(placement)));
    pass(1s);
  }
  void publish_once(std::string_view near) {
    Publisher& pub = publisher("feed", near);
    until_received(*sub, acknowledged(pub.publish({"red"})));
    pub.close();
    until([&] { return pub.left(); });
  }
};

TEST_F(EtcdLossWithoutAStream, APublisherThatIsMadeAgainIsNotTakenForARepeat) { make_publisher_again(); }

TEST_F(EtcdLossWithoutAStream, NorIsOneWhoseFirstStreamHadOnceBeenRecovered) {
  begin();
  for (Machine* machine : {&primary(), &backup()}) {
    machine->crash();
    machine->drive().damage(Damage::emptied);
  }
  for (Machine* machine : {&primary(), &backup()}) machine->start();
  pass(5s);
  recover_stuck_logs(/*empty=*/true);
  until_replicated();
  pass(10s);
  ASSERT_EQ(holder(kStream, "backup").name(), backup().name());
  make_publisher_again();
}

TEST_F(EtcdLossWithoutAStream, APublisherDoesNotGoBackToItsOldRecord) {
  make_publisher_again();
  bring_back();
  until_replicated();
  publish_once(holder(kStream, "primary").name());
}

/// The process is waiting at the stream's primary, and etcd is too slow for the old record to be given up before it
/// asks.
TEST_F(EtcdLossWithoutAStream, NorDoesOneThatComesJustAsTheStreamReturns) {
  make_publisher_again();
  Publisher* early = nullptr;
  cluster->on_notice = [&](Machine& machine, std::string_view what) {
    if (what != "took_over" || early || &machine != &primary()) return;
    world.after(0s, [&] {
      // The world runs during the report, and another log's notice may start the process meanwhile.
      if (early) return;
      if (!cluster->report().find(kStream, "primary") || early) return;
      hold(etcd().host(), primary().host());
      early = &app_near("a1").publisher("feed");
      early->publish({"blue"});
    });
  };
  bring_back();
  cluster->on_notice = {};
  ASSERT_TRUE(early);
  release_all();
  until_received(*sub, acknowledged(early->publish({"green"})));
}

TEST_F(EtcdLossWithoutAStream, ItsPublisherWaitsUntilItReturnsAndSoKeepsItsOrder) {
  begin();
  Subscriber& away = subscriber("away", "b5");
  acknowledged(away.subscribe(1, everything()));
  away.close();
  until([&] { return away.left(); });
  sub = &subscriber();
  acknowledged(sub->subscribe(1, everything()));
  publish_once("a3");
  rebuild_without(primary(), backup());
  Publisher& again = app_near("b1").publisher("feed");
  const Publication& later = again.publish({"red"});
  pass(10s);
  EXPECT_FALSE(again.opened());
  Subscriber& back = successor(away);
  bring_back();
  acknowledged(later);
  until_replicated();
  pass(5s);
  for (const Publication& event : cluster->history().events) until_received(back, event);
}

TEST_F(EtcdLossWithoutAStream, ARebuildPrefersAPublishersLaterRecord) {
  make_publisher_again();
  absent.pop_back();  // The stream cannot go on with one restarted holder, which so keeps its old record.
  bring_back();
  cluster->cut(hosts_in_site(1), {&etcd().host()});
  etcd().lose_data();
  until([&] { return etcd().keys().contains("generation-2/publishers/feed"); }, "the old record's binding");
  release_all();
  until([&] { return cluster->report().totals["etcd_generation"] == 2 * 8; }, "a second rebuild");
  publish_once("a3");
}

TEST_F(EtcdLoss, AgainJustAfterARebuildAndAPowerCutEverywhereIsMadeGood) {
  begin();
  use_names();
  for (Machine* machine : cluster->machines()) machine->drive().set_crawling(1s);
  etcd().lose_data();
  count_notices();
  until([&] { return said["a1"]["etcd_rebuilt"] == 1; }, "the rebuild");
  for (Machine* machine : cluster->machines()) {
    lose_unflushed(*machine);
    machine->drive().set_crawling({});
  }

  // They learn that the new generation is complete, and then etcd loses it before they have read anything else.
  for (Machine* machine : cluster->machines()) {
    std::vector<Host*> others = cluster->hosts_other_than(machine->host());
    std::erase(others, &etcd().host());
    cluster->cut({&machine->host()}, others);
    machine->start();
  }
  pass(1s);
  etcd().lose_data();
  release_all();
  until([&] { return generations() == 2; }, "the second rebuild");
  expect_names_to_be_known();
}

TEST_F(EtcdLoss, BrokersThatAreDeadForGoodDoNotStopFailoverEvenIfTheyAreMost) {
  begin();
  for (const char* name : {"a1", "a2", "b1", "b2", "b3"}) {
    kill_for_good(broker(name));
    until_replicated();
  }
  etcd().set_down(true);
  pass(2s);
  etcd().set_down(false);
  kill_for_good(holder(kStream, "primary"));
  until_replicated();
  EXPECT_THAT(cluster->ask(edge(), R"({"op":"membership"})"), Not(HasSubstr("error")));
}

/// Found by the simulator. The survivor would not use etcd until a broker in its membership had answered, so it never
/// read the membership that named the only other broker alive.
TEST_F(EtcdLoss, ABrokerWhoseOnlyPeerIsDeadLearnsOfOneThatJoins) {
  plan.brokers_in_site = {2};
  plan.shape = {.sites = 1, .streams = 1, .lanes = 1, .groups_per_broker = 1};
  cluster.emplace(world, plan);
  until_replicated();
  kill_for_good(broker("a1"));
  until([&] { return cluster->why_witnesses_are_unsettled().empty(); }, "the survivor to become the only witness");
  // After an interruption, a broker polls its peers before it uses etcd again.
  etcd().set_down(true);
  pass(5s);
  etcd().set_down(false);
  pass(5s);
  cluster->join(0);
  until_replicated();
  acknowledged(publisher("feed", "a2").publish({"red"}));
}

/// The survivor cannot rule out that the other broker went on with one that joined, and that etcd has forgotten this.
TEST_F(EtcdLoss, ABrokerThatLosesItsOnlyPeerAndEtcdAtOnceAsksForAnOperatorsDecision) {
  plan.brokers_in_site = {2};
  plan.shape = {.sites = 1, .streams = 1, .lanes = 1, .groups_per_broker = 1};
  cluster.emplace(world, plan);
  until_replicated();
  kill_for_good(broker("a1"));
  etcd().set_down(true);
  pass(5s);
  etcd().set_down(false);
  pass(5s);
  cluster->join(0);
  pass(10s);
  EXPECT_THAT(cluster->ask(broker("a2"), R"({"op":"report"})"), HasSubstr("weir rebuild-etcd --without a1"));

  command(broker("a2"), R"({"op":"rebuild","replace":0,"without":["a1"]})");
  until_replicated();
  acknowledged(publisher("feed", "a2").publish({"red"}));
}

TEST_F(EtcdLoss, AWriteIsNotConfirmedWhileAPowerCutCouldMakeTheWitnessesForgetIt) {
  begin();
  const std::string drain = R"({"op":"drain","broker":"a4","state":"draining"})";
  for (Machine* machine : cluster->machines()) machine->drive().hang_writes(true);
  const Directory::Revision before = etcd().revision();
  EXPECT_NE(cluster->ask(edge(), drain), "{}");
  EXPECT_GT(etcd().revision(), before);
  for (Machine* machine : cluster->machines()) machine->drive().hang_writes(false);
  pass(1s);  // An order begins with a read, which is refused at once until the witnesses have answered.
  command(edge(), drain);
}

TEST_F(EtcdLoss, AnyOneBrokerOfAFewMayDieJustAsEtcdIsInterrupted) {
  plan.brokers_in_site = {5};
  plan.shape = {.sites = 1, .streams = 1, .lanes = 1, .groups_per_broker = 1};
  begin();
  for (const char* name : {"a1", "a2", "a3"}) {
    etcd().set_down(true);
    kill_for_good(broker(name));
    pass(2s);
    etcd().set_down(false);
    until_replicated();
    // The cluster has recovered from one death only when the dead broker is no longer needed as a witness either.
    until([&] { return cluster->why_witnesses_are_unsettled().empty(); }, "living witnesses");
  }
}

/// The pause sets the moment at which the logs are whole again before the witnesses are.
TEST_F(EtcdLoss, StatusWaitsForADeadWitnessToBeReplaced) {
  plan.brokers_in_site = {5};
  plan.shape = {.sites = 1, .streams = 1, .lanes = 1, .groups_per_broker = 1};
  begin();
  pass(42ms);
  const auto kill_during_a_break = [&](const char* name) {
    etcd().set_down(true);
    kill_for_good(broker(name));
    pass(2s);
    etcd().set_down(false);
  };
  bool is_called_safe = false;
  for (const char* name : {"a1", "a2"}) {
    kill_during_a_break(name);
    until_replicated();
    cluster->ask(broker("a5"), fmt::format(R"({{"op":"drain","broker":"{}","state":"retired"}})", name));
    is_called_safe = status_of(*cluster, 1s).healthy();
  }
  kill_during_a_break("a3");
  pass(30s);
  EXPECT_TRUE(!is_called_safe || cluster->report().why_not_replicated().empty());
}

TEST_F(EtcdLoss, TheSiteWithMostOfTheBrokersMayBeLostJustAsEtcdIsInterrupted) {
  plan.brokers_in_site = {12, 3, 3};
  plan.shape = {.sites = 3, .streams = 3, .lanes = 3, .groups_per_broker = 1};
  begin();
  etcd().set_down(true);
  for (Host* host : hosts_in_site(0)) kill_for_good(broker(host->name));
  pass(2s);
  etcd().set_down(false);
  pass(5s);
  kill_for_good(holder("stream-1", "primary"));
  acknowledged(publisher("feed", "b3").publish({"red"}));
}

/// Found by the simulator. A new set of witnesses that could never confirm stayed in the root, so no failover could
/// finish.
TEST_F(EtcdLoss, NewWitnessesThatDieBeforeTheyTakeOverAreDroppedAgain) {
  plan.brokers_in_site = {8};
  plan.shape = {.sites = 1, .streams = 1, .lanes = 1, .groups_per_broker = 1};
  begin();
  const auto witnesses = [&] {
    return decode_directory_value<directory::Root>(etcd().keys().at(directory::Root::kKey).bytes).value().witnesses;
  };
  // The witnesses are a1 to a6, and a7 is about to take the place of a5.
  isolate(broker("a5"));
  ASSERT_TRUE(world.run_until([&] { return !witnesses().former.empty(); }, 10s, 10us));
  // That leaves four of the old six, but only three of the new.
  for (const char* name : {"a2", "a4", "a7"}) kill_for_good(broker(name));
  release_all();
  until([&] { return cluster->why_witnesses_are_unsettled().empty(); }, "living witnesses");
  acknowledged(publisher("feed", "a1").publish({"red"}));
}

/// Found by the simulator. A new cluster lost power, and then began a rebuild in which nobody had a membership.
TEST_F(EtcdLoss, ARebuildCannotBeOrderedUntilADiskHasTheMembership) {
  cluster.emplace(world, plan);
  for (Machine* machine : cluster->machines()) machine->drive().hang_writes(true);
  pass(1s);
  for (Machine* machine : cluster->machines()) {
    lose_unflushed(*machine);
    machine->drive().hang_writes(false);
  }
  primary().start();
  pass(1s);
  EXPECT_THAT(cluster->ask(primary(), R"({"op":"rebuild","replace":0})"), HasSubstr("has not saved the membership"));
  pass(1s);
  for (Machine* machine : cluster->machines())
    if (!machine->up()) machine->start();
  until_replicated();
}

TEST_F(EtcdLoss, ToBeforeTheWitnessesWereReplacedIsNoticedByThoseWhoKnowOnlyTheOldOnes) {
  plan.brokers_in_site = {12};
  plan.shape = {.sites = 1, .streams = 1, .lanes = 1, .groups_per_broker = 1};
  begin();
  pass(2s);
  etcd().back_up();
  // Most of the witnesses are replaced, one after another, and so miss the write of the name.
  for (const char* name : {"a4", "a5", "a3"}) {
    isolate(broker(name));
    pass(3s);
  }
  Publisher& pub = publisher("feed", "a1");
  acknowledged(pub.publish({"red"}));
  pub.close();
  until([&] { return pub.left(); });

  release_all();
  const std::vector<Host*> old{&broker("a3").host(), &broker("a4").host(), &broker("a5").host()};
  for (Machine* machine : cluster->machines())
    if (std::ranges::count(old, &machine->host()) == 0)
      cluster->cut({&machine->host()}, {old[0], old[1], old[2], &etcd().host()});
  etcd().restore();
  until([&] { return cluster->report().rebuilding.contains("a4"); }, "the old witnesses to notice");
  release_all();
  until_rebuilt();
}

}  // namespace
}  // namespace weir::sim
