#include "core/flow/stream_receiver.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "core/cluster/settings.h"
#include "tests/support/test_broker.h"

namespace weir {
namespace {

using testing::ElementsAre;
using Range = std::pair<Offset, Offset>;

class StreamReceiverTest : public testing::Test, protected TestBroker, BatchSink, Parents {
 protected:
  struct LiveFlow : ChildEnd {
    LiveFlow(FlowTable& flows, Link link) : ChildEnd(flows) { attach(link, 1, 0, 0, 0); }
    void on(const flow::Batch&) override {}
  };
  std::uint32_t tier_of(flow::Stream) const override { return 1; }
  const ChildEnd* relay_of(flow::Stream) const override { return &live_flow; }

  std::vector<Range> repairs_asked_for_within(Duration time) {
    context.clock.now += time;
    receiver.work();  // The first turn decides on a repair, and the second starts it.
    receiver.work();
    std::vector<Range> ranges;
    read_sent<flow::RelayReplay>([&](const flow::RelayReplay& asked) { ranges.emplace_back(asked.from, asked.until); });
    return ranges;
  }

  /// `previous` is the marker of that parent's batch before this one.
  void arrive(Range range, flow::FenceNumber marker, flow::FenceNumber previous) {
    receiver.on({.from = range.first, .to = range.second, .marker = marker}, previous);
  }
  void consume(const flow::Batch& batch) override { consumed.emplace_back(batch.from, batch.to); }
  bool is_full() const override { return consumed.size() >= room; }

  std::size_t room = SIZE_MAX;
  const std::unique_ptr<Summary> summary = make_summary("flood");
  LiveFlow live_flow{flows, self};
  StreamReceiver receiver{flows, 0, *summary, *this, *this};
  std::vector<Range> consumed;
};

TEST_F(StreamReceiverTest, TrimsWhatTwoParentsBothSend) {
  arrive({10, 20}, 1, 1);
  arrive({15, 30}, 1, 1);
  EXPECT_THAT(consumed, ElementsAre(Range{10, 20}, Range{20, 30}));
}

TEST_F(StreamReceiverTest, HoldsWhatAFullSinkCannotTakeAndDoesNotTakeThatForAGap) {
  room = 1;
  for (const Offset from : {10, 20, 30}) arrive({from, from + 10}, from, from);
  room = 2;
  EXPECT_THAT(repairs_asked_for_within(1s), ElementsAre());
  EXPECT_THAT(consumed, ElementsAre(Range{10, 20}, Range{20, 30}));
  EXPECT_EQ(receiver.passed(), 20u);
}

TEST_F(StreamReceiverTest, HoldsWhatFollowsAGapAndItsMarkerUntilTheGapIsFilled) {
  arrive({10, 20}, 1, 1);
  arrive({25, 30}, 2, 1);
  EXPECT_EQ(receiver.passed(), 1u);
  arrive({20, 25}, 1, 1);
  receiver.work();
  EXPECT_THAT(consumed, ElementsAre(Range{10, 20}, Range{20, 25}, Range{25, 30}));
  EXPECT_EQ(receiver.passed(), 2u);
}

TEST_F(StreamReceiverTest, DoesNotTrustAParentThatHasNotHeardOfAFenceThatAnotherHasPassed) {
  arrive({10, 20}, 2, 1);
  arrive({10, 30}, 1, 1);  // It may have left out an event at 25 that the filter behind fence 2 is owed.
  EXPECT_EQ(receiver.cursor(), 20u);
}

TEST_F(StreamReceiverTest, RepairsAllTheGapsThatItKnowsOfAtOnce) {
  arrive({10, 20}, 5, 4);
  for (Offset from = 20; from < 50; ++from) arrive({from, from + 1}, 4, 4);
  arrive({50, 51}, 5, 4);
  arrive({51, 60}, 5, 5);
  EXPECT_THAT(repairs_asked_for_within(1s), ElementsAre(Range{20, 51}));
}

/// Found by the simulator. On a long path the queue filled during every repair, and no fence ever passed again.
TEST_F(StreamReceiverTest, LetsMarkersThroughAfterARepairThoughItsQueueFilledMeanwhile) {
  context.settings[setting::link_backlog_bytes] = sizeof(flow::Batch);
  arrive({10, 20}, 1, 1);
  for (Offset from = 30; from < 90; from += 10) arrive({from, from + 10}, from, from);
  arrive({20, 30}, 1, 1);
  EXPECT_THAT(repairs_asked_for_within(1s), ElementsAre(Range{50, 90}));
  EXPECT_EQ(receiver.passed(), 40u);
  arrive({50, 90}, 40, 40);
  receiver.work();
  EXPECT_EQ(receiver.passed(), 80u);
}

/// Found by the simulator. The one batch that was waiting was moved on by each later one, ahead of every repair.
TEST_F(StreamReceiverTest, LetsAMarkerThroughAfterARepairThoughOneBatchFilledItsQueue) {
  context.settings[setting::link_backlog_bytes] = 100;
  const std::string events(200, 'x');
  arrive({10, 20}, 5, 4);
  receiver.on({.from = 20, .to = 30, .marker = 6, .events = events}, 4);
  EXPECT_THAT(repairs_asked_for_within(1s), ElementsAre(Range{20, 30}));
  arrive({30, 40}, 7, 6);
  arrive({20, 30}, 5, 5);
  receiver.work();
  EXPECT_EQ(receiver.passed(), 6u);
}

TEST_F(StreamReceiverTest, GivesTheParentThatIsAheadInFencesAMomentToFillTheGap) {
  arrive({10, 20}, 5, 4);
  arrive({10, 25}, 4, 4);
  EXPECT_THAT(repairs_asked_for_within(1ms), ElementsAre());
  arrive({20, 25}, 5, 5);
  EXPECT_THAT(repairs_asked_for_within(1s), ElementsAre());
}

}  // namespace
}  // namespace weir
