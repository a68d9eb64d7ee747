#include "core/edge/delivery/filter_sweeper.h"

#include "base/check.h"
#include "core/edge/sessions/settings.h"

namespace weir {
namespace {
/// Adding, removing and clearing each get at least this much work in a turn.
constexpr Work kLeastWork = 2'000'000;
/// So many take about a millisecond, for which nothing can be matched.
constexpr std::size_t kAdaptations = 4;
}  // namespace

void FilterSweeper::retire_all(Session& session, std::vector<Version> versions) {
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
    const Version version = versions.back();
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

void FilterSweeper::collect() { has_cleared_a_large_filter_ |= filters_.collect_index_updates() > 2 * kLeastWork; }

void FilterSweeper::remove_replaced() {
  constexpr std::size_t kMostShareOfIndex = 16;
  const bool may_wait = !clears_index_first_ && context_.tenants.shedder.shed().empty();
  filters_.remove_replaced(postponement_.update(context_.clock.now, context_.clock.is_in_burst,
                                                filters_.replaced() - postponed_,
                                                may_wait ? filters_.size() / kMostShareOfIndex : 0));
  postponed_ = filters_.replaced();
}

/// Retired filters are still matched until they leave the index, so removals get as much time as matching took.
/// Additions get twice that, since changes wait for them, and matching may be cheap while changes are many.
void FilterSweeper::sweep(const MatchingTime& time, bool is_round_coming, bool has_time_to_spare) {
  // The walk is only estimated, so it is compared with the other estimates and not with the time that was measured.
  const Work estimated_matching = time.total - std::min(time.total, time.missed_by_estimates);
  clears_index_first_ |= time.walk_of_retired > std::max(kLeastWork, estimated_matching / 2);
  const Work per_turn = context_.settings[setting::matching_per_turn] / 1ns, most = std::max(kLeastWork, time.total);
  collect();
  remove_replaced();
  if (clears_index_first_) {
    // Every session is waiting for these versions to leave the index, so that comes before the rest of their clearing.
    const bool has_queued = remove_departed_from_index();
    filters_.start_index_update({.additions = most, .removals = per_turn, .are_many = true});
    collect();
    clears_index_first_ = has_queued || filters_.has_index_removals();
    if (!filters_.is_updating_index()) context_.clock.wake_at(context_.clock.now);
    return;
  }
  retire_departed(std::clamp(time.total, per_turn / 8, per_turn / 2));
  const bool clears = time.total >= kLeastWork || !rests_from_clearing();
  filters_.start_index_update({.additions = std::max(kLeastWork, 2 * time.total),
                               .removals = clears ? most : 0,
                               .adaptations = has_time_to_spare ? kAdaptations : 0,
                               .is_for_next_round = is_round_coming});
  collect();
  if (clears) clear_retired(most);
  const bool has_more = filters_.backlog_of_index() > 0 || (clears && filters_.has_index_removals()) ||
                        (has_time_to_spare && filters_.can_adapt_index());
  if (has_more && !filters_.has_update_under_way()) context_.clock.wake_at(context_.clock.now);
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
