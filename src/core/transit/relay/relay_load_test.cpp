#include "core/transit/relay/relay_load.h"

#include <gmock/gmock.h>

namespace weir {
namespace {

using Move = RelayLoad::Move;
using testing::ElementsAre;
using testing::IsEmpty;

class RelayLoadTest : public testing::Test {
 protected:
  /// The streams cost so many milliseconds in each second.
  std::vector<Move> run(int seconds, std::vector<int> costs) {
    std::vector<Move> moves;
    for (; seconds > 0; --seconds) {
      for (flow::Stream stream = 0; stream < costs.size(); ++stream) load.charge(stream, costs[stream] * 1ms);
      now += 1s;
      std::ranges::copy(load.decide(now, carried), std::back_inserter(moves));
    }
    return moves;
  }

  Instant now;
  RelayLoad load{{.sample = 1s, .most_work = 240ms, .hold = 10s, .streams_in_lane = 4}, 4, now};
  std::vector<RelayLoad::Carried> carried{4, {.children = 20, .is_of_our_lane = true}};
};

TEST_F(RelayLoadTest, ShedsItsDearestStreamAndGivesItTimeToLeaveBeforeTheNext) {
  EXPECT_THAT(run(100, {60, 60, 60, 50}), IsEmpty());
  EXPECT_THAT(run(10, {150, 20, 300, 100}), ElementsAre(Move{2, true}));
  EXPECT_THAT(run(10, {150, 20, 0, 100}), ElementsAre(Move{0, true}));
}

TEST_F(RelayLoadTest, MovesNothingForABurst) {
  for (int round = 0; round < 5; ++round) {
    EXPECT_THAT(run(1, {200, 200, 200, 200}), IsEmpty());
    EXPECT_THAT(run(1, {50, 50, 50, 50}), IsEmpty());
  }
}

TEST_F(RelayLoadTest, SpreadsAStreamThatIsTooDearByItself) {
  carried = {{}, {.children = 20}, {}, {}};
  EXPECT_THAT(run(5, {0, 400}), ElementsAre(Move{1, true}));
}

TEST_F(RelayLoadTest, SendsAStreamBackOnlyAfterItHasBeenCheapForLong) {
  carried = {{}, {.children = 20}, {}, {}};
  EXPECT_THAT(run(100, {0, 40}), IsEmpty());
  EXPECT_THAT(run(8, {0, 10}), IsEmpty());
  EXPECT_THAT(run(1, {0, 40}), IsEmpty());
  EXPECT_THAT(run(12, {0, 10}), ElementsAre(Move{1, false}));
}

TEST_F(RelayLoadTest, SendsAFewChildrenAfterTheirSiblings) {
  carried[3].children = 1;
  EXPECT_THAT(run(12, {10, 10, 10, 10}), ElementsAre(Move{3, true}));
}

}  // namespace
}  // namespace weir
