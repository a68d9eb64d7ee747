#pragma once

#include <optional>
#include <vector>

#include "base/backoff.h"
#include "core/cluster/settings.h"
#include "core/log/placement/holder_selector.h"
#include "core/log/replication/messages.h"

namespace weir {

/// Plans the moves of a log that is working: toward the layout's choice of holders, and away from brokers that are
/// draining or whose disks are full. A Replica owns it, and carries out the steps.
///
/// There are two complete copies throughout a move. No move puts both in one domain while a broker in another domain
/// could hold one.
class MovePlanner {
 public:
  struct Step {
    enum class Kind {
      stay,
      add_learner,  ///< Bring `learner` up to date, so that it replaces the backup.
      hand_over,    ///< Swap roles with the backup.
      make_way,     ///< The same, but only so that the backup can then pass the log to a broker in our domain.
    };
    Kind kind = Kind::stay;
    BrokerId learner = kNoBroker;
  };

  /// `placement` is the Replica's own. All three arguments must outlive this object.
  MovePlanner(const ReplicaStorage& storage, const Placement& placement, HolderSelector& selector)
      : context_(storage.services().context),
        peers_(storage.services().peers),
        storage_(storage),
        placement_(placement),
        selector_(selector) {}

  // ---- For the primary ----

  /// Returns the next step toward the best placement. `backups_intent` is what the backup last reported.
  Step next_step(replication::Intent backups_intent);
  /// Whether the next step must wait, because it would only suit the layout and `changed_at` is too recent.
  bool must_wait(Instant changed_at, Instant wanted_since) const;
  /// Whether the backup has the room, the disk and the steady link that a planned handover needs.
  bool is_backup_ready_to_lead() const;
  /// Whether a planned handover may go to this backup, as far as its speed and its disk's go.
  bool is_fit_to_lead(BrokerId backup) const;
  /// Call it when a `make_way` step has begun.
  void on_making_way();
  /// Call it when a learner has turned out to have none of its reserve to give.
  void on_reserve_exhausted() {
    next_try_of_reserve_ = context_.clock.now + 8 * context_.settings[setting::failback_delay];
  }
  /// Returns the bytes that a copy needs, if one ought to move and no broker that we can reach has so many.
  std::optional<std::uint64_t> bytes_of_blocked_move();

  // ---- For the backup ----

  /// What we would do next if the log were handed over to us. The primary hands it over for the sake of a further step
  /// only if we would take that step.
  replication::Intent intent_if_leading();

 private:
  /// What a broker must have to spare, for a copy to move there.
  struct RoomNeeded {
    std::uint64_t least;  ///< If the copy has to move, and no broker has more.
    std::uint64_t ample;  ///< If the move only suits the layout.
  };

  /// The primary and the backup that the log should have now. There are fewer than two if too few brokers are fit.
  std::vector<BrokerId> best_holders();
  BrokerId first_in_another_domain(const std::vector<BrokerId>& brokers) const;
  /// Whether the backup keeps filling up, while nothing but the layout asks us to hand the log to it.
  bool would_soon_be_handed_back() const;
  Step make_way_for(const std::vector<BrokerId>& best, replication::Intent backups_intent) const;
  RoomNeeded room_needed() const;
  bool fits_in_reserve_of(BrokerId broker) const;
  bool may_fill_again(BrokerId broker) const;

  Context& context_;
  Peers& peers_;
  const ReplicaStorage& storage_;
  const Placement& placement_;
  HolderSelector& selector_;
  Instant next_making_way_;  ///< Until then we do not again hand over just to make way for a broker in our domain.
  Backoff<5> making_way_backoff_;
  /// Until then we do not again ask a full broker to take the log.
  Instant next_try_of_reserve_;
};

}  // namespace weir
