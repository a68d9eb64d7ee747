#pragma once

#include <list>
#include <optional>

#include "base/check.h"
#include "core/log/backfill.h"
#include "core/log/copy_inquiry.h"
#include "core/log/learner_watch.h"
#include "core/log/move_planner.h"
#include "core/log/recovery_order.h"
#include "core/log/replica_state.h"
#include "core/log/salvage.h"
#include "core/log/saved_marks.h"
#include "core/log/source_lock.h"
#include "weir/error.h"

namespace weir {

/// This many brokers at the top of a new log's list of holders create a Replica for it, and may found it.
inline constexpr std::size_t kPossibleFounders = 3;

/// This broker's share in one replicated log, as its primary, its backup, a learner or a former holder. Logs owns one
/// for each log that involves this broker, passes it messages, and calls work() in every turn. Its states and their
/// transitions are in replica_state.h.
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
  const replica_state::Any& state() const { return state_; }
  bool is_leading() const { return is<Leading>(); }
  bool is_trusted() const;
  /// Whether the placement was made by an operator's order, which says that the holders out of reach are gone.
  bool was_forced() const { return was_forced_; }

  // ---- For the primary's roles ----

  /// False unless we lead, and also while the log is being handed over.
  bool can_append() const { return is_leading() && !leading().handover; }
  /// Whether so much is unsaved, or queued for a learner, that writers should be held back.
  bool is_congested() const {
    return is_leading() &&
           (leading().commits.is_congested() || (learner_ && learner_->replicator->is_falling_behind()));
  }
  /// Whether more entries could overrun a holder's reserve before we hear that it is full. `waiting_bytes` of them have
  /// yet to be appended.
  bool could_overrun_reserve(std::uint64_t waiting_bytes) const;
  /// Whether we have had no backup for so long that clients should try another broker. It is true if we do not lead.
  bool is_stuck_without_backup() const;
  /// What the holder with less room may still write before it is nearly full.
  std::uint64_t spare_bytes() const;
  bool is_disk_nearly_full() const;
  /// Whether a holder has no room even for refusals.
  bool is_disk_exhausted() const;
  /// How far the log's two holders need it trimmed.
  Shortage shortage() const;
  /// For a stream, a count of the recoveries and rebuilds of etcd in which a publisher's record could have been lost.
  /// Until etcd is first rebuilt, no publisher can have come from another stream.
  std::uint64_t upsets() const {
    return context_.names_listed_in == 0 ? placement_.reset_count
                                         : context_.names_listed_in + placements_.stream_resets();
  }
  /// For a stream, what the IDs of a publisher's next process must exceed, if its record was made after so many upsets.
  std::uint64_t least_unused_id(std::uint64_t upsets) const;
  /// Calls `saved` once the entry may be acknowledged, unless we stop leading first.
  void append(Bytes body, std::function<void()> saved = {});
  /// Only the primary may call this or confirmed().
  Offset committed() const { return leading().commits.committed(); }
  /// Begins a round of asking the backup whether we still lead. When confirmed() has reached the number returned,
  /// committed() is beyond every entry that any primary acknowledged before this call.
  std::uint64_t confirm() { return ++round_; }
  std::uint64_t confirmed() const { return leading().commits.confirmed(); }
  void trim(Offset offset) { local_log().trim(std::min(offset, local_log().saved())); }

  // ---- For the broker ----

  template <class Message>
  void receive(Link from, const Message& message) {
    if constexpr (requires { message.placement; }) learn_placement(message.placement);
    on(from, message);
  }
  void work();
  /// Compares the copies on all brokers in reach, refuses the order if it would give up a better copy than it keeps,
  /// records it in the placement, and only then starts a takeover. Entries of a stream's history that are damaged here,
  /// and that nobody else has, are given up. That is all that happens if we lead already. If a stream's state is lost,
  /// the events that are left on any broker in reach are kept all the same (salvage.h).
  void recover(RecoveryOrder order);
  /// Says why the log cannot be forced to go on from this broker's copy. It is empty if it can.
  std::string flaw_in_copy() const;
  /// What this copy has of the log, for those who compare copies.
  replication::CopyState copy_state() const;
  /// Whether we hold the log, and lack entries that a broker in reach may yet supply.
  bool is_fetching_history() const;
  /// Whether this copy was read from the disk after both holders had stopped, in a cluster whose etcd has been rebuilt.
  /// The rebuild may have gone without it, so no name may be opened until the BindingAudit has cleared the doubt.
  bool are_names_in_doubt() const { return are_names_in_doubt_; }
  void clear_doubt_about_names() { are_names_in_doubt_ = false; }
  /// Whether this broker has nothing more to do with the log.
  bool is_finished() const;

