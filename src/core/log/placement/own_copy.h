#pragma once

#include "core/log/placement/mark_keepers.h"
#include "core/log/placement/saved_marks.h"
#include "core/log/replication/backfill.h"
#include "core/log/replication/replica_state.h"

namespace weir {

/// Judges this broker's copy of a log against all that is known to have been saved, and withdraws what an abandoned
/// recovery has left in it. A Replica owns it.
class OwnCopy {
 public:
  OwnCopy(ReplicaStorage& storage, ReplicaState& state, Backfill& backfill, MarkKeepers& keepers);

  /// Says why the log cannot be forced to go on from this broker's copy. It is empty if it can.
  std::string flaw_in_copy() const;
  /// What this copy has of the log, for those who compare copies.
  replication::CopyState copy_state() const;
  /// Whether we hold the log, and lack entries that a broker in reach may yet supply.
  bool is_fetching_history() const;
  bool has_history() const;
  /// The newest entry that is known, or must be feared, to have been acknowledged.
  Offset last_needed() const;
  void note_saved_by_partner(Offset saved) { saved_by_partner_ = std::max(saved_by_partner_, saved); }
  /// See MarkReader::refresh().
  bool refresh_saved_mark(std::uint64_t partners_incarnation) {
    return mark_reader_.refresh(placement_, partners_incarnation) && keepers_.refresh(partners_incarnation);
  }
  bool knows_saved_mark() const { return mark_reader_.under(placement_).has_value(); }
  Offset saved_mark() const { return std::max(mark_reader_.under(placement_).value_or(0), keepers_.mark()); }
  std::uint64_t last_seen_by_mark() const { return mark_reader_.last_seen(); }
  /// True only the first time, so that a log which ends before its mark is reported once.
  bool take_first_report_of_loss() { return mark_reader_.take_first_report(); }
  /// It asks the keepers, and is true until they have answered.
  bool may_have_a_kept_mark() { return !keepers_.refresh(1) || keepers_.latest() != LogPosition{}; }
  /// Whether a keeper's mark shows that the log has gone on from this copy, under a placement that is now lost.
  bool was_left_behind() const;
  /// Whether this copy has all that it has ever had, as far as its own disk shows. It may be an old one.
  bool is_whole() const;
  /// Whether etcd has gone back or been emptied since the placement, and this copy's state is whole and has all that
  /// the restored etcd knew to be saved.
  bool is_whole_as_of_a_restore();

  /// Whether a pending order was given in the belief that this copy was gone.
  bool has_better_copy() const;
  /// Whether our head is a recovery's mark from which the log has not gone on, so that it says nothing of the log.
  bool has_unfinished_recovery() const;
  void withdraw_abandoned_recovery();

 private:
  bool has_abandoned_recovery() const;
  Offset end_before_recovery() const;

  ReplicaState& state_;
  Backfill& backfill_;
  MarkKeepers& keepers_;
  const Placement& placement_;
  ReplicaStorage& storage_;
  LocalLog& local_log_;
  Context& context_;
  Placements& placements_;

  MarkReader mark_reader_{context_, storage_.services().directory, storage_.id()};
  Offset saved_by_partner_ = 0;  ///< The most that a restarted partner has reported as saved.
};

}  // namespace weir
