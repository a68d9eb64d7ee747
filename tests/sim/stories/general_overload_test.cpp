// Tests that what most edges cannot carry waits at its publisher, and that nothing else makes a publisher wait. See
// journal/back-pressure.md.

#include "core/edge/sessions/settings.h"
#include "protocol/client/answers.h"
#include "tests/sim/stories/secure_cluster.h"
#include "tests/sim/stories/story.h"

namespace weir::sim {
namespace {

using wire::Role;

/// An edge that writes at this speed carries about that many events of a kilobyte in a second.
constexpr Duration kTimeForAByte = 240ns;
constexpr int kCapacity = 4000;
constexpr std::size_t kWindowBytes = 1 << 20;

/// The edges then encode little more than they have written.
Settings with_short_queues(Settings settings = {}) {
  settings[setting::chunk_bytes] = 4 << 10;
  settings[setting::edge_backlog_bytes] = 1 << 20;
  settings[setting::client_backlog_bytes] = 128 << 10;
  return settings;
}

/// Three sites of three brokers, with a reader of the whole feed at each.
class AFeed : public Story {
 protected:
  AFeed() {
    plan.brokers_in_site = {3, 3, 3};
    plan.shape.sites = 3;
    plan.settings = with_short_queues(plan.settings);
    plan.settings[setting::segment_bytes] = 4 << 20;
    plan.network.window_bytes = kWindowBytes;
  }

  void SetUp() override {
    cluster.emplace(world, plan);
    until_replicated();
    feed = &publisher("feed", "a1");
    for (Machine* machine : cluster->machines()) {
      Subscriber* const reader = readers[machine->name()] = &subscriber("desk-" + machine->name(), machine->name());
      acknowledged(reader->subscribe(0, topic_is("red")));
      machine->process().set_writing_time(kTimeForAByte);
    }
  }

  void TearDown() override {
    for (Machine* machine : cluster->machines()) machine->process().set_writing_time({});
    for (const auto& [edge, reader] : readers) reader->app().set_reading_time({});
    pass(2s);
    Story::TearDown();
  }

  /// Publishes at so many times the capacity.
  void offer(double load, Duration time) {
    for (const Duration end = world.now() + time; world.now() < end; pass(5ms)) {
      for (int left = load * kCapacity / 200; left > 0; --left, ++offered)
        feed->publish({.topic = "red", .payload_bytes = 1000});
    }
  }
  int acknowledged_events() const { return offered - feed->unanswered(); }
  int received_at(const std::string& edge) { return readers.at(edge)->record().receipts.size(); }
  std::uint64_t count(const std::string& name) { return cluster->report().totals[name]; }
  std::vector<Host*> hosts_of_site(std::uint32_t site, bool are_within) {
    std::vector<Host*> hosts;
    for (Host& host : cluster->network().hosts())
      if ((host.site == site) == are_within) hosts.push_back(&host);
    return hosts;
  }

  Publisher* feed = nullptr;
  std::map<std::string, Subscriber*> readers;
  int offered = 0;
};

TEST_F(AFeed, ThatNoEdgeCanCarryWaitsAtItsPublisherAndCostsNoMoreWork) {
  const std::uint64_t matched = count("events_pulled");
  offer(3, 2s);
  const int before = received_at("b1");
  offer(1, 3s);
  EXPECT_GT(received_at("b1") - before, 3 * kCapacity * 9 / 10) << "the edges are kept busy";
  for (const auto& [edge, reader] : readers)
    EXPECT_LT(acknowledged_events() - received_at(edge), kCapacity / 2) << edge;
  for (const auto& [edge, reader] : readers) until([&] { return received_at(edge) == offered; }, "the backlog");
  EXPECT_EQ(count("events_pulled") - matched + count("events_replayed"), readers.size() * offered);
  EXPECT_EQ(count("gap_repaired"), 0);
}

TEST_F(AFeed, InAnOverloadLetsALightPublisherGoFirst) {
  Publisher& light = publisher("light", "a1");
  offer(3, 2s);
  const Publication& event = light.publish({.topic = "red"});
  until_received(*readers.at("b1"), event);
  EXPECT_LT(received_at("b1"), offered / 2);
}

TEST_F(AFeed, InAnOverloadWaitsForAnEdgeThatIsALittleSlower) {
  broker("c2").process().set_writing_time(kTimeForAByte * 5 / 4);
  offer(2, 2s);
  offer(1, 5s);
  EXPECT_LT(acknowledged_events() - received_at("c2"), kCapacity / 2);
}

TEST_F(AFeed, InAnOverloadDoesNotWaitForAnEdgeThatIsMuchSlower) {
  broker("c2").process().set_writing_time(4 * kTimeForAByte);
  offer(2, 3s);
  const int before = received_at("b1");
  offer(1, 2s);
  EXPECT_GT(received_at("b1") - before, 2 * kCapacity * 9 / 10);
}

TEST_F(AFeed, IsNotHeldBackByTheEdgesOfOneSiteAndOneEdgeOfEachOther) {
  for (const char* edge : {"a3", "b2", "c1", "c2", "c3"}) broker(edge).process().set_writing_time(2 * kTimeForAByte);
  offer(0.8, 4s);
  EXPECT_GT(acknowledged_events() - received_at("c2"), kCapacity);
  EXPECT_EQ(count("events_held_back"), 0);
}

TEST_F(AFeed, IsNotHeldBackByReadersThatAreSlow) {
  for (const auto& [edge, reader] : readers) reader->app().set_reading_time(3 * kTimeForAByte);
  offer(0.8, 4s);
  EXPECT_GT(count("session_fell_behind"), 0);
  EXPECT_EQ(count("events_held_back"), 0);
}

TEST_F(AFeed, IsNotHeldBackForABurst) {
  for (int burst = 0; burst < 3; ++burst) {
    offer(0.6, 900ms);
    offer(1.8, 100ms);
  }
  EXPECT_EQ(count("events_held_back"), 0);
}

TEST_F(AFeed, IsNotHeldBackWhileTheOtherSitesAreCutOffOrCatchUp) {
  offer(0.5, 1s);
  cluster->cut(hosts_of_site(0, true), hosts_of_site(0, false));
  offer(0.5, 3s);
  release_all();
  offer(0.5, 5s);
  EXPECT_GT(received_at("c2"), offered - kCapacity / 2);
  EXPECT_EQ(count("events_held_back"), 0);
}

TEST_F(AFeed, IsNotHeldBackByAFailover) {
  for (const char* name : {"b1", "c1"}) {
    offer(0.4, 1s);
    broker(name).process().pause();
    offer(0.4, 2s);
    broker(name).process().resume();
  }
  offer(0.4, 2s);
  EXPECT_EQ(count("events_held_back"), 0);
}

TEST_F(AFeed, GoesOnIfTheEdgesThatHeldItBackAreLost) {
  offer(3, 1s);
  ASSERT_GT(count("events_held_back"), 0);
  for (const auto& [edge, reader] : readers)
    if (edge.front() == 'a') reader->erase();
  pass(500ms);
  cluster->cut(hosts_of_site(0, true), hosts_of_site(0, false));
  until([&] { return feed->unanswered() == 0; }, "the answers");
  release_all();
}

/// Each edge has ten readers of the tenant `heavy`, and one of `light`. The parameter is the number of streams.
class TenantsInAnOverload : public testing::TestWithParam<std::uint32_t> {
 protected:
  static constexpr int kHeavyReaders = 10;

