#pragma once

#include <functional>
#include <map>
#include <set>

#include "core/cluster/cluster_view.h"
#include "core/cluster/settings.h"
#include "core/cluster/turn_clock.h"
#include "ports/network.h"

namespace weir {

/// Acts as a proxy for a broker or a client that cannot reach another broker. Each connection that it takes on is
/// joined to a new one of its own, and frames are copied between the two without being read. The two ends do their own
/// greeting and heartbeats, just as on a direct connection. Only while a large frame
/// holds those up does the proxy send a sign of life in their place.
///
/// Peers owns one, and so does ClientProxy. Connections come and go in pairs: when one closes, so does the other. Its
/// memory is bounded, because it stops reading from one side while the other has a backlog.
class FrameProxy {
 public:
  enum class Callers { peers, clients };
  /// Called when a pair has been closed, for whatever reason.
  using OnClosed = std::function<void(ConnectionId caller)>;

  FrameProxy(const Settings& settings, TurnClock& clock, Network& network, Callers callers = Callers::peers,
             OnClosed on_closed = {})
      : settings_(settings), clock_(clock), network_(network), callers_(callers), on_closed_(std::move(on_closed)) {}

  /// Takes on `caller`, dials `address`, and sends `first_frame` there.
  void open(ConnectionId caller, std::string_view address, Bytes first_frame);
  bool owns(ConnectionId connection) const { return sides_.contains(connection); }
  std::size_t connections() const { return sides_.size(); }
  ConnectionId other_side(ConnectionId connection) const { return sides_.at(connection).other; }

  void on_frame(ConnectionId connection, Bytes frame);
  void on_closed(ConnectionId connection);
  /// Call once a turn. Resumes reading where a backlog has drained, and closes pairs on which nothing moves.
  void work();

 private:
  struct Side {
    ConnectionId other;
    Instant received_at;
    bool is_caller = false;
    bool is_between_parts = false;  ///< The last frame from a client's broker was a Part, and more are to follow.
    std::size_t partial_bytes = 0;  ///< Of the frame that is arriving, at the last look.
  };

  bool is_backed_up(ConnectionId connection) const;
  void vouch_for_slow_frames();
  void close_idle_pairs();

  const Settings& settings_;
  TurnClock& clock_;
  Network& network_;
  const Callers callers_;
  const OnClosed on_closed_;
  std::map<ConnectionId, Side> sides_;
  std::set<ConnectionId> paused_;  ///< Those of `sides_` that are not being read.
  Instant next_idle_check_, next_look_at_frames_;
};

/// The brokers that this one may use as a proxy to reach `peer`, best first. The list alternates between neighbours of
/// the two, so that the path is hardly longer, and a working one is found whichever end the fault is at.
std::vector<BrokerId> proxy_candidates(const ClusterView& cluster, BrokerId peer);

}  // namespace weir
