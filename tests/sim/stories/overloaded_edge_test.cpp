// Tests that an edge which cannot keep up does no more work for each event than one which can. See
// journal/one-backlog.md.

#include "core/cluster/settings.h"
#include "core/edge/sessions/settings.h"
#include "tests/sim/stories/secure_cluster.h"
#include "tests/sim/stories/story.h"

namespace weir::sim {
namespace {

using wire::Role;

/// A socket takes all that it is offered, so that only the broker's own writing limits a client that keeps up.
constexpr std::size_t kWindowBytes = 1 << 20;

/// With these, a few megabytes of events are more than any buffer holds.
Settings with_small_buffers(Settings settings = {}) {
  settings[setting::chunk_bytes] = 4 << 10;
  settings[setting::link_backlog_bytes] = 256 << 10;
  settings[setting::client_backlog_bytes] = 128 << 10;
  settings[setting::edge_backlog_bytes] = 4 << 20;
  return settings;
}

/// The parameter is the number of a broker's threads.
class ASlowEdge : public Story, public testing::WithParamInterface<std::size_t> {
 protected:
  static constexpr int kEvents = 3000;

  ASlowEdge() {
    plan.settings = with_small_buffers(plan.settings);
    plan.workers.count = GetParam();
    plan.network.window_bytes = kWindowBytes;
  }

  std::uint64_t count(const std::string& name) { return cluster->report().totals[name]; }

  /// Gives the broker that many readers, and lets it write `kEvents` to all of them in about fifteen seconds.
  void slow_down(const std::string& edge, int readers) {
    for (int n = 0; n < readers; ++n) {
      slow.push_back(&subscriber(fmt::format("desk-{}-{}", edge, n), edge));
      acknowledged(slow.back()->subscribe(0, topic_is("red")));
    }
    broker(edge).process().set_writing_time(5000ns / readers);
  }

  void until_all_have(const std::vector<std::uint64_t>& owed) {
    for (Subscriber* sub : slow) {
      until([&] { return sub->received().size() >= owed.size(); }, "the backlog to be delivered");
      EXPECT_EQ(sub->received(), owed);
    }
  }