  /// What `weir status` shows. A copy is `settled` when its log has two complete copies and no change is under way.
  struct Status {
    std::string_view role, state;
    BrokerId partner;
    bool complete, settled;
  };
  Status status() const;
  /// The broker that we are preparing to become a holder, if any.
  BrokerId learner() const { return learner_ ? learner_->replicator->link().peer : kNoBroker; }
  /// If we lead, and a copy ought to move but no broker that we can reach has room for it, returns the bytes that it
  /// needs.
  std::optional<std::uint64_t> bytes_of_blocked_move();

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
  using Founding = replica_state::Founding;
  using Waiting = replica_state::Waiting;
  using TakingOver = replica_state::TakingOver;
  using Following = replica_state::Following;
  using Leading = replica_state::Leading;
  using Cause = replica_state::Cause;

  /// A broker that we are bringing up to date, so that we can propose it as the backup. If we have no room for the
  /// log's history, it is our *heir*, and we propose it as the primary.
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
  struct UnrecordedOrder {
    RecoveryOrder order;
    CopyInquiry copies;
    Instant give_up_at;
    std::optional<RecoveryRecord> record = {};  ///< Set once that may have been sent to the directory.
    Error objection = {};                       ///< One that arose meanwhile, so that the record must be cancelled.
  };
  static constexpr Offset kFirstEntry = offset_at(0, 1);

  template <class State>
  bool is() const {
    return std::holds_alternative<State>(state_);
  }
  /// This is the only way in which the state changes. References into the old state are no longer good afterwards.
  template <class State, class... Arguments>
  State& enter(Cause cause, Arguments&&... arguments) {
    WEIR_CHECK(replica_state::may_enter<State>(state_, cause));
    return state_.emplace<State>(std::forward<Arguments>(arguments)...);
  }
  Leading& leading() {
    WEIR_CHECK(is_leading());
    return std::get<Leading>(state_);
  }
  const Leading& leading() const {
    WEIR_CHECK(is_leading());
    return std::get<Leading>(state_);
  }
  /// Null unless we lead and are paired with the backup.
  Replicator* backup() const { return is_leading() ? leading().backup.get() : nullptr; }
  Replicator* learners_replicator() const { return learner_ ? learner_->replicator.get() : nullptr; }
  /// Null unless we are Following.
  Follower* follower() { return is<Following>() ? &std::get<Following>(state_).follower : nullptr; }
  const Follower* follower() const { return is<Following>() ? &std::get<Following>(state_).follower : nullptr; }
  bool is_evacuating() const { return is_leading() && leading().evacuation; }
  std::optional<std::uint32_t> forced_reset_count() const;
  bool has_history() const;
  /// The newest entry that is known, or must be feared, to have been acknowledged.
  Offset last_needed() const;
  Offset saved_mark() const { return mark_reader_.under(placement_).value_or(0); }
  bool is_last_entry_spoiled_on_both(const replication::CopyReport& theirs) const;
  void check_invariants() const;

  // Changes of placement (replica.cpp).
  void learn_placement(const Placement& placement);
  void adopt_placement(const Placement& next);
  void step_back(bool trusted);
  void add_learner(BrokerId candidate) { add_learner(peers_.reach(candidate)); }
  void add_learner(Link link);
  void add_replacement_as_learner();
  void drop_learner();
  bool is_learner_leaving();
  void replace_slow_learner();
  void replace_stalled_learner();
  void advance_learner();
  void propose(BrokerId primary, const Replicator& partner);
  void send_proposal();
  bool directory_is_answering();
  Replicator* replicator(Link link, replication::ReplicationId replication_id);
  void notice(std::string_view what, std::string_view detail = {}) const;

  // While Leading (replica_primary.cpp).
  void start_epoch(std::unique_ptr<Replicator> backup, bool backup_was_complete);
  void lead();
  void keep_backup();
  bool is_replacing_declining_backup(Link backup);
  void keep_proposed_learner();
  void commit();
  void note_spare_copy(Link from, std::uint64_t question);
  void release_spare_copies();
  void rebalance();
  void replace_backup_without_room();
  void hand_over();
  void leave_slow_disk();
  void begin_evacuation();
  bool may_evacuate_to(const Replicator& successor);

