#pragma once

#include "tests/sim/check/checkers.h"
#include "tests/sim/run/workload.h"

namespace weir::sim {

/// A client stops confirming for good, while the rest of the workload goes on. Its sessions must expire at the time
/// limit if there is one, and the logs must then be trimmed. Otherwise they must be kept even when the disks are full.
/// The cluster must be fully replicated.
std::optional<Violation> play_silent_round(Cluster& cluster, Workload& workload, Random& random);

}  // namespace weir::sim
