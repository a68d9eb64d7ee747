#pragma once

#include "core/cluster/site_rings.h"

namespace weir {

/// The settings that limit a RelayGrid.
struct RelayLimits {
  static constexpr std::uint32_t kUsualPercent = 67;

  std::uint32_t fanout = 0;               ///< The most edges in a block. With zero there are no relays.
  std::uint32_t percent = kUsualPercent;  ///< Blocks have fewer lanes rather than more relays for 100 brokers.
};

/// How one site divides its relaying. The Layout has one for each site.
///
/// The streams are dealt into *lanes* and the edges into *blocks*. Each lane has a relay in the first tier, which
/// brings its events into the site. If there are several blocks, that passes them on to the lane's relay in each block,
/// in the second tier. So a relay matches only its lane's events, and indexes only its block's summaries.
///
/// Blocks and lanes double in turn as the site grows. Each doubling leaves half of the edges, or of the streams, with
/// the same number, and the first tier never has more than about two children for each lane.
struct RelayGrid {
  RelayGrid(const SiteRings& rings, std::uint32_t site, RelayLimits limits);

  std::uint32_t lanes_in(std::uint32_t tier) const { return tier > 1 ? lanes_in_block : lanes; }
  /// See Layout::relays().
  std::vector<BrokerId> relays(const SiteRings& rings, BrokerId child, std::uint32_t lane, std::uint32_t tier) const;

  std::uint32_t edges = 0;  ///< The site's brokers that are not retired.
  std::uint32_t tiers = 0, lanes = 1, blocks = 1;
  /// It is `lanes`, or less where the site has too few processors for so many relays.
  std::uint32_t lanes_in_block = 1;
};

}  // namespace weir
