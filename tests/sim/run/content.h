#pragma once

// Random events and filters, from a space so small that they often meet, and often exactly on a bound.

#include "tests/sim/check/predicate.h"
#include "tests/sim/world/random.h"

namespace weir::sim {

EventContent draw_content(Random& random);
Predicate draw_filter(Random& random);
/// Draws the filter for a modify. Most often it is the same filter with a bound moved slightly, which a summary with
/// slack absorbs.
Predicate draw_successor(Random& random, Predicate filter);
Predicate draw_advertisement(Random& random);

}  // namespace weir::sim
