#include "core/cluster/handshakes.h"

#include "base/check.h"
#include "protocol/frame.h"
#include "protocol/peer_type.h"

namespace weir {
namespace {

constexpr Duration kBetweenRefusalNotices = 60s;
/// An incompatible peer is reported for this long after its last call or answer, and logged once in this time.
constexpr Duration kIncompatibilityMemory = 60s;
/// A broker of another cluster may call only once before it exits, and the operator must still get to see that.
constexpr Duration kOtherClusterMemory = 1h;

std::string describe_incompatible(const std::string& peer, wire::VersionRange theirs) {
  return peer + " speaks " + theirs.text() + " of the peer protocol and this broker " + wire::kPeerVersions.text() +
         ", so the two cannot work together";
}

}  // namespace

/// Each attempt tries the next broker, since one that is asked may be dead, or unable to reach the peer either.
BrokerId Handshakes::next_proxy(BrokerId peer) {
  std::vector<BrokerId> choices = proxy_candidates(context_.cluster, peer);
  std::erase_if(choices, [this](BrokerId broker) { return detector_.is_down(broker); });
  return choices.empty() ? kNoBroker : choices[links_.proxied[raw(peer)].failures % choices.size()];
}

void Handshakes::dial(PeerPath path) {
  PathState& state = links_.state_of(path);
  WEIR_CHECK(path.peer != context_.cluster.self && !raw(state.established) && !raw(state.dialling));
  const BrokerId via = path.is_proxied ? next_proxy(path.peer) : kNoBroker;
  if (path.is_proxied && via == kNoBroker) return detector_.note_failure(state);
  state.dialling = network_.dial(context_.cluster.membership[path.is_proxied ? via : path.peer].peer_address);
  state.dialled_at = context_.clock.now;
  state.handshakes.push_back({state.dialling, context_.clock.now});
  links_.connections[state.dialling] = path;
  greet(state.dialling, path, via);
}

void Handshakes::greet(ConnectionId connection, PeerPath path, BrokerId via, ProcessStart rivals_start, Bytes padding) {
  const std::uint64_t links_made = context_.cluster.membership.has(path.peer) ? links_.state_of(path).links_made : 0;
  wire::write(network_.output(connection),
              Greeting{Greeting::kMagic, wire::kPeerVersions.oldest, wire::kPeerVersions.newest, context_.cluster.self,
                       path.peer, via,
                       /*is_forwarded=*/false, links_made, identities_.incarnation(),
                       links_.state_of(context_.cluster.self).spare_bytes, context_.cluster.membership.identity,
                       gossip_.disk_of(context_.cluster.self), gossip_.news_of_etcd(),
                       identities_.latest_tenure(context_.cluster.self), identities_.latest_tenure(path.peer),
                       identities_.start(), rivals_start, padding});
}

/// Sends a greeting that the peer has yet to answer, and starts the handshake's time-out afresh.
void Handshakes::continue_handshake(ConnectionId connection, PeerPath path, BrokerId via, Bytes padding) {
  std::vector<OpenHandshake>& handshakes = links_.state_of(path).handshakes;
  std::erase_if(handshakes, [&](const OpenHandshake& handshake) { return handshake.connection == connection; });
  handshakes.push_back({connection, context_.clock.now});
  links_.connections[connection] = path;
  greet(connection, path, via, {}, padding);
}

/// The broker that dialled sends a greeting, and the other answers with one. The broker with the lower id then says
/// that it has chosen this connection: by its answer if it was dialled, and otherwise by greeting a second time. If the
/// last link was short-lived, it first sends a padded greeting, and waits for one in return.
void Handshakes::on_greeting(ConnectionId connection, const Greeting& greeting, Bytes frame) {
  const PeerPath expected = links_.connections.at(connection), path{greeting.from, greeting.via != kNoBroker};
  const BrokerId peer = path.peer;
  const bool is_inbound = expected.peer == kNoBroker;
  const bool can_talk = greeting.magic == Greeting::kMagic && context_.cluster.membership.has(context_.cluster.self);
  if (can_talk && greeting.cluster != context_.cluster.membership.identity)
    return refuse_other_cluster(connection, greeting);
  if (can_talk && is_inbound && greeting.via == context_.cluster.self && greeting.to != context_.cluster.self &&
      context_.cluster.membership.has(greeting.to))
    return start_proxying(connection, greeting, frame);
  if (can_talk && is_inbound && peer == context_.cluster.self && greeting.to == peer) {  // It is a HolderProbe.
    greet(connection, PeerPath{peer}, kNoBroker);
    return links_.close(connection);
  }
  // A broker that joined after our membership was written is refused below, but what it knows of etcd counts.
  if (can_talk && is_inbound && greeting.to == context_.cluster.self && !context_.cluster.membership.has(peer))
    gossip_.on_known_write(greeting.known.write, greeting.known.confirmed);
  if (!can_talk || greeting.to != context_.cluster.self || !context_.cluster.membership.has(peer) ||
      peer == context_.cluster.self ||
      (!is_inbound && (peer != expected.peer || path.is_proxied != expected.is_proxied)))
    return detector_.fail(connection, "it is not who we expected");
  if (!wire::highest_common(wire::kPeerVersions, greeting.versions())) return refuse_incompatible(connection, greeting);
  if (!accept_tenures(connection, path, greeting) || !accept_starts(connection, path, greeting)) return;

  PathState& state = links_.state_of(path);
  if (context_.cluster.self < peer) {
    const bool is_redundant = raw(state.established) && greeting.incarnation == state.incarnation &&
                              greeting.links_made <= state.links_made_by_peer;
    if (is_redundant) return links_.close(connection);
    const bool is_path_in_doubt = raw(state.established) ? detector_.is_young(state) : state.was_short_lived;
    if (is_path_in_doubt && greeting.padding.empty())
      return continue_handshake(connection, path, greeting.via, kPadding);
    greet(connection, path, greeting.via);
  } else if (is_inbound || !greeting.padding.empty()) {
    return continue_handshake(connection, path, greeting.via, greeting.padding.empty() ? Bytes{} : kPadding);
  }
  establish(connection, path, greeting);
}

/// The two ends may be newer than this broker, so their greeting keeps the fields that it does not know.
void Handshakes::start_proxying(ConnectionId connection, Greeting greeting, Bytes frame) {
  // We may have taken over the address of the broker that is wanted, and would then dial ourselves without end.
  if (greeting.is_forwarded) return links_.close(connection);
  greeting.is_forwarded = true;
  Buffer forwarded;
  forwarded.append_fixed(raw(Greeting::kType));
  proto::encode_keeping_unknown_fields(forwarded, greeting, frame.substr(1));
  links_.connections.erase(connection);
  frame_proxy_.open(connection, context_.cluster.membership[greeting.to].peer_address, forwarded.view());
}

void Handshakes::establish(ConnectionId connection, PeerPath path, const Greeting& greeting) {
  PathState& state = links_.state_of(path);
  WEIR_CHECK(connection != state.established);
  // Until heartbeats have measured the round trip, we know only that it is no longer than the handshake took.
  Duration round_trip = kLongestRoundTrip * (path.is_proxied ? 2 : 1);
  for (const OpenHandshake& handshake : std::exchange(state.handshakes, {})) {
    if (handshake.connection == connection)
      round_trip = std::min(round_trip, context_.clock.now - handshake.began);
    else
      links_.close(handshake.connection);
  }
  links_.close(state.established);
  links_.connections[connection] = path;
  if (path.is_proxied)
    context_.telemetry.notice(
        "link_proxied", context_.cluster.name_of(path.peer) + " through " + context_.cluster.name_of(greeting.via));
  else if (state.down)
    context_.telemetry.notice("peer_up", context_.cluster.name_of(path.peer));
  state = {.established = connection,
           .links_made = state.links_made + 1,
           .links_made_by_peer = greeting.links_made,
           .via = greeting.via,
           .version = wire::highest_common(wire::kPeerVersions, greeting.versions()).value(),
           .round_trip = RoundTrip(round_trip),
           .failing_since = state.failing_since,
           .incarnation = greeting.incarnation,
           .tenure = greeting.tenure,
           .since = context_.clock.now,
           .heard_at = context_.clock.now,
           .wanted_at = state.wanted_at,
           .wanted_by_peer_at = context_.clock.now,
           .accepted_us_at = state.accepted_us_at};
  incompatible_.erase(path.peer);
  gossip_.note_spare_bytes(state, greeting.spare_bytes);
  state.disk = greeting.disk;
  gossip_.on_known_write(greeting.known.write, greeting.known.confirmed);
  detector_.send_heartbeat(path, /*is_answer=*/true);
}

/// Closes the connection, and returns false, if the process at either end has been replaced. A new tenure is taken on
/// the peer's word, because this broker may need that peer as a witness before it can read the membership.
bool Handshakes::accept_tenures(ConnectionId connection, PeerPath path, const Greeting& greeting) {
  if (greeting.receivers_tenure > identities_.latest_tenure(context_.cluster.self)) {
    identities_.on_replaced(path.peer);
    detector_.fail(connection, "it says that this broker has been replaced");
    return false;
  }
  if (greeting.tenure < identities_.latest_tenure(path.peer)) {
    greet(connection, path, greeting.via);
    detector_.fail(connection, "it has been replaced");
    return false;
  }
  identities_.note_tenure(path.peer, greeting.tenure);
  for (const bool is_proxied : {false, true})
    if (links_.state_of(PeerPath{path.peer, is_proxied}).established != connection)
      dismiss_if_replaced({path.peer, is_proxied});
  return true;
}

/// The old process is told why, or it would take this broker for dead and try to go on without it.
void Handshakes::dismiss_if_replaced(PeerPath path) {
  const PathState& state = links_.state_of(path);
  if (!raw(state.established) || state.tenure >= identities_.latest_tenure(path.peer)) return;
  greet(state.established, path, state.via);
  detector_.fail(state.established, "it has been replaced");
}

/// Closes the connection, and returns false, if the process at either end is not the latest of its broker.
bool Handshakes::accept_starts(ConnectionId connection, PeerPath path, const Greeting& greeting) {
  if (greeting.rivals_start.rank != 0) {
    identities_.on_rival(path.peer, greeting.rivals_start);
    detector_.fail(connection, "it knows of another process of this broker");
    return false;
  }
  PeerIdentities::Process& latest = identities_.latest_process(path.peer, greeting.tenure);
  if (greeting.incarnation != latest.incarnation && greeting.start <= latest.start) {
    greet(connection, path, greeting.via, latest.start);
    detector_.fail(connection, "it is not the latest process of that broker");
    return false;
  }
  latest = {greeting.tenure, std::max(latest.start, greeting.start), greeting.incarnation};
  for (const PeerPath other : {PeerPath{path.peer}, PeerPath{path.peer, true}}) {
    const PathState& state = links_.state_of(other);
    if (!raw(state.established) || state.established == connection || state.incarnation == latest.incarnation) continue;
    greet(state.established, other, state.via, latest.start);
    links_.close(state.established);
  }
  return true;
}

void Handshakes::refuse_other_cluster(ConnectionId connection, const Greeting& greeting) {
  const BrokerId expected = links_.connections.at(connection).peer;
  other_cluster_forgotten_at_ = context_.clock.now + kOtherClusterMemory;
  if (context_.clock.now >= next_other_cluster_notice_) {
    next_other_cluster_notice_ = context_.clock.now + kBetweenRefusalNotices;
    const std::string name = greeting.from == greeting.to ? "" : context_.cluster.name_of(greeting.from);
    context_.telemetry.notice(
        "foreign_peer", "refused a broker of another cluster" + (name.empty() ? "" : ", in the place of " + name));
  }
  if (expected == kNoBroker)
    greet(connection, PeerPath{greeting.from}, kNoBroker);  // So that the caller can say why, too.
  detector_.fail(connection, "it belongs to another cluster");
}

void Handshakes::refuse_incompatible(ConnectionId connection, const Greeting& greeting) {
  Incompatible& record = incompatible_[greeting.from];
  record.versions = greeting.versions();
  record.refused_at = context_.clock.now;
  if (context_.clock.now >= record.next_notice) {
    record.next_notice = context_.clock.now + kIncompatibilityMemory;
    context_.telemetry.notice("peer_incompatible",
                              describe_incompatible(context_.cluster.name_of(greeting.from), record.versions));
  }
  // A caller is answered first, so that it can report the cause too.
  const bool is_inbound = links_.connections.at(connection).peer == kNoBroker;
  if (is_inbound) greet(connection, PeerPath{greeting.from, greeting.via != kNoBroker}, greeting.via);
  detector_.fail(connection, "it has no protocol version in common with this broker");
}

std::vector<std::string> Handshakes::incompatible_peers() const {
  std::vector<std::string> sentences;
  for (const auto& [peer, record] : incompatible_)
    if (context_.clock.now - record.refused_at < kIncompatibilityMemory)
      sentences.push_back(describe_incompatible(context_.cluster.name_of(peer), record.versions));
  return sentences;
}

void Handshakes::on_greeting_on_link(ConnectionId connection, PeerPath path, const Greeting& greeting) {
  if (accept_tenures(connection, path, greeting) && accept_starts(connection, path, greeting))
    detector_.fail(connection, "it greeted us twice");
}

}  // namespace weir
