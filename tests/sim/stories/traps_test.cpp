// Interleavings that lose or misdeliver an event if relays, fences and takeover are built in the obvious way.

#include <set>

#include "core/cluster/settings.h"
#include "tests/sim/stories/story.h"

namespace weir::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Trap = Story;

TEST_F(Trap, ARelayCannotVouchForWhatItPulledBeforeAChildCame) {
  begin();
  Publisher& pub = publisher();
  Subscriber &sub = subscriber(), &neighbour = subscriber("neighbour", "b4");
  acknowledged(sub.subscribe(1, topic_is("red")));
  acknowledged(neighbour.subscribe(1, topic_is("blue")));

  // The edge is away for so long that the relay forgets it, and moves on pulling blue alone.
  sub.app().pause();
  edge().process().pause();
  pass(20s);
  const Publication& red = acknowledged(pub.publish({"red"}));
  until_received(neighbour, pub.publish({"blue"}));

  edge().process().resume();
  sub.app().resume();
  until_received(sub, red);
}

TEST_F(Trap, AChangeDoesNotJoinAFenceThatIsAlreadyInFlight) {
  begin();
  Publisher& pub = publisher();
  Subscriber &sub = subscriber(), &neighbour = subscriber("neighbour", "b4");
  acknowledged(sub.subscribe(1, topic_is("red")));

  // The neighbour's fence is answered before the event is published, and the answer is still on its way when the
  // subscriber's fence reaches the relay.
  hold(primary().host(), relay().host());
  neighbour.subscribe(1, topic_is("blue"));
  pass(50ms);
  const Publication& red = acknowledged(pub.publish({"red"}));
  const Change& change = sub.unsubscribe(1);
  pass(50ms);
  EXPECT_EQ(change.answered, kNotYet);

  release_all();
  acknowledged(change);
  EXPECT_THAT(sub.received(), ElementsAre(red.serial));
}

TEST_F(Trap, ANewPrimaryCommitsItsTailBeforeItAnswersAFence) {
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber();
  acknowledged(sub.subscribe(1, topic_is("red")));

  // The event is acknowledged, but only the primary knows that it was committed.
  hold(primary().host(), relay().host());
  const Publication& red = acknowledged(pub.publish({"red"}, [&] { hold(primary().host(), backup().host()); }));
  primary().crash(Crash::power_cut);
  primary().gone = true;

  acknowledged(sub.unsubscribe(1));
  EXPECT_THAT(sub.received(), ElementsAre(red.serial));
}

TEST_F(Trap, ADeposedPrimaryAnswersNoFenceAndAcknowledgesNothing) {
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber();
  acknowledged(sub.subscribe(1, topic_is("red")));

  // The old primary and the far site hear only each other. Nothing tells either of the takeover.
  std::vector<Host*> misled{&primary().host(), &sub.app().host()}, others;
  for (Machine* machine : cluster->machines())
    if (machine->host().site == 1) misled.push_back(&machine->host());
  for (Host& host : cluster->network().hosts())
    if (!std::ranges::count(misled, &host)) others.push_back(&host);
  cluster->cut(misled, others);

  const Publication& red = acknowledged(pub.publish({"red"}));
  const Change& change = sub.unsubscribe(1);
  pass(5s);
  EXPECT_EQ(change.answered, kNotYet);

  release_all();
  acknowledged(change);
  EXPECT_THAT(sub.received(), ElementsAre(red.serial));
}

TEST_F(Trap, ARestartedBackupDoesNotGiveADeposedPrimaryItsPlaceBack) {
  begin();
  Publisher &misled = publisher("misled"), &pub = publisher();
  Subscriber& sub = subscriber();
  acknowledged(sub.subscribe(1, topic_is("red")));

  // The backup takes over, and then restarts, remembering nothing of it. Only the old primary is there to ask.
  misled.app().pause();
  primary().process().pause();
  isolate(primary());
  acknowledged(pub.publish({"red"}));
  backup().crash();
  const std::vector<Host*> stale{&backup().host(), &misled.app().host()};
  for (Machine* machine : cluster->machines()) {
    if (machine == &primary())
      cluster->heal(stale, {&machine->host()});
    else
      cluster->cut(stale, {&machine->host()});
  }
  // It has time to read the membership, but not the placement.
  cluster->etcd().set_watch_lag(10s);
  backup().start();
  world.run_until([&] { return backup().process().turns() == 2; }, 1s, 1us);
  cluster->cut({&backup().host()}, {&cluster->etcd().host()});

  primary().process().resume();
  misled.app().resume();
  const Publication& late = misled.publish({"red"});
  pass(10s);
  EXPECT_EQ(late.answered, kNotYet);
  release_all();
}

