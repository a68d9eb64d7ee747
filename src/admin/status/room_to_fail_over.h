#pragma once

#include <string>
#include <vector>

#include "admin/status/health.h"

namespace weir::admin {

/// Names each broker or host whose loss would leave some log with nowhere to put its second copy, in a sentence. It
/// places their logs largest first, each on the broker with the most room. Brokers on one file system share its room.
/// If copies must be in two sites, it names sites too.
std::vector<std::string> losses_without_room(const std::vector<BrokerHealth>& brokers, bool needs_two_sites);

}  // namespace weir::admin
