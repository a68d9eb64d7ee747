#pragma once

#include <vector>

#include "core/cluster/membership.h"

namespace weir {

/// Each site's brokers in a ring, from which the lists of candidates for all roles are made. The Layout owns it.
///
/// The busiest roles take consecutive slots on the ring: first the streams' primaries, then their backups, then the
/// relays, then the standbys. No broker gets two until every broker has one. The ring has the first broker of every
/// machine, then the second of every machine, and so on, so that those roles spread over machines too.
class SiteRings {
 public:
  /// How long a list is within one site.
  static constexpr std::size_t kLocalChoices = 5;

  SiteRings() = default;
  explicit SiteRings(Membership membership);

  const Membership& membership() const { return membership_; }
  std::uint32_t site_of(BrokerId broker) const { return membership_[broker].site % rings_.size(); }
  const std::vector<BrokerId>& ring(std::uint32_t site) const { return rings_[site]; }
  const std::vector<BrokerId>& ring_of(BrokerId broker) const { return rings_[site_of(broker)]; }
  std::size_t slot_of(BrokerId broker) const { return slots_[raw(broker)]; }
  std::uint32_t machine_of(BrokerId broker) const { return machines_[raw(broker)]; }
  /// Whether these are two brokers on one machine.
  bool share_a_machine(BrokerId one, BrokerId other) const {
    return one != other && membership_.has(one) && membership_.has(other) && machine_of(one) == machine_of(other);
  }
  std::uint32_t streams_in_site() const { return std::max(1u, membership_.shape.streams / membership_.shape.sites); }

  /// Adds up to `count` brokers that may take roles and are not on the list yet. Each is the first, going round `ring`
  /// from `start`, of those whose machine has the fewest on the list.
  void extend(std::vector<BrokerId>& list, const std::vector<BrokerId>& ring, std::size_t start,
              std::size_t count) const;
  /// Adds a few brokers of every site but that one.
  void add_other_sites(std::vector<BrokerId>& list, std::uint32_t site, std::size_t start) const;

 private:
  Membership membership_;
  std::vector<std::vector<BrokerId>> rings_;
  std::vector<std::uint32_t> machines_, slots_;  ///< By broker.
};

}  // namespace weir
