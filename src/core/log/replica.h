#pragma once

#include <optional>

#include "core/log/log_mover.h"
#include "core/log/passive_role.h"
#include "core/log/placement/recovery.h"
#include "core/log/primary.h"
#include "core/log/receipts.h"
#include "core/log/third_copy.h"

namespace weir {

/// This broker's share in one replicated log, as its primary, its backup, a learner or a former holder. Logs owns one
/// for each log that involves this broker, passes it messages, and calls work() in every turn. Its states and their
/// transitions are in replica_state.h. It adopts placements itself, and leaves all other work to its parts.
///
/// Safety rests on two rules, and on no timeout:
/// - An entry commits only when every broker that could be the backup holds it, by default on its disk.
/// - A placement is proposed only by a *trusted* broker, one known to hold every committed entry, and it names a
///   partner that is in sync and has flushed all that was acknowledged. Trust is kept only in memory, so a process is
///   never trusted when it starts.
class Replica {
 public:
  /// `found` is the copy that was on the disk, if any. `on_leading` is called when this broker starts or stops leading.
  Replica(LogServices& services, LogId id, std::unique_ptr<LocalLog> found, std::unique_ptr<StateMachine> state_machine,
          std::function<void(bool)> on_leading);

  LogId id() const { return storage_.id(); }
  LocalLog& local_log() const { return storage_.local_log(); }
  StateMachine& state_machine() const { return storage_.state_machine(); }
  const Placement& placement() const { return placement_; }
  const replica_state::Any& state() const { return state_.present(); }
  bool is_leading() const { return state_.is_leading(); }
  bool is_trusted() const { return state_.is_trusted(); }

  // ---- For the primary's roles ----

  /// False unless we lead, and also while the log is being handed over.
  bool can_append() const { return is_leading() && !state_.leading().handover; }
  /// Whether so much is unsaved, or queued for a learner, that writers should be held back.
  bool is_congested() const {
    return is_leading() && (state_.leading().commits.is_congested() ||
                            (change_.has_learner() && change_.learners_replicator()->is_falling_behind()));
  }
  /// Whether more entries could overrun a holder's reserve before we hear that it is full. `waiting_bytes` of them have
  /// yet to be appended.
  bool could_overrun_reserve(std::uint64_t waiting_bytes) const;
  /// Whether we have had no backup for so long that clients should try another broker. It is true if we do not lead.
  bool is_stuck_without_backup() const;
  /// What the holder with less room may still write before it is nearly full.
  std::uint64_t spare_bytes() const;
  /// Journal::capacity() of the holder that has less.
  std::uint64_t disk_capacity() const;
  bool is_disk_nearly_full() const { return state_.is_disk_nearly_full(); }
  /// Whether a holder has no room even for refusals.
  bool is_disk_exhausted() const;
  /// How far the log's two holders need it trimmed.
  Shortage shortage() const;
  /// What the backup has to spare, if that is too little for the log's history and no other broker is taking its place.
  std::optional<std::uint64_t> room_of_stuck_backup() const;
  /// The time of day by the slower of the two holders' clocks, or nothing while the backup's is not known.
  std::optional<Duration> earliest_time_of_day() const;
  /// For a stream, a count of the recoveries and rebuilds of etcd in which a publisher's record could have been lost.
  /// A publisher can have come from another stream only if that has lost its record, and etcd its binding.
  std::uint64_t record_resets() const {
    const std::uint64_t resets = placements_.stream_resets();
    return context_.names_listed_in == 0 || resets == 0 ? placement_.reset_count : context_.names_listed_in + resets;
  }
  /// The latest Placement::reset_revision among the resets that record_resets() counts.
  Directory::Revision latest_record_reset() const {
    return context_.names_listed_in == 0 ? placement_.reset_revision : placements_.highest_reset_revision();
  }
  /// See Placement::recovered_in.
  Epoch recovered_in(LogId log) const { return placements_.of(log).recovered_in; }
  /// For a stream, what the IDs of a publisher's next process must exceed.
  std::uint64_t least_unused_id() const;
  /// Calls `saved` once the entry may be acknowledged, unless we stop leading first.
  void append(Bytes body, std::function<void()> saved = {}) { primary_.append(body, std::move(saved)); }
  /// Only the primary may call this or confirmed().
  Offset committed() const { return state_.leading().commits.committed(); }
  /// What a client is given with its answers. It is valid until the next call.
  Bytes receipt() { return receipts_.issue({placement_.start.id, committed()}); }
  std::optional<LogPosition> read_receipt(Bytes receipt) const { return receipts_.read(receipt); }
  bool is_of_another_branch(Bytes receipt) const { return receipts_.is_of_another_branch(receipt); }
  /// Begins a round of asking the backup whether we still lead. When confirmed() has reached the number returned,
  /// committed() is beyond every entry that any primary acknowledged before this call.
  std::uint64_t confirm() { return state_.confirm(); }
  std::uint64_t confirmed() const { return state_.leading().commits.confirmed(); }
  void trim(Offset offset) { local_log().trim(std::min(offset, local_log().saved())); }
  /// Asks the backup to trim that far, and trims this copy as far as the backup has. Call it again until that is done.
  void trim_backup_first(Offset offset);
  Offset trimmed_by_backup() const;

