// Tests that a tenant whose filters hold the others up falls behind alone, and still gets exactly its events.

#include <random>

#include "core/edge/sessions/metrics.h"
#include "core/edge/sessions/settings.h"
#include "tests/support/edge_fixtures.h"

namespace weir {
namespace {

using State = Session::State;

struct TwoTenants : CatchUpFixture {
  static constexpr std::size_t kEvents = 200;

  TwoTenants() {
    context.settings[setting::matching_per_turn] = 2ms;
    context.tenants.accounts.has_several_in_use = true;
  }

  SessionRef add_tenant(const std::string& name, ConnectionId client) {
    Account& account = context.tenants.accounts[name];
    account.name = name;
    account.tenant.quotas = kDefaultQuotas;
    SessionRef session = add_session(name + "/s", {client, 1});
    session->account = &account;
    add_filter(*session, 7, "x > 0");
    group->write_offsets(*session, offsets.current());
    catch_up.note_sent(*session, offsets.current());
    return session;
  }
  void add_costly_filters(Session& owner) {
    for (int id = 100; id < 400; ++id) add_filter(owner, id, fmt::format("x > -{} AND s NOT LIKE '%a_%'", id));
  }
  void publish_dear(Offset copies) {
    publish_event(Event().set("x", 1).set("s", std::string(250, 'b').append("aa")), copies);
  }