  TenantsInAnOverload() {
    secure.cluster().network().set_window(kWindowBytes);
    for (const char* tenant : {"heavy", "light"}) secure.add_tenant(tenant);
    for (const char* edge : {"a1", "a2", "a3"}) {
      for (int n = 0; n < kHeavyReaders; ++n) subscribe("heavy", edge, "n = 1");
      light_desks.push_back(subscribe("light", edge, "n = 2"));
      secure.cluster().machine(edge).process().set_writing_time(kTimeForAByte / 4);
    }
  }

  RawChannel subscribe(const std::string& tenant, const char* edge, std::string_view filter) {
    RawChannel desk = secure.open(tenant, secure.connect(tenant, edge), Role::subscriber, std::to_string(++sessions));
    desk.subscribe(filter);
    secure.until([&] { return desk.is_answered(); }, "the answer");
    return desk;
  }
  RawChannel feed_of(const std::string& tenant, std::string_view name) {
    return secure.open(tenant, secure.connect(tenant), Role::publisher, name);
  }
  /// The heavy feed is twice what the edges can carry. The light one has more events, but they make far less work.
  void offer(RawChannel& heavy, RawChannel& light, Duration time) {
    for (const Duration end = secure.world().now() + time; secure.world().now() < end; secure.world().run_for(5ms)) {
      heavy.publish(std::vector(16, Event().set("n", std::int64_t{1}).set_payload(std::string(1000, 'a'))));
      light.publish(std::vector(20, Event().set("n", std::int64_t{2})));
    }
  }
  std::uint64_t count(const std::string& name) { return secure.cluster().report().totals[name]; }
  static std::uint64_t unanswered(const RawChannel& feed) {
    return feed.requests - feed.connection->answered(feed.number);
  }

  SecureCluster secure{with_short_queues().with(setting::edge_backlog_bytes, 8 << 20), GetParam()};
  std::vector<RawChannel> light_desks;
  int sessions = 0;
};
INSTANTIATE_TEST_SUITE_P(, TenantsInAnOverload, testing::Values(1, 2));

TEST_P(TenantsInAnOverload, WaitOnlyIfTheirEventsMakeTheMostWork) {
  RawChannel heavy = feed_of("heavy", "feed"), light = feed_of("light", "feed");
  secure.world().run_for(1s);
  offer(heavy, light, 3s);
  EXPECT_GT(unanswered(heavy), heavy.requests / 3);
  EXPECT_LE(unanswered(light), 100);

  light.publish({Event().set("n", std::int64_t{2}).set_payload("the last")});
  const std::uint64_t before = count("deliveries");
  const auto has_last = [](const RawChannel& desk) {
    const auto& frames = desk.connection->frames();
    return std::any_of(frames.end() - 10, frames.end(),
                       [](Bytes frame) { return frame.find("the last") != frame.npos; });
  };
  for (const RawChannel& desk : light_desks) secure.until([&] { return has_last(desk); }, "the last event");
  EXPECT_LT(count("deliveries") - before, 3 * 4 * kCapacity / 10) << "what the edges carry in a tenth of a second";
}

TEST_P(TenantsInAnOverload, CannotSlowAnothersPublishersByThemselves) {
  secure.add_tenant("exchange");
  RawChannel heavy = feed_of("exchange", "feed"), light = feed_of("light", "feed");
  secure.world().run_for(1s);
  offer(heavy, light, 3s);
  EXPECT_EQ(count("events_held_back"), 0);
}

}  // namespace
}  // namespace weir::sim
