#include "core/transit/stream/group_floors.h"

#include <gtest/gtest.h>

namespace weir {
namespace {

const Instant kStart = Instant{} + 1h;

TEST(GroupFloors, AGroupThatHasNotSpokenMayNeedEverything) {
  GroupFloors floors;
  floors.set_groups(2, 4);
  floors.note({LogId{2}, 0, 50, 90}, kStart);
  floors.note({LogId{1}, 0, 50, 90}, kStart);
  floors.note({LogId{4}, 0, 50, 90}, kStart);
  EXPECT_EQ(floors.lowest(), 0);
  EXPECT_EQ(floors.lowest_after_ending(kStart), 0);
}

TEST(GroupFloors, AFloorOnlyRisesButAnOfferToEndSessionsLapses) {
  GroupFloors floors;
  floors.set_groups(2, 4);
  floors.note({LogId{2}, 0, 50, 90}, kStart);
  floors.note({LogId{3}, 0, 70, 95}, kStart);
  floors.note({LogId{3}, 0, 10, 80}, kStart + 5s);
  EXPECT_EQ(floors.lowest(), 50);
  EXPECT_EQ(floors.lowest_after_ending(kStart), 80);
  EXPECT_EQ(floors.lowest_after_ending(kStart + 1s), 50);
}

}  // namespace
}  // namespace weir
