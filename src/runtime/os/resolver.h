#pragma once

#include <functional>
#include <memory>

#include "runtime/os/socket.h"

namespace weir::os {

/// Turns host names into endpoints without making the caller wait. A name once known is answered from memory and
/// refreshed behind, so a DNS outage cannot delay a failover.
class Resolver {
 public:
  using Done = std::function<void(std::optional<Endpoint>)>;

  Resolver();
  /// No `done` is running or will run afterwards.
  ~Resolver();

  /// The endpoint, if the host is numeric or has been resolved before.
  std::optional<Endpoint> known(const Address& address);

  /// Calls `done` on another thread, which it must leave at once.
  void resolve(const Address& address, Done done);

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace weir::os
