#pragma once

#include "core/log/placement/copy_comparison.h"
#include "core/log/placement/holder_selector.h"
#include "core/log/placement/move_planner.h"
#include "core/log/placement/own_copy.h"
#include "core/log/placement/placement_change.h"
#include "core/log/placement/recovery.h"
#include "core/log/replication/backfill.h"
#include "core/log/replication/replica_state.h"
#include "core/log/replication/source_lock.h"

namespace weir {

/// This many brokers at the top of a new log's list of holders create a Replica for it, and may found it.
inline constexpr std::size_t kPossibleFounders = 3;

/// What a Replica does while it does not lead: it follows a source, takes over, or founds the log. The Replica owns it.
class PassiveRole {
 public:
  PassiveRole(ReplicaStorage& storage, ReplicaState& state, Backfill& backfill, HolderSelector& selector,
              MovePlanner& planner, OwnCopy& copy, PlacementChange& change, Recovery& recovery,
              CopyComparison& comparison);

  void stand_by();
  void on_new_placement() { source_lock_ = {}; }
  void on(Link from, const replication::Invite& invite);
  void on(Link from, const replication::Begin& begin);
  /// Handles the messages that a source sends to its follower: SnapshotPart, Append and Probe.
  template <class Message>
  void on(Link from, const Message& message) {
    if (!state_.follower() || !state_.follower()->is(from, message.replication_id))
      return peers_.send(from, replication::Unpair{storage_.id(), message.replication_id, placement_});
    if (!state_.follower()->may_take(message)) return refuse_unlisted_names();
    state_.follower()->on(message);
  }

 private:
  void on_source_lost();
  void leave_source();
  void refuse_unlisted_names();
  void follow(replica_state::Following& following);
  void take_over(const replica_state::TakingOver& taking_over);
  bool may_have_been_founded();
  void found_log();
  bool follows_another_than(BrokerId source) const;
  bool may_keep_third_copy(std::uint64_t most_percent_of_memory) const;
  bool may_accept(Link from, const replication::Invite& invite) const;

  ReplicaState& state_;
  Backfill& backfill_;
  HolderSelector& selector_;
  MovePlanner& planner_;
  OwnCopy& copy_;
  PlacementChange& change_;
  Recovery& recovery_;
  CopyComparison& comparison_;
  const Placement& placement_;
  ReplicaStorage& storage_;
  LocalLog& local_log_;
  Context& context_;
  Peers& peers_;
  Placements& placements_;

  SourceLock source_lock_;
  bool has_third_copy_ = false;                      ///< Our copy was last brought into sync as one.
  std::optional<std::uint64_t> refused_generation_;  ///< The `next_generation` of the last whose names we refused.
  Instant known_new_at_ = kNever;                    ///< When the directory first said that the log has no placement.
};

}  // namespace weir