  // In the other states (replica_standby.cpp).
  void stand_by();
  void on_source_lost();
  void refuse_unlisted_names();
  void follow(Following& following);
  void take_over(const TakingOver& taking_over);
  bool is_passing_log_on() const;
  void watch_heir();
  void found_log();
  void report_copy(Waiting& waiting);
  void send_copy_report(Link link);
  /// Names the time for which we have had no source under this placement, so that a late answer can be recognised.
  std::uint64_t report_question() const { return static_cast<std::uint64_t>(changed_at_.time_since_epoch().count()); }
  bool may_fill_a_hole_from(BrokerId partner) const;
  bool follows_another_than(BrokerId source) const;
  bool may_accept(Link from, const replication::Invite& invite) const;

  // Operators' orders (replica_recovery.cpp).
  bool advance(UnrecordedOrder& waiting);
  std::map<BrokerId, replication::CopyState> all_copies(const CopyInquiry& inquiry) const;
  Error objection_to(UnrecordedOrder& waiting);
  bool is_stranded_learner() const;
  bool has_only_holes(const Salvage& salvage) const;
  RecoveryRecord record_of(const UnrecordedOrder& waiting) const;
  void record(const RecoveryRecord& recovery);
  Error carry_out(UnrecordedOrder& waiting);
  void skip_lost_entries();
  void attend_to_recorded_order();
  bool has_better_copy() const;
  bool has_unfinished_recovery() const;
  bool has_abandoned_recovery() const;
  void withdraw_abandoned_recovery();
  Offset end_before_recovery() const;

  void on(Link from, const replication::Invite& invite);
  void on(Link from, const replication::Accept& accept);
  void on(Link from, const replication::Begin& begin);
  void on(Link from, const replication::Progress& progress);
  void on(Link from, const replication::SnapshotAck& ack);
  void on(Link from, const replication::Unpair& unpair);
  void on(Link from, const replication::CopyReport& report);
  void on(Link from, const replication::DiscardCopy& discard);
  void on(Link from, const replication::PlacementUpdate& update);
  void on(Link from, const replication::Fetch& fetch) { backfill_.on(from, fetch); }
  void on(Link from, const replication::Fetched& fetched) { backfill_.on(from, fetched); }
  /// Handles the messages that a source sends to its follower: SnapshotPart, Append and Probe.
  template <class Message>
  void on(Link from, const Message& message) {
    if (!follower() || !follower()->is(from, message.replication_id))
      return peers_.send(from, replication::Unpair{id(), message.replication_id, placement_});
    if (!follower()->may_take(message)) return refuse_unlisted_names();
    follower()->on(message);
  }

  Context& context_;
  Peers& peers_;
  Placements& placements_;
  const Placement& latest_known_;  ///< What `placements_` knows of this log. It is adopted in the next turn.
  ReplicaStorage storage_;
  Backfill backfill_{storage_};
  MarkReader mark_reader_{context_, storage_.services().directory, id()};
  const std::function<void(bool)> on_leading_;

  Placement placement_;
  bool is_same_process_ = false;  ///< The placement was made for this process, and not for an earlier one here.
  bool was_forced_ = false;
  Instant changed_at_;  ///< When the placement, or our pairing under it, last changed.
  HolderSelector selector_{storage_, placement_};
  MovePlanner planner_{storage_, placement_, selector_};
  replica_state::Any state_;
  bool may_skip_lost_entries_ = false;  ///< An operator has said that the copies which are out of reach are gone.
  bool are_names_in_doubt_ = false;
  std::list<UnrecordedOrder> orders_;
  Instant next_resumption_;  ///< Of an order that an earlier process here did not finish.
  std::optional<Salvage> salvage_;

  // A change of placement that we are making. Only Founding, TakingOver and Leading make one.
  std::optional<Learner> learner_;
  LearnerWatch learner_watch_;
  std::optional<Proposal> proposal_;
  Instant next_invite_;       ///< After a pairing has failed, we invite nobody until then.
  Instant learner_added_at_;  ///< When the first learner since `changed_at_` was invited.
  /// The latest round of probes. It never restarts, so no old answer can pass for a new one.
  std::uint64_t round_ = 0;

  // What we remember of the sources that we have followed.
  SourceLock source_lock_;
  std::optional<std::uint64_t> refused_generation_;  ///< The `next_generation` of the last whose names we refused.
  Offset saved_by_partner_ = 0;                      ///< The most that a restarted partner has reported as saved.
  /// For each source that has brought us into sync, the token that a placement proposed by it would carry. Such a
  /// placement makes us trusted. There may be several, because a source may die just after proposing, and the other
  /// holder may invite us before we hear the outcome. All are dropped if our copy may lack a committed entry.
  std::map<BrokerId, replication::ReplicationId> proposal_tokens_;
};

}  // namespace weir
