#pragma once

#include "core/cluster/context.h"
#include "core/edge/filters/filter_sweeper.h"
#include "core/edge/rounds/long_searches.h"
#include "core/edge/rounds/matching_work.h"

namespace weir {

/// Those whose filters there was no time for. They must be sent nothing more of their round.
struct Dropped {
  std::vector<Session*> sessions;
  std::vector<Account*> tenants;
};

/// What some matching has cost: that of one slice, to which a Matcher adds, or all of a turn's live events or replays.
struct MatchingCosts {
  MatchingWork work;
  LongSearchShares long_searches;
  Work walk_of_retired = 0;      ///< The part of `work` that went on walking past retired versions.
  Work missed_by_estimates = 0;  ///< The part of it that only the clock has shown.
  std::uint64_t checks = 0, matches = 0;

  // These are only of a slice.
  std::uint64_t groups = 0, bit_programs = 0;  ///< See MatchCounts.
  std::vector<Account*> costly;                ///< The tenants whose filters it has found to hold the others up.
  Account* too_slow =
      nullptr;  ///< It has abandoned an event, since this tenant's filters took too long for that alone.
  Dropped dropped;

  void add(const MatchingCosts& of_a_slice);
  void clear();
};

/// Keeps the costs of a turn's matching, and charges them to the tenants' accounts of time. The Dispatcher owns it.
class MatchingCharges {
 public:
  explicit MatchingCharges(Context& context) : context_(context) {}

  MatchingCosts& live() { return live_; }
  MatchingCosts& replays() { return replay_; }

  /// A tenant's filters are costly if they take more than this for each live event.
  Work most_ordinary_work() const { return most_ordinary_work_; }

  void charge_tenants();
  /// Returns what matching has taken since the last call.
  MatchingTime take_time();

 private:
  void charge(MatchingCosts& costs);
  void follow_rate_of_events();

  Context& context_;
  Instant events_counted_at_ = context_.clock.now;
  std::uint64_t events_counted_ = 0;
  Work most_ordinary_work_ = MatchingWork::kMostOrdinaryWork;
  MatchingCosts live_, replay_;
  Work charged_ = 0;
  std::uint64_t unattributed_checks_ = 0;  ///< Since the last turn that had a sample of one.
};

}  // namespace weir
