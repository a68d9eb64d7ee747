#pragma once

#include <map>

#include "cluster/context.h"
#include "ports/network.h"

namespace weir {

/// Acts as a proxy between two other brokers that cannot reach each other. Each connection that it takes on is joined
/// to a new one of its own, and frames are copied between the two without being read. The brokers at the ends do their
/// own greeting and heartbeats, just as on a direct connection.
///
/// Peers owns it. Connections come and go in pairs: when one closes, so does the other. Its memory is bounded, because
/// it stops reading from one side while the other has a backlog.
class Forwarder {
 public:
  Forwarder(Context& context, Network& network) : context_(context), network_(network) {}

  /// Takes on `caller`, dials `address`, and sends `first_frame` there.
  void open(ConnectionId caller, std::string_view address, Bytes first_frame);
  bool owns(ConnectionId connection) const { return sides_.contains(connection); }
  std::size_t connections() const { return sides_.size(); }

  void on_frame(ConnectionId connection, Bytes frame);
  void on_closed(ConnectionId connection);
  /// Call once a turn. Resumes reading where a backlog has drained, and closes pairs on which nothing moves.
  void work();

 private:
  struct Side {
    ConnectionId other;
    Instant heard_at;
    bool is_paused = false;
  };

  bool is_backed_up(ConnectionId connection) const;

  Context& context_;
  Network& network_;
  std::map<ConnectionId, Side> sides_;
};

/// The brokers that this one may ask to forward to `peer`, best first. They are in turn near this broker and near the
/// peer, so that the path gets hardly longer, and so that it does not matter at which end the fault lies.
std::vector<BrokerId> possible_forwarders(const Context& context, BrokerId peer);

}  // namespace weir
