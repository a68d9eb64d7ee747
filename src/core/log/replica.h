#pragma once

#include <optional>

#include "base/check.h"
#include "core/log/backfill.h"
#include "core/log/move_planner.h"
#include "core/log/replica_state.h"
#include "core/log/source_lock.h"
#include "weir/error.h"

namespace weir {

/// So many of a new log's first choices of holder take it up, and may found it.
inline constexpr std::size_t kPossibleFounders = 3;

/// This broker's part in one replicated log, whichever part that is just now.
///
/// Safety rests on two rules, and on no timeout:
/// - An entry commits only when every broker that could be the backup holds it, and it is on a disk.
/// - A placement is proposed only by a *trusted* broker, one known to hold every committed entry, and it names a
///   partner that is already in step. Trust lives in memory, so a restarted process has none, whatever its disk says.
class Replica {
 public:
  /// `found` is what the disk held, if anything. `on_leading` hears when this broker starts and stops leading.
  Replica(Host& host, LogId id, std::unique_ptr<LocalLog> found, std::unique_ptr<StateMachine> machine,
          std::function<void(bool)> on_leading);

  LogId id() const { return copy_.id(); }
  LocalLog& local_log() const { return copy_.local_log(); }
  StateMachine& machine() const { return copy_.machine(); }
  const Placement& placement() const { return placement_; }
  const replica_state::Any& state() const { return state_; }
  bool is_leading() const { return is<Leading>(); }
  bool is_trusted() const;

  // ---- For the primary's roles ----

  /// False while the log is being handed over.
  bool can_append() const { return is_leading() && !leading().handover; }
  /// Whether so much is unsaved that writers should be held back.
  bool is_congested() const { return is_leading() && leading().commits.is_congested(); }
  /// Whether we have been without a partner for so long that clients are better off asking elsewhere.
  bool is_stranded() const;
  bool is_disk_nearly_full() const;
  /// How far the log's two holders need it trimmed.
  Shortage shortage() const;
  /// Calls `saved` once the entry may be acknowledged, unless we stop leading first.
  void append(Bytes body, std::function<void()> saved = {});
  Offset committed() const { return leading().commits.committed(); }
  /// Begins a round of asking the backup whether we still lead. When confirmed() has reached the number returned,
  /// committed() is beyond every entry that any primary acknowledged before this call.
  std::uint64_t confirm() { return ++round_; }
  std::uint64_t confirmed() const { return leading().commits.confirmed(); }
  void trim(Offset offset) { local_log().trim(std::min(offset, local_log().saved())); }

  // ---- For the broker ----

  template <class Message>
  void receive(Link from, const Message& message) {
    if constexpr (requires { message.placement; }) hear(message.placement);
    on(from, message);
  }
  void work();
  /// Takes an operator's word that the other copy is gone for good, and leads with this one, or with none if `empty`.
  Error force(bool empty);
  /// Whether this broker has nothing more to do with the log.
  bool is_finished() const;

  struct Standing {
    std::string_view role, state;
    BrokerId partner;
    bool complete, settled;
  };
  Standing standing() const;
  /// The broker that we are preparing to become a holder, if any.
  BrokerId learner() const { return learner_ ? learner_->replicator->link().peer : kNoBroker; }
  /// As the primary: the bytes that a copy needs, if one ought to move and no broker that we can reach has so many.
  std::optional<std::uint64_t> room_that_nobody_has();

  // ---- For the health check ----

  /// A primary has reached it once all that it held then is saved, and its backup has answered it since.
  struct Goal {
    Epoch epoch;
    Offset head;
    std::uint64_t round;
  };
  Goal set_goal();
  bool has_reached(const Goal& goal) const;
  /// Ends the sentence "writes are waiting for...".
  std::string obstacle_to(const Goal& goal) const;

 private:
  using Founding = replica_state::Founding;
  using Waiting = replica_state::Waiting;
  using TakingOver = replica_state::TakingOver;
  using Following = replica_state::Following;
  using Leading = replica_state::Leading;
  using Cause = replica_state::Cause;

