#include "core/cluster/restores.h"

#include <limits>

namespace weir {
namespace {

constexpr Offset kEvenUnsaved = std::numeric_limits<Offset>::max();

std::uint64_t reported_timeline(const Membership& membership) {
  return std::max(membership.timeline, membership.old_restore.start);
}

void lose_sessions(Membership& next, std::uint64_t start, std::uint64_t now) {
  next.last_reported_break = std::max(next.last_reported_break, start);
  next.names_lost_at = now;
}

void lose_publishers(Membership& next, std::uint64_t start) {
  next.last_break_of_streams = std::max(next.last_break_of_streams, start);
  next.has_lost_publishers = true;
}

/// A stream of version 0.3.0 did not record the start that followed a restore, if that was the nearest in time. The
/// nearest may be from just before the backup, if this stream is the one that started late.
const LogStart* start_after_old_restore(const std::vector<LogStart>& starts, const OldRestore& restore) {
  auto start = std::ranges::find(starts, restore.start, &LogStart::follows);
  if (start != starts.end()) return &*start;
  start = std::ranges::min_element(starts, {}, [&](const LogStart& other) {
    return std::max(other.id, restore.start) - std::min(other.id, restore.start);
  });
  while (start->id < restore.start && start + 1 != starts.end() && start[1].last_seen <= restore.last_seen) ++start;
  return &*start;
}

}  // namespace

std::uint64_t Restores::timeline() const {
  return std::max({reported_timeline(membership_), membership_.old_suspected_restore.start, heard_});
}

std::uint64_t Restores::timeline_for(const LogHistory& history) const {
  return std::max(timeline(), timeline_begun_by(history, kEvenUnsaved));
}

void Restores::hear_from(const LogHistory& history, Offset saved) {
  hear_of(std::max(history.timeline(), timeline_begun_by(history, saved)));
}

std::uint64_t Restores::timeline_begun_by(const LogHistory& history, Offset saved) const {
  std::uint64_t latest = 0;
  for (const LogStart& start : history.starts()) {
    if (!start.is_proved_by(saved) || start.is_lone) continue;
    if (std::ranges::count(membership_.old_lone_breaks, start.id + start.last_seen) == 0)
      latest = std::max(latest, start.id);
  }
  return latest;
}

const LogStart* Restores::start_after_restore(const LogHistory& history) const {
  const std::vector<LogStart>& starts = history.starts();
  if (starts.empty() || timeline() == 0) return nullptr;
  if (history.timeline() < timeline()) {
    const OldRestore& old = membership_.old_restore;
    return timeline() == old.start ? start_after_old_restore(starts, old) : &starts.back();
  }
  const auto marked = std::ranges::find(starts, history.timeline(), &LogStart::follows);
  return marked != starts.end() ? &*marked : nullptr;
}

std::uint64_t Restores::names_kept_from(LogId log) const {
  const bool has_all = membership_.is_stream(log) ? listing_.has_all_publishers() : listing_.has_all_sessions();
  return has_all ? listing_.generation + 1 : 0;
}

/// After a lone break, etcd still has the bindings of the names that the log has lost, until it loses writes itself.
std::uint64_t Restores::unreported_break(LogId log, const LogHistory& history, Offset saved) const {
  if (listing_.lost_writes_in == 0) return 0;
  std::uint64_t latest = 0;
  for (const LogStart& start : history.starts())
    if (start.is_proved_by(saved) && listing_.lost_writes_in >= start.names_kept_from)
      latest = std::max(latest, start.id);
  return latest > last_reported_break(log) ? latest : 0;
}

std::uint64_t Restores::last_reported_break(LogId log) const {
  return membership_.is_stream(log) ? membership_.last_break_of_streams : membership_.last_reported_break;
}

bool Restores::has_unreported_loss(LogId log, const LogHistory& history) const {
  return timeline_for(history) > reported_timeline(membership_) || unreported_break(log, history, kEvenUnsaved) != 0;
}

std::uint64_t Restores::break_that_kept_names(LogId log, const LogHistory& history) const {
  std::uint64_t latest = 0;
  for (const LogStart& start : history.starts())
    if (start.is_proved_by(kEvenUnsaved) && start.id > last_reported_break(log)) latest = std::max(latest, start.id);
  return latest;
}

bool Restores::may_have_lost_name(LogId log, const LogHistory& history, std::optional<KnownBreaks> binding) const {
  if (has_unreported_loss(log, history)) return true;
  if (binding && binding->log_start < break_that_kept_names(log, history)) return true;
  if (!membership_.is_stream(log)) return binding && has_lost_sessions_since(*binding);
  // A break at a start that version 0.2.0 made has no id, by which it could be reported.
  const bool has_unnamed_break =
      std::ranges::any_of(history.starts(), [](const LogStart& start) { return start.id == 0 && start.is_break(); });
  return membership_.has_lost_publishers || (has_unnamed_break && membership_.publishers_cleared_at == 0);
}

bool Restores::has_lost_sessions_since(KnownBreaks binding) const {
  return membership_.names_lost_at != 0 && binding.reported < membership_.last_reported_break;
}

bool Restores::is_timeline_unreported() const { return timeline() > reported_timeline(membership_); }

void Restores::report_timeline(Membership& next, std::uint64_t now) const {
  next.timeline = timeline();
  lose_sessions(next, next.timeline, now);
  lose_publishers(next, next.timeline);
}

void Restores::report_break(Membership& next, LogId log, std::uint64_t start, std::uint64_t now) {
  if (next.is_stream(log))
    lose_publishers(next, start);
  else
    lose_sessions(next, start, now);
}

}  // namespace weir
