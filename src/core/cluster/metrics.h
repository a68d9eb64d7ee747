#pragma once

#include "base/metric.h"

namespace weir::metric {

inline const Counter bytes_between_sites({"bytes_between_sites", "Bytes received from brokers in other sites.",
                                          "between_sites_bytes_total"});

}  // namespace weir::metric
