#pragma once

#include "bench/workload/recipe.h"

namespace weir::bench {

/// A load as unlike Tidewater as may be: readings from a fleet of devices, with a dozen attributes of which many are
/// absent, a large payload now and then, and filters full of OR, NOT and LIKE. It ignores `fanout` and `recorders`.
Workload telemetry(const Recipe& recipe);

}  // namespace weir::bench
