#include "matching/pieces/sieve.h"

#include <gtest/gtest.h>

namespace weir::match {
namespace {

std::size_t passing_among(const Sieve& sieve, std::uint64_t first, std::uint64_t end) {
  std::size_t count = 0;
  for (std::uint64_t key = first; key < end; ++key) count += sieve.view().may_have(keyed_hash(key));
  return count;
}

TEST(Sieve, PassesAllThatItHasAndForgetsTheRestAsKeysComeAndGo) {
  constexpr std::uint64_t kLive = 5000, kAll = 10 * kLive;
  Sieve sieve;
  const std::size_t when_empty = sieve.memory_bytes();
  for (std::uint64_t key = 0; key < kAll; ++key) {
    sieve.add(keyed_hash(key));
    if (key >= kLive) sieve.remove(keyed_hash(key - kLive));
  }
  EXPECT_EQ(passing_among(sieve, kAll - kLive, kAll), kLive);
  EXPECT_LT(passing_among(sieve, 0, kAll - kLive), kAll / 20);
  for (std::uint64_t key = kAll - kLive; key < kAll - 10; ++key) sieve.remove(keyed_hash(key));
  EXPECT_EQ(passing_among(sieve, kAll - 10, kAll), 10u);
  for (std::uint64_t key = kAll - 10; key < kAll; ++key) sieve.remove(keyed_hash(key));
  EXPECT_EQ(passing_among(sieve, 0, kAll), 0u);
  EXPECT_EQ(sieve.memory_bytes(), when_empty);
}

TEST(Sieve, KeepsAHashUntilItHasBeenRemovedAsOftenAsItWasAdded) {
  Sieve sieve;
  sieve.add(7);
  sieve.add(7);
  EXPECT_FALSE(sieve.remove(7));
  EXPECT_TRUE(sieve.view().may_have(7));
  EXPECT_TRUE(sieve.remove(7));
}

}  // namespace
}  // namespace weir::match
