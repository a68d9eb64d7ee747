#include "core/log/placement/site_lease.h"

namespace weir {

bool SiteLease::check() {
  const Context& context = services_.context;
  const Instant now = context.clock.now;
  if (now - renewed_at_ < kSiteLease / 8 || !(context.clock.housekeeping || has_run_out())) return true;
  const Membership& membership = context.cluster.membership;
  std::vector<BrokerId> outside;
  for (std::uint32_t id = 0; id < membership.members.size() && membership.is_stream(log_); ++id)
    if (const Member& member = membership.members[id];
        !member.retired && member.site != membership[context.cluster.self].site)
      outside.push_back(BrokerId{id});
  const auto was_heard = [&](BrokerId broker) { return services_.peers.has_heard_from(broker, now - 2s); };
  // Once it has run out, the stream may have been given up. Only the directory can say that it has not.
  if (outside.empty() || (!has_run_out() && std::ranges::any_of(outside, was_heard))) renew();
  renewed_at_ = std::max(renewed_at_, services_.placements.read_at(log_));
  if (now - renewed_at_ > kSiteLease / 3) services_.placements.refresh(log_);
  if (now - renewed_at_ > kSiteLease / 2)
    for (const BrokerId broker : outside)
      if (services_.peers.reach(broker) || !services_.peers.detector().is_down(broker)) break;
  return !has_run_out();
}

bool may_hold_site_lease(LogServices& services, const Placement& placement) {
  constexpr Duration kMargin = 5s;
  const ClusterView& cluster = services.context.cluster;
  if (!cluster.membership.has(placement.primary) || !cluster.membership.has(placement.backup)) return false;
  const std::uint32_t site = cluster.membership[placement.primary].site;
  if (cluster.membership[placement.backup].site != site || cluster.membership[cluster.self].site == site) return false;

  const Instant now = services.context.clock.now;
  bool may_hold = true;
  for (const BrokerId holder : {placement.primary, placement.backup}) {
    auto& [since, asked_at] = services.silences.try_emplace(holder, now, now).first->second;
    if (services.peers.has_heard_from(holder, since) || now - asked_at > kSiteLease / 2) since = now;
    asked_at = now;
    // Neither commits without the other, and a machine that refuses the call has no broker running.
    const Fate fate = services.peers.fate_of({holder});
    const bool has_stopped = cluster.membership[holder].is_stopped || fate == Fate::died;
    may_hold &= !has_stopped && now - since < kSiteLease + kMargin;
  }
  return may_hold;
}

}  // namespace weir
