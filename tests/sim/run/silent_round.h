#pragma once

#include "tests/sim/check/checkers.h"
#include "tests/sim/run/workload.h"

namespace weir::sim {

/// A client stops confirming for good, while the rest of the workload goes on. Its sessions must expire, at the time
/// limit if there is one and otherwise before they have filled the disks, and the logs must then be trimmed. If the
/// operator prefers to refuse publishes, the sessions must be kept instead. The cluster must be fully replicated.
std::optional<Violation> play_silent_round(Cluster& cluster, Workload& workload, Random& random);

}  // namespace weir::sim
