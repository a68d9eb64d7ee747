// The part of a LocalLog that finds and fills the holes which damage leaves.

#include <algorithm>

#include "base/check.h"
#include "core/log/local_log.h"

namespace weir {

std::optional<LocalLog::Hole> LocalLog::wanted() const {
  if (!is_complete()) return Hole{trimmed_, start()};
  if (wants_to_advance()) return Hole{head_, reached_};
  return unreadable_;
}

void LocalLog::fill(Offset previous, Offset offset, Bytes body) {
  if (previous >= offset) return;
  if (!is_complete() && offset == start()) return prepend(previous, body);
  if (furthest_ <= head_ || reached_ <= head_ || offset != reached_) return;
  // A restart takes the latest record of the kind `entry` for the furthest.
  set_aside(write(offset == furthest_ ? Record::Kind::entry : Record::Kind::older_entry, previous, offset, body));
  has_tried_every_target_ = false;
  find_hole_above_head();
}

void LocalLog::aim_for(Offset offset) {
  if (offset <= furthest()) return;
  furthest_ = offset;
  has_tried_every_target_ = false;
  set_target(offset);
}

void LocalLog::lower_target(Offset elsewhere) {
  const Offset next = std::max(newest_below(reached_), elsewhere < reached_ ? elsewhere : 0);
  has_tried_every_target_ |= next <= head_;
  set_target(next > head_ ? next : furthest_);
}

Offset LocalLog::newest_below(Offset offset) const {
  const auto newest_in = [offset](const Run& run) -> Offset {
    if (run.empty() || run.front().offset >= offset) return 0;
    return (run.after(offset - 1) - 1)->offset;
  };
  Offset newest = newest_in(run_);
  for (const Run& run : other_branches_) newest = std::max(newest, newest_in(run));
  return newest;
}

void LocalLog::set_target(Offset offset) {
  target_ = reached_ = withdrawn_ ? 0 : offset;
  find_hole_above_head();
}

void LocalLog::find_hole_above_head() {
  while (reached_ > head_) {
    const Run* run = run_with(reached_);
    if (!run) return;
    reached_ = run->contains(head_) ? head_ : run->start();
  }
}

bool LocalLog::advance() {
  if (furthest_ <= head_ || target_ <= head_ || reached_ != head_) return false;
  const Offset old_head = std::exchange(head_, target_);
  Run applied = std::exchange(run_, {});
  rejoin(old_head);
  Run duplicates;
  for (; run_.start() < old_head; run_.pop_front()) duplicates.push_back(run_.front());
  WEIR_CHECK(run_.start() == old_head);
  run_.join(std::move(applied));
  if (!duplicates.empty()) other_branches_.push_back(std::move(duplicates));
  rejoin();
  drop_other_branches();
  has_tried_every_target_ = false;
  set_target(furthest_);
  return true;
}

bool LocalLog::can_skip_start() const {
  // An epoch has one primary, so all its entries lie on one branch, and their offsets count up by one.
  return !is_complete() && std::ranges::any_of(other_branches_, [this](const Run& run) {
    const Iterator older = run.after(offset_at(epoch_of(start()), 0));
    return older != run.end() && older->offset < start();
  });
}

bool LocalLog::skip_wanted(Bytes placeholder) {
  if (can_skip_start()) {
    prepend(start() - 1, placeholder);
    return true;
  }
  if (!is_complete() || !unreadable_ || !run_.contains(unreadable_->newest)) return false;
  const Entry entry = *after(unreadable_->newest - 1);
  if (entry.offset > snapshot_offset_ || !fetch(entry)) return false;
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
  return is_damaged(trimmed_record_) || is_damaged(epoch_ends_.record) || std::ranges::any_of(snapshot_, is_damaged);
}

bool LocalLog::is_damaged() const {
  const auto segments = journal_.damaged_segments();
  return !segments.empty() && (is_snapshot_damaged() || run_.first_in(segments, 0));
}

bool LocalLog::needs_snapshot_for_repair() const {
  if (!is_damaged()) return false;
  const auto segments = journal_.damaged_segments();
  return is_snapshot_damaged() || run_.first_in(segments, 0)->offset <= trimmed_ ||
         run_.first_in(segments, snapshot_offset_);
}

std::optional<LocalLog::Entry> LocalLog::next_to_repair(Offset offset) const {
  // As in next_to_rewrite(), entries beyond the snapshot stay where they are.
  const std::optional<Entry> entry = run_.first_in(journal_.damaged_segments(), std::max(offset, trimmed_));
  return entry && entry->offset <= snapshot_offset_ ? entry : std::nullopt;
}

void LocalLog::replace(Offset previous, Offset offset, Bytes body) {
  if (offset > snapshot_offset_ || !run_.contains(offset)) return;
  const Entry entry = *after(offset - 1);
  if (entry.previous != previous || !journal_.is_damaged(entry.location)) return;
  move(entry, body);
  unreadable_.reset();
}

}  // namespace weir
