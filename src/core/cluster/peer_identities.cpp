#include "core/cluster/peer_identities.h"

#include "core/cluster/settings.h"

#include <algorithm>

namespace weir {

std::uint32_t PeerIdentities::latest_tenure(BrokerId broker) const {
  const Membership& membership = context_.cluster.membership;
  const auto greeted = greeted_tenures_.find(broker);
  return std::max(membership.has(broker) ? membership[broker].tenure : 0,
                  greeted == greeted_tenures_.end() ? 0 : greeted->second);
}

bool PeerIdentities::has_long_known_us(const PathState& state) const {
  return state.accepted_us_at <= context_.clock.now - context_.settings[setting::heartbeat_timeout];
}

/// A process that its peers have known for a while may have been replaced since, and must not pass its replacement.
void PeerIdentities::raise_start(std::uint64_t revision) {
  if (is_start_settled_) return;
  const auto has_known = std::bind_front(&PeerIdentities::has_long_known_us, this);
  if (std::ranges::none_of(links_.direct, has_known) && std::ranges::none_of(links_.proxied, has_known))
    start_ = std::max(start_, ProcessStart{revision, 1});
  is_start_understated_ = start_.revision < revision;
}

/// A process may take its place behind a rival if nothing shows that it came first. It does come first if the peer knew
/// it before the rival, or if etcd was written between the two starts. But the rival may also be a dead predecessor
/// whose greeting came late, so a process that has only just started tries a few times all the same.
void PeerIdentities::on_rival(BrokerId told_by, ProcessStart rivals_start) {
  if (rivals_start < start_) return;  // The peer knew only an earlier value, and will take the next greeting.
  const PathState &direct = links_.state_of(told_by), &proxied = links_.state_of(PeerPath{told_by, true});
  if (has_long_known_us(direct) || has_long_known_us(proxied)) return on_displaced(told_by);
  const bool was_known = direct.accepted_us_at != kNever || proxied.accepted_us_at != kNever;
  const bool is_older_by_etcd = !is_start_understated_ && rivals_start.revision > start_.revision;
  constexpr std::uint32_t kHighestDisputedRank = 8;
  const bool came_first =
      is_start_settled_ ? was_known || is_older_by_etcd : was_known && rivals_start.rank >= kHighestDisputedRank;
  if (came_first) return on_displaced(told_by);
  start_ = {rivals_start.revision, rivals_start.rank + 1};
}

void PeerIdentities::note_tenure(BrokerId peer, std::uint32_t tenure) {
  if (tenure > latest_tenure(peer)) greeted_tenures_[peer] = tenure;
}

PeerIdentities::Process& PeerIdentities::latest_process(BrokerId peer, std::uint32_t tenure) {
  Process& latest = latest_processes_[peer];
  if (latest.tenure != tenure) latest = {};
  return latest;
}

}  // namespace weir
