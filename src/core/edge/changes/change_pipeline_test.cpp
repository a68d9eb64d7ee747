#include "core/edge/changes/change_pipeline.h"

#include "core/cluster/settings.h"
#include "tests/support/edge_fixtures.h"

namespace weir {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

using wire::Op;

struct ChangePipelineTest : ChangesFixture {
  void request(Op op, wire::SubscriptionId id, std::string_view selector = {}) {
    changes.receive({kClient, 1}, {.channel = 1, .number = ++requests, .op = op, .id = id, .selector = selector});
  }

  /// Takes every step that is possible without a fence passing, the client confirming or the log being saved.
  void work() {
    changes.acknowledge();
    changes.open_batches();
    changes.take_requests();
    spare_time.begin_turn();
    spare_time.last_until(context.clock.now + until_round);
    changes.admit(spare_time);
    checkpoints.send(changes);
    sessions.flush_groups();
    dispatcher.sweep(for_sweeping);
  }

  /// Takes the requests through all the steps, if no event has been delivered that the client must confirm.
  void complete() {
    work();
    pass_fences();
    work();
    save();
    work();
  }

  void subscribe(wire::SubscriptionId id, std::string_view selector) {
    request(Op::subscribe, id, selector);
    complete();
    ASSERT_THAT(clients.read(kClient), ElementsAre(fmt::format("answered {}", requests)));
  }

  const SessionRef session = add_session("s");
  std::uint64_t requests = 0;
  SpareTime spare_time{context};
  Duration until_round = 250us;
  Work for_sweeping = FilterSweeper::kLeastWork;
};

TEST_F(ChangePipelineTest, ASessionThatIsCatchingUpChangesItsFilterWithoutLeavingItsReplay) {
  subscribe(7, "x = 1");
  catch_up.after_live_delivery(true);
  catch_up.fall_behind(*session, offsets.current());
  catch_up.start_replays();
  request(Op::modify, 7, "x = 2");
  work();
  context.clock.now += 2s;
  pass_fences();
  work();
  ASSERT_EQ(session->batch_size(), 1);
  EXPECT_EQ(session->state, Session::State::catching_up);

  deliver(1);
  deliver(2);
  catch_up.work();
  EXPECT_EQ(session->state, Session::State::live);
  EXPECT_THAT(*offsets.reached(*session), ElementsAre(kFirstHead)) << "what is held has not been sent";
  EXPECT_THAT(clients.read(kClient), IsEmpty());
  save();
  work();
  EXPECT_THAT(clients.read(kClient), ElementsAre("answered 2", "event 102 to 1:7"));
}

/// It may have been sent events beyond the change's offsets, which its next process would then get again.
TEST_F(ChangePipelineTest, ASessionThatFallsBehindWithABatchOpenDoesNotCloseAtThatBatchsBarrier) {
  subscribe(7, "x = 1");
  catch_up.after_live_delivery(true);
  catch_up.fall_behind(*session, offsets.current());
  catch_up.start_replays();
  request(Op::modify, 7, "x <= 2");
  work();
  context.clock.now += 2s;
  pass_fences();
  work();
  ASSERT_EQ(session->batch_size(), 1);

  deliver(1);
  catch_up.fall_behind(*session, session->progress().sent);
  save();
  work();
  changes.close_gracefully(*session);
  work();
  save();
  EXPECT_THAT(clients.read(kClient), ElementsAre("answered 2"));
  EXPECT_TRUE(session->is_active());
}

TEST_F(ChangePipelineTest, AChangeWaitsForItsFenceThenForTheClientThenForTheLog) {
  subscribe(7, "x = 1");
  request(Op::modify, 7, "x = 2");
  work();
  deliver(1);
  deliver(2);
  work();
  EXPECT_THAT(clients.read(kClient), ElementsAre("event 101 to 1:7")) << "the old filter holds until the fence passes";

  pass_fences();
  work();
  deliver(1);
  deliver(2);
  save();
  work();
  EXPECT_THAT(clients.read(kClient), ElementsAre("checkpoint 1"));
  EXPECT_EQ(session->record().selectors.find(7), "x = 1");

  confirm(1, changes);
  work();
  work();
  EXPECT_EQ(session->record().selectors.find(7), "x = 2");
  EXPECT_THAT(*session->record().cursor, ElementsAre(102));
  EXPECT_THAT(clients.read(kClient), IsEmpty());

  save();
  work();
  EXPECT_THAT(clients.read(kClient), ElementsAre("answered 2", "event 104 to 1:7"));
  EXPECT_EQ(dispatcher.filters().size(), 1u);
}

/// The first of a session's two subscriptions is being modified, in a batch that its client has yet to confirm.
struct WithABatchOpen : ChangePipelineTest {
  WithABatchOpen() {
    subscribe(7, "x IN (1, 9)");
    subscribe(8, "x = 3");
    open(Op::modify, 7, "x IN (2, 9)");
  }

