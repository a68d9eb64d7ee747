#pragma once

#include "tests/sim/nodes/cluster.h"

namespace weir::sim {

/// Draws a cluster of any shape, with limits so small that what is rare in production is common. Most of those
/// that are told to have three sites keep their copies in two.
ClusterPlan draw_plan(World& world, bool has_three_sites);
/// Makes the disks so small that they really fill, as they do for a tenth of the seeds anyway.
void shrink_disks(World& world, ClusterPlan& plan);

/// How large a broker's journal may become before it is full.
std::uint64_t room_of(const ClusterPlan& plan);
/// Whether the brokers may become full without any fault of their disks.
bool has_little_room(const ClusterPlan& plan);
/// Whether the plan lets a session of the workload expire.
bool can_expire(const ClusterPlan& plan);
/// For how long the application of such a session must have been at fault, in the world's time.
Duration least_fault_for_expiry(const ClusterPlan& plan);

std::string describe(const ClusterPlan& plan);

}  // namespace weir::sim
