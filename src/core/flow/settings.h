#pragma once

#include "core/cluster/setting.h"

namespace weir::setting {

inline const Time relay_tick("relay_tick", 1500us, {0s, 1s}, "The least time between a relay's fences.");

/// On 9 brokers at 0.3 of the full load, "flood" took 0.8 GB of memory against 1.5 GB,
/// at the same latency. It is off because every edge then takes the whole feed, so that more brokers cannot carry
/// more events. Choose it for a small cluster on one fast network. "exact" pulls no unwanted event, where "merged"
/// pulls 29% more than it wants, but its p99 was 36 ms against 8.5. Choose it only as a yardstick
/// (journal/summary-policy.md).
inline const Choice summary_policy("summary_policy", {"merged", "exact", "flood"},
                                   "How filters are summarised. `exact` and `flood` are for comparison in benchmarks.");

}  // namespace weir::setting
