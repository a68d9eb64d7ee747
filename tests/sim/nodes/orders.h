#pragma once

#include "tests/sim/nodes/machine.h"

namespace weir::sim {

/// Sends a request as the command line would. If it is an order that lacks its "revision" or its "moment", the broker
/// is first asked for those, and if it cannot say, `done` gets that error.
void ask_as_operator(BrokerProcess& process, const std::string& request, std::function<void(std::string)> done);

}  // namespace weir::sim
