#pragma once

#include "matching/index/geometry.h"
#include "matching/index/node.h"

namespace weir::match {

/// The slots of a full node, and the one that did not fit.
using Overflow = std::array<Slot, kFanout + 1>;

/// Divides the slots in two, so that searches cost least. Returns a bit for each slot of the smaller part.
unsigned choose_split(const Overflow& slots, const Selectivity& selectivity);

}  // namespace weir::match
