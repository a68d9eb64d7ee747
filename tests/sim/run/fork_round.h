#pragma once

#include "tests/sim/run/nemesis.h"

namespace weir::sim {

/// Forks etcd, and lets its two branches lead in turn while logs fail over and clients use new names. Some brokers talk
/// to a member on the branch that does not lead. At the end one branch is left, and no fault.
void play_fork_round(Cluster& cluster, Workload& workload, Nemesis& nemesis, Random& random);

}  // namespace weir::sim
