// A relay or a replay that makes no progress must not hold up others.

#include <boost/json.hpp>

#include "core/cluster/settings.h"
#include "core/edge/sessions/settings.h"
#include "tests/sim/nodes/status.h"
#include "tests/sim/stories/story.h"

namespace weir::sim {
namespace {

class StalledFlows : public Story {
 protected:
  /// Enough to make a summary that is too large to send with a replay.
  static constexpr int kManyFilters = 300;

  std::uint64_t count(const std::string& name) { return cluster->report().totals[name]; }
  std::uint64_t count_at(Machine& machine, const std::string& name) {
    const auto counters = boost::json::parse(cluster->ask(machine, R"({"op":"report"})")).at("counters").as_object();
    return counters.contains(name) ? counters.at(name).to_number<std::uint64_t>() : 0;
  }

  /// A session that wants `topic`, among other things that never come.
  Subscriber& subscriber_to(const std::string& topic, int filters = 1, const std::string& name = "desk") {
    Subscriber& sub = subscriber(name);
    for (int id = 1; id < filters; ++id) sub.subscribe(id, topic_is(fmt::format("unused-{}", id)));
    acknowledged(sub.subscribe(0, topic_is(topic)));
    return sub;
  }

  /// Nothing large gets to the relay, by any path. What it sends itself arrives.
  void starve_relay() {
    for (Machine* other : cluster->machines())
      if (other != &relay()) cluster->network().lose_large_packets(other->host(), relay().host());
  }

  void cut_between_sites() {
    std::vector<Host*> sites[2];
    for (Host& host : cluster->network().hosts()) sites[host.site].push_back(&host);
    cluster->cut(sites[0], sites[1]);
  }

  Duration time_to_deliver(Publisher& pub, Subscriber& sub) {
    const Duration began = world.now();
    until_received(sub, pub.publish({.topic = "red", .payload_bytes = 2000}));
    return world.now() - began;
  }

  /// Leaves that many sessions in the middle of replays of the other site's stream, and cuts that site off.
  void strand_replays(int sessions) {
    Publisher& far = publisher();
    std::vector<Subscriber*> subs;
    for (int i = 0; i < sessions; ++i) subs.push_back(&subscriber_to("blue", 1, fmt::format("slow{}", i)));
    for (Subscriber* sub : subs) sub->app().pause_reading(true);
    publish_bulk(far, "blue", 400);
    pass(1s);
    cut_between_sites();
    for (Subscriber* sub : subs) {
      sub->app().pause_reading(false);
      pass(1s);
    }
  }
};

class StarvedRelay : public StalledFlows, public testing::WithParamInterface<std::tuple<int, int, int>> {};

TEST_P(StarvedRelay, IsLeftByItsChildrenWhoTryItAgainEverMoreRarely) {
  const auto [lanes, filters, fanout] = GetParam();
  plan.shape.lanes = lanes;
  plan.settings[setting::relay_fanout] = fanout;
  plan.settings[setting::relay_percent] = 100;  // So that its small blocks have every lane.
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber_to("red", filters);
  starve_relay();
  int delayed = 0;
  for (const Duration end = world.now() + 150s; world.now() < end; pass(500ms)) {
    const Duration time = time_to_deliver(pub, sub);
    ASSERT_LT(time, 8s);
    delayed += time > 2s;
  }
  EXPECT_THAT(delayed, testing::AllOf(testing::Ge(1), testing::Le(3)));
  acknowledged(sub.modify(0, topic_is("blue")));
  release_all();
}

INSTANTIATE_TEST_SUITE_P(StalledFlows, StarvedRelay,
                         testing::Combine(testing::Values(1, 2), testing::Values(1, 300), testing::Values(40, 3)));

TEST_F(StalledFlows, ARelayIsNotBlamedForAStreamThatIsQuietOrOutOfReach) {
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber_to("red");
  pass(20s);
  cut_between_sites();
  pass(20s);
  release_all();
  time_to_deliver(pub, sub);
  pass(10s);
  EXPECT_EQ(count("relay_passed_over"), 0);
}

TEST_F(StalledFlows, AReplayLeavesARelayThatPassesFencesButCannotFetch) {
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber_to("red", kManyFilters);
  sub.app().kill();
  publish_bulk(pub, "red", 100);
  const Publication& last = acknowledged(pub.publish({"red"}));
  pass(1s);
  for (Machine* other : cluster->machines())
    if (other != &relay() && other != &edge()) cluster->network().lose_large_packets(other->host(), relay().host());
  until_received(successor(sub), last);
  release_all();
}

TEST_F(StalledFlows, ASummaryGoesAtOnceWhenTheRelayThatWasBeingLeftStops) {
  plan.shape.lanes = 1;
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber_to("red", 60 * kManyFilters);
  const std::uint64_t moves = count_at(edge(), "relay_changed");
  drain(relay());
  pass(plan.settings[setting::failback_delay] + 500ms);
  ASSERT_EQ(count_at(edge(), "relay_changed"), moves) << "The summary must still be on its way.";
  kill_for_good(relay());
  EXPECT_LT(time_to_deliver(pub, sub), 1s);
}

class StrandedReplays : public StalledFlows, public testing::WithParamInterface<int> {};

TEST_P(StrandedReplays, LeaveRoomForASessionThatNeedsOnlyItsOwnSite) {
  plan.settings[setting::client_backlog_bytes] = 16 << 10;
  plan.settings[setting::catch_up_buffer_bytes] = 64 << 10;
  begin();
  Publisher& near = publisher("other-feed", "b1");
  Subscriber& sub = subscriber_to("red");
  strand_replays(GetParam());
  sub.app().pause_reading(true);
  publish_bulk(near, "red", 200);
  sub.app().pause_reading(false);
  until_received(sub, near.publish({"red"}));
  release_all();
}

INSTANTIATE_TEST_SUITE_P(StalledFlows, StrandedReplays, testing::Values(2, 20));

/// Two sessions return together. One has a long backlog and reads nothing, and the other is owed one event.
class UnequalReturns : public StalledFlows {
 protected:
  static constexpr int kBacklog = 2000;

