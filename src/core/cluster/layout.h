#pragma once

#include <optional>
#include <vector>

#include "core/cluster/relay_grid.h"
#include "core/cluster/site_distances.h"

namespace weir {

/// Which brokers should hold each role, best first. ClusterView owns it. It is a pure function of the membership, so
/// brokers agree on it without exchanging messages: a role belongs with the first broker on its list that is up.
///
/// Brokers in one *failure domain* may fail together. That is a machine, or a site if copies are kept in two sites.
/// Each list includes as many machines as it can before it repeats one, and a log's first two holders are in different
/// domains unless every broker that may take roles is in the same one.
class Layout {
 public:
  Layout() = default;
  Layout(Membership membership, std::uint32_t relay_fanout, std::uint32_t relay_percent = RelayLimits::kUsualPercent);

  /// The primary, the backup, and then standbys, those of their sites first.
  std::vector<BrokerId> holders(LogId log) const;
  /// The most streams of which any broker may hold a copy when one other has failed. It is at least one.
  std::uint32_t most_streams_held() const;

  std::size_t brokers_in_site(BrokerId broker) const { return rings_.ring_of(broker).size(); }
  const RelayGrid& relay_grid(BrokerId broker) const { return grids_[rings_.site_of(broker)]; }
  /// Relays form tiers below the streams, which are tier 0. This is the tier that `broker`, as an edge, attaches to.
  std::uint32_t relay_tiers(BrokerId broker) const { return relay_grid(broker).tiers; }
  /// Where `child` finds the lane's relay of that tier. It includes `child`, which can always be its own relay.
  std::vector<BrokerId> relays(BrokerId child, std::uint32_t lane, std::uint32_t tier) const {
    return relay_grid(child).relays(rings_, child, lane, tier);
  }
  /// The stream's lane in that tier of the broker's site. Each site's streams are dealt out among the lanes, so that
  /// the lanes carry alike however unevenly sites publish.
  std::uint32_t lane_of(std::uint32_t stream, BrokerId broker, std::uint32_t tier = 1) const {
    return rings_.membership().shape.place_by_site(stream) % relay_grid(broker).lanes_in(tier);
  }
  /// The lane that it brings into its site, if the site is so large that sessions can be kept away from such relays.
  std::optional<std::uint32_t> dedicated_lane(BrokerId broker) const;

  /// The stream for the nth new publisher that comes to `broker`: near it, and spread evenly however clients arrive.
  LogId stream_for(BrokerId broker, std::uint32_t nth) const;
  /// The broker that leads this session group when all is well.
  BrokerId home_of(LogId group) const;
  /// A few others for a client to fall back on, nearest first.
  std::vector<BrokerId> neighbours(BrokerId broker) const;

  /// Whether `copies=two-sites` is in force: most brokers ask for it, and two sites have a broker in service.
  bool keeps_copies_in_two_sites() const { return keeps_copies_in_two_sites_; }
  /// Whether these are two brokers in one failure domain.
  bool may_fail_together(BrokerId one, BrokerId other) const;
  /// Whether these may become a log's two holders. One machine will do when there is nothing better, but one site never
  /// does if two were asked for. So an acknowledgement always means two sites, and a site that is cut off deposes
  /// nobody.
  bool may_pair(BrokerId one, BrokerId other) const {
    return !keeps_copies_in_two_sites_ || !may_fail_together(one, other);
  }
  /// Whether the brokers that may take roles are in two failure domains or more.
  bool can_keep_copies_apart() const { return can_keep_copies_apart_; }

 private:
  /// How many brokers of that one's site have a dedicated lane.
  std::uint32_t dedicated_lanes(BrokerId broker) const;
  std::vector<BrokerId> failover_targets_in_site(BrokerId broker) const;
  std::vector<BrokerId> stream_holders(LogId stream) const;
  std::vector<BrokerId> stream_holders_in_two_sites(LogId stream) const;
  std::vector<BrokerId> group_holders(LogId group) const;
  std::vector<BrokerId> group_holders_in_two_sites(LogId group) const;
  void put_backup_in_another_domain(std::vector<BrokerId>& holders) const;

  SiteRings rings_;
  SiteDistances distances_;
  std::vector<RelayGrid> grids_;  ///< By site.
  bool keeps_copies_in_two_sites_ = false, can_keep_copies_apart_ = false;
  mutable std::uint32_t most_streams_held_ = 0;  ///< Zero until it is asked for.
};

}  // namespace weir