  std::vector<Subscriber*> slow;
};
INSTANTIATE_TEST_SUITE_P(, ASlowEdge, testing::Values(1, 3));

TEST_P(ASlowEdge, KeepsItsSessionsLiveAndMatchesEachEventOnce) {
  begin();
  Publisher& pub = publisher();
  slow_down("b5", 8);
  const std::uint64_t matched = count("events_pulled");
  const std::vector<std::uint64_t> owed = publish_bulk(pub, "red", kEvents);
  pass(1s);
  EXPECT_LT(count("client_backlog_bytes"), 1u << 20) << "of 24 MB that are owed";
  until_all_have(owed);
  EXPECT_EQ(count("session_fell_behind") + count("output_overflowed") + count("catch_up_started"), 0);
  EXPECT_EQ(count("events_pulled") - matched + count("events_replayed"), kEvents);
}

TEST_P(ASlowEdge, HoldsUpNoOtherAndFetchesWhatItHadNoRoomFor) {
  begin();
  Publisher& pub = publisher();
  slow_down("b5", 4);
  Subscriber& other = subscriber("other", "b4");
  acknowledged(other.subscribe(0, topic_is("red")));
  const std::vector<std::uint64_t> owed = publish_bulk(pub, "red", kEvents);
  until([&] { return other.received().size() == owed.size(); }, "the other edge");
  EXPECT_LT(slow.front()->received().size(), owed.size() / 3);
  until_all_have(owed);
  EXPECT_GT(count("gap_repaired"), 0);
  EXPECT_EQ(count("events_replayed") + count("relay_passed_over"), 0);
}

TEST_P(ASlowEdge, AppliesAChangeExactlyAmongTheEventsThatWait) {
  begin();
  Publisher& pub = publisher();
  slow_down("b5", 4);
  std::vector<std::uint64_t> owed = publish_bulk(pub, "red", kEvents);
  for (Subscriber* sub : slow) sub->modify(0, topic_is("blue"));
  for (Subscriber* sub : slow) acknowledged(sub->subscribe(1, topic_is("green")));
  publish_bulk(pub, "red", 10);
  std::ranges::copy(publish_bulk(pub, "blue", 10), std::back_inserter(owed));
  until_all_have(owed);
}

TEST_P(ASlowEdge, AmongOthersLikeItLeavesTheBacklogInTheLog) {
  begin();
  Publisher& pub = publisher();
  for (const char* edge : {"b1", "b2", "b4", "b5"}) slow_down(edge, 2);
  // The other site keeps up, so the publisher is not held back.
  acknowledged(subscriber("quick", "a4").subscribe(0, topic_is("red")));
  until_all_have(publish_bulk(pub, "red", kEvents));
  EXPECT_GT(count("lane_paused"), 0);
  EXPECT_EQ(count("gap_repaired") + count("events_replayed") + count("relay_passed_over"), 0);
}

TEST_P(ASlowEdge, DoesNotBlameItsClientsForWhatItHasYetToWrite) {
  plan.settings[setting::session_limit] = 3s;
  plan.network.window_bytes = 2 << 10;
  begin();
  Publisher& pub = publisher();
  acknowledged(subscriber("quick", "a4").subscribe(0, topic_is("red")));
  slow_down("b5", 8);
  until_all_have(publish_bulk(pub, "red", kEvents));
  EXPECT_EQ(count("session_expired"), 0);
}

/// The backlog is far below its limit, and is added to in almost every turn.
TEST_P(ASlowEdge, DoesNotBlameThemForCheckpointsInASmallBacklog) {
  plan.settings[setting::session_limit] = 1s;
  plan.settings[setting::client_backlog_bytes] = 64 << 20;
  plan.settings[setting::edge_backlog_bytes] = 512 << 20;
  plan.network.window_bytes = 16 << 10;
  begin();
  Publisher& pub = publisher();
  acknowledged(subscriber("quick", "a4").subscribe(0, topic_is("red")));
  slow_down("b5", 1);
  for (int n = 0; n < 2 * kEvents; ++n) {
    pub.publish({.topic = "red", .payload_bytes = 1000});
    pass(2ms);
  }
  ASSERT_EQ(count("session_expired"), 0);
  until([&] { return slow.front()->received().size() == 2 * kEvents; }, "the backlog to be delivered");
}

TEST_P(ASlowEdge, ThatKeepsUpStillEndsAClientThatReadsAndNeverConfirms) {
  plan.settings[setting::session_limit] = 1s;
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber("desk", "b5");
  acknowledged(sub.subscribe(0, topic_is("red")));
  sub.life().may_end_with = Code::session_expired;
  sub.app().set_confirming(false);
  for (int n = 0; n < kEvents; ++n) {
    pub.publish({.topic = "red", .payload_bytes = 1000});
    pass(2ms);
  }
  EXPECT_EQ(count("session_expired"), 1);
}

class TenantsOfASlowEdge : public testing::Test {
 protected:
  TenantsOfASlowEdge() {
    secure.cluster().network().set_window(kWindowBytes);
    secure.add_tenant("feed");
    feed = open("feed", Role::publisher, "feed");
  }

  RawChannel open(const std::string& tenant, Role role, std::string_view name) {
    return secure.open(tenant, secure.connect(tenant), role, name);
  }
  RawChannel subscribe(const std::string& tenant, std::string_view name, std::string_view filter) {
    RawChannel desk = open(tenant, Role::subscriber, name);
    desk.subscribe(filter);
    secure.until([&] { return desk.is_answered(); }, "the answer");
    return desk;
  }
  void publish(int events, std::int64_t n, std::size_t bytes = 1000) {
    for (int count = 0; count < events; ++count)
      feed.publish({Event().set("n", n).set("s", "a").set_payload(std::string(bytes, 'a'))});
    secure.until([&] { return feed.is_answered(); }, "the events to be acknowledged");
  }
  static std::size_t kilobytes_of(const RawChannel& desk) {
    std::size_t bytes = 0;
    for (const std::string& frame : desk.connection->frames()) bytes += frame.size();
    return bytes / 1000;
  }
  std::uint64_t count(const std::string& name) { return secure.cluster().report().totals[name]; }
  Process& edge() { return secure.cluster().machine("a1").process(); }

