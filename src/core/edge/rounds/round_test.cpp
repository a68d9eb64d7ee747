#include "core/edge/rounds/round.h"

#include "core/edge/sessions/metrics.h"
#include "core/edge/sessions/settings.h"
#include "tests/support/edge_fixtures.h"

namespace weir {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

using Phase = FilterTable::Phase;

/// Cuts every job into as many parts as it can, and runs them backwards, when the job is waited for.
struct BackwardWorkers final : Workers {
  struct LateJob final : Job {
    bool is_done() const override { return !run; }
    void wait() override {
      if (run) std::exchange(run, nullptr)();
    }
    std::function<void()> run;
  };

  std::size_t count() const override { return 5; }
  Duration least_part() const override { return least; }
  Worker own_thread() const override { return {}; }
  std::unique_ptr<Job> start(Priority, std::size_t parts, Task task) override {
    most_parts = std::max(most_parts, parts);
    ++jobs;
    auto job = std::make_unique<LateJob>();
    job->run = [=, this] {
      for (std::size_t part = parts; part-- > 0;) task(part, {part % count()});
    };
    return job;
  }

  Duration least = 1ns;
  std::size_t most_parts = 0, jobs = 0;
};

struct RoundTest : SessionsFixture {
  void add_filter(Session& session, wire::SubscriptionId id, std::string_view selector, Phase phase = Phase::steady) {
    add_indexed(dispatcher.filters(), session, id, selector, phase);
  }

  /// The events are numbered from 1. Their publishers and shapes change now and then.
  static flow::EventWriter events_with(const std::vector<std::int64_t>& values) {
    flow::EventWriter writer;
    wire::Dictionary dictionary;
    for (Offset number = 0; const std::int64_t x : values) {
      Event event;
      event.set("x", x);
      if (++number % 7 == 0) event.set("y", x);
      const std::string bytes(event.bytes());
      const wire::Publication publication{x % 5 == 4 ? "other" : "publisher", number, bytes};
      writer.add({number, publication, dictionary.of(publication)});
    }
    return writer;
  }
  bool deliver(const std::vector<std::int64_t>& values) {
    const flow::EventWriter events = events_with(values);
    dispatcher.gather_live({.to = values.size(), .events = events.view(), .count = events.count()});
    return dispatcher.run_round();
  }

