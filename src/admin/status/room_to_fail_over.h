#pragma once

#include <string>
#include <vector>

#include "admin/status/health.h"

namespace weir::admin {

/// Names each broker whose loss would leave some log with nowhere to put its second copy, in a sentence. It places that
/// broker's logs largest first, each on the broker with the most room.
std::vector<std::string> losses_without_room(const std::vector<BrokerHealth>& brokers);

}  // namespace weir::admin
