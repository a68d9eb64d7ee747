#pragma once

// A scenario adds a hard case to a running load. Each adds clients of its own, or marks some of the existing ones.

#include "bench/generator/workload/market.h"
#include "bench/generator/workload/recipe.h"

namespace weir::bench {

/// 50,000 narrow filters (at full scale) under one broad filter on each holder, which is removed, narrowed or flaps.
void add_uncovering(Workload& workload, const Recipe& recipe, std::shared_ptr<const Market> market);

/// Twenty times a second a filter moves to where no other is, while every site aims events at its old and new places.
void add_races(Workload& workload, const Recipe& recipe);

/// The quietest symbol takes over a third of the feed, and within a second 5,000 filters (at full scale) follow it.
void add_hot_symbol(Workload& workload, const Recipe& recipe, std::shared_ptr<const Market> market);

/// One subscriber in a hundred stops reading for ten seconds.
void add_slow_readers(Workload& workload, const Recipe& recipe);

}  // namespace weir::bench
