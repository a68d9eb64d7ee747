#include "core/cluster/relay_layout.h"

#include <algorithm>

namespace weir {

std::uint32_t RelayLayout::relay_tiers(BrokerId broker) const {
  if (relay_fanout_ == 0) return 0;
  return rings_.ring_of(broker).size() > relay_fanout_ ? 2 : 1;
}

std::vector<BrokerId> RelayLayout::relays(BrokerId child, std::uint32_t lane, std::uint32_t tier) const {
  const auto& ring = rings_.ring_of(child);
  const std::size_t lanes = rings_.membership().shape.lanes, first_slot = 2 * rings_.streams_in_site();
  std::vector<BrokerId> list;
  if (tier == 1 || relay_fanout_ == 0) {
    rings_.extend(list, ring, first_slot + lane, 1);
    rings_.extend(list, ring, first_slot + lanes + rings_.streams_in_site() + lane, SiteRings::kLocalChoices - 2);
  } else {
    // The site's brokers are divided round-robin into blocks. A block's relays are taken from its end, because the
    // busiest roles have the slots at its start.
    const std::size_t blocks = (ring.size() + relay_fanout_ - 1) / relay_fanout_;
    std::vector<BrokerId> block;
    for (std::size_t slot = rings_.slot_of(child) % blocks; slot < ring.size(); slot += blocks)
      block.push_back(ring[slot]);
    std::ranges::reverse(block);
    rings_.extend(list, block, lane, 1);
    rings_.extend(list, block, lanes + lane, SiteRings::kLocalChoices - 2);
  }
  if (!std::ranges::count(list, child)) list.push_back(child);
  return list;
}

}  // namespace weir
