#include "core/cluster/relay_layout.h"

#include <algorithm>
#include <bit>

namespace weir {

std::uint32_t RelayLayout::relay_tiers(BrokerId broker) const {
  if (relay_fanout_ == 0) return 0;
  return rings_.ring_of(broker).size() > relay_fanout_ ? 2 : 1;
}

/// For the second tier, a site's brokers are divided round-robin into blocks, each with relays of its own.
std::size_t RelayLayout::relay_blocks(BrokerId child, std::uint32_t tier) const {
  return tier == 1 || relay_fanout_ == 0 ? 1 : (rings_.ring_of(child).size() + relay_fanout_ - 1) / relay_fanout_;
}

/// The brokers that may be the child's relays in that tier, beginning with those of the lanes.
std::vector<BrokerId> RelayLayout::relay_ring(BrokerId child, std::uint32_t tier) const {
  const std::vector<BrokerId>& site = rings_.ring_of(child);
  const std::size_t blocks = relay_blocks(child, tier);
  std::vector<BrokerId> ring;
  for (std::size_t slot = rings_.slot_of(child) % blocks; slot < site.size(); slot += blocks)
    ring.push_back(site[slot]);
  // The busiest roles have the slots at the start.
  if (tier == 1 || relay_fanout_ == 0)
    std::rotate(ring.begin(), ring.begin() + 2 * rings_.streams_in_site() % ring.size(), ring.end());
  else
    std::ranges::reverse(ring);
  return ring;
}

std::vector<BrokerId> RelayLayout::relays(BrokerId child, std::uint32_t lane, std::uint32_t tier) const {
  const std::vector<BrokerId> ring = relay_ring(child, tier);
  const std::size_t standbys = tier == 1 || relay_fanout_ == 0 ? rings_.streams_in_site() : 0;
  // Blocks share out the work too. Where they outnumber the lanes, one relay in each will do, and an edge's fence is
  // then one packet.
  if (relay_blocks(child, tier) > rings_.membership().shape.lanes) lane = 0;
  std::vector<BrokerId> list;
  rings_.extend(list, ring, lane, 1);
  rings_.extend(list, ring, rings_.membership().shape.lanes + standbys + lane, SiteRings::kLocalChoices - 2);
  if (!std::ranges::count(list, child)) list.push_back(child);
  return list;
}

/// The brokers that may relay streams which have left their lanes. Those that hold streams are busiest when this is
/// needed, so they are left out if there are enough others.
std::vector<BrokerId> RelayLayout::spare_ring(BrokerId child, std::uint32_t tier) const {
  std::vector<BrokerId> ring = relay_ring(child, tier);
  const std::size_t lanes = rings_.membership().shape.lanes, holders = 2 * rings_.streams_in_site();
  ring.erase(ring.begin(), ring.begin() + std::min(lanes, ring.size()));
  if (tier == 1 && ring.size() >= 2 * holders) ring.resize(ring.size() - holders);
  return ring;
}

std::uint32_t RelayLayout::most_spread(BrokerId child, std::uint32_t tier) const {
  constexpr std::size_t kFewestChildren = 3;
  const std::size_t brokers = rings_.ring_of(child).size() / relay_blocks(child, tier);
  return std::bit_floor(std::min(std::max<std::size_t>(brokers / kFewestChildren, 1), spare_ring(child, tier).size()));
}

std::optional<BrokerId> RelayLayout::own_relay(BrokerId child, std::uint32_t stream, std::uint32_t spread,
                                               std::uint32_t tier) const {
  if (spread == 0) return std::nullopt;
  std::vector<BrokerId> ring = spare_ring(child, tier);
  if (ring.empty()) return std::nullopt;
  // The parts' relays lie evenly around the ring. Doubling the spread leaves half of the children where they are.
  const std::size_t place = rings_.slot_of(child) / relay_blocks(child, tier);
  std::size_t start = stream;
  for (std::uint32_t bit = 1; bit < spread; bit *= 2)
    if (place & bit) start += ring.size() / (2 * bit);
  std::vector<BrokerId> list;
  rings_.extend(list, ring, start, 1);
  return list.empty() ? std::nullopt : std::optional(list.front());
}

}  // namespace weir
