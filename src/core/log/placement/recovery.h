#pragma once

#include <list>

#include "core/log/placement/copy_inquiry.h"
#include "core/log/placement/own_copy.h"
#include "core/log/placement/placement_change.h"
#include "core/log/placement/recovery_order.h"
#include "core/log/placement/salvage.h"
#include "core/log/replication/backfill.h"
#include "core/log/replication/replica_state.h"

namespace weir {

/// Obeys an operator's orders to recover a log. Nothing is written to the disk until the placement says so: first the
/// order, and then each range that is given up. A Replica owns it. tests/model/orders.pml models it.
class Recovery {
 public:
  Recovery(ReplicaStorage& storage, ReplicaState& state, Backfill& backfill, OwnCopy& copy, PlacementChange& change);

  /// Compares the copies on all brokers in reach, refuses the order if it would give up a better copy than it keeps,
  /// records it in the placement, and only then starts a takeover. Entries of a stream's history that are damaged here,
  /// and that nobody else has, are given up. That is all that happens if we lead already. If a stream's state is lost,
  /// the events that are left on any broker in reach are kept all the same (salvage.h).
  void recover(RecoveryOrder order);
  bool has_orders() const { return !orders_.empty(); }
  void advance_orders();
  void note_answer(Link from, const replication::PlacementUpdate& update);
  /// Call it until the placement has changed.
  void record(const RecoveryRecord& recovery);
  /// Gives up one entry or range at a time, and each only after every broker in reach has been asked for it.
  void skip_lost_entries();
  void stop_skipping();
  bool is_salvaging() const { return salvage_.has_value(); }
  /// Call it while we neither are trusted nor follow anybody.
  void attend_to_recorded_order();

 private:
  struct UnrecordedOrder {
    RecoveryOrder order;
    CopyInquiry copies;
    Instant give_up_at;
    std::optional<RecoveryRecord> record = {};  ///< Set once that may have been sent to the directory.
    Error objection = {};                       ///< One that arose meanwhile, so that the record must be cancelled.
  };

  bool advance(UnrecordedOrder& waiting);
  std::map<BrokerId, replication::CopyState> all_copies(const CopyInquiry& inquiry) const;
  Error objection_to(UnrecordedOrder& waiting);
  bool is_stranded_learner() const;
  bool supersedes_older_copy(const CopyInquiry& inquiry, const Salvage& salvage) const;
  bool has_only_holes(const Salvage& salvage) const;
  RecoveryRecord record_of(const UnrecordedOrder& waiting) const;
  Error carry_out(UnrecordedOrder& waiting);

  ReplicaState& state_;
  Backfill& backfill_;
  OwnCopy& copy_;
  PlacementChange& change_;
  const Placement& placement_;
  ReplicaStorage& storage_;
  LocalLog& local_log_;
  Context& context_;
  Peers& peers_;
  Placements& placements_;

  bool may_skip_lost_entries_ = false;  ///< An operator has said that the copies which are out of reach are gone.
  std::list<UnrecordedOrder> orders_;
  Instant next_resumption_;  ///< Of an order that an earlier process here did not finish.
  std::optional<Salvage> salvage_;
};

}  // namespace weir
