// What an operator lives through: crashes, partitions, lost disks, full disks, and planned work.

#include "core/broker/clients/settings.h"
#include "core/cluster/settings.h"
#include "ports/name_keys.h"
#include "tests/sim/stories/story.h"

namespace weir::sim {
namespace {

using Operation = Story;

/// The parameter is the broker that has the role.
class AnyRole : public Story, public testing::WithParamInterface<const char*> {};

std::string role_name(const testing::TestParamInfo<const char*>& role) {
  return std::array{"Primary", "Backup", "Relay", "Edge", "SessionBackup"}[role.index];
}
INSTANTIATE_TEST_SUITE_P(, AnyRole, testing::Values("a1", "a2", "b3", "b5", "b1"), role_name);

TEST_P(AnyRole, StaysDeadAndItsSuccessorMayThenDieToo) {
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber();
  keep_busy(pub, sub);
  pass(200ms);

  kill_for_good(broker(GetParam()));
  until_replicated();
  kill_for_good(broker(GetParam()[0] == 'a' ? pub.broker() : sub.broker()));
  until_replicated();
}

TEST_P(AnyRole, ReturnsWithAnyDamageToItsDiskAndCatchesUp) {
  begin();
  keep_busy(publisher(), subscriber());
  Subscriber& absent = subscriber("absent");
  acknowledged(absent.subscribe(1, everything()));
  absent.app().kill();

  Machine& victim = broker(GetParam());
  for (Damage damage : {Damage::rolled_back, Damage::emptied, Damage::truncated, Damage::bits_flipped}) {
    victim.drive().back_up();
    pass(1s);
    victim.crash();
    victim.drive().damage(damage);
    victim.start();
    pass(plan.settings[setting::failback_delay] * 2);
    until_replicated();
  }
  // The absent session's events can now come only from the copy that caught up.
  kill_for_good(&victim == &primary() ? backup() : primary());
  successor(absent);
}

TEST_F(Operation, APowerCutEverywhereLosesNothingAcknowledged) {
  begin();
  keep_busy(publisher(), subscriber());
  for (int cuts = 0; cuts < 5; ++cuts) {
    pass(333ms);
    for (Machine* machine : cluster->machines()) machine->crash(Crash::power_cut);
    for (Machine* machine : cluster->machines()) {
      pass(200ms);
      machine->start();
    }
    until_replicated();
  }
}

TEST_F(Operation, ABrokerBackWithAnOldDiskDoesNotLeadWhileItsPartnerIsAway) {
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber();
  acknowledged(sub.subscribe(1, topic_is("red")));
  sub.app().kill();
  primary().drive().back_up();
  const std::vector<std::uint64_t> missed = publish_bulk(pub, "red", 10);

  backup().process().pause();
  primary().crash();
  primary().drive().damage(Damage::rolled_back);
  primary().start();
  const Publication& late = pub.publish({"blue"});
  pass(20s);
  EXPECT_EQ(late.answered, kNotYet);

  backup().process().resume();
  Subscriber& again = successor(sub);
  acknowledged(again.unsubscribe(1));
  EXPECT_EQ(again.received(), missed);
}

TEST_F(Operation, WhileASiteIsDownOtherSitesEventsFlowAndChangesWait) {
  begin();
  Publisher &far = publisher("far", "a3"), &near = publisher("near", "b1");
  Subscriber& sub = subscriber();
  acknowledged(sub.subscribe(1, topic_is("red")));

  for (const char* name : {"a1", "a2", "a3", "a4"}) broker(name).crash(Crash::power_cut);
  const Publication& stranded = far.publish({"red"});
  const Change& change = sub.subscribe(2, topic_is("blue"));
  pass(20s);
  until_received(sub, acknowledged(near.publish({"red"})));
  EXPECT_EQ(stranded.answered, kNotYet);
  EXPECT_EQ(change.answered, kNotYet);

  for (const char* name : {"a1", "a2", "a3", "a4"}) broker(name).start();
  until_received(sub, acknowledged(stranded));
  acknowledged(change);
}

TEST_F(Operation, WhileASiteIsDownASessionThatReconnectsGetsTheOtherSitesEvents) {
  begin();
  Publisher& near = publisher("near", "b1");
  Subscriber& sub = subscriber();
  acknowledged(sub.subscribe(1, topic_is("red")));

  for (const char* name : {"a1", "a2", "a3", "a4"}) broker(name).crash(Crash::power_cut);
  for (Socket* socket : cluster->network().open_sockets())
    if (socket->host == &sub.app().host()) cluster->network().reset(*socket);
  const Publication& event = acknowledged(near.publish({"red"}));
  pass(20s);
  EXPECT_EQ(sub.broker(), edge().name());
  EXPECT_THAT(sub.received(), testing::ElementsAre(event.serial));

  for (const char* name : {"a1", "a2", "a3", "a4"}) broker(name).start();
  until_received(sub, acknowledged(publisher().publish({"red"})));
}

TEST_F(Operation, WhenASiteIsGoneForGoodTheOperatorRestartsItsLogsElsewhere) {
  begin();
  Subscriber& sub = subscriber();
  sub.life().may_end_with = Code::data_lost;
  acknowledged(sub.subscribe(1, topic_is("red")));

  for (const char* name : {"a1", "a2", "a3", "a4"}) kill_for_good(broker(name));
  pass(5s);
  for (const char* log : {kStream, "sessions-a1-0", "sessions-a2-0", "sessions-a3-0", "sessions-a4-0"})
    command(broker("b2"), fmt::format(R"({{"op":"recover","log":"{}","empty":true}})", log));
  until_replicated();
  EXPECT_EQ(ending_of(sub), Code::data_lost);

  Subscriber& fresh = subscriber("fresh");
  acknowledged(fresh.subscribe(1, topic_is("red")));
  until_received(fresh, acknowledged(publisher("feed", "b1").publish({"red"})));
}

TEST_F(Operation, WithoutEtcdExistingClientsCarryOn) {
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber();
  cluster->etcd().set_down(true);
  pass(1min);
  acknowledged(sub.subscribe(1, topic_is("red")));
  until_received(sub, acknowledged(pub.publish({"red"})));
}

TEST_F(Operation, ABrokerCutOffFromItsPeersCannotDeposeThemInALoop) {
  begin();
  keep_busy(publisher(), subscriber());

  std::vector<Host*> peers = cluster->hosts_other_than(backup().host());
  std::erase(peers, &cluster->etcd().host());
  cluster->cut({&backup().host()}, peers);
  pass(5s);
  const auto revisions = [&] {
    std::uint64_t sum = 0;
    for (const auto& [key, value] : cluster->etcd().keys())
      if (!key.starts_with(kSavedMarkKeys)) sum += value.revision;
    return sum;
  };
  const std::uint64_t before = revisions();
  pass(30s);
  EXPECT_EQ(revisions(), before);
  EXPECT_EQ(holder(kStream, "primary").name(), primary().name());
  release_all();
}

TEST_F(Operation, TwoHoldersCutOffFromEachOtherAloneDoNotTakeTurns) {
  begin();
  keep_busy(publisher(), subscriber());
  cluster->cut({&primary().host()}, {&backup().host()});
  pass(10s);
  const std::uint64_t before = cluster->report().find(kStream, "primary")->epoch;
  pass(30s);
  EXPECT_EQ(cluster->report().find(kStream, "primary")->epoch, before);
}

TEST_F(Operation, AFrameThatTakesLongerThanTheHeartbeatTimeoutIsNotTakenForSilence) {
  plan.network.window_bytes = 2048;
  plan.network.in_site = plan.network.between_sites = 4ms;
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber();
  acknowledged(sub.subscribe(1, topic_is("red")));
  until_received(sub, acknowledged(pub.publish({.topic = "red", .payload_bytes = 700'000})));
}

TEST_F(Operation, WhenBothCopiesOfAStreamAreGoneSessionsAreToldAndTheOperatorHasAWayOn) {
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber();
  sub.life().may_end_with = Code::data_lost;
  acknowledged(sub.subscribe(1, topic_is("red")));
  sub.app().kill();
  publish_bulk(pub, "red", 10);
  pub.app().kill();

  for (Machine* machine : {&primary(), &backup()}) machine->crash();
  for (Machine* machine : {&primary(), &backup()}) {
    machine->drive().damage(Damage::emptied);
    machine->start();
  }
  pass(20s);
  ASSERT_NE(cluster->report().why_not_replicated(), "") << "it went on as if nothing were lost";

  recover_stuck_logs(/*empty=*/true);
  until_replicated();
  EXPECT_EQ(ending_of(successor(sub)), Code::data_lost);

  Subscriber& fresh = subscriber("fresh");
  acknowledged(fresh.subscribe(1, topic_is("red")));
  until_received(fresh, acknowledged(publisher().publish({"red"})));
}

/// The first stream is lost, while sessions are owed events of the second, whose holders are in the other site.
class OneStreamIsLost : public Operation {
 protected:
  OneStreamIsLost() {
    begin();
    sub = &subscriber();
    sub->life().may_end_with = Code::data_lost;
    acknowledged(sub->subscribe(1, topic_is("red")));
  }

  void publish_and_lose_the_first_stream() {
    owed = publish_bulk(publisher("feed", "b1"), "red", 300);
    for (Machine* machine : {&primary(), &backup()}) machine->crash();
    for (Machine* machine : {&primary(), &backup()}) {
      machine->drive().damage(Damage::emptied);
      machine->start();
    }
    pass(20s);
    recover_stuck_logs(/*empty=*/true);
    until_replicated();
  }

  Subscriber* sub = nullptr;
  std::vector<std::uint64_t> owed;
};

TEST_F(OneStreamIsLost, AndAnAbsentSessionGetsTheOthersEventsBeforeItIsTold) {
  sub->app().kill();
  publish_and_lose_the_first_stream();
  Subscriber& again = successor(*sub);
  EXPECT_EQ(ending_of(again), Code::data_lost);
  EXPECT_EQ(again.received(), owed);
  EXPECT_EQ(ending_of(successor(*sub)), Code::data_lost);
}

TEST_F(OneStreamIsLost, AndASessionIsNotEndedUntilItHasConfirmedTheOthersEvents) {
  sub->app().set_confirming(false);
  publish_and_lose_the_first_stream();
  pass(5s);
  sub->app().kill();
  edge().crash();
  edge().start();
  Subscriber& again = successor(*sub);
  EXPECT_EQ(ending_of(again), Code::data_lost);
  EXPECT_EQ(again.received(), owed);
}

TEST_F(OneStreamIsLost, AndASessionThatClosesBeforeItIsToldIsToldLater) {
  sub->app().kill();
  publish_and_lose_the_first_stream();
  Subscriber& slow = successor(*sub);
  until([&] { return !slow.received().empty(); }, "the first event");
  slow.close();
  ending_of(slow);
  Subscriber& last = successor(*sub);
  EXPECT_EQ(ending_of(last), Code::data_lost);
  EXPECT_EQ(slow.received().size() + last.received().size(), owed.size());
}

TEST_F(OneStreamIsLost, AndAChangeMadeAfterTheGapIsNeverAcknowledged) {
  sub->app().kill();
  publish_and_lose_the_first_stream();
  Subscriber& again = successor(*sub);
  const auto& change = again.subscribe(2, topic_is("blue"));
  EXPECT_EQ(ending_of(again), Code::data_lost);
  EXPECT_EQ(again.received(), owed);
  EXPECT_TRUE(change.answered == kNotYet || change.code != Code::ok);
}

/// Each process gets further than the last, and the offsets that it leaves have the gap in them.
TEST_F(OneStreamIsLost, AndProcessesThatAreKilledInTurnMissNothingOfTheOther) {
  sub->app().kill();
  publish_and_lose_the_first_stream();
  std::set<std::uint64_t> received;
  for (std::optional<Code> ending; !ending && !HasFailure();) {
    Subscriber& next = successor(*sub);
    until([&] { return next.ending() || !next.received().empty(); }, "an event or the end");
    pass(20ms);
    ending = next.ending();
    for (const std::uint64_t serial : next.received()) received.insert(serial);
    next.app().kill();
  }
  EXPECT_EQ(received, std::set(owed.begin(), owed.end()));
}

TEST_F(Operation, WhenBothCopiesOfASessionAreGoneItIsTold) {
  begin();
  Subscriber &present = subscriber("present"), &absent = subscriber("absent");
  for (Subscriber* sub : {&present, &absent}) {
    sub->life().may_end_with = Code::data_lost;
    acknowledged(sub->subscribe(1, topic_is("red")));
  }
  absent.app().kill();

  const std::array holders{&edge(), &holder("sessions-b5-0", "backup")};
  for (Machine* machine : holders) machine->crash();
  for (Machine* machine : holders) {
    machine->drive().damage(Damage::emptied);
    machine->start();
  }
  pass(20s);
  recover_stuck_logs(/*empty=*/true);

  EXPECT_EQ(ending_of(present), Code::data_lost);
  EXPECT_EQ(ending_of(successor(absent)), Code::data_lost);
}

TEST_F(Operation, AfterADoubleCrashTheOperatorMayGoOnFromTheCopyThatReturned) {
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber();
  acknowledged(sub.subscribe(1, topic_is("red")));
  sub.app().kill();
  const std::vector<std::uint64_t> missed = publish_bulk(pub, "red", 10);

  // The one that returns cannot know that its disk is not an old one, so it waits to be told.
  backup().crash();
  kill_for_good(primary());
  backup().start();
  const Publication& late = pub.publish({"blue"});
  pass(20s);
  EXPECT_EQ(late.answered, kNotYet);

  recover_stuck_logs(/*empty=*/false);
  acknowledged(late);
  Subscriber& again = successor(sub);
  acknowledged(again.unsubscribe(1));
  EXPECT_EQ(again.received(), missed);
}

TEST_F(Operation, ARollingRestartIsInvisibleAndEachBrokerGetsItsShareAgain) {
  begin();
  keep_busy(publisher(), subscriber());
  const ClusterReport before = cluster->report();
  for (Machine* machine : cluster->machines()) {
    machine->crash();
    pass(300ms);
    machine->start();
    until_replicated();
  }
  pass(plan.settings[setting::failback_delay] * 4);
  const ClusterReport after = cluster->report();
  for (Machine* machine : cluster->machines())
    EXPECT_EQ(after.roles_of(machine->name()), before.roles_of(machine->name())) << machine->name();
}

TEST_P(AnyRole, IsDrainedAndRetiredWhileTrafficRuns) {
  begin();
  keep_busy(publisher(), subscriber());
  command(broker("b2"), fmt::format(R"({{"op":"drain","broker":"{}","state":"draining"}})", GetParam()));
  ASSERT_TRUE(world.run_until([&] { return cluster->report().roles_of(GetParam()) == 0; }, 30s, 100ms));
  command(broker("b2"), fmt::format(R"({{"op":"drain","broker":"{}","state":"retired"}})", GetParam()));

  // Losing the drained broker now loses no copy of any log.
  kill_for_good(broker(GetParam()));
  EXPECT_EQ(cluster->report().why_not_replicated(), "");
  pass(1s);
}

TEST_F(Operation, AClientOutlivesAllTheBrokersThatThereWereWhenItConnected) {
  plan.brokers_in_site = {2};
  plan.shape = {.sites = 1, .streams = 1, .lanes = 1, .groups_per_broker = 1};
  cluster.emplace(world, plan);
  until_replicated();
  Publisher& pub = publisher("feed", "a1");
  Subscriber& sub = subscriber("desk", "a1");
  acknowledged(sub.subscribe(1, everything()));

  for (int newcomers = 0; newcomers < 3; ++newcomers) cluster->join(0);
  pass(5s);
  for (const char* founder : {"a2", "a1"}) {
    kill_for_good(broker(founder));
    pass(5s);
  }
  until_received(sub, acknowledged(pub.publish({"red"})));
}

TEST_F(Operation, ABrokerThatJoinsTakesAShareOfTheSessionsAndGivesThemBackWhenDrained) {
  plan.brokers_in_site = {3};
  plan.shape = {.sites = 1, .streams = 1, .lanes = 1, .groups_per_broker = 4};
  plan.settings[setting::session_imbalance] = 3;
  cluster.emplace(world, plan);
  until_replicated();
  Publisher& pub = publisher("feed", "a1");
  std::vector<Subscriber*> subs;
  for (int number = 0; number < 24; ++number) {
    subs.push_back(&subscriber(fmt::format("desk{}", number), fmt::format("a{}", 1 + number % 3)));
    acknowledged(subs.back()->subscribe(1, topic_is("red")));
  }
  keep_busy(pub, *subs.front());
  Machine& newcomer = cluster->join(0);
  const auto sessions_there_after_a_while = [&] {
    for (int second = 0; second < 60; ++second) {
      const Publication& red = pub.publish({"red"});
      for (Subscriber* sub : subs) until_received(*sub, red);
      pass(1s);
    }
    return std::ranges::count(subs, newcomer.name(), &Subscriber::broker);
  };
  EXPECT_EQ(sessions_there_after_a_while(), 6);
  EXPECT_EQ(cluster->report().totals["group_given_away"], 3);

  cluster->ask(broker("a1"), fmt::format(R"({{"op":"drain","broker":"{}","state":"draining"}})", newcomer.name()));
  EXPECT_EQ(sessions_there_after_a_while(), 0);
}

TEST_F(Operation, ABrokerJoinsWhileTrafficRunsAndServesSessions) {
  begin();
  Publisher& pub = publisher();
  keep_busy(pub, subscriber());
  const std::string name = cluster->join(1).name();
  until_replicated();

  Subscriber& newcomer = subscriber("newcomer", name);
  EXPECT_EQ(newcomer.broker(), name);
  acknowledged(newcomer.subscribe(1, topic_is("red")));
  until_received(newcomer, pub.publish({"red"}));
}

}  // namespace
}  // namespace weir::sim
