#include "core/tenant/junction.h"

#include <gtest/gtest.h>

namespace weir {
namespace {

/// For each side that was told something: the sessions, and the changes.
using Told = std::map<Junction::SideId, std::pair<std::uint64_t, std::uint64_t>>;

class AJunction : public testing::Test {
 protected:
  AJunction() {
    for (const Junction::SideId side : {1, 2, 3}) junction_.join(side);
  }
  void hear(Junction::SideId side, std::uint64_t sessions, std::uint64_t changes_ns = 0) {
    junction_.hear(side, {{"acme", {.sessions = sessions}, {changes_ns, 2 * changes_ns}}});
  }
  Told tell() {
    Told told;
    junction_.tell([&](Junction::SideId side, const std::vector<Reading>& news) {
      told[side] = {news.at(0).usage.sessions, news.at(0).spent.changes_ns};
      EXPECT_EQ(news.at(0).spent.publishing_ns, 2 * told[side].second);
    });
    return told;
  }

  Junction junction_;
};

TEST_F(AJunction, TellsEachSideWhatTheOthersComeTo) {
  hear(1, 10), hear(2, 5), hear(2, 3);
  EXPECT_EQ(tell(), (Told{{1, {3, 0}}, {2, {10, 0}}, {3, {13, 0}}}));
}

TEST_F(AJunction, SaysNothingWhenNothingHasChanged) {
  hear(1, 10), tell();
  EXPECT_FALSE(junction_.has_news());
  hear(1, 10);
  EXPECT_EQ(tell(), Told{});
}

TEST_F(AJunction, PassesChangesOnOnceAndNeverBack) {
  hear(1, 0, 7), hear(1, 0, 1), hear(2, 0, 100);
  EXPECT_EQ(tell(), (Told{{1, {0, 100}}, {2, {0, 8}}, {3, {0, 108}}}));
  hear(1, 0, 2);
  EXPECT_EQ(tell(), (Told{{2, {0, 2}}, {3, {0, 2}}}));
}

TEST_F(AJunction, ForgetsASideThatLeavesAndBriefsOneThatJoins) {
  hear(1, 10), hear(2, 5), tell();
  junction_.leave(1);
  hear(1, 99);
  EXPECT_EQ(tell(), (Told{{2, {0, 0}}, {3, {5, 0}}}));
  junction_.join(4);
  EXPECT_EQ(tell(), (Told{{4, {5, 0}}}));
}

}  // namespace
}  // namespace weir
