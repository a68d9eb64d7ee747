#include "core/directory/witnesses.h"

#include <gmock/gmock.h>

namespace weir::directory {
namespace {

using testing::ElementsAre;

/// Each site is a list of hosts, and each host a number of brokers.
Membership membership_of(const std::vector<std::vector<int>>& sites) {
  Membership membership;
  for (std::uint32_t site = 0; site < sites.size(); ++site)
    for (const int brokers : sites[site])
      membership.members.insert(membership.members.end(), brokers,
                                {.site = site, .machine = std::to_string(membership.members.size())});
  return membership;
}

Tolerance tolerance_in(const std::vector<std::vector<int>>& sites) {
  const Membership membership = membership_of(sites);
  return tolerance_of(membership, ideal_witnesses(membership).current);
}

/// Bit n stands for broker n.
std::vector<BrokerId> brokers_in(unsigned bits) {
  std::vector<BrokerId> brokers;
  for (std::uint32_t id = 0; bits >> id; ++id)
    if (bits >> id & 1) brokers.push_back(BrokerId{id});
  return brokers;
}

BrokerTest among(unsigned bits) {
  return [bits](BrokerId broker) { return (bits >> raw(broker) & 1) != 0; };
}

TEST(Witnesses, EitherOneSideOfASplitCanConfirmOrTheOtherCanCheckButNeverBoth) {
  constexpr unsigned kAll = 0b111111;
  for (unsigned first = 1; first <= kAll; ++first)
    for (const WitnessSet& set : {WitnessSet{{brokers_in(first)}},
                                  {{brokers_in(first), brokers_in(kAll + 1)}},
                                  {{brokers_in(first), brokers_in(0b111 * (kAll + 1))}}})
      for (unsigned side = 0; side < 8 * (kAll + 1); ++side)
        ASSERT_NE(set.can_confirm(among(side)), set.can_check(among(~side)));
}

TEST(Witnesses, OfFourOrSixMeetEveryConfirmationInTwo) {
  using Sites = std::vector<std::vector<int>>;
  for (const Sites& sites : {Sites{{1, 1, 1, 1}}, Sites(3, {1, 1})}) {
    const Witnesses witnesses = ideal_witnesses(membership_of(sites));
    const unsigned subsets = 1u << witnesses.all().size();
    for (unsigned pair = 0; pair < subsets * subsets; ++pair) {
      const unsigned confirming = pair / subsets, checking = pair % subsets;
      if (!witnesses.can_confirm(among(confirming)) || !witnesses.can_check(among(checking))) continue;
      ASSERT_GE(brokers_in(confirming & checking).size(), 2);
    }
  }
}

TEST(Witnesses, ThatAreBeingReplacedNeedBothSets) {
  const Witnesses both{.current = {{brokers_in(0b111000)}}, .former = {{brokers_in(0b000111)}}};
  for (const unsigned only_one_set : {0b111001, 0b001111}) {
    EXPECT_FALSE(both.can_confirm(among(only_one_set)));
    EXPECT_FALSE(both.can_check(among(only_one_set)));
  }
  EXPECT_TRUE(both.can_confirm(among(0b011011)));
  EXPECT_TRUE(both.can_check(among(0b011011)));
}

TEST(Witnesses, AreAllOfASmallClusterButTheRetired) {
  Membership membership = membership_of({{1, 1, 1, 1}});
  membership.members[0].retired = true;
  EXPECT_THAT(ideal_witnesses(membership).all(), ElementsAre(BrokerId{1}, BrokerId{2}, BrokerId{3}));
}

TEST(Witnesses, BearTheLossOfAnyOneOfThreeSitesHoweverUnequal) {
  EXPECT_TRUE(tolerance_in({std::vector(266, 1), std::vector(267, 1), std::vector(267, 1)}).checks_without_any_site);
  EXPECT_TRUE(tolerance_in({std::vector(20, 1), {1, 1}, {1}}).checks_without_any_site);
  EXPECT_TRUE(tolerance_in({std::vector(20, 4), {4}, {1}}).checks_without_any_site);
}

TEST(Witnesses, BearTheLossOfAnyOneOfThreeHostsHoweverUnequal) {
  EXPECT_TRUE(tolerance_in({{8, 1, 1}}).checks_without_any_host);
  EXPECT_TRUE(tolerance_in({{4}, {2, 1}}).checks_without_any_host);
}

TEST(Witnesses, OnTwoHostsCanConfirmWithoutEitherAndCheckWithoutAnyOneBroker) {
  EXPECT_EQ(tolerance_in({{4, 2}}), (Tolerance{true, true, false, false}));
  EXPECT_EQ(tolerance_in({{1, 1}}), (Tolerance{false, true, false, false}));
}

TEST(Witnesses, InTwoSitesCanConfirmInEitherAloneEvenWithoutOneOfItsBrokers) {
  const Membership membership = membership_of({std::vector(4, 1), std::vector(5, 1)});
  for (std::uint32_t lost = 0; lost < membership.members.size(); ++lost) {
    const auto is_near = [&](BrokerId broker) {
      return raw(broker) != lost && membership[broker].site == membership.members[lost].site;
    };
    EXPECT_TRUE(ideal_witnesses(membership).can_confirm(is_near));
  }
}

}  // namespace
}  // namespace weir::directory
