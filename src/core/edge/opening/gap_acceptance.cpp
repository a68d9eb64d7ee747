#include "core/edge/opening/gap_acceptance.h"

namespace weir {

bool may_pass_gap(SessionRegistry& sessions, Session& session, const SessionTable::Session& record,
                  const wire::Open& open) {
  if (!record.is_stopped_at_gap) return true;
  const SessionTable& table = session.group->session_table();
  const bool has_new_break = table.history().loss_since(record.told_in) != LogStart::Loss::none;
  // The process that met the gap cannot have meant to accept it, and is only repeating its Open.
  const bool is_repeat = open.instance == record.instance;
  const bool gives_filters = is_repeat ? record.is_accepting() : open.gap_filters > 0;
  const bool keeps_filters = !is_repeat && open.accept_gap && !needs_filters(table, record);
  if (gives_filters ? has_new_break : !keeps_filters) {
    if (has_new_break) session.group->write(table.note_of_a_stop(record.number, record.lacks_changes));
    sessions.end(session, stop_reason(table, record, record.lacks_changes));
    return false;
  }
  if (table.is_in_doubt(record) && !table.knows_streams_at_break()) {
    sessions.redirect(session);
    return false;
  }
  return true;
}

SessionTable::Accepting note_of_acceptance(const Session& session, const SessionTable::Session& record,
                                           const wire::Open& open) {
  if (open.instance == record.instance)
    return {record.number, record.accepted_break, record.gap_filters, record.has_reached_gap};
  const SessionTable& table = session.group->session_table();
  const bool is_in_doubt = table.is_in_doubt(record);
  SessionTable::Accepting note{record.number, record.accepted_break};
  if (is_in_doubt && table.history().loss_since(record.told_in) == LogStart::Loss::none)
    note.accepted_break = table.history().id_of_latest_break();
  // Without offsets it has no gap to apply them from, and a replay has a start of its own.
  if (!record.cursor || session.options.replayed_changes > 0) return note;
  note.gap_filters = open.gap_filters;
  note.has_reached_gap = !is_in_doubt || record.selectors.empty() || table.sure_through(record) == *record.cursor;
  return note;
}

void BreakOffsets::do_housekeeping() {
  const auto earlier_fences = std::exchange(fences_, {});
  for (auto& [id, group] : sessions_.groups()) {
    if (!group.is_accepting() || group.session_table().knows_streams_at_break()) continue;
    const std::uint64_t start = group.session_table().history().id_of_latest_break();
    const auto sent = earlier_fences.find({id, start});
    if (sent == earlier_fences.end())
      fences_[{id, start}] = upstream_.request_fence();
    else if (offsets_.passed() < sent->second)
      fences_.insert(*sent);
    else
      log(group, start);
  }
}

/// A session that has no filters may have lost the change that gave it one. So the streams keep what follows for it
/// too. It is stopped as of its last certain start, since it has yet to be told.
void BreakOffsets::log(SessionGroup& group, std::uint64_t start) {
  group.flush();  // This brings the session table up to date.
  const SessionTable& table = group.session_table();
  group.write(SessionTable::StreamsAtBreak{start, *offsets_.current()});
  for (const auto& [number, record] : table.sessions()) {
    const bool can_go_on = record.ended == Code::ok && !sessions_.is_temporary(record.name);
    if (!can_go_on || !record.selectors.empty() || !table.is_in_doubt(record) || group.attached(number)) continue;
    group.write_offsets(number, offsets_.current());
    if (!record.is_stopped_at_gap)
      group.write(SessionTable::StoppedAtGap{number, /*lacks_changes=*/true, /*told_in=*/record.sure_since});
  }
  group.flush();
}

}  // namespace weir
