#include "core/log/storage/local_log.h"

#include <algorithm>

#include "base/check.h"
#include "core/log/storage/snapshot_policy.h"

namespace weir {

namespace {
bool begins_recovery(const LocalLog::Entry& entry) {
  return epoch_of(entry.offset) >= epoch_of(entry.previous) + kEpochsSkippedByForce;
}
}  // namespace

std::uint64_t LocalLog::bytes() const {
  return snapshot_.bytes() + entries_.bytes() - bytes_of_trimmed(run(), trimmed());
}

Offset LocalLog::trim_to_free(std::uint64_t segment) const {
  if (segment == 0) return 0;
  const Offset last = run().end_of_oldest(run().bytes_within(segment));
  return last > trimmed() ? last : 0;
}

Offset LocalLog::trim_to_fit(std::uint64_t bytes) const {
  for (auto entry = run().end(), first = run().after(trimmed()); entry != first; bytes -= entry->location.length)
    if ((--entry)->location.length > bytes) return entry->offset;
  return 0;
}

// ---- Entries ----

LocalLog::Entry LocalLog::write(Record::Kind kind, Offset previous, Offset offset, Bytes body) {
  disown_earlier_placeholders();
  const Entry entry = entries_.write({kind, log_, previous, offset, saved(), body});
  marks_.note_saved_in_journal();
  note_if_placeholder(entry, body);
  return entry;
}

void LocalLog::append(Offset offset, Bytes body) {
  WEIR_CHECK(offset > head());
  WEIR_CHECK(run().empty() || run().last() == head());
  chain_.append(write(Record::Kind::entry, head(), offset, body));
  restorer_.note_going_on();
  hole_.set_furthest(offset);
  marks_.set_withdrawn(0);
  drop_other_branches();
}

void LocalLog::prepend(Offset previous, Bytes body) {
  WEIR_CHECK(!is_complete() && previous < start());
  chain_.prepend(write(Record::Kind::older_entry, previous, start(), body));
  chain_.rejoin(trimmed());
  drop_other_branches();
}

std::optional<LocalLog::Entry> LocalLog::next_to_rewrite(Offset offset, std::span<const std::uint64_t> segments) const {
  // A restart finds the head by following entries on from the snapshot in the journal's order, so those must stay where
  // they are. It finds older entries by following predecessors backward, wherever they lie.
  const std::optional<Entry> entry = run().first_range_in(segments, std::max(offset, trimmed()));
  return entry && entry->offset <= snapshot_offset() ? entry : std::nullopt;
}

bool LocalLog::rewrite(const Entry& entry) {
  const std::optional<Bytes> body = try_body(entry);
  if (body) move(entry, *body);
  return body.has_value();
}

void LocalLog::move(const Entry& entry, Bytes body) {
  WEIR_CHECK(entry.offset <= snapshot_offset());
  chain_.relocate(entry, write(Record::Kind::older_entry, entry.previous, entry.offset, body).location);
}

void LocalLog::drop_other_branches() {
  if (marks_.has_withdrawal_record() && !withdrawn() && is_complete()) marks_.replace_withdrawal_record({});
  if (chain_.other_branches().empty()) return;
  if (!is_complete()) return chain_.trim_other_branches(trimmed_on_disk());
  if (furthest() == head()) chain_.drop_other_branches(trimmed());
}

// ---- Snapshots and marks ----

bool LocalLog::wants_snapshot(std::uint64_t segment_bytes) const {
  return is_snapshot_worthwhile(journal_, chain_, snapshot_, marks_, segment_bytes);
}

void LocalLog::write_snapshot(Offset offset, Bytes state) {
  disown_earlier_placeholders();
  adopt_snapshot(offset, {journal_.write({Record::Kind::snapshot, log_, trimmed(), offset, saved(), state})});
  drop_other_branches();
}

void LocalLog::add_to_draft(Bytes part) {
  disown_earlier_placeholders();
  snapshot_.add_to_draft(
      journal_.write({Record::Kind::draft_part, log_, snapshot_.draft().size(), head(), saved(), part}));
}

void LocalLog::end_draft(Offset offset) {
  if (snapshot_.draft().empty()) add_to_draft({});
  snapshot_.add_to_draft(
      journal_.write({Record::Kind::draft_end, log_, trimmed(), offset, saved(), snapshot_.draft_identity()}));
  adopt_snapshot(offset, snapshot_.take_draft());
  drop_other_branches();
}

void LocalLog::adopt_snapshot(Offset offset, std::vector<Location> records) {
  snapshot_.replace(offset, std::move(records));
  hole_.set_furthest(offset);
  marks_.set_withdrawn(0);
  marks_.note_saved_in_journal();
  marks_.adopt_trimmed_record({});
  chain_.move_head(offset);
  chain_.rejoin(trimmed());
  chain_.trim_run(trimmed());
  WEIR_CHECK(run().empty() || run().back().offset == head());
}

void LocalLog::write_trimmed() {
  marks_.write_trimmed();
  drop_other_branches();
}

void LocalLog::write_saved() {
  if (head() != 0) marks_.write_saved();
}

// ---- Holes ----

std::optional<LocalLog::Hole> LocalLog::wanted() const {
  if (!is_complete()) return Hole{trimmed(), start()};
  if (wants_to_advance()) return Hole{head(), hole_.newest_missing()};
  return unreadable_;
}

void LocalLog::fill(Offset previous, Offset offset, Bytes body) {
  if (previous >= offset) return;
  if (!is_complete() && offset == start()) return prepend(previous, body);
  if (!hole_.is_open() || offset != hole_.newest_missing()) return;
  // A restart takes the latest record of the kind `entry` for the furthest.
  chain_.set_aside(
      write(offset == furthest() ? Record::Kind::entry : Record::Kind::older_entry, previous, offset, body));
  hole_.on_filled();
}

bool LocalLog::advance() {
  const Offset target = hole_.reachable_target();
  if (furthest() == head() || target == 0) return false;
  chain_.advance_to(target);
  chain_.rejoin(trimmed());
  drop_other_branches();
  hole_.start_over(hole_.furthest());
  return true;
}

bool LocalLog::can_skip_start() const {
  // An epoch has one primary, so all its entries lie on one branch, and their offsets count up by one.
  return !is_complete() && std::ranges::any_of(chain_.other_branches(), [this](const EntryIndex& branch) {
    const Iterator older = branch.after(offset_at(epoch_of(start()), 0));
    return older != branch.end() && older->offset < start();
  });
}

bool LocalLog::skip_wanted(Bytes placeholder) {
  if (can_skip_start()) {
    prepend(start() - 1, placeholder);
    return true;
  }
  if (!is_complete() || !unreadable_ || !run().contains(unreadable_->newest)) return false;
  const Entry entry = *after(unreadable_->newest - 1);
  if (entry.offset > snapshot_offset() || !fetch(entry)) return false;
  // The error may have passed since the entry was last tried.
  if (rewrite(entry)) {
    unreadable_.reset();
    return false;
  }
  replace(entry.previous, entry.offset, placeholder);
  return !unreadable_;
}

bool LocalLog::is_snapshot_damaged() const {
  const auto is_damaged = [this](Location location) { return journal_.is_damaged(location); };
  return is_damaged(marks_.trimmed_record()) || is_damaged(epoch_ends_.record()) ||
         std::ranges::any_of(snapshot_.records(), is_damaged);
}

bool LocalLog::is_damaged() const {
  const auto segments = journal_.damaged_segments();
  return !segments.empty() && (is_snapshot_damaged() || run().first_in(segments, 0));
}

bool LocalLog::needs_snapshot_for_repair() const {
  if (!is_damaged()) return false;
  const auto segments = journal_.damaged_segments();
  return is_snapshot_damaged() || run().first_in(segments, 0)->offset <= trimmed() ||
         run().first_in(segments, snapshot_offset());
}

std::optional<LocalLog::Entry> LocalLog::next_to_repair(Offset offset) const {
  // As in next_to_rewrite(), entries beyond the snapshot stay where they are.
  const std::optional<Entry> entry = run().first_in(journal_.damaged_segments(), std::max(offset, trimmed()));
  return entry && entry->offset <= snapshot_offset() ? entry : std::nullopt;
}

void LocalLog::replace(Offset previous, Offset offset, Bytes body) {
  if (offset > snapshot_offset() || !run().contains(offset)) return;
  const Entry entry = *after(offset - 1);
  if (entry.previous != previous || !journal_.is_damaged(entry.location)) return;
  move(entry, body);
  unreadable_.reset();
}

// ---- Giving up a copy, or a recovery ----

void LocalLog::discard() {
  chain_.discard();
  snapshot_.discard();
  marks_.discard();
  epoch_ends_.discard();
  forget_damage();
}

bool LocalLog::ends_with_recovery() const {
  if (head() == 0 || head() != saved() || head() != furthest()) return false;
  return count_of(head()) == 0 || (!run().empty() && begins_recovery(run().back()));
}

void LocalLog::withdraw_recovery(Offset end) {
  const Offset still_trimmed = is_a_recovery_beyond(saved(), trimmed()) ? trimmed() : 0;
  // This tells a restart to do the same. It is written first, so that it is on disk before anything is removed.
  const Location record = marks_.write_withdrawal(still_trimmed, end);
  abandon_draft();
  keep_only_real_entries();
  marks_.set_withdrawn(end);
  marks_.adopt_withdrawal_record(still_trimmed, record);
  marks_.note_saved_in_journal();
}

void LocalLog::keep_only_real_entries() {
  const Offset mark = saved();
  snapshot_.release();
  marks_.clear();
  for (const auto& [offset, placeholder] : placeholders_) chain_.cut_out(placeholder);
  // The entry with which the recovery began is no placeholder if the end of the log was not lost.
  if (const EntryIndex* branch = run_with(mark)) {
    const Entry first = *branch->after(mark - 1);
    if (begins_recovery(first)) chain_.cut_out(first);
  }
  chain_.drop_head();
  forget_damage();
  for (const EntryIndex& branch : chain_.other_branches()) hole_.set_furthest(std::max(furthest(), branch.last()));
  hole_.start_over(0);
}

void LocalLog::forget_damage() {
  placeholders_.clear();
  unreadable_.reset();
  restorer_.forget_findings();
  hole_.set_furthest(0);
}

void LocalLog::note_if_placeholder(const Entry& entry, Bytes body) {
  if (placeholder_.empty() || body != placeholder_) return;
  placeholders_.emplace(entry.offset, entry);
  journal_.note_placeholder(log_);
}

/// Call it before writing what may be a copy's first record. A discard writes nothing, so a restart may read the
/// placeholders of an earlier copy again. This withdraws them. Its mark claims no more than that the log was founded.
void LocalLog::disown_earlier_placeholders() {
  const bool is_blank =
      head() == 0 && entries_.bytes() == 0 && snapshot_.draft().empty() && !marks_.has_withdrawal_record();
  if (is_blank && journal_.may_have_placeholder(log_))
    marks_.replace_withdrawal_record(marks_.write_withdrawal(0, offset_at(0, 1)));
}

}  // namespace weir
