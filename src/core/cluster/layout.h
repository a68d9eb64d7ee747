#pragma once

#include <optional>
#include <vector>

#include "core/cluster/membership.h"

namespace weir {

/// Which brokers should hold each role, best first. ClusterView owns it. It is a pure function of the membership, so
/// brokers agree on it without exchanging messages: a role belongs with the first broker on its list that is up.
///
/// Brokers on one machine may fail together. So each list includes as many machines as it can before it repeats one,
/// and a log's first two holders are on different machines unless every broker that may take roles is on the same one.
class Layout {
 public:
  Layout() = default;
  Layout(Membership membership, std::uint32_t relay_fanout);

  /// The primary, the backup, and then standbys: the log's own site before the others. Only if that site has a
  /// single machine is the backup in another.
  std::vector<BrokerId> holders(LogId log) const;

  std::size_t brokers_in_site(BrokerId broker) const { return site_of(broker).size(); }
  /// Relays form tiers below the streams, which are tier 0. This is the tier that `broker`, as an edge, attaches to.
  std::uint32_t relay_tiers(BrokerId broker) const;
  /// Where `child` finds the lane's relay of that tier. It ends with `child`, which can always be its own relay.
  std::vector<BrokerId> relays(BrokerId child, std::uint32_t lane, std::uint32_t tier) const;
  /// The most relays that one stream may have to itself. It is zero if there are no brokers besides the lanes' relays.
  std::uint32_t most_spread(BrokerId child, std::uint32_t tier) const;
  /// Which of the `spread` relays that the stream has to itself is the child's. There is none if `spread` is zero.
  std::optional<BrokerId> own_relay(BrokerId child, std::uint32_t stream, std::uint32_t spread,
                                    std::uint32_t tier) const;

  /// The stream for the nth new publisher that comes to `broker`: near it, and spread evenly however clients arrive.
  LogId stream_for(BrokerId broker, std::uint32_t nth) const;
  /// The broker that leads this session group when all is well.
  BrokerId home_of(LogId group) const;
  /// A few others for a client to fall back on, nearest first.
  std::vector<BrokerId> neighbours(BrokerId broker) const;

  /// Whether these are two brokers on one machine.
  bool share_a_machine(BrokerId one, BrokerId other) const {
    return one != other && membership_.has(one) && membership_.has(other) && machine_of(one) == machine_of(other);
  }
  /// Whether the brokers that may take roles are on two machines or more.
  bool can_keep_copies_apart() const { return can_keep_copies_apart_; }

 private:
  std::uint32_t machine_of(BrokerId broker) const { return machines_[raw(broker)]; }
  bool may_take_roles(BrokerId broker) const { return !membership_[broker].draining && !membership_[broker].retired; }
  const std::vector<BrokerId>& site_of(BrokerId broker) const {
    return sites_[membership_[broker].site % sites_.size()];
  }
  std::size_t rank_in_site(BrokerId broker) const { return ranks_[raw(broker)]; }
  std::uint32_t streams_in_site() const;
  std::size_t relay_blocks(BrokerId child, std::uint32_t tier) const;
  std::vector<BrokerId> relay_ring(BrokerId child, std::uint32_t tier) const;
  std::vector<BrokerId> failover_targets_in_site(BrokerId broker) const;
  std::vector<BrokerId> stream_holders(LogId stream) const;
  std::vector<BrokerId> group_holders(LogId group) const;
  void put_backup_on_another_machine(std::vector<BrokerId>& holders) const;
  void extend(std::vector<BrokerId>& list, const std::vector<BrokerId>& ring, std::size_t start,
              std::size_t count) const;
  void add_other_sites(std::vector<BrokerId>& list, std::uint32_t site, std::size_t start) const;

  Membership membership_;
  std::uint32_t relay_fanout_ = 1;
  std::vector<std::vector<BrokerId>> sites_;
  // By broker: a number for its machine, and its place on its site's ring.
  std::vector<std::uint32_t> machines_, ranks_;
  bool can_keep_copies_apart_ = false;
};

}  // namespace weir
