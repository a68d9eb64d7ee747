#include "core/transit/relay/relay.h"

#include <gmock/gmock.h>

#include "tests/support/test_broker.h"

namespace weir {
namespace {

using Range = std::pair<Offset, Offset>;

class RelayTest : public testing::Test, protected TestBroker {
 protected:
  static constexpr flow::Id kChild = 100;

  RelayTest() {
    placements.learn(LogId{0}, {.revision = 1, .primary = context.cluster.self});
    relay.on(self, flow::Attach{kChild, 1});
  }

  void carry(std::vector<flow::Stream> streams) { relay.receive(self, flow::Streams{kChild, streams}); }
  void take_turn() {
    context.clock.now += 10ms;
    relay.work();
  }

  /// Answers as the primary would, on the relay's latest flow, with a marker that passes every fence.
  void place_marker_at(Offset offset) {
    flows.receive(self, flow::Batch{.flow = flows.last_flow, .from = offset, .to = offset, .marker = 1000});
  }

  std::vector<Range> ranges_sent() {
    std::vector<Range> ranges;
    read_sent<flow::Batch>([&](const flow::Batch& batch) { ranges.emplace_back(batch.from, batch.to); });
    return ranges;
  }

  Relay relay{flows, 1};
};

/// Found by the simulator. Whatever was published between the two markers never came to this relay.
TEST_F(RelayTest, SendsNoRangeForTheTimeWhenItHadDroppedAStream) {
  carry({0});
  relay.receive(self, flow::Fence{kChild, 1});
  take_turn();
  place_marker_at(10);
  carry({});
  carry({0});
  take_turn();
  place_marker_at(20);
  context.clock.housekeeping = true;
  take_turn();
  EXPECT_THAT(ranges_sent(), testing::ElementsAre(Range{20, 20}));
}

TEST_F(RelayTest, SendsWhatItSelectsFromSeveralBatchesAsOneButNotAcrossALoss) {
  Buffer entry;
  flow::write_put(entry, 0, Filter::parse("odd = TRUE")->terms().front());
  take_turn();
  relay.receive(self, flow::Entries{kChild, entry.view()});
  carry({0});
  relay.receive(self, flow::Fence{kChild, 1});
  take_turn();
  place_marker_at(10);
  take_turn();
  ranges_sent();

  wire::Dictionary dictionary;
  for (Offset offset = 11; offset <= 18; ++offset) {
    const std::string event(Event().set("odd", offset % 2 == 1).bytes());
    const wire::Publication publication{"feed", offset, event};
    const bool lost = offset == 15;
    flow::EventWriter events;
    if (!lost) events.add({offset, publication, dictionary.of(publication)});
    flows.receive(self, flow::Batch{flows.last_flow, 0, offset - 1, offset, 1000, lost, events.view()});
  }
  take_turn();
  std::vector<std::tuple<Offset, Offset, std::uint32_t>> sent;
  read_sent<flow::Batch>(
      [&](const flow::Batch& batch) { sent.emplace_back(batch.from, batch.to, *count_events(batch)); });
  EXPECT_EQ(sent, (decltype(sent){{10, 14, 2}, {14, 15, 0}, {15, 18, 1}}));
}

TEST_F(RelayTest, WorksOffABacklogOverSeveralTurnsAndAnswersAFenceOnlyBehindIt) {
  Buffer entry;
  flow::write_put(entry, 0, Filter::parse("n = 0")->terms().front());
  take_turn();
  relay.receive(self, flow::Entries{kChild, entry.view()});
  carry({0});
  relay.receive(self, flow::Fence{kChild, 1});
  take_turn();
  const flow::FenceNumber first = relay.upstream().last_sent();
  flows.receive(self, flow::Batch{.flow = flows.last_flow, .from = 10, .to = 10, .marker = first});
  relay.receive(self, flow::Fence{kChild, 2});
  take_turn();
  ranges_sent();

  // The child wants none of these, so it is sent nothing but the fence's answer.
  const std::string event(Event().set("n", 1).set("text", std::string(60'000, 'x')).bytes());
  const Offset last = 30 + context.settings[setting::link_backlog_bytes] / event.size();
  for (Offset offset = 11; offset <= last; ++offset) {
    const wire::Publication publication{"feed", offset, event};
    flow::EventWriter events;
    events.add({offset, publication, wire::Dictionary().of(publication)});
    flows.receive(self,
                  flow::Batch{flows.last_flow, 0, offset - 1, offset, first + (offset == last), false, events.view()});
  }
  take_turn();
  std::vector<bool> pauses;
  read_sent<flow::Pause>([&](const flow::Pause& pause) { pauses.push_back(pause.is_paused); });
  EXPECT_EQ(pauses, std::vector{true});

  std::vector<Range> answers;
  int turns = 0;
  for (; answers.empty() && turns < 100; ++turns) {
    take_turn();
    answers = ranges_sent();
  }
  EXPECT_GT(turns, 10);
  EXPECT_THAT(answers, testing::ElementsAre(Range{10, last}));
}

}  // namespace
}  // namespace weir
