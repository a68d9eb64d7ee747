#include "core/log/placement/site_lease.h"

#include <fmt/format.h>

#include "core/cluster/settings.h"
#include "core/log/placement/recovery_order.h"
#include "protocol/order_lifetime.h"

namespace weir {
namespace {

constexpr std::size_t kMostGrantorsInASite = 7;
using Grantors = std::map<std::uint32_t, std::vector<BrokerId>>;

bool has_a_holder(const Membership& membership, const Placement& placement, std::uint32_t site) {
  return std::ranges::any_of(std::array{placement.primary, placement.backup}, [&](BrokerId holder) {
    return membership.has(holder) && membership[holder].site == site;
  });
}

Grantors grantors_by_site(const Membership& membership, const Placement& placement) {
  constexpr std::uint32_t kBesideTheHolders = ~0u;
  Grantors grantors;
  for (const BrokerId broker : placement.grantors) {
    const bool is_elsewhere = membership.has(broker) && !has_a_holder(membership, placement, membership[broker].site);
    grantors[is_elsewhere ? membership[broker].site : kBesideTheHolders].push_back(broker);
  }
  return grantors;
}

bool is_retired(const Membership& membership, BrokerId broker) {
  return membership.has(broker) && membership[broker].retired;
}

std::uint64_t sum_of_machines(const Membership& membership, const std::vector<BrokerId>& brokers) {
  std::uint64_t sum = 0;
  for (const BrokerId broker : brokers)
    if (membership.has(broker)) sum += membership[broker].tenure + membership[broker].folder;
  return sum;
}

bool has_former_machine(const Member& member) {
  return member.has_former_machine_here || member.former_addresses.size() > member.stopped_addresses.size();
}

/// Whether a machine that the cluster has gone on without may still be working for the primary under that name.
bool may_run_unseen(const Membership& membership, const Placement& placement, BrokerId broker, bool has_answered) {
  if (!membership.has(broker)) return false;
  const Member& member = membership[broker];
  if (member.retired && !member.is_stopped && !has_answered) return true;
  return has_former_machine(member) &&
         (placement.names(broker) || sum_of_machines(membership, placement.grantors) != placement.grantor_machines);
}

bool can_grant(const Grantors& grantors, const std::function<bool(BrokerId)>& agrees) {
  std::size_t all = 0, agreeing = 0;
  bool has_half_of_each = true;
  for (const auto& [site, brokers] : grantors) {
    const std::size_t in_site = std::ranges::count_if(brokers, std::cref(agrees));
    has_half_of_each &= 2 * in_site >= brokers.size();
    all += brokers.size();
    agreeing += in_site;
  }
  return has_half_of_each || (agreeing > 0 && agreeing + 1 == all);
}

/// A lease that was renewed before this has run out. A link that works one way only lasts for `heartbeat_timeout`.
Instant earliest_live_renewal(const Context& context) {
  constexpr Duration kMargin = 4s;
  return context.clock.now - kSiteLease - kMargin - context.settings[setting::heartbeat_timeout];
}

}  // namespace

void choose_grantors(const Membership& membership, LogId log, Placement& placement) {
  std::vector<BrokerId> elsewhere, neighbours;
  std::map<std::uint32_t, std::size_t> in_site;
  for (std::uint32_t id = 0; id < membership.members.size() && membership.is_stream(log); ++id) {
    const Member& member = membership.members[id];
    if (member.retired || placement.names(BrokerId{id})) continue;
    if (has_a_holder(membership, placement, member.site)) {
      if (neighbours.size() < kMostGrantorsInASite) neighbours.push_back(BrokerId{id});
    } else if (in_site[member.site]++ < kMostGrantorsInASite) {
      elsewhere.push_back(BrokerId{id});
    }
  }
  placement.grantors = elsewhere.empty() ? neighbours : elsewhere;
  placement.grantor_machines = sum_of_machines(membership, placement.grantors);
}

void SiteLease::renew() {
  count_suspension();
  renew_from(services_.context.clock.now);
}

void SiteLease::count_suspension() {
  const Context& context = services_.context;
  if (!context.cluster.membership.is_stream(log_)) return;
  const Duration suspended = suspensions_.take(context);
  if (suspended == Duration::zero()) return;
  renewed_at_ -= suspended;
  woke_at_ = context.clock.now;
  calling_since_ = kNever;
  revival_.reset();
}

bool SiteLease::check(const Placement& placement) {
  count_suspension();
  const TurnClock& clock = services_.context.clock;
  if (age() < kSiteLease / 4 || !(clock.housekeeping || has_run_out())) return true;
  if (has_run_out() && (!revival_ || clock.now - calling_since_ > kSiteLease / 4)) {
    revival_ = Revival{services_.context.random() | 1};
    calling_since_ = clock.now;
  }
  calling_since_ = std::min(calling_since_, clock.now);
  // Other grantors take a write. The present ones serve until that has succeeded.
  Placement next = with_recovery(placement, placement.recovery, services_.peers.gossip().known_write());
  choose_grantors(services_.context.cluster.membership, log_, next);
  if (call_grantors(placement)) renew_from(calling_since_);
  renew_from(services_.placements.written_at(log_));
  const bool have_changed = next.grantors != placement.grantors || next.grantor_machines != placement.grantor_machines;
  if (age() > kSiteLease / 3 || have_changed) services_.placements.propose(log_, next);
  return !has_run_out();
}

void SiteLease::renew_from(Instant start) {
  if (start <= renewed_at_ || start < woke_at_) return;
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
  const Membership& membership = services_.context.cluster.membership;
  const Grantors grantors = grantors_by_site(membership, placement);
  for (const auto& [site, brokers] : grantors) {
    std::size_t called = 0;
    for (const BrokerId broker : brokers) {
      if (age() <= kSiteLease / 3 && 2 * called >= brokers.size()) break;
      if (!membership.has(broker) || membership[broker].retired) continue;
      const Link link = peers.reach(broker);
      called += link || !peers.detector().is_down(broker);
      if (link && revival_ && revival_->asked.insert(broker).second)
        peers.send(link, replication::PlacementUpdate{log_, placement, revival_->question});
    }
  }
  return can_grant(grantors, [&](BrokerId broker) {
    if (is_retired(membership, broker)) return false;
    return revival_ ? revival_->agreed.contains(broker) : peers.has_heard_from(broker, calling_since_);
  });
}

bool is_primary_long_silent(const LogServices& services, const Placement& placement) {
  const Instant since = earliest_live_renewal(services.context);
  if (services.context.clock.started >= since) return false;
  return placement.primary == services.context.cluster.self || !services.peers.has_heard_from(placement.primary, since);
}

Error check_lease_has_ended(const ReplicaStorage& storage, const Placement& placement,
                            const std::map<BrokerId, replication::CopyState>& answers) {
  const LogServices& services = storage.services();
  const Membership& membership = services.context.cluster.membership;
  if (!membership.is_stream(storage.id()) || !placement.has_holders()) return {};
  // Neither commits without the other, and an order is refused if one that answers is working. But a new machine cannot
  // answer for the one that it has replaced.
  for (const BrokerId holder : {placement.primary, placement.backup}) {
    if (!membership.has(holder)) continue;
    const bool has_answered = answers.contains(holder) && !has_former_machine(membership[holder]);
    if (has_answered || membership[holder].is_stopped) return {};
  }

  const Grantors grantors = grantors_by_site(membership, placement);
  const auto is_absent = [&](BrokerId broker) { return !answers.contains(broker) && !is_retired(membership, broker); };
  const auto is_sure = [&](BrokerId broker) {
    return answers.contains(broker) && answers.at(broker).is_primary_long_silent;
  };
  const auto is_unseen = [&](BrokerId broker) {
    return may_run_unseen(membership, placement, broker, answers.contains(broker));
  };
  const auto is_beyond_asking = [&](BrokerId broker) { return is_absent(broker) || is_unseen(broker); };
  // Those that answer hear the primary's replacement under its name, and have shut the primary out.
  const auto may_have_granted = [&](BrokerId broker) {
    return is_beyond_asking(broker) || (answers.contains(broker) && !is_sure(broker) && !is_sure(placement.primary));
  };
  if (services.placements.learnt_at(storage.id()) >= earliest_live_renewal(services.context))
    return {Code::unavailable, kHoldersMayBeCutOff};
  // Holders that knew of no other broker need nobody's word, so only an operator can say that they have stopped.
  const std::vector<BrokerId> needed =
      grantors.empty() ? std::vector{placement.primary, placement.backup} : placement.grantors;
  std::vector<std::string> absent, unseen;
  for (const BrokerId broker : needed) {
    if (membership.has(broker) && is_absent(broker)) absent.push_back(services.context.cluster.name_of(broker));
    if (is_unseen(broker)) unseen.push_back(services.context.cluster.name_of(broker));
  }
  if (grantors.empty() ? absent.empty() && unseen.size() < needed.size() : !can_grant(grantors, may_have_granted))
    return {};
  if (!grantors.empty() && !can_grant(grantors, is_beyond_asking)) return {Code::unavailable, kHoldersMayBeCutOff};
  if (grantors.empty() ? absent.empty() : !can_grant(grantors, is_absent)) {
    return {Code::invalid_request,
            fmt::format("it may still be running on the word of the retired or replaced machines of {}; stop those, "
                        "and record each with weir drain BROKER --stopped",
                        fmt::join(unseen, ", "))};
  }
  return {Code::invalid_request,
          fmt::format("too few brokers can say that its holders have stopped; start {}, or if they are gone for good, "
                      "run weir rebuild-etcd with --without for every broker that is gone",
                      fmt::join(absent, ", "))};
}

}  // namespace weir