  SecureCluster secure{with_small_buffers().with(setting::client_backlog_bytes, 512 << 10)};
  RawChannel feed;
};

TEST_F(TenantsOfASlowEdge, DoNotWaitForTheBacklogOfAHeavyOne) {
  constexpr int kEvents = 8000, kReaders = 8;
  for (const char* tenant : {"heavy", "light"}) secure.add_tenant(tenant);
  std::vector<RawChannel> heavy;
  for (int n = 0; n < kReaders; ++n) heavy.push_back(subscribe("heavy", std::to_string(n), "n = 1"));
  const RawChannel light = subscribe("light", "desk", "n = 2");
  edge().set_writing_time(300ns);
  for (int n = 0; n < kEvents; ++n) {
    feed.publish({Event().set("n", std::int64_t{1}).set_payload(std::string(1000, 'a'))});
    secure.world().run_for(200us);
  }
  publish(1, 2, 5000);
  secure.until([&] { return kilobytes_of(light) >= 5; }, "the light tenant's event");
  EXPECT_LT(kilobytes_of(heavy.front()), kEvents / 4);
  secure.world().run_for(30s);
  EXPECT_EQ(count("deliveries"), kReaders * kEvents + 1);
  EXPECT_EQ(count("caught_up"), 1) << "its sessions have shared one replay";
  EXPECT_LT(count("events_replayed"), 3 * kEvents / 2);
}

/// Each leaves at another offset, and they return one after another while the replays of the earlier ones are running.
TEST_F(TenantsOfASlowEdge, ShareAFewReplaysAtHoweverManyOffsetsTheyReturn) {
  constexpr int kTenants = 24, kEvents = 30'000, kEventsBetween = 20;
  std::vector<std::string> tenants;
  std::vector<RawChannel> desks;
  for (int n = 0; n < kTenants; ++n) {
    secure.add_tenant(tenants.emplace_back(fmt::format("tenant-{}", n)));
    desks.push_back(subscribe(tenants.back(), "desk", "n = 1"));
  }
  for (const RawChannel& desk : desks) {
    secure.world().run_for(300ms);
    desk.connection->kill();
    publish(kEventsBetween, 1, 100);
  }
  publish(kEvents, 1, 100);
  edge().set_writing_time(300ns);
  desks.clear();
  for (const std::string& tenant : tenants) {
    desks.push_back(open(tenant, Role::subscriber, "desk"));
    secure.world().run_for(300ms);
  }
  const std::uint64_t owed = kTenants * kEvents + kEventsBetween * kTenants * (kTenants + 1) / 2;
  const std::uint64_t delivered_live = kEventsBetween * kTenants * (kTenants - 1) / 2;
  secure.world().run_until([&] { return count("deliveries") >= delivered_live + owed; }, 60s, 100ms);
  EXPECT_EQ(count("deliveries"), delivered_live + owed);
  EXPECT_LT(count("events_replayed"), 10 * kEvents) << "a replay for each tenant would match 24 times as many";
}

TEST_F(TenantsOfASlowEdge, FallBehindAloneIfTheirMatchesKeepOthersWaiting) {
  for (const char* tenant : {"heavy", "light"}) secure.add_tenant(tenant);
  RawChannel heavy = open("heavy", Role::subscriber, "desk");
  for (int n = 0; n < 4000; ++n) heavy.subscribe("n = 1");
  secure.until([&] { return heavy.is_answered(); }, "the answers");
  subscribe("light", "desk", "n > 0");
  secure.world().run_for(2s);
  publish(20'000, 1, 200);
  secure.world().run_for(2s);
  EXPECT_EQ(count("matching_budget_exceeded"), 0);
  EXPECT_EQ(count("tenant_separated"), 1);
  EXPECT_EQ(count("tenant_unloaded"), 0);
  EXPECT_EQ(count("output_overflowed"), count("caught_up"));
}

}  // namespace
}  // namespace weir::sim
