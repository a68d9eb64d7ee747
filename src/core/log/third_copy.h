#pragma once

#include "core/log/placement/holder_selector.h"
#include "core/log/replication/replica_state.h"

namespace weir {

/// Has the backup of a log with a large state pass its log on to the broker that would replace either holder. That
/// broker then needs no snapshot when it becomes a learner. The Replica owns it.
///
/// A third copy counts for nothing: no commit waits for it, and it gives its broker no trust. To the protocol it is a
/// disk that happens to have recent entries. It is kept only by a broker that has no other part in the log, and it
/// gives way to any other invitation. `tests/model/backup.pml` checks this.
class ThirdCopy {
 public:
  ThirdCopy(ReplicaStorage& storage, const ReplicaState& state, HolderSelector& selector)
      : storage_(storage), state_(state), selector_(selector) {}

  /// Call it in every turn, in any state.
  void work();
  /// Call it for every entry that our own source appends to our copy.
  void on_appended(const replication::Append& append);
  Replicator* replicator() { return replicator_ && has_same_source() ? &*replicator_ : nullptr; }

 private:
  bool is_wanted() const;
  /// Our copy may have been replaced if we have followed anybody else since the pairing began.
  bool has_same_source() const { return state_.follower() && state_.follower()->replication_id() == source_; }
  /// Returns kNoBroker if the next holder is unfit.
  BrokerId choose_keeper();

  ReplicaStorage& storage_;
  const ReplicaState& state_;
  HolderSelector& selector_;
  std::optional<Replicator> replicator_;
  replication::ReplicationId source_ = 0;
  Instant next_invite_;
};

}  // namespace weir
