#include "core/cluster/layout.h"

#include <algorithm>
#include <set>

namespace weir {

Layout::Layout(Membership membership, std::uint32_t relay_fanout, std::uint32_t relay_percent)
    : rings_(std::move(membership)), distances_(rings_.membership()) {
  for (std::uint32_t site = 0; site < rings_.membership().shape.sites; ++site)
    grids_.emplace_back(rings_, site, RelayLimits{relay_fanout, relay_percent});
  keeps_copies_in_two_sites_ = rings_.membership().asks_for_two_sites() && distances_.sites().size() > 1;
  std::set<std::uint32_t> machines_in_service;
  for (std::uint32_t id = 0; id < rings_.membership().members.size(); ++id)
    if (rings_.membership().members[id].is_in_service()) machines_in_service.insert(rings_.machine_of(BrokerId{id}));
  can_keep_copies_apart_ = keeps_copies_in_two_sites_ || machines_in_service.size() > 1;
}

bool Layout::may_fail_together(BrokerId one, BrokerId other) const {
  if (!keeps_copies_in_two_sites_) return rings_.share_a_machine(one, other);
  return one != other && rings_.membership().has(one) && rings_.membership().has(other) &&
         rings_.site_of(one) == rings_.site_of(other);
}

std::uint32_t Layout::most_streams_held() const {
  constexpr std::size_t kHoldersAndAStandby = 3;
  if (most_streams_held_ != 0) return most_streams_held_;
  most_streams_held_ = 1;
  std::vector<std::uint32_t> held(rings_.membership().members.size());
  for (std::uint32_t stream = 0; stream < rings_.membership().shape.streams; ++stream) {
    std::vector<BrokerId> brokers = holders(LogId{stream});
    brokers.resize(std::min(brokers.size(), kHoldersAndAStandby));
    for (const BrokerId broker : brokers) most_streams_held_ = std::max(most_streams_held_, ++held[raw(broker)]);
  }
  return most_streams_held_;
}

BrokerId Layout::home_of(LogId group) const {
  const Membership& membership = rings_.membership();
  const auto [origin, nth] = membership.origin_of(group);
  if (!membership.has(origin) || nth >= membership[origin].group_homes.size()) return origin;
  const BrokerId home{membership[origin].group_homes[nth]};
  return membership.has(home) && membership[home].is_in_service() ? home : origin;
}

std::uint32_t Layout::dedicated_lanes(BrokerId broker) const {
  const std::uint32_t lanes = relay_grid(broker).lanes;
  return brokers_in_site(broker) >= std::max(2 * rings_.streams_in_site() + lanes, 5 * lanes) ? lanes : 0;
}

std::optional<std::uint32_t> Layout::dedicated_lane(BrokerId broker) const {
  const std::size_t first = 2 * rings_.streams_in_site(), slot = rings_.slot_of(broker);
  if (relay_tiers(broker) == 0 || slot < first || slot >= first + dedicated_lanes(broker)) return std::nullopt;
  return slot - first;
}

/// The brokers that may take over this one's sessions.
std::vector<BrokerId> Layout::failover_targets_in_site(BrokerId broker) const {
  std::vector<BrokerId> ring = rings_.ring_of(broker);
  const std::size_t first = 2 * rings_.streams_in_site();
  if (const std::uint32_t lanes = dedicated_lanes(broker))
    ring.erase(ring.begin() + first, ring.begin() + first + lanes);
  return ring;
}

std::vector<BrokerId> Layout::holders(LogId log) const {
  const bool is_stream = rings_.membership().is_stream(log);
  std::vector<BrokerId> list;
  if (keeps_copies_in_two_sites_)
    list = is_stream ? stream_holders_in_two_sites(log) : group_holders_in_two_sites(log);
  else
    list = is_stream ? stream_holders(log) : group_holders(log);
  put_backup_in_another_domain(list);
  return list;
}

std::vector<BrokerId> Layout::stream_holders(LogId stream) const {
  const Shape& shape = rings_.membership().shape;
  const std::uint32_t site = raw(stream) % shape.sites, slot = raw(stream) / shape.sites,
                      streams = rings_.streams_in_site();
  const auto& ring = rings_.ring(site);
  std::vector<BrokerId> list;
  rings_.extend(list, ring, slot, 1);
  // If the backup's slot is on the primary's machine, the streams trade slots, so that no relay gets a backup as well.
  std::size_t backup = streams + slot;
  for (std::uint32_t step = 1;
       step < streams && !list.empty() && rings_.share_a_machine(list[0], ring[backup % ring.size()]); ++step)
    backup = streams + (slot + step) % streams;
  rings_.extend(list, ring, backup, 1);
  rings_.extend(list, ring, 2 * streams + shape.lanes + slot, SiteRings::kLocalChoices - 2);
  rings_.add_other_sites(list, site, slot);
  return list;
}

/// Every event waits for both holders, and so does every change of filter anywhere. So the streams of a far site are
/// kept in the sites that are near each other, in the slots of those sites' standbys.
std::vector<BrokerId> Layout::stream_holders_in_two_sites(LogId stream) const {
  const Shape& shape = rings_.membership().shape;
  const std::uint32_t served = raw(stream) % shape.sites, slot = raw(stream) / shape.sites;
  const std::uint32_t streams = rings_.streams_in_site(), standby = 2 * streams + shape.lanes + slot;
  const std::vector<std::uint32_t>& central = distances_.central();
  const bool is_guest = std::ranges::count(central, served) == 0;
  const std::uint32_t site = is_guest ? central[(served + slot) % central.size()] : served;
  const std::vector<std::uint32_t>& nearest = distances_.nearest_to(site);
  const std::uint32_t backups_site = nearest[slot % nearest.size()];
  std::vector<BrokerId> list;
  rings_.extend(list, rings_.ring(site), is_guest ? standby : slot, 1);
  rings_.extend(list, rings_.ring(backups_site), is_guest ? standby : streams + slot, 1);
  for (const std::uint32_t holders_site : {site, backups_site})
    rings_.extend(list, rings_.ring(holders_site), standby + streams, 2);
  rings_.add_other_sites(list, site, raw(stream));
  return list;
}

/// The primary stays with its clients. A site's groups have their backups on all brokers of the nearest sites.
std::vector<BrokerId> Layout::group_holders_in_two_sites(LogId group) const {
  const Shape& shape = rings_.membership().shape;
  const BrokerId home = home_of(group);
  const std::uint32_t site = rings_.site_of(home), nth = (raw(group) - shape.streams) % shape.groups_per_broker;
  const std::size_t number = rings_.slot_of(home) * shape.groups_per_broker + nth;
  // If the site has no broker in service, its groups spread over all others.
  const auto& nearest = distances_.nearest_to(site).empty() ? distances_.sites() : distances_.nearest_to(site);
  std::vector<BrokerId> list;
  rings_.extend(list, {home}, 0, 1);
  rings_.extend(list, rings_.ring(site), rings_.slot_of(home) + 1 + nth, 2);
  rings_.extend(list, rings_.ring(nearest[number % nearest.size()]), number / nearest.size(), 3);
  rings_.add_other_sites(list, site, number);
  return list;
}

/// Each of a broker's groups has a different backup, so that its crash spreads over several.
std::vector<BrokerId> Layout::group_holders(LogId group) const {
  const Shape& shape = rings_.membership().shape;
  const BrokerId home = home_of(group);
  const std::vector<BrokerId> ring = failover_targets_in_site(home);
  const std::size_t slot = rings_.slot_of(home), nth = (raw(group) - shape.streams) % shape.groups_per_broker;
  const auto own_place = std::ranges::find(ring, home);
  const std::size_t next = (own_place == ring.end() ? slot : own_place - ring.begin()) + 1;

  // Collect the places on the ring of the brokers on other machines, from the next one on. Where several brokers of one
  // machine stand in a row, as they do if it has more than the others, each starts further along, so that they do not
  // all choose the same failover targets.
  std::vector<std::size_t> places;
  std::size_t own_in_a_row = 0;
  for (std::size_t place = next; place < next + ring.size(); ++place) {
    const BrokerId broker = ring[place % ring.size()];
    if (rings_.machine_of(broker) != rings_.machine_of(home)) places.push_back(place);
    if (places.empty() && broker != home) ++own_in_a_row;
  }
  const auto backup_of = [&](std::size_t which) {
    return places.empty() ? next + which % std::max<std::size_t>(1, ring.size() - 1)
                          : places[(own_in_a_row * shape.groups_per_broker + which) % places.size()];
  };
  // Of two groups, each has the other's backup as its third choice, which needs no further link.
  const std::size_t third = backup_of(shape.groups_per_broker == 2 ? 0 : nth);
  std::vector<BrokerId> list;
  rings_.extend(list, {home}, 0, 1);
  rings_.extend(list, ring, backup_of(nth), 1);
  rings_.extend(list, ring, third, SiteRings::kLocalChoices - 2);
  // The only brokers on a second machine may be relays.
  if (list.size() > 1 && rings_.share_a_machine(list[0], list[1]))
    rings_.extend(list, rings_.ring_of(home), slot + nth, 1);
  rings_.add_other_sites(list, rings_.membership()[home].site, slot + nth);
  return list;
}

/// With copies in one site, this matters for a site with a single machine. A backup in another site is slower, but
/// survives the loss of that machine.
void Layout::put_backup_in_another_domain(std::vector<BrokerId>& holders) const {
  if (holders.size() < 2) return;
  const auto backup = std::find_if(holders.begin() + 1, holders.end(),
                                   [&](BrokerId holder) { return !may_fail_together(holders[0], holder); });
  if (backup != holders.end()) std::rotate(holders.begin() + 1, backup, backup + 1);
}

LogId Layout::stream_for(BrokerId broker, std::uint32_t nth) const {
  // Where relays have brokers of their own, each site begins in another lane, so that a few publishers do not share
  // one.
  const bool are_relays_apart =
      brokers_in_site(broker) >= 2 * rings_.streams_in_site() + rings_.membership().shape.lanes;
  const std::uint32_t first = rings_.slot_of(broker) + (are_relays_apart ? rings_.site_of(broker) : 0);
  const std::uint32_t slot = (first + nth) % rings_.streams_in_site();
  return LogId{
      (slot * rings_.membership().shape.sites + rings_.membership()[broker].site % rings_.membership().shape.sites) %
      rings_.membership().shape.streams};
}

std::vector<BrokerId> Layout::neighbours(BrokerId broker) const {
  std::vector<BrokerId> list{broker};
  rings_.extend(list, rings_.ring_of(broker), rings_.slot_of(broker), SiteRings::kLocalChoices - 1);
  rings_.add_other_sites(list, rings_.membership()[broker].site, rings_.slot_of(broker));
  list.erase(list.begin());
  return list;
}

}  // namespace weir
