#include "cluster/layout.h"

#include <algorithm>

// Within a site, the heavy roles take consecutive slots on the ring of its brokers: first the streams' primaries, then
// their backups, then the relays, then the stand-ins. No broker gets two until every broker has one.

namespace weir {
namespace {
constexpr std::size_t kLocalChoices = 5, kChoicesInEachOtherSite = 2;
}

Layout::Layout(Roster roster, std::uint32_t relay_fanout)
    : roster_(std::move(roster)), relay_fanout_(relay_fanout == 1 ? 2 : relay_fanout), sites_(roster_.shape.sites) {
  for (std::uint32_t id = 0; id < roster_.members.size(); ++id)
    sites_[roster_.members[id].site % sites_.size()].push_back(BrokerId{id});
}

std::size_t Layout::rank_in_site(BrokerId broker) const {
  const auto& ring = site_of(broker);
  return std::ranges::lower_bound(ring, broker) - ring.begin();
}

std::uint32_t Layout::streams_in_site() const { return std::max(1u, roster_.shape.streams / roster_.shape.sites); }

/// Adds up to `count` brokers that may take roles and are not on the list yet, going round `ring` from `start`.
void Layout::extend(std::vector<BrokerId>& list, const std::vector<BrokerId>& ring, std::size_t start,
                    std::size_t count) const {
  for (std::size_t step = 0; step < ring.size() && count > 0; ++step) {
    const BrokerId broker = ring[(start + step) % ring.size()];
    if (roster_[broker].draining || roster_[broker].retired || std::ranges::count(list, broker)) continue;
    list.push_back(broker);
    --count;
  }
}

void Layout::add_other_sites(std::vector<BrokerId>& list, std::uint32_t site, std::size_t start) const {
  for (std::size_t step = 1; step < sites_.size(); ++step)
    extend(list, sites_[(site + step) % sites_.size()], start, kChoicesInEachOtherSite);
}

BrokerId Layout::home_of(LogId group) const {
  return BrokerId{(raw(group) - roster_.shape.streams) / roster_.shape.groups_per_broker};
}

/// Those who may take over another's sessions. Relays are left out if they are few: when one fails, the others have its
/// lane to carry.
std::vector<BrokerId> Layout::heirs_in_site(BrokerId broker) const {
  std::vector<BrokerId> ring = site_of(broker);
  const std::size_t first_relay = 2 * streams_in_site(), relays = roster_.shape.lanes;
  if (ring.size() >= std::max(first_relay + relays, 5 * relays))
    ring.erase(ring.begin() + first_relay, ring.begin() + first_relay + relays);
  return ring;
}

std::vector<BrokerId> Layout::holders(LogId log) const {
  const Shape& shape = roster_.shape;
  std::vector<BrokerId> list;
  if (roster_.is_stream(log)) {
    const std::uint32_t site = raw(log) % shape.sites, slot = raw(log) / shape.sites, streams = streams_in_site();
    const auto& ring = sites_[site];
    extend(list, ring, slot, 1);
    extend(list, ring, streams + slot, 1);
    extend(list, ring, 2 * streams + shape.lanes + slot, kLocalChoices - 2);
    add_other_sites(list, site, slot);
    return list;
  }
  // Each of a broker's groups has a different backup, so that its crash spreads over several.
  const BrokerId home = home_of(log);
  const std::vector<BrokerId> ring = heirs_in_site(home);
  const std::size_t rank = rank_in_site(home), nth = (raw(log) - shape.streams) % shape.groups_per_broker;
  const auto own_place = std::ranges::find(ring, home);
  const std::size_t next = (own_place == ring.end() ? rank : own_place - ring.begin()) + 1;
  const std::size_t backup = next + nth % std::max<std::size_t>(1, ring.size() - 1);
  extend(list, {home}, 0, 1);
  extend(list, ring, backup, kLocalChoices - 1);
  add_other_sites(list, roster_[home].site, rank + nth);
  return list;
}

std::uint32_t Layout::relay_tiers(BrokerId broker) const {
  if (relay_fanout_ == 0) return 0;
  return site_of(broker).size() > relay_fanout_ ? 2 : 1;
}

std::vector<BrokerId> Layout::relays(BrokerId child, std::uint32_t lane, std::uint32_t tier) const {
  const auto& ring = site_of(child);
  const std::size_t lanes = roster_.shape.lanes, first_slot = 2 * streams_in_site();
  std::vector<BrokerId> list;
  if (tier == 1 || relay_fanout_ == 0) {
    extend(list, ring, first_slot + lane, 1);
    extend(list, ring, first_slot + lanes + streams_in_site() + lane, kLocalChoices - 2);
  } else {
    // The site is dealt into blocks. A block's relays come from its far end, away from the slots of the heavy roles.
    const std::size_t blocks = (ring.size() + relay_fanout_ - 1) / relay_fanout_;
    std::vector<BrokerId> block;
    for (std::size_t rank = rank_in_site(child) % blocks; rank < ring.size(); rank += blocks)
      block.push_back(ring[rank]);
    std::ranges::reverse(block);
    extend(list, block, lane, 1);
    extend(list, block, lanes + lane, kLocalChoices - 2);
  }
  if (!std::ranges::count(list, child)) list.push_back(child);
  return list;
}

LogId Layout::stream_for(BrokerId broker, std::uint32_t nth) const {
  const std::uint32_t slot = (rank_in_site(broker) + nth) % streams_in_site();
  return LogId{(slot * roster_.shape.sites + roster_[broker].site % roster_.shape.sites) % roster_.shape.streams};
}

std::vector<BrokerId> Layout::neighbours(BrokerId broker) const {
  std::vector<BrokerId> list{broker};
  extend(list, site_of(broker), rank_in_site(broker), kLocalChoices - 1);
  add_other_sites(list, roster_[broker].site, rank_in_site(broker));
  list.erase(list.begin());
  return list;
}

}  // namespace weir
