#include "core/edge/changes/gap_filters.h"

#include <fmt/format.h>

#include "core/edge/changes/stream_queries.h"

namespace weir::gap_filters {
namespace {

bool is_last(const Session& session, std::span<const ChangePtr> batch) {
  return session.changes().answered + batch.size() == session.changes().gap_filters;
}

}  // namespace

bool is_short_of_gap(const Session& session, const Offsets& reached) {
  const SessionTable::Session& record = session.record();
  return record.is_accepting() && is_short_of(reached, session.group->session_table().sure_through(record));
}

std::span<const ChangePtr> next_batch(const Session& session) {
  const SessionChanges& changes = session.changes();
  const std::size_t most = std::min<std::size_t>(changes.gap_filters - changes.answered, wire::kMaxReplayedChanges);
  std::size_t count = 0, bytes = 0;
  while (count < std::min<std::size_t>(most, changes.admitted) && bytes < wire::kMaxReplayedBytes)
    bytes += changes.pending[count++]->bytes_to_log();
  const bool can_grow =
      count < most && bytes < wire::kMaxReplayedBytes && StreamQueries::has_room_for_a_change(session);
  return {changes.pending.data(), can_grow && changes.replaces_stored_filters() ? 0 : count};
}

Error check(const Session& session, std::span<const ChangePtr> batch) {
  const bool has_all = session.changes().replaces_stored_filters() && is_last(session, batch);
  for (const ChangePtr& change : batch) {
    if (change->refusal)
      return {change->refusal->code,
              fmt::format("the gap has not been accepted, because subscription {} was refused: {}", change->id,
                          change->refusal->message)};
    if (change->wants_snapshot && !has_all)
      return {Code::invalid_request,
              "the gap has not been accepted, because too many filters were given with it to have snapshots; give them "
              "without, and then modify each with a snapshot"};
  }
  return {};
}

bool begin_logging(const Session& session, std::span<const ChangePtr> batch) {
  SessionGroup& group = *session.group;
  const SessionTable::Session& record = session.record();
  if (session.changes().replaces_stored_filters()) {
    group.write(SessionTable::FiltersDropped{record.number});
    group.write(
        SessionTable::StoppedAtGap{record.number, record.lacks_changes, record.told_in, /*needs_filters=*/true});
    group.write(
        SessionTable::Accepting{record.number, record.accepted_break, record.gap_filters, record.has_reached_gap});
  }
  bool wants_snapshots = false;
  for (const ChangePtr& change : batch) {
    wants_snapshots |= change->wants_snapshot;
    change->wants_snapshot = false;
  }
  return wants_snapshots;
}

}  // namespace weir::gap_filters
