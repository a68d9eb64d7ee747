#pragma once

#include "base/metric.h"

namespace weir::metric {

inline const Counter sessions_sent_elsewhere({"sessions_sent_elsewhere",
                                              "New sessions that were sent to a less busy broker of the site."});

}  // namespace weir::metric
