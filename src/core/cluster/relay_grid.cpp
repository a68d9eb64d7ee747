#include "core/cluster/relay_grid.h"

#include <algorithm>

namespace weir {
namespace {
/// A second tier costs a hop, which smaller blocks would not repay.
constexpr std::uint32_t kFewestEdgesInBlock = 6;
}  // namespace

RelayGrid::RelayGrid(const SiteRings& rings, std::uint32_t site, RelayLimits limits) {
  const Membership& membership = rings.membership();
  // A broker that is draining still counts, or a rolling restart could move every edge twice for each broker.
  edges = std::ranges::count_if(rings.ring(site), [&](BrokerId broker) { return !membership[broker].retired; });
  lanes = lanes_in_block = membership.shape.lanes;
  if (limits.fanout == 0) return;

  while (2 * lanes * blocks <= edges * RelayLimits::kUsualPercent / 100) {
    if (blocks > lanes && 2 * lanes <= membership.shape.streams)
      lanes *= 2;
    else if (edges >= 2 * blocks * kFewestEdgesInBlock)
      blocks *= 2;
    else
      break;
  }
  const std::uint32_t fanout = std::max(limits.fanout, 2u);
  blocks = std::max(blocks, (edges + fanout - 1) / fanout);
  tiers = blocks > 1 ? 2 : 1;
  lanes_in_block = lanes;
  while (lanes_in_block > 1 && lanes_in_block * blocks > edges * limits.percent / 100) lanes_in_block /= 2;
  lanes = std::max(membership.shape.lanes, lanes_in_block);
}

/// The relays take the slots after the streams' holders, block by block. The first few are the first tier too, which
/// saves them a copy of their lanes. Standbys are the brokers that have no such role, if there are any.
std::vector<BrokerId> RelayGrid::relays(const SiteRings& rings, BrokerId child, std::uint32_t lane,
                                        std::uint32_t tier) const {
  const std::vector<BrokerId>& ring = rings.ring_of(child);
  const std::size_t block = tier > 1 ? rings.slot_of(child) % blocks : 0, place = block * lanes_in_block + lane;
  const std::size_t first = 2 * rings.streams_in_site();
  const std::size_t first_spare = first + std::max(lanes_in_block * blocks, lanes + rings.streams_in_site());
  const std::size_t standby = first_spare + (ring.size() > first_spare ? place % (ring.size() - first_spare) : place);
  std::vector<BrokerId> list;
  rings.extend(list, {ring[(first + place) % ring.size()]}, 0, 1);
  rings.extend(list, ring, standby, SiteRings::kLocalChoices - 1 - list.size());
  if (!std::ranges::count(list, child)) list.push_back(child);
  return list;
}

}  // namespace weir