  void turn(bool has_housekeeping = false, bool replays = true) {
    context.clock.now += 100us;
    context.clock.housekeeping = has_housekeeping;
    catch_up.after_live_delivery(deliver_live());
    if (replays) catch_up.work();
    dispatcher.charge_tenants();
    dispatcher.sweep();
    if (replays) catch_up.start_replays();
    context.clock.housekeeping = false;
  }
  void run_until_live(const SessionRef& session) {
    for (int turns = 0; turns < 10'000 && (session->state != State::live || !dispatcher.gathered().empty()); ++turns)
      turn();
    ASSERT_EQ(session->state, State::live);
  }
  void fall_behind_together() {
    for (const SessionRef& member : {light, heavy}) catch_up.fall_behind(*member, offsets.current());
    for (std::size_t event = 0; event < kEvents; ++event) {
      publish_dear(1);
      turn(/*has_housekeeping=*/false, /*replays=*/false);
    }
  }
  /// The different events that it has been sent so far. A session that is dropped may be sent a few again.
  const std::vector<std::string>& sent_to(ConnectionId client) {
    for (const std::string& line : clients.read(client))
      if (line.starts_with("event") && std::ranges::count(sent[client], line) == 0) sent[client].push_back(line);
    return sent[client];
  }
  EdgeIndexes& indexes() { return dispatcher.filters().indexes(); }

  std::map<ConnectionId, std::vector<std::string>> sent;
  const SessionRef light = add_tenant("light", kClient), heavy = add_tenant("heavy", kOtherClient);
};

TEST_F(TwoTenants, ASharedReplayDoesNotWaitForTheOneWithCostlyFilters) {
  add_costly_filters(*heavy);
  fall_behind_together();
  run_until_live(light);
  EXPECT_EQ(sent_to(kClient).size(), kEvents);
  EXPECT_LT(sent_to(kOtherClient).size(), kEvents / 2);
  run_until_live(heavy);
  EXPECT_EQ(sent_to(kOtherClient).size(), kEvents);
  EXPECT_FALSE(heavy->needs_own_replay());
}

TEST_F(TwoTenants, ThatAreBothCostlyHaveEachFilterCheckedAboutOnceForAnEvent) {
  for (const SessionRef& session : {light, heavy}) add_costly_filters(*session);
  fall_behind_together();
  const std::uint64_t before = context.telemetry.counters[metric::checks];
  for (const SessionRef& session : {light, heavy}) run_until_live(session);
  EXPECT_LT(context.telemetry.counters[metric::checks] - before, 600 * kEvents * 3 / 2);
  for (const ConnectionId client : {kClient, kOtherClient}) EXPECT_EQ(sent_to(client).size(), kEvents);
}

TEST_F(TwoTenants, LiveEventsPayNothingForTheFiltersOfOneThatIsBehind) {
  for (int id = 100; id < 1100; ++id) add_filter(*heavy, id, "x = 1");
  publish_event(Event().set("x", 1), 30);
  for (int turns = 0; turns < 100; ++turns) turn(/*has_housekeeping=*/false, /*replays=*/false);
  ASSERT_EQ(heavy->state, State::behind);
  ASSERT_EQ(light->state, State::live);
  const std::uint64_t before = context.telemetry.counters[metric::matches];
  publish_event(Event().set("x", 1), 1000);
  turn(/*has_housekeeping=*/false, /*replays=*/false);
  EXPECT_EQ(context.telemetry.counters[metric::matches] - before, 1000u);
  EXPECT_EQ(sent_to(kClient).size(), 1030u);
}

TEST_F(TwoTenants, ARoundIsPausedToMoveCostlyFiltersThatItWouldHaveNoTimeEvenToPassOver) {
  context.settings[setting::matching_per_turn] = 20ms;
  add_costly_filters(*heavy);
  publish_dear(5000);
  turn(/*has_housekeeping=*/false, /*replays=*/false);
  EXPECT_EQ(light->state, State::live);
  EXPECT_EQ(heavy->state, State::behind);
  EXPECT_EQ(clients.read(kClient).size(), 5000u);
}

TEST_F(TwoTenants, TheSlicesOfAReplayThatGivesWayDoNotGrowWithTheTimeBetweenThem) {
  context.settings[setting::matching_per_turn] = 80ms;
  add_costly_filters(*heavy);
  dispatcher.separate(*heavy->account);
  publish_dear(1000);
  context.clock.now += 50ms;
  turn();
  ASSERT_EQ(heavy->state, State::catching_up);
  for (int turns = 0; turns < 10; ++turns) {
    const std::uint64_t before = context.telemetry.counters[metric::events_replayed];
    context.clock.now += 20ms;
    turn();
    EXPECT_THAT(context.telemetry.counters[metric::events_replayed] - before,
                testing::AllOf(testing::Gt(0u), testing::Lt(10u)));
  }
}

TEST_F(TwoTenants, EachIsChargedForItsOwnChecksAndMatches) {
  context.settings[setting::matching_per_turn] = 10s;
  add_costly_filters(*heavy);
  for (int id = 100; id < 200; ++id) add_filter(*light, id, "x = 1");
  publish_dear(1000);
  turn();
  EXPECT_NEAR(heavy->account->matched.checks, 300'000, 30'000);
  EXPECT_LT(heavy->account->matched.matches, 5'000u);
  EXPECT_NEAR(light->account->matched.matches, 101'000, 5'000);
  EXPECT_LT(light->account->matched.checks, 30'000u);
  EXPECT_GT(heavy->account->time.recent_events(context.clock.now),
            light->account->time.recent_events(context.clock.now));
}

TEST_F(TwoTenants, FiltersReturnToTheSharedIndexOnceTheirTenantHasBeenCalm) {
  add_costly_filters(*heavy);
  dispatcher.separate(*heavy->account);
  for (int turns = 0; turns < 100; ++turns) turn();
  EXPECT_EQ(indexes().all().front().size(), 1u);
  context.clock.now += EdgeIndexes::kCalmBeforeReturning;
  for (int turns = 0; turns < 100; ++turns) turn(/*has_housekeeping=*/true);
  EXPECT_EQ(indexes().all().front().size(), 302u);
  EXPECT_TRUE(indexes().tenants().empty());
}

TEST_F(TwoTenants, OneIsChargedAboutOnceForABurstThatLeavesItBehind) {
  add_costly_filters(*heavy);
  dispatcher.separate(*heavy->account);
  const auto charge_for_a_burst = [&](Duration per_turn, State after_its_round) {
    context.settings[setting::matching_per_turn] = per_turn;
    const std::uint64_t before = heavy->account->matched.nanoseconds;
    publish_dear(1000);
    turn(/*has_housekeeping=*/false, /*replays=*/false);
    EXPECT_EQ(heavy->state, after_its_round);
    run_until_live(heavy);
    return double(heavy->account->matched.nanoseconds - before);
  };
  const double live = charge_for_a_burst(10s, State::live);
  EXPECT_NEAR(charge_for_a_burst(80ms, State::behind) / live, 1, 0.25);
}

struct ManyTenants : TwoTenants {
  static constexpr std::uint32_t kFirstClient = 10;
  static constexpr Offset kBurst = 30;

  ManyTenants() {
    context.settings[setting::matching_per_turn] = 80ms;
    // While it waits, every batch is buffered, and no replay needs the stream.
    clients.unread[kOtherClient] = SIZE_MAX / 2;
    catch_up.fall_behind(*heavy, offsets.current());
  }

  /// Each has so many filters that accept every event.
  void add_tenants(std::uint32_t count, int filters) {
    for (const std::size_t end = tenants.size() + count; tenants.size() < end;) {
      const std::uint32_t number = tenants.size();
      tenants.push_back(add_tenant(fmt::format("t{}", number), ConnectionId{kFirstClient + number}));
      for (int id = 100; id < 100 + filters; ++id) add_filter(*tenants.back(), id, "x = 1");
    }
  }
  void deliver_a_burst(Offset events) {
    publish_event(Event().set("x", 1), events);
    turn(/*has_housekeeping=*/false, /*replays=*/false);
  }
  void let_filters_move() {
    for (int turns = 0; turns < 100; ++turns) turn(/*has_housekeeping=*/false, /*replays=*/false);
  }
  std::ptrdiff_t behind() const { return std::ranges::count_if(tenants, &Session::is_behind); }

  std::vector<SessionRef> tenants;
};

TEST_F(ManyTenants, ThatCouldEachHaveHadTheirBurstAloneFallBehindIfTogetherTheyHoldAnotherUp) {
  add_tenants(1, 2000);
  deliver_a_burst(kBurst);
  ASSERT_EQ(behind(), 0);

  add_tenants(EdgeIndexes::kMostSeparate - 1, 2000);
  deliver_a_burst(kBurst);
  EXPECT_GE(behind(), 14);
  let_filters_move();
  // With all their filters, these would take twelve turns.
  deliver_a_burst(1000);
  EXPECT_EQ(light->state, State::live);
  EXPECT_EQ(sent_to(kClient).size(), 2 * kBurst + 1000);
}

TEST_F(ManyTenants, MakeNoOtherFallBehindThoughThereAreMoreThanIndexes) {
  add_tenants(20, 2000);
  deliver_a_burst(kBurst);
  ASSERT_GE(behind(), 18);
  let_filters_move();
  deliver_a_burst(1000);
  EXPECT_EQ(light->state, State::live);
  EXPECT_EQ(sent_to(kClient).size(), kBurst + 1000);
}

TEST_F(ManyTenants, ThatShareAnIndexAreLeftOutOfLiveRoundsTogether) {
  add_tenants(EdgeIndexes::kMostSeparate, 2000);
  add_tenants(1, 1);
  for (const SessionRef& tenant : tenants) dispatcher.separate(*tenant->account);
  let_filters_move();
  for (const SessionRef& tenant : std::span(tenants).first(EdgeIndexes::kMostSeparate)) {
    catch_up.fall_behind(*tenant, offsets.current());
    indexes().note_all_behind(tenant->account);
  }
  const std::uint64_t matches = context.telemetry.counters[metric::matches];
  deliver_a_burst(100);
  EXPECT_LE(context.telemetry.counters[metric::matches] - matches, 2 * 100u);
  EXPECT_EQ(light->state, State::live);
  run_until_live(tenants.back());
  EXPECT_EQ(sent_to(tenants.back()->connection->id).size(), 100u);
}

TEST_F(ManyTenants, WhoseFiltersAreCheapForEachEventAreNotLeftBehindForALargeBurst) {
  add_tenants(20, 100);
  deliver_a_burst(500);
  EXPECT_EQ(behind(), 0);
  EXPECT_TRUE(indexes().tenants().empty());
}

/// There are more tenants than indexes. Each has a filter for every value of `y`, and replaces some that match nothing.
TEST_F(TwoTenants, AndManyMoreGetExactlyTheirEventsWhileTheirFiltersMoveBackAndForth) {
  constexpr std::uint32_t kTenants = EdgeIndexes::kMostSeparate + 3, kFirstClient = 10;
  constexpr int kValues = 40;
  context.settings[setting::matching_per_turn] = 500us;
  std::mt19937 random(1);
  std::vector<SessionRef> tenants;
  std::vector<FilterVersion> passing;
  for (std::uint32_t n = 0; n < kTenants; ++n) {
    tenants.push_back(add_tenant(fmt::format("t{}", n), ConnectionId{kFirstClient + n}));
    for (int y = 0; y < kValues; ++y) add_filter(*tenants.back(), 1000 + y, fmt::format("y = {}", y));
    if (n % 6 == 0) add_costly_filters(*tenants.back());
    passing.push_back(add_filter(*tenants.back(), 8, "z = 1"));
    dispatcher.separate(*tenants.back()->account);
  }
  // While it waits, every batch is buffered, and no replay needs the stream.
  clients.unread[kClient] = SIZE_MAX / 2;
  catch_up.fall_behind(*light, offsets.current());
  std::vector<std::string> expected;
  std::size_t most_separated = 0, returns = 0;
  for (int step = 0; step < 3000; ++step) {
    const std::size_t which = random() % kTenants, separated = indexes().tenants().size();
    Session& session = *tenants[which];
    if (const int choice = random() % 100; choice < 20) {
      const int y = random() % kValues, copies = 1 + random() % 3;
      for (int copy = 1; copy <= copies; ++copy)
        expected.push_back(fmt::format("event {} to 1:7,{}", head + copy, 1000 + y));
      publish_event(Event().set("x", 1).set("y", y).set("s", std::string(random() % 250, 'b') + "aa"), copies);
    } else if (choice < 40) {
      dispatcher.filters().retire(std::exchange(passing[which], add_filter(session, 8, "z = 1")));
    } else if (choice < 48) {
      dispatcher.separate(*session.account);
    } else if (choice == 48 && random() % 2) {
      context.clock.now += EdgeIndexes::kCalmBeforeReturning;
    }
    context.clock.now += 10ms;
    turn(/*has_housekeeping=*/step % 5 == 0);
    most_separated = std::max(most_separated, separated);
    returns += indexes().tenants().size() < separated;
  }
  for (std::uint32_t n = 0; n < kTenants; ++n) {
    run_until_live(tenants[n]);
    EXPECT_EQ(sent_to(ConnectionId{kFirstClient + n}), expected) << n;
  }
  EXPECT_GT(most_separated, EdgeIndexes::kMostSeparate);
  EXPECT_GT(returns, 5u);
}

}  // namespace
}  // namespace weir
