#include "core/edge/delivery/filter_sweeper.h"

#include "base/check.h"
#include "core/edge/sessions/settings.h"

namespace weir {
namespace {
/// Clearing gets at least this much work in a turn.
constexpr Work kLeastWork = 2'000'000;
/// So many versions are prefetched together.
constexpr std::size_t kTogether = 16;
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
    WEIR_CHECK(filters_[version].session == session && filters_[version].phase != FilterTable::Phase::retired);
    if (session->account) session->account->departing_bytes -= filters_.keys().share(version);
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

bool FilterSweeper::take_out_of_index(std::span<const Version> versions, std::size_t& done, Work& work) {
  const Work most = context_.settings[setting::matching_per_turn] / 1ns;
  while (done < versions.size() && work <= most) {
    Stopwatch stopwatch(context_.work_clock);
    const std::span<const Version> some = versions.subspan(done, std::min(kTogether, versions.size() - done));
    for (const Version version : some) filters_.prefetch(version);
    filters_.prefetch_index(some);
    for (const Version version : some) {
      filters_.remove_from_index(version);
      work += std::max(filters_.cost(version).work_to_load() / 4, stopwatch.lap());
      ++done;
      if (work > most) break;
    }
  }
  return done == versions.size();
}

/// Every session is waiting for these versions to leave the index, so that comes before the rest of their clearing.
bool FilterSweeper::clear_index_first() {
  context_.clock.wake_at(context_.clock.now);
  Work work = 0;
  for (Departure& departure : departures_)
    if (!take_out_of_index(departure.versions, departure.out_of_index, work)) return false;
  return take_out_of_index(filters_.retired(), retired_out_of_index_, work);
}

/// Retired filters are still matched until they are cleared away, so clearing gets as much time as matching took.
void FilterSweeper::sweep(const MatchingTime& time) {
  // The walk is only estimated, so it is compared with the other estimates and not with the time that was measured.
  const Work estimated_matching = time.total - std::min(time.total, time.missed_by_estimates);
  clears_index_first_ |= time.walk_of_retired > std::max(kLeastWork, estimated_matching / 2);
  if (clears_index_first_) {
    clears_index_first_ = !clear_index_first();
    return;
  }
  const Work per_turn = context_.settings[setting::matching_per_turn] / 1ns;
  retire_departed(std::clamp(time.total, per_turn / 8, per_turn / 2));
  if (time.total < kLeastWork && (rests_from_clearing() || context_.puts_off())) return;
  clear_retired(std::max(kLeastWork, time.total));
}

void FilterSweeper::clear_retired(Work most) {
  if (filters_.retired().empty()) return;
  Work work = 0;
  Stopwatch stopwatch(context_.work_clock);
  for (std::size_t done = 0; !filters_.retired().empty(); ++done) {
    if (work > most) {
      has_cleared_a_large_filter_ = work > 2 * kLeastWork;
      return context_.clock.wake_at(context_.clock.now);
    }
    const std::span<const Version> retired = filters_.retired();
    if (done % kTogether == 0) filters_.prefetch_index(retired.last(std::min(kTogether, retired.size())));
    const Work estimated = filters_.clear_last_retired();
    retired_out_of_index_ = std::min(retired_out_of_index_, filters_.retired().size());
    work += std::max(estimated, stopwatch.lap());
  }
}

}  // namespace weir
