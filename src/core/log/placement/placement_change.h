#pragma once

#include "core/log/placement/holder_selector.h"
#include "core/log/placement/move_planner.h"
#include "core/log/placement/own_copy.h"
#include "core/log/replication/learner_watch.h"
#include "core/log/replication/replica_state.h"

namespace weir {

/// Changes a log's holders. The steps are the same after a backup or a primary dies, after both restart, for a new log
/// and for a planned move: add a learner, wait until it is in sync, and propose the pair to the directory. A Replica
/// owns it, and makes a change only while it is Founding, TakingOver or Leading.
class PlacementChange {
 public:
  PlacementChange(ReplicaStorage& storage, ReplicaState& state, HolderSelector& selector, MovePlanner& planner,
                  const OwnCopy& copy);

  bool has_learner() const { return learner_.has_value(); }
  /// The broker that we are preparing to become a holder, if any.
  BrokerId learner() const { return learner_ ? learner_->replicator->link().peer : kNoBroker; }
  Replicator* learners_replicator() const { return learner_ ? learner_->replicator.get() : nullptr; }
  /// Whether commits must wait for the learner too.
  bool does_learner_count() const { return learner_ && learner_->counts; }
  void add_learner(BrokerId candidate) { add_learner(peers_.reach(candidate)); }
  /// Does nothing if there is no link, or we may not pair with that broker.
  void add_learner(Link link);
  void add_replacement_as_learner();
  void make_backup_a_learner();
  /// This also ends any attempt to leave a slow disk.
  void drop_learner();
  /// Gives the pairing away, since the learner has become the backup.
  std::unique_ptr<Replicator> release_learner();
  Instant next_invite() const { return next_invite_; }
  void invite_nobody_until(Instant time) { next_invite_ = time; }
  /// Replaces a learner that will not do.
  void watch_learner();
  /// Whether the directory has recently answered a read. We propose only if it has, because a proposal cannot be
  /// withdrawn and restricts what we may do until it is decided.
  bool directory_is_answering();
  bool may_evacuate_to(const Replicator& successor);
  void advance_learner();
  void propose(BrokerId primary, const Replicator& partner);
  void send_proposal();
  /// Invites a proposed learner again if its pairing has ended, because nothing commits without it and the directory
  /// may be unreachable for a long time. This is safe only with the same process, which would decline if it had acted
  /// on the proposal. A restarted one would not remember.
  void keep_proposed_learner();
  /// Null unless a placement of ours is undecided.
  const Placement* proposal() const { return proposal_ ? &proposal_->placement : nullptr; }
  bool has_proposed(const Placement& next) const;
  /// Call it once the directory has any later placement.
  void forget_proposal() { proposal_.reset(); }

 private:
  /// A broker that we are bringing up to date, so that we can propose it as the backup. If we have no room for the
  /// log's history, it is our *transferee*, and we propose it as the primary.
  struct Learner {
    std::unique_ptr<Replicator> replicator;
    bool counts = false;      ///< Commits wait for it too, since it is about to be proposed.
    std::uint64_t round = 0;  ///< The probe that it must answer before it may replace a working backup.
  };
  /// A placement that has been sent to the directory, and so may be in force already.
  struct Proposal {
    Placement placement;
    std::uint64_t partners_incarnation;  ///< Identifies the process that was in sync when we proposed it.
    Epoch first_epoch;                   ///< A rebuild of etcd raises the epoch, but an earlier attempt may have won.
  };

  LogStart next_start(const Placement& next) const;
  bool is_starting_from_disks() const;
  bool read_takeovers();
  void watch_transferee();
  void replace_slow_learner();
  void replace_stalled_learner();
  bool is_learner_leaving();

  ReplicaState& state_;
  HolderSelector& selector_;
  MovePlanner& planner_;
  const OwnCopy& copy_;
  const Placement& placement_;
  ReplicaStorage& storage_;
  LocalLog& local_log_;
  Context& context_;
  Peers& peers_;
  Placements& placements_;

  std::optional<Learner> learner_;
  LearnerWatch learner_watch_;
  std::optional<Proposal> proposal_;
  Instant next_invite_;       ///< After a pairing has failed, we invite nobody until then.
  Instant learner_added_at_;  ///< When the first learner since `changed_at` was invited.
};

}  // namespace weir
