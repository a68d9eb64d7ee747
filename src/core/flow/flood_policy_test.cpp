#include "core/flow/flood_policy.h"

#include <gtest/gtest.h>

namespace weir {
namespace {

class FloodPolicyTest : public testing::Test {
 protected:
  struct Load {
    double wanted = 0.1, pulled = 0.13;  ///< Shares of the feed, the second under a precise summary.
    std::uint64_t feed = 500'000, changes = 2000, updates = 0;
  };

  /// Returns for how many of the seconds it flooded.
  int run(int seconds, Load load) {
    int flooded = 0;
    for (int second = 0; second < seconds; ++second) {
      const std::uint64_t pulled = floods ? load.feed : load.feed * load.pulled;
      totals.feed += load.feed;
      totals.pulled += pulled;
      totals.pulled_bytes += 60 * pulled;
      totals.wanted += load.feed * load.wanted;
      totals.added += load.changes;
      totals.removed += load.changes;
      totals.updates += floods ? 0 : load.updates;
      now += 1s;
      floods = policy.decide(now, totals, situation);
      flooded += floods;
    }
    return flooded;
  }

  FloodPolicy policy{{.sample = 1s, .sample_events = 4000, .agreement = 3s}};
  FloodPolicy::Situation situation{.members = 25'000, .siblings = 27, .share_between_sites = 0.02};
  FloodPolicy::Totals totals;
  Instant now;
  bool floods = false;
};

TEST_F(FloodPolicyTest, FloodsWhileMostOfTheFeedIsWanted) {
  EXPECT_EQ(run(10, {.wanted = 0.85, .pulled = 0.9}), 10);
  EXPECT_EQ(run(10, {}), 2);
}

TEST_F(FloodPolicyTest, KeepsASummaryThatHasPaidWhenItIsSentEverythingForAMoment) {
  for (const std::size_t siblings : {27, 3}) {
    situation.siblings = siblings;
    EXPECT_EQ(run(5, {.changes = 100}) + run(2, {.pulled = 1}) + run(5, {.changes = 100}), 0);
  }
  EXPECT_EQ(run(10, {.wanted = 0.85, .pulled = 0.9}), 8);
}

TEST_F(FloodPolicyTest, FloodsOnlyWhileThatIsGrantedEvenIfItIsBehind) {
  const Load dear{.changes = 100'000};
  run(10, dear);
  situation.is_behind = true;
  situation.may_flood = false;
  EXPECT_EQ(run(10, dear), 0);
  situation.may_flood = true;
  EXPECT_EQ(run(10, dear), 8);
}

TEST_F(FloodPolicyTest, FloodsWhenUpkeepCostsMoreThanItSaves) { EXPECT_EQ(run(10, {.changes = 100'000}), 8); }

TEST_F(FloodPolicyTest, IsNotMovedEitherWayByAFewOddSamples) {
  for (int round = 0; round < 5; ++round) EXPECT_EQ(run(2, {.changes = 100'000}) + run(1, {}), 0);
  run(10, {.changes = 100'000});
  for (int round = 0; round < 5; ++round) EXPECT_EQ(run(2, {.changes = 0}) + run(1, {.changes = 100'000}), 3);
}

TEST_F(FloodPolicyTest, BuildsNoSummaryWhileItIsBehind) {
  run(10, {.changes = 100'000});
  situation.is_behind = true;
  EXPECT_EQ(run(60, {.changes = 0}), 60);
  situation.is_behind = false;
  EXPECT_EQ(run(10, {.changes = 0}), 2);
}

TEST_F(FloodPolicyTest, StaysAsItIsBetweenTheTwoThresholds) {
  const Load between{.wanted = 0.48, .pulled = 0.6};
  EXPECT_EQ(run(60, between), 0);
  run(3, {.wanted = 1, .pulled = 1});
  EXPECT_EQ(run(60, between), 60);
}

TEST_F(FloodPolicyTest, TriesASummaryThatKeepsNothingBackEverMoreRarely) {
  const Load hopeless{.wanted = 0.1, .pulled = 1};
  EXPECT_LT(run(20, hopeless), 19);
  run(600, hopeless);
  EXPECT_GE(run(1000, hopeless), 997);
}

TEST_F(FloodPolicyTest, IsNotMisledByAQuietFeedOrByASummaryThatIsStillOnItsWay) {
  run(2, {});
  EXPECT_EQ(run(60, {.feed = 100}), 0);
  situation.is_settled = false;
  EXPECT_EQ(run(10, {.pulled = 1}), 0);
}

TEST_F(FloodPolicyTest, WithNoEventsToJudgeByOnlyOneOfAFewSiblingsFloods) {
  EXPECT_EQ(run(10, {.feed = 0}), 0);
  situation.siblings = 3;
  EXPECT_EQ(run(10, {.feed = 0}), 10);
  EXPECT_EQ(run(10, {.wanted = 0.01, .pulled = 0.02, .changes = 100}), 3);
}

TEST_F(FloodPolicyTest, ARelayKeepsBoxesThatKeepMuchBackUnlessTheyKeepChanging) {
  situation = {.members = 170'000, .siblings = 4, .is_relay = true};
  EXPECT_EQ(run(20, {.wanted = 0.45, .pulled = 0.5, .changes = 50'000}), 20);
  EXPECT_EQ(run(20, {.wanted = 0.17, .pulled = 0.18, .changes = 50'000, .updates = 200}), 2);
  EXPECT_EQ(run(5, {.wanted = 0.17, .pulled = 0.18, .changes = 2000, .updates = 50'000}), 0) << "a sweep";
  EXPECT_EQ(run(5, {.wanted = 0.17, .pulled = 0.18, .changes = 50'000, .updates = 50'000}), 3);
}

TEST_F(FloodPolicyTest, FloodsWhenThatIsRequiredAndEachTimeForTwiceAsLong) {
  situation.may_flood = false;
  for (const int seconds : {30, 60, 120}) {
    policy.require_flooding(now + 1s);
    EXPECT_EQ(run(seconds + 10, {}), seconds);
  }
}

TEST_F(FloodPolicyTest, NeverFloodsForNobody) {
  run(2, {.wanted = 1, .pulled = 1});
  situation.members = 0;
  EXPECT_EQ(run(5, {.wanted = 0, .pulled = 1}), 0);
}

}  // namespace
}  // namespace weir