  BackwardWorkers workers;
  Context on_workers{.workers = workers};
  summary::SwitchingSummary summary{make_summary("exact")};
  Dispatcher dispatcher{on_workers, clients, summary};
  const SessionRef session = add_session("s");
};

TEST_F(RoundTest, AClientGetsTheSameBytesHoweverTheRoundIsCut) {
  constexpr std::uint32_t kConnections = 9;
  for (std::uint32_t n = 0; n < 60; ++n) {
    Session& next = *add_session(fmt::format("s{}", n), {ConnectionId{10 + n % kConnections}, 100 - n});
    for (int id = 0; id < 3; ++id) add_filter(next, -id, fmt::format("x BETWEEN {} AND {}", n + id, n + 20));
  }
  std::vector<std::int64_t> values;
  for (int n = 0; n < 500; ++n) values.push_back(n * 37 % 100);
  const auto bytes_sent = [&](Duration least_part) {
    workers.least = least_part;
    EXPECT_TRUE(deliver(values));
    std::vector<std::string> all;
    for (std::uint32_t n = 0; n < kConnections; ++n) {
      all.emplace_back(clients.output(ConnectionId{10 + n}).view());
      EXPECT_GT(clients.read(ConnectionId{10 + n}).size(), 300u);
    }
    return all;
  };
  const std::vector<std::string> uncut = bytes_sent(1s);
  ASSERT_EQ(workers.most_parts, 0u);
  EXPECT_EQ(bytes_sent(2us), uncut) << "the workers only match";
  EXPECT_GT(workers.most_parts, 4u);
  EXPECT_EQ(workers.jobs, 1u);
  EXPECT_EQ(bytes_sent(1ns), uncut) << "they encode too";
  EXPECT_EQ(workers.jobs, 3u);
}

/// The expected bytes come from one connection's own events, so they also show that nothing of other events is in them.
TEST_F(RoundTest, FramesAreThoseOfAPlainEncoderForNamesShapesChannelsAndIdsOfEveryLength) {
  constexpr std::uint32_t kConnections = 5;
  std::mt19937_64 random(1);
  const auto of_any_length = [&](int bits) { return random() >> (64 - 1 - random() % bits); };
  std::array<std::map<wire::Channel, std::map<wire::SubscriptionId, int>>, kConnections> bounds;
  for (std::uint32_t n = 0; n < 150; ++n) {
    const std::uint32_t client = n % kConnections;
    const wire::Channel channel = of_any_length(32) | 1;
    if (bounds[client].contains(channel)) continue;
    Session& next = *add_session(fmt::format("s{}", n), {ConnectionId{10 + client}, channel});
    next.connection->wants_sources = client == 0;
    for (int count = n == 7 ? 300 : 3; count > 0; --count)
      bounds[client][channel][unzigzag(of_any_length(64))] = 5 + 10 * client + random() % 200;
    for (const auto& [id, bound] : bounds[client][channel]) add_filter(next, id, fmt::format("x > {}", bound));
  }

  struct Expected {
    Buffer frames;
    std::size_t frame = 0;
    std::string publisher, shape;
    std::uint64_t number = 0;
  };
  std::array<Expected, kConnections> expected;
  flow::EventWriter events;
  wire::Dictionary dictionary;
  for (Offset at = 1; at <= 1000; ++at) {
    const std::int64_t x = of_any_length(8);
    const std::string name(std::array{1, 12, 24, 200}[random() % 4], 'p');
    Event event;
    event.set("x", x).set(std::string(std::array{1, 1, 90, 250}[random() % 4], random() % 2 ? 'a' : 'b'), x);
    std::string source;
    const std::string bytes(event.bytes());
    const wire::Publication publication{wire::Source::write(source, name, at / 9), (at % 2 << 60) + at, bytes};
    events.add({at, publication, dictionary.of(publication)});
    for (std::uint32_t client = 0; client < kConnections; ++client) {
      Buffer recipients;
      for (const auto& [channel, of_a_session] : bounds[client]) {
        std::vector<wire::SubscriptionId> ids;
        for (const auto& [id, bound] : of_a_session)
          if (x > bound) ids.push_back(id);
        if (ids.empty()) continue;
        recipients.append_varint(channel);
        encode(recipients, ids);
      }
      if (recipients.empty()) continue;
      auto& [out, frame, publisher, shape, number] = expected[client];
      if (out.empty() || out.size() - frame >= 32 << 10) {
        if (!out.empty()) wire::end_frame(out, frame, wire::ClientType::deliveries);
        frame = wire::begin_frame(out, wire::ClientType::deliveries);
        publisher = shape = "";
      }
      auto sent = wire::SplitPublication::of(publication, dictionary.last().shape_bytes);
      if (client != 0) sent.publisher = name;
      out.commit_to(wire::store_delta(out.room(wire::DeltaEncoder::most_bytes(publication)), sent,
                                      std::exchange(publisher, sent.publisher) != sent.publisher,
                                      std::exchange(shape, sent.shape) != sent.shape,
                                      std::exchange(number, sent.number)));
      out.append(recipients.view());
      out.append_varint(0);
    }
  }
  dispatcher.gather_live({.to = 1000, .events = events.view(), .count = events.count()});
  ASSERT_TRUE(dispatcher.run_round());
  for (std::uint32_t client = 0; client < kConnections; ++client) {
    wire::end_frame(expected[client].frames, expected[client].frame, wire::ClientType::deliveries);
    EXPECT_TRUE(clients.output(ConnectionId{10 + client}).view() == expected[client].frames.view()) << client;
  }
}

TEST_F(RoundTest, WhatARoundHoldsForABatchThatHasBeenAcknowledgedIsSentInOrder) {
  add_filter(*session, 7, "x > 0", Phase::leaving);
  add_filter(*session, 7, "x > 5", Phase::entering);
  EXPECT_TRUE(deliver({9, 3, 9}));
  EXPECT_THAT(clients.read(kClient), ElementsAre("event 1 to 1:7", "event 3 to 1:7"));
  EXPECT_FALSE(session->is_holding());
}

TEST_F(RoundTest, RecipientsAreListedByChannelAndIdHoweverManyThereAre) {
  std::vector<std::pair<Session*, int>> filters;
  std::string of_all = "event 1 to", of_a_few = "event 2 to";
  for (wire::Channel channel = 1; channel < 400; channel += 7) {
    Session* const next = add_session(fmt::format("s{}", channel), {kOtherClient, channel}).get();
    for (int id = -2; id <= 200; id += 101) filters.emplace_back(next, id);
    of_all += fmt::format(" {}:-2,99,200", channel);
    if (channel % 10 == 0) of_a_few += fmt::format(" {}:-2,99,200", channel);
  }
  std::ranges::shuffle(filters, std::mt19937(1));
  for (const auto& [owner, id] : filters) add_filter(*owner, id, owner->channel % 10 == 0 ? "x > 0" : "x > 1");
  EXPECT_TRUE(deliver({2, 1}));
  EXPECT_THAT(clients.read(kOtherClient), ElementsAre(of_all, of_a_few));
}

TEST_F(RoundTest, ALeaveFitsInTheRoomOfAnEventThatIsOnlyItsKey) {
  using Kind = wire::Source::Kind;
  Session& screen = *add_session("screen", {kOtherClient, UINT32_MAX});
  screen.connection->wants_sources = true;
  add_filter(screen, INT64_MIN, "x IS NOT NULL");
  dispatcher.writer().divert(screen).set_leaves(INT64_MIN, true);
  for (const std::size_t length : {0, 1, 8, 127, 128, 1000}) {
    for (const Offset count : {1, 201}) {  // A leave alone, and then leaves and values in turn.
      Event event;
      const std::string text(length, 'k'), name(std::clamp<std::size_t>(length, 1, wire::kMaxNameBytes), 'p');
      const std::string bytes(event.set("x", std::string_view(text)).bytes());
      flow::EventWriter events;
      wire::Dictionary dictionary;
      for (Offset at = 1; at <= count; ++at) {
        std::string source;
        wire::Source::write(source, name, 1, at % 2 ? Kind::replaced : Kind::value, Bytes("\0", 1));
        const wire::Publication publication{source, (1ull << 63) + at, bytes};
        events.add({at, publication, dictionary.of(publication)});
      }
      dispatcher.gather_live({.to = count, .events = events.view(), .count = events.count()});
      ASSERT_TRUE(dispatcher.run_round());
      std::size_t leaves = 0;
      for (Bytes frame, rest = clients.output(kOtherClient).view();
           wire::split_frame(rest, frame, rest.size()) == wire::Split::frame;)
        wire::dispatch<wire::Left>(frame, [&](const wire::Left& left) { leaves += left.key == bytes; });
      EXPECT_EQ(leaves, count / 2 + 1);
      EXPECT_EQ(clients.read(kOtherClient).size(), count);
    }
  }
}

TEST_F(RoundTest, ReplacedValuesAreMatchedOnlyWhileSomebodyMayBeToldOfLeaves) {
  using Kind = wire::Source::Kind;
  std::uint64_t number = 0;
  const auto matched_in_update = [&](std::int64_t from, std::int64_t to) {
    ++number;
    flow::EventWriter events;
    wire::Dictionary dictionary;
    for (const auto& [kind, x] : {std::pair(Kind::value, to), {Kind::replaced, from}}) {
      std::string source;
      const std::string event(Event().set("x", x).bytes());
      const wire::Publication publication{wire::Source::write(source, "feed", 1, kind, Bytes("\0", 1)), number, event};
      events.add({1, publication, dictionary.of(publication)});
    }
    const std::uint64_t before = on_workers.telemetry.counters[metric::events_pulled];
    dispatcher.gather_live({.to = 1, .events = events.view(), .count = events.count()});
    EXPECT_TRUE(dispatcher.run_round());
    return on_workers.telemetry.counters[metric::events_pulled] - before;
  };
  session->connection->wants_sources = true;
  add_filter(*session, 7, "x < 5");
  EXPECT_EQ(matched_in_update(1, 9), 1u);
  EXPECT_THAT(clients.read(kClient), testing::IsEmpty());

  dispatcher.writer().divert(*session).set_leaves(7, true);
  EXPECT_EQ(matched_in_update(1, 2), 2u);
  EXPECT_THAT(clients.read(kClient), ElementsAre("event 2 to 1:7"));
  EXPECT_EQ(matched_in_update(1, 9), 2u);
  EXPECT_THAT(clients.read(kClient), ElementsAre("unknown frame")) << "the leave";

  session->diversion()->set_leaves(7, false);
  dispatcher.writer().release(*session);
  EXPECT_EQ(matched_in_update(1, 9), 1u);
}

TEST_F(RoundTest, SlicesLeaveOutDuplicatesAndPassOverEmptyBatches) {
  add_filter(*session, 7, "x = 0");
  const flow::EventWriter events = events_with(std::vector<std::int64_t>(300));
  for (const Offset from : {298, 300, 299}) {
    dispatcher.gather_live({});
    dispatcher.gather_live({.from = from, .to = 300, .events = events.view(), .count = events.count()});
  }
  EXPECT_TRUE(dispatcher.run_round());
  EXPECT_THAT(clients.read(kClient), ElementsAre("event 299 to 1:7", "event 300 to 1:7", "event 300 to 1:7"));
}

TEST_F(RoundTest, AnEventIsWrittenOnceForTheSessionsAroundOneThatHolds) {
  add_filter(*session, 7, "x > 0");
  Session& changing = *add_session("changing", {kClient, 2});
  as_owner(changing.batch_size) = 1;
  add_filter(changing, 8, "x > 0", Phase::entering);
  add_filter(*add_session("beside", {kClient, 3}), 9, "x > 0");
  EXPECT_TRUE(deliver({1}));
  EXPECT_THAT(clients.read(kClient), ElementsAre("event 1 to 1:7 3:9"));
}

TEST_F(RoundTest, AFilterThatIsStillQueuedForTheIndexMatchesInTheNextRound) {
  FilterTable& filters = dispatcher.filters();
  CompiledFilter compiled = compiled_for(nullptr, "x > 0");
  filters.set_phase(filters.add(*session, 7, compiled), Phase::steady);
  EXPECT_TRUE(deliver({1}));
  EXPECT_THAT(clients.read(kClient), ElementsAre("event 1 to 1:7"));
}

TEST_F(RoundTest, ASessionThatBeginsToHoldInOneSliceHoldsInTheLaterOnes) {
  as_owner(session->batch_size) = 1;
  add_filter(*session, 7, "x > 0", Phase::leaving);
  add_filter(*session, 7, "x > 5", Phase::entering);
  add_filter(*session, 8, "x = -1");
  add_filter(*add_session("beside", {kClient, 2}), 1, "x = -1");
  EXPECT_TRUE(deliver({9, 3, -1, 9}));
  EXPECT_THAT(clients.read(kClient), ElementsAre("event 1 to 1:7", "event 3 to 2:1"));
  as_owner(session->batch_size) = 0;
  dispatcher.writer().release(*session);
  EXPECT_THAT(clients.read(kClient), ElementsAre("event 3 to 1:8", "event 4 to 1:7"));
}

TEST_F(RoundTest, NoEventIsDeliveredAfterOneThatThereWasNoTimeFor) {
  on_workers.settings[setting::matching_per_turn] = 100us;
  add_filter(*session, 7, "x = 1");
  Session& heavy = *add_session("heavy", {kOtherClient, 1});
  for (int id = 0; id < 5000; ++id) add_filter(heavy, id, "x = 2");
  std::vector<std::int64_t> values(100, 1);
  values[2] = 2;
  EXPECT_FALSE(deliver(values));
  EXPECT_THAT(clients.read(kClient), ElementsAre("event 1 to 1:7", "event 2 to 1:7"));
}

TEST_F(RoundTest, ASessionWhoseLongSearchIsLeftOutGetsNothingOfLaterSlices) {
  on_workers.settings[setting::matching_per_turn] = 4ms;
  std::string patterns = "s LIKE '%a_b%'";
  for (int n = 0; n < 100; ++n) patterns += fmt::format(" OR s LIKE '%a_{}%'", n);
  add_filter(*session, 7, patterns);
  add_filter(*session, 8, "x = 1");
  add_filter(*add_session("beside", {kClient, 2}), 1, "x = 1");
  flow::EventWriter events;
  wire::Dictionary dictionary;
  for (const Event& event : {Event().set("s", std::string(50'000, 'a')), Event().set("x", 1)}) {
    const std::string bytes(event.bytes());
    const wire::Publication publication{"publisher", events.count() + 1, bytes};
    events.add({publication.number, publication, dictionary.of(publication)});
  }
  dispatcher.gather_live({.to = 2, .events = events.view(), .count = 2});
  EXPECT_TRUE(dispatcher.run_round());
  EXPECT_THAT(dispatcher.overflows().take(), ElementsAre(session));
  EXPECT_THAT(clients.read(kClient), ElementsAre("event 2 to 2:1"));
}

TEST_F(RoundTest, ARoundThatPausesForACostlyTenantGoesOnAtTheNextEventAmongDuplicates) {
  on_workers.settings[setting::matching_per_turn] = 8ms;
  Session& heavy = *add_session("heavy", {kOtherClient, 1});
  for (Session* owner : {session.get(), &heavy}) {
    owner->account = &on_workers.tenants.accounts[owner->name];
    owner->account->tenant.quotas = kDefaultQuotas;
  }
  add_filter(*session, 7, "x >= 0");
  for (int id = 0; id < 3000; ++id) add_filter(heavy, id, "x = 1");
  std::vector<std::int64_t> values(120);
  std::fill(values.begin() + 60, values.end(), 1);
  std::vector<std::string> expected;
  for (Offset from = 0; from < values.size(); from += 10) {
    const flow::EventWriter events = events_with({values.begin(), values.begin() + from + 10});
    dispatcher.gather_live({.from = from, .to = from + 10, .events = events.view(), .count = events.count()});
  }
  for (Offset number = 1; number <= values.size(); ++number) expected.push_back(fmt::format("event {} to 1:7", number));
  EXPECT_TRUE(dispatcher.run_round());
  EXPECT_THAT(dispatcher.overflows().take_tenants(), ElementsAre(heavy.account));
  EXPECT_EQ(clients.read(kClient), expected);
  session->account = heavy.account = nullptr;
}

TEST_F(RoundTest, OnlyTheConnectionThatWouldTakeTheMostIsCutShort) {
  on_workers.settings[setting::edge_backlog_bytes] = 8 * 2000;
  add_filter(*session, 7, "x >= 0");
  add_filter(*add_session("light", {kOtherClient, 1}), 1, "x = 1");
  std::vector<std::int64_t> values(1000);
  values.back() = 1;
  EXPECT_TRUE(deliver(values));
  EXPECT_THAT(dispatcher.overflows().take(), ElementsAre(session));
  EXPECT_LT(clients.output(kClient).size(), 2100u);
  EXPECT_THAT(clients.read(kOtherClient), ElementsAre("event 1000 to 1:1"));
}

TEST_F(RoundTest, ALoneConnectionHasAllOfARoundsBytesHoweverManyWorkersEncode) {
  on_workers.settings[setting::edge_backlog_bytes] = 8 * 4000;
  add_filter(*session, 7, "x >= 0");
  EXPECT_TRUE(deliver(std::vector<std::int64_t>(100)));
  ASSERT_EQ(workers.jobs, 2u);
  ASSERT_GT(clients.output(kClient).size(), 1100u);
  EXPECT_THAT(dispatcher.overflows().take(), IsEmpty());
}

TEST_F(RoundTest, AReplayOnSeveralWorkersKeepsItsOrderAndItsLimitOnBytes) {
  on_workers.settings[setting::edge_backlog_bytes] = 8 * 2000;
  add_filter(*session, 7, "x >= 0");
  const Offsets cursor{0};
  as_owner(session->progress).replayed = &cursor;
  as_owner(session->progress).sent = offset_vector_at({10});
  flow::EventList events;
  events.add({.to = 200, .events = events_with(std::vector<std::int64_t>(200)).view()});
  ReplayMemory memory;
  std::vector<std::string> got, expected;
  for (std::size_t next = 0; next < events.size(); dispatcher.charge_tenants()) {
    dispatcher.begin_replay(1, /*is_shared=*/false);
    next = dispatcher.deliver_replayed(events, next, 0, cursor, memory);
    ASSERT_THAT(dispatcher.overflows().take(), IsEmpty());
    ASSERT_LT(clients.output(kClient).size(), 700u);
    std::ranges::copy(clients.read(kClient), std::back_inserter(got));
  }
  for (int number = 11; number <= 200; ++number) expected.push_back(fmt::format("event {} to 1:7", number));
  EXPECT_EQ(got, expected);
  EXPECT_GT(workers.most_parts, 5u);
  as_owner(session->progress).replayed = nullptr;
}

}  // namespace
}  // namespace weir
