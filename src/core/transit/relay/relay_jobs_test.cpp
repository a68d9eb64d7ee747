// What a relay does while the workers have its index, and about a child whose entries are too dear.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "core/cluster/settings.h"
#include "core/transit/relay/relay.h"
#include "tests/support/test_broker.h"

namespace weir {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Runs a job only when it is waited for, or when the test says so.
class HeldWorkers : public Workers, private WorkClock {
 public:
  std::size_t count() const override { return 2; }
  Duration least_part() const override { return 1ns; }
  Worker own_thread() const override { return {}; }
  std::unique_ptr<Job> start(Priority, std::size_t parts, Task task) override {
    held = [=, this] {
      for (std::size_t part = 0; part < parts; ++part) task(part, {1, this});
    };
    return std::make_unique<Held>(*this);
  }
  void run_job() {
    if (held) std::exchange(held, nullptr)();
  }

  std::function<void()> held;
  Duration between_readings{};  ///< Of the workers' clock.

 private:
  struct Held final : Job {
    explicit Held(HeldWorkers& workers) : workers(workers) {}
    ~Held() override { workers.held = nullptr; }
    bool is_done() const override { return !workers.held; }
    void wait() override { workers.run_job(); }
    HeldWorkers& workers;
  };

  Duration read() override { return worked_ += between_readings; }
  Duration worked_{};
};

class RelayJobs : public testing::Test, protected HeldWorkers, protected TestBroker {
 protected:
  static constexpr flow::Id kFirst = 100;

  RelayJobs() : TestBroker(this) { placements.learn(LogId{0}, {.revision = 1, .primary = context.cluster.self}); }

  void take_turn() {
    context.clock.now += 10ms;
    relay.work();
  }
  void finish_jobs() {
    for (take_turn(); held; take_turn()) run_job();
  }
  void send_entry(flow::Id child, Summary::EntryId id, std::string_view selector) {
    const Filter filter = *Filter::parse(selector);
    Buffer changes;
    flow::write_put(changes, id, SummaryEntry{filter.terms().front(), "", std::string(filter.remainder())});
    relay.receive(self, flow::Entries{child, changes.view()});
  }
  /// Each child wants the events whose n is 1.
  void attach_children(int count) {
    for (flow::Id child = kFirst; child < kFirst + count; ++child) {
      relay.on(self, flow::Attach{child, 1});
      send_entry(child, 0, "n = 1");
      relay.receive(self, flow::Streams{child, {0}});
      relay.receive(self, flow::Fence{child, 1});
    }
    finish_jobs();
    arrive({});
    finish_jobs();
    batches_sent();
  }
  /// One entry of the log, with an event for each n. Its marker passes every fence that the relay has sent.
  void arrive(const std::vector<std::int64_t>& values) {
    flow::EventWriter events;
    wire::Dictionary dictionary;
    for (const std::int64_t n : values) {
      const Event event = Event().set("n", n);
      const wire::Publication publication{"feed", ++published_, event.bytes()};
      events.add({offset_ + 1, publication, dictionary.of(publication)});
    }
    flows.receive(self, flow::Batch{flows.last_flow, 0, offset_, offset_ + 1, relay.upstream().last_sent(), false,
                                    events.view()});
    ++offset_;
  }
  /// The number of events and the marker of each.
  std::vector<std::pair<std::uint32_t, flow::FenceNumber>> batches_sent() {
    std::vector<std::pair<std::uint32_t, flow::FenceNumber>> sent;
    read_sent<flow::Batch>([&](const flow::Batch& batch) { sent.emplace_back(*count_events(batch), batch.marker); });
    return sent;
  }

  Relay relay{flows, 1};

 private:
  Offset offset_ = 10;
  std::uint64_t published_ = 0;
};

TEST_F(RelayJobs, KeepsEventsAndTheAnswersToFencesInOrderWhileTheWorkersMatch) {
  attach_children(1);
  relay.receive(self, flow::Fence{kFirst, 2});
  take_turn();
  arrive({1, 2, 1});
  take_turn();
  ASSERT_TRUE(held);
  arrive({1});
  send_entry(kFirst, 1, "n = 2");
  context.clock.housekeeping = true;
  take_turn();
  ASSERT_TRUE(held) << "the relay does not wait for the job";
  EXPECT_THAT(batches_sent(), IsEmpty());

  finish_jobs();
  EXPECT_THAT(batches_sent(), ElementsAre(std::pair(2, 2), std::pair(1, 2)));
}

TEST_F(RelayJobs, TakesABacklogInFewerJobsThanEventsThatComeOneByOne) {
  context.settings[setting::chunk_bytes] = 1 << 10;
  attach_children(1);
  constexpr int kBatches = 40;
  for (int batch = 0; batch < kBatches; ++batch) arrive(std::vector<std::int64_t>(400, 1));
  int jobs = 0;
  for (take_turn(); held; take_turn(), ++jobs) run_job();
  std::size_t events = 0;
  for (const auto& [count, marker] : batches_sent()) events += count;
  EXPECT_EQ(events, kBatches * 400);
  EXPECT_LT(jobs, kBatches * 2 / 3) << "each batch is more than a turn's worth";
}

TEST_F(RelayJobs, PassesAFenceOnOnlyOnceTheEntriesBeforeItAreIndexed) {
  attach_children(2);
  const flow::FenceNumber sent = relay.upstream().last_sent();
  for (const flow::Id child : {kFirst, kFirst + 1}) {
    send_entry(child, 1, "n = 2");
    relay.receive(self, flow::Fence{child, 2});
  }
  take_turn();
  ASSERT_TRUE(held);
  relay.receive(self, flow::Detach{kFirst + 1});
  take_turn();
  EXPECT_EQ(relay.upstream().last_sent(), sent);

  finish_jobs();
  EXPECT_EQ(relay.upstream().last_sent(), sent + 1);
  arrive({2, 3});
  finish_jobs();
  EXPECT_THAT(batches_sent(), ElementsAre(std::pair(1, 2)));
}

TEST_F(RelayJobs, HasOnlyTheChildFloodWhoseEntriesAreTooDear) {
  constexpr flow::Id kDear = kFirst + 2;
  attach_children(5);
  for (int id = 1; id < 2000; ++id) send_entry(kDear, id, fmt::format("n % {} = {}", 1000 + id, 999));
  finish_jobs();
  between_readings = 10us;  // The index reports about that much work between two.
  arrive(std::vector<std::int64_t>(500, 5));
  finish_jobs();
  context.clock.housekeeping = true;
  take_turn();
  std::vector<flow::Id> required, forbidden;
  read_sent<flow::FloodGrant>([&](const flow::FloodGrant& grant) {
    if (grant.is_required) required.push_back(grant.flow);
    if (!grant.is_required && !grant.is_granted) forbidden.push_back(grant.flow);
  });
  EXPECT_THAT(required, ElementsAre(kDear));
  EXPECT_THAT(forbidden, ElementsAre(kFirst, kFirst + 1, kFirst + 3, kFirst + 4));
}

}  // namespace
}  // namespace weir