  /// A broker that we are bringing up to date, so that we can propose it as the backup.
  struct Learner {
    std::unique_ptr<Replicator> replicator;
    bool counts = false;      ///< Commits wait for it too, since it is about to be proposed.
    std::uint64_t round = 0;  ///< The probe that it must answer before it may replace a working backup.
  };
  /// A placement that has been sent to the directory, and so may be in force already.
  struct Proposal {
    Placement placement;
    std::uint64_t partners_incarnation;  ///< Identifies the process that was in step when we proposed it.
  };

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
  std::optional<std::uint32_t> forced_era() const;
  void check_invariants() const;

  // Changes of placement (replica.cpp).
  void hear(const Placement& placement);
  void adopt(const Placement& next);
  void step_back(bool trusted);
  void enlist(BrokerId candidate) { enlist(peers_.reach(candidate)); }
  void enlist(Link link);
  void enlist_stand_in();
  void dismiss_learner();
  bool is_learner_leaving();
  void replace_slow_learner();
  void advance_learner();
  void propose(BrokerId primary, const Replicator& partner);
  bool directory_is_answering();
  Replicator* replicator(Link link, replication::ReplicationId replication_id);
  void notice(std::string_view what, std::string_view detail = {}) const;

  // While Leading (replica_primary.cpp).
  void start_epoch(std::unique_ptr<Replicator> backup, bool backup_was_complete);
  void lead();
  void keep_backup();
  void keep_proposed_learner();
  void commit();
  void rebalance();
  void hand_over();
  void leave_slow_disk();
  void begin_evacuation();
  bool may_evacuate_to(const Replicator& successor);

  // In the other states (replica_standby.cpp).
  void stand_by();
  void on_source_lost();
  void follow(Following& following);
  void take_over(const TakingOver& taking_over);
  void found_log();
  void offer(Waiting& waiting);
  bool follows_another_than(BrokerId source) const;
  bool may_accept(Link from, const replication::Invite& invite) const;

  void on(Link from, const replication::Invite& invite);
  void on(Link from, const replication::Accept& accept);
  void on(Link from, const replication::Begin& begin);
  void on(Link from, const replication::Progress& progress);
  void on(Link from, const replication::SnapshotAck& ack);
  void on(Link from, const replication::Part& part);
  void on(Link from, const replication::Offer& offer);
  void on(Link from, const replication::Release& release);
  void on(Link from, const replication::News& news);
  void on(Link from, const replication::Fetch& fetch) { backfill_.on(from, fetch); }
  void on(Link from, const replication::Fetched& fetched) { backfill_.on(from, fetched); }
  /// What only a source sends.
  template <class Message>
  void on(Link from, const Message& message) {
    if (follower() && follower()->is(from, message.replication_id)) return follower()->on(message);
    peers_.send(from, replication::Part{id(), message.replication_id, placement_});
  }

  Context& context_;
  Peers& peers_;
  Placements& placements_;
  const Placement& latest_known_;  ///< What `placements_` knows of this log. It is adopted in the next turn.
  Copy copy_;
  Backfill backfill_{copy_};
  const std::function<void(bool)> on_leading_;

  Placement placement_;
  bool is_party_ = false;  ///< This process, and not an earlier one on this broker, entered into the placement.
  Instant since_;          ///< When the placement, or our pairing under it, last changed.
  HolderSelector selector_{copy_, placement_};
  MovePlanner planner_{copy_, placement_, selector_};
  replica_state::Any state_;

  // A change of placement that we are making. Only Founding, TakingOver and Leading make one.
  std::optional<Learner> learner_;
  std::optional<Proposal> proposal_;
  Instant next_invite_, enlisted_at_;
  std::uint64_t round_ =
      0;  ///< The latest round of probes. It never restarts, so no old answer can pass for a new one.

  // What we remember of the sources that we have followed.
  SourceLock source_lock_;
  /// By source, the pairing that it may have proposed. It may die just afterwards, and the other holder learner us
  /// before we hear. They are void once our copy has lacked a committed entry.
  std::map<BrokerId, replication::ReplicationId> proposal_tokens_;
};

}  // namespace weir
