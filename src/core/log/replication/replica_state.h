#pragma once

// The states of a Replica, and the data that exists only in each.
//
// A broker is *trusted* while it is known to hold every committed entry of the log. Founding and Waiting are not
// trusted, TakingOver and Leading are, and Following may be either. A replica starts in Founding, and changes state
// only for these causes:
//
//   Cause            From                           To
//   new_placement    any                            Leading, if we are trusted in it and it makes us the primary
//                                                   TakingOver, if we are trusted in it and it makes us the backup
//                                                   Waiting, if we are not trusted in it, as under a new order
//                                                   Founding, if it records an order and has no holders
//                    (Following goes on unchanged if we are trusted in it and its primary is our source.)
//   invited          any but Leading                Following
//   source_lost      Following                      TakingOver, if we are trusted
//                                                   Waiting, if not, or Founding if we know of no placement
//   best_copy        Waiting                        TakingOver, when both holders restarted and our copy is the better
//   forced           Founding, Waiting              TakingOver, once the placement records an operator's order to us

#include <map>
#include <memory>
#include <optional>
#include <variant>

#include "base/check.h"
#include "core/log/replication/commit_tracker.h"
#include "core/log/replication/follower.h"
#include "core/log/replication/replicator.h"

namespace weir::replica_state {

/// We know of no placement. Once the directory has said that there is none, we may found the log.
struct Founding {};

/// We are not trusted and nobody replicates to us: we have restarted, or have been replaced. We report what our disk
/// holds until we are invited, are told to discard the copy, or find that it is the better of the two.
struct Waiting {
  Instant next_report;
};

/// We are trusted, but neither lead nor follow. Unless the partner invites us soon, we find a learner and propose to
/// lead. A primary that has just handed over waits here for the new primary's invitation. If we have no room for the
/// log's history, we propose that the learner leads instead.
struct TakingOver {
  bool partner_restarted = false;  ///< The partner has said so, and will therefore not invite us.
  /// Set if we are trusted only on an operator's order. It is the `reset_count` of the placement that we will propose.
  std::optional<std::uint32_t> forced_reset_count;
  LogStart::Loss loss = LogStart::Loss::none;  ///< What the log goes on without, though it keeps the state.
  bool has_lost_names = false;  ///< That may include sessions of which the directory has no record either.
};

/// A source replicates to us, as its backup or as its learner.
struct Following {
  Following(ReplicaStorage& storage, Link link, const replication::Invite& invite, bool is_same_process,
            bool has_third_copy, bool is_trusted)
      : follower(storage, link, invite, is_same_process, has_third_copy), is_trusted(is_trusted) {}

  Follower follower;
  bool is_trusted;
};

/// We are the primary.
struct Leading {
  /// Appends are refused, so that the backup can catch up and be proposed as the primary.
  struct Handover {
    Instant resume_at;  ///< Once it has been proposed: when we stop waiting for the directory, and append again.
  };
  /// The attempt to move our own role, or our backup's, off a slow disk.
  struct Evacuation {
    BrokerId from, to;
    Offset test_entry;  ///< Appended when the attempt began. `to` shows that its disk works by flushing it.
    Instant began;
  };
  /// A broker that is not a holder has reported a copy, and waits to be told that it may discard it.
  struct SpareCopy {
    Link link;
    std::uint64_t question;
    std::uint64_t round;  ///< The probe that the backup must answer first.
  };

  explicit Leading(ReplicaStorage& storage) : commits(storage) {}

