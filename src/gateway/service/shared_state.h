#pragma once

#include "client/reactor.h"
#include "gateway/service/connection_check.h"
#include "gateway/service/gateway.h"
#include "gateway/service/tenants.h"
#include "runtime/accept/by_source.h"
#include "runtime/os/log_limiter.h"

namespace weir::gateway {

/// The state that all of a gateway's connections share. The gateway's loop owns it, and only its thread uses it.
struct SharedState {
  Options options;
  Metrics& metrics;
  std::shared_ptr<client::Reactor> reactor = std::make_shared<client::Reactor>();
  Buffer input;  ///< Every connection reads into this buffer.

  /// The connections that have not authenticated. Their number and size are bounded, so they are charged to no tenant,
  /// and they have their own descriptors. Together they get as much time as one tenant.
  accept::BySource unauthenticated;
  TimeShare unauthenticated_time;
  const std::size_t most_unauthenticated = std::min<std::size_t>(options.most_descriptors / 8, 2048);

  Tenants tenants{options.most_descriptors - most_unauthenticated, options.most_bytes, static_cast<bool>(options.tls)};
  ConnectionCheck connection_check;
  os::LogLimiter shed_log_limiter, refusal_log_limiter, given_up_log_limiter;
};

}  // namespace weir::gateway
