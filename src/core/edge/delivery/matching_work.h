#pragma once

#include <vector>

#include "base/split_mix.h"
#include "core/tenant/account.h"
#include "matching/filter/cost.h"

namespace weir {

/// Adds up the estimated work of matching in one turn, and which tenants' filters caused it. MatchingCharges owns it,
/// and matching stops when the turn's work is done. The total is exact. The tenants' parts are sampled, so that an
/// event with few matches costs only an addition. Adding reads no Account, so it is safe on any thread.
class MatchingWork {
 public:
  /// A tenant's filters at one edge count as cheap if they take no more than this for one event. It is enough for over
  /// 300 matches, or about 80 ordinary checks.
  static constexpr Work kMostOrdinaryWork = 10'000;
  /// A smaller part than this may come from a few samples, which are too little evidence against a tenant.
  static constexpr Work kLeastEvidence = 160'000;
  /// A tenant that has used up a turn pays for replays, and is blamed if it goes beyond its share, for this long.
  static constexpr Duration kReplaysChargedFor = 5s;

  Work total() const { return total_; }
  /// Returns zero for a tenant that has no quota on its time.
  Work part_of(const Account* account) const;

  /// `account_of(index)` gives the tenant of one of the event's matches, or null. It is called for only a few.
  template <class AccountOf>
  void add_matches(std::size_t matches, AccountOf account_of) {
    total_ += matches * kWorkOfAMatch;
    for (until_sample_ -= matches * kWorkOfAMatch; until_sample_ < 0; until_sample_ += kWorkOfASample)
      attribute(account_of(random_.next() % matches), kWorkOfASample);
  }
  void add(Account* account, Work work);
  /// Says whose filters caused some work that has been added already. Returns that tenant's part so far.
  Work attribute(Account* account, Work work);
  /// For a tenant whose filters have held the others up, or would have.
  static void charge_for_coming_replays(Account& account, Instant now);
  void add(const MatchingWork& other);
  void clear();
  /// Of some events that arrived, only the first `matched` were matched before the turn's work was done.
  void count_events(std::size_t matched, std::size_t arrived);
  /// Events are matched in groups, so the turn may end after the work for a few more has been done. They are not among
  /// `matched`, but must count when the work for each event is worked out.
  void count_undelivered(std::size_t events) { undelivered_ += events; }

  /// Charges each tenant for its part, and starts afresh. Events that were left unmatched will be matched in a replay,
  /// so a tenant that did much of the work is charged for those too. Returns each such tenant that is now beyond its
  /// share of time, unless its filters are cheap for each event: then the cause is a burst of events, or a stalled
  /// machine. Tenants with costly filters that have used up the turn together have half of the time between them,
  /// once each has spent its own credit.
  std::vector<Account*> charge_tenants(Instant now);
  /// The same for the work of replays, which is normally free. But once a tenant has made every session fall behind,
  /// later events reach its filters only in the replay that the other tenants' sessions are waiting for, so it goes on
  /// paying if there are other tenants. Returns each such tenant that is now beyond its share, and any tenant whose
  /// part was more than `most`.
  std::vector<Account*> charge_for_replays(Work most, bool is_broker_shared, Instant now);

 private:
  static constexpr std::int64_t kWorkOfASample = 20'000;

  /// Charges the tenant, and returns whether that took it beyond its share.
  static bool charge_beyond_share(Account& account, Work work, Instant now);
  void forget_those_without_quota();

  Work total_ = 0;
  std::size_t matched_ = 0, undelivered_ = 0, arrived_ = 0;
  std::vector<std::pair<Account*, Work>> parts_;
  std::int64_t until_sample_ = kWorkOfASample;
  SplitMix random_{0};
};

}  // namespace weir
