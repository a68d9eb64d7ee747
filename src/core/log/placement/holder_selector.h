#pragma once

#include <map>
#include <vector>

#include "base/backoff.h"
#include "core/log/storage/replica_storage.h"

namespace weir {

/// Chooses the broker that takes a holder's place when that holder has died or is slow. A Replica owns it.
///
/// It only gives advice, so no choice that it makes can lose data. Asking about a broker may dial that broker, and so
/// most methods are not const.
class HolderSelector {
 public:
  /// `placement` is the Replica's own, and must outlive this object.
  HolderSelector(const ReplicaStorage& storage, const Placement& placement)
      : context_(storage.services().context),
        peers_(storage.services().peers),
        storage_(storage),
        log_(storage.id()),
        placement_(placement) {}

  /// Every broker that is not draining, in the order in which the log prefers them.
  const std::vector<BrokerId>& holders();
  /// Keeps links open to the partner and to the first few brokers that could replace it.
  void keep_links_open();

  /// Returns a link to the best broker to replace a partner that has been missing since that time. There is none if no
  /// broker is up, or if a better one may be in a moment. The longer the partner is missing, the less we insist on.
  Link choose_replacement(Instant missing_since);
  /// Returns the best broker other than `except` to take the place of `slow`, or kNoBroker if none would do much
  /// better.
  BrokerId find_faster_than(BrokerId slow, BrokerId except);

  /// Returns the best broker to replace a backup that has no room for the log's history, or kNoBroker.
  BrokerId find_roomier();
  /// For a backup that has no room for the log's history and has lost its primary. Returns a link to the best broker to
  /// lead instead, if one is up.
  Link choose_transferee();
  /// A former holder has said that it still has so much of the history, which it therefore needs no room for.
  void note_copy(BrokerId broker, std::uint64_t history_bytes);

  /// Notes that the broker has failed as a learner. It is left out of planned moves for a while, which is longer each
  /// time, and comes last in a failover that begins meanwhile.
  void pass_over(BrokerId broker);
  /// Whether the broker has been left out for that reason at any time since `since`.
  bool was_passed_over(BrokerId broker, Instant since) const;
  /// How long a learner may go on declining. It grows each time, so that one that is merely slow succeeds in the end.
  Duration patience_with(Link learner) const;

  /// Whether the log may have us and that broker as its holders. See Layout::may_pair(). Two that hold it already may
  /// go on together, as they must just after `copies` has been changed.
  bool may_pair_with(BrokerId broker) const {
    const BrokerId self = context_.cluster.self;
    return context_.cluster.layout.may_pair(self, broker) || (placement_.names(self) && placement_.names(broker));
  }
  /// Whether it is another broker of our failure domain.
  bool shares_our_domain(BrokerId broker) const {
    return context_.cluster.layout.may_fail_together(context_.cluster.self, broker);
  }
  /// Whether some broker that may hold the log, and is not in that one's domain, is up or has yet to be found down.
  bool can_reach_a_domain_besides(BrokerId broker);
  /// Whether that broker's disk is full, or it is or has lately been slow.
  bool is_last_resort(BrokerId broker) const;
  /// Whether the holder or its disk is slow, and the candidate is much faster.
  bool is_worth_leaving(BrokerId holder, BrokerId candidate) const;
  /// Whether the primary or the backup has been told to drain.
  bool is_draining_a_holder() const;

 private:
  struct Failures {
    Backoff<5> backoff;
    Instant latest, left_out_until;
  };
  struct FormerCopy {
    std::uint64_t history_bytes;
    Instant heard_at;
  };

  void keep_link_to_a_third_site();
  /// Links only to a broker that we may pair with.
  Link reach_as_partner(BrokerId broker) { return may_pair_with(broker) ? peers_.reach(broker) : Link{}; }
  std::uint64_t bytes_kept_by(BrokerId broker) const;
  /// Whether that broker, which is not a holder, is known to have too little room for a copy.
  bool is_too_small(BrokerId broker) const;
  Failures failures_of(BrokerId broker) const { return failures_.contains(broker) ? failures_.at(broker) : Failures{}; }
  Link first_replacement(const std::vector<BrokerId>& candidates, Instant missing_since);
  Link longest_passed_over(Instant missing_since);
  BrokerId first_faster_than(BrokerId slow, const std::vector<BrokerId>& candidates);

  Context& context_;
  Peers& peers_;
  const ReplicaStorage& storage_;
  const LogId log_;
  const Placement& placement_;
  std::map<BrokerId, FormerCopy> former_copies_;
  std::map<BrokerId, Failures> failures_;
  std::vector<BrokerId> holders_;
  std::uint64_t holders_revision_ = 0;  ///< The revision of the membership that `holders_` was worked out from.
};

}  // namespace weir
