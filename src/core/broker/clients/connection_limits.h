#pragma once

#include "core/broker/clients/connection_table.h"

namespace weir {

/// Closes a tenant's connections when they hold too much memory, or use up its quota although their clients have gone.
/// A client that is still there reconnects and loses nothing. The FrontEnd owns it, and uses it in a secure cluster.
class ConnectionLimits {
 public:
  ConnectionLimits(const Settings& settings, const TurnClock& clock, const Network& network,
                   ConnectionTable& connections)
      : settings_(settings), clock_(clock), network_(network), connections_(connections) {}

  /// Call it at each housekeeping.
  void enforce();

 private:
  void close_largest_buffers();
  void close_dead_connections();

  const Settings& settings_;
  const TurnClock& clock_;
  const Network& network_;
  ConnectionTable& connections_;
  Instant next_search_for_dead_;
};

}  // namespace weir
