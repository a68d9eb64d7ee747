#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "core/cluster/context.h"
#include "core/edge/delivery/long_searches.h"
#include "core/edge/delivery/matching_work.h"

namespace weir {

/// What some matching has cost: that of one slice, to which a Matcher adds, or all of a turn's live events or replays.
struct MatchingCosts {
  MatchingWork work;
  LongSearchShares long_searches;
  Work walk_of_retired = 0;      ///< The part of `work` that went on walking past retired versions.
  Work missed_by_estimates = 0;  ///< The part of it that only the clock has shown.
  /// A slice's sessions whose filters there was no time for. They must be sent nothing of its round.
  std::vector<Session*> dropped;
  std::vector<Account*> left_behind;  ///< The tenants whose filters a slice has stopped running for their cost.

  void add(const MatchingCosts& of_a_slice);
  void clear();
};

/// The same for live events and replays together, whichever tenants caused it.
struct MatchingTime {
  Work total = 0, walk_of_retired = 0, missed_by_estimates = 0;
};

/// Keeps the costs of a turn's matching, and charges tenants for them. The Dispatcher owns it.
class MatchingCharges {
 public:
  explicit MatchingCharges(Context& context) : context_(context) {}

  MatchingCosts& live() { return live_; }
  MatchingCosts& replays() { return replay_; }
  /// A replay stops between events long before it has done this much, so only a single costly event can exceed it.
  Work most_work_of_a_replay() const;

  /// The tenants that a live round may leave behind, in the order of their addresses. They have a quota on their time,
  /// and share this edge with another.
  std::span<Account* const> limited_tenants() const { return limited_tenants_; }
  /// Such a tenant's filters are costly if they take more than this for each live event.
  Work most_ordinary_work() const { return most_ordinary_work_; }
  void note_left_behind(Account& account);
  /// Has the tenant shed, and cancels its debt.
  void unload(Account& account);
  /// Each stays in this for as long as it pays for its replays.
  const boost::unordered_flat_set<const Account*>& left_behind() const { return left_behind_; }

  /// Charges tenants for this turn's matching, and tells the LoadShedder of those that have had more than their share.
  void charge_tenants();
  /// Returns what matching has taken since the last call.
  MatchingTime take_time();

 private:
  void list_limited_tenants();
  void follow_rate_of_events();

  Context& context_;
  Instant events_counted_at_ = context_.clock.now;
  std::uint64_t events_counted_ = 0;
  Work most_ordinary_work_ = MatchingWork::kMostOrdinaryWork;
  std::vector<Account*> limited_tenants_;
  boost::unordered_flat_set<const Account*> left_behind_;
  MatchingCosts live_, replay_;
  Work charged_ = 0;
};

}  // namespace weir
