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

TEST_F(AUsageNode, KeepsTheRoomOfSidesThatHaveGoneUntilItIsReleased) {
  const auto reserved_for_third = [&] {
    std::uint64_t reserved = ~0ull;
    usage_node_.send_updates([&](UsageNode::SideId side, const std::vector<Reading>& updates) {
      if (side == 3) reserved = updates.at(0).tally.reserved.sessions;
    });
    return reserved;
  };
  usage_node_.receive(1, {{"acme", {.sessions = 10}, {}, {.reserved = {.sessions = 2}}}});
  receive(2, 5);
  for (const UsageNode::SideId side : {1, 2}) {
    usage_node_.keep_reserved(side);
    usage_node_.leave(side);
  }
  EXPECT_EQ(reserved_for_third(), 17u);
  usage_node_.release_kept();
  EXPECT_EQ(reserved_for_third(), 0u);
}

TEST_F(AUsageNode, ReleasesTheRoomOfASideThatReturnsButNotWhatThatKeptForAMissingLog) {
  const LogSum held = LogSum::of(LogId{0}), all = held + LogSum::of(LogId{1});
  const auto report = [&](const Usage& kept) {
    usage_node_.receive(1, {{UsageNode::kLogs, {}, {}, {.logs = held}},
                            {"acme", {.sessions = 10}, {}, {.reserved = kept, .kept = kept}}});
    usage_node_.review_kept(all);
  };
  const auto reserved = [&] {
    std::uint64_t sessions = 0;
    usage_node_.join(3);
    usage_node_.send_updates([&](UsageNode::SideId side, const std::vector<Reading>& updates) {
      if (side == 3) sessions = updates.back().tally.reserved.sessions;
    });
    return sessions;
  };
  report({.sessions = 3});
  for (int restart = 0; restart < 5; ++restart) {
    usage_node_.keep_reserved(1);
    usage_node_.join(1);
    usage_node_.review_kept(all);
    EXPECT_EQ(reserved(), 13u);
    report({});
    EXPECT_EQ(reserved(), 3u);
  }
  usage_node_.review_kept(held);
  EXPECT_EQ(reserved(), 0u);
}

}  // namespace
}  // namespace weir
