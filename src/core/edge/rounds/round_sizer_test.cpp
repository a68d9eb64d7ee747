#include "core/edge/rounds/round_sizer.h"

#include <gtest/gtest.h>

namespace weir {
namespace {

struct EightThreads final : Workers {
  std::size_t count() const override { return 8; }
  std::unique_ptr<Job> start(Priority, std::size_t, Task) override { return nullptr; }
  Worker own_thread() const override { return {}; }
};

struct RoundSizerTest : testing::Test {
  /// The size that rounds of so many events settle at.
  RoundSizer::Size settle(std::size_t events) {
    RoundSizer::Size size;
    for (int round = 0; round < 100; ++round) {
      size = sizer.size_of(events, workers);
      const std::size_t groups = size.slices * ((events / size.slices - 1) / Matches::kMaxEvents + 1);
      sizer.learn({.events = events,
                   .groups = groups,
                   .bit_programs = groups * programs,
                   .matching = events * matching + groups * programs * kWorkOfAProgram,
                   .encoding = events * encoding,
                   .estimated = events * (matching + programs * kWorkOfAProgram / Matches::kMaxEvents)});
    }
    return size;
  }

  static constexpr Work kWorkOfAProgram = 12;
  EightThreads workers;
  RoundSizer sizer;
  Work matching = 200, encoding = 70;  ///< For each event.
  std::size_t programs = 0;            ///< For each group.
};

TEST_F(RoundSizerTest, TheWorkersHelpOnlyWithAHeavyRound) {
  EXPECT_EQ(settle(1500).slices, 1u);
  EXPECT_EQ(settle(5000).slices, 1u);
  EXPECT_EQ(settle(7500).slices, 6u);
  EXPECT_EQ(settle(7500).shares, 1u);
  encoding = 2000;
  EXPECT_EQ(settle(7500).shares, 8u);
}

TEST_F(RoundSizerTest, AFewDearEventsAreDividedToo) {
  matching = 1'000'000;
  EXPECT_EQ(settle(10).slices, 10u);
}

TEST_F(RoundSizerTest, GroupsThatCostTheSameHoweverSmallAreKeptFull) {
  programs = 200'000;
  EXPECT_EQ(settle(50).slices, 1u);
  EXPECT_EQ(settle(500).slices, 1u);
  EXPECT_EQ(settle(2000).slices, 4u);
  EXPECT_GT(sizer.events_within(250'000), 400u);
}

}  // namespace
}  // namespace weir
