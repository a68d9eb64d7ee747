#include "core/edge/delivery/matching_charges.h"

#include "core/edge/sessions/metrics.h"
#include "core/edge/sessions/settings.h"

namespace weir {

void MatchingCosts::add(const MatchingCosts& of_a_slice) {
  work.add(of_a_slice.work);
  long_searches.raise_to(of_a_slice.long_searches);
  walk_of_retired += of_a_slice.walk_of_retired;
  missed_by_estimates += of_a_slice.missed_by_estimates;
}

void MatchingCosts::clear() {
  work.clear();
  long_searches.clear();
  walk_of_retired = missed_by_estimates = 0;
  dropped.clear();
  left_behind.clear();
}

Work MatchingCharges::most_work_of_a_replay() const {
  return std::max<Duration>(2 * context_.settings[setting::matching_per_turn], 160ms) / 1ns;
}

void MatchingCharges::note_left_behind(Account& account) {
  MatchingWork::charge_for_coming_replays(account, context_.clock.now);
  left_behind_.insert(&account);
}

void MatchingCharges::unload(Account& account) {
  account.matching = {};
  account.pays_for_replays_until = {};
  left_behind_.erase(&account);
  context_.tenants.shedder.on_matching_overload(account.name, context_.clock.now);
}

void MatchingCharges::list_limited_tenants() {
  Accounts& accounts = context_.tenants.accounts;
  const auto has_filters_here = [](const Account& account) { return account.form_terms > 0; };
  const auto subscribing = std::ranges::count_if(accounts, has_filters_here, &Accounts::value_type::second);
  limited_tenants_.clear();
  for (auto& [name, account] : accounts)
    if (account.has_time_quota() && subscribing > (has_filters_here(account) ? 1 : 0))
      limited_tenants_.push_back(&account);
  std::ranges::sort(limited_tenants_);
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

/// A replay runs as fast as it can, so its work says nothing about a tenant's rate. It counts only against a tenant
/// that caused the replay, or if a single event overran the turn. The latter applies even to a broker's only tenant,
/// since the broker could be taken for dead.
void MatchingCharges::charge_tenants() {
  charged_ += live_.work.total() + replay_.work.total();
  const bool is_shared = context_.tenants.accounts.has_several_in_use;
  for (const Account* account : live_.work.charge_tenants(context_.clock.now))
    if (is_shared) context_.tenants.shedder.on_matching_overload(account->name, context_.clock.now);
  for (const Account* account : replay_.work.charge_for_replays(most_work_of_a_replay(), is_shared, context_.clock.now))
    context_.tenants.shedder.on_matching_overload(account->name, context_.clock.now);
  live_.long_searches.clear();
  if (!left_behind_.empty())
    boost::unordered::erase_if(
        left_behind_, [this](const Account* account) { return context_.clock.now >= account->pays_for_replays_until; });
  if (!context_.clock.housekeeping) return;
  list_limited_tenants();
  follow_rate_of_events();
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
