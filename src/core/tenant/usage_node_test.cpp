#include "core/tenant/usage_node.h"

#include <gtest/gtest.h>

namespace weir {
namespace {

/// For each side that was told something: the sessions, and the changes.
using Told = std::map<UsageNode::SideId, std::pair<std::uint64_t, std::uint64_t>>;

class AUsageNode : public testing::Test {
 protected:
  AUsageNode() {
    for (const UsageNode::SideId side : {1, 2, 3}) usage_node_.join(side);
  }
  void hear(UsageNode::SideId side, std::uint64_t sessions, std::uint64_t changes_ns = 0) {
    usage_node_.hear(side, {{"acme", {.sessions = sessions}, {changes_ns, 2 * changes_ns}}});
  }
  Told tell() {
    Told told;
    usage_node_.tell([&](UsageNode::SideId side, const std::vector<Reading>& news) {
      told[side] = {news.at(0).usage.sessions, news.at(0).spent.changes_ns};
      EXPECT_EQ(news.at(0).spent.publishing_ns, 2 * told[side].second);
    });
    return told;
  }

  UsageNode usage_node_;
};

TEST_F(AUsageNode, TellsEachSideWhatTheOthersComeTo) {
  hear(1, 10), hear(2, 5), hear(2, 3);
  EXPECT_EQ(tell(), (Told{{1, {3, 0}}, {2, {10, 0}}, {3, {13, 0}}}));
}

TEST_F(AUsageNode, SaysNothingWhenNothingHasChanged) {
  hear(1, 10), tell();
  EXPECT_FALSE(usage_node_.has_news());
  hear(1, 10);
  EXPECT_EQ(tell(), Told{});
}

TEST_F(AUsageNode, PassesChangesOnOnceAndNeverBack) {
  hear(1, 0, 7), hear(1, 0, 1), hear(2, 0, 100);
  EXPECT_EQ(tell(), (Told{{1, {0, 100}}, {2, {0, 8}}, {3, {0, 108}}}));
  hear(1, 0, 2);
  EXPECT_EQ(tell(), (Told{{2, {0, 2}}, {3, {0, 2}}}));
}

TEST_F(AUsageNode, ForgetsASideThatLeavesAndBriefsOneThatJoins) {
  hear(1, 10), hear(2, 5), tell();
  usage_node_.leave(1);
  hear(1, 99);
  EXPECT_EQ(tell(), (Told{{2, {0, 0}}, {3, {5, 0}}}));
  usage_node_.join(4);
  EXPECT_EQ(tell(), (Told{{4, {5, 0}}}));
}

}  // namespace
}  // namespace weir
