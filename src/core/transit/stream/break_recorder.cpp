#include "core/transit/stream/break_recorder.h"

namespace weir {

bool BreakRecorder::note(LogPosition position) {
  const LogStart* const start = history().start_that_lacks(position);
  const Offset first = start ? start->first : 0;
  if (start) add(*start);
  if (const std::optional<LogStart> widened = history().break_widened_by(position); widened && replica_.can_append())
    replica_.append(replica_.state_machine().entry_for_start(*widened));
  return first == 0 || !is_unsaved(first);
}

/// A lost offset lies between the last entry that is left of its epoch and the first entry of a later one. That proves
/// a loss only if the primary which gave it out waited for both disks, since otherwise a power cut may rightly have
/// taken it.
void BreakRecorder::note_reader_at(Offset offset) {
  const LocalLog& local_log = replica_.local_log();
  const Epoch since = replica_.placement().commits_saved_since;
  if (since == 0 || epoch_of(offset) < since || offset < local_log.trimmed()) return;
  const LocalLog::Iterator next = local_log.after(offset);
  if (next == local_log.end() || next->previous >= offset || epoch_of(next->offset) == epoch_of(offset)) return;
  if (count_of(next->offset) == 0) return;  // An operator has started the log afresh there, which is a gap already.
  const LogStart* const start = history().at(next->offset);
  add(start ? *start : LogStart{.previous = next->previous, .first = next->offset});
}

void BreakRecorder::add(LogStart start) {
  if (start.is_break() || !unrecorded_.emplace(start.first, start).second) return;
  context_.telemetry.notice("saved_entries_missing", context_.cluster.membership.name_of(replica_.id()));
  work();
}

/// A stream's later starts would otherwise seem to follow the restore, and its sequenced names would be told again.
void BreakRecorder::note_start_after(const WholeRestore& restore) {
  const LogStart* const known = history().after(restore);
  if (!known || restore.is_near(known->id) || known->follows == restore.start || !replica_.can_append()) return;
  LogStart start = *known;
  start.follows = restore.start;
  replica_.append(replica_.state_machine().entry_for_start(start));
  context_.clock.wake_at(context_.clock.now);
}

void BreakRecorder::work() {
  if (context_.clock.housekeeping) note_start_after(context_.cluster.membership.last_restore);
  while (!unrecorded_.empty() && replica_.can_append()) {
    LogStart start = unrecorded_.extract(unrecorded_.begin()).mapped();
    start.loss = LogStart::Loss::last_entries;
    start.found_at = offset_at(replica_.placement().epoch, count_of(replica_.local_log().head()) + 1);
    replica_.append(replica_.state_machine().entry_for_start(start));
    context_.clock.wake_at(context_.clock.now);
  }
}

bool BreakRecorder::is_unsaved(Offset first) const {
  const LogStart* const start = history().at(first);
  return unrecorded_.contains(first) || (start && start->found_at > replica_.committed());
}

}  // namespace weir