  CommitTracker commits;               ///< Only this lasts from one epoch to the next.
  std::unique_ptr<Replicator> backup;  ///< Null while we have no pairing with the placement's backup.
  Instant backup_changed_at;           ///< When the epoch began, or the pairing with the backup last ended.
  bool backup_was_complete = false;    ///< The backup has had the log's whole history at some time in this epoch.
  bool backup_restarted = false;       ///< Another process has answered in its place, and counts as a learner.
  Instant declined_since = kNever;     ///< Since when the backup has been linked, and has accepted no invitation.
  std::optional<Handover> handover;
  std::optional<Evacuation> evacuation;
  std::map<BrokerId, SpareCopy> spare_copies;
  bool are_predecessors_fenced = false;  ///< See TakeoverFencing.
};

using Any = std::variant<Founding, Waiting, TakingOver, Following, Leading>;

enum class Cause { new_placement, invited, source_lost, best_copy, forced };

template <class... States>
bool is_one_of(const Any& state) {
  return (std::holds_alternative<States>(state) || ...);
}

/// Whether the table above has that transition.
template <class To>
bool may_enter(const Any& from, Cause cause) {
  constexpr bool to_taking_over = std::is_same_v<To, TakingOver>, to_waiting = std::is_same_v<To, Waiting>;
  switch (cause) {
    case Cause::new_placement:
      return !std::is_same_v<To, Following>;
    case Cause::invited:
      return !is_one_of<Leading>(from) && std::is_same_v<To, Following>;
    case Cause::source_lost:
      return is_one_of<Following>(from) && (to_taking_over || to_waiting || std::is_same_v<To, Founding>);
    case Cause::best_copy:
      return is_one_of<Waiting>(from) && to_taking_over;
    case Cause::forced:
      return is_one_of<Founding, Waiting>(from) && to_taking_over;
  }
  return false;
}

}  // namespace weir::replica_state

namespace weir {

/// The founder of a log appends this before the log has a placement.
inline constexpr Offset kFirstEntry = offset_at(0, 1);

/// Where a Replica stands: its state, and the placement under which it is in that state. The Replica owns it, and all
/// its parts share it. Only the Replica changes the placement.
class ReplicaState {
 public:
  explicit ReplicaState(ReplicaStorage& storage)
      : changed_at(storage.services().context.clock.now), storage_(storage), context_(storage.services().context) {}

  const replica_state::Any& present() const { return present_; }
  /// Null unless we are in that state.
  template <class State>
  State* get_if() {
    return std::get_if<State>(&present_);
  }
  template <class State>
  bool is() const {
    return std::holds_alternative<State>(present_);
  }
  /// This is the only way in which the state changes. References into the old state are no longer good afterwards.
  template <class State, class... Arguments>
  State& enter(replica_state::Cause cause, Arguments&&... arguments) {
    WEIR_CHECK(replica_state::may_enter<State>(present_, cause));
    return present_.emplace<State>(std::forward<Arguments>(arguments)...);
  }

  bool is_leading() const { return is<replica_state::Leading>(); }
  bool is_trusted() const;
  replica_state::Leading& leading() {
    WEIR_CHECK(is_leading());
    return std::get<replica_state::Leading>(present_);
  }
  const replica_state::Leading& leading() const {
    WEIR_CHECK(is_leading());
    return std::get<replica_state::Leading>(present_);
  }
  /// Null unless we lead and are paired with the backup.
  Replicator* backup() const { return is_leading() ? leading().backup.get() : nullptr; }
  /// Null unless we are Following.
  Follower* follower() {
    return is<replica_state::Following>() ? &std::get<replica_state::Following>(present_).follower : nullptr;
  }
  const Follower* follower() const {
    return is<replica_state::Following>() ? &std::get<replica_state::Following>(present_).follower : nullptr;
  }
  bool is_evacuating() const { return is_leading() && leading().evacuation; }
  std::optional<std::uint32_t> forced_reset_count() const;
  bool is_passing_log_on() const;
  /// Whether ours is, or the backup's.
  bool is_disk_nearly_full() const;
  /// Begins a round of probes, and returns its number.
  std::uint64_t confirm() { return ++round; }
  void notice(std::string_view what, std::string_view detail = {}) const;

  Placement placement;
  bool is_same_process = false;  ///< The placement was made for this process, and not for an earlier one here.
  Instant changed_at;            ///< When the placement, or our pairing under it, last changed.
  bool are_names_in_doubt = false;
  /// The latest round of probes. It never restarts, so no old answer can pass for a new one.
  std::uint64_t round = 0;
  /// For each source that has brought us into sync, the token that a placement proposed by it would carry. Such a
  /// placement makes us trusted. There may be several, because a source may die just after proposing, and the other
  /// holder may invite us before we hear the outcome. All are dropped if our copy may lack a committed entry.
  std::map<BrokerId, replication::ReplicationId> proposal_tokens;

 private:
  ReplicaStorage& storage_;
  Context& context_;
  replica_state::Any present_;
};

}  // namespace weir
