#include "core/edge/rounds/dispatcher.h"

#include "core/edge/sessions/metrics.h"
#include "core/edge/sessions/settings.h"
#include "tests/support/edge_fixtures.h"

namespace weir {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

using Phase = FilterTable::Phase;

struct DispatcherTest : DeliveryFixture {
  /// The index must read all of them for an x of 100, and none for zero. The last keeps it from ruling 100 out at once.
  /// The index would put them in its bit table, had it not just planned for filters of their form that few events
  /// reach.
  std::vector<FilterVersion> add_filters_that_just_miss(int count) {
    constexpr int kKept = 32;
    const auto add = [&](int id, int x, int rest) {
      return add_filter(*session, id, fmt::format("x = {0} AND (x % 7 = {1} OR x % 3 = 0)", x, rest));
    };
    std::vector<FilterVersion> versions;
    for (int id = 0; id < count; ++id) versions.push_back(add(count + id, 1000 + id, id % 7));
    for (int id = kKept; id < count; ++id) dispatcher.filters().retire(versions[id]);
    while (dispatcher.filters().size() > kKept) dispatcher.sweep();
    versions.resize(kKept);
    for (int id = kKept; id < count; ++id) versions.push_back(add(id, 100, 3));
    return versions;
  }

  const SessionRef session = add_session("s");
};

TEST_F(DispatcherTest, WritesAnEventOnceToEachConnectionWithEverySubscriptionThatAcceptsIt) {
  add_filter(*session, 8, "x > 5");
  add_filter(*session, 7, "x > 0");
  add_filter(*add_session("sharing", {kClient, 2}), 1, "x > 5");
  add_filter(*add_session("apart", {kOtherClient, 1}), 3, "x = 1");
  for (const int x : {0, 1, 9}) deliver(x);
  EXPECT_THAT(clients.read(kClient),
              ElementsAre("event 102 to 1:7", testing::AnyOf("event 103 to 1:7,8 2:1", "event 103 to 2:1 1:7,8")));
  EXPECT_THAT(clients.read(kOtherClient), ElementsAre("event 102 to 1:3"));
}

TEST_F(DispatcherTest, HoldsEverythingFromTheFirstEventOnWhichTwoVersionsDiffer) {
  as_owner(session->batch_size) = 1;
  add_filter(*session, 7, "x > 0", Phase::leaving);
  add_filter(*session, 7, "x > 5", Phase::entering);
  for (const int x : {9, 3, 9}) deliver(x);
  EXPECT_THAT(clients.read(kClient), ElementsAre("event 101 to 1:7"));
  as_owner(session->batch_size) = 0;
  dispatcher.writer().release(*session);
  EXPECT_THAT(clients.read(kClient), ElementsAre("event 103 to 1:7"));
  EXPECT_EQ(context.telemetry.counters[metric::deliveries], 2u);
}

TEST_F(DispatcherTest, ReportsASessionForWhichTooMuchWouldBeHeld) {
  context.settings[setting::hold_bytes] = 1;
  as_owner(session->batch_size) = 1;
  add_filter(*session, 7, "x > 0", Phase::entering);
  deliver(1);
  EXPECT_THAT(dispatcher.overflows().take(), IsEmpty());
  deliver(1);
  EXPECT_THAT(dispatcher.overflows().take(), ElementsAre(session));
}

TEST_F(DispatcherTest, ARetiredVersionMatchesNothingAndIsClearedAtTheEndOfTheTurn) {
  dispatcher.filters().retire(add_filter(*session, 7, "x > 0"));
  EXPECT_EQ(dispatcher.filters().size(), 1u);
  deliver(1);
  EXPECT_THAT(clients.read(kClient), IsEmpty());
  EXPECT_EQ(dispatcher.filters().size(), 0u);
  EXPECT_EQ(session->loaded(), Cost{});
}

TEST_F(DispatcherTest, TimeThatNoEstimateCoversStillEndsTheTurn) {
  FakeWorkClock slow(1s);
  context.work_clock = &slow;
  add_filter(*session, 7, "x > 5");
  for (int n = 0; n < 1000; ++n) publish(0);
  EXPECT_FALSE(deliver_live());
  dispatcher.sweep();
}

TEST_F(DispatcherTest, ABacklogOfDearEventsIsWorkedOffInRoundsThatEachHaveTimeForTheirs) {
  context.settings[setting::matching_per_turn] = 8ms;
  for (int id = 0; id < 2000; ++id) add_filter(*session, id, "x = 1");
  publish_event(Event().set("x", 1), 50);
  ASSERT_TRUE(deliver_live());
  for (int n = 0; n < 1000; ++n) publish(1);
  for (; !dispatcher.gathered().empty(); dispatcher.charge_tenants()) ASSERT_TRUE(deliver_live());
  EXPECT_EQ(context.telemetry.counters[metric::deliveries], 1050u);
}

TEST_F(DispatcherTest, FiltersThatJustMissEndTheTurnAndAreChargedToTheirTenant) {
  Account heavy{.tenant = {.quotas = kDefaultQuotas}}, light{.tenant = {.quotas = kDefaultQuotas}};
  const SessionRef other = add_session("other", {kOtherClient, 1});
  session->account = &heavy;
  other->account = &light;
  context.settings[setting::matching_per_turn] = 5ms;
  const std::vector<FilterVersion> versions = add_filters_that_just_miss(20'000);
  for (int id = 0; id < 1000; ++id) add_filter(*other, id, "x > 200");
  publish_event(Event().set("x", 100), 128);
  EXPECT_FALSE(deliver_live()) << "even one group of events is too much";
  dispatcher.charge_tenants();
  EXPECT_GT(heavy.time.recent_events(context.clock.now), 2ms);
  EXPECT_LT(light.time.recent_events(context.clock.now), 100us);
  dispatcher.sweep();

  for (const FilterVersion version : versions) dispatcher.filters().retire(version);
  publish_event(Event().set("x", 100), 128);
  EXPECT_FALSE(deliver_live());
  dispatcher.charge_tenants();
  dispatcher.sweep();
  EXPECT_LT(dispatcher.filters().size(), 11'000u)
      << "once they are retired, they leave the index before anything else is done";
  while (dispatcher.filters().size() > 1000) dispatcher.sweep();
  session->account = other->account = nullptr;
}

TEST_F(DispatcherTest, ATenantPaysForTheTimeThatALongWalkReallyTakes) {
  Account heavy{.tenant = {.quotas = kDefaultQuotas}};
  session->account = &heavy;
  add_filters_that_just_miss(20'000);
  const auto price_of_an_event = [&](std::int64_t x, Duration measured) {
    FakeWorkClock clock(measured);
    context.work_clock = &clock;
    heavy.time = {};
    publish(x);
    EXPECT_TRUE(deliver_live());
    dispatcher.charge_tenants();
    dispatcher.sweep();
    context.work_clock = nullptr;
    return heavy.time.recent_events(context.clock.now);
  };
  const Duration estimated = price_of_an_event(100, 0s), real = 300us;
  ASSERT_LT(estimated, real / 2);
  EXPECT_GT(price_of_an_event(100, 300us), real * 9 / 10);
  EXPECT_LT(price_of_an_event(100, 50ms), 10 * estimated) << "the rest cannot have been the walk";
  EXPECT_LT(price_of_an_event(0, 50ms), estimated) << "its filters were not walked";
  session->account = nullptr;
}

TEST_F(DispatcherTest, RetiredFiltersLeaveTheIndexFirstAlsoOnAMachineThatIsSlowerThanEstimated) {
  Account heavy{.tenant = {.quotas = kDefaultQuotas}};
  session->account = &heavy;
  for (const FilterVersion version : add_filters_that_just_miss(20'000)) dispatcher.filters().retire(version);
  FakeWorkClock slow(20ms);
  context.work_clock = &slow;
  for (int n = 0; n < 1000; ++n) publish(100);
  EXPECT_FALSE(deliver_live());
  dispatcher.charge_tenants();
  context.work_clock = nullptr;
  dispatcher.sweep();
  EXPECT_EQ(dispatcher.filters().size(), 0u);
  EXPECT_EQ(add_filter(*session, 0, "x > 0"), 20'000u) << "no time has gone on freeing their versions";
  session->account = nullptr;
}

TEST_F(DispatcherTest, TheIndexAdaptsInSpareTimeAndAfterEveryRound) {
  FilterTable& filters = dispatcher.filters();
  for (int id = 0; id < 50'000 && !filters.can_adapt_index(); ++id)
    add_filter(*session, id, fmt::format("x = {} AND y > {}", id % 100, id));
  for (int turn = 0; turn < 1000; ++turn) dispatcher.sweep(/*spare=*/0);
  ASSERT_TRUE(filters.can_adapt_index());
  for (int turn = 0; turn < 1000; ++turn) dispatcher.sweep();
  EXPECT_FALSE(filters.can_adapt_index());

  for (int id = 50'000; id < 200'000 && !filters.can_adapt_index(); ++id)
    add_filter(*session, id, fmt::format("x = {} AND z > {}", id % 100, id));
  ASSERT_TRUE(filters.can_adapt_index());
  for (int round = 0; round < 1000 && filters.can_adapt_index(); ++round) {
    publish_event(Event().set("x", 1).set("y", 2));
    deliver_live();
    dispatcher.charge_tenants();
    dispatcher.sweep(/*spare=*/0);
  }
  EXPECT_FALSE(filters.can_adapt_index());
}

struct ThePlacesOfClearedFilters : DispatcherTest {
  static constexpr FilterVersion kVersions = 10'240;

  ThePlacesOfClearedFilters() {
    session->account = &tenant;
    for (FilterVersion version = 0; version < kVersions; ++version) add_filter(*session, version, "x > 0");
  }
  ~ThePlacesOfClearedFilters() override { session->account = nullptr; }

  void clear_all_but_one_in(FilterVersion many) {
    for (FilterVersion version = 0; version < kVersions; ++version)
      if (version % many != 0) dispatcher.filters().retire(version);
    for (int turn = 0; turn < 1000; ++turn) dispatcher.sweep();
    ASSERT_EQ(upstream.summary().members(), kVersions / many);
    std::ignore = upstream.summary().entries();  // It applies the changes that it has queued.
  }
  std::size_t spare_bytes() { return dispatcher.filters().spare_bytes() - dispatcher.filters().spare_bytes_of_index(); }

  Account tenant{.tenant = {.quotas = kDefaultQuotas}};
};

TEST_F(ThePlacesOfClearedFilters, AreFreed) {
  clear_all_but_one_in(kVersions);
  EXPECT_THAT(spare_bytes(), testing::AllOf(testing::Gt(8 * kVersions), testing::Lt(32 * kVersions)))
      << "little is left but the lists of free numbers";
}

TEST_F(ThePlacesOfClearedFilters, CountAsSpareWhereFiltersThatStayKeepThemFromBeingFreed) {
  clear_all_but_one_in(128);
  EXPECT_GT(spare_bytes(), 125 * kVersions);
}

TEST_F(DispatcherTest, AReplayOfManyShortBatchesStillEndsTheTurn) {
  FakeWorkClock slow(10ms);
  context.work_clock = &slow;
  const std::string event(Event().set("x", 1).bytes());
  const wire::Publication publication{"publisher", head, event};
  flow::EventWriter writer;
  writer.add({head, publication, wire::Dictionary().of(publication)});
  flow::EventList events;
  events.add({.from = head - 1, .to = head, .events = writer.view()});
  const Offsets cursor{head - 1};
  ReplayMemory memory;
  dispatcher.begin_replay(1, /*is_shared=*/false);
  std::size_t delivered = 0;
  for (int batch = 0; batch < 100; ++batch) delivered += dispatcher.deliver_replayed(events, 0, 0, cursor, memory);
  EXPECT_THAT(delivered, testing::AllOf(testing::Gt(0u), testing::Lt(10u)));
}

TEST_F(DispatcherTest, OneFiltersSearchesOfALongStringAreSpreadOverTheTurnsOfAReplay) {
  context.settings[setting::matching_per_turn] = 4ms;
  std::string patterns = "s LIKE '%a_b%'";
  for (int n = 0; n < 100; ++n) patterns += fmt::format(" OR s LIKE '%a_{}%'", n);
  add_filter(*session, 7, patterns + " OR s LIKE '%a_a%'");
  const std::string event(Event().set("s", std::string(50'000, 'a')).bytes());
  publish_event(Event().set("s", std::string(50'000, 'a')));
  EXPECT_TRUE(deliver_live());
  ASSERT_THAT(dispatcher.overflows().take(), ElementsAre(session));

  const wire::Publication publication{"publisher", head, event};
  flow::EventWriter writer;
  writer.add({head, publication, wire::Dictionary().of(publication)});
  flow::EventList events;
  events.add({.from = head - 1, .to = head, .events = writer.view()});
  const Offsets cursor{head - 1};
  as_owner(session->progress).replayed = &cursor;
  as_owner(session->progress).sent = offset_vector_at(cursor);
  ReplayMemory memory;
  int turns = 0;
  for (std::size_t next = 0; next == 0 && turns < 1000; ++turns) {
    dispatcher.begin_replay(1, /*is_shared=*/false);
    next = dispatcher.deliver_replayed(events, 0, 0, cursor, memory);
    dispatcher.charge_tenants();
    dispatcher.sweep();
  }
  EXPECT_THAT(turns, testing::AllOf(testing::Gt(10), testing::Lt(100)));
  EXPECT_THAT(clients.read(kClient), ElementsAre("event 101 to 1:7"));
  as_owner(session->progress).replayed = nullptr;
}

using LongFrames = DeliveryFixture;

TEST_F(LongFrames, AnEventWithMoreRecipientsThanAFrameHoldsIsWrittenInParts) {
  const SessionRef session = add_session("s");
  for (std::size_t count = 0; count * kMaxVarintBytes <= wire::kMaxClientFrameBytes; ++count)
    add_filter(*session, INT64_MAX - count, "x = 1");
  publish(1);
  std::ignore = deliver_live();  // The turn may well run out of time after this one event.
  Bytes written = clients.output(kClient).view();
  ASSERT_GT(written.size(), wire::kMaxClientFrameBytes);
  for (Bytes frame; !written.empty();)
    ASSERT_EQ(wire::split_frame(written, frame, wire::kMaxClientFrameBytes), wire::Split::frame);
}

}  // namespace
}  // namespace weir
