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

#include "core/log/commit_tracker.h"
#include "core/log/follower.h"
#include "core/log/replicator.h"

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
};

/// A source replicates to us, as its backup or as its learner.
struct Following {
  Following(ReplicaStorage& storage, Link link, const replication::Invite& invite, bool is_same_process,
            bool is_trusted)
      : follower(storage, link, invite, is_same_process), is_trusted(is_trusted) {}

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
