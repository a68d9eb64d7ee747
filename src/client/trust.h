#pragma once

#include "runtime/tls/context.h"
#include "weir/client_options.h"

namespace weir::client {

/// Fills in the authority and credential from the environment where the options leave them out, and gives the context
/// with which to call brokers. Clients that trust the same file share one.
Result<tls::Context> settle_trust(ClientOptions& options);

}  // namespace weir::client
