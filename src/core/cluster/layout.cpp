#include "core/cluster/layout.h"

#include <algorithm>
#include <bit>
#include <map>
#include <optional>
#include <set>

// Within a site, the busiest roles take consecutive slots on the ring of its brokers: first the streams' primaries,
// then their backups, then the relays, then the standbys. No broker gets two until every broker has one. The ring has
// the first broker of every machine, then the second of every machine, and so on, so that those roles spread over
// machines too.

namespace weir {
namespace {
constexpr std::size_t kLocalChoices = 5, kChoicesInEachOtherSite = 2;
}

Layout::Layout(Membership membership, std::uint32_t relay_fanout)
    : membership_(std::move(membership)),
      relay_fanout_(relay_fanout == 1 ? 2 : relay_fanout),
      sites_(membership_.shape.sites) {
  const std::uint32_t count = membership_.members.size();
  std::map<std::string_view, std::uint32_t> first_on_machine;
  std::vector<std::uint32_t> brokers_on_machine(count), nth_on_machine(count);
  std::set<std::uint32_t> machines_in_service;
  for (std::uint32_t id = 0; id < count; ++id) {
    const Member& member = membership_.members[id];
    const std::uint32_t machine =
        member.machine.empty() ? id : first_on_machine.try_emplace(member.machine, id).first->second;
    machines_.push_back(machine);
    nth_on_machine[id] = brokers_on_machine[machine]++;
    sites_[member.site % sites_.size()].push_back(BrokerId{id});
    if (may_take_roles(BrokerId{id})) machines_in_service.insert(machine);
  }
  can_keep_copies_apart_ = machines_in_service.size() > 1;

  ranks_.resize(count);
  for (std::vector<BrokerId>& ring : sites_) {
    std::ranges::sort(ring, {},
                      [&](BrokerId broker) { return std::pair(nth_on_machine[raw(broker)], machine_of(broker)); });
    for (std::uint32_t rank = 0; rank < ring.size(); ++rank) ranks_[raw(ring[rank])] = rank;
  }
}

std::uint32_t Layout::streams_in_site() const {
  return std::max(1u, membership_.shape.streams / membership_.shape.sites);
}

/// Adds up to `count` brokers that may take roles and are not on the list yet. Each is the first, going round `ring`
/// from `start`, of those whose machine has the fewest on the list.
void Layout::extend(std::vector<BrokerId>& list, const std::vector<BrokerId>& ring, std::size_t start,
                    std::size_t count) const {
  for (; count > 0; --count) {
    std::optional<BrokerId> best;
    std::ptrdiff_t fewest = std::ssize(list) + 1;
    for (std::size_t step = 0; step < ring.size() && fewest > 0; ++step) {
      const BrokerId broker = ring[(start + step) % ring.size()];
      if (!may_take_roles(broker) || std::ranges::count(list, broker)) continue;
      const auto beside = std::ranges::count_if(list, [&](BrokerId listed) { return share_a_machine(listed, broker); });
      if (beside >= fewest) continue;
      best = broker;
      fewest = beside;
    }
    if (!best) return;
    list.push_back(*best);
  }
}

void Layout::add_other_sites(std::vector<BrokerId>& list, std::uint32_t site, std::size_t start) const {
  for (std::size_t step = 1; step < sites_.size(); ++step)
    extend(list, sites_[(site + step) % sites_.size()], start, kChoicesInEachOtherSite);
}

BrokerId Layout::home_of(LogId group) const {
  return BrokerId{(raw(group) - membership_.shape.streams) / membership_.shape.groups_per_broker};
}

/// The brokers that may take over this one's sessions. Relays are left out if they are few: when one fails, the others
/// have its lane to carry.
std::vector<BrokerId> Layout::failover_targets_in_site(BrokerId broker) const {
  std::vector<BrokerId> ring = site_of(broker);
  const std::size_t first_relay = 2 * streams_in_site(), relays = membership_.shape.lanes;
  if (ring.size() >= std::max(first_relay + relays, 5 * relays))
    ring.erase(ring.begin() + first_relay, ring.begin() + first_relay + relays);
  return ring;
}

std::vector<BrokerId> Layout::holders(LogId log) const {
  std::vector<BrokerId> list = membership_.is_stream(log) ? stream_holders(log) : group_holders(log);
  put_backup_on_another_machine(list);
  return list;
}

std::vector<BrokerId> Layout::stream_holders(LogId stream) const {
  const Shape& shape = membership_.shape;
  const std::uint32_t site = raw(stream) % shape.sites, slot = raw(stream) / shape.sites, streams = streams_in_site();
  const auto& ring = sites_[site];
  std::vector<BrokerId> list;
  extend(list, ring, slot, 1);
  // If the backup's slot is on the primary's machine, the streams trade slots, so that no relay gets a backup as well.
  std::size_t backup = streams + slot;
  for (std::uint32_t step = 1; step < streams && !list.empty() && share_a_machine(list[0], ring[backup % ring.size()]);
       ++step)
    backup = streams + (slot + step) % streams;
  extend(list, ring, backup, 1);
  extend(list, ring, 2 * streams + shape.lanes + slot, kLocalChoices - 2);
  add_other_sites(list, site, slot);
  return list;
}

/// Each of a broker's groups has a different backup, so that its crash spreads over several.
std::vector<BrokerId> Layout::group_holders(LogId group) const {
  const Shape& shape = membership_.shape;
  const BrokerId home = home_of(group);
  const std::vector<BrokerId> ring = failover_targets_in_site(home);
  const std::size_t rank = rank_in_site(home), nth = (raw(group) - shape.streams) % shape.groups_per_broker;
  const auto own_place = std::ranges::find(ring, home);
  const std::size_t next = (own_place == ring.end() ? rank : own_place - ring.begin()) + 1;

  // Collect the places on the ring of the brokers on other machines, from the next one on. Where several brokers of one
  // machine stand in a row, as they do if it has more than the others, each starts further along, so that they do not
  // all choose the same failover targets.
  std::vector<std::size_t> places;
  std::size_t own_in_a_row = 0;
  for (std::size_t place = next; place < next + ring.size(); ++place) {
    const BrokerId broker = ring[place % ring.size()];
    if (machine_of(broker) != machine_of(home)) places.push_back(place);
    if (places.empty() && broker != home) ++own_in_a_row;
  }
  const std::size_t backup = places.empty() ? next + nth % std::max<std::size_t>(1, ring.size() - 1)
                                            : places[(own_in_a_row * shape.groups_per_broker + nth) % places.size()];
  std::vector<BrokerId> list;
  extend(list, {home}, 0, 1);
  extend(list, ring, backup, kLocalChoices - 1);
  // The only brokers on a second machine may be relays.
  if (list.size() > 1 && share_a_machine(list[0], list[1])) extend(list, site_of(home), rank + nth, 1);
  add_other_sites(list, membership_[home].site, rank + nth);
  return list;
}

/// This matters for a site with a single machine. A backup in another site is slower, but survives the loss of that
/// machine.
void Layout::put_backup_on_another_machine(std::vector<BrokerId>& holders) const {
  if (holders.size() < 2) return;
  const auto backup = std::find_if(holders.begin() + 1, holders.end(),
                                   [&](BrokerId holder) { return !share_a_machine(holders[0], holder); });
  if (backup != holders.end()) std::rotate(holders.begin() + 1, backup, backup + 1);
}

std::uint32_t Layout::relay_tiers(BrokerId broker) const {
  if (relay_fanout_ == 0) return 0;
  return site_of(broker).size() > relay_fanout_ ? 2 : 1;
}

/// For the second tier, a site's brokers are divided round-robin into blocks, each with relays of its own.
std::size_t Layout::relay_blocks(BrokerId child, std::uint32_t tier) const {
  return tier == 1 || relay_fanout_ == 0 ? 1 : (site_of(child).size() + relay_fanout_ - 1) / relay_fanout_;
}

/// The brokers that may be the child's relays in that tier, beginning with those of the lanes.
std::vector<BrokerId> Layout::relay_ring(BrokerId child, std::uint32_t tier) const {
  const std::vector<BrokerId>& site = site_of(child);
  const std::size_t blocks = relay_blocks(child, tier);
  std::vector<BrokerId> ring;
  for (std::size_t rank = rank_in_site(child) % blocks; rank < site.size(); rank += blocks) ring.push_back(site[rank]);
  // The busiest roles have the slots at the start.
  if (tier == 1 || relay_fanout_ == 0)
    std::ranges::rotate(ring, ring.begin() + 2 * streams_in_site() % ring.size());
  else
    std::ranges::reverse(ring);
  return ring;
}

std::vector<BrokerId> Layout::relays(BrokerId child, std::uint32_t lane, std::uint32_t tier) const {
  const std::vector<BrokerId> ring = relay_ring(child, tier);
  const std::size_t standbys = tier == 1 || relay_fanout_ == 0 ? streams_in_site() : 0;
  std::vector<BrokerId> list;
  extend(list, ring, lane, 1);
  extend(list, ring, membership_.shape.lanes + standbys + lane, kLocalChoices - 2);
  if (!std::ranges::count(list, child)) list.push_back(child);
  return list;
}

std::uint32_t Layout::most_spread(BrokerId child, std::uint32_t tier) const {
  constexpr std::size_t kFewestChildren = 3;
  const std::size_t brokers = site_of(child).size() / relay_blocks(child, tier), lanes = membership_.shape.lanes;
  return brokers <= lanes ? 0 : std::bit_floor(std::clamp<std::size_t>(brokers / kFewestChildren, 1, brokers - lanes));
}

std::optional<BrokerId> Layout::own_relay(BrokerId child, std::uint32_t stream, std::uint32_t spread,
                                          std::uint32_t tier) const {
  if (spread == 0) return std::nullopt;
  std::vector<BrokerId> ring = relay_ring(child, tier);
  ring.erase(ring.begin(), ring.begin() + std::min<std::size_t>(membership_.shape.lanes, ring.size()));
  if (ring.empty()) return std::nullopt;
  // The parts' relays lie evenly around the ring. Doubling the spread leaves half of the children where they are.
  const std::size_t place = rank_in_site(child) / relay_blocks(child, tier);
  std::size_t start = stream;
  for (std::uint32_t bit = 1; bit < spread; bit *= 2)
    if (place & bit) start += ring.size() / (2 * bit);
  std::vector<BrokerId> list;
  extend(list, ring, start, 1);
  return list.empty() ? std::nullopt : std::optional(list.front());
}

LogId Layout::stream_for(BrokerId broker, std::uint32_t nth) const {
  const std::uint32_t slot = (rank_in_site(broker) + nth) % streams_in_site();
  return LogId{(slot * membership_.shape.sites + membership_[broker].site % membership_.shape.sites) %
               membership_.shape.streams};
}

std::vector<BrokerId> Layout::neighbours(BrokerId broker) const {
  std::vector<BrokerId> list{broker};
  extend(list, site_of(broker), rank_in_site(broker), kLocalChoices - 1);
  add_other_sites(list, membership_[broker].site, rank_in_site(broker));
  list.erase(list.begin());
  return list;
}

}  // namespace weir
