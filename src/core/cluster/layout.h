#pragma once

#include <vector>

#include "core/cluster/relay_layout.h"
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
  Layout(Membership membership, std::uint32_t relay_fanout);

  /// The primary, the backup, and then standbys, those of their sites first.
  std::vector<BrokerId> holders(LogId log) const;
  /// The most streams of which any broker may hold a copy when one other has failed. It is at least one.
  std::uint32_t most_streams_held() const;

  std::size_t brokers_in_site(BrokerId broker) const { return rings_.ring_of(broker).size(); }
  /// Relays form tiers below the streams, which are tier 0. This is the tier that `broker`, as an edge, attaches to.
  std::uint32_t relay_tiers(BrokerId broker) const { return RelayLayout(rings_, relay_fanout_).relay_tiers(broker); }
  /// Where `child` finds the lane's relay of that tier. It ends with `child`, which can always be its own relay.
  std::vector<BrokerId> relays(BrokerId child, std::uint32_t lane, std::uint32_t tier) const {
    return RelayLayout(rings_, relay_fanout_).relays(child, lane, tier);
  }
  /// The lane whose relay it is, if its site is so large that sessions can be kept away from the relays.
  std::optional<std::uint32_t> dedicated_lane(BrokerId broker) const;
  /// The most relays that one stream may have to itself. It is zero if there are no brokers besides the lanes' relays.
  std::uint32_t most_spread(BrokerId child, std::uint32_t tier) const {
    return RelayLayout(rings_, relay_fanout_).most_spread(child, tier);
  }
  /// Which of the `spread` relays that the stream has to itself is the child's. There is none if `spread` is zero.
  std::optional<BrokerId> own_relay(BrokerId child, std::uint32_t stream, std::uint32_t spread,
                                    std::uint32_t tier) const {
    return RelayLayout(rings_, relay_fanout_).own_relay(child, stream, spread, tier);
  }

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
  bool has_few_relays(const std::vector<BrokerId>& ring) const;
  std::vector<BrokerId> failover_targets_in_site(BrokerId broker) const;
  std::vector<BrokerId> stream_holders(LogId stream) const;
  std::vector<BrokerId> stream_holders_in_two_sites(LogId stream) const;
  std::vector<BrokerId> group_holders(LogId group) const;
  std::vector<BrokerId> group_holders_in_two_sites(LogId group) const;
  void put_backup_in_another_domain(std::vector<BrokerId>& holders) const;

  SiteRings rings_;
  SiteDistances distances_;
  std::uint32_t relay_fanout_ = 1;
  bool keeps_copies_in_two_sites_ = false, can_keep_copies_apart_ = false;
  mutable std::uint32_t most_streams_held_ = 0;  ///< Zero until it is asked for.
};

}  // namespace weir
