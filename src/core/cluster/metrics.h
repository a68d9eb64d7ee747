#pragma once

#include "base/metric.h"

namespace weir::metric {

inline const Counter bytes_between_sites({"bytes_between_sites", "Bytes received from brokers in other sites.",
                                          "between_sites_bytes_total"});
inline const Counter events_first_us({"events_first_us", "Time that changes waited for CPU.",
                                      "events_first_seconds_total", 1e6});

}  // namespace weir::metric