TEST_F(Trap, ATakeoverMayTakeEffectAfterTheBrokerThatAskedForItHasRestarted) {
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber();
  acknowledged(sub.subscribe(1, topic_is("red")));
  sub.app().kill();

  // The backup proposes itself and a replacement, and dies with that swap still on its way.
  cluster->etcd().hold_swaps(backup().host());
  primary().process().pause();
  pass(1200ms);
  ASSERT_GT(cluster->etcd().held_swaps(), 0);
  backup().crash();
  cluster->etcd().stop_holding_swaps();
  backup().start();
  pass(10ms);
  primary().process().resume();

  // The replacement lacks this event, so the swap must no longer be able to make it the only trusted holder.
  const Publication& red = acknowledged(pub.publish({"red"}));
  cluster->etcd().let_swaps_through();
  until_received(successor(sub), red);
}

TEST_F(Trap, AnEntryBeingRetractedCoversNothingNew) {
  begin();
  Publisher& pub = publisher();
  Subscriber &coverer = subscriber("coverer"), &sub = subscriber();

  // The narrow filter comes at every stage of the broad one's withdrawal, which is lazy.
  for (Duration delay = 1ms; delay < 20s; delay = delay * 3 / 2) {
    const std::string topic = fmt::format("topic{}", delay.count());
    acknowledged(coverer.subscribe(1, everything()));
    coverer.unsubscribe(1);
    pass(delay);
    acknowledged(sub.subscribe(1, topic_is(topic)));
    until_received(sub, pub.publish({topic}));
    pass(20s);
    until_received(sub, pub.publish({topic}));
    acknowledged(sub.unsubscribe(1));
  }
}

TEST_F(Trap, ASubscriberKilledDuringAModifyIsOwedTheSameWhicheverWayItWent) {
  begin();
  Publisher& pub = publisher();
  std::set<std::string> outcomes;
  for (Duration delay = 0ms; delay < 60ms; delay += 2ms) {
    Subscriber& sub = subscriber(fmt::format("desk{}", delay / 1ms));
    acknowledged(sub.subscribe(1, topic_is("red")));
    acknowledged(pub.publish({"red"}));
    sub.modify(1, topic_is("blue"));
    for (const char* topic : {"red", "blue", "red"}) pub.publish({topic});
    pass(delay);
    sub.app().kill();

    Subscriber& again = successor(sub);
    const Publication &red = pub.publish({"red"}), &blue = pub.publish({"blue"});
    acknowledged(blue);
    acknowledged(again.unsubscribe(1));
    ASSERT_THAT(again.received(), testing::Not(IsEmpty()));
    outcomes.insert(again.received().back() == red.serial ? "old" : "new");
  }
  EXPECT_THAT(outcomes, ElementsAre("new", "old"));
}

TEST_F(Trap, AModifyWaitsUntilTheSubscriberHasWhatTheOldFilterOwedIt) {
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber();
  acknowledged(sub.subscribe(1, topic_is("red")));

  hold(edge().host(), sub.app().host());
  const Publication& red = acknowledged(pub.publish({"red"}));
  sub.modify(1, topic_is("blue"));
  pass(200ms);
  sub.app().kill();
  until_received(successor(sub), red);
}

TEST_F(Trap, AnEventPublishedAgainAfterAPowerCutDoesNotComeAfterLaterOnes) {
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber();
  acknowledged(sub.subscribe(1, topic_is("red")));

  for (Machine* machine : {&primary(), &backup()}) {
    machine->drive().back_up();
    machine->drive().set_slow(1h);
  }
  pub.publish({"blue"});
  const Publication& red = pub.publish({"red"});
  pass(100ms);
  cluster->cut({&pub.app().host()}, cluster->hosts_other_than(pub.app().host()));
  sub.app().kill();
  for (Machine* machine : {&primary(), &backup()}) machine->crash(Crash::power_cut);
  for (Machine* machine : {&primary(), &backup()}) {
    machine->drive().damage(Damage::rolled_back);
    machine->drive().set_slow({});
    machine->start();
  }

  // Had the first process been given the red one, this one would now get the blue one after it.
  Subscriber& next = successor(sub);
  acknowledged(next.subscribe(2, topic_is("blue")));
  release_all();
  until_received(next, acknowledged(red));
}

