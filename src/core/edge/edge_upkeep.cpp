// The edge: keeping memory and disks bounded, whatever its subscribers do.

#include "core/edge/edge.h"

#include "base/check.h"

namespace weir {
namespace {
/// With many connections each is checkpointed less often, which only makes a replay after a failover longer.
constexpr Duration kLeastBetweenRoutineCheckpoints = 3ms;
/// A replay starts only while no more than one part in this many of the allowed backlog is unread.
constexpr std::size_t kShareOfBacklogForReplays = 8;
/// So few may stay in a session's log until its next change.
constexpr std::size_t kRefusalsNotWorthACheckpoint = 32;
}  // namespace

std::size_t Edge::backlog_limit() const {
  const Settings& settings = context_.settings;
  if (backlog_bytes_ < settings.edge_backlog_bytes) return settings.client_backlog_bytes;
  return std::min<std::size_t>(settings.client_backlog_bytes, settings.edge_backlog_bytes / lines_.size());
}

bool Edge::has_room(const Line& line) const {
  return network_.backlog(line.connection) <= backlog_limit() / kShareOfBacklogForReplays;
}

bool Edge::is_full(const Line& line) const { return network_.backlog(line.connection) > backlog_limit(); }

void Edge::check_backlog(Line& line) {
  backlog_bytes_ -= line.backlog;
  backlog_bytes_ += line.backlog = network_.backlog(line.connection);
  const std::size_t limit = backlog_limit();
  if (line.backlog > limit / kShareOfBacklogForReplays) line.backed_up_at = context_.clock.now;
  if (line.backlog <= limit || catch_up_.pause_for(line)) return;
  for (const auto& [channel, session] : line.sessions) {
    if (session->state != State::live && session->state != State::catching_up) continue;
    if (!session->logged && !session->change_batch) continue;  // It has never had a filter, so is owed nothing.
    if (session->is_within_batch) continue;                    // Its replay waits for it, or lets it go.
    context_.telemetry.notice("session_fell_behind", session->record().name);
    catch_up_.fall_behind(*session, reached(*session));
  }
}

bool Edge::was_recently_written(ConnectionId connection) const {
  const auto line = lines_.find(connection);
  return line != lines_.end() && context_.clock.now - line->second.written_at < context_.settings.heartbeat;
}

void Edge::note_unread(ConnectionId connection) {
  if (const auto line = lines_.find(connection); line != lines_.end()) line->second.unread_at = context_.clock.now;
}

void Edge::do_housekeeping() {
  WEIR_CHECK(dispatcher_.gathered_bytes() == 0);  // Or offset_vector() would be ahead of what sessions have been sent.
  for (auto& [connection, line] : lines_)
    if (line.backlog) check_backlog(line);
  for (const auto& [id, group] : groups_)
    if (group.replica().is_stranded()) send_elsewhere(group);
  retention_.work(groups_, offset_vector());
}

/// Goes round the lines at an even pace, in whatever turns there are: all at once would make one long turn.
void Edge::checkpoint_lines() {
  if (lines_.empty() || context_.clock.now < next_routine_) return;
  const Duration round = context_.settings.checkpoint;
  const Duration spacing = std::max<Duration>(round / lines_.size(), kLeastBetweenRoutineCheckpoints);
  next_routine_ = std::max(next_routine_, context_.clock.now - round);
  for (auto next = lines_.upper_bound(last_routine_); next_routine_ <= context_.clock.now;
       ++next, next_routine_ += spacing) {
    if (next == lines_.end()) next = lines_.begin();
    last_routine_ = next->first;
    checkpoint(next->second);
  }
}

void Edge::checkpoint(Line& line) {
  // A client that is not answering needs no more questions. One that is only busy changing filters still does.
  const bool is_silent = std::ranges::any_of(line.awaiting, [](const Line::Checkpoint& checkpoint) {
    return std::ranges::count(checkpoint.claims, Claim::Kind::routine, &Claim::kind) > 0;
  });
  if (is_silent) return;
  for (const auto& [channel, session] : line.sessions) prefetch(session.get());
  line.gathering.reserve(line.sessions.size());
  for (const auto& [channel, session] : line.sessions) {
    if (!session->is_active() || session->change_batch) continue;
    if (session->group->replica().is_congested()) continue;  // While a disk hangs, these would add up in memory.
    if (session->was_refused && session->changes.empty()) ask_if_refusals_were_heard(*session);
    if (!session->logged) continue;
    if (OffsetVector offset_vector = reached(*session); is_short_of(*session->logged, *offset_vector))
      claim(*session, Claim::Kind::routine, std::move(offset_vector));
  }
}

/// The log keeps a refusal until a later change says that the client has heard it, but there may never be a later
/// change. Confirming a checkpoint that followed the refusals says the same.
void Edge::ask_if_refusals_were_heard(Session& session) {
  session.was_refused = false;
  if (session.record().outcomes.refusals.size() <= kRefusalsNotWorthACheckpoint) return;
  session.line->has_unconfirmed = true;
  claim(session, Claim::Kind::routine, nullptr);
  session.line->gathering.back().answered = session.answered;
}

void Edge::forget_refusals(Session& session, std::uint64_t heard) {
  if (session.changes.empty() && session.answered == heard)
    session.group->note(SessionTable::Took{session.number, heard, heard});
  else
    session.was_refused = true;  // Later changes are under way, so ask again after those.
}

}  // namespace weir
