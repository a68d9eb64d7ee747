#pragma once

#include <string>
#include <vector>

#include "weir/error.h"

namespace weir::client {

/// Fails with `invalid_config` if no server is HOST:PORT, since no attempt to connect could ever succeed. Beside a good
/// one, such a server is only one that cannot be reached. White space around one is ignored, and so is a blank one.
Error check_servers(const std::vector<std::string>& servers);

}  // namespace weir::client
