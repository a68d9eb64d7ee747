#include "core/flow/precision_policy.h"

#include <gtest/gtest.h>

namespace weir {
namespace {

class PrecisionPolicyTest : public testing::Test {
 protected:
  struct Load {
    double wanted = 0.1, pulled = 0.13;  ///< Shares of the feed, the second under a precise summary.
    std::uint64_t feed = 500'000, changes = 2000;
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
      now += 1s;
      precision = policy.decide(now, totals, situation);
      floods = precision == Precision::flood;
      flooded += floods;
    }
    return flooded;
  }

  PrecisionPolicy policy{{.sample = 1s, .sample_events = 4000, .least_flood = 3s}};
  PrecisionPolicy::Situation situation{.members = 25'000, .siblings = 27, .share_between_sites = 0.02};
  PrecisionPolicy::Totals totals;
  Instant now;
  Precision precision = Precision::merged;
  bool floods = false;
};

TEST_F(PrecisionPolicyTest, FloodsWhileMostOfTheFeedIsWanted) {
  EXPECT_EQ(run(10, {}), 0);
  EXPECT_EQ(run(10, {.wanted = 0.85, .pulled = 0.9}), 10);
  EXPECT_EQ(run(10, {}), 0);
}

TEST_F(PrecisionPolicyTest, FloodsWhenUpkeepCostsMoreThanItSaves) { EXPECT_EQ(run(10, {.changes = 100'000}), 10); }

TEST_F(PrecisionPolicyTest, StaysAsItIsBetweenTheTwoThresholds) {
  const Load between{.wanted = 0.5, .pulled = 0.625};
  EXPECT_EQ(run(60, between), 0);
  run(1, {.wanted = 1, .pulled = 1});
  EXPECT_EQ(run(60, between), 60);
}

TEST_F(PrecisionPolicyTest, TriesASummaryThatKeepsNothingBackEverMoreRarely) {
  const Load hopeless{.wanted = 0.1, .pulled = 1};
  EXPECT_LT(run(20, hopeless), 19);
  run(600, hopeless);
  EXPECT_GE(run(1000, hopeless), 997);
}

TEST_F(PrecisionPolicyTest, IsNotMisledByAQuietFeedOrByASummaryThatIsStillOnItsWay) {
  run(2, {});
  EXPECT_EQ(run(60, {.feed = 100}), 0);
  situation.is_settled = false;
  EXPECT_EQ(run(10, {.pulled = 1}), 0);
}

TEST_F(PrecisionPolicyTest, WithNoEventsToJudgeByOnlyOneOfAFewSiblingsFloods) {
  EXPECT_EQ(run(10, {.feed = 0}), 0);
  situation.siblings = 3;
  EXPECT_EQ(run(10, {.feed = 0}), 10);
  EXPECT_EQ(run(10, {.wanted = 0.01, .pulled = 0.02}), 0);
}

TEST_F(PrecisionPolicyTest, UnmergesSoonerTheLooserTheBoxesAre) {
  run(100, {.pulled = 0.145});
  run(10, {.pulled = 0.17});
  run(1, {.pulled = 0.145});
  run(2, {.pulled = 0.4});
  EXPECT_EQ(precision, Precision::merged);
  run(1, {.pulled = 0.4});
  EXPECT_EQ(precision, Precision::unmerged);
}

TEST_F(PrecisionPolicyTest, TriesUnmergedFiltersBeforeFloodingUnlessItIsARelay) {
  run(1, {.pulled = 1});
  EXPECT_EQ(precision, Precision::unmerged);
  policy = PrecisionPolicy({.sample = 1s, .sample_events = 4000, .least_flood = 3s});
  situation.may_be_unmerged = false;
  run(1, {.pulled = 1});
  EXPECT_EQ(precision, Precision::flood);
}

TEST_F(PrecisionPolicyTest, NeverFloodsForNobody) {
  run(2, {.wanted = 1, .pulled = 1});
  situation.members = 0;
  EXPECT_EQ(run(5, {.wanted = 0, .pulled = 1}), 0);
}

}  // namespace
}  // namespace weir
