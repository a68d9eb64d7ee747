#pragma once

#include "client/reactor.h"
#include "gateway/service/gateway.h"
#include "gateway/service/tenants.h"
#include "runtime/accept/by_source.h"
#include "runtime/os/log_limiter.h"

namespace weir::gateway {

/// What all of a gateway's visits share.
struct Commons {
  Options options;
  Metrics& metrics;
  std::shared_ptr<client::Reactor> reactor = std::make_shared<client::Reactor>();
  Buffer input;  ///< Where every visit reads to.

  /// Visits that have not authenticated. They are bounded in number and size, so are charged to nobody, and together
  /// they have the time of one tenant. Their descriptors are kept apart from the tenants'.
  accept::BySource strangers;
  TimeShare strangers_time;
  const std::size_t most_strangers = std::min<std::size_t>(options.most_descriptors / 8, 2048);

  Tenants tenants{options.most_descriptors - most_strangers, options.most_bytes, static_cast<bool>(options.tls)};
  os::LogLimiter shed_lines, refusal_lines;
};

}  // namespace weir::gateway
