#include "core/tenant/usage_node.h"

#include <gtest/gtest.h>

namespace weir {
namespace {

/// For each side that was sent something: the sessions, and the changes.
using Sent = std::map<UsageNode::SideId, std::pair<std::uint64_t, std::uint64_t>>;

class AUsageNode : public testing::Test {
 protected:
  AUsageNode() {
    for (const UsageNode::SideId side : {1, 2, 3}) usage_node_.join(side);
  }
  void receive(UsageNode::SideId side, std::uint64_t sessions, std::uint64_t changes_ns = 0) {
    usage_node_.receive(side, {{"acme", {.sessions = sessions}, {changes_ns, 2 * changes_ns}}});
  }
  Sent send_updates() {
    Sent sent;
    usage_node_.send_updates([&](UsageNode::SideId side, const std::vector<Reading>& updates) {
      sent[side] = {updates.at(0).usage.sessions, updates.at(0).spent.changes_ns};
      EXPECT_EQ(updates.at(0).spent.publishing_ns, 2 * sent[side].second);
    });
    return sent;
  }

  UsageNode usage_node_;
};

TEST_F(AUsageNode, SendsEachSideTheSumOfTheOthers) {
  receive(1, 10);
  receive(2, 5);
  receive(2, 3);
  EXPECT_EQ(send_updates(), (Sent{{1, {3, 0}}, {2, {10, 0}}, {3, {13, 0}}}));
}

TEST_F(AUsageNode, SendsNothingWhenNothingHasChanged) {
  receive(1, 10);
  send_updates();
  EXPECT_FALSE(usage_node_.has_updates());
  receive(1, 10);
  EXPECT_EQ(send_updates(), Sent{});
}

TEST_F(AUsageNode, PassesChangesOnOnceAndNeverBack) {
  receive(1, 0, 7);
  receive(1, 0, 1);
  receive(2, 0, 100);
  EXPECT_EQ(send_updates(), (Sent{{1, {0, 100}}, {2, {0, 8}}, {3, {0, 108}}}));
  receive(1, 0, 2);
  EXPECT_EQ(send_updates(), (Sent{{2, {0, 2}}, {3, {0, 2}}}));
}

TEST_F(AUsageNode, ForgetsASideThatLeavesAndSendsAllToOneThatJoins) {
  receive(1, 10);
  receive(2, 5);
  send_updates();
  usage_node_.leave(1);
  receive(1, 99);
  EXPECT_EQ(send_updates(), (Sent{{2, {0, 0}}, {3, {5, 0}}}));
  usage_node_.join(4);
  EXPECT_EQ(send_updates(), (Sent{{4, {5, 0}}}));
}

}  // namespace
}  // namespace weir
