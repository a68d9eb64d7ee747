#pragma once

#include "matching/index/node_slots.h"
#include "matching/index/odds.h"

namespace weir::match {

/// The rows of a full node, and the one that did not fit.
using Overflow = std::array<Slot, kFanout + 1>;

/// Divides the rows in two so that an event is expected to read the fewest. Returns a bit for each row of the smaller
/// part.
unsigned choose_split(const Overflow& rows, const Odds& odds);

}  // namespace weir::match
