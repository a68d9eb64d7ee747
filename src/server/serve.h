#pragma once

#include "server/config.h"

namespace weir::server {

/// Runs a broker in this process until SIGINT or SIGTERM. Returns the reason if it could not start.
[[nodiscard]] std::optional<Error> serve(const Config& config);

}  // namespace weir::server
