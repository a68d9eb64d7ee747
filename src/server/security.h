#pragma once

#include "runtime/net/tls_contexts.h"
#include "server/config.h"

namespace weir::server {

/// Refuses a broker that would be open to other machines without security, unless it has been told to be.
Result<net::TlsContexts> prepare_security(const Config& config);

}  // namespace weir::server
