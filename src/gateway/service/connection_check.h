#pragma once

#include <unordered_set>

#include "client/driver.h"
#include "ports/gateway_health.h"

namespace weir::gateway {

/// The gateway's part of a broker's health check: every native client must pass a client::RoundTripCheck. Only the
/// gateway's thread uses it.
class ConnectionCheck {
 public:
  void add(client::Driver& client) { clients_.insert(&client); }
  void remove(client::Driver& client) {
    clients_.erase(&client);
    unproven_.erase(&client);
  }

  /// Asks for a check that begins after this call. The one before must have ended.
  void request(OnGatewayProgress on_progress) { on_progress_ = std::move(on_progress); }
  /// Returns when it is next due.
  Instant work(Instant now);

 private:
  void begin(Instant now);

  std::unordered_set<client::Driver*> clients_, unproven_;
  OnGatewayProgress on_progress_;  ///< Null unless a check has been asked for.
  Instant began_at_ = kNever;      ///< kNever unless one is running.
  Instant due_, next_check_;
};

}  // namespace weir::gateway
