#pragma once

#include "admin/status/health.h"
#include "tests/sim/nodes/cluster.h"

namespace weir::sim {

/// What `weir status` would say now, by the same code, if it gave each broker `patience` to prove its progress. Brokers
/// that are gone for good count as retired. This lets time pass.
admin::Health status_of(Cluster& cluster, Duration patience);

}  // namespace weir::sim
