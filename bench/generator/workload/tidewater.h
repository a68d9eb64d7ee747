#pragma once

#include "bench/generator/workload/market.h"
#include "bench/generator/workload/recipe.h"

namespace weir::bench {

inline constexpr int kFeedsPerSite = 16;
inline constexpr double kSiteShares[] = {0.45, 0.35, 0.20};
inline constexpr std::uint32_t kTradePayloadBytes = 32;

/// The reference load: a stock market's trades, and algorithms whose filters follow the prices.
Workload tidewater(const Recipe& recipe, std::shared_ptr<const Market> market);

}  // namespace weir::bench
