#pragma once

#include "tests/sim/nodes/cluster.h"

namespace weir::sim {

/// Asks every broker for the name, and orders any that has it to delete it. It returns at once, and each order is
/// recorded in History::deletions.
void delete_publisher(Cluster& cluster, const std::string& name);

}  // namespace weir::sim
