// Tests which tenant waits, or is shed, when a broker is short of time or memory, and that it leaves the others alone.

#include <gmock/gmock.h>

#include <boost/json.hpp>

#include "core/cluster/settings.h"
#include "tests/sim/stories/secure_cluster.h"

namespace weir::sim {
namespace {

using wire::Role;

class AHeavyTenant : public testing::Test {
 protected:
  static constexpr std::uint64_t kMemoryLimit = 1 << 30;

  explicit AHeavyTenant(SimWorkers::Conditions workers = {})
      : secure(Settings().with(setting::memory_limit, kMemoryLimit), /*streams=*/1, workers) {
    for (const char* tenant : {"acme", "rival"}) secure.add_tenant(tenant);
    secure.cluster().on_notice = [this](Machine&, std::string_view what) { ++notices[std::string(what)]; };
  }

  RawChannel open(const std::string& tenant, Role role, std::string_view name) {
    return secure.open(tenant, secure.connect(tenant), role, name);
  }

  /// Each filter looks selective, yet must be run for every event. It searches `s`, and accepts none of the events.
  void subscribe_to_patterns(int count, const std::string& tenant = "acme") {
    RawChannel sub = open(tenant, Role::subscriber, "desk");
    for (int n = 0; n < count; ++n) sub.subscribe(fmt::format("n > -{} AND s NOT LIKE '%_%'", n));
    secure.until([&] { return sub.is_answered(); }, "the answers");
    desks.push_back(sub);
  }

  /// One event takes these longer than a turn, and cannot be put down half way.
  void subscribe_to_endless_patterns() {
    std::string patterns;
    for (int n = 1; n <= 40; ++n) patterns += fmt::format("s NOT LIKE '%a{}a%' OR ", std::string(n, '_'));
    secure.set_terms("acme", R"(,"filter_work":1000000000)");
    RawChannel sub = open("acme", Role::subscriber, "desk");
    for (int n = 0; n < 2000; ++n) sub.subscribe(fmt::format("n > -{} AND ({}s NOT LIKE '%a%')", n, patterns));
    secure.until([&] { return sub.is_answered(); }, "the answers");
    open("rival", Role::subscriber, "desk").subscribe("n > 0");
  }

  /// Their sessions are away while 4,000 events come, and then catch up beside a rival's. Returns the turns that took.
  std::uint64_t return_to_a_backlog(const std::vector<std::string>& tenants) {
    open("rival", Role::subscriber, "desk").subscribe("n = 0");
    for (const RawChannel& desk : desks) desk.connection->kill();
    publish_many("rival");
    const auto turns = [&] {
      std::uint64_t sum = 0;
      for (Machine* machine : secure.cluster().machines()) sum += machine->process().turns();
      return sum;
    };
    const std::uint64_t turns_before = turns();
    for (const std::string& tenant : tenants) open(tenant, Role::subscriber, "desk");
    secure.until([&] { return notices["caught_up"] > 0; }, "the replay");
    return turns() - turns_before;
  }

  void expect_short_slices_for(const std::vector<std::string>& tenants) {
    EXPECT_GT(return_to_a_backlog(tenants), 2000u) << "a slice has time for only one of these events";
    EXPECT_GT(notices["replay_shortened"], 0);
    EXPECT_EQ(notices["tenant_unloaded"], 0) << "it would never catch up";
  }

