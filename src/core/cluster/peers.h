#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "core/cluster/context.h"
#include "core/cluster/crash_report.h"
#include "core/cluster/disk_health.h"
#include "core/cluster/forwarder.h"
#include "core/cluster/known_write.h"
#include "core/cluster/link_messages.h"
#include "core/cluster/round_trip.h"
#include "ports/network.h"
#include "protocol/frame.h"

namespace weir {

/// One unbroken, ordered conversation with a broker. Once it is dead it stays dead, and both sides forget whatever
/// they had agreed on it.
struct Link {
  BrokerId peer = kNoBroker;
  ConnectionId connection{};

  explicit operator bool() const { return peer != kNoBroker; }
  friend bool operator==(const Link&, const Link&) = default;
};

/// The links to other brokers: made on demand, one for each pair, watched by heartbeats, and closed when unused.
/// A broker also has a link to itself, so that no role needs to care where another runs.
///
/// A call may take seconds on a long path, yet a dead peer must be known for one within `heartbeat_timeout`. So a call
/// that has gone unanswered for that long marks its peer as down, but stays open while newer calls are made. Of all the
/// connections between two brokers, the one with the lower id chooses which becomes their link.
///
/// A pair may have a second link, a detour, which a third broker forwards while the direct one is broken.
class Peers {
 public:
  Peers(Context& context, Network& network);

  /// The direct link to `peer` if it is up. Either way one is kept, or sought, for the next few seconds.
  Link reach(BrokerId peer);
  /// The same, for callers to whom no other broker would do instead. If the direct link keeps failing this returns a
  /// detour, and goes on returning it until the direct link is steady again.
  Link reach_by_any_path(BrokerId peer);
  /// Keeps a link that is in use from being closed for the next few seconds.
  void keep(Link link);
  /// Whether the last link, or the last attempt at one, failed. A peer that is being dialled anew is neither.
  bool is_down(BrokerId peer) const;
  /// Whether nothing has been heard from it for `heartbeat_timeout`. One that was killed is known to be down long
  /// before that.
  bool is_silent(BrokerId peer) const;
  /// Whether it hung up while we were held up ourselves, which says nothing against it, and is being dialled again.
  bool is_being_recalled(BrokerId peer) const { return raw(peer) < slots_.size() && slots_[raw(peer)].recalled; }
  /// Whether its link has lasted long enough to move roles to it.
  bool is_steady(BrokerId peer) const;
  bool is_alive(Link link) const {
    return link && (link.connection == slots_[raw(link.peer)].established ||
                    link.connection == detours_[raw(link.peer)].established);
  }
  /// The shortest that has lately been measured on the link.
  Duration round_trip(Link link) const;
  /// The version of the peer protocol that was agreed on a live link. Nothing newer may be sent on it.
  wire::Version version_of(Link link) const;
  /// A sentence for each peer that has lately been refused because it has no version in common with this broker.
  std::vector<std::string> incompatible_peers() const;
  std::size_t count() const;
  /// Different for every start of a process.
  std::uint64_t incarnation() const { return incarnation_; }
  std::uint64_t incarnation_of(BrokerId peer) const { return slots_[raw(peer)].incarnation; }

  /// A peer that we have wanted for a while, and have no direct link to. It may be dead, or the link may be broken.
  struct Unreachable {
    BrokerId peer;
    bool is_needed;  ///< No other broker would do instead.
    BrokerId via;    ///< Who forwards the detour, or kNoBroker if there is none.
  };
  std::vector<Unreachable> unreachable() const;
  /// How many other brokers have a direct link to this one.
  std::size_t linked_peers() const;
  /// How many have a detour to it.
  std::size_t detours() const;

  /// Says how much our disk has free beyond its reserve. Heartbeats pass that on.
  void set_spare_bytes(std::uint64_t bytes) { note_spare_bytes(slot(context_.cluster.self), bytes); }
  /// As it last told us. Only for a broker that is linked.
  std::uint64_t spare_bytes(BrokerId peer) const { return slots_[raw(peer)].spare_bytes; }
  /// Whether it is linked, and has lately had nothing to spare.
  bool is_full(BrokerId peer) const;
  /// Whether it has had room for too short a time to be sent logs that need not move. That time is `failback_delay` at
  /// first, and doubles whenever it is full again soon afterwards.
  bool may_fill_again(BrokerId peer) const;
  /// Says how our disk is doing. Heartbeats pass that on.
  void set_disk_health(DiskHealth health) { slot(context_.cluster.self).disk = health; }
  /// As it last told us. Nothing is known against the disk of a broker that is not linked.
  DiskHealth disk_of(BrokerId peer) const {
    return raw(peer) < slots_.size() && raw(slots_[raw(peer)].established) ? slots_[raw(peer)].disk : DiskHealth{};
  }

  /// Sets the newest write to etcd that this broker knows of. A peer is told of it before it is sent anything else, so
  /// no broker hears of what a write led to without hearing of the write.
  /// With it goes the revision up to which writes are known to be confirmed (see directory::Guard).
  void set_known_write(const KnownWrite& write, Store::Revision confirmed);
  /// Tells that peer now, if it has not been told, instead of with the next frame.
  void tell_known_write(Link link) { output(link); }
  std::function<void(const KnownWrite& theirs, Store::Revision confirmed)> on_known_write = [](auto&&...) {};

