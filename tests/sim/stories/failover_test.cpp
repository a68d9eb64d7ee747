// Tests which brokers take over from one that is lost, and how soon links return. journal/failover.md has the reasons.

#include "core/cluster/settings.h"
#include "core/edge/sessions/settings.h"
#include "core/edge/warm_index/settings.h"
#include "core/log/settings.h"
#include "tests/sim/stories/story.h"

namespace weir::sim {
namespace {

class Failover : public Story {
 protected:
  std::uint64_t count(const std::string& name) { return cluster->report().totals[name]; }

  std::uint64_t count_at(Machine& machine, const std::string& name) {
    ClusterReport report;
    report.add(machine.name(), cluster->ask(machine, R"({"op":"report"})"));
    return report.totals[name];
  }

  /// A session that wants red, with a summary far too large to be simply sent.
  Subscriber& large_subscriber(std::string_view near, std::string name = "desk") {
    Subscriber& sub = subscriber(std::move(name), near);
    for (int id = 1; id < 2000; ++id) sub.subscribe(id, topic_is(fmt::format("topic{}", id)));
    acknowledged(sub.subscribe(0, topic_is("red")));
    return sub;
  }

  /// Publishes an event every millisecond, of which one in ten is red. Returns the last red one.
  const Publication& publish_for(Duration time, Publisher& pub) {
    for (int i = 0; i < time / 1ms; ++i, pass(1ms)) pub.publish({i % 10 ? "blue" : "red"});
    return pub.publish({"red"});
  }
};

TEST_F(Failover, ALostRelaysLaneIsSharedBetweenTwoOthers) {
  plan.brokers_in_site = {16};
  plan.shape = {.sites = 1, .streams = 6, .lanes = 3, .groups_per_broker = 1};
  cluster.emplace(world, plan);
  until_replicated();
  std::vector<Publisher*> pubs;  // One for each stream.
  for (int n = 1; n <= 6; ++n) pubs.push_back(&publisher(fmt::format("feed{}", n), fmt::format("a{}", n)));
  Subscriber& sub = large_subscriber("a7");
  const auto publish_on_every_stream = [&] {
    for (Publisher* pub : pubs) until_received(sub, pub->publish({"red"}));
  };
  pass(2 * plan.settings[setting::failback_delay]);
  publish_on_every_stream();

  kill_for_good(broker("a14"));
  pass(100ms);
  publish_on_every_stream();
  constexpr int kTiers = 2;  // Each is the first relay of its lane, and that of the subscriber's block.
  for (const char* relay : {"a13", "a15"})
    EXPECT_EQ(count_at(broker(relay), "events_forwarded"), kTiers * (2 + 3)) << relay;
}

TEST_F(Failover, AFailoverTargetHasItsSessionsReplayedByThePrimaryAndSparesTheRelay) {
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = large_subscriber("b5");
  pass(2 * plan.settings[setting::failback_delay]);

  edge().crash(Crash::power_cut);
  edge().gone = true;
  until_received(sub, publish_for(plan.settings[setting::heartbeat_timeout], pub));
  EXPECT_EQ(count("replay_bytes_fetched"), 0);
  EXPECT_GT(count("replay_events_sent"), 50);
  EXPECT_LT(count("replay_events_sent"), 100) << "nothing should have been sent before the summary was in";
}

TEST_F(Failover, ABusySubscriberIsNotReplayedWhatItHasHadSinceItsLastCheckpoint) {
  plan.settings[setting::checkpoint] = 8s;
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber("desk", "b5");
  acknowledged(sub.subscribe(1, topic_is("red")));
  for (int sent = 0; sent < 25; ++sent, pass(200ms)) pub.publish({"red"});

  kill_for_good(edge());
  until_received(sub, pub.publish({"red"}));
  EXPECT_EQ(count("positions_used"), 1);
  EXPECT_LT(count("events_replayed"), 7);
}

TEST_F(Failover, WhatAPositionSkippedIsOwedToTheNextProcessUntilItIsConfirmed) {
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber("desk", "b5");
  acknowledged(sub.subscribe(1, topic_is("red")));
  sub.app().set_confirming(false);
  for (int sent = 0; sent < 3; ++sent, pass(100ms))
    until_received(sub, pub.publish({.topic = "red", .payload_bytes = 100}));

  kill_for_good(edge());
  for (int sent = 0; sent < 20; ++sent, pass(100ms)) pub.publish({"blue"});
  ASSERT_EQ(count("positions_used"), 1);
  sub.app().kill();
  Subscriber& next = successor(sub);
  pass(2s);
  EXPECT_EQ(next.received(), sub.received());
}

TEST_F(Failover, AWarmBackupTakesOverAndSoDoesTheBrokerThatGetsTheGroupBack) {
  plan.settings[setting::warm_backup_bytes] = 100 << 10;
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = large_subscriber("b5");
  acknowledged(sub.unsubscribe(100));  // keep_busy() uses that id.
  keep_busy(pub, sub);
  pass(2s);

  edge().crash();
  until_received(sub, pub.publish({"topic77"}));
  EXPECT_EQ(count_at(broker("b1"), "backup_was_warm"), 1);

  edge().start();
  until([&] { return count_at(edge(), "took_over") > 0; }, "the group to go back");
  EXPECT_EQ(count_at(edge(), "backup_was_warm"), 1);
  until_received(sub, pub.publish({"topic78"}));
}

TEST_F(Failover, AChangeWaitsOnlyForTheFilterThatItConcerns) {
  plan.settings[setting::warm_backup_bytes] = 100 << 10;
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = large_subscriber("b5");
  constexpr int kLast = 1999;
  acknowledged(sub.unsubscribe(100));  // keep_busy() uses that id.
  keep_busy(pub, sub);
  pass(3s);

  kill_for_good(edge());
  sub.modify(kLast, topic_is("green"));
  sub.unsubscribe(kLast - 1);
  acknowledged(sub.subscribe(kLast + 1, topic_is("mauve")));
  ASSERT_EQ(count("backup_was_warm"), 1);
  EXPECT_EQ(count("borrowing_ended"), 0);
  const auto publish_for_old_and_new_filters = [&] {
    for (int id = kLast - 2; id <= kLast; ++id) pub.publish({fmt::format("topic{}", id)});
    pub.publish({"green"});
    until_received(sub, pub.publish({"mauve"}));
  };
  publish_for_old_and_new_filters();
  pass(3s);
  EXPECT_EQ(count("borrowing_ended"), 1);
  publish_for_old_and_new_filters();
}

/// Each replay group matches every event, so an edge that has no time to do that for each wave would never catch up.
TEST_F(Failover, TheWavesOfATakeoverShareAReplayIfTheyAreSlowToCatchUp) {
  constexpr int kWaves = 5, kEvents = 3000;
  plan.settings[setting::warm_backup_bytes] = 100 << 10;
  plan.settings[setting::chunk_bytes] = 4 << 10;
  begin();
  Publisher& pub = publisher();
  std::vector<Subscriber*> subs;
  for (int wave = 0; wave < kWaves; ++wave) subs.push_back(&large_subscriber("b5", fmt::format("desk-{}", wave)));
  pass(3s);
  for (Subscriber* sub : subs) sub->app().pause();
  const std::vector<std::uint64_t> owed = publish_bulk(pub, "red", kEvents);

  kill_for_good(edge());
  until([&] { return count("backup_was_warm") == 1; }, "the takeover");
  broker("b1").process().starve(20ms);
  for (Subscriber* sub : subs) {
    sub->app().resume();
    pass(400ms);
  }
  for (Subscriber* sub : subs) {
    until([&] { return sub->received().size() >= owed.size(); }, "the backlog to be delivered");
    EXPECT_EQ(sub->received(), owed);
  }
  broker("b1").process().starve({});
  EXPECT_GT(count("replays_merged"), 0);
  EXPECT_LT(count("events_replayed"), (kWaves - 1) * kEvents);
}

struct AGroupWithAThirdCopy : Failover {
  void SetUp() override {
    Failover::SetUp();
    plan.settings[setting::warm_backup_bytes] = plan.settings[setting::third_copy_bytes] = 100 << 10;
    begin();
    pub = &publisher();
    sub = &large_subscriber("b5");
    acknowledged(sub->unsubscribe(100));  // keep_busy() uses that id.
    keep_busy(*pub, *sub);
    until([&] { return count_at(broker("b2"), "third_copy_installed") == 1; }, "the third copy");
    pass(1s);
  }
  void expect_no_snapshot_after_losing(Machine& holder) {
    kill_for_good(holder);
    acknowledged(sub->subscribe(5000, topic_is("green")));
    until_received(*sub, pub->publish({"topic77"}));
    const std::string report = cluster->ask(broker("b2"), R"({"op":"report"})");
    EXPECT_EQ(cluster->report().find("sessions-b5-0", "backup")->broker, "b2");
    const std::size_t mention = report.find("sessions-b5-0 at epoch");
    ASSERT_NE(mention, report.npos);
    EXPECT_EQ(report.rfind("sessions-b5-0 at epoch"), mention) << "only the third copy should have been installed";

    until_replicated();
    kill_for_good(broker(cluster->report().find("sessions-b5-0", "primary")->broker));
    until_received(*sub, pub->publish({"topic78"}));
    until_received(*sub, pub->publish({"green"}));
  }

