#include "directory/peer_poll.h"

#include <gmock/gmock.h>

namespace weir::directory {
namespace {

using testing::ElementsAre;

/// Brokers are listed in the order in which they joined, which here mixes the sites.
Roster roster_of(std::uint32_t brokers, std::uint32_t sites) {
  Roster roster;
  for (std::uint32_t n = 0; n < brokers; ++n) roster.members.push_back({.site = n % sites});
  return roster;
}

TEST(SampleOfBrokers, IsAllOfASmallClusterButTheRetired) {
  Roster roster = roster_of(4, 1);
  roster.members[0].retired = true;
  EXPECT_THAT(sample_of_brokers(roster, BrokerId{2}), ElementsAre(BrokerId{2}, BrokerId{3}, BrokerId{1}));
}

TEST(SampleOfBrokers, HasAMajorityWithoutAnyOneOfThreeSitesAndNoneWithinOne) {
  const Roster roster = roster_of(80, 3);
  for (std::uint32_t self = 0; self < 80; ++self) {
    std::map<std::uint32_t, int> in_site;
    for (const BrokerId broker : sample_of_brokers(roster, BrokerId{self})) ++in_site[roster[broker].site];
    EXPECT_EQ(in_site[0] + in_site[1] + in_site[2], 10);
    for (const auto& [site, count] : in_site) EXPECT_LE(count, 4);
  }
}

TEST(SampleOfBrokers, HasExactlyHalfInEachOfTwoEqualSites) {
  for (const std::uint32_t brokers : {6, 10, 12, 80}) {
    const Roster roster = roster_of(brokers, 2);
    for (std::uint32_t self = 0; self < brokers; ++self) {
      const std::vector<BrokerId> sample = sample_of_brokers(roster, BrokerId{self});
      const std::size_t in_first = std::ranges::count(sample, 0u, [&](BrokerId broker) { return roster[broker].site; });
      EXPECT_EQ(2 * in_first, sample.size()) << "broker " << self << " of " << brokers;
    }
  }
}

}  // namespace
}  // namespace weir::directory