  std::function<void(const CrashReport&)> on_crash_report = [](const CrashReport&) {};

  Buffer& output(Link link);
  std::size_t backlog(Link link) const;
  void expedite(Link link);
  void send_now() { network_.send_to_peers(); }
  template <class Message>
  void send(Link link, const Message& message) {
    wire::write(output(link), message);
  }
  /// For a peer that broke the protocol.
  void cut(Link link, std::string_view why);

  bool owns(ConnectionId connection) const { return connections_.contains(connection) || forwarder_.owns(connection); }
  void on_accepted(ConnectionId connection);
  /// Returns the link that the frame came on, unless the frame was only about the link itself.
  Link on_frame(ConnectionId connection, Bytes frame);
  void on_closed(ConnectionId connection);
  /// This process was kept from running for so long, and that is not its peers' silence.
  void excuse(Duration lateness);
  void work();

  Link self() const { return {context_.cluster.self, kLoopback}; }
  /// Swaps `frames` with what this broker has sent to itself.
  void take_loopback(Buffer& frames) { frames.swap(loopback_); }

 private:
  static constexpr ConnectionId kLoopback{~0ull};

  /// A connection that may yet become the link.
  struct Call {
    ConnectionId connection;
    Instant began;
  };
  /// What we know of one path to one peer: the direct one, or the detour.
  struct Slot {
    ConnectionId established{};
    ConnectionId dialling{};  ///< Our latest call, until it is overdue. It is among `calls`.
    std::vector<Call> calls;
    std::uint64_t links_made = 0;          ///< So far, by this process.
    std::uint64_t links_made_by_peer = 0;  ///< Before the one that is established.
    BrokerId via = kNoBroker;              ///< Who forwards the one that is established, if it is a detour.
    wire::Version version = wire::kPeerVersions.newest;  ///< Agreed for the one that is established.
    RoundTrip round_trip;
    Instant troubled_since = kNever;  ///< Its first failure since it was last steady.
    std::uint64_t incarnation = 0;
    bool down = false, recalled = false;
    Instant since, heard_at, beat_at, wanted_at, wanted_by_peer_at, dialled_at, redial_at;
    Duration excused{};  ///< Of the time since it was heard.
    bool given_fresh_start = false;
    std::uint64_t spare_bytes = 0;
    Instant full_until, may_fill_until;
    int times_filled_again = 0;
    DiskHealth disk;
    std::size_t partial_bytes = 0;
    int failures = 0;
    std::uint64_t known_write_told = 0;  ///< The value of known_write_changes_ when the peer was last told.
  };
  /// Whose a connection is, and so which slot it belongs to.
  struct Path {
    BrokerId peer = kNoBroker;  ///< kNoBroker until a caller has said who it is.
    bool is_detour = false;
  };
  /// The last refusal of a peer for its versions.
  struct Incompatible {
    wire::VersionRange versions;
    Instant refused_at, next_notice;
  };
  using Greeting = link_messages::Greeting;

  Slot& slot(BrokerId peer);
  Slot& slot(Path path);
  Link reach(Path path);
  BrokerId next_forwarder(BrokerId peer);
  void dial(Path path);
  void greet(ConnectionId connection, Path path, BrokerId via);
  void on_greeting(ConnectionId connection, const Greeting& greeting, Bytes frame);
  void forward(ConnectionId connection, Greeting greeting, Bytes frame);
  void establish(ConnectionId connection, Path path, const Greeting& greeting);
  void refuse_foreigner(ConnectionId connection, const Greeting& greeting);
  void refuse_incompatible(ConnectionId connection, const Greeting& greeting);
  Buffer& output(Slot& slot);
  void hear(Slot& slot);
  void note_spare_bytes(Slot& slot, std::uint64_t bytes);
  void tend_calls(Path path, Slot& slot);
  void tend(Path path, Slot& slot);
  void beat(Slot& slot, bool is_answer);
  void fail(ConnectionId connection, std::string_view why);
  void note_failure(Slot& slot);
  void hang_up(ConnectionId connection);

  Context& context_;
  Network& network_;
  const std::uint64_t incarnation_;
  std::vector<Slot> slots_, detours_;  ///< By peer. The two are always the same size.
  boost::unordered_flat_map<ConnectionId, Path> connections_;
  Forwarder forwarder_{context_.settings, context_.clock, network_};
  Buffer loopback_, discarded_;
  std::size_t frames_since_housekeeping_ = 0;  ///< Other than heartbeats.
  Instant next_verdict_ =
      kNever;  ///< When a peer will have been silent too long. Failover need not wait for housekeeping.
  bool is_busy_ = true;
  Instant suspect_until_;  ///< After a stall of our own, peers may have given us up.
  Instant next_foreigner_notice_;
  std::map<BrokerId, Incompatible> incompatible_;
  KnownWrite known_write_;
  Store::Revision confirmed_ = 0;
  std::uint64_t known_write_changes_ = 0;
};

}  // namespace weir
