// A simulated broker indexes entries in no time, so only these tests cover what happens while entries are deferred.

#include "core/flow/parent.h"

#include <gmock/gmock.h>

#include "core/flow/metrics.h"
#include "core/transit/relay/relay_replays.h"
#include "tests/support/test_broker.h"

namespace weir {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class DeferredEntries : public testing::Test, protected TestBroker, protected Parent {
 protected:
  static constexpr flow::Id kLiveFlow = 100, kRelayReplay = 101;

  DeferredEntries() : Parent(context, peers) {
    Buffer changes;
    flow::write_put(changes, 0, Term{});
    receive(self, flow::Entries{kLiveFlow, changes.view()});
  }

  Downstream& downstream() override { return children; }
  void on(Link, const flow::Attach&) override {}
  void on(Child&, const flow::Fence& fence) override { fences.push_back(fence.number); }
  void on(Child&, const flow::LowWatermarks&) override {}
  bool gets_every_event(const Child&) const override { return is_unfiltered; }

  /// Answers as the stream's primary would, with one event at the end of the range.
  void answer_fetches() {
    read_sent<flow::Attach>([&](const flow::Attach& fetch) {
      const Event event = Event().set("room", "lab");
      const wire::Publication publication{"feed", 1, event.bytes()};
      flow::EventWriter events;
      events.add({fetch.until, publication, wire::Dictionary().of(publication)});
      flows.receive(self, flow::Batch{fetch.flow, 0, fetch.from, fetch.until, 0, false, events.view()});
    });
  }

  Downstream children{context, peers, nullptr};
  Child& child = children.add(std::make_unique<Child>(), self, kLiveFlow);
  std::vector<flow::FenceNumber> fences;
  bool is_unfiltered = false;
};

TEST_F(DeferredEntries, HoldBackTheFenceOfAChildThatIsFiltered) {
  receive(self, flow::Fence{kLiveFlow, 1});
  EXPECT_THAT(fences, IsEmpty());
  handle_deferred();
  EXPECT_THAT(fences, ElementsAre(1));
}

TEST_F(DeferredEntries, AreOvertakenByTheFenceOfAChildThatGetsEveryEvent) {
  is_unfiltered = true;
  receive(self, flow::Fence{kLiveFlow, 1});
  EXPECT_THAT(fences, ElementsAre(1));
  EXPECT_FALSE(child.has_handled(child.overtaken_until));
  handle_deferred();
  EXPECT_TRUE(child.has_handled(child.overtaken_until));
}

TEST_F(DeferredEntries, GiveWayToEventsOnlyForAsLongAsABurstLasts) {
  Buffer drop;
  flow::write_drop(drop, 0);
  const std::string kilobyte(1000, drop.view().front());
  const auto frames_handled_in_a_turn = [&] {
    Child* const filtered = &child;
    const Event event = Event().set("room", "lab");
    const wire::Publication publication{"feed", 1, event.bytes()};
    flow::EventWriter events;
    events.add({1, publication, wire::Dictionary().of(publication)});
    const flow::Batch batch{.to = 1, .events = events.view(), .count = 1};
    children.offer({&batch, 1}, {&filtered, 1});
    handle_deferred();
    return std::exchange(fences, {}).size();
  };
  receive(self, flow::Entries{kLiveFlow, drop.view()});
  frames_handled_in_a_turn();
  for (flow::FenceNumber fence = 1; fence <= 200; ++fence) {
    receive(self, flow::Entries{kLiveFlow, kilobyte});
    receive(self, flow::Fence{kLiveFlow, fence});
  }
  fences.clear();
  EXPECT_LT(frames_handled_in_a_turn(), 5);
  context.clock.now += 2 * context.settings[setting::heartbeat];
  EXPECT_GT(frames_handled_in_a_turn(), 30);
}

TEST_F(DeferredEntries, AreIndexedBeyondTheBudgetOnlyOnceTheyFillTheChildsShareOfMemory) {
  context.settings[setting::link_backlog_bytes] = 64 * setting::kKiB;
  context.settings[setting::memory_limit] = 5 * setting::kMiB;
  Buffer drop;
  flow::write_drop(drop, 0);
  const std::string kilobyte(1000, drop.view().front());
  const auto send = [&](int kilobytes) {
    for (; kilobytes > 0; --kilobytes) receive(self, flow::Entries{kLiveFlow, kilobyte});
  };
  send(900);
  handle_deferred();
  EXPECT_GT(child.deferred.size(), 850'000);
  send(900);
  handle_deferred();
  EXPECT_NEAR(child.deferred.size(), setting::kMiB, 2000);
}

TEST_F(DeferredEntries, HoldBackARelayReplayThatMayNeedThem) {
  placements.learn(LogId{0}, {.revision = 1, .primary = context.cluster.self});
  RelayReplays relay_replays(flows, children);
  relay_replays.on(self, {kRelayReplay, kLiveFlow, 1, 0, 10, 20});
  const auto run = [&] {
    relay_replays.work();
    answer_fetches();
    relay_replays.work();
  };
  run();
  handle_deferred();
  run();
  EXPECT_EQ(context.telemetry.counters[metric::replay_events_sent], 1u);
}

}  // namespace
}  // namespace weir
