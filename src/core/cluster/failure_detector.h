#pragma once

#include <functional>
#include <vector>
#include "core/cluster/peer_gossip.h"

namespace weir {

/// Sends heartbeats, times out links and handshakes, and says which peers are down. Peers owns it.
class FailureDetector {
 public:
  /// A peer that we have wanted for a while, and have no direct link to. It may be dead, or the link may be broken.
  struct Unreachable {
    BrokerId peer;
    bool is_needed;  ///< No other broker would do instead.
    BrokerId via;    ///< The proxy through which it is linked, or kNoBroker if there is none.
  };
  using Heartbeat = link_messages::Heartbeat;
  using PathCheck = std::function<void(PeerPath)>;

  FailureDetector(Context& context, Network& network, LinkTable& links, PeerGossip& gossip)
      : context_(context), network_(network), links_(links), gossip_(gossip) {}

  /// Whether the last link, or the last attempt at one, failed. A peer that is being dialled anew is neither.
  bool is_down(BrokerId peer) const;
  /// Whether nothing has been heard from it for its time-out. One that was killed is known to be down long
  /// before that.
  bool is_silent(BrokerId peer) const;
  /// Whether it is linked, but has been silent for so long that a client may have given it up already.
  bool is_about_to_time_out(BrokerId peer) const;
  /// Whether it closed its link just after a stall of this broker, and is being dialled again. That is no sign that it
  /// failed.
  bool is_being_redialled(BrokerId peer) const {
    return raw(peer) < links_.direct.size() && links_.direct[raw(peer)].is_redialling;
  }
  /// Whether its link has lasted long enough to move roles to it.
  bool is_steady(BrokerId peer) const;
  std::vector<Unreachable> unreachable() const;
  bool is_young(const PathState& state) const;

  void note_heard(PathState& state);
  void send_heartbeat(PeerPath path, bool is_answer);
  void on_heartbeat(PeerPath path, const Heartbeat& heartbeat);
  /// Closes the connection, and counts that against its peer unless another is being made.
  void fail(ConnectionId connection, std::string_view why);
  void note_failure(PathState& state);
  /// Says that this process was kept from running for that long. The time does not count towards its peers' time-outs.
  void discount_own_delay(Duration lateness);
  /// Whether this broker has just stalled, so that a peer may have closed its link for that reason alone.
  bool may_have_been_timed_out() const { return context_.clock.now < redial_on_close_until_; }
  /// `check_identity` may close the path's link.
  void work(const PathCheck& check_identity);

 private:
  Duration timeout_of(const PathState& state) const;
  void ask_if_fallen_silent(PeerPath path, PathState& state);
  void expire_handshakes(PeerPath path, PathState& state);
  void check_path(PeerPath path, PathState& state, const PathCheck& check_identity);

  Context& context_;
  Network& network_;
  LinkTable& links_;
  PeerGossip& gossip_;
  /// When the next peer times out unless it is heard from. A turn is taken then, so failover need not wait for
  /// housekeeping.
  Instant next_timeout_ = kNever;
  Instant often_late_until_;       ///< This broker has lately been late, so it sends every heartbeat until then.
  bool is_alone_in_site_ = false;  ///< Whether all its direct links are to other sites.
  Instant redial_on_close_until_;  ///< Peers may have timed us out during a stall.
};

}  // namespace weir
