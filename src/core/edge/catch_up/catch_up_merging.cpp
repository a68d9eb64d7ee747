// How CatchUp merges replay groups, so that an event is matched only a few times however many sessions are behind.

#include "core/cluster/settings.h"
#include "core/edge/catch_up/catch_up.h"

namespace weir {
namespace {

std::uint64_t entries_between(const ReplayGroup& one, const ReplayGroup& other) {
  return entries_behind(one.cursor, other.cursor) + entries_behind(other.cursor, one.cursor);
}

/// By how many log entries the group would have been set back in all, if it merged with the other.
std::uint64_t setback_of(const ReplayGroup& group, const ReplayGroup& other) {
  return group.setback + entries_behind(other.cursor, group.cursor);
}

/// Merges may at most double what a session has left to wait for, however many groups start after its own.
bool can_afford(const ReplayGroup& group, const ReplayGroup& other, const Offsets& live) {
  if (!is_short_of(other.cursor, group.cursor)) return true;
  return setback_of(group, other) <= entries_behind(group.front(), live);
}

}  // namespace

/// A merge starts the fetching afresh, so a group must have got somewhere since its last. Those that are slow for
/// reasons of their own stay apart.
///
/// The waves of a takeover usually end within a moment, and a merge would only delay them. But each matches every
/// event, so an edge that has no time for that would never catch up if they stayed apart.
bool CatchUp::may_merge(const ReplayGroup& replay_group) const {
  const Context& context = flows_.context;
  const bool is_young = context.clock.now - replay_group.began < 2 * context.settings[setting::heartbeat_timeout];
  if (replay_group.feed->reads_before_fence() && (is_young || replay_group.feed->awaits_fence())) return false;
  const auto must_stay_apart = [&](const SessionRef& member) {
    return replay_group.has(member) && member->needs_own_replay();
  };
  return replay_group.cursor != replay_group.origin && std::ranges::none_of(replay_group.members, must_stay_apart);
}

/// A merge costs a round trip, which a short replay would not gain back. And a tenant would lose its own pace.
bool CatchUp::are_alike(const ReplayGroup& one, const ReplayGroup& other) const {
  constexpr std::uint64_t kTimesFurtherFromLive = 8;
  const Context& context = flows_.context;
  if (context.clock.now - std::max(one.began, other.began) < context.settings[setting::heartbeat_timeout] ||
      kTimesFurtherFromLive * entries_between(one, other) > entries_behind(one.cursor, *offsets_.current()))
    return false;
  const ReplayScheduler::Tenants ours = one.tenants(), theirs = other.tenants();
  const auto shared = std::ranges::count_if(ours, [&](const Account* tenant) { return theirs.contains(tenant); });
  return std::cmp_equal(shared, std::min(ours.size(), theirs.size()));
}

void CatchUp::merge_closest(bool far) {
  if (replay_groups_.size() < 2) return;
  std::vector<ReplayGroup*> running;
  for (ReplayGroup& replay_group : replay_groups_)
    if (replay_group.holds_a_place(far)) running.push_back(&replay_group);
  if (running.size() < 2) return;
  const bool is_crowded = running.size() > ReplayScheduler::kUsualReplays;
  if (!is_crowded && !are_alike(*running.front(), *running.back())) return;
  std::erase_if(running, [this](const ReplayGroup* replay_group) { return !may_merge(*replay_group); });

  const Offsets& live = *offsets_.current();
  std::pair<ReplayGroup*, ReplayGroup*> closest;
  std::uint64_t least = std::numeric_limits<std::uint64_t>::max();
  for (std::size_t at = 0; at < running.size(); ++at) {
    ReplayGroup* const one = running[at];
    for (ReplayGroup* other : std::span(running).first(at)) {
      const std::uint64_t apart = entries_between(*one, *other);
      if (apart >= least || !can_afford(*one, *other, live) || !can_afford(*other, *one, live)) continue;
      least = apart;
      closest = {one, other};
    }
  }
  const auto [one, other] = closest;
  if (!one) return;
  if (!one->is_within_batch && !other->is_within_batch) return merge(*one, *other);
  for (ReplayGroup* replay_group : {one, other}) replay_group->waits_to_merge = !replay_group->is_within_batch;
}

/// The members that are ahead are sent nothing until the new cursor has reached them.
void CatchUp::merge(ReplayGroup& one, ReplayGroup& other) {
  const bool far = one.is_far;
  const std::uint64_t setback = std::max(setback_of(one, other), setback_of(other, one));
  Offsets foremost = one.front();
  raise(foremost, other.front());
  boost::unordered_flat_set<const Session*> leaving;
  for (const ReplayGroup* replay_group : {&one, &other}) {
    for (const SessionRef& member : replay_group->members) {
      if (!replay_group->has(member)) continue;
      fall_behind(*member, offsets_.reached(*member));
      leaving.insert(member.get());
    }
  }
  replay_groups_.remove_if(
      [&](const ReplayGroup& replay_group) { return &replay_group == &one || &replay_group == &other; });
  flows_.context.telemetry.notice("replays_merged");
  // One that has a change open waits for a later group.
  std::vector<SessionRef> members =
      admission_.take_if([&](const Session& session) { return leaving.contains(&session) && !session.batch_size(); });
  if (members.empty()) return;
  ReplayGroup& merged = form_group(std::move(members), far, /*reads_before_fence=*/false);
  merged.foremost = std::move(foremost);
  merged.setback = setback;
}

}  // namespace weir
