// Links that break while both their brokers are healthy, and paths that are long. journal/links.md has the reasons.

#include <boost/json.hpp>

#include "core/cluster/settings.h"
#include "core/edge/sessions/settings.h"
#include "core/log/settings.h"
#include "tests/sim/stories/story.h"

namespace weir::sim {
namespace {

enum class Break { dropped, dropped_one_way, refused };

class Links : public Story {
 protected:
  std::uint64_t count(const std::string& name) { return cluster->report().totals[name]; }

  void break_link(Machine& one, Machine& other, Break how = Break::dropped) {
    for (const auto& [from, to] : {std::pair{&one, &other}, std::pair{&other, &one}}) {
      if (how == Break::refused)
        cluster->network().refuse(from->host(), to->host());
      else if (how == Break::dropped || from == &one)
        hold(from->host(), to->host());
    }
  }

  /// A publisher in each site, and a subscriber on each broker.
  void start_clients() {
    for (Machine* machine : cluster->machines()) {
      if (machine->name().ends_with('1')) pubs.push_back(&publisher("feed-" + machine->name(), machine->name()));
      subs.push_back(&subscriber("desk-" + machine->name(), machine->name()));
      acknowledged(subs.back()->subscribe(1, topic_is("red")));
    }
  }

  /// How long it takes for every subscriber to change a filter, and to get an event from every publisher.
  Duration time_to_serve_everyone() {
    const Duration began = world.now();
    std::vector<const Publication*> events;
    std::vector<const Change*> changes;
    for (Publisher* pub : pubs) events.push_back(&pub->publish({"red"}));
    for (Subscriber* sub : subs) changes.push_back(&sub->modify(1, topic_is("red")));
    for (const Change* change : changes) acknowledged(*change);
    for (const Publication* event : events)
      for (Subscriber* sub : subs) until_received(*sub, acknowledged(*event));
    return world.now() - began;
  }

  std::uint64_t sum_of_epochs() {
    const ClusterReport report = cluster->report();
    std::uint64_t sum = 0;
    for (const auto& [log, copies] : report.logs) sum += report.find(log, "primary")->epoch;
    return sum;
  }

