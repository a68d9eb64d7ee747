#include "protocol/claim.h"

#include <gtest/gtest.h>

#include <random>

namespace weir::wire {
namespace {

/// A process that was merely fenced must never pass for one that the log has forgotten, however long it was away.
TEST(Claim, IsNeverTakenForLaterThanOneThatFollowedIt) {
  std::mt19937_64 random(1);
  const Claim first = next_claim(kUnclaimed, random);
  constexpr int kMostCounted = kCountBits >> kBitsBelowCount;
  Claim present = first, last_counted = first;
  for (int holder = 2; holder < 3 * kMostCounted; ++holder) {
    const Claim next = next_claim(present, random);
    ASSERT_TRUE(is_held(next) && !are_of_different_lives(first, next));
    ASSERT_EQ(is_later(next, present), holder <= kMostCounted + 1);
    ASSERT_FALSE(is_later(present, next) || is_later(last_counted, next) || is_later(next, next));
    present = next;
    if (is_counted(next)) last_counted = next;
  }
}

TEST(Claim, HasNoOrderAcrossLivesAndIsNeverCountedAgain) {
  std::mt19937_64 random(1);
  const Claim second = next_claim(next_claim(kUnclaimed, random), random);
  EXPECT_FALSE(is_later(second, next_claim(kUnclaimed, random)));
  EXPECT_FALSE(is_counted(next_claim((second & kLifeBits) | kIsUncounted, random)));
}

TEST(Claim, ShowsAForgottenProcessWithWhichTheCountRanOut) {
  std::mt19937_64 random(1);
  const Claim last_counted = next_claim(kUnclaimed, random) | kCountBits;
  EXPECT_TRUE(is_later(next_claim(last_counted, random), last_counted));
}

}  // namespace
}  // namespace weir::wire