  Publisher* pub = nullptr;
  Subscriber* sub = nullptr;
};

TEST_F(AGroupWithAThirdCopy, NeedsNoSnapshotToReplaceItsPrimary) { expect_no_snapshot_after_losing(edge()); }

TEST_F(AGroupWithAThirdCopy, NeedsNoSnapshotToReplaceABackupThatHadNotPassedEverythingOn) {
  hold(broker("b1").host(), broker("b2").host());
  pass(300ms);  // The session's offsets are saved meanwhile.
  expect_no_snapshot_after_losing(broker("b1"));
}

struct SteadyTraffic : Failover {
  void SetUp() override {
    Failover::SetUp();
    begin();
    pub = &publisher();
    sub = &subscriber("desk", "b5");
    acknowledged(sub->subscribe(0, topic_is("red")));
  }

  Publisher* pub = nullptr;
  Subscriber* sub = nullptr;
};

TEST_F(SteadyTraffic, LetsASilentBrokerBeReplacedWithinTheUsualTimeOut) {
  publish_for(2s, *pub);
  Machine& lost = primary();
  publish_for(2s, *pub);
  lost.crash(Crash::power_cut);
  lost.gone = true;
  const Duration struck = world.now();
  until_received(*sub, pub->publish({"red"}));
  EXPECT_LT(world.now() - struck, plan.settings[setting::heartbeat_timeout]);
}

TEST_F(SteadyTraffic, MayEndAtAnyMomentWithoutAnybodyBeingGivenUp) {
  const std::uint64_t replays = count("catch_up_started");
  for (Duration length = 2s; length < 2300ms; length += 23ms) {
    publish_for(length, *pub);
    pass(1200ms);
  }
  EXPECT_EQ(count("peer_down"), 0);
  EXPECT_EQ(count("catch_up_started"), replays);
}

TEST_F(Failover, ALinkReturnsWithinASecondOrSoHoweverLongTheCut) {
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber();
  acknowledged(sub.subscribe(0, topic_is("red")));
  for (const Duration length : {60'000ms, 60'250ms, 60'500ms, 60'750ms}) {
    // Hold all links between the sites, or a third broker would proxy the event meanwhile.
    for (const char* from : {"a1", "a2", "a3", "a4"})
      for (const char* to : {"b1", "b2", "b3", "b4", "b5"}) hold(broker(from).host(), broker(to).host());
    const Publication& red = acknowledged(pub.publish({"red"}));
    pass(length);
    const std::size_t had = sub.received().size();
    // Heal only this link, so that the event cannot come through a proxy.
    cluster->network().heal(primary().host(), relay().host());
    pass(1200ms);
    EXPECT_EQ(sub.received().size(), had + 1);
    release_all();
    until_received(sub, red);
  }
}

}  // namespace
}  // namespace weir::sim