  // ---- For the broker ----

  template <class Message>
  void receive(Link from, const Message& message) {
    if constexpr (requires { message.placement; }) learn_placement(message.placement);
    on(from, message);
  }
  void work();
  void note_predecessors_fenced() {
    if (state_.is_leading()) state_.leading().are_predecessors_fenced = true;
  }
  MarkKeepers& mark_keepers() { return keepers_; }
  void recover(RecoveryOrder order) { recovery_.recover(std::move(order)); }
  std::string flaw_in_copy() const { return copy_.flaw_in_copy(); }
  replication::CopyState copy_state() const { return copy_.copy_state(); }
  bool is_fetching_history() const { return copy_.is_fetching_history(); }
  /// Whether this copy was read from the disk after both holders had stopped, in a cluster whose etcd has been rebuilt.
  /// The rebuild may have gone without it, so no name may be opened until the BindingAudit has cleared the doubt.
  bool are_names_in_doubt() const { return state_.are_names_in_doubt; }
  void clear_doubt_about_names() { state_.are_names_in_doubt = false; }
  /// Whether this broker has nothing more to do with the log.
  bool is_finished() const;

  /// What `weir status` shows. A copy is `settled` when its log has two complete copies and no change is under way.
  struct Status {
    std::string_view role, state;
    BrokerId partner;
    bool complete, settled;
    bool has_complete_backup = false;  ///< It leads with one, although the log may be on its way to other holders.
  };
  Status status() const;
  /// The broker that we are preparing to become a holder, if any.
  BrokerId learner() const { return change_.learner(); }
  /// Whether we are the backup, and ought to lead.
  bool expects_handover() const {
    return state_.follower() && state_.follower()->intent() != replication::Intent::none;
  }
  /// If we lead, and a copy ought to move but no broker that we can reach has room for it, returns the bytes that it
  /// needs.
  std::optional<std::uint64_t> bytes_of_blocked_move() { return mover_.bytes_of_blocked_move(); }

  // ---- For the health check ----

  /// A test of whether the log makes progress. The primary has reached the goal once everything that it held when the
  /// goal was set is saved, and its backup has answered a later probe.
  struct Goal {
    Epoch epoch;
    Offset head;
    std::uint64_t round;
  };
  Goal set_goal();
  bool has_reached(const Goal& goal) const;
  /// Says why the goal has not been reached, in words that complete the sentence "writes are waiting for...".
  std::string obstacle_to(const Goal& goal) const;

 private:
  void learn_placement(const Placement& placement);
  void adopt_placement(const Placement& next);
  void step_back(bool trusted);
  Replicator* replicator(Link link, replication::ReplicationId replication_id);
  void check_invariants() const;

  void on(Link from, const replication::Accept& accept);
  void on(Link from, const replication::Progress& progress);
  void on(Link from, const replication::SnapshotAck& ack);
  void on(Link from, const replication::Unpair& unpair);
  void on(Link from, const replication::CopyReport& report);
  void on(Link from, const replication::DiscardCopy& discard) { comparison_.on(from, discard); }
  void on(Link from, const replication::PlacementUpdate& update);
  void on(Link from, const replication::Fetch& fetch) { backfill_.on(from, fetch); }
  void on(Link from, const replication::Fetched& fetched) { backfill_.on(from, fetched); }
  void on(Link from, const replication::Append& append);
  /// All other messages are from a source to its follower.
  template <class Message>
  void on(Link from, const Message& message) {
    passive_.on(from, message);
  }

  Context& context_;
  Peers& peers_;
  Placements& placements_;
  const Placement& latest_known_;  ///< What `placements_` knows of this log. It is adopted in the next turn.
  ReplicaStorage storage_;
  Backfill backfill_{storage_};
  const std::function<void(bool)> on_leading_;

  ReplicaState state_{storage_};
  Placement& placement_ = state_.placement;
  HolderSelector selector_{storage_, placement_};
  MovePlanner planner_{storage_, placement_, selector_};
  MarkKeepers keepers_{storage_, placement_, selector_};
  OwnCopy copy_{storage_, state_, backfill_, keepers_};
  PlacementChange change_{storage_, state_, selector_, planner_, copy_};
  Primary primary_{storage_, state_, backfill_, selector_, change_};
  LogMover mover_{storage_, state_, selector_, planner_, change_, primary_};
  Recovery recovery_{storage_, state_, backfill_, copy_, change_};
  CopyComparison comparison_{storage_, state_, backfill_, copy_, recovery_};
  PassiveRole passive_{storage_, state_, backfill_, selector_, planner_, copy_, change_, recovery_, comparison_};
  Receipts receipts_{context_, id()};
  ThirdCopy third_copy_{storage_, state_, selector_};
};

}  // namespace weir