TEST_F(Trap, EitherDiskHoldsUpDelivery) {
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber();
  acknowledged(sub.subscribe(1, everything()));
  for (Machine* machine : {&primary(), &backup()}) {
    machine->drive().set_slow(5s);
    until_received(sub, pub.publish({"red"}));
    pass(10ms);  // Both disks have it, so its acknowledgement can only be on its way.
    EXPECT_EQ(pub.unanswered(), 0) << machine->name();
    machine->drive().set_slow({});
  }
}

TEST_F(Trap, ARefusalIsRememberedWhenItsAnswerIsLost) {
  begin();
  Publisher& pub = publisher("feed", "a3", topic_is("red"));
  Subscriber& sub = subscriber();
  acknowledged(sub.subscribe(1, everything()));

  hold(primary().host(), pub.app().host());
  const Publication &blue = pub.publish({"blue"}), &red = pub.publish({"red"});
  until_received(sub, red);
  kill_for_good(primary());

  EXPECT_EQ(answered(blue).code, Code::outside_advertisement);
  acknowledged(red);
}

TEST_F(Trap, ARefusedChangeIsRememberedWhenItsAnswerIsLost) {
  begin();
  Subscriber& sub = subscriber();
  // The edge dies at every stage of the pair, and any answer that it had sent is lost.
  for (SubscriptionId id = 1; id <= 20; ++id) {
    Machine& serving = broker(sub.broker());
    const Change &early = sub.modify(id, topic_is("red")), &subscribe = sub.subscribe(id, topic_is("blue"));
    pass(id * 2ms);
    hold(serving.host(), sub.app().host());
    pass(50ms);
    serving.crash(Crash::power_cut);
    EXPECT_EQ(answered(early).code, Code::unknown_subscription);
    acknowledged(subscribe);
    release_all();
    serving.start();
    pass(plan.settings[setting::failback_delay] * 2);
    until_replicated();
  }
}

TEST_F(Trap, ABackupThatHoldsOnlyTheTailDoesNotTakeOver) {
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber();
  acknowledged(sub.subscribe(1, topic_is("red")));
  sub.app().kill();
  const std::vector<std::uint64_t> missed = publish_bulk(pub, "red", 500);

  // The primary dies just as its new backup has begun to copy the past.
  backup().crash();
  const auto has_only_the_tail = [&] {
    const ClusterReport report = cluster->report();
    const ClusterReport::Copy* copy = report.find(kStream, "backup");
    return copy && !copy->complete;
  };
  until(has_only_the_tail, "a new backup");
  primary().crash();
  const Publication& late = pub.publish({"blue"});
  pass(10s);
  EXPECT_EQ(late.answered, kNotYet);

  primary().start();
  backup().start();
  Subscriber& again = successor(sub);
  until([&] { return again.received().size() >= missed.size(); }, "the missed events");
  EXPECT_EQ(again.received(), missed);
}

TEST_F(Trap, ASilentSessionGroupBlocksTrimming) {
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber();
  acknowledged(sub.subscribe(1, topic_is("red")));

  // Both brokers that know of the session are down, for much longer than it takes to trim.
  Machine& session_backup = holder("sessions-b5-0", "backup");
  edge().crash();
  session_backup.crash();
  const std::vector<std::uint64_t> missed = publish_bulk(pub, "red", 200);
  pass(60s);

  edge().start();
  session_backup.start();
  until([&] { return sub.received().size() >= missed.size(); }, "the missed events");
  EXPECT_EQ(sub.received(), missed);
}

TEST_F(Trap, WhatWasCommittedWhileARelayHadNoParentArrivesWithoutFurtherTraffic) {
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber();
  acknowledged(sub.subscribe(1, topic_is("red")));

  hold(primary().host(), relay().host());
  const Publication& red = acknowledged(pub.publish({"red"}));
  kill_for_good(primary());
  until_received(sub, red);
}

}  // namespace
}  // namespace weir::sim
