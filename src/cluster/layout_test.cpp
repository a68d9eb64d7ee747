#include "cluster/layout.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

namespace weir {
namespace {

Roster roster_of(std::uint32_t brokers) {
  Roster roster{Shape::suggested(brokers, 3)};
  for (std::uint32_t id = 0; id < brokers; ++id) roster.members.push_back({"b" + std::to_string(id), id % 3});
  return roster;
}

TEST(Layout, BothCopiesOfEveryLogAreInOneSite) {
  for (const std::uint32_t brokers : {6, 9, 80, 800}) {
    const Roster roster = roster_of(brokers);
    const Layout layout(roster, 40);
    for (std::uint32_t log = 0; log < roster.log_count(); ++log) {
      const auto holders = layout.holders(LogId{log});
      ASSERT_GE(holders.size(), 3u);
      EXPECT_EQ(roster[holders[0]].site, roster[holders[1]].site);
      EXPECT_EQ(std::set(holders.begin(), holders.end()).size(), holders.size());
    }
  }
}

TEST(Layout, WithAFanoutOfZeroEdgesAttachToTheStreams) {
  EXPECT_EQ(Layout(roster_of(80), 0).relay_tiers(BrokerId{7}), 0u);
  EXPECT_EQ(Layout(roster_of(80), 40).relay_tiers(BrokerId{7}), 1u);
}

TEST(Layout, NoneOfEightyBrokersHasTwoHeavyRoles) {
  const Roster roster = roster_of(80);
  const Layout layout(roster, 40);
  std::map<BrokerId, int> roles;
  for (std::uint32_t stream = 0; stream < roster.shape.streams; ++stream)
    for (const int copy : {0, 1}) ++roles[layout.holders(LogId{stream})[copy]];
  for (std::uint32_t site = 0; site < 3; ++site)
    for (std::uint32_t lane = 0; lane < roster.shape.lanes; ++lane) ++roles[layout.relays(BrokerId{site}, lane, 1)[0]];
  for (const auto& [broker, count] : roles) EXPECT_EQ(count, 1);
}

TEST(Layout, NoRelayOfEightyBrokersInheritsSessions) {
  const Roster roster = roster_of(80);
  const Layout layout(roster, 40);
  std::map<BrokerId, std::set<BrokerId>> heirs_of;
  std::map<BrokerId, std::uint32_t> inherited;
  for (std::uint32_t log = roster.shape.streams; log < roster.log_count(); ++log) {
    const auto holders = layout.holders(LogId{log});
    heirs_of[holders[0]].insert(holders[1]);
    ++inherited[holders[1]];
  }
  for (const auto& [home, heirs] : heirs_of) EXPECT_EQ(heirs.size(), roster.shape.groups_per_broker);
  for (const auto& [heir, groups] : inherited) EXPECT_LE(groups, 2 * roster.shape.groups_per_broker);
  for (std::uint32_t site = 0; site < 3; ++site)
    for (std::uint32_t lane = 0; lane < roster.shape.lanes; ++lane)
      EXPECT_FALSE(inherited.contains(layout.relays(BrokerId{site}, lane, 1)[0]));
}

TEST(Layout, NoRelayOfEightHundredBrokersHasMoreChildrenThanTheFanout) {
  const Roster roster = roster_of(800);
  const Layout layout(roster, 40);
  std::map<BrokerId, int> children;
  for (std::uint32_t edge = 0; edge < 800; ++edge) {
    ASSERT_EQ(layout.relay_tiers(BrokerId{edge}), 2u);
    for (std::uint32_t lane = 0; lane < roster.shape.lanes; ++lane)
      ++children[layout.relays(BrokerId{edge}, lane, 2)[0]];
  }
  for (const auto& [relay, count] : children) EXPECT_LE(count, 40);
}

TEST(Layout, ADrainingBrokerIsOnNoList) {
  Roster roster = roster_of(9);
  roster.members[4].draining = true;
  const Layout layout(roster, 40);
  for (std::uint32_t log = 0; log < roster.log_count(); ++log)
    for (const BrokerId holder : layout.holders(LogId{log})) EXPECT_NE(holder, BrokerId{4});
}

}  // namespace
}  // namespace weir
