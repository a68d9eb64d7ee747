#pragma once

#include <set>

#include "core/log/backfill.h"

namespace weir {

/// Keeps the events that are left of a stream when an operator orders its recovery, and no copy has all the entries
/// that its state needs. The state starts afresh at a new head. The history is then fetched from any broker that has
/// some of it, and a placeholder stands for each range that nobody has. A Replica owns one from the order until that is
/// done.
///
/// A copy may have entries of a branch that was abandoned, which should not be delivered. So the history goes on below
/// a gap only from a saved entry, from one of the same epoch as the gap, or from one whose count comes just before it.
/// The last is a guess, which is wrong if the entry with that count was abandoned and its replacement is lost too.
class Salvage {
 public:
  /// `copies` are those of all brokers in reach, ours among them.
  Salvage(ReplicaStorage& storage, const Placement& placement, std::span<const replication::CopyState> copies);

  /// Whether the log is a stream, and some copy has any of its entries.
  bool is_possible() const { return is_possible_; }
  /// Moves the head to a new entry of that epoch. If `is_end_lost`, that entry tells every reader that events are gone.
  void begin(Epoch epoch, bool is_end_lost);
  /// Returns true if it has given up the range that the copy lacks next.
  bool skip_gap(const Backfill& backfill);
  /// The newest entry that is known to belong to the history.
  Offset newest() const { return *known_.rbegin(); }

 private:
  ReplicaStorage& storage_;
  std::set<Offset> known_;  ///< Entries that belong to the history, whether or not anybody has them.
  bool is_possible_ = false, is_end_lost_ = false;
};

}  // namespace weir
