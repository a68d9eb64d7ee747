#include "core/log/journal/space_budget.h"

#include <gtest/gtest.h>

#include "core/log/settings.h"

namespace weir {
namespace {

/// A disk with room for 100 segments of 1,000 bytes, beyond its reserve.
class ASpaceBudget : public testing::Test {
 protected:
  ASpaceBudget() {
    settings[setting::segment_bytes] = 1000;
    settings[setting::disk_reserve_bytes] = 5000;
  }
  void write(int segments, bool is_growth = false) {
    for (; segments > 0; --segments) {
      live[++last] = 10;
      for (int record = 0; record < 10; ++record) budget.add_record(last, 100, is_growth);
      free_bytes -= 1000;
    }
  }
  void remove(std::uint64_t segment) {
    for (int record = 0; record < 10; ++record) budget.release_records(1);
    live.erase(segment);
    budget.remove_segment(segment);
  }
  SpaceBudget::Assessment assess(int ticks = 1) {
    for (; ticks > 0; --ticks) budget.assess(free_bytes, live);
    return budget.assessment();
  }

  Settings settings;
  SpaceBudget budget{settings};
  std::map<std::uint64_t, std::uint64_t> live;
  std::uint64_t last = 0, free_bytes = 105'000;
};

TEST_F(ASpaceBudget, WarnsAtHalfAndAsksForRoomWhileATenthIsLeft) {
  write(44);
  EXPECT_EQ(assess(), (SpaceBudget::Assessment{0, 0, 48}));
  write(2);
  EXPECT_EQ(assess(), (SpaceBudget::Assessment{2, 0, 51}));
  write(46);
  EXPECT_EQ(assess(), (SpaceBudget::Assessment{48, 3, 102}));
  EXPECT_EQ(budget.spare_bytes(free_bytes), 8000);
}

TEST_F(ASpaceBudget, CountsOnEmptyingASparseSegmentOnlyIfTheCopiesFitOnTheDisk) {
  write(92);
  budget.add_gap(10, 240);
  for (const std::uint64_t segment : {11, 12}) budget.add_gap(segment, 500);
  EXPECT_EQ(assess(), (SpaceBudget::Assessment{48, 2, 102, {11, 12}}));

  settings[setting::disk_reserve_bytes] = 0;
  free_bytes = 1500;
  const SpaceBudget::Assessment tight = assess(5);
  EXPECT_TRUE(tight.sparse.empty());
  EXPECT_GT(tight.remove_now, 2);
}

TEST_F(ASpaceBudget, LeavesAWiderMarginWhileTheJournalGrowsFast) {
  assess();
  write(60, /*is_growth=*/true);
  EXPECT_EQ(assess().remove_now, 11);
  EXPECT_EQ(assess(100).remove_now, 0);
}

TEST_F(ASpaceBudget, AsksForNoMoreWhileTheDiskHasYetToReportWhatWasFreed) {
  write(92);
  EXPECT_EQ(assess().remove_now, 3);
  for (const std::uint64_t segment : {1, 2, 3}) remove(segment);
  EXPECT_EQ(assess(2).remove_now, 0);
}

TEST_F(ASpaceBudget, HeedsALossOfRoomAtOnceUnlessTheLogsWillMoveBecauseOfIt) {
  write(40);
  EXPECT_EQ(assess(10).remove_now, 0);
  free_bytes = settings[setting::disk_reserve_bytes] + 1000;
  EXPECT_EQ(assess().remove_now, 4);
  free_bytes = settings[setting::disk_reserve_bytes];
  EXPECT_EQ(assess(2).remove_now, 0);
  EXPECT_EQ(assess().remove_now, 4);
}

TEST_F(ASpaceBudget, AsksForNothingIfThatWouldNotMakeRoom) {
  write(3);
  free_bytes = 0;
  EXPECT_EQ(assess(10), SpaceBudget::Assessment{});
  EXPECT_EQ(budget.spare_bytes(free_bytes), 0);
}

TEST_F(ASpaceBudget, TreatsRetentionBytesAsTheSizeOfTheDisk) {
  settings[setting::retention_bytes] = 20'000;
  write(20);
  EXPECT_EQ(assess().remove_now, 3);
  EXPECT_EQ(budget.spare_bytes(free_bytes), 0);
}

TEST_F(ASpaceBudget, RunsOutWhenTheIndexDoes) {
  settings[setting::log_index_bytes] = 200 * SpaceBudget::kIndexBytesPerRecord;
  write(19);
  EXPECT_EQ(assess().remove_now, 2);
  EXPECT_GT(budget.spare_bytes(free_bytes), 0);
  write(1);
  EXPECT_EQ(budget.spare_bytes(free_bytes), 0);
}

}  // namespace
}  // namespace weir
