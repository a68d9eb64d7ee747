#include "core/transit/stream/group_low_watermarks.h"

#include <gtest/gtest.h>

namespace weir {
namespace {

const Instant kStart = Instant{} + 1h;

TEST(GroupLowWatermarks, AGroupThatHasNotReportedMayNeedEverything) {
  GroupLowWatermarks low_watermarks;
  low_watermarks.set_groups(2, 4);
  low_watermarks.note({LogId{2}, 0, 50, 90}, kStart);
  low_watermarks.note({LogId{1}, 0, 50, 90}, kStart);
  low_watermarks.note({LogId{4}, 0, 50, 90}, kStart);
  EXPECT_EQ(low_watermarks.lowest(), 0);
  EXPECT_EQ(low_watermarks.lowest_after_ending(kStart), 0);
}

TEST(GroupLowWatermarks, ALowWatermarkOnlyRisesButAnOfferToEndSessionsExpires) {
  GroupLowWatermarks low_watermarks;
  low_watermarks.set_groups(2, 4);
  low_watermarks.note({LogId{2}, 0, 50, 90}, kStart);
  low_watermarks.note({LogId{3}, 0, 70, 95}, kStart);
  low_watermarks.note({LogId{3}, 0, 10, 80}, kStart + 5s);
  EXPECT_EQ(low_watermarks.lowest(), 50);
  EXPECT_EQ(low_watermarks.lowest_after_ending(kStart), 80);
  EXPECT_EQ(low_watermarks.lowest_after_ending(kStart + 1s), 50);
}

}  // namespace
}  // namespace weir
