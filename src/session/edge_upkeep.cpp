// The edge: keeping memory and disks bounded, whatever its subscribers do.

#include "session/edge.h"

namespace weir {
namespace {
/// With many connections each is checkpointed less often, which only makes a replay after a failover longer.
constexpr Duration kLeastBetweenRoutineCheckpoints = 3ms;
}  // namespace

std::size_t Edge::backlog_limit() const {
  const Settings& settings = context_.settings;
  if (backlog_bytes_ < settings.edge_backlog_bytes) return settings.client_backlog_bytes;
  return std::min<std::size_t>(settings.client_backlog_bytes, settings.edge_backlog_bytes / lines_.size());
}

bool Edge::has_room(const Line& line) const { return network_.backlog(line.connection) <= backlog_limit() / 8; }

bool Edge::is_full(const Line& line) const { return network_.backlog(line.connection) > backlog_limit(); }

void Edge::check_backlog(Line& line) {
  backlog_bytes_ -= line.backlog;
  backlog_bytes_ += line.backlog = network_.backlog(line.connection);
  if (line.backlog <= backlog_limit() || catch_up_.pause_for(line)) return;
  for (const auto& [channel, session] : line.sessions) {
    if (session->state != State::live && session->state != State::catching_up) continue;
    if (!session->logged && !session->window) continue;  // It has never had a filter, so is owed nothing.
    if (session->is_within_batch) continue;              // Its replay waits for it, or lets it go.
    context_.notice("session_fell_behind", session->record().name);
    catch_up_.fall_behind(*session, reached(*session));
  }
}

bool Edge::was_recently_written(ConnectionId connection) const {
  const auto line = lines_.find(connection);
  return line != lines_.end() && context_.now - line->second.written_at < context_.settings.heartbeat;
}

void Edge::do_chores() {
  for (auto& [connection, line] : lines_)
    if (line.backlog) check_backlog(line);
  for (const auto& [id, group] : groups_)
    if (group.replica().is_stranded()) send_elsewhere(group);
  if (context_.now < next_tick_) return;
  next_tick_ = context_.now + context_.settings.floor_tick;
  tick_clock();
  for (auto& [id, group] : groups_) {
    expire_sessions(group);
    enforce_lag_quotas(group);
    group.find_floor(*cut(), [&, id = id](const Positions& floor) {
      for (flow::Stream stream = 0; stream < floor.size(); ++stream) intake_.add_floor({id, stream, floor[stream]});
    });
  }
}

/// Goes round the lines at an even pace, in whatever turns there are: all at once would make one long turn.
void Edge::checkpoint_lines() {
  if (lines_.empty() || context_.now < next_routine_) return;
  const Duration round = context_.settings.checkpoint;
  const Duration spacing = std::max<Duration>(round / lines_.size(), kLeastBetweenRoutineCheckpoints);
  next_routine_ = std::max(next_routine_, context_.now - round);
  for (auto next = lines_.upper_bound(last_routine_); next_routine_ <= context_.now; ++next, next_routine_ += spacing) {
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
    if (!session->is_active() || session->window || !session->logged) continue;
    if (Cut cut = reached(*session); is_short_of(*session->logged, *cut))
      claim(*session, Claim::Kind::routine, std::move(cut));
  }
}

void Edge::tick_clock() {
  const bool has_sessions =
      std::ranges::any_of(groups_, [](const auto& group) { return !group.second.registry().sessions().empty(); });
  if (!has_sessions) return history_.clear();
  if (intake_.passed() < tick_fence_) return;
  tick_fence_ = intake_.request_fence();
  clock_ += context_.settings.floor_tick;
  history_.emplace_back(clock_, cut());
  while (history_.size() > 1 && clock_ - history_[1].first >= context_.settings.session_limit) history_.pop_front();
}

void Edge::expire_sessions(Group& group) {
  const Duration limit = context_.settings.session_limit;
  if (clock_ - group.led_since() <= limit || !group.is_accepting() || history_.empty()) return;
  group.flush();
  const auto& [then, old_cut] = history_.front();
  for (const auto& [number, record] : group.registry().sessions()) {
    if (record.ended != Code::ok) continue;
    const bool is_away = !group.attached(number) && clock_ - group.away_since(number) > limit;
    const bool lags = record.cursor && clock_ - then >= limit && is_short_of(*record.cursor, *old_cut);
    if (is_away || lags) end_for_good(group, record, Code::session_expired);
  }
}

Duration Edge::lag_of(const Cut& cursor) const {
  if (!cursor) return {};
  const auto first_missed =
      std::ranges::partition_point(history_, [&](const auto& sample) { return !is_short_of(*cursor, *sample.second); });
  return first_missed == history_.end() ? Duration{} : clock_ - first_missed->first;
}

}  // namespace weir
