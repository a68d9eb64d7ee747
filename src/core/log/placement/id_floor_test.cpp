#include "core/log/placement/id_floor.h"

#include <gtest/gtest.h>

namespace weir {
namespace {

constexpr std::chrono::nanoseconds kToday = 1'800'000'000s;
constexpr std::uint64_t kTodaysFloor = kToday.count();

std::uint64_t floor_after(std::uint64_t floor, std::chrono::nanoseconds time_of_day) {
  return next_id_floor({.recovery_count = 1, .id_floor = floor}, floor, time_of_day);
}

/// Otherwise a restore, which forgets the starts, would bring it down.
TEST(IdFloor, IsNotAheadOfARightClockHoweverOftenTheStreamHasStarted) {
  std::uint64_t floor = 0;
  for (auto time = kToday; time < kToday + 1h; time += 2s) {
    floor = floor_after(floor, time);
    ASSERT_EQ(floor, static_cast<std::uint64_t>(time.count()));
  }
}

TEST(IdFloor, RisesByOverABillionWhateverTheClockSays) {
  using Time = std::chrono::nanoseconds;
  for (const Time time : {Time::min(), Time{}, kToday - 1h, kToday - 1s, kToday, kToday + 1ms, Time::max()}) {
    const std::uint64_t next = floor_after(kTodaysFloor, time);
    EXPECT_GT(next, kTodaysFloor + 1'000'000'000);
    EXPECT_GT(floor_after(next, time), next + 1'000'000'000);
    EXPECT_LE(next, std::uint64_t{1} << 62);
  }
}

TEST(IdFloor, PassesThatOfAStreamWhoseClockWasFarAhead) {
  const std::uint64_t ahead = floor_after(0, kToday + 24h);
  EXPECT_GT(next_id_floor({.id_floor = kTodaysFloor}, ahead, kToday + 1h), ahead);
}

TEST(IdFloor, PassesTheIdsOfAPlacementThatHadNoneEvenWithoutAClock) {
  const std::uint64_t in_use = (std::uint64_t{2} << 48) + (std::uint64_t{5} << 38) + 1'000'000'000;
  EXPECT_GT(next_id_floor({.reset_count = 2, .recovery_count = 6}, 0, {}), in_use);
}

}  // namespace
}  // namespace weir
