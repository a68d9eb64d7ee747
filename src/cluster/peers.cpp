#include "cluster/peers.h"

#include "wire/peer_type.h"

namespace weir {
namespace {

constexpr Bytes kMagic = "weir-peer";
constexpr Duration kLinger = 5s, kFirstRedial = 10ms, kLastRedial = 320ms, kBetweenForeignerNotices = 60s;

struct Heartbeat {
  static constexpr auto kType = wire::PeerType::heartbeat;
  bool wanted = false, is_answer = false;
  std::uint64_t spare_bytes = 0;
  DiskHealth disk;
};

}  // namespace

struct Peers::Greeting {
  static constexpr auto kType = wire::PeerType::greeting;
  Bytes magic;
  std::uint32_t version = 0;
  BrokerId from = kNoBroker, to = kNoBroker;
  std::uint64_t incarnation = 0, spare_bytes = 0, cluster = 0;
  DiskHealth disk;
};

Peers::Peers(Context& context, Network& network)
    : context_(context), network_(network), incarnation_(context.random()) {}

Peers::Slot& Peers::slot(BrokerId peer) {
  if (slots_.size() < context_.roster.members.size()) {
    slots_.resize(context_.roster.members.size());
    slots_[raw(context_.self)].established = kLoopback;
  }
  return slots_[raw(peer)];
}

Link Peers::reach(BrokerId peer) {
  if (!context_.roster.has(peer)) return {};
  Slot& state = slot(peer);
  state.wanted_at = context_.now;
  if (raw(state.established)) return {peer, state.established};
  if (!raw(state.dialling) && context_.due(state.redial_at)) dial(peer, state);
  return {};
}

bool Peers::is_down(BrokerId peer) const { return raw(peer) < slots_.size() && slots_[raw(peer)].down; }

bool Peers::is_silent(BrokerId peer) const {
  return peer != context_.self && raw(peer) < slots_.size() &&
         context_.now - slots_[raw(peer)].heard_at >= context_.settings.silence;
}

bool Peers::is_steady(BrokerId peer) const {
  if (peer == context_.self) return true;
  if (raw(peer) >= slots_.size()) return false;
  const Slot& state = slots_[raw(peer)];
  return raw(state.established) && context_.now - state.since >= context_.settings.settle;
}

bool Peers::is_full(BrokerId peer) const {
  if (raw(peer) >= slots_.size()) return false;
  const Slot& state = slots_[raw(peer)];
  return raw(state.established) && (state.spare_bytes == 0 || context_.now < state.full_until);
}

void Peers::note_spare_bytes(Slot& state, std::uint64_t bytes) {
  state.spare_bytes = bytes;
  if (bytes == 0) state.full_until = context_.now + context_.settings.settle;
}

std::size_t Peers::count() const { return connections_.size(); }

Buffer& Peers::output(Link link) {
  if (!is_alive(link)) return discarded_.clear(), discarded_;
  return link.connection == kLoopback ? loopback_ : network_.output(link.connection);
}

void Peers::expedite(Link link) {
  if (is_alive(link) && link.connection != kLoopback) network_.expedite(link.connection);
}

std::size_t Peers::backlog(Link link) const {
  return is_alive(link) && link.connection != kLoopback ? network_.backlog(link.connection) : 0;
}

void Peers::cut(Link link, std::string_view why) {
  if (is_alive(link) && link.connection != kLoopback) fail(link.peer, link.connection, why);
}

void Peers::dial(BrokerId peer, Slot& state) {
  state.dialling = network_.dial(context_.roster[peer].peer_address);
  state.dialled_at = context_.now;
  connections_[state.dialling] = peer;
  greet(state.dialling, peer);
}

void Peers::greet(ConnectionId connection, BrokerId peer) {
  wire::write(network_.output(connection),
              Greeting{kMagic, wire::kVersion, context_.self, peer, incarnation_, slot(context_.self).spare_bytes,
                       context_.roster.identity, disk_of(context_.self)});
}

void Peers::on_accepted(ConnectionId connection) { connections_[connection] = kNoBroker; }

Link Peers::on_frame(ConnectionId connection, Bytes frame) {
  const BrokerId peer = connections_.at(connection);
  if (peer == kNoBroker || slot(peer).established != connection) {
    if (!wire::dispatch<Greeting>(frame, [&](const Greeting& greeting) { on_greeting(connection, greeting); }))
      fail(peer, connection, "it did not greet us");
    return {};
  }
  Slot& state = slot(peer);
  hear(state);
  if (context_.roster[peer].site != context_.roster[context_.self].site)
    context_.counters.bytes_between_sites += wire::kLengthBytes + frame.size();
  const bool was_heartbeat = wire::dispatch<Heartbeat>(frame, [&](const Heartbeat& heartbeat) {
    note_spare_bytes(state, heartbeat.spare_bytes);
    state.disk = heartbeat.disk;
    if (heartbeat.wanted) state.wanted_by_peer_at = context_.now;
    if (!heartbeat.is_answer) beat(state, /*is_answer=*/true);
  });
  frames_since_chores_ += !was_heartbeat;
  return was_heartbeat ? Link{} : Link{peer, connection};
}

void Peers::on_greeting(ConnectionId connection, const Greeting& greeting) {
  const BrokerId expected = connections_.at(connection), peer = greeting.from;
  const bool is_caller = expected == kNoBroker;
  const bool can_talk =
      greeting.magic == kMagic && greeting.version == wire::kVersion && context_.roster.has(context_.self);
  if (can_talk && greeting.cluster != context_.roster.identity) return refuse_foreigner(connection, greeting);
  if (!can_talk || greeting.to != context_.self || !context_.roster.has(peer) || peer == context_.self ||
      (!is_caller && peer != expected))
    return fail(expected, connection, "it is not who we expected");

  Slot& state = slot(peer);
  if (is_caller) {
    // When both dial at once, the call from the lower id stands, even if the other one's greeting comes in late.
    const bool just_answered = raw(state.established) && state.dialled_by_us &&
                               state.incarnation == greeting.incarnation &&
                               context_.now - state.since < context_.settings.silence;
    const bool just_dialled = raw(state.dialling) && context_.now - state.dialled_at < context_.settings.silence / 2;
    if (context_.self < peer && (just_dialled || just_answered)) return hang_up(connection);
    hang_up(state.dialling);
    greet(connection, peer);
  }
  hang_up(state.established);
  connections_[connection] = peer;
  if (state.down) context_.notice("peer_up", context_.name_of(peer));
  state = {.established = connection,
           .incarnation = greeting.incarnation,
           .dialled_by_us = !is_caller,
           .since = context_.now,
           .heard_at = context_.now,
           .wanted_at = state.wanted_at,
           .wanted_by_peer_at = context_.now};
  note_spare_bytes(state, greeting.spare_bytes);
  state.disk = greeting.disk;
}

void Peers::refuse_foreigner(ConnectionId connection, const Greeting& greeting) {
  const BrokerId expected = connections_.at(connection);
  if (context_.now >= next_foreigner_notice_) {
    next_foreigner_notice_ = context_.now + kBetweenForeignerNotices;
    const std::string name = context_.name_of(greeting.from);
    context_.notice("foreign_peer",
                    "refused a broker of another cluster" + (name.empty() ? "" : ", in the place of " + name));
  }
  if (expected == kNoBroker) greet(connection, greeting.from);  // So that the caller can say why, too.
  fail(expected, connection, "it belongs to another cluster");
}

void Peers::on_closed(ConnectionId connection) {
  const BrokerId peer = connections_.at(connection);
  if (peer == kNoBroker || context_.now >= suspect_until_ || slot(peer).established != connection)
    return fail(peer, connection, "connection closed");
  // If it is dead after all, the call is refused at once.
  Slot& state = slot(peer);
  context_.notice("peer_recalled", context_.name_of(peer) + " hung up while this broker was held up");
  hang_up(state.established);
  state.recalled = true;
  dial(peer, state);
}

void Peers::fail(BrokerId peer, ConnectionId connection, std::string_view why) {
  if (peer == kNoBroker) return hang_up(connection);
  Slot& state = slot(peer);
  const bool was_established = connection == state.established;
  hang_up(was_established ? state.established : state.dialling);
  state.recalled = false;
  if (context_.now - state.wanted_at > kLinger / 2) return;  // Nobody here was relying on it.
  if (was_established) context_.notice("peer_down", context_.name_of(peer) + ": " + std::string(why));
  state.down = true;
  state.redial_at = context_.now + std::min(kLastRedial, kFirstRedial * (1 << std::min(state.failures++, 8)));
}

void Peers::hang_up(ConnectionId& connection) {
  if (!raw(connection)) return;
  network_.close(connection);
  connections_.erase(connection);
  connection = {};
}

void Peers::hear(Slot& state) {
  state.heard_at = context_.now;
  state.excused = {};
  state.given_fresh_start = false;
}

void Peers::excuse(Duration lateness) {
  const bool was_stall = lateness > context_.settings.heartbeat;
  if (was_stall) suspect_until_ = context_.now + context_.settings.silence;
  for (Slot& state : slots_) {
    state.dialled_at = std::min(state.dialled_at + lateness, context_.now);
    state.excused += lateness;
    // Whatever stalled us may have stalled them. Only once, or a broker that is always late would never miss anyone.
    if (was_stall && !std::exchange(state.given_fresh_start, true)) state.excused = context_.now - state.heard_at;
  }
}

void Peers::work() {
  if (!context_.chores && !context_.due(next_verdict_)) return;
  if (context_.chores) is_busy_ = std::exchange(frames_since_chores_, 0) > connections_.size();
  next_verdict_ = kNever;
  for (std::uint32_t id = 0; id < slots_.size(); ++id)
    if (BrokerId{id} != context_.self) tend(BrokerId{id}, slots_[id]);
  context_.wake_at(next_verdict_);
}

void Peers::tend(BrokerId peer, Slot& state) {
  const Instant now = context_.now;
  const Duration silence = context_.settings.silence;
  if (raw(state.dialling) && now - state.dialled_at > silence) fail(peer, state.dialling, "no answer");
  if (!raw(state.established)) {
    if (now - state.wanted_at > kLinger) state.down = false;  // What we knew is too old to act on.
    return;
  }
  const std::size_t partial_bytes = network_.partial_bytes(state.established);
  if (std::exchange(state.partial_bytes, partial_bytes) < partial_bytes) hear(state);
  const Instant verdict = state.heard_at + state.excused + silence;
  if (now >= verdict) return fail(peer, state.established, "silent");
  next_verdict_ = std::min(next_verdict_, verdict);
  if (now - std::max(state.wanted_at, state.wanted_by_peer_at) > kLinger) return hang_up(state.established);
  beat(state, /*is_answer=*/false);
}

/// Heartbeats are all that an idle broker spends. It has no long turns to allow for, so it sends half as many. And it
/// answers one at once, while it is awake anyway, in place of its own next: the answers to a round arrive together.
void Peers::beat(Slot& state, bool is_answer) {
  const Duration period =
      context_.settings.heartbeat * (!is_busy_ && context_.settings.has_heartbeats_to_spare() ? 2 : 1);
  if (context_.now - state.beat_at < (is_answer ? period / 2 : period)) return;
  state.beat_at = context_.now;
  wire::write(network_.output(state.established), Heartbeat{context_.now - state.wanted_at < kLinger / 2, is_answer,
                                                            spare_bytes(context_.self), disk_of(context_.self)});
}

}  // namespace weir
