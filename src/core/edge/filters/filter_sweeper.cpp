#include "core/edge/filters/filter_sweeper.h"

#include "base/check.h"
#include "core/edge/sessions/settings.h"

namespace weir {

void FilterSweeper::retire_all(Session& session, std::vector<FilterVersion> versions) {
  if (versions.empty()) return;
  if (Account* account = session.account) {
    // A session that is away counts for its share of the summaries, which KeyCounts refunds only bit by bit.
    account->here.filter_bytes += session.summary_share();
    account->departing_bytes += session.summary_share();
    const LoadShedder::Shed* shed = context_.tenants.shedder.find(account->name);
    clears_index_first_ |= shed && shed->cause == LoadShedder::Cause::matching;
  }
  departures_.push_back({&session, std::move(versions)});
}

void FilterSweeper::retire_departed(Work most) {
  if (departures_.empty()) return;
  Stopwatch stopwatch(context_.work_clock);
  for (Work work = 0; !departures_.empty() && work <= most;) {
    auto& [session, versions, out_of_index] = departures_.front();
    const FilterVersion version = versions.back();
    versions.pop_back();
    out_of_index = std::min(out_of_index, versions.size());
    WEIR_CHECK(filters_[version].session == session && filters_.phase(version) != FilterTable::Phase::retired);
    if (session->account) session->account->departing_bytes -= filters_.summary_share(version);
    filters_.retire(version);
    if (versions.empty()) departures_.pop_front();
    work += std::max(filters_.cost(version).work_to_load() / 4, stopwatch.lap());
  }
  context_.tenants.accounts.has_unreported_usage = true;
  if (!departures_.empty()) context_.clock.wake_at(context_.clock.now);
}

/// Clearing pauses after a large filter. Another tenant's change takes several turns, and would otherwise wait for one
/// such filter in each.
bool FilterSweeper::rests_from_clearing() {
  constexpr Duration kRest = 20ms;
  if (has_cleared_a_large_filter_) next_clearing_ = context_.clock.now + kRest;
  has_cleared_a_large_filter_ = false;
  return context_.tenants.accounts.has_several_in_use && context_.tenants.shedder.shed().empty() &&
         !context_.clock.due(next_clearing_);
}

bool FilterSweeper::remove_departed_from_index() {
  constexpr std::size_t kMostInATurn = 65'536;
  std::size_t count = 0;
  for (auto& [session, versions, out_of_index] : departures_)
    for (; out_of_index < versions.size() && count < kMostInATurn; ++count)
      filters_.remove_from_index(versions[out_of_index++]);
  return count > 0;
}

/// Nobody is charged for retired filters, so they may take only a small part of the index.
bool FilterSweeper::may_removals_wait() const {
  constexpr Work kWorkOfAnOrdinaryFilter = 2000, kPartsOfIndex = 16;
  return filters_.work_of_index_removals() <= filters_.size() * kWorkOfAnOrdinaryFilter / kPartsOfIndex &&
         context_.tenants.shedder.shed().empty();
}

/// Other tenants wait for the filters that are on their way out of the shared index, so those do not wait for spare
/// time.
void FilterSweeper::move_separated(Work spare) {
  constexpr Work kPartsOfATurn = 32;
  const Work least = context_.settings[setting::matching_per_turn] / 1ns / kPartsOfATurn;
  if (context_.clock.housekeeping) filters_.indexes().review(context_.clock.now);
  for (const bool is_returning : {false, true}) {
    for (EdgeIndexes::Tenant& tenant : filters_.indexes().tenants()) {
      if (tenant.next_to_move == kNoVersion || tenant.is_returning != is_returning) continue;
      if (!is_returning || spare > 0) filters_.move_filters(tenant, is_returning ? spare / 2 : least);
      return context_.clock.wake_at(context_.clock.now);
    }
  }
}

/// Retired filters are still matched until they leave the index, so once they are many, removals get as much time as
/// matching took.
void FilterSweeper::sweep(const MatchingTime& time, Work spare) {
  filters_.index_queued();
  move_separated(spare);
  // The walk is only estimated, so it is compared with the other estimates and not with the time that was measured.
  const Work estimated_matching = time.total - std::min(time.total, time.missed_by_estimates);
  clears_index_first_ |= time.walk_of_retired > std::max(kLeastWork, estimated_matching / 2);
  const Work per_turn = context_.settings[setting::matching_per_turn] / 1ns;
  const Work most = may_removals_wait() ? (spare + 1) / 2 : std::max(kLeastWork, time.total);
  if (clears_index_first_) {
    // Every session is waiting for these versions to leave the index, so that comes before the rest of their clearing.
    const bool has_queued = remove_departed_from_index();
    filters_.apply_index_removals(per_turn, /*are_many=*/true);
    clears_index_first_ = has_queued || filters_.has_index_removals();
    return context_.clock.wake_at(context_.clock.now);
  }
  retire_departed(std::clamp(time.total, per_turn / 8, per_turn / 2));
  if (time.total >= kLeastWork || !rests_from_clearing()) {
    if (most > 0) {
      has_cleared_a_large_filter_ |= filters_.apply_index_removals(most, /*are_many=*/false) > 2 * kLeastWork;
      clear_retired(most);
    }
    if (filters_.has_index_removals() || filters_.has_versions_to_clear()) context_.clock.wake_at(context_.clock.now);
  }
  if (!filters_.can_adapt_index()) return;
  // Matching may take all the time just because the index has yet to adapt, so a slice follows every round.
  if (spare > 0 || time.total > 0) filters_.adapt_index();
  context_.clock.wake_at(context_.clock.now);
}

void FilterSweeper::clear_retired(Work most) {
  if (!filters_.has_versions_to_clear()) return;
  Work work = 0;
  Stopwatch stopwatch(context_.work_clock);
  while (filters_.has_versions_to_clear()) {
    if (work > most) {
      has_cleared_a_large_filter_ |= work > 2 * kLeastWork;
      return context_.clock.wake_at(context_.clock.now);
    }
    const Work estimated = filters_.clear_some();
    work += std::max(estimated, stopwatch.lap());
  }
}

}  // namespace weir