  void open(Op op, wire::SubscriptionId id, std::string_view selector = {}) {
    deliver(9);
    request(op, id, selector);
    work();
    pass_fences();
    work();
    clients.read(kClient);
  }
  void finish(std::uint64_t checkpoint) {
    confirm(checkpoint, changes);
    save();
    work();
  }
};

TEST_F(WithABatchOpen, AnotherOpensForAnotherSubscriptionAndEventsAreHeldUntilTheLastAnswer) {
  open(Op::modify, 8, "x = 4");
  for (const int x : {9, 1, 2, 3, 4}) deliver(x);
  EXPECT_THAT(clients.read(kClient), ElementsAre("event 103 to 1:7"));
  finish(1);
  EXPECT_THAT(clients.read(kClient), ElementsAre("answered 3"));
  EXPECT_EQ(session->record().selectors.find(8), "x = 3");
  EXPECT_THAT(*session->record().cursor, ElementsAre(101));
  finish(2);
  EXPECT_THAT(clients.read(kClient), ElementsAre("answered 4", "event 105 to 1:7", "event 107 to 1:8"));
  EXPECT_THAT(*session->record().cursor, ElementsAre(102));
}

TEST_F(WithABatchOpen, OneConfirmationMayLogBoth) {
  open(Op::unsubscribe, 8);
  finish(2);
  EXPECT_THAT(clients.read(kClient), ElementsAre("answered 3", "answered 4"));
  EXPECT_EQ(session->record().outcomes.taken, 4u);
}

TEST_F(WithABatchOpen, NoneOpensForTheSameSubscription) {
  open(Op::unsubscribe, 7);
  EXPECT_EQ(session->batch_size(), 1);
  finish(1);
  EXPECT_THAT(clients.read(kClient), ElementsAre("answered 3", "checkpoint 2"));
}

TEST_F(WithABatchOpen, NoneOpensWhileEventsAreHeld) {
  deliver(2);
  open(Op::unsubscribe, 8);
  EXPECT_EQ(session->batch_size(), 1);
}

TEST_F(WithABatchOpen, NoneOpensBehindARefusal) {
  open(Op::unsubscribe, 99);
  open(Op::unsubscribe, 8);
  EXPECT_EQ(session->batch_size(), 2);
}

TEST_F(ChangePipelineTest, RefusalsAreLoggedAndAnsweredInOrder) {
  request(Op::subscribe, 7, "x = 1");
  request(Op::subscribe, 7, "x = 2");
  request(Op::modify, 7, "x = ");
  request(Op::unsubscribe, 8);
  request(Op::subscribe, 8, "x = 3");
  complete();
  EXPECT_THAT(clients.read(kClient), ElementsAre("refused 2 duplicate_subscription", "refused 3 invalid_filter",
                                                 "refused 4 unknown_subscription", "answered 5"));
  EXPECT_EQ(session->record().outcomes.refusals.size(), 3u);
  EXPECT_EQ(session->record().selectors.find(7), "x = 1");
}

TEST_F(ChangePipelineTest, EnsureSubscribesOrModifiesAsOneRequest) {
  request(Op::ensure, 7, "x = 1");
  request(Op::ensure, 7, "x = 2");
  request(Op::ensure, 7, "x = ");
  request(Op::ensure, 8, "x = ");
  complete();
  EXPECT_THAT(clients.read(kClient), ElementsAre("existed 2", "existed 3", "checkpoint 1"));
  confirm(1, changes);
  complete();
  EXPECT_THAT(clients.read(kClient), ElementsAre("refused 3 invalid_filter", "refused 4 invalid_filter"));
  EXPECT_EQ(session->record().selectors.find(7), "x = 2");
  EXPECT_EQ(dispatcher.filters().size(), 1u);
}

TEST_F(ChangePipelineTest, AVersionThatIsReplacedWithinItsBatchIsNeverInForce) {
  request(Op::subscribe, 7, "x = 1");
  request(Op::modify, 7, "x = 2");
  work();
  pass_fences();
  work();
  deliver(1);
  deliver(2);
  save();
  work();
  EXPECT_THAT(clients.read(kClient), ElementsAre("answered 2", "event 102 to 1:7"));
}

TEST_F(ChangePipelineTest, AChangeOutOfSequenceEndsTheSessionAndRetiresAllItsFilters) {
  subscribe(7, "x = 1");
  request(Op::modify, 7, "x = 2");
  work();
  ++requests;
  request(Op::unsubscribe, 7);
  complete();
  EXPECT_THAT(clients.read(kClient), ElementsAre("ended protocol_error"));
  EXPECT_EQ(dispatcher.filters().size(), 0u);
  EXPECT_EQ(upstream.summary().members(), 0u);
  EXPECT_EQ(context.tenants.accounts.pending_bytes_of(nullptr), 0u);
}

TEST_F(ChangePipelineTest, AGracefulCloseWaitsForPendingChangesAndStoresTheLastOffsets) {
  request(Op::subscribe, 7, "x = 1");
  work();
  changes.close_gracefully(*session);
  work();
  pass_fences();
  work();
  deliver(1);
  save();
  work();
  EXPECT_THAT(clients.read(kClient), ElementsAre("answered 1", "event 101 to 1:7", "checkpoint 1"));
  confirm(1, changes);
  save();
  EXPECT_THAT(clients.read(kClient), ElementsAre("ended closed"));
  EXPECT_THAT(*log->table.find("s")->cursor, ElementsAre(101));
}

TEST_F(ChangePipelineTest, AFewReplacedFiltersWaitForSpareTimeToLeaveTheIndexButMatchNothing) {
  const auto change = [&](Op op, int count, std::string_view selector) {
    for (int id = 0; id < count; ++id) request(op, id, selector);
    for (int round = 0; round < 10; ++round) complete();
    clients.read(kClient);
  };
  for_sweeping = 0;
  change(Op::subscribe, 256, "x = 0");
  change(Op::modify, 256, "x = 2");
  EXPECT_LT(dispatcher.filters().size(), 300u);
  dispatcher.sweep();
  change(Op::modify, 4, "x = 1");
  change(Op::modify, 4, "x = 2");
  EXPECT_EQ(dispatcher.filters().size(), 264u);
  deliver(1);
  EXPECT_THAT(clients.read(kClient), IsEmpty());
  EXPECT_EQ(dispatcher.filters().size(), 256u);
  EXPECT_EQ(upstream.summary().members(), 256u);
}

/// A session has more changes waiting than any one turn has time for.
struct AStormOfChanges : ChangePipelineTest {
  static constexpr std::string_view kSelector =
      "x = 1 AND a < 1 AND b < 2 AND c < 3 AND d < 4 AND e IN (1, 2, 3, 4) AND f IN (1, 2, 3, 4, 5, 6, 7, 8) AND g < 5";
  AStormOfChanges() {
    for (int id = 0; id < 4000; ++id) request(Op::subscribe, id, kSelector);
  }
  /// The estimated time that the next turn gives them.
  Duration time_in_a_turn() {
    const std::uint32_t before = session->changes().admitted;
    work();
    return (session->changes().admitted - before) * compiled_for(nullptr, kSelector).cost.work_to_load() * 1ns;
  }
};

TEST_F(AStormOfChanges, TakesTheTimeUntilTheNextRoundAndAsksForAnotherTurn) {
  work();
  until_round = 2ms;
  context.clock.next_turn = kNever;
  EXPECT_THAT(time_in_a_turn(), testing::AllOf(testing::Ge(2000us), testing::Le(2300us)));
  EXPECT_EQ(context.clock.next_turn, context.clock.now);
}

TEST_F(AStormOfChanges, GetsFromAFifthToHalfOfTheTimeThoughRoundsLeaveNone) {
  const auto time_in = [this](std::initializer_list<Duration> turns) {
    Duration given{};
    for (const Duration turn : turns) {
      context.clock.now += turn;
      given += time_in_a_turn();
    }
    return given;
  };
  until_round = {};
  work();
  EXPECT_THAT(time_in({1ms, 0ms, 2ms}), testing::AllOf(testing::Ge(400us), testing::Le(1000us)));
  time_in({7ms, 10ms});
  EXPECT_THAT(time_in({10ms}), testing::AllOf(testing::Ge(1750us), testing::Le(2250us)))
      << "a long turn does not earn a longer one";
  time_in({20ms});
  EXPECT_THAT(time_in({3ms, 0ms, 1ms}), testing::AllOf(testing::Ge(1750us), testing::Le(2250us)));
}

TEST_F(AStormOfChanges, InAnyNumberOfSessionsHoldsUpNoOtherTenant) {
  for (const char* name : {"stormy", "calm"}) context.tenants.accounts[name].name = name;
  const auto subscribe_on = [&](ChannelKey key, std::uint64_t number) {
    changes.receive(key, {.channel = key.channel, .number = number, .id = std::int64_t(number), .selector = "x = 1"});
  };
  for (wire::Channel channel = 2; channel < 1000; ++channel) {
    add_session(fmt::format("stormy/{}", channel), {kClient, channel});
    for (std::uint64_t number = 1; number <= 10; ++number) subscribe_on({kClient, channel}, number);
  }
  const SessionRef calm = add_session("calm/s", {kOtherClient, 1});
  work();
  subscribe_on({kOtherClient, 1}, 1);
  work();
  EXPECT_EQ(calm->changes().admitted, 1u);
}

TEST_F(ChangePipelineTest, ALongSelectorKeepsItsPlaceAmongShortOnesAndMeansNothingInAnUnsubscribe) {
  const std::string padding(5000, ' ');
  request(Op::subscribe, 1, "x = 1");
  request(Op::modify, 1, "x = 2" + padding);
  request(Op::subscribe, 2, "x = " + padding);
  request(Op::subscribe, 2, "x = 2");
  request(Op::unsubscribe, 2, "?" + padding);
  for (int turn = 0; turn < 3; ++turn) work();
  complete();
  deliver(2);
  EXPECT_THAT(clients.read(kClient), ElementsAre("refused 3 invalid_filter", "answered 5", "event 101 to 1:1"));
}

TEST_F(ChangePipelineTest, TimeThatIndexingTakesBeyondItsEstimateIsPutDownToItsSession) {
  FakeWorkClock slow(1ms);
  context.work_clock = &slow;
  CompiledFilter stored = compiled_for(nullptr, "x = 1");
  changes.add_stored_filter(*session, 1, stored);
  dispatcher.filters().index_queued();
  const auto overruns = dispatcher.filters().take_overruns();
  ASSERT_EQ(overruns.size(), 1u);
  EXPECT_EQ(overruns.front().session, session);
  EXPECT_GT(overruns.front().work * 1ns, 900us);
}

TEST_F(ChangePipelineTest, AMarkerIsDroppedOnceEveryQueueHasMoved) {
  const SessionRef marker = changes.mark_queues();
  changes.acknowledge();
  EXPECT_GT(marker->use_count(), 1u);
  work();
  EXPECT_EQ(marker->use_count(), 1u);
}

TEST_F(ChangePipelineTest, ChangesThatTakeLongerThanEstimatedEndTheTurnAndAreChargedToTheirTenant) {
  Account& tenant = context.tenants.accounts["acme"];
  tenant.tenant.quotas = kDefaultQuotas;
  session->account = &tenant;
  context.tenants.accounts.has_several_in_use = true;
  FakeWorkClock slow(1ms);
  context.work_clock = &slow;
  for (int id = 0; id < 50; ++id) request(Op::unsubscribe, id);
  work();
  EXPECT_EQ(session->changes().admitted, 1u);
  EXPECT_EQ(tenant.time.allowed_at(0s), context.clock.now + TimeAccount::price_of(1ms));
}

TEST_F(ChangePipelineTest, ASessionKeepsNoRoomForWhatItNoLongerHas) {
  for (int id = 0; id < 1000; ++id) request(Op::subscribe, id, fmt::format("x = '{}'", std::string(2000, 'x')));
  for (int round = 0; round < 100; ++round) complete();
  for (int id = 1; id < 1000; ++id) request(Op::unsubscribe, id);
  for (int round = 0; round < 100; ++round) complete();
  ASSERT_EQ(session->changes().answered, requests);
  EXPECT_LT(session->changes().versions.capacity(), 100u);
  EXPECT_LT(session->record().bytes_held(), 50'000u);

  for (int count = 0; count < 1000; ++count) request(Op::unsubscribe, 1);
  work();
  sessions.remove(*session);
  EXPECT_LE(session->changes().pending.capacity(), 16u);
}

TEST_F(ChangePipelineTest, RefusalsDoNotPileUpInARecordWhetherOrNotTheClientConfirms) {
  for (int count = 0; count < 4000; ++count)
    request(Op::subscribe, 1, std::string(70, 'a') + ' ' + std::string(70, 'b'));
  for (int round = 0; round < 50; ++round) complete();
  EXPECT_LT(session->record().outcomes.refusals.size(), 300u);
  for (int round = 0; round < 200; ++round) {
    confirm(session->connection->checkpoints().last_number, changes);
    complete();
    ASSERT_LT(session->record().outcomes.refusals.size(), 300u);
  }
  EXPECT_EQ(session->changes().answered, 4000u);
  const std::size_t kept = session->record().outcomes.refusals.size();
  sessions.remove(*session);
  LoadShedder::Weights weights;
  quotas.weigh_tenants(weights);
  EXPECT_GT(weights[""], kept * 100);
}

TEST_F(ChangePipelineTest, AClientThatIsSlowToProveThatItHeardItsRefusalsIsAskedToOpenAgain) {
  for (int count = 0; count < 1000; ++count) request(Op::unsubscribe, 1);
  for (int round = 0; round < 20; ++round) complete();
  EXPECT_EQ(clients.read(kClient).back(), "checkpoint 1");
  context.clock.now += 5s;
  context.clock.housekeeping = true;
  work();
  EXPECT_THAT(clients.read(kClient), ElementsAre("redirect"));
}

/// A redirect would reach it only after its events, and until then its confirmations would count for nothing.
TEST_F(ChangePipelineTest, AClientThatIsStillHandlingEventsIsNotRedirectedForItsRefusals) {
  subscribe(7, "x = 1");
  while (session->changes().unheard_refusal_bytes < 16 << 10) {
    request(Op::unsubscribe, 1);
    complete();
  }
  deliver(1);
  request(Op::modify, 7, "x = 2");
  complete();
  EXPECT_EQ(clients.read(kClient).back(), "checkpoint 1");
  context.clock.now += 1min;
  context.clock.housekeeping = true;
  work();
  ASSERT_THAT(clients.read(kClient), IsEmpty());
  confirm(1, changes);
  complete();
  EXPECT_THAT(clients.read(kClient), ElementsAre(fmt::format("answered {}", requests)));
}

TEST_F(ChangePipelineTest, AClientWhoseChangesSayThatItHeardItsRefusalsNeedNotProveIt) {
  for (; requests < 1000; ++requests) {
    changes.receive({kClient, 1},
                    {.channel = 1, .number = requests + 1, .answered = requests, .op = Op::unsubscribe, .id = 1});
    complete();
    ASSERT_THAT(clients.read(kClient), ElementsAre(fmt::format("refused {} unknown_subscription", requests + 1)));
  }
  EXPECT_LT(session->record().outcomes.refusals.size(), 3u);
}

/// The client confirms only what it must to be answered, and could be gone after any step.
TEST_F(ChangePipelineTest, ARecordKeepsEveryRefusalThatMayBeUnheardAndFewOthers) {
  for (int count = 0; count < 4096; ++count)
    request(Op::subscribe, 1, std::string(70, 'a') + ' ' + std::string(70, 'b'));
  std::uint64_t refusals_read = 0, refusals_confirmed = 0;
  for (int round = 0; round < 1000 && refusals_read < requests; ++round) {
    complete();
    const Outcomes& outcomes = session->record().outcomes;
    ASSERT_EQ(std::uint64_t(outcomes.refusals.end() - outcomes.first_after(refusals_confirmed)),
              outcomes.taken - refusals_confirmed);
    ASSERT_LT(session->record().bytes_held(), 100'000u);
    for (const std::string& line : clients.read(kClient)) {
      refusals_read += line.starts_with("refused");
      if (!line.starts_with("checkpoint")) continue;
      refusals_confirmed = refusals_read;
      confirm(session->connection->checkpoints().last_number, changes);
    }
  }
  EXPECT_EQ(refusals_read, requests);
}

/// Two tenants have a session each, at a broker whose pool for records is 1 MB.
struct StoredSelectors : ChangePipelineTest {
  static constexpr std::uint64_t kPool = 1'000'000, kSelectorBytes = 10'000;

  StoredSelectors() { context.settings[setting::memory_limit] = 4 * kPool; }

  SessionRef add_tenant(const std::string& name, ConnectionId connection) {
    context.tenants.accounts[name] = {.name = name, .tenant = {.quotas = kDefaultQuotas}};
    return add_session(name + "/s", {connection, 2});
  }
  void request_in(Session& in, Op op, wire::SubscriptionId id, std::size_t bytes = kSelectorBytes) {
    const std::string selector = "x = 1" + std::string(bytes, ' ');
    changes.receive({in.connection->id, in.channel},
                    {.channel = in.channel, .number = ++numbers[&in], .op = op, .id = id, .selector = selector});
  }
  bool is_taken(Session& in, Op op, wire::SubscriptionId id, std::size_t bytes = kSelectorBytes) {
    request_in(in, op, id, bytes);
    complete();
    quotas.count_usage();
    return testing::Value(clients.read(in.connection->id), testing::Contains(testing::StartsWith("answered")));
  }
  int fill(Session& in) {
    int count = 0;
    while (count < 200 && is_taken(in, Op::subscribe, count)) ++count;
    return count;
  }

  const SessionRef hoard = add_tenant("hoard", kClient), rival = add_tenant("rival", kOtherClient);
  std::map<const Session*, std::uint64_t> numbers;
};

TEST_F(StoredSelectors, ATenantLeavesAsMuchOfThePoolToOthersAsItTakes) {
  EXPECT_THAT(fill(*hoard), testing::AllOf(testing::Gt(35), testing::Le(50)));
  EXPECT_THAT(fill(*rival), testing::AllOf(testing::Gt(10), testing::Le(25)));
}

TEST_F(StoredSelectors, ATenantBeyondItsShareMayMakeAnyChangeThatStoresNoMore) {
  const int count = fill(*hoard);
  EXPECT_FALSE(is_taken(*hoard, Op::modify, 0, kSelectorBytes + 1));
  EXPECT_TRUE(is_taken(*hoard, Op::modify, 0, kSelectorBytes));
  for (int id = 0; id < count; ++id) ASSERT_TRUE(is_taken(*hoard, Op::unsubscribe, id, 0));
  EXPECT_TRUE(is_taken(*hoard, Op::subscribe, 0));
}

TEST_F(StoredSelectors, ATenantBeyondItsShareHasRoomAgainOnceItHasRemovedHalf) {
  const int count = fill(*hoard);
  for (int id = 0; id < count; id += 2) ASSERT_TRUE(is_taken(*hoard, Op::unsubscribe, id, 0));
  EXPECT_TRUE(is_taken(*hoard, Op::subscribe, 0));
}

TEST_F(StoredSelectors, ChangesCountBeforeTheyAreLogged) {
  for (int id = 0; id < 200; ++id) {
    request_in(*hoard, Op::subscribe, id);
    work();
    quotas.count_usage();
  }
  for (int round = 0; round < 10; ++round) complete();
  EXPECT_THAT(hoard->record().selectors.size(), testing::AllOf(testing::Gt(35u), testing::Le(50u)));
  EXPECT_EQ(hoard->changes().record_growth, 0u);
}

TEST_F(StoredSelectors, CountAsTheirTenantsOnlyWhileTheirSessionIsOpen) {
  const std::uint64_t stored = fill(*hoard) * kSelectorBytes;
  const auto weight = [&] {
    LoadShedder::Weights weights;
    quotas.weigh_tenants(weights);
    return weights["hoard"];
  };
  EXPECT_GT(weight(), stored);
  EXPECT_EQ(quotas.unused_record_bytes(group->id(), log->table), 0u);
  EXPECT_GT(quotas.unused_record_bytes(LogId{9}, log->table), stored) << "as at the group's backup";
  sessions.remove(*hoard);
  EXPECT_EQ(weight(), 0u);
  EXPECT_GT(quotas.unused_record_bytes(group->id(), log->table), stored);
}

/// The tenant may have two subscriptions, and has both in its first session, whose client has an event to confirm.
struct ChangesAtQuotaTest : ChangePipelineTest {
  ChangesAtQuotaTest() {
    account.tenant.quotas.most.subscriptions = 2;
    request_in(*first, Op::subscribe, 1);
    request_in(*first, Op::subscribe, 2);
    complete();
    deliver(1);
  }

  void request_in(Session& in, Op op, wire::SubscriptionId id) {
    changes.receive({in.connection->id, in.channel}, {.channel = in.channel,
                                                      .number = ++numbers[&in],
                                                      .op = op,
                                                      .id = id,
                                                      .selector = op == Op::subscribe ? "x = 1" : ""});
  }
  bool second_may_subscribe() {
    context.clock.now += 1ms;
    request_in(*second, Op::subscribe, 1);
    complete();
    return clients.read(kOtherClient).back().starts_with("answered");
  }

  Account& account = context.tenants.accounts["t"];
  const SessionRef first = add_session("t/first", {kClient, 2}), second = add_session("t/second", {kOtherClient, 1});
  std::map<const Session*, std::uint64_t> numbers;
};

TEST_F(ChangesAtQuotaTest, ASessionWhoseCloseIsNotConfirmedStillCounts) {
  changes.close_gracefully(*first);
  complete();
  ASSERT_EQ(first->state, Session::State::ending);
  EXPECT_FALSE(second_may_subscribe());
}

TEST_F(ChangesAtQuotaTest, ASubscriptionCountsUntilItsRemovalIsSaved) {
  request_in(*first, Op::unsubscribe, 1);
  complete();
  EXPECT_FALSE(second_may_subscribe());
  confirm(1, changes);
  complete();
  EXPECT_TRUE(second_may_subscribe());
}

TEST_F(ChangesAtQuotaTest, ASessionMayReplaceItsOwnSubscriptionWithoutWaiting) {
  request_in(*first, Op::unsubscribe, 1);
  request_in(*first, Op::subscribe, 3);
  request_in(*first, Op::subscribe, 4);
  complete();
  confirm(1, changes);
  complete();
  EXPECT_EQ(clients.read(kClient).back(), "refused 5 quota_exceeded");
  EXPECT_TRUE(first->record().selectors.find(3));
  EXPECT_EQ(account.here.subscriptions, 2u);
}

TEST_F(ChangesAtQuotaTest, ASessionThatLeavesBeforeItsLastBatchIsAppendedCountsWithThatBatch) {
  account.tenant.quotas.most.subscriptions = 3;
  request_in(*first, Op::subscribe, 3);
  complete();
  confirm(1, changes);
  sessions.remove(*first);
  EXPECT_FALSE(second_may_subscribe());
}

/// A session has more filters than can be retired in a turn, each of which names a value of its own.
struct ALargeSession : ChangePipelineTest {
  static constexpr int kFilters = 300;

  ALargeSession() {
    for (int id = 0; id < kFilters; ++id)
      changes.receive({kOtherClient, 1}, {.channel = 1,
                                          .number = std::uint64_t(id) + 1,
                                          .op = Op::subscribe,
                                          .id = id,
                                          .selector = fmt::format("x = {}", id)});
    for (int round = 0; round < 10; ++round) complete();
    EXPECT_EQ(large->record().selectors.size(), kFilters);
    clients.read(kOtherClient);
    context.work_clock = &slow;
  }

  FakeWorkClock slow{1ms};
  Account& account = context.tenants.accounts["t"];
  SessionRef large = add_session("t/large", {kOtherClient, 1});
};

TEST_F(ALargeSession, IsRetiredOverManyTurnsThatFollowAtOnce) {
  const std::uint64_t one_filter = large->loaded().bytes / kFilters;
  sessions.remove(*large);
  for (std::uint64_t left = kFilters; left > 0;) {
    context.clock.next_turn = kNever;
    dispatcher.sweep();
    const std::uint64_t before = std::exchange(left, large->loaded().bytes / one_filter);
    ASSERT_THAT(before - left, testing::AllOf(testing::Gt(0u), testing::Le(12u)));
    EXPECT_TRUE(left == 0 || context.clock.next_turn == context.clock.now);
  }
  for (int turn = 0; turn < kFilters; ++turn) dispatcher.sweep();
  EXPECT_EQ(dispatcher.filters().size(), 0u);
  EXPECT_EQ(large->use_count(), 1u);
}

TEST_F(ALargeSession, MatchesNothingWhileItIsRetiredThoughItsConnectionIsGoneAndItHasComeBack) {
  context.tenants.operator_hash =
      "secure";  // The Dispatcher then looks at the connection of each session that matches.
  const SessionTable::Number number = large->number();
  sessions.disconnect(*large->connection);
  large = nullptr;
  Session& back = sessions.add(*group, {kOtherClient, 1}, "t/large");
  group->attach(back, number);
  back.set_state(Session::State::live);
  CompiledFilter stored = compiled_for(back.account, "x >= 0");
  changes.add_stored_filter(back, 1000, stored);
  dispatcher.sweep();
  for (int x = 0; x < kFilters; ++x) {
    deliver(x);
    dispatcher.charge_tenants();
    ASSERT_THAT(clients.read(kOtherClient), ElementsAre(fmt::format("event {} to 1:1000", head)));
  }
  EXPECT_EQ(dispatcher.filters().size(), 1u);
}

TEST_F(ALargeSession, LeavesTheIndexBeforeItIsRetiredIfItsTenantWasShedForItsMatching) {
  account.name = "t";
  context.tenants.shedder.on_matching_overload("t", context.clock.now);
  const Cost loaded = large->loaded();
  sessions.remove(*large);
  for (int turn = 0; turn < 3; ++turn) dispatcher.sweep();
  EXPECT_THAT(dispatcher.filters().size(), testing::AllOf(testing::Gt(0u), testing::Lt(100u)));
  dispatcher.sweep();
  EXPECT_EQ(dispatcher.filters().size(), 0u);
  EXPECT_EQ(large->loaded(), loaded);
  for (int turn = 0; turn < kFilters; ++turn) dispatcher.sweep();
  EXPECT_EQ(upstream.summary().members(), 0u);
}

TEST_F(ALargeSession, CountsTheSameAgainstItsTenantWhileItIsRetired) {
  quotas.count_usage();
  const Usage before = account.usage_here();
  sessions.remove(*large);
  for (int turn = 0; turn < kFilters; ++turn) {
    ASSERT_EQ(account.usage_here(), before) << turn;
    if (turn % 7 == 3) quotas.count_usage();
    dispatcher.sweep();
  }
  EXPECT_EQ(account.here, before);
  EXPECT_EQ(account.summary_bytes, 0u);
}

TEST_F(ChangePipelineTest, ThePendingChangesOfManySessionsAreFreedOverSeveralTurns) {
  for (wire::Channel channel = 1; channel <= 10; ++channel) {
    add_session(fmt::format("s{}", channel), {kOtherClient, channel});
    for (std::uint64_t number = 1; number <= 4000; ++number)
      changes.receive({kOtherClient, channel}, {.channel = channel, .number = number, .op = Op::unsubscribe});
  }
  changes.take_requests();
  const std::uint64_t& pending = context.tenants.accounts.pending_bytes;
  const std::uint64_t all = pending;
  sessions.disconnect(*sessions.find(kOtherClient));
  changes.free_dropped();
  EXPECT_THAT(pending, testing::AllOf(testing::Gt(0u), testing::Lt(all)));
  changes.free_dropped();
  EXPECT_EQ(pending, 0u);
}

}  // namespace
}  // namespace weir
