// The part of a LocalLog that serves an operator's recovery. It keeps the ends of old epochs for one, and undoes one
// that was cancelled, or that another has replaced.

#include <algorithm>

#include "core/log/local_log.h"

namespace weir {

namespace {
bool is_far_beyond(Offset mark, Offset other) { return epoch_of(mark) > epoch_of(other) + kEpochsSkippedByForce / 2; }
bool begins_recovery(const LocalLog::Entry& entry) {
  return epoch_of(entry.offset) >= epoch_of(entry.previous) + kEpochsSkippedByForce;
}
}  // namespace

void LocalLog::keep_epoch_ends(Epoch placed) {
  // Between two looks, the epochs that have no record cannot outgrow the placement's list.
  constexpr std::size_t kEpochsBetweenLooks = kMostEpochEnds / 4, kFewestWorthARecord = kMostEpochEnds / 2;
  auto& [offsets, as_of, record] = epoch_ends_;
  // The record follows each snapshot, so that it never keeps an old segment in use.
  const bool is_behind =
      record.segment && !snapshot_.empty() && Journal::end_of(record) < Journal::end_of(snapshot_.back());
  const bool is_due = epoch_of(saved_) >= epoch_of(as_of) + kEpochsBetweenLooks && epoch_of(saved_) <= placed &&
                      is_complete() && passes_through(saved_);
  if (!is_behind && !is_due) return;
  if (is_due) {
    as_of = saved_;
    offsets.clear();
    for (Iterator entry = after(trimmed_); entry != end() && entry->offset <= saved_;
         entry = after(offset_at(epoch_of(entry->offset) + 1, 0) - 1))
      offsets.push_back(entry->previous);
  }
  std::erase_if(offsets, [this](Offset offset) { return offset <= trimmed_; });
  if (offsets.size() < kFewestWorthARecord) offsets.clear();
  Buffer body;
  for (const Offset offset : offsets) body.append_varint(offset);
  const Record next{Record::Kind::trimmed, log_, trimmed_on_disk_, as_of, saved_, body.view()};
  journal_.release(std::exchange(record, offsets.empty() ? Location{} : journal_.write(next)));
}

void LocalLog::restore_epoch_ends(const Record& record, Location location) {
  journal_.release(epoch_ends_.record);
  epoch_ends_ = {{}, record.offset, location};
  for (Reader in(record.body); in.ok() && !in.empty();) epoch_ends_.offsets.push_back(in.varint());
}

std::vector<Offset> LocalLog::kept_epoch_ends(Epoch placed) const {
  return epoch_of(epoch_ends_.as_of) + kEpochsSkippedByForce > placed ? epoch_ends_.offsets : std::vector<Offset>();
}

bool LocalLog::ends_with_recovery() const {
  if (head_ == 0 || head_ != saved_ || head_ != furthest()) return false;
  return count_of(head_) == 0 || (!run_.empty() && begins_recovery(run_.back()));
}

void LocalLog::withdraw_recovery(Offset end) {
  const Offset trimmed = is_far_beyond(saved_, trimmed_) ? trimmed_ : 0;
  // This tells a restart to do the same. It is written first, so that it is on disk before anything is removed.
  const Location record = journal_.write({Record::Kind::trimmed, log_, trimmed, end, trimmed});
  abandon_draft();
  keep_only_real_entries();
  withdrawn_ = end;
  adopt_withdrawal_record(trimmed, record);
  saved_in_journal_ = saved_;
}

void LocalLog::adopt_withdrawal_record(Offset trimmed, Location location) {
  trim(trimmed);
  trimmed_on_disk_ = trimmed_;
  journal_.release(std::exchange(withdrawal_record_, location));
}

/// Call it before writing what may be a copy's first record. A discard writes nothing, so a restart may read the
/// placeholders of an earlier copy again. This withdraws them. Its mark claims no more than that the log was founded.
void LocalLog::disown_earlier_placeholders() {
  const bool is_blank = head_ == 0 && entry_bytes_ == 0 && draft_.empty() && !withdrawal_record_.segment;
  if (is_blank && journal_.may_have_placeholder(log_))
    withdrawal_record_ = journal_.write({Record::Kind::trimmed, log_, 0, offset_at(0, 1), 0});
}

/// The records of an abandoned recovery may be read again after it has been withdrawn or discarded. They would say that
/// all of the copy which replaced it is trimmed, or that it lacks saved entries. But within one copy neither mark ever
/// goes back, so a later record with a lower one shows what has happened.
void LocalLog::forget_abandoned_recovery(const Record& next) {
  // Every new copy's draft has no mark yet, also after an ordinary discard, and the log may have gone on from the
  // discarded records after a restart. So such a draft counts only after a mark whose count is zero, and only if it
  // ends.
  const bool is_part = next.kind == Record::Kind::draft_part;
  const bool has_fallen = is_far_beyond(saved_, next.saved);
  if (is_part && next.previous == 0) does_draft_follow_recovery_ = has_fallen && count_of(saved_) == 0;
  const bool is_replaced = does_draft_follow_recovery_ && next.kind == Record::Kind::draft_end && !draft_.empty() &&
                           next.body == draft_identity();
  const bool is_withdrawal = next.kind == Record::Kind::trimmed && next.offset != 0 && next.body.empty();
  if (is_withdrawal || is_replaced || (has_fallen && !(is_part && next.saved == 0))) {
    does_draft_follow_recovery_ = false;
    keep_only_real_entries();
  }
  if (is_withdrawal) withdrawn_ = next.offset;
  if (next.kind == Record::Kind::entry) withdrawn_ = 0;
  const bool ends_snapshot = next.kind == Record::Kind::snapshot || next.kind == Record::Kind::draft_end;
  if (ends_snapshot && count_of(trimmed_) == 0) trimmed_ = std::min(trimmed_, next.previous);
}

void LocalLog::keep_only_real_entries() {
  drop_doubtful_snapshot();
  release(snapshot_);
  journal_.release(std::exchange(trimmed_record_, {}));
  for (const auto& [offset, placeholder] : placeholders_) cut_out(placeholder);
  // The entry with which the recovery began is no placeholder if the end of the log was not lost.
  if (const Run* run = run_with(saved_)) {
    const Entry first = *run->after(saved_ - 1);
    if (begins_recovery(first)) cut_out(first);
  }
  if (!run_.empty()) other_branches_.push_back(std::exchange(run_, {}));
  clear_marks();
  for (const Run& run : other_branches_) furthest_ = std::max(furthest_, run.last());
  has_tried_every_target_ = false;
  set_target(0);
}

void LocalLog::note_if_placeholder(const Entry& entry, Bytes body) {
  if (placeholder_.empty() || body != placeholder_) return;
  placeholders_.emplace(entry.offset, entry);
  journal_.note_placeholder(log_);
}

/// A placeholder's record may be read again after its gap was reopened. It must not hide what was fetched instead.
void LocalLog::supersede_placeholders(const Record& next) {
  // A restart applies every entry after the snapshot, so those must stay.
  if (next.offset > snapshot_offset_ && run_.contains(next.offset)) return;
  for (auto [found, end] = placeholders_.equal_range(next.offset); found != end; ++found)
    if (next.body != placeholder_ || next.previous != found->second.previous) cut_out(found->second);
}

void LocalLog::cut_out(const Entry& entry) {
  const auto has_record = [&](const Run& run) {
    return run.contains(entry.offset) &&
           Journal::end_of(run.after(entry.offset - 1)->location) == Journal::end_of(entry.location);
  };
  const auto branch = std::ranges::find_if(other_branches_, has_record);
  if (branch == other_branches_.end() && !has_record(run_)) return;
  Run& run = branch == other_branches_.end() ? run_ : *branch;
  Run older;
  for (; run.front().offset < entry.offset; run.pop_front()) older.push_back(run.front());
  run.pop_front();
  release(entry);
  other_branches_.push_back(std::move(older));
  std::erase_if(other_branches_, [](const Run& other) { return other.empty(); });
}

}  // namespace weir
