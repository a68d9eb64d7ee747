#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <set>
#include <vector>
#include "base/backoff.h"
#include "base/steady_traffic.h"
#include "core/cluster/context.h"
#include "core/cluster/disk_health.h"
#include "core/cluster/incarnation.h"
#include "core/cluster/link_messages.h"
#include "core/cluster/round_trip.h"
#include "core/cluster/takeovers.h"
#include "ports/network.h"

namespace weir {

/// One established connection to a broker, on which messages arrive in order. Once it is dead it stays dead, and both
/// sides forget whatever they had agreed on it.
struct Link {
  BrokerId peer = kNoBroker;
  ConnectionId connection{};

  explicit operator bool() const { return peer != kNoBroker; }
  friend bool operator==(const Link&, const Link&) = default;
};

/// A connection whose greetings have not finished, and which may yet become the link.
struct OpenHandshake {
  ConnectionId connection;
  Instant began;
};

/// What we know of one path to one peer: the direct one, or the proxied one.
struct PathState {
  ConnectionId established{};
  ConnectionId dialling{};  ///< The last that we dialled, until it is overdue. It is among `handshakes`.
  std::vector<OpenHandshake> handshakes;
  std::uint64_t links_made = 0;          ///< So far, by this process.
  std::uint64_t links_made_by_peer = 0;  ///< Before the one that is established.
  BrokerId via = kNoBroker;              ///< The proxy of the one that is established, if it has one.
  wire::ProtocolVersion version = wire::kPeerVersions.newest;  ///< Agreed for the one that is established.
  RoundTrip round_trip;
  SteadyTraffic traffic;
  Instant failing_since = kNever;  ///< Its first failure since it was last steady.
  std::uint64_t incarnation = 0;
  std::uint32_t tenure = 0;  ///< Of the process at the other end of the one that is established.
  bool is_met = false, down = false, is_redialling = false;
  bool is_alone_in_site = false;   ///< As its last heartbeat said.
  bool was_short_lived = false;    ///< Whether the last link failed soon after it was made.
  bool is_wanted_by_peer = true;   ///< As its last heartbeat said. The next may be queued behind a large frame.
  Fate last_call = Fate::pending;  ///< What the last dial showed, while it is down.
  Instant since, heard_at, heartbeat_sent_at, next_padding_at, wanted_at, wanted_by_peer_at, dialled_at, redial_at;
  /// When it first sent a heartbeat. A link alone shows no acceptance, since one end makes it before the other.
  Instant accepted_us_at = kNever;
  Duration own_delay{};                ///< For how much of the time since `heard_at` this broker was itself delayed.
  bool was_asked = false;              ///< For a heartbeat, since `heard_at`.
  bool timeout_was_restarted = false;  ///< Since `heard_at`, because this broker stalled.
  std::uint64_t spare_bytes = 0;
  Instant full_until, may_fill_until;
  Backoff<6> filling_backoff;
  DiskHealth disk;
  Pace pace;
  /// Its time of day is ahead of ours by at least the first, or behind by at least the second. A heartbeat's delay can
  /// only make its sender's clock seem behind, so each end measures the other's lead and tells it.
  Duration clock_lead{}, clock_lag{};
  BrokerLoad load;
  std::uint64_t oldest_run = 0;  ///< As its last heartbeat said.
  std::size_t partial_bytes = 0;
  Buffer held;  ///< Frames that follow all of the network's output, and wait to share a packet.
  Instant written_at;
  int failures = 0;
  std::uint64_t known_write_told = 0;        ///< The value of known_write_changes_ when the peer was last told.
  Takeovers::Generation takeovers_told = 0;  ///< On the one that is established.
};

/// Whose a connection is, and so which path it belongs to.
struct PeerPath {
  BrokerId peer = kNoBroker;  ///< kNoBroker until a caller has said who it is.
  bool is_proxied = false;
};

/// The connections to other brokers, and the state of each path to each of them. Peers owns it and shares it with its
/// other parts, which decide when a connection is made or has failed.
class LinkTable {
 public:
  static constexpr ConnectionId kLoopback{~0ull};
  /// A link that neither end has wanted for this long is closed.
  static constexpr Duration kIdleTimeout = 5s;

  LinkTable(Context& context, Network& network) : context_(context), network_(network) {}

  /// That of the direct path. The table grows with the membership.
  PathState& state_of(BrokerId peer);
  PathState& state_of(PeerPath path);
  /// Only for a live link.
  const PathState& state_of(Link link) const { return (path_of(link).is_proxied ? proxied : direct)[raw(link.peer)]; }
  PeerPath path_of(Link link) const { return {link.peer, link.connection != direct[raw(link.peer)].established}; }
  bool is_alive(Link link) const {
    return link && (link.connection == direct[raw(link.peer)].established ||
                    link.connection == proxied[raw(link.peer)].established);
  }
  bool is_in_our_site(BrokerId peer) const;
  /// How many other brokers have a direct link to this one.
  std::size_t linked_peers() const;
  /// How many have a proxied link to it.
  std::size_t proxied_links() const;
  /// The output of a path that is established, with whatever was held for it.
  Buffer& output(PathState& state);
  /// The same, unless the path has just had a packet. What is written then waits for the next, or for send_held().
  Buffer& held_output(PathState& state);
  void send_held();
  void close(ConnectionId connection);
  /// Takes out of `met` the peers that have no connection, and have not been wanted for long.
  void forget_unused();

  std::vector<PathState> direct, proxied;  ///< By peer. The two are always the same size.
  std::set<BrokerId> met;  ///< The other brokers whose state is in use. In a large cluster they are few.
  boost::unordered_flat_map<ConnectionId, PeerPath> connections;

 private:
  Instant held_until(const PathState& state) const {
    return state.written_at + context_.clock.wait(context_.clock.is_hurrying() ? Duration{} : waits::shared_packet);
  }

  Context& context_;
  Network& network_;
  std::vector<ConnectionId> holding_;  ///< Every connection for which something is held, and perhaps others.
};

/// Enough to fill a jumbo packet, and less than TCP sends in its first round trip. A connection's first frame may not
/// be this long.
inline constexpr std::array<char, 9000> kPaddingBytes{};
inline constexpr Bytes kPadding{kPaddingBytes.data(), kPaddingBytes.size()};

}  // namespace weir
