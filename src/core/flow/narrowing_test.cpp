#include "core/flow/narrowing.h"

#include <gtest/gtest.h>

namespace weir {
namespace {

class NarrowingTest : public testing::Test {
 protected:
  NarrowingTest() {
    pull_with_waste(0.4);
    narrowing.on_begun(start, kMembers);
  }
  void pull_with_waste(double waste) {
    for (int sample = 0; sample < 30; ++sample) narrowing.observe(pulled += 5000, wanted += 5000 * (1 - waste));
  }

  static constexpr std::size_t kMembers = 200'000;
  const Instant start = Instant() + 1h;
  std::uint64_t pulled = 0, wanted = 0;
  Narrowing narrowing;
};

TEST_F(NarrowingTest, ALargeSummaryRestsWhileWasteIsSteadyButNotForEver) {
  pull_with_waste(0.41);
  EXPECT_FALSE(narrowing.is_worthwhile(start + 10s, kMembers));
  EXPECT_TRUE(narrowing.is_worthwhile(start + 2min, kMembers));
}

TEST_F(NarrowingTest, StartsAtOnceWhenWasteGrows) {
  pull_with_waste(0.5);
  EXPECT_TRUE(narrowing.is_worthwhile(start, kMembers));
}

TEST_F(NarrowingTest, RunsAtFullSpeedOnlyIfWasteGrewSuddenly) {
  for (int step = 1; step <= 20; ++step) pull_with_waste(0.4 + 0.005 * step);
  ASSERT_TRUE(narrowing.is_worthwhile(start, kMembers));
  narrowing.on_begun(start, kMembers);
  EXPECT_GT(narrowing.pause(kMembers), 0s);
  pull_with_waste(0.7);
  EXPECT_EQ(narrowing.pause(kMembers), 0s);
}

TEST_F(NarrowingTest, StartsWhenAWideMemberHasGoneUnlessItHasOnlyJustRun) {
  narrowing.suspect_uncovering(start + 1s, kMembers);
  EXPECT_FALSE(narrowing.is_worthwhile(start + 1s, kMembers));
  narrowing.suspect_uncovering(start + 10s, kMembers);
  EXPECT_TRUE(narrowing.is_worthwhile(start + 10s, kMembers));
}

TEST_F(NarrowingTest, StartsAtOnceWhenManyMembersHaveGone) {
  EXPECT_TRUE(narrowing.is_worthwhile(start, kMembers / 2));
}

}  // namespace
}  // namespace weir
