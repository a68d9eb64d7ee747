#pragma once

#include "runtime/tls/context.h"
#include "weir/client_options.h"

namespace weir::client {

/// Takes the certificate authority and the credential from the environment where the options leave them empty, and
/// returns the TLS context for dialling brokers. Clients that use the same CA file share one context.
Result<tls::Context> configure_tls(ClientOptions& options);

/// The context for that CA file as it is now. It fails if the file is unusable.
Result<tls::Context> context_for(const std::string& authority);

}  // namespace weir::client
