#include "core/broker/group_balancer.h"

#include "core/broker/clients/settings.h"

namespace weir {

void GroupBalancer::work() {
  if (!context_.clock.housekeeping) return;
  const std::optional<Move> move = choose_move();
  const bool has_changed =
      std::exchange(revision_, context_.cluster.membership_revision) != context_.cluster.membership_revision;
  if (!move || has_changed) wanted_since_ = context_.clock.now;
  // This is long enough for the last group to have moved, and for heartbeats to show that.
  if (!move || context_.clock.now - wanted_since_ < 3 * context_.settings[setting::failback_delay]) return;
  wanted_since_ = context_.clock.now;
  record(*move);
}

std::optional<GroupBalancer::Move> GroupBalancer::choose_move() {
  const ClusterView& cluster = context_.cluster;
  const std::uint64_t margin = context_.settings[setting::session_imbalance];
  std::vector<std::pair<std::uint64_t, LogId>> groups;
  std::uint64_t own = 0;
  for (const auto& [id, group] : edge_.groups())
    if (cluster.layout.home_of(id) == cluster.self) own += groups.emplace_back(group.session_table().size(), id).first;
  // A restart forgets who has joined, but one that has no session at all must be new.
  for (const auto& [broker, load] : peers_.gossip().loads_in_site())
    if (load.takes_sessions && load.sessions == 0)
      first_newcomer_ = std::min<std::size_t>(first_newcomer_, raw(broker));
  if (own <= margin) first_newcomer_ = cluster.membership.members.size();
  if (first_newcomer_ == cluster.membership.members.size() || groups.size() < 2) return std::nullopt;

  std::pair least{own, kNoBroker};
  for (const auto& [broker, load] : peers_.gossip().loads_in_site())
    if (raw(broker) >= first_newcomer_ && load.takes_sessions && peers_.gossip().disk_of(broker).is_healthy())
      least = std::min(least, {load.sessions, broker});
  const std::uint64_t difference = own - least.first;
  if (difference <= std::max(margin, own / 5)) return std::nullopt;
  // The largest group goes that leaves the newcomer at most half as far ahead as it is now behind.
  std::erase_if(groups, [&](const auto& group) { return group.first == 0 || 4 * group.first > 3 * difference; });
  if (groups.empty()) return std::nullopt;
  return Move{std::ranges::max(groups).second, least.second};
}

void GroupBalancer::record(Move move) {
  const std::pair origin = context_.cluster.membership.origin_of(move.group);
  const auto change = [this, origin, move, revision = revision_](Member& member) {
    if (context_.cluster.membership_revision != revision) return Error{Code::unavailable, "the membership has changed"};
    member.group_homes.resize(context_.cluster.membership.shape.groups_per_broker, raw(origin.first));
    member.group_homes[origin.second] = raw(move.to);
    return Error{};
  };
  membership_watcher_.update(context_.cluster.name_of(origin.first), change, [this, move](const Error& error) {
    if (error.code != Code::ok) return;
    const ClusterView& cluster = context_.cluster;
    context_.telemetry.notice("group_given_away",
                              cluster.membership.name_of(move.group) + " to " + cluster.name_of(move.to));
  });
}

}  // namespace weir