  std::vector<Publisher*> pubs;
  std::vector<Subscriber*> subs;
};

struct Topology {
  std::vector<std::uint32_t> brokers_in_site;
  std::uint32_t relay_fanout;
};
const Topology kTopologies[] = {{{4, 5}, 40}, {{4, 5}, 2}, {{4, 5}, 0}, {{1, 2}, 40}};

class AnyLink : public Links, public testing::WithParamInterface<std::tuple<int, Break>> {};

TEST_P(AnyLink, CostsAFewSecondsOnceAndNothingMovesWhileItStaysBroken) {
  const auto [topology, how] = GetParam();
  plan.brokers_in_site = kTopologies[topology].brokers_in_site;
  plan.settings[setting::relay_fanout] = kTopologies[topology].relay_fanout;
  cluster.emplace(world, plan);
  until_replicated();
  start_clients();
  for (Machine* one : cluster->machines())
    for (Machine* other : cluster->machines()) {
      if (one == other || (how != Break::dropped_one_way && one->name() > other->name())) continue;
      SCOPED_TRACE(one->name() + " to " + other->name());
      break_link(*one, *other, how);
      ASSERT_LT(time_to_serve_everyone(), 3s);
      pass(2 * plan.settings[setting::failback_delay]);
      until_replicated();

      const std::uint64_t epochs = sum_of_epochs(), proxied_links = count("link_proxied");
      pass(6s);
      ASSERT_LT(time_to_serve_everyone(), 200ms);
      ASSERT_EQ(sum_of_epochs(), epochs);
      ASSERT_EQ(count("link_proxied"), proxied_links);

      release_all();
      pass(2 * plan.settings[setting::failback_delay]);
      until_replicated();
    }
}

INSTANTIATE_TEST_SUITE_P(Links, AnyLink,
                         testing::Combine(testing::Range(0, 4),
                                          testing::Values(Break::dropped, Break::dropped_one_way, Break::refused)));

TEST_F(Links, StreamsAreTrimmedAndSpareCopiesReleasedWhileOneIsBroken) {
  begin();
  start_clients();
  for (const char* other : {"b3", "a2"}) {  // The relay that brings site b's low watermarks, and then the backup.
    break_link(primary(), broker(other));
    publish_bulk(*pubs[0], "red", 50);
    const auto is_trimmed = [&] {
      const ClusterReport report = cluster->report();
      return std::ranges::none_of(report.logs.at(kStream), &ClusterReport::Copy::entries_kept) &&
             report.logs.at(kStream).size() == 2;
    };
    EXPECT_TRUE(world.run_until(is_trimmed, 30s, 100ms)) << other;
    release_all();
  }
}

TEST_F(Links, ASessionCatchesUpFromAPrimaryThatItsEdgeCannotReach) {
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber();
  acknowledged(sub.subscribe(1, topic_is("red")));
  sub.app().kill();
  publish_bulk(pub, "red", 200);
  const Publication& last = acknowledged(pub.publish({"red"}));
  break_link(edge(), primary());
  until_received(successor(sub), last);
  EXPECT_GT(count("replay_filtered"), 0) << "the range should have been long enough to ask the primary for";
}

TEST_F(Links, AProxiedLinkOutlivesItsProxyAndIsGivenUpWhenTheDirectOneIsSteady) {
  begin();
  start_clients();
  break_link(primary(), relay());
  time_to_serve_everyone();
  pass(1s);
  ASSERT_THAT(cluster->ask(relay(), R"({"op":"report"})"), testing::HasSubstr(R"("peer":"a1","via":"b4")"));
  broker("b4").crash(Crash::power_cut);
  broker("b4").gone = true;
  EXPECT_LT(time_to_serve_everyone(), 3s);

  release_all();
  pass(15s);
  EXPECT_THAT(cluster->ask(relay(), R"({"op":"report"})"), testing::Not(testing::HasSubstr(R"("peer":"a1","via")")));
  // Only the direct link is left now, so nothing arrives the moment that it is held.
  hold(primary().host(), relay().host());
  const std::size_t had = subs.back()->received().size();
  acknowledged(pubs[0]->publish({"red"}));
  pass(200ms);
  EXPECT_EQ(subs.back()->received().size(), had);
  release_all();
}

TEST_F(Links, OneThatComesAndGoesDoesNotDrawEventsBackEachTime) {
  begin();
  start_clients();
  break_link(primary(), relay());
  time_to_serve_everyone();
  for (int round = 0; round < 10; ++round) {
    release_all();
    pass(2s);
    break_link(primary(), relay());
    EXPECT_LT(time_to_serve_everyone(), 200ms);
    pass(1s);
  }
}

class ClientLink : public Links, public testing::WithParamInterface<Break> {
 protected:
  void break_link(Host& client, Machine& machine) {
    if (GetParam() == Break::refused) return cluster->network().refuse(client, machine.host());
    hold(machine.host(), client);
    if (GetParam() == Break::dropped) hold(client, machine.host());
  }
};

TEST_P(ClientLink, CostsAFewSecondsOutlivesItsProxyAndIsLeftWhenItIsBack) {
  begin();
  pubs = {&publisher()};
  subs = {&subscriber()};
  acknowledged(subs[0]->subscribe(1, topic_is("red")));
  break_link(pubs[0]->app().host(), primary());
  break_link(subs[0]->app().host(), edge());
  EXPECT_LT(time_to_serve_everyone(), 3s);
  pass(20s);
  EXPECT_LT(time_to_serve_everyone(), 400ms);  // The subscriber's proxy is in the other site.
  EXPECT_EQ(count("proxied_clients"), 2);

  ASSERT_THAT(cluster->ask(replacement(), R"({"op":"report"})"), testing::HasSubstr("clients that cannot reach a1"));
  replacement().crash(Crash::power_cut);
  replacement().gone = true;
  EXPECT_LT(time_to_serve_everyone(), 4s);

  keep_busy(*pubs[0], *subs[0]);
  release_all();
  cluster->network().stop_refusing();
  EXPECT_TRUE(world.run_until([&] { return count("proxied_clients") == 0; }, 20s, 100ms));
}

TEST_P(ClientLink, IsProxiedForAClientThatIsASecondAway) {
  plan.network.handshakes = 1;
  begin();
  pubs = {&publisher()};
  subs = {&subscriber()};
  acknowledged(subs[0]->subscribe(1, topic_is("red")));
  subs[0]->app().host().distance = 500ms;
  break_link(subs[0]->app().host(), edge());
  time_to_serve_everyone();
  pass(10s);
  EXPECT_LT(time_to_serve_everyone(), 4s);
}

INSTANTIATE_TEST_SUITE_P(Links, ClientLink, testing::Values(Break::dropped, Break::dropped_one_way, Break::refused));

TEST_F(Links, OneThatLosesOnlyAClientsLargePacketsIsAvoidedUntilItIsMended) {
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber();
  acknowledged(sub.subscribe(1, topic_is("red")));
  cluster->network().lose_large_packets(pub.app().host(), primary().host());
  cluster->network().lose_large_packets(edge().host(), sub.app().host());
  until_received(sub, acknowledged(pub.publish({.topic = "red", .payload_bytes = 2000})));
  for (int second = 0; second < 30; ++second) {
    pass(1s);
    ASSERT_EQ(count("proxied_clients"), 2);
  }

  release_all();
  EXPECT_TRUE(world.run_until([&] { return count("proxied_clients") == 0; }, 20s, 100ms));
}

TEST_F(Links, AProxyWhosePathLosesLargePacketsIsPassedOver) {
  begin();
  Publisher& pub = publisher();
  const auto publish_large = [&] { acknowledged(pub.publish({.topic = "red", .payload_bytes = 2000})); };
  cluster->network().lose_large_packets(pub.app().host(), primary().host());
  publish_large();

  // The proxy that is in use begins to lose them too, on its own leg, and in one direction only.
  int proxies = 0;
  for (Machine* machine : cluster->machines()) {
    if (cluster->ask(*machine, R"({"op":"report"})").find("clients that cannot reach") == std::string::npos) continue;
    cluster->network().lose_large_packets(machine->host(), primary().host());
    ++proxies;
  }
  ASSERT_EQ(proxies, 1);
  publish_large();
}

TEST_F(Links, OneThatLosesOnlyAClientsJumboPacketsInOneDirectionIsAvoided) {
  begin();
  Publisher& pub = publisher();
  cluster->network().lose_large_packets(pub.app().host(), primary().host(), /*largest=*/6000);
  acknowledged(pub.publish({.topic = "red", .payload_bytes = 8000}));
  EXPECT_EQ(count("proxied_clients"), 1);
}

/// Found by the simulator. Each holder's invitation used to arrive before the other had finished with the same broker.
TEST_F(Links, TwoHoldersDoNotKeepTakingAFarLearnerFromEachOther) {
  plan.brokers_in_site = {2, 1};
  plan.network.between_sites = 10ms;
  plan.network.window_bytes = 2048;
  begin();
  start_clients();
  // These make the snapshot of their group take many round trips.
  for (int id = 2; id < 1000; ++id) subs[0]->subscribe(id, topic_is(fmt::format("topic{}", id)));
  acknowledged(subs[0]->subscribe(1000, topic_is("blue")));
  break_link(primary(), backup());
  EXPECT_LT(time_to_serve_everyone(), 10s);
}

class LongPath : public Links, public testing::WithParamInterface<std::tuple<int, int>> {
 protected:
  /// Site b is far from site a and from etcd, from the very start.
  void begin_far_apart() {
    plan.network.handshakes = std::get<1>(GetParam());
    cluster.emplace(world, plan);
    for (Machine* machine : cluster->machines())
      if (machine->host().site == 1) machine->host().distance = round_trip / 2;
    until_replicated();
  }

