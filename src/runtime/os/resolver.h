#pragma once

#include <functional>
#include <memory>

#include "runtime/os/socket.h"

namespace weir::os {

/// Resolves host names without blocking the caller. A name that has been resolved once is answered from a cache and
/// refreshed in the background, so a DNS outage cannot delay a failover. Any thread may call it.
class Resolver {
 public:
  using Done = std::function<void(std::optional<Endpoint>)>;

  Resolver();
  /// No `done` is running or will run afterwards.
  ~Resolver();

  /// The endpoint, if the host is numeric or has been resolved before.
  std::optional<Endpoint> known(const Address& address);

  /// Calls `done` on another thread with a lock held, so `done` must return quickly and must not call the resolver.
  void resolve(const Address& address, Done done);

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace weir::os