  /// Publishes 40 events at once, in which that attribute is 60,000 bytes long.
  void publish_long(const std::string& tenant, std::string_view attribute) { publish(tenant, attribute, 60'000, 40); }
  /// Publishes 4,000 at once, in which `s` is no longer than quotas assume.
  void publish_many(const std::string& tenant) { publish(tenant, "s", kAssumedStringBytes, 4000); }

  void publish(const std::string& tenant, std::string_view attribute, std::size_t bytes, std::size_t count) {
    RawChannel pub = open(tenant, Role::publisher, "feed");
    secure.world().run_for(2s);
    Event event;
    event.set("n", std::int64_t{1}).set(attribute, std::string(bytes, 'a'));
    if (attribute != "s") event.set("s", "a");
    pub.publish(std::vector(count, event));
    secure.until([&] { return pub.is_answered(); }, "the events to be acknowledged");
    secure.world().run_for(2s);
  }

  /// Takes a1 over its limit until it has unloaded one tenant.
  void run_out_of_memory() {
    secure.world().run_for(1s);
    secure.cluster().machine("a1").memory_in_use = 2 * kMemoryLimit;
    secure.until([&] { return notices["tenant_unloaded"] > 0; }, "a tenant to be unloaded");
    secure.cluster().machine("a1").memory_in_use = 0;
    secure.world().run_for(1s);
  }

  static bool was_cut(const RawConnection* connection) { return !connection->received<wire::Ended>().empty(); }

  std::map<std::string, int> notices;
  SecureCluster secure;
  std::vector<RawChannel> desks;
};

TEST_F(AHeavyTenant, FallsBehindAloneIfItsFiltersHoldAnotherUp) {
  subscribe_to_patterns(2000);
  open("rival", Role::subscriber, "desk").subscribe("n > 0");
  publish_many("rival");
  EXPECT_EQ(notices["tenant_separated"], 1);
  EXPECT_EQ(notices["output_overflowed"], notices["caught_up"]);
  EXPECT_EQ(notices["matching_budget_exceeded"] + notices["tenant_unloaded"], 0);
}

TEST_F(AHeavyTenant, IsUnloadedIfOneEventTakesItsFiltersTooLong) {
  subscribe_to_endless_patterns();
  publish("rival", "s", kAssumedStringBytes, 1);
  EXPECT_EQ(notices["matching_budget_exceeded"], 0);
  EXPECT_EQ(notices["tenant_unloaded"], 1);
}

/// Other tenants' events move between turns, so the number of turns shows how long they would have waited.
TEST_F(AHeavyTenant, IsReplayedInShortSlicesIfItIsBehindWhenItsEventsCome) {
  subscribe_to_patterns(2000);
  expect_short_slices_for({"acme"});
}

TEST_F(AHeavyTenant, IsReplayedInShortSlicesBesideAnotherLikeIt) {
  secure.add_tenant("third");
  for (const char* tenant : {"acme", "third"}) subscribe_to_patterns(2000, tenant);
  expect_short_slices_for({"acme", "third"});
}

TEST_F(AHeavyTenant, DoesNotShortenTheReplayOfOneWithCheapFilters) {
  subscribe_to_patterns(1);
  return_to_a_backlog({"acme"});
  EXPECT_EQ(notices["replay_shortened"], 0);
}

/// The first burst leaves the tenant behind. The second begins to arrive while its session is being replayed to.
/// The parameter is how many threads match live events. Each has the whole time for matching.
struct AHeavyTenantOnThreads : AHeavyTenant, testing::WithParamInterface<std::size_t> {
  AHeavyTenantOnThreads() : AHeavyTenant({.count = GetParam() == 1 ? 1 : GetParam() + 1}) {}
};
INSTANTIATE_TEST_SUITE_P(, AHeavyTenantOnThreads, testing::Values(1, 2));

TEST_P(AHeavyTenantOnThreads, GivesWayInTheReplayThatItsFiltersCaused) {
  subscribe_to_patterns(500);
  RawChannel sub = open("rival", Role::subscriber, "desk"), pub = open("rival", Role::publisher, "feed");
  sub.subscribe("n > 0");
  secure.world().run_for(2s);
  Event event;
  event.set("n", std::int64_t{1}).set("s", std::string(kAssumedStringBytes, 'a'));
  pub.publish(std::vector(600 * GetParam(), event));
  secure.until([&] { return notices["output_overflowed"] > 0; }, "the tenant to fall behind");
  ASSERT_EQ(notices["tenant_unloaded"], 0);
  pub.publish(std::vector(4000, event));
  secure.world().run_for(2s);
  EXPECT_EQ(notices["matching_budget_exceeded"], 0) << "everyone fell behind";
  EXPECT_GT(notices["replay_shortened"], 0);
  EXPECT_EQ(notices["output_overflowed"], notices["caught_up"]);
  EXPECT_EQ(notices["tenant_unloaded"], 0);
}

TEST_F(AHeavyTenant, FallsBehindAloneAndCatchesUpIfABurstIsWithinItsShare) {
  subscribe_to_patterns(500);
  RawChannel bystander = open("rival", Role::subscriber, "desk");
  bystander.subscribe("n > 0");
  publish("rival", "s", kAssumedStringBytes, 100);
  EXPECT_EQ(notices["output_overflowed"], 1);
  EXPECT_EQ(notices["caught_up"], 1);
  EXPECT_EQ(notices["matching_budget_exceeded"] + notices["tenant_unloaded"], 0);
}

TEST_F(AHeavyTenant, FallsBehindAloneEvenIfItsWorkIsAllInMatches) {
  RawChannel sub = open("acme", Role::subscriber, "desk");
  for (int n = 0; n < 4000; ++n) sub.subscribe("n = 1");
  secure.until([&] { return sub.is_answered(); }, "the answers");
  open("rival", Role::subscriber, "desk").subscribe("n > 0");
  publish("rival", "s", 1, 2000);
  ASSERT_GT(notices["catch_up_started"], 0);
  EXPECT_EQ(notices["matching_budget_exceeded"], 0);
}

TEST_F(AHeavyTenant, IsToldToTryAgainIfItAsksForANewSessionWhileItIsUnloaded) {
  subscribe_to_endless_patterns();
  publish("rival", "s", kAssumedStringBytes, 1);
  RawConnection& connection = secure.connect("acme");
  connection.send(
      wire::Open{.channel = 1, .role = Role::subscriber, .name = "new", .instance = 1, .claim = wire::kUnclaimed});
  secure.until([&] { return connection.frames().size() == 2; }, "an answer");
  EXPECT_EQ(connection.received<wire::Redirect>().size(), 1u);
}

TEST_F(AHeavyTenant, MayHaveAllTheTimeIfItIsAlone) {
  subscribe_to_patterns(2000);
  publish_many("acme");
  EXPECT_GT(notices["matching_budget_exceeded"], 0);
  EXPECT_EQ(notices["tenant_unloaded"], 0);
}

TEST_F(AHeavyTenant, IsNotChargedForLongStringsThatItsFiltersDoNotSearch) {
  subscribe_to_patterns(2000);
  publish_long("rival", "body");
  EXPECT_EQ(notices["matching_budget_exceeded"], 0);
  EXPECT_EQ(notices["tenant_unloaded"], 0);
}

TEST_F(AHeavyTenant, FallsBehindAloneIfAnotherSendsLongStringsForItsFiltersToSearch) {
  subscribe_to_patterns(4000);
  RawChannel bystander = open("rival", Role::subscriber, "desk");
  bystander.subscribe("s LIKE '%a%'");
  publish_long("rival", "s");
  EXPECT_EQ(notices["tenant_unloaded"], 0);
  EXPECT_EQ(notices["matching_budget_exceeded"], 0);
  EXPECT_EQ(notices["output_overflowed"], 1);
  secure.until([&] { return notices["caught_up"] == 1; }, "the tenant to catch up");
}

TEST_F(AHeavyTenant, CatchesUpOnLongStringsEvenIfOthersLikeItFellBehindAtTheSameMoment) {
  for (const char* tenant : {"third", "fourth", "sender"}) secure.add_tenant(tenant);
  for (const char* tenant : {"acme", "rival", "third", "fourth"}) subscribe_to_patterns(4000, tenant);
  publish("sender", "s", 60'000, 4);
  EXPECT_EQ(notices["output_overflowed"], 4);
  EXPECT_EQ(notices["tenant_unloaded"], 0);
  secure.until([&] { return notices["caught_up"] == 4; }, "every tenant to catch up");
}

TEST_F(AHeavyTenant, MustWaitOnceItsAdvertisementsHaveTakenItsShareOfTime) {
  for (const char* tenant : {"acme", "rival"}) open(tenant, Role::subscriber, "desk");
  secure.world().run_for(2s);
  const std::string advertisement = "n = 1" + std::string(400'000, ' ');
  RawConnection& connection = secure.connect("acme");
  for (wire::Channel channel = 1; channel <= 40; ++channel) {
    connection.send(wire::Open{.channel = channel,
                               .role = Role::publisher,
                               .name = "feed" + std::to_string(channel),
                               .instance = 1,
                               .advertisement = advertisement,
                               .claim = wire::kUnclaimed});
    secure.world().run_for(10ms);
  }
  secure.world().run_for(1s);
  EXPECT_GT(notices["reopening_throttled"], 0);
}

TEST_F(AHeavyTenant, CannotSaveUpLargeChangesAndHaveThemIndexedAheadOfAnothers) {
  RawChannel honest = open("rival", Role::subscriber, "desk");
  RawConnection& connection = secure.connect("acme");
  std::vector<RawChannel> subs;
  for (int n = 0; n < 30; ++n) subs.push_back(secure.open("acme", connection, Role::subscriber, std::to_string(n)));
  const auto answered = [&](std::uint64_t requests) {
    return std::ranges::count_if(subs, [&](RawChannel& sub) { return connection.answered(sub.number) >= requests; });
  };
  for (RawChannel& sub : subs) sub.subscribe("TRUE");
  secure.until([&] { return answered(1) == 30; }, "the first answers");

  // Each session's next change batch waits for an event to be confirmed, and a large change waits behind that.
  connection.withhold_confirmations();
  publish("rival", "s", 1, 1);
  for (RawChannel& sub : subs) sub.subscribe("n = 1");
  secure.world().run_for(1s);
  std::string large = "x IN (0";
  for (int key = 1; key < 10'000; ++key) large += "," + std::to_string(key);
  for (RawChannel& sub : subs) sub.subscribe(large + ")");
  secure.world().run_for(10s);
  ASSERT_EQ(answered(2), 0);
  const auto indexed = [&] {
    std::int64_t filters = 0;
    for (Machine* machine : secure.cluster().machines())
      filters += boost::json::parse(secure.cluster().ask(*machine, R"({"op":"report"})"))
                     .at_pointer("/gauges/subscriptions")
                     .to_number<std::int64_t>();
    return filters;
  };
  EXPECT_EQ(indexed(), 90) << "they were indexed as they came, at the tenant's pace";

  connection.resume_confirmations();
  secure.world().run_until([&] { return answered(2) == 30; }, 10s, 100us);
  honest.subscribe("n = 2");
  ASSERT_TRUE(secure.world().run_until([&] { return honest.is_answered(); }, 10s, 100us));
  secure.until([&] { return answered(3) == 30; }, "the large changes");
  EXPECT_EQ(indexed(), 91);
}

TEST_F(AHeavyTenant, CanStillConnectAndPublishWhileItIsRefusedNewFilters) {
  open("acme", Role::subscriber, "desk");
  for (Machine* machine : secure.cluster().machines()) machine->memory_in_use = kMemoryLimit / 10 * 9;
  secure.until([&] { return notices["tenant_refused"] > 0; }, "the tenant to be refused");
  RawChannel pub = open("acme", Role::publisher, "feed");
  pub.publish({Event().set("n", std::int64_t{1})});
  secure.until([&] { return pub.is_answered(); }, "the event to be acknowledged");
  EXPECT_TRUE(open("acme", Role::subscriber, "desk").connection);
}

/// If the connections stayed, unloading the tenant would free nothing, and the next tenant would be unloaded in its
/// place.
TEST_F(AHeavyTenant, LosesConnectionsThatEachHoldLittleButTogetherHoldMuch) {
  const RawConnection* idle = &secure.connect("acme");
  std::vector<RawConnection*> hoarders;
  for (int n = 0; n < 10; ++n) hoarders.emplace_back(&secure.connect("acme"))->send_unfinished_frame(600'000);
  run_out_of_memory();
  EXPECT_EQ(std::ranges::count_if(hoarders, was_cut), 9);
  EXPECT_FALSE(was_cut(idle));
}

TEST_F(AHeavyTenant, LosesTheConnectionsThatABrokerShortOfMemoryForwardsForIt) {
  RawConnection &heavy = secure.connect("acme", "a1", "a2"), &rival = secure.connect("rival", "a1", "a2");
  heavy.send_unfinished_frame(100'000);
  run_out_of_memory();
  EXPECT_TRUE(was_cut(&heavy));
  ASSERT_EQ(rival.received<wire::Welcome>().size(), 1u);
  EXPECT_FALSE(was_cut(&rival));
}

}  // namespace
}  // namespace weir::sim
