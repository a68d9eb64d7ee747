#pragma once

#include "core/log/placement/own_copy.h"
#include "core/log/placement/recovery.h"
#include "core/log/replication/backfill.h"
#include "core/log/replication/replica_state.h"

namespace weir {

/// Reports this broker's copy while it is not trusted. If both holders have restarted, it decides whether the log may
/// go on from this one's disk. A Replica owns it.
class CopyComparison {
 public:
  CopyComparison(ReplicaStorage& storage, ReplicaState& state, Backfill& backfill, OwnCopy& copy, Recovery& recovery);

  void report_copy(replica_state::Waiting& waiting);
  void send_copy_report(Link link);
  /// Takes the partner's report.
  void compare_with(Link from, const replication::CopyReport& theirs);
  void on(Link, const replication::DiscardCopy& discard);

 private:
  /// Names the time for which we have had no source under this placement, so that a late answer can be recognised.
  std::uint64_t report_question() const {
    return static_cast<std::uint64_t>(state_.changed_at.time_since_epoch().count());
  }
  void compare_seals(const replication::CopyReport& theirs);
  bool may_fill_a_hole_from(BrokerId partner) const;
  bool is_last_entry_spoiled_on_both(const replication::CopyReport& theirs) const;

  ReplicaState& state_;
  Backfill& backfill_;
  OwnCopy& copy_;
  Recovery& recovery_;
  const Placement& placement_;
  ReplicaStorage& storage_;
  LocalLog& local_log_;
  Context& context_;
  Peers& peers_;
  const Offset furthest_on_disk_ = local_log_.furthest();  ///< When this broker started.
};

}  // namespace weir
