#pragma once

#include <optional>

#include "core/cluster/site_rings.h"

namespace weir {

/// Which brokers should be relays. The Layout makes one for each question, and documents the methods.
class RelayLayout {
 public:
  RelayLayout(const SiteRings& rings, std::uint32_t relay_fanout)
      : rings_(rings), relay_fanout_(relay_fanout == 1 ? 2 : relay_fanout) {}

  std::uint32_t relay_tiers(BrokerId broker) const;
  std::vector<BrokerId> relays(BrokerId child, std::uint32_t lane, std::uint32_t tier) const;
  std::uint32_t most_spread(BrokerId child, std::uint32_t tier) const;
  std::optional<BrokerId> own_relay(BrokerId child, std::uint32_t stream, std::uint32_t spread,
                                    std::uint32_t tier) const;

 private:
  std::size_t relay_blocks(BrokerId child, std::uint32_t tier) const;
  std::vector<BrokerId> relay_ring(BrokerId child, std::uint32_t tier) const;
  std::vector<BrokerId> spare_ring(BrokerId child, std::uint32_t tier) const;

  const SiteRings& rings_;
  const std::uint32_t relay_fanout_;
};

}  // namespace weir
