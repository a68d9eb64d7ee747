#pragma once

#include <functional>
#include "core/cluster/known_write.h"
#include "core/cluster/peer_identities.h"

namespace weir {

/// What linked brokers tell each other of their disks, of etcd and of takeovers. Peers owns it.
class PeerGossip {
 public:
  PeerGossip(Context& context, LinkTable& links, PeerIdentities& identities)
      : context_(context), links_(links), identities_(identities) {}

  /// Says how much our disk has free beyond its reserve. Heartbeats pass that on.
  void set_spare_bytes(std::uint64_t bytes) { note_spare_bytes(links_.state_of(context_.cluster.self), bytes); }
  /// As it last told us. Only for a broker that is linked.
  std::uint64_t spare_bytes(BrokerId peer) const { return links_.direct[raw(peer)].spare_bytes; }
  /// Whether it is linked, and has lately had nothing to spare.
  bool is_full(BrokerId peer) const;
  /// Whether spare_bytes() is recent, as it is while we are linked to that peer.
  bool has_told_its_room(BrokerId peer) const {
    return raw(peer) < links_.direct.size() && raw(links_.direct[raw(peer)].established);
  }
  /// Whether it has had room for too short a time to be sent logs that need not move. That time is `failback_delay` at
  /// first, and doubles whenever it is full again soon afterwards. The caller may add `more` to it.
  bool may_fill_again(BrokerId peer, Duration more) const;
  /// Says how our disk is doing. Heartbeats pass that on.
  void set_disk_health(DiskHealth health) { links_.state_of(context_.cluster.self).disk = health; }
  /// As it last told us. The disk of a broker that is not linked counts as healthy.
  DiskHealth disk_of(BrokerId peer) const {
    return raw(peer) < links_.direct.size() && raw(links_.direct[raw(peer)].established) ? links_.direct[raw(peer)].disk
                                                                                         : DiskHealth{};
  }

  /// Says whether this broker keeps up. Heartbeats pass that on.
  void set_pace(Pace pace) { links_.state_of(context_.cluster.self).pace = pace; }
  /// As it last told us. A broker that is not linked counts as keeping up.
  Pace pace_of(BrokerId peer) const;
  /// Whether it is too slow to hold that log.
  bool gives_up(BrokerId peer, LogId log) const;
  /// Whether neither its disk nor its pace speaks against giving it that log.
  bool is_fit_for(BrokerId peer, LogId log) const { return disk_of(peer).is_healthy() && !gives_up(peer, log); }
  /// The other brokers that have told their pace on their present links.
  std::vector<BrokerId> peers_heard() const;
  /// By how much our time of day is at least ahead of that of most linked brokers. It is negative if ours is behind.
  Duration clock_error() const;

  /// Says how busy this broker is. Heartbeats pass that on.
  void set_load(BrokerLoad load) { links_.state_of(context_.cluster.self).load = load; }
  /// As the other brokers of our site last told us, if they are linked.
  std::map<BrokerId, BrokerLoad> loads_in_site() const;

  /// See Heartbeat::oldest_run.
  void set_oldest_run(std::uint64_t run) { links_.state_of(context_.cluster.self).oldest_run = run; }
  /// Whether a linked broker leads a stream that has not started since the start of that number.
  bool has_a_stream_run_since(std::uint64_t number) const;

  /// See Heartbeat::is_sure_of_timeline. The second stays true once any peer has said so.
  bool is_sure_of_timeline = false, has_heard_a_sure_timeline = false;

  /// Sets the newest write to etcd that this broker knows of. A peer is told of it before it is sent anything else, so
  /// no broker hears of what a write led to without hearing of the write.
  /// With it goes the newest write that is known to be confirmed (see directory::Guard).
  void set_known_write(const KnownWrite& write, const Store::WriteId& confirmed);
  const KnownWrite& known_write() const { return known_write_; }
  link_messages::NewKnownWrite news_of_etcd() const { return {known_write_, confirmed_}; }
  std::function<void(const KnownWrite& theirs, const Store::WriteId& confirmed)> on_known_write = [](auto&&...) {};

  Takeovers& takeovers() { return takeovers_; }

  /// The output of a path that is established. The newest write and all takeovers are in it, or were sent before.
  Buffer& output(PathState& state) { return add_news(state, links_.output(state)); }
  /// Writes those to `out`, which must be the end of that path's output, and returns it.
  Buffer& add_news(PathState& state, Buffer& out);
  void note_spare_bytes(PathState& state, std::uint64_t bytes);

 private:
  Context& context_;
  LinkTable& links_;
  PeerIdentities& identities_;
  KnownWrite known_write_;
  Store::WriteId confirmed_;
  std::uint64_t known_write_changes_ = 0;
  Takeovers takeovers_;
};

}  // namespace weir
