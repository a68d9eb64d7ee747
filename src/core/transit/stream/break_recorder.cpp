#include "core/transit/stream/break_recorder.h"

#include "core/transit/stream/publisher_table.h"

namespace weir {

bool BreakRecorder::note(LogPosition position) {
  const LogStart* const start = history().start_that_lacks(position);
  const Offset first = start ? start->first : 0;
  if (const std::optional<LogStart> proved = history().proved_by(position)) add(*proved);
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
  const LogStart* const known = history().at(next->offset);
  LogStart start = known ? *known : LogStart{.previous = next->previous, .first = next->offset};
  if (start.is_break()) return;
  start.loss = LogStart::Loss::last_entries;
  add(start);
}

void BreakRecorder::add(const LogStart& proved) {
  const auto [unrecorded, is_new] = unrecorded_.emplace(proved.first, proved);
  unrecorded->second.is_lone &= proved.is_lone;
  if (is_new) context_.telemetry.notice("saved_entries_missing", context_.cluster.membership.name_of(replica_.id()));
  work();
}

void BreakRecorder::work() {
  while (!unrecorded_.empty() && replica_.can_append()) {
    const Offset entry = offset_at(replica_.placement().epoch, count_of(replica_.local_log().head()) + 1);
    const LogStart proved = unrecorded_.extract(unrecorded_.begin()).mapped();
    append(replica_.state_machine().entry_for_start(history().recorded_at(entry, proved)));
  }
  // The start is marked for its sequenced names. It is no gap to readers, since their sessions' groups tell them.
  const std::uint64_t timeline = context_.restores.timeline();
  if (history().timeline() < timeline && replica_.can_append())
    append(PublisherTable::entry_for_timeline(timeline, context_.restores.start_after_restore(history())));
}

void BreakRecorder::append(Bytes entry) {
  replica_.append(entry);
  context_.clock.wake_at(context_.clock.now);
}

bool BreakRecorder::is_unsaved(Offset first) const {
  const LogStart* const start = history().at(first);
  return unrecorded_.contains(first) || (start && start->found_at > replica_.committed());
}

}  // namespace weir
