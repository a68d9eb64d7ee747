#pragma once

#include <string>
#include <vector>

#include "admin/status/health.h"

namespace weir::admin {

/// Names each broker or host whose loss would leave some log with nowhere to put its second copy, in a sentence. It
/// places their logs largest first, each on the broker with the most room. Brokers on one file system share its room.
std::vector<std::string> losses_without_room(const std::vector<BrokerHealth>& brokers);

}  // namespace weir::admin
