#pragma once

#include "client/reactor.h"
#include "gateway/service/gateway.h"
#include "gateway/service/tenants.h"
#include "runtime/accept/by_source.h"
#include "runtime/os/log_limiter.h"

namespace weir::gateway {

/// What all of a gateway's visits share.
struct SharedState {
  Options options;
  Metrics& metrics;
  std::shared_ptr<client::Reactor> reactor = std::make_shared<client::Reactor>();
  Buffer input;  ///< Where every visit reads to.

  /// Visits that have not authenticated. They are bounded in number and size, so are charged to nobody, and together
  /// they have the time of one tenant. Their descriptors are kept apart from the tenants'.
  accept::BySource unauthenticated;
  TimeShare unauthenticated_time;
  const std::size_t most_unauthenticated = std::min<std::size_t>(options.most_descriptors / 8, 2048);

  Tenants tenants{options.most_descriptors - most_unauthenticated, options.most_bytes, static_cast<bool>(options.tls)};
  os::LogLimiter shed_log_limiter, refusal_log_limiter;
};

}  // namespace weir::gateway