  void expect_no_wait_for_the_backlog() {
    begin();
    Publisher& pub = publisher();
    Subscriber &slow = subscriber_to("blue", 1, "slow"), &quick = subscriber_to("red", 1, "quick");
    slow.app().kill();
    publish_bulk(pub, "blue", kBacklog);
    pass(1s);
    quick.app().kill();
    const Publication& news = acknowledged(pub.publish({"red"}));

    hold(relay().host(), edge().host());  // So that the two join together.
    Subscriber &slow_again = successor(slow), &quick_again = successor(quick);
    slow_again.app().pause_reading(true);
    release_all();
    until_received(quick_again, news);
    EXPECT_LT(count("replay_events_sent"), kBacklog / 4);
    slow_again.app().pause_reading(false);
  }
};

TEST_F(UnequalReturns, TheGroupSkipsTheBacklogOfAMemberThatHasLeft) {
  plan.settings[setting::client_backlog_bytes] = 16 << 10;
  expect_no_wait_for_the_backlog();
}

TEST_F(UnequalReturns, TheOneThatIsAheadLeavesThoughTheOthersConnectionNeverFills) { expect_no_wait_for_the_backlog(); }

TEST_F(StalledFlows, ADrainDoesNotEndWhileAnEdgeStillUsesTheRelay) {
  plan.shape.lanes = 1;
  begin();
  subscriber_to("red", 60 * kManyFilters);
  const std::uint64_t moves = count_at(edge(), "relay_changed");
  drain(relay());
  const auto has_ended = [&] {
    const admin::Health health = status_of(*cluster, 1s);
    return health.can_spare(relay().name()) && !health.is_relaying(relay().name());
  };
  for (int look = 0; !has_ended(); ++look) {
    ASSERT_LT(look, 100);
    pass(250ms);
  }
  EXPECT_GT(count_at(edge(), "relay_changed"), moves);
}

TEST_F(StalledFlows, ASessionDoesNotWaitWhileTwoLongReplaysHoldBothPlaces) {
  begin();
  Publisher& pub = publisher();
  Subscriber &first = subscriber_to("blue", 1, "first"), &second = subscriber_to("blue", 1, "second");
  Subscriber& quick = subscriber_to("red", 1, "quick");
  first.app().kill();
  second.app().kill();
  publish_bulk(pub, "blue", 3000);
  pass(1s);
  quick.app().kill();
  const Publication& news = acknowledged(pub.publish({"red"}));

  for (Subscriber* slow : {&first, &second}) {
    successor(*slow);
    pass(50ms);
  }
  until_received(successor(quick), news);
  EXPECT_LT(count("replay_events_sent"), 3000);
}

/// The parameter is how many milliseconds into the shared replay the session that is ahead changes its filters.
class ChangeInASharedReplay : public StalledFlows, public testing::WithParamInterface<int> {};

TEST_P(ChangeInASharedReplay, LosesAndRepeatsNothingWhenTheGroupSplits) {
  if (GetParam() % 2) plan.settings[setting::client_backlog_bytes] = 16 << 10;
  if (GetParam() % 3 == 0) plan.settings[setting::catch_up_buffer_bytes] = 64 << 10;
  begin();
  Publisher& pub = publisher();
  Subscriber &slow = subscriber_to("blue", 1, "slow"), &quick = subscriber_to("red", 1, "quick");
  slow.app().kill();
  publish_bulk(pub, "blue", 2000);
  pass(1s);
  quick.app().kill();
  for (const char* topic : {"red", "green", "blue"}) publish_bulk(pub, topic, 30);

  hold(relay().host(), edge().host());  // So that the two join together.
  Subscriber &slow_again = successor(slow), &quick_again = successor(quick);
  release_all();
  for (int ms = 0; ms < 400; ++ms, pass(1ms)) {
    if (ms % 5 == 0) pub.publish({ms % 3 == 0 ? "red" : ms % 3 == 1 ? "green" : "blue"});
    if (ms != GetParam()) continue;
    quick_again.modify(0, topic_is("green"));
    slow_again.subscribe(1, topic_is("green"));
  }
  acknowledged(quick_again.subscribe(1, topic_is("last")));
  acknowledged(slow_again.subscribe(2, topic_is("last")));
  const Publication& last = pub.publish({"last"});
  until_received(quick_again, last);
  until_received(slow_again, last);
  EXPECT_GE(count("catch_up_started"), 2);
}

INSTANTIATE_TEST_SUITE_P(StalledFlows, ChangeInASharedReplay, testing::Values(0, 35, 75, 130));

/// The parameter is how many milliseconds at a time each broker on the way gets no processor.
class StarvedBrokers : public StalledFlows, public testing::WithParamInterface<int> {};

TEST_P(StarvedBrokers, AreNotPassedOverAsRelays) {
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber_to("red");
  for (int round = 0; round < 12; ++round) {
    for (Machine* machine : {&relay(), &edge(), &primary(), &relay(), &backup()}) {
      machine->process().pause();
      pass(GetParam() * 1ms);
      machine->process().resume();
      pass(10ms);
    }
    if (round % 4 == 0) pub.publish({"red"});
  }
  time_to_deliver(pub, sub);
  EXPECT_EQ(count("relay_passed_over"), 0);
}

INSTANTIATE_TEST_SUITE_P(StalledFlows, StarvedBrokers, testing::Values(450, 800));

}  // namespace
}  // namespace weir::sim
