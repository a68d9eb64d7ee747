#include "core/log/placement/site_lease.h"

#include "core/cluster/settings.h"
#include "core/log/placement/recovery_order.h"

namespace weir {
namespace {

constexpr std::size_t kMostGrantorsInASite = 7;

bool has_a_holder(const Membership& membership, const Placement& placement, std::uint32_t site) {
  return std::ranges::any_of(std::array{placement.primary, placement.backup}, [&](BrokerId holder) {
    return membership.has(holder) && membership[holder].site == site;
  });
}

std::map<std::uint32_t, std::vector<BrokerId>> grantors_by_site(const Membership& membership,
                                                                const Placement& placement) {
  std::map<std::uint32_t, std::vector<BrokerId>> grantors;
  std::vector<BrokerId> neighbours;
  for (std::uint32_t id = 0; id < membership.members.size(); ++id) {
    const Member& member = membership.members[id];
    if (member.retired || placement.names(BrokerId{id})) continue;
    auto& few = has_a_holder(membership, placement, member.site) ? neighbours : grantors[member.site];
    if (few.size() < kMostGrantorsInASite) few.push_back(BrokerId{id});
  }
  if (grantors.empty() && !neighbours.empty()) grantors[membership[neighbours.front()].site] = neighbours;
  return grantors;
}

/// A lease that was renewed before this has run out. A link that works one way only lasts for `heartbeat_timeout`.
Instant earliest_live_renewal(const Context& context) {
  constexpr Duration kMargin = 4s;
  return context.clock.now - kSiteLease - kMargin - context.settings[setting::heartbeat_timeout];
}

}  // namespace

bool SiteLease::check(const Placement& placement) {
  const TurnClock& clock = services_.context.clock;
  if (age() < kSiteLease / 4 || !(clock.housekeeping || has_run_out())) return true;
  if (has_run_out() && (!revival_ || clock.now - calling_since_ > kSiteLease / 4)) {
    revival_ = Revival{services_.context.random() | 1};
    calling_since_ = clock.now;
  }
  calling_since_ = std::min(calling_since_, clock.now);
  if (call_grantors(placement)) renew_from(calling_since_);
  renew_from(services_.placements.written_at(log_));
  if (age() > kSiteLease / 3)
    services_.placements.propose(log_,
                                 with_recovery(placement, placement.recovery, services_.peers.gossip().known_write()));
  return !has_run_out();
}

void SiteLease::renew_from(Instant start) {
  if (start <= renewed_at_) return;
  renewed_at_ = start;
  calling_since_ = kNever;
  revival_.reset();
}

void SiteLease::note_answer(Link from, const replication::PlacementUpdate& update) {
  if (revival_ && update.answer == revival_->question && std::chrono::milliseconds(update.ms_without_recovery) > age())
    revival_->agreed.insert(from.peer);
}

/// Returns whether enough have been heard since the calling began. The lease then counts from that beginning, because
/// a frame may have waited here through a pause.
bool SiteLease::call_grantors(const Placement& placement) {
  Peers& peers = services_.peers;
  bool is_granted = true;
  for (const auto& [site, grantors] : grantors_by_site(services_.context.cluster.membership, placement)) {
    std::size_t called = 0, heard = 0;
    for (const BrokerId broker : grantors) {
      if (revival_) {
        if (const Link link = peers.reach(broker); link && revival_->asked.insert(broker).second)
          peers.send(link, replication::PlacementUpdate{log_, placement, revival_->question});
        heard += revival_->agreed.contains(broker);
        continue;
      }
      if (2 * called <= grantors.size()) called += peers.reach(broker) || !peers.detector().is_down(broker);
      heard += peers.has_heard_from(broker, calling_since_);
    }
    is_granted &= 2 * heard > grantors.size();
  }
  return is_granted;
}

bool is_primary_long_silent(const LogServices& services, const Placement& placement) {
  const Instant since = earliest_live_renewal(services.context);
  if (services.context.clock.started >= since) return false;
  return placement.primary == services.context.cluster.self || !services.peers.has_heard_from(placement.primary, since);
}

bool may_hold_site_lease(const ReplicaStorage& storage, const Placement& placement,
                         const std::map<BrokerId, replication::CopyState>& answers) {
  const LogServices& services = storage.services();
  const Membership& membership = services.context.cluster.membership;
  if (!membership.is_stream(storage.id()) || !placement.has_holders()) return false;
  // Neither commits without the other, and an order is refused if one that answers is working. But a new machine cannot
  // answer for the one that it has replaced.
  for (const BrokerId holder : {placement.primary, placement.backup}) {
    if (!membership.has(holder)) continue;
    const bool has_answered =
        answers.contains(holder) && (membership[holder].tenure == 0 || answers.at(holder).head != 0);
    if (has_answered || membership[holder].is_stopped) return false;
  }

  if (services.placements.learnt_at(storage.id()) >= earliest_live_renewal(services.context)) return true;
  const auto has_granted_nothing = [&](BrokerId broker) {
    return answers.contains(broker) && answers.at(broker).is_primary_long_silent;
  };
  if (has_granted_nothing(placement.primary)) return false;
  return std::ranges::none_of(grantors_by_site(membership, placement), [&](const auto& site) {
    return 2 * std::ranges::count_if(site.second, has_granted_nothing) >= std::ssize(site.second);
  });
}

}  // namespace weir
