#include "core/log/storage/log_restorer.h"

#include <algorithm>

#include "core/log/storage/local_log.h"

namespace weir {

void LogRestorer::restore(const Record& record, Location location) {
  using Kind = Record::Kind;
  forget_abandoned_recovery(record);
  log_.note_saved(record.saved);
  if (record.saved <= log_.head()) findings_.saved_and_applied = std::max(findings_.saved_and_applied, record.saved);
  const LocalLog::Entry entry{record.previous, record.offset, location};
  if (record.kind == Kind::entry || record.kind == Kind::older_entry) {
    log_.entries_.note_found(entry);
    supersede_placeholders(record);
    log_.note_if_placeholder(entry, record.body);
  }
  if (record.kind == Kind::entry) note_entry(record, location);
  if (record.kind == Kind::draft_part || record.kind == Kind::draft_end) {
    restore_draft(record, location);
  } else if (record.kind == Kind::snapshot) {
    log_.trim(record.previous);
    adopt_snapshot(record.offset, {location});
  } else if (record.kind == Kind::trimmed && !record.body.empty()) {
    log_.epoch_ends_.restore(record, location);
  } else if (record.kind == Kind::trimmed && record.offset != 0) {
    log_.marks_.adopt_withdrawal_record(record.previous, location);
  } else if (record.kind == Kind::trimmed) {
    log_.trim(record.previous);
    log_.marks_.adopt_trimmed_record(location);
  } else if (record.kind == Kind::entry && record.previous == log_.head()) {
    log_.chain_.append(entry);
  } else if (record.offset == log_.start() && !log_.is_complete()) {
    log_.chain_.prepend(entry);
    log_.chain_.rejoin(log_.trimmed());
  } else {
    log_.chain_.set_aside(entry);
  }
}

void LogRestorer::finish() {
  log_.marks_.note_saved_in_journal();
  log_.abandon_draft();
  log_.hole_.set_target(log_.hole_.furthest());
  settle_doubt();
  // Damage may have taken the snapshot and all entries after it. The history that was fetched below it is still needed.
  if (log_.furthest() < log_.saved()) log_.aim_for(log_.newest_below(log_.saved() + 1));
  log_.advance();
  log_.drop_other_branches();
}

void LogRestorer::note_entry(const Record& record, Location location) {
  log_.hole_.set_furthest(record.offset);
  if (record.previous != last_entry_.offset && record.previous != log_.head())
    gaps_.push_back({last_entry_.end, Journal::end_of(location), record.previous});
  last_entry_ = {record.offset, Journal::end_of(location)};
}

const LogRestorer::Gap* LogRestorer::gap_around(Location at) const {
  const auto gap = std::ranges::upper_bound(gaps_, Journal::end_of(at), {}, &Gap::to);
  return gap != gaps_.end() && gap->from <= Journal::end_of(at) ? &*gap : nullptr;
}

bool LogRestorer::note_remains(const Remains& remains) {
  // The fields may be damaged too, so they must fit what is known.
  const Offset previous = remains.previous;
  if (count_of(remains.offset) != count_of(previous) + 1 || !is_plausible(remains.offset)) return false;
  if (previous != log_.head() && previous != findings_.last_remains && !log_.run_with(previous))
    return gap_around(remains.at) && remains.offset <= log_.head();
  findings_.last_remains = std::max(findings_.last_remains, remains.offset);
  if (remains.was_written_whole) findings_.spoiled = std::max(findings_.spoiled, remains.offset);
  return remains.offset > log_.head() || gap_around(remains.at);
}

void LogRestorer::note_ruin(Location at) {
  Offset suspect = 0;
  const bool is_at_the_end = Journal::end_of(at) >= last_entry_.end;
  findings_.ends_in_ruin |= is_at_the_end;
  if (is_at_the_end)
    suspect = std::max(last_entry_.offset, log_.head()) + 1;
  else if (const Gap* gap = gap_around(at))
    suspect = gap->missing;
  findings_.spoiled = std::max(findings_.spoiled, suspect);
}

/// A draft may have lost parts, to damage or because it was obsolete. Then it is as if it had never been ended.
void LogRestorer::restore_draft(const Record& record, Location location) {
  SnapshotRecords& snapshot = log_.snapshot_;
  const bool is_end = record.kind == Record::Kind::draft_end;
  if (!is_end && record.previous == 0) snapshot.abandon_draft();
  const bool fits = is_end ? !snapshot.draft().empty() && record.body == snapshot.draft_identity()
                           : record.previous == snapshot.draft().size();
  snapshot.add_to_draft(location);
  if (!fits) return snapshot.abandon_draft();
  if (!is_end) {
    head_of_draft_ = record.offset;
    return;
  }
  log_.trim(record.previous);
  const bool is_received = record.offset != head_of_draft_;
  if (has_overtaken_an_entry(record, location)) {
    snapshot.abandon_draft();
  } else if (is_received && log_.head() != 0 && log_.is_complete() && log_.passes_through(log_.saved()) &&
             !log_.chain_.has_set_aside(log_.saved(), record.offset)) {
    drop_doubtful_snapshot();
    doubtful_ = {record.offset, log_.saved(), log_.head(), snapshot.take_draft()};
  } else {
    adopt_snapshot(record.offset, snapshot.take_draft());
  }
  log_.hole_.set_furthest(record.offset);
}

void LogRestorer::adopt_snapshot(Offset offset, std::vector<Location> records) {
  drop_doubtful_snapshot();
  log_.adopt_snapshot(offset, std::move(records));
}

/// Whether a power cut may have kept a snapshot of our own and lost an unsaved entry below it. No other copy need have
/// that entry, so the snapshot could leave this one incomplete for good. Nothing is lost by ignoring it, since no entry
/// beyond the head had been trimmed.
bool LogRestorer::has_overtaken_an_entry(const Record& end, Location location) const {
  return end.offset == head_of_draft_ && end.offset > log_.head() && log_.head() >= log_.saved() &&
         log_.is_complete() && journal_.follows_damage(location);
}

/// A power cut may keep a received snapshot and lose an unsaved entry that was sent with it. Nobody was told then that
/// we had either, and the snapshot would make the copy hang on an entry that only its sender has. So we stay with the
/// copy that we had, unless later records have supplied the entry, or show that more was saved than that copy holds.
void LogRestorer::settle_doubt() {
  HoleAboveHead& hole = log_.hole_;
  const bool has_gone_on = log_.head() != doubtful_.head_before || hole.reachable_target() != 0;
  if (doubtful_.records.empty() || has_gone_on ||
      (log_.head() >= log_.saved() && !log_.chain_.has_set_aside(doubtful_.saved, doubtful_.offset)))
    return drop_doubtful_snapshot();
  const Offset furthest = hole.furthest();
  const Location trimmed_record = log_.marks_.exchange_trimmed_record({});  // It may be newer than the snapshot.
  adopt_snapshot(doubtful_.offset, std::exchange(doubtful_.records, {}));
  log_.marks_.exchange_trimmed_record(trimmed_record);
  hole.set_furthest(furthest);
  hole.set_target(furthest);
}

void LogRestorer::drop_doubtful_snapshot() {
  for (const Location& record : std::exchange(doubtful_.records, {})) journal_.discard(record.segment, 1);
}

/// The records of an abandoned recovery may be read again after it has been withdrawn or discarded. They would say that
/// all of the copy which replaced it is trimmed, or that it lacks saved entries. But within one copy neither mark ever
/// goes back, so a later record with a lower one shows what has happened.
void LogRestorer::forget_abandoned_recovery(const Record& next) {
  // Every new copy's draft has no mark yet, also after an ordinary discard, and the log may have gone on from the
  // discarded records after a restart. So such a draft counts only after a mark whose count is zero, and only if it
  // ends.
  LogMarks& marks = log_.marks_;
  const bool is_part = next.kind == Record::Kind::draft_part;
  const bool has_fallen = is_a_recovery_beyond(marks.saved(), next.saved);
  if (is_part && next.previous == 0) does_draft_follow_recovery_ = has_fallen && count_of(marks.saved()) == 0;
  const bool is_replaced = does_draft_follow_recovery_ && next.kind == Record::Kind::draft_end &&
                           !log_.snapshot_.draft().empty() && next.body == log_.snapshot_.draft_identity();
  const bool is_withdrawal = next.kind == Record::Kind::trimmed && next.offset != 0 && next.body.empty();
  if (is_withdrawal || is_replaced || (has_fallen && !(is_part && next.saved == 0))) {
    does_draft_follow_recovery_ = false;
    drop_doubtful_snapshot();
    log_.keep_only_real_entries();
  }
  if (is_withdrawal) marks.set_withdrawn(next.offset);
  if (next.kind == Record::Kind::entry) marks.set_withdrawn(0);
  const bool ends_snapshot = next.kind == Record::Kind::snapshot || next.kind == Record::Kind::draft_end;
  if (ends_snapshot && count_of(marks.trimmed()) == 0) marks.untrim_to(next.previous);
}

/// A placeholder's record may be read again after its gap was reopened. It must not hide what was fetched instead.
void LogRestorer::supersede_placeholders(const Record& next) {
  // A restart applies every entry after the snapshot, so those must stay.
  if (next.offset > log_.snapshot_offset() && log_.chain_.run().contains(next.offset)) return;
  for (auto [found, end] = log_.placeholders_.equal_range(next.offset); found != end; ++found)
    if (next.body != log_.placeholder_ || next.previous != found->second.previous) log_.chain_.cut_out(found->second);
}

}  // namespace weir
