#pragma once

// A stream that goes on from disks alone may have forgotten IDs that it gave out. If the whole cluster was restored
// from a backup, so has everything else. Only the time of day has not gone back, so new publishers then number their
// events from that, in nanoseconds. No publisher uses IDs as fast as that rises.

#include <chrono>

#include "core/cluster/placements.h"

namespace weir {

/// Returns the `id_floor` for a stream that goes on from disks. `placement` is the one that will be proposed, with the
/// old floor. `highest` is the highest floor of any stream. `time_of_day` counts from 1970, and may be wrong.
std::uint64_t next_id_floor(const Placement& placement, std::uint64_t highest, std::chrono::nanoseconds time_of_day);

}  // namespace weir
