#include "core/cluster/failure_detector.h"

#include <algorithm>
#include "base/check.h"
#include "core/cluster/settings.h"
#include "protocol/frame.h"

namespace weir {
namespace {

constexpr Duration kFirstRedial = 10ms;
/// A handshake takes a round trip each for TCP, TLS and the greetings. This leaves room for a lost packet.
constexpr Duration kHandshakeTimeout = 5 * kLongestRoundTrip;
constexpr Duration kBetweenPaddedHeartbeats = 5s;

/// A peer may send any number.
Duration duration_of(std::uint64_t ms) {
  return 1ms * std::int64_t(std::min<std::uint64_t>(ms, Duration::max() / 2ms));
}

}  // namespace

std::vector<FailureDetector::Unreachable> FailureDetector::unreachable() const {
  std::vector<Unreachable> list;
  for (const BrokerId peer : links_.met) {
    const PathState &direct = links_.direct[raw(peer)], &proxied = links_.proxied[raw(peer)];
    if (!direct.down || context_.clock.now - direct.failing_since < context_.settings[setting::heartbeat_timeout])
      continue;
    if (context_.clock.now - direct.wanted_at > LinkTable::kIdleTimeout / 2) continue;
    const bool is_needed = context_.clock.now - proxied.wanted_at < context_.settings[setting::heartbeat_timeout];
    list.push_back({peer, is_needed, raw(proxied.established) ? proxied.via : kNoBroker});
  }
  return list;
}

bool FailureDetector::is_down(BrokerId peer) const {
  return raw(peer) < links_.direct.size() && links_.direct[raw(peer)].down;
}

bool FailureDetector::is_silent(BrokerId peer) const {
  return peer != context_.cluster.self && raw(peer) < links_.direct.size() &&
         context_.clock.now - links_.direct[raw(peer)].heard_at >= timeout_of(links_.direct[raw(peer)]);
}

/// A broker that mostly waits for a processor expects the same of its peers, since a failover would only add work.
Duration FailureDetector::timeout_of(const PathState& state) const {
  const Duration usual = state.traffic.was_steady() ? timeout_after_steady_traffic(context_.settings)
                                                    : context_.settings[setting::heartbeat_timeout];
  return std::chrono::duration_cast<Duration>(usual * std::max(1.0, context_.clock.slowdown / 2));
}

bool FailureDetector::is_about_to_time_out(BrokerId peer) const {
  if (peer == context_.cluster.self || raw(peer) >= links_.direct.size()) return false;
  const PathState& state = links_.direct[raw(peer)];
  return raw(state.established) && context_.clock.now - state.heard_at - state.own_delay >= timeout_of(state) * 3 / 4;
}

bool FailureDetector::is_steady(BrokerId peer) const {
  if (peer == context_.cluster.self) return true;
  if (raw(peer) >= links_.direct.size()) return false;
  const PathState& state = links_.direct[raw(peer)];
  return raw(state.established) && context_.clock.now - state.since >= context_.settings[setting::failback_delay];
}

/// Whether its last link could have lasted until now without carrying anything.
bool FailureDetector::is_young(const PathState& state) const {
  return context_.clock.now - state.since < context_.settings[setting::heartbeat_timeout] + 4 * kLongestRoundTrip;
}

void FailureDetector::fail(ConnectionId connection, std::string_view why) {
  const PeerPath path = links_.connections.at(connection);
  if (path.peer == kNoBroker) return links_.close(connection);
  PathState& state = links_.state_of(path);
  const bool was_established = connection == state.established, was_dialling = connection == state.dialling;
  links_.close(connection);
  if (was_established) state.was_short_lived = is_young(state);
  if (was_established && !path.is_proxied && context_.clock.now - state.wanted_at <= LinkTable::kIdleTimeout / 2) {
    context_.telemetry.notice("peer_down", context_.cluster.name_of(path.peer) + ": " + std::string(why));
    context_.clock.hurries_until = context_.clock.now + waits::hurry;
  }
  // When two brokers dial each other at once, one connection is closed. That is no failure while the other is open.
  const bool may_have_crossed =
      !state.down && !state.handshakes.empty() &&
      context_.clock.now - state.handshakes.back().began < context_.settings[setting::heartbeat_timeout];
  if (was_established || (!may_have_crossed && !raw(state.established) && (was_dialling || state.is_redialling)))
    note_failure(state);
}

void FailureDetector::note_failure(PathState& state) {
  WEIR_CHECK(!raw(state.established));
  state.is_redialling = false;
  if (context_.clock.now - state.wanted_at > LinkTable::kIdleTimeout / 2) return;  // Nobody here was relying on it.
  state.down = true;
  // The loss of a link says nothing of the peer. The next dial will.
  // Nor does silence undo a refusal: it may only be that the next process is slow to start.
  if (state.dialled_at > state.since && state.last_call != Fate::died) state.last_call = Fate::out_of_reach;
  state.failing_since = std::min(state.failing_since, context_.clock.now);
  state.redial_at = context_.clock.now +
                    Backoff<5>::after(state.failures).wait(kFirstRedial * context_.cluster.membership.backoff_factor());
  ++state.failures;
}

void FailureDetector::note_heard(PathState& state) {
  state.heard_at = context_.clock.now;
  state.traffic.on_heard(context_.clock.now, context_.settings[setting::heartbeat_timeout]);
  state.was_asked = false;
  state.own_delay = {};
  state.timeout_was_restarted = false;
}

void FailureDetector::discount_own_delay(Duration lateness) {
  if (lateness > context_.settings[setting::heartbeat] / 3)
    often_late_until_ = context_.clock.now + 4 * context_.settings[setting::heartbeat_timeout];
  const bool was_stall = lateness > context_.settings[setting::heartbeat];
  if (was_stall) redial_on_close_until_ = context_.clock.now + context_.settings[setting::heartbeat_timeout];
  const auto discount = [&](PathState& state) {
    state.dialled_at = std::min(state.dialled_at + lateness, context_.clock.now);
    state.own_delay += lateness;
    // Whatever stalled us may have stalled the peer too, so its time-out starts again. That happens only once, or a
    // broker that is always late would never detect a failure.
    if (was_stall && !state.timeout_was_restarted) {
      state.timeout_was_restarted = true;
      state.own_delay = context_.clock.now - state.heard_at;
    }
  };
  for (const BrokerId peer : links_.met) {
    discount(links_.direct[raw(peer)]);
    discount(links_.proxied[raw(peer)]);
  }
}

void FailureDetector::work(const PathCheck& check_identity) {
  if (!context_.clock.housekeeping && !context_.clock.due(next_timeout_)) return;
  next_timeout_ = kNever;
  bool has_link_in_site = false;
  for (const BrokerId peer : links_.met) {
    check_path(PeerPath{peer}, links_.direct[raw(peer)], check_identity);
    check_path(PeerPath{peer, true}, links_.proxied[raw(peer)], check_identity);
    has_link_in_site |= raw(links_.direct[raw(peer)].established) && links_.is_in_our_site(peer);
  }
  links_.forget_unused();
  is_alone_in_site_ = !has_link_in_site && links_.linked_peers() > 0;
  context_.clock.wake_at(next_timeout_);
}

void FailureDetector::expire_handshakes(PeerPath path, PathState& state) {
  const Instant now = context_.clock.now;
  WEIR_CHECK(!raw(state.dialling) ||
             std::ranges::count(state.handshakes, state.dialling, &OpenHandshake::connection) == 1);
  if (raw(state.dialling) && now - state.dialled_at > context_.settings[setting::heartbeat_timeout]) {
    state.dialling = {};
    note_failure(state);
  }
  const Duration timeout =
      std::max(kHandshakeTimeout * (path.is_proxied ? 2 : 1), context_.settings[setting::heartbeat_timeout]);
  while (!state.handshakes.empty() && state.handshakes[0].connection != state.dialling &&
         now - state.handshakes[0].began > timeout)
    fail(state.handshakes[0].connection, "no answer");
}

void FailureDetector::check_path(PeerPath path, PathState& state, const PathCheck& check_identity) {
  const Instant now = context_.clock.now;
  expire_handshakes(path, state);
  check_identity(path);
  if (!raw(state.established)) {
    if (now - state.wanted_at <= LinkTable::kIdleTimeout) return;
    // What we knew is too old to act on.
    state.down = false;
    state.last_call = Fate::pending;
    state.failing_since = kNever;
    state.failures = 0;
    return;
  }
  WEIR_CHECK(!state.down && !state.is_redialling && !raw(state.dialling));
  if (now - state.since >= context_.settings[setting::failback_delay]) state.failing_since = kNever;
  const std::size_t partial_bytes = network_.partial_bytes(state.established);
  if (partial_bytes > state.partial_bytes) note_heard(state);
  state.partial_bytes = partial_bytes;
  const Instant times_out_at =
      state.heard_at + state.own_delay + allowed_silence(timeout_of(state), state.round_trip.least());
  if (now >= times_out_at) return fail(state.established, "silent");
  next_timeout_ = std::min(next_timeout_, times_out_at);
  if (!state.is_wanted_by_peer && now - std::max(state.wanted_at, state.wanted_by_peer_at) > LinkTable::kIdleTimeout)
    return links_.close(state.established);
  if (state.traffic.was_steady() && !state.was_asked) ask_if_fallen_silent(path, state);
  send_heartbeat(path, /*is_answer=*/false);
}

/// The peer may only have become idle, and its own next heartbeat would then be too late.
void FailureDetector::ask_if_fallen_silent(PeerPath path, PathState& state) {
  const Instant ask_at = state.heard_at + context_.settings[setting::heartbeat];
  if (context_.clock.now < ask_at) {
    next_timeout_ = std::min(next_timeout_, ask_at);
    return;
  }
  state.was_asked = true;
  state.heartbeat_sent_at = {};
  send_heartbeat(path, /*is_answer=*/false);
}

/// Heartbeats are most of a lightly loaded broker's work, so one whose turns are on time sends half as
/// many. A broker answers a heartbeat at once, in place of its own next one, because it is awake anyway. The sender
/// then gets all its answers together, and wakes less often too.
void FailureDetector::send_heartbeat(PeerPath path, bool is_answer) {
  PathState& state = links_.state_of(path);
  const bool may_skip = context_.clock.now >= often_late_until_ && has_heartbeats_to_spare(context_.settings);
  const Duration period = context_.settings[setting::heartbeat] * (may_skip ? 2 : 1);
  if (context_.clock.now - state.heartbeat_sent_at < (is_answer ? period / 2 : period)) return;
  state.heartbeat_sent_at = context_.clock.now;
  // A heartbeat that has to queue measures nothing. Otherwise a replay on a narrow link would take its own queue for a
  // longer path, widen its window, and so lengthen the queue.
  const bool must_queue = network_.backlog(state.established) > context_.settings[setting::chunk_bytes];
  const RoundTrip::Stamps stamps =
      must_queue ? RoundTrip::Stamps{} : state.round_trip.stamps_to_send(context_.clock.now);
  // A primary that gets no large packets from publishers sends none to its backup either, so only this shows the fault.
  // Bandwidth between sites is dear, and a log is held across them only if that was asked for, or by a broker that is
  // alone in its own.
  const bool is_tested = context_.cluster.layout.keeps_copies_in_two_sites() || links_.is_in_our_site(path.peer) ||
                         is_alone_in_site_ || state.is_alone_in_site;
  const bool is_padded = is_tested && context_.clock.now >= state.next_padding_at;
  if (is_padded) state.next_padding_at = context_.clock.now + kBetweenPaddedHeartbeats;
  const PathState& own = links_.state_of(context_.cluster.self);
  wire::write(gossip_.output(state),
              Heartbeat{stamps, context_.clock.now - state.wanted_at < LinkTable::kIdleTimeout / 2, is_answer,
                        gossip_.spare_bytes(context_.cluster.self), gossip_.disk_of(context_.cluster.self),
                        is_padded ? kPadding : Bytes{}, is_alone_in_site_, own.load, own.oldest_run,
                        context_.restores.timeline(), gossip_.is_sure_of_timeline, own.pace,
                        std::uint64_t(std::max(context_.read_time_of_day(), Duration{}) / 1ms),
                        std::uint64_t(state.clock_lead / 1ms)});
}

void FailureDetector::on_heartbeat(PeerPath path, const Heartbeat& heartbeat) {
  PathState& state = links_.state_of(path);
  state.round_trip.on_received(heartbeat.stamps, context_.clock.now);
  gossip_.note_spare_bytes(state, heartbeat.spare_bytes);
  state.disk = heartbeat.disk;
  state.pace = heartbeat.pace;
  state.clock_lead = std::max(duration_of(heartbeat.time_of_day_ms) - context_.read_time_of_day(), Duration{});
  state.clock_lag = duration_of(heartbeat.receivers_lead_ms);
  state.load = heartbeat.load;
  state.oldest_run = heartbeat.oldest_run;
  context_.restores.hear_of(heartbeat.timeline);
  gossip_.has_heard_a_sure_timeline |= heartbeat.is_sure_of_timeline;
  state.accepted_us_at = std::min(state.accepted_us_at, context_.clock.now);
  state.is_alone_in_site = heartbeat.is_alone_in_site;
  state.is_wanted_by_peer = heartbeat.wanted;
  if (heartbeat.wanted) state.wanted_by_peer_at = context_.clock.now;
  if (!heartbeat.is_answer) send_heartbeat(path, /*is_answer=*/true);
}

}  // namespace weir
