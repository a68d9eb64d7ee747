#pragma once

#include "core/log/placement/holder_selector.h"
#include "core/log/placement/placement_change.h"
#include "core/log/placement/site_lease.h"
#include "core/log/replication/backfill.h"
#include "core/log/replication/replica_state.h"

namespace weir {

/// What a Replica does while it leads: it appends and commits entries, keeps a backup, and tells former holders when
/// they may discard their copies. The Replica owns it.
class Primary {
 public:
  Primary(ReplicaStorage& storage, ReplicaState& state, Backfill& backfill, HolderSelector& selector,
          PlacementChange& change);

  void start_epoch(std::unique_ptr<Replicator> backup, bool backup_was_complete);
  /// Calls `saved` once the entry may be acknowledged, unless we stop leading first.
  void append(Bytes body, std::function<void()> saved = {});
  void lead();
  const SiteLease& lease() const { return lease_; }
  SiteLease& lease() { return lease_; }
  /// False also while a change is under way.
  bool has_two_complete_copies() const;
  bool has_complete_backup() const;
  void note_spare_copy(Link from, std::uint64_t question);

 private:
  void keep_backup();
  bool is_replacing_declining_backup(Link backup);
  bool is_checking_after_a_pause();
  void commit();
  void release_spare_copies();

  ReplicaState& state_;
  Backfill& backfill_;
  HolderSelector& selector_;
  PlacementChange& change_;
  const Placement& placement_;
  ReplicaStorage& storage_;
  LocalLog& local_log_;
  Context& context_;
  Peers& peers_;
  Placements& placements_;
  Instant led_at_, woke_at_ = kNever;
  SiteLease lease_{storage_};
};

}  // namespace weir
