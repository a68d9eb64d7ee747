#include "core/cluster/peer_gossip.h"

#include <algorithm>

#include "core/cluster/settings.h"
#include "protocol/frame.h"

namespace weir {

bool PeerGossip::is_full(BrokerId peer) const {
  if (raw(peer) >= links_.direct.size()) return false;
  const PathState& state = links_.direct[raw(peer)];
  return raw(state.established) && (state.spare_bytes == 0 || context_.clock.now < state.full_until);
}

bool PeerGossip::may_fill_again(BrokerId peer, Duration more) const {
  if (raw(peer) >= links_.direct.size()) return false;
  const Instant until = links_.direct[raw(peer)].may_fill_until;
  return until != Instant{} && context_.clock.now < until + more;
}

Pace PeerGossip::pace_of(BrokerId peer) const {
  const bool is_linked = raw(peer) < links_.direct.size() && raw(links_.direct[raw(peer)].established);
  return is_linked ? links_.direct[raw(peer)].pace : Pace{};
}

bool PeerGossip::gives_up(BrokerId peer, LogId log) const {
  const Pace pace = pace_of(peer);
  return context_.cluster.membership.is_stream(log) ? pace.gives_up_streams() : pace.gives_up_sessions;
}

std::vector<BrokerId> PeerGossip::peers_heard() const {
  std::vector<BrokerId> peers;
  for (const BrokerId peer : links_.met)
    if (pace_of(peer).slowdown_percent != 0) peers.push_back(peer);
  return peers;
}

Duration PeerGossip::clock_error() const {
  std::vector<Duration> errors;
  for (const BrokerId peer : peers_heard())
    errors.push_back(links_.direct[raw(peer)].clock_lag - links_.direct[raw(peer)].clock_lead);
  if (errors.empty()) return {};
  // The median. Of two, it is the smaller error, so that a broker with two peers is not blamed for the clock of one.
  std::ranges::sort(errors);
  return std::clamp(Duration{}, errors[(errors.size() - 1) / 2], errors[errors.size() / 2]);
}

std::map<BrokerId, BrokerLoad> PeerGossip::loads_in_site() const {
  std::map<BrokerId, BrokerLoad> loads;
  for (const BrokerId peer : links_.met) {
    if (!raw(links_.direct[raw(peer)].established) || !links_.is_in_our_site(peer)) continue;
    loads[peer] = links_.direct[raw(peer)].load;
    loads[peer].takes_sessions &= !is_full(peer) && !pace_of(peer).gives_up_streams();
  }
  return loads;
}

bool PeerGossip::has_a_stream_run_since(std::uint64_t number) const {
  const auto has_run = [number](const PathState& state) {
    return state.oldest_run != 0 && state.oldest_run <= number + 1;
  };
  return has_run(links_.state_of(context_.cluster.self)) || std::ranges::any_of(links_.met, [&](BrokerId peer) {
           return raw(links_.direct[raw(peer)].established) && has_run(links_.direct[raw(peer)]);
         });
}

void PeerGossip::note_spare_bytes(PathState& state, std::uint64_t bytes) {
  state.spare_bytes = bytes;
  if (bytes > 0) return;
  const Instant now = context_.clock.now;
  const Duration delay = context_.settings[setting::failback_delay];
  if (state.may_fill_until != Instant{} && now >= state.may_fill_until)
    state.filling_backoff.on_relapse(now - state.may_fill_until, delay);
  state.full_until = now + delay;
  state.may_fill_until = now + state.filling_backoff.wait(delay);
}

Buffer& PeerGossip::add_news(PathState& state, Buffer& out) {
  if (state.known_write_told != known_write_changes_) {
    state.known_write_told = known_write_changes_;
    wire::write(out, news_of_etcd());
  }
  takeovers_.read_since(state.takeovers_told, [&out](LogId group, std::uint64_t revision) {
    wire::write(out, link_messages::Takeover{group, revision});
  });
  return out;
}

void PeerGossip::set_known_write(const KnownWrite& write, const Store::WriteId& confirmed) {
  // A tenure that a rebuild did not put back was lost with etcd's writes, and its holder must enrol again.
  if (write.generation != known_write_.generation) identities_.forget_greeted_tenures();
  known_write_ = write;
  confirmed_ = confirmed;
  ++known_write_changes_;
}

}  // namespace weir
