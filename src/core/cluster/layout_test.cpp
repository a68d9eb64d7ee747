#include "core/cluster/layout.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

namespace weir {
namespace {

Membership membership_of(std::uint32_t brokers) {
  Membership membership{Shape::suggested(brokers, 3)};
  for (std::uint32_t id = 0; id < brokers; ++id) membership.members.push_back({"b" + std::to_string(id), id % 3});
  return membership;
}

TEST(Layout, BothCopiesOfEveryLogAreInOneSite) {
  for (const std::uint32_t brokers : {6, 9, 80, 800}) {
    const Membership membership = membership_of(brokers);
    const Layout layout(membership, 40);
    for (std::uint32_t log = 0; log < membership.log_count(); ++log) {
      const auto holders = layout.holders(LogId{log});
      ASSERT_GE(holders.size(), 3u);
      EXPECT_EQ(membership[holders[0]].site, membership[holders[1]].site);
      EXPECT_EQ(std::set(holders.begin(), holders.end()).size(), holders.size());
    }
  }
}

/// Sites 0 and 2 are the near pair, if the round trips have been measured.
Membership in_two_sites(std::uint32_t brokers, bool is_measured) {
  Membership membership = membership_of(brokers);
  for (Member& member : membership.members) member.asks_for_two_sites = true;
  if (is_measured) {
    membership.members[0].round_trips_us = {0, 16'000, 2000};
    membership.members[1].round_trips_us = {16'100, 0, 18'000};
  }
  return membership;
}

/// How many streams, or session groups, have their primary in one site and their backup in another.
std::map<std::pair<int, int>, int> pairs_of_sites(const Membership& membership, bool of_streams) {
  const Layout layout(membership, 40);
  std::map<std::pair<int, int>, int> pairs;
  for (std::uint32_t log = 0; log < membership.log_count(); ++log) {
    const auto holders = layout.holders(LogId{log});
    if (membership.is_stream(LogId{log}) == of_streams)
      ++pairs[{membership[holders[0]].site, membership[holders[1]].site}];
  }
  return pairs;
}

TEST(TwoSites, EveryLogHasHoldersInTwoAndAStandbyInTheThird) {
  for (const std::uint32_t brokers : {3, 4, 9, 80, 800}) {
    for (const bool is_measured : {false, true}) {
      const Membership membership = in_two_sites(brokers, is_measured);
      const Layout layout(membership, 40);
      for (std::uint32_t log = 0; log < membership.log_count(); ++log) {
        const auto holders = layout.holders(LogId{log});
        EXPECT_NE(membership[holders[0]].site, membership[holders[1]].site);
        std::set<std::uint32_t> sites;
        for (const BrokerId holder : holders) sites.insert(membership[holder].site);
        EXPECT_EQ(sites.size(), 3u);
        EXPECT_EQ(std::set(holders.begin(), holders.end()).size(), holders.size());
      }
    }
  }
}

TEST(TwoSites, StreamsAreInTheNearPairAndGroupsWithTheirClients) {
  using Pairs = std::map<std::pair<int, int>, int>;
  const Membership membership = in_two_sites(81, /*is_measured=*/true);
  EXPECT_EQ(pairs_of_sites(membership, /*of_streams=*/true), (Pairs{{{0, 2}, 6}, {{2, 0}, 6}}));
  EXPECT_EQ(pairs_of_sites(membership, /*of_streams=*/false),
            (Pairs{{{0, 2}, 54}, {{2, 0}, 54}, {{1, 0}, 27}, {{1, 2}, 27}}));
}

TEST(TwoSites, NoneOfEightyBrokersHoldsTwoStreams) {
  for (const bool is_measured : {false, true}) {
    const Membership membership = in_two_sites(80, is_measured);
    const Layout layout(membership, 40);
    std::set<BrokerId> holders;
    for (std::uint32_t stream = 0; stream < membership.shape.streams; ++stream)
      for (const int copy : {0, 1}) EXPECT_TRUE(holders.insert(layout.holders(LogId{stream})[copy]).second);
  }
}

TEST(TwoSites, AreInForceWhileMostAskAndASecondSiteIsInService) {
  Membership membership = in_two_sites(6, /*is_measured=*/false);
  const BrokerId one{0}, neighbour{3};
  const auto may_pair = [&] { return Layout(membership, 40).may_pair(one, neighbour); };
  for (const int id : {0, 1}) membership.members[id].asks_for_two_sites = false;
  EXPECT_FALSE(may_pair());
  membership.members[2].asks_for_two_sites = false;
  EXPECT_TRUE(may_pair());
  for (Member& member : membership.members) {
    member.asks_for_two_sites = true;
    member.draining = member.site != 0;
  }
  EXPECT_TRUE(may_pair());
}

std::map<BrokerId, std::vector<BrokerId>> edges_of_relays(const Membership& membership, const Layout& layout) {
  std::map<BrokerId, std::vector<BrokerId>> edges;
  for (std::uint32_t id = 0; id < membership.members.size(); ++id) {
    const RelayGrid& grid = layout.relay_grid(BrokerId{id});
    for (std::uint32_t lane = 0; lane < grid.lanes_in(grid.tiers); ++lane)
      edges[layout.relays(BrokerId{id}, lane, grid.tiers)[0]].push_back(BrokerId{id});
  }
  return edges;
}

TEST(Layout, WithAFanoutOfZeroEdgesAttachToTheStreams) {
  EXPECT_EQ(Layout(membership_of(80), 0).relay_tiers(BrokerId{7}), 0u);
  EXPECT_EQ(Layout(membership_of(9), 40).relay_tiers(BrokerId{7}), 1u);
}

TEST(Layout, NoneOfEightyBrokersHasTwoHeavyRoles) {
  const Membership membership = membership_of(80);
  const Layout layout(membership, 40);
  std::map<BrokerId, int> roles;
  for (std::uint32_t stream = 0; stream < membership.shape.streams; ++stream)
    for (const int copy : {0, 1}) ++roles[layout.holders(LogId{stream})[copy]];
  for (const auto& [relay, edges] : edges_of_relays(membership, layout)) ++roles[relay];
  EXPECT_EQ(roles.size(), 3 * (8 + 16u));
  for (const auto& [broker, count] : roles) EXPECT_EQ(count, 1);
}

TEST(Layout, EachLaneHasOneStreamOfEverySiteAndInASmallSiteItsPrimaryIsTheRelay) {
  for (const std::uint32_t brokers : {3, 6, 9, 12, 80}) {
    const Membership membership = membership_of(brokers);
    const Layout layout(membership, 40);
    const Shape& shape = membership.shape;
    std::set<std::pair<std::uint32_t, std::uint32_t>> lanes_and_sites;
    for (std::uint32_t stream = 0; stream < shape.streams; ++stream) {
      lanes_and_sites.emplace(layout.lane_of(stream, BrokerId{0}), stream % shape.sites);
      const BrokerId primary = layout.holders(LogId{stream})[0];
      EXPECT_EQ(layout.relays(primary, layout.lane_of(stream, primary), 1)[0] == primary, brokers <= 12);
    }
    EXPECT_EQ(lanes_and_sites.size(), shape.lanes * shape.sites);
    EXPECT_EQ(lanes_and_sites.size(), shape.streams);
  }
}

TEST(Layout, TheFirstPublishersOfLargeSitesAreInDifferentLanes) {
  const Membership membership = membership_of(80);
  const Layout layout(membership, 40);
  std::set<std::uint32_t> lanes;
  for (std::uint32_t site = 0; site < 3; ++site)
    lanes.insert(layout.lane_of(raw(layout.stream_for(BrokerId{site}, 0)), BrokerId{site}));
  EXPECT_EQ(lanes.size(), 3u);
}

TEST(Layout, NoRelayOfEightyBrokersInheritsSessions) {
  const Membership membership = membership_of(80);
  const Layout layout(membership, 40);
  std::map<BrokerId, std::set<BrokerId>> failover_targets_of;
  std::map<BrokerId, std::uint32_t> inherited;
  for (std::uint32_t log = membership.shape.streams; log < membership.log_count(); ++log) {
    const auto holders = layout.holders(LogId{log});
    failover_targets_of[holders[0]].insert(holders[1]);
    ++inherited[holders[1]];
  }
  for (const auto& [home, failover_targets] : failover_targets_of)
    EXPECT_EQ(failover_targets.size(), membership.shape.groups_per_broker);
  for (const auto& [failover_target, groups] : inherited) EXPECT_LE(groups, 2 * membership.shape.groups_per_broker);
  for (std::uint32_t site = 0; site < 3; ++site)
    for (std::uint32_t lane = 0; lane < membership.shape.lanes; ++lane)
      EXPECT_FALSE(inherited.contains(layout.relays(BrokerId{site}, lane, 1)[0]));
}

TEST(Layout, BlocksAndLanesDoubleInTurnAndEachPairHasARelayOfItsOwn) {
  for (const auto [brokers, lanes, blocks] :
       {std::array{9u, 3u, 1u}, {33, 4, 1}, {40, 4, 2}, {80, 4, 4}, {160, 4, 8}, {320, 8, 8}, {1000, 8, 16}}) {
    const Membership membership = membership_of(brokers);
    const Layout layout(membership, 40);
    const auto relays = edges_of_relays(membership, layout);
    EXPECT_EQ(layout.relay_grid(BrokerId{2}).lanes, lanes) << brokers;
    EXPECT_EQ(relays.size(), 3 * lanes * blocks) << brokers;
    for (const auto& [relay, edges] : relays) EXPECT_LE(edges.size(), brokers / 3 / blocks + 1) << brokers;
  }
}

TEST(Layout, ASiteWithFewProcessorsHasOneRelayForEachBlock) {
  const Membership membership = membership_of(800);
  std::size_t flows = 0;
  for (const auto& [relay, edges] : edges_of_relays(membership, Layout(membership, 40, /*relay_percent=*/6))) {
    EXPECT_LE(edges.size(), 40u);
    flows += edges.size();
  }
  EXPECT_EQ(flows, 800u);
}

TEST(Layout, NoOtherRelayMovesWhenABrokerJoinsOrDrains) {
  const Membership before = membership_of(72);
  Membership after = membership_of(78);
  const BrokerId draining = Layout(before, 40).relays(BrokerId{3}, 2, 2)[0];
  after.members[raw(draining)].draining = true;
  const Layout old(before, 40), layout(after, 40);
  for (std::uint32_t id = 0; id < 72; ++id) {
    for (std::uint32_t lane = 0; lane < 4; ++lane) {
      const BrokerId was = old.relays(BrokerId{id}, lane, 2)[0], is = layout.relays(BrokerId{id}, lane, 2)[0];
      EXPECT_TRUE(was == draining ? raw(is) >= 72 : is == was) << id;
    }
  }
}

TEST(Layout, ADrainingBrokerIsOnNoList) {
  Membership membership = membership_of(9);
  membership.members[4].draining = true;
  const Layout layout(membership, 40);
  for (std::uint32_t log = 0; log < membership.log_count(); ++log)
    for (const BrokerId holder : layout.holders(LogId{log})) EXPECT_NE(holder, BrokerId{4});
}

/// For each site, how many brokers each of its machines has. They are listed machine by machine.
Membership membership_on(const std::vector<std::vector<std::uint32_t>>& sites) {
  Membership membership;
  for (std::uint32_t site = 0; site < sites.size(); ++site) {
    for (std::size_t machine = 0; machine < sites[site].size(); ++machine) {
      Member member{.site = site, .machine = std::to_string(site) + "-" + std::to_string(machine)};
      membership.members.insert(membership.members.end(), sites[site][machine], member);
    }
  }
  membership.shape = Shape::suggested(membership.members.size(), sites.size());
  return membership;
}

std::set<std::string> machines_of(const Membership& membership, std::vector<BrokerId> list, std::size_t first) {
  list.resize(std::min(first, list.size()));
  std::set<std::string> machines;
  for (const BrokerId broker : list) machines.insert(membership[broker].machine);
  return machines;
}

TEST(Layout, CopiesAreOnTwoMachinesOfOneSiteWhicheverBrokerDrains) {
  for (const auto& machines :
       std::vector<std::vector<std::uint32_t>>{{4, 4, 4}, {2, 2}, {6, 1, 1}, {1, 9, 2}, {20, 2}}) {
    for (const std::size_t sites : {1, 3}) {
      const Membership whole = membership_on(std::vector(sites, machines));
      for (std::size_t draining = 0; draining <= whole.members.size(); ++draining) {
        Membership membership = whole;
        if (draining < membership.members.size()) membership.members[draining].draining = true;
        const Layout layout(membership, 40);
        for (std::uint32_t log = 0; log < membership.log_count(); ++log) {
          const auto holders = layout.holders(LogId{log});
          ASSERT_NE(membership[holders[0]].machine, membership[holders[1]].machine) << log << " without " << draining;
          ASSERT_EQ(membership[holders[0]].site, membership[holders[1]].site) << log << " without " << draining;
        }
      }
    }
  }
}

TEST(Layout, ASiteWithOneMachineHasItsBackupsInAnother) {
  const Membership membership = membership_on({{4}, {2, 2}});
  const Layout layout(membership, 40);
  for (std::uint32_t log = 0; log < membership.log_count(); ++log) {
    const auto holders = layout.holders(LogId{log});
    EXPECT_EQ(membership[holders[1]].site, 1u);
    EXPECT_NE(membership[holders[0]].machine, membership[holders[1]].machine);
  }
  EXPECT_TRUE(layout.can_keep_copies_apart());
  EXPECT_FALSE(Layout(membership_on({{4}}), 40).can_keep_copies_apart());
}

TEST(Layout, StandbysRelaysAndNeighboursIncludeEveryMachineFirst) {
  const Membership membership = membership_on({{4, 4, 4}, {7, 1, 2}});
  const Layout layout(membership, 40);
  for (std::uint32_t log = 0; log < membership.log_count(); ++log)
    EXPECT_EQ(machines_of(membership, layout.holders(LogId{log}), 3).size(), 3u) << log;
  for (std::uint32_t id = 0; id < membership.members.size(); ++id) {
    const auto neighbours = machines_of(membership, layout.neighbours(BrokerId{id}), 2);
    EXPECT_EQ(neighbours.size(), 2u);
    EXPECT_FALSE(neighbours.contains(membership.members[id].machine));
    for (std::uint32_t lane = 0; lane < membership.shape.lanes; ++lane)
      EXPECT_EQ(machines_of(membership, layout.relays(BrokerId{id}, lane, 1), 3).size(), 3u);
  }
}

TEST(Layout, MachinesOfOneSizeShareTheLoadEvenly) {
  for (const std::uint32_t machines : {2, 3, 4, 6}) {
    const Membership membership = membership_on({std::vector(machines, 12 / machines)});
    const Layout layout(membership, 40);
    std::map<BrokerId, std::uint32_t> heavy_roles{{layout.relays(BrokerId{0}, 0, 1)[0], 1}}, inherited;
    std::map<std::string, std::uint32_t> primaries;
    for (std::uint32_t log = 0; log < membership.log_count(); ++log) {
      const auto holders = layout.holders(LogId{log});
      if (!membership.is_stream(LogId{log})) {
        EXPECT_LE(++inherited[holders[1]], 2 * membership.shape.groups_per_broker);
        continue;
      }
      EXPECT_LE(++primaries[membership[holders[0]].machine], (membership.shape.streams + machines - 1) / machines);
      for (const int copy : {0, 1}) EXPECT_EQ(++heavy_roles[holders[copy]], 1u);
    }
  }
}

TEST(Layout, TheGroupsOfALargeMachineSpreadOverAllTheOthersBrokers) {
  const Membership membership = membership_on({{12, 2, 2}});
  const Layout layout(membership, 40);
  std::map<BrokerId, std::uint32_t> inherited;
  for (std::uint32_t log = membership.shape.streams; log < membership.log_count(); ++log)
    ++inherited[layout.holders(LogId{log})[1]];
  // Its 24 groups have four brokers to go to, which have each other's groups too.
  for (const auto& [failover_target, groups] : inherited) EXPECT_LE(groups, 8u);
}

}  // namespace
}  // namespace weir
