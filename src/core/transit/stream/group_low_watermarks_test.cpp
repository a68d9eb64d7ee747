#include "core/transit/stream/group_low_watermarks.h"

#include <gtest/gtest.h>

namespace weir {
namespace {

TEST(GroupLowWatermarks, AGroupThatHasNotReportedMayNeedEverything) {
  GroupLowWatermarks low_watermarks;
  low_watermarks.set_groups(2, 4);
  low_watermarks.note({LogId{2}, 0, 50});
  low_watermarks.note({LogId{1}, 0, 50});
  low_watermarks.note({LogId{4}, 0, 50});
  EXPECT_EQ(low_watermarks.lowest(), 0);
}

TEST(GroupLowWatermarks, ALowWatermarkOnlyRises) {
  GroupLowWatermarks low_watermarks;
  low_watermarks.set_groups(2, 4);
  low_watermarks.note({LogId{2}, 0, 50});
  low_watermarks.note({LogId{3}, 0, 70});
  low_watermarks.note({LogId{3}, 0, 10});
  EXPECT_EQ(low_watermarks.lowest(), 50);
}

TEST(GroupLowWatermarks, FallsOnlyByALaterReport) {
  GroupLowWatermarks low_watermarks;
  low_watermarks.set_groups(2, 3);
  low_watermarks.note({LogId{2}, 0, 50, 8});
  low_watermarks.note({LogId{2}, 0, 10, 7});
  EXPECT_EQ(low_watermarks.lowest(), 50);
  low_watermarks.note({LogId{2}, 0, 20, 9});
  EXPECT_EQ(low_watermarks.lowest(), 20);
}

TEST(GroupLowWatermarks, AReportFromBeforeAReplayNeverPassesItsStart) {
  GroupLowWatermarks low_watermarks;
  low_watermarks.set_groups(2, 3);
  low_watermarks.note({LogId{2}, 0, 50, 7});
  low_watermarks.hold(LogId{2}, {0, 8}, 20);
  low_watermarks.hold(LogId{2}, {0, 9}, 30);
  EXPECT_EQ(low_watermarks.lowest(), 20);
  low_watermarks.note({LogId{2}, 0, 60, 8});
  EXPECT_EQ(low_watermarks.lowest(), 20);
  low_watermarks.note({LogId{2}, 0, 60, 9});
  EXPECT_EQ(low_watermarks.lowest(), 30);
  low_watermarks.note({LogId{2}, 0, 40, 10});
  low_watermarks.note({LogId{2}, 0, 60, 9});
  EXPECT_EQ(low_watermarks.lowest(), 40);
}

TEST(GroupLowWatermarks, ARestoredGroupIsHeardThoughItsOffsetsHaveGoneBack) {
  GroupLowWatermarks low_watermarks;
  low_watermarks.set_groups(2, 3);
  low_watermarks.hold(LogId{2}, {100, offset_at(5, 0)}, 20);
  low_watermarks.note({LogId{2}, 0, 60, offset_at(2, 0), /*log_start=*/200});
  EXPECT_EQ(low_watermarks.lowest(), 60);
}

}  // namespace
}  // namespace weir
