#pragma once

#include "sim/cast/cluster.h"

namespace weir::sim {

/// A session limit that no run reaches, even with its clock jumps.
inline constexpr Duration kNoSessionLimit = 1000h;

/// A cluster of any shape, with its limits shrunk until what is rare in production is common.
ClusterPlan draw_plan(Random& random);

std::string describe(const ClusterPlan& plan);

}  // namespace weir::sim
