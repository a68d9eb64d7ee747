#pragma once

#include "base/metric.h"

namespace weir::metric {

inline const Timing turn({"turn", "One turn of the event loop, counted once for each of its microseconds."});

}  // namespace weir::metric
