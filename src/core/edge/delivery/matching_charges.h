#pragma once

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
  /// A slice's sessions whose long searches there was no time for. They must be sent nothing of its round.
  std::vector<Session*> dropped;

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

  /// Charges tenants for this turn's matching, and tells the LoadShedder of those that have had more than their share.
  void charge_tenants();
  /// Returns what matching has taken since the last call.
  MatchingTime take_time();

 private:
  Context& context_;
  MatchingCosts live_, replay_;
  Work charged_ = 0;
};

}  // namespace weir
