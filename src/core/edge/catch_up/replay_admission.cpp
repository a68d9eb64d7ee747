#include "core/edge/catch_up/replay_admission.h"

namespace weir {
namespace {
constexpr std::uint64_t kFarEntries = 4096;
/// When the usual places are taken, there is one more for a replay that is so many times shorter than what they have
/// left.
constexpr std::uint64_t kTimesShorter = 8;
}  // namespace

void ReplayAdmission::forget_ended() {
  std::erase_if(waiting_, [](const SessionRef& session) { return session->state != Session::State::behind; });
}

ReplayAdmission::Sessions ReplayAdmission::take_if(const std::function<bool(const Session&)>& goes) {
  const auto first = std::stable_partition(waiting_.begin(), waiting_.end(), [&](const SessionRef& session) {
    return session->state != Session::State::behind || !goes(*session);
  });
  Sessions going(first, waiting_.end());
  waiting_.erase(first, waiting_.end());
  return going;
}

bool ReplayAdmission::is_ready(const Session& session, const Offsets& now, bool far) const {
  // A session with a gap stays behind even when it has been sent everything.
  if (session.progress().has_gap && !is_short_of(*session.progress().sent, now)) return false;
  return !session.batch_size() && backlogs_.has_room_for_replay(*session.connection) &&
         is_behind_by(kFarEntries, *session.progress().sent, now) == far;
}

ReplayAdmission::Sessions ReplayAdmission::take_next(const std::list<ReplayGroup>& replay_groups, const Offsets& now,
                                                     bool far) {
  ReplayScheduler::Running running;
  std::uint64_t least_left = std::numeric_limits<std::uint64_t>::max();
  for (const ReplayGroup& replay_group : replay_groups) {
    if (!replay_group.holds_a_place(far)) continue;
    ++running.replays;
    least_left = std::min(least_left, entries_behind(replay_group.cursor, now));
    running.tenants.merge(replay_group.tenants());
  }
  const std::vector<const Account*> still_reading = backlogs_.tenants_still_reading();
  const auto may_start = [&](const Session& session) {
    return is_ready(session, now, far) &&
           (std::ranges::count(still_reading, session.account) == 0 || !backlogs_.was_cut_short(*session.connection));
  };
  std::vector<ReplayScheduler::Request> requests;
  for (const SessionRef& session : waiting_)
    if (may_start(*session))
      requests.push_back(
          {session->account, far ? entries_behind(*session->progress().sent, now) : 0, session->needs_own_replay()});
  const ReplayScheduler::Tenants chosen = schedulers_[far].choose(requests, running, clock_.now);
  const bool has_place_for_a_short_one = chosen.empty() && running.replays == ReplayScheduler::kUsualReplays;
  if (chosen.empty() && !has_place_for_a_short_one) return {};
  const auto is_short = [&](const Session& session) {
    return !session.needs_own_replay() && entries_behind(*session.progress().sent, now) < least_left / kTimesShorter;
  };
  return take_if([&](const Session& session) {
    return may_start(session) && (has_place_for_a_short_one ? is_short(session) : chosen.contains(session.account));
  });
}

ReplayAdmission::Sessions ReplayAdmission::take_borrowers(const Offsets& now) {
  return take_if([&](const Session& session) {
    return session.is_borrowing() && !session.needs_own_replay() && is_ready(session, now, /*far=*/false);
  });
}

}  // namespace weir