  const Duration round_trip = std::get<0>(GetParam()) * 1ms;
};

/// Found by the simulator, whose slow reader showed no sign of arriving bytes while it paused. The client took its
/// broker for dead, and was sent the same frames again.
TEST_F(Links, ASlowOneKeepsItsClientThoughEachFrameTakesLongerThanTheHeartbeatTimeout) {
  plan.network.window_bytes = 2 << 10;
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber();
  acknowledged(sub.subscribe(1, topic_is("red")));
  sub.app().set_reading_time(2ms);
  publish_bulk(pub, "red", 8);
  const Publication& last = acknowledged(pub.publish({"red"}));
  until([&] { return sub.broker().empty() || std::ranges::count(sub.received(), last.serial) > 0; });
  EXPECT_EQ(sub.broker(), edge().name());
  sub.app().set_reading_time({});
}

TEST_P(LongPath, LinksOnceAndStaysLinkedThroughBursts) {
  begin_far_apart();
  start_clients();
  pass(2 * plan.settings[setting::failback_delay]);
  const std::uint64_t failures = count("peer_down");
  for (int i = 0; i < 3000; ++i) pubs[0]->publish({.topic = "red", .payload_bytes = 1000});
  time_to_serve_everyone();
  EXPECT_LT(time_to_serve_everyone(), 5 * round_trip);
  EXPECT_EQ(count("peer_down"), failures);
}

TEST_P(LongPath, ReplaysMoreInEachRoundTripThanAShortOne) {
  begin_far_apart();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber();
  acknowledged(sub.subscribe(1, topic_is("red")));
  sub.app().kill();
  publish_bulk(pub, "red", 2000);  // About 500 batches, which would take 60 round trips in the usual window.
  const Publication& last = acknowledged(pub.publish({"red"}));
  Subscriber& again = successor(sub);
  const Duration began = world.now();
  until_received(again, last);
  EXPECT_LT(world.now() - began, 25 * round_trip);
}

/// Found by the simulator. The window stayed so narrow that the replay was slower than the publishers.
TEST_P(LongPath, ReplaysAsMuchWhenLinksMayHaveLittleBacklog) {
  plan.settings[setting::link_backlog_bytes] = 2 * plan.settings[setting::chunk_bytes];
  begin_far_apart();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber();
  acknowledged(sub.subscribe(1, topic_is("red")));
  sub.app().kill();
  publish_bulk(pub, "red", 2000);
  const Publication& last = acknowledged(pub.publish({"red"}));
  Subscriber& again = successor(sub);
  const Duration began = world.now();
  until_received(again, last);
  EXPECT_LT(world.now() - began, 25 * round_trip);
}

/// Found by the simulator. Each batch filled the connection, and the replay was thrown away and asked for again.
TEST_P(LongPath, KeepsAReplayThatFillsItsClientsConnection) {
  plan.settings[setting::client_backlog_bytes] = 512;
  begin_far_apart();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber();
  acknowledged(sub.subscribe(1, topic_is("red")));
  sub.app().kill();
  publish_bulk(pub, "red", 2000);
  const Publication& last = acknowledged(pub.publish({"red"}));
  Subscriber& again = successor(sub);
  const Duration began = world.now();
  until_received(again, last);
  EXPECT_LT(world.now() - began, 25 * round_trip);
}

/// Found by the simulator. Each event was all that a turn may write, so the second session on the connection was left
/// out of it. That put the two in different places, and the replay was thrown away and asked for again.
TEST_P(LongPath, KeepsAReplayOfLargeEventsForSessionsThatShareAConnection) {
  plan.settings[setting::edge_backlog_bytes] = 4 << 10;
  plan.settings[setting::client_backlog_bytes] = 512;
  plan.settings[setting::relay_fanout] = 0;
  begin_far_apart();
  Publisher& pub = publisher();
  App& app = app_near("b5");
  std::vector<SessionLife*> lives;
  for (const char* name : {"one", "two", "three"}) {
    lives.push_back(&cluster->new_session(name));
    acknowledged(app.subscriber(*lives.back()).subscribe(1, topic_is("red")));
  }
  app.kill();
  publish_bulk(pub, "red", 200);
  const Publication& last = acknowledged(pub.publish({"red"}));

  App& again = app_near("b5");
  std::vector<Subscriber*> successors;
  for (SessionLife* life : lives) successors.push_back(&again.subscriber(*life));
  const Duration began = world.now();
  for (Subscriber* sub : successors) until_received(*sub, last);
  EXPECT_LT(world.now() - began, 25 * round_trip);
}

/// Found by the simulator. While the edge had two relays, the slower sent a batch that was behind in fences and took
/// all the room for waiting batches. Later ones were merged into it, ahead of every repair, and no fence passed again.
TEST_F(Links, FencesPassAfterAMoveToARelayThatIsBehindThoughOneBatchIsMoreThanMayWait) {
  plan.settings[setting::link_backlog_bytes] = 4 << 10;
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber();
  acknowledged(sub.subscribe(1, topic_is("red")));
  const auto publish_for = [&](Duration time) {
    for (const Duration end = world.now() + time; world.now() < end; pass(4ms))
      pub.publish({.topic = "red", .payload_bytes = 5000});
  };
  relay().crash();
  pass(1s);
  relay().start();
  const auto source_changes = [this] {
    const std::string report = cluster->ask(edge(), R"({"op":"report"})");
    return boost::json::parse(report).at("counters").at("relay_changed").to_number<int>();
  };
  for (const int before = source_changes(); source_changes() == before;) pass(10ms);
  pass(60ms);  // The edge is back with its first relay, and still listens to the other.

  hold(relay().host(), primary().host());
  acknowledged(sub.modify(1, topic_is("red")));  // Only the other relay can have answered this fence.
  publish_for(400ms);
  release_all();
  const Change& change = sub.modify(1, topic_is("red"));
  publish_for(2s);
  EXPECT_NE(change.answered, kNotYet);
}

/// Found by the simulator. Each event was more than may be unsaved, so only one was saved in each round trip.
TEST_F(Links, AStreamWithAFarBackupSavesSeveralLargeEventsInEachRoundTrip) {
  plan.settings[setting::unsaved_bytes] = 1 << 10;
  begin();
  Publisher& pub = publisher();
  backup().host().distance = 125ms;
  const Duration began = world.now();
  const Publication* last = nullptr;
  for (int count = 0; count < 80; ++count, pass(1ms)) last = &pub.publish({.topic = "red", .payload_bytes = 5000});
  acknowledged(*last);
  EXPECT_LT(world.now() - began, 20 * 250ms);
  EXPECT_EQ(holder(kStream, "backup").name(), backup().name());
}

/// Found by the simulator. The window was chosen once, from the shortest round trip that the link had ever had.
TEST_F(Links, AReplayWidensItsWindowWhenItsPathBecomesLongerWithoutBreaking) {
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber();
  acknowledged(sub.subscribe(1, topic_is("red")));
  sub.app().kill();
  publish_bulk(pub, "red", 5000);  // About 1,250 batches, which would take 150 round trips in the usual window.
  const Publication& last = acknowledged(pub.publish({"red"}));
  Subscriber& again = successor(sub);
  until([&] { return !again.received().empty(); });

  const std::uint64_t failures = count("peer_down");
  for (Host& host : cluster->network().hosts())
    if (host.site == 1) host.distance = 125ms;
  const Duration began = world.now();
  until_received(again, last);
  EXPECT_LT(world.now() - began, 70 * 250ms);
  EXPECT_EQ(count("peer_down"), failures);
}

/// The queue that a replay makes must not be taken for a longer path, or its window and the queue would grow together.
TEST_F(Links, AReplayKeepsItsWindowOnANarrowLink) {
  plan.settings[setting::relay_fanout] = 0;
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber();
  acknowledged(sub.subscribe(1, topic_is("red")));
  Subscriber& other = subscriber("other");
  acknowledged(other.subscribe(1, topic_is("blue")));
  sub.app().kill();
  publish_bulk(pub, "red", 3000);
  const Publication& last = acknowledged(pub.publish({"red"}));

  cluster->network().set_window(1 << 10);
  Subscriber& again = successor(sub);
  Duration slowest{};
  for (const Duration end = world.now() + 12s; world.now() < end; pass(100ms)) {
    const Duration began = world.now();
    until_received(other, pub.publish({"blue"}));
    slowest = std::max(slowest, world.now() - began);
  }
  EXPECT_EQ(std::ranges::count(again.received(), last.serial), 0) << "The replay must last, or this shows nothing.";
  EXPECT_LT(slowest, 500ms);
  cluster->network().set_window(plan.network.window_bytes);
}

TEST_P(LongPath, ServesAClientThatIsFarFromEveryBroker) {
  plan.network.handshakes = std::get<1>(GetParam());
  begin();
  App& app = app_near("b5");
  app.host().distance = round_trip / 2;
  Subscriber& sub = app.subscriber(cluster->new_session("desk"));
  acknowledged(sub.subscribe(1, topic_is("red")));
  EXPECT_LT(world.now(), 1s + 8 * round_trip);
  until_received(sub, acknowledged(app.publisher("feed", {}).publish({"red"})));
  for (const char* name : {"b5", "a1"}) {
    kill_for_good(broker(name));
    acknowledged(sub.modify(1, topic_is(name)));
    until_replicated();
  }
}

TEST_P(LongPath, DoesNotSlowFailoverAtTheNearEnd) {
  begin_far_apart();
  Publisher& pub = publisher();
  pass(2 * plan.settings[setting::failback_delay]);
  until_replicated();
  Machine& leader = holder(kStream, "primary");
  leader.crash(Crash::power_cut);
  leader.gone = true;
  const Duration began = world.now();
  acknowledged(pub.publish({"red"}));
  EXPECT_LT(world.now() - began, plan.settings[setting::heartbeat_timeout] + 400ms);
}

TEST_P(LongPath, LetsTheFarEndFailOverAndGoRoundABrokenLink) {
  begin_far_apart();
  start_clients();
  kill_for_good(edge());
  time_to_serve_everyone();
  until_replicated();
  break_link(primary(), relay());
  time_to_serve_everyone();
}

INSTANTIATE_TEST_SUITE_P(Links, LongPath, testing::Combine(testing::Values(250, 500, 1000), testing::Values(0, 1)));

TEST_F(Links, ALogPassesOverALearnerThatIsSilentWithoutWaitingForItsCallsToEnd) {
  plan.network.dial_timeout = 2min;
  begin();
  Publisher& pub = publisher("feed", "a1");
  for (Machine* machine : {&backup(), &replacement()}) {
    machine->crash(Crash::power_cut);
    machine->gone = true;
  }
  const Duration began = world.now();
  acknowledged(pub.publish({"red"}));
  EXPECT_LT(world.now() - began, plan.settings[setting::heartbeat_timeout] + 400ms);
}

}  // namespace
}  // namespace weir::sim
