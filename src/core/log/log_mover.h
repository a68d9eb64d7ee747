#pragma once

#include "core/log/placement/holder_selector.h"
#include "core/log/placement/move_planner.h"
#include "core/log/placement/placement_change.h"
#include "core/log/primary.h"
#include "core/log/replication/replica_state.h"

namespace weir {

/// Moves a working log: toward the placement that the MovePlanner wants, or off a slow or full disk. A Replica owns it,
/// and uses it only while it leads.
class LogMover {
 public:
  LogMover(ReplicaStorage& storage, ReplicaState& state, HolderSelector& selector, MovePlanner& planner,
           PlacementChange& change, Primary& primary);

  /// Call it in every turn in which we lead and have a backup.
  void consider_moving();
  /// If we lead, and a copy ought to move but no broker that we can reach has room for it, returns the bytes that it
  /// needs.
  std::optional<std::uint64_t> bytes_of_blocked_move();

 private:
  void rebalance();
  void replace_backup_without_room();
  void hand_over();
  void leave_slow_disk();
  void begin_evacuation();

  ReplicaState& state_;
  HolderSelector& selector_;
  MovePlanner& planner_;
  PlacementChange& change_;
  Primary& primary_;
  const Placement& placement_;
  ReplicaStorage& storage_;
  LocalLog& local_log_;
  Context& context_;
  Placements& placements_;
  Instant last_content_;  ///< When the log was last found to be where it should.
};

}  // namespace weir
