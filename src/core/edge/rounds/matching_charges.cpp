#include "core/edge/rounds/matching_charges.h"

#include "core/edge/sessions/metrics.h"

namespace weir {

void MatchingCosts::add(const MatchingCosts& of_a_slice) {
  work.add(of_a_slice.work);
  long_searches.raise_to(of_a_slice.long_searches);
  walk_of_retired += of_a_slice.walk_of_retired;
  missed_by_estimates += of_a_slice.missed_by_estimates;
  checks += of_a_slice.checks;
  matches += of_a_slice.matches;
}

void MatchingCosts::clear() {
  work.clear();
  long_searches.clear();
  walk_of_retired = missed_by_estimates = checks = matches = groups = bit_programs = 0;
  costly.clear();
  too_slow = nullptr;
  dropped = {};
}

/// On a fast feed, even filters that are cheap for each event could take all of the broker's threads.
void MatchingCharges::follow_rate_of_events() {
  constexpr Work kAlwaysOrdinary = 2000;
  const Duration elapsed = context_.clock.now - events_counted_at_;
  if (elapsed < 50ms) return;
  const std::uint64_t total = context_.telemetry.counters[metric::events_pulled];
  const std::uint64_t events = total - std::exchange(events_counted_, total);
  events_counted_at_ = context_.clock.now;
  const Work half_of_the_time = elapsed / 1ns / (events + 1) / 2 * context_.workers.count();
  most_ordinary_work_ = std::clamp(half_of_the_time, kAlwaysOrdinary, MatchingWork::kMostOrdinaryWork);
}

/// The index counts checks for all tenants together, so they are divided as the samples of their work are.
void MatchingCharges::charge(MatchingCosts& costs) {
  context_.telemetry.counters[metric::checks] += costs.checks;
  context_.telemetry.counters[metric::matches] += std::exchange(costs.matches, 0);
  unattributed_checks_ += std::exchange(costs.checks, 0);
  Work of_all_checks = 0;
  for (const MatchingWork::Part& part : costs.work.parts()) of_all_checks += part.of_checks;
  for (const auto& [account, work, of_checks, of_matches] : costs.work.parts()) {
    account->time.spend_on_events(work * 1ns, context_.clock.now);
    account->matched.nanoseconds += work;
    account->matched.matches += of_matches / kWorkOfAMatch;
    if (of_checks > 0) account->matched.checks += double(of_checks) / of_all_checks * unattributed_checks_;
  }
  if (of_all_checks > 0) unattributed_checks_ = 0;
  charged_ += costs.work.total();
  costs.work.clear();
}

void MatchingCharges::charge_tenants() {
  charge(live_);
  charge(replay_);
  live_.long_searches.clear();
  if (context_.clock.housekeeping) follow_rate_of_events();
}

MatchingTime MatchingCharges::take_time() {
  MatchingTime time{.total = std::exchange(charged_, 0)};
  for (MatchingCosts* costs : {&live_, &replay_}) {
    time.walk_of_retired += std::exchange(costs->walk_of_retired, 0);
    time.missed_by_estimates += std::exchange(costs->missed_by_estimates, 0);
  }
  return time;
}

}  // namespace weir
