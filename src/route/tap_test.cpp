#include "route/tap.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "route/uplinks.h"

namespace weir {
namespace {

using testing::ElementsAre;
using Range = std::pair<Position, Position>;

/// Taking in batches needs no network and no directory; only repairing a gap would.
struct Nowhere : Network, Directory {
  ConnectionId dial(std::string_view) override { return {}; }
  Buffer& output(ConnectionId) override { return discarded; }
  std::size_t backlog(ConnectionId) const override { return 0; }
  std::size_t partial_bytes(ConnectionId) const override { return 0; }
  void pause_input(ConnectionId, bool) override {}
  void close(ConnectionId) override {}
  void get(std::string, Done) override {}
  void swap(std::string, Revision, std::string, Done) override {}
  void watch(std::string, std::function<void(const std::string&, const Value&)>) override {}
  Buffer discarded;
};

class TapTest : public testing::Test, Consumer {
 protected:
  /// `previous` is the marker of that parent's batch before this one.
  void arrive(Range range, flow::FenceNumber marker, flow::FenceNumber previous) {
    tap.on({.from = range.first, .to = range.second, .marker = marker}, previous);
  }
  void consume(const flow::Batch& batch) override { consumed.emplace_back(batch.from, batch.to); }

  Nowhere nowhere;
  Context context;
  Peers peers{context, nowhere};
  Placements placements{context, nowhere};
  Switchboard board{context, peers, placements};
  const std::unique_ptr<Summary> summary = make_summary("flood");
  Taps taps;
  Uplinks parents{board, *summary, taps};
  Tap tap{board, 0, *summary, parents, *this};
  std::vector<Range> consumed;
};

TEST_F(TapTest, TrimsWhatTwoParentsBothSend) {
  arrive({10, 20}, 1, 1);
  arrive({15, 30}, 1, 1);
  EXPECT_THAT(consumed, ElementsAre(Range{10, 20}, Range{20, 30}));
}

TEST_F(TapTest, HoldsWhatFollowsAGapAndItsMarkerUntilTheGapIsFilled) {
  arrive({10, 20}, 1, 1);
  arrive({25, 30}, 2, 1);
  EXPECT_EQ(tap.passed(), 1u);
  arrive({20, 25}, 1, 1);
  tap.work();
  EXPECT_THAT(consumed, ElementsAre(Range{10, 20}, Range{20, 25}, Range{25, 30}));
  EXPECT_EQ(tap.passed(), 2u);
}

TEST_F(TapTest, DoesNotTrustAParentThatHasNotHeardOfAFenceThatAnotherHasPassed) {
  arrive({10, 20}, 2, 1);
  arrive({10, 30}, 1, 1);  // It may have left out an event at 25 that the filter behind fence 2 is owed.
  EXPECT_EQ(tap.cursor(), 20u);
}

}  // namespace
}  // namespace weir
