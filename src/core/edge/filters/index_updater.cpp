#include "core/edge/filters/index_updater.h"

#include <boost/container/static_vector.hpp>

#include "base/check.h"
#include "core/edge/filters/form_counts.h"

namespace weir {
namespace {

constexpr std::size_t kUpdatesFetchedTogether = 32;

using Handles = boost::container::static_vector<Index::Handle, kUpdatesFetchedTogether>;

/// Reading the clock takes time, and keeps one update from overlapping the next. So several are timed together, for as
/// long as they keep near their estimates.
class UpdateTimer {
 public:
  explicit UpdateTimer(WorkClock* clock) : stopwatch_(clock) {}

  /// Returns whether it is time to call take().
  bool add(Work estimated) { return (estimated_ += estimated) >= most_untimed_; }
  Work estimated() const { return estimated_; }
  /// Returns the work since the last call, by the clock or by the estimates.
  Work take() {
    constexpr Work kMostUntimed = 50'000, kMostTimesEstimate = 4;
    const Work measured = stopwatch_.lap();
    most_untimed_ = measured <= kMostTimesEstimate * estimated_ ? kMostUntimed : 0;
    return std::max(measured, std::exchange(estimated_, 0));
  }
  void skip() { stopwatch_.lap(); }

 private:
  Stopwatch stopwatch_;
  Work estimated_ = 0, most_untimed_ = 0;
};

}  // namespace

void IndexUpdater::add(Addition addition) {
  handle_of(addition.version) = kQueued;
  work_of_additions_ += addition.estimated;
  additions_.push_back(std::move(addition));
}

/// The estimates of large filters may be far out, so those go alone, and whoever adds them can watch the clock.
bool IndexUpdater::has_enough_additions() const {
  constexpr Work kMostWork = 200'000;
  return additions_.size() >= kUpdatesFetchedTogether || work_of_additions_ > kMostWork;
}

std::size_t IndexUpdater::spare_bytes() const {
  return index_.spare_bytes() + index_.vacant_bytes() + (handles_.size() - size()) * sizeof(Index::Handle);
}

Index::Handle& IndexUpdater::handle_of(FilterVersion version) {
  if (version >= handles_.size()) handles_.resize(version + 1, kNotIndexed);
  return handles_[version];
}

void IndexUpdater::prefetch_additions(std::span<const Addition> additions) {
  for (const Addition& addition : additions) {
    if (addition.similar < handles_.size()) prefetch(&handles_[addition.similar]);
    addition.filter.prefetch_references();
  }
  Handles handles;
  for (const Addition& addition : additions) {
    addition.filter.prefetch_all();
    if (addition.similar < handles_.size()) handles.push_back(handles_[addition.similar]);
  }
  index_.prefetch({handles.data(), handles.size()}, {.removes = false});
}

void IndexUpdater::apply_additions() {
  if (additions_.empty()) return;
  UpdateTimer timer(clock_);
  for (std::size_t at = 0, fetched = 0; at < additions_.size(); ++at) {
    if (at == fetched) {
      fetched = std::min(at + kUpdatesFetchedTogether, additions_.size());
      prefetch_additions(std::span(additions_).subspan(at, fetched - at));
      timer.skip();  // That was for several tenants.
    }
    const auto& [filter, version, similar, session, estimated] = additions_[at];
    const LoadMarker::Step step(marker_, session.get());
    const Index::Handle like = similar == kNoVersion ? kNotIndexed : handle_of(similar);
    WEIR_CHECK(handle_of(version) == kQueued);
    handle_of(version) = like >= kQueued ? index_.add(filter, version) : index_.add_beside(like, filter, version);
    // One tenant's additions are timed together.
    if (!timer.add(estimated) && at + 1 < fetched && additions_[at + 1].session->account == session->account) continue;
    const Work charged = timer.estimated() * FormCounts::surcharge(session->account), measured = timer.take();
    if (measured > charged) overruns_.push_back({session, measured - charged});
  }
  additions_.clear();
  work_of_additions_ = 0;
}

void IndexUpdater::remove_now(FilterVersion version) { index_.remove(std::exchange(handles_[version], kNotIndexed)); }

void IndexUpdater::prefetch_removals() {
  const std::size_t count = std::min(removals_.size(), kUpdatesFetchedTogether);
  for (std::size_t at = 0; at < count; ++at) prefetch_to_write(&handle_of(removals_[at].version));
  Handles handles;
  for (std::size_t at = 0; at < count; ++at) handles.push_back(handles_[removals_[at].version]);
  index_.prefetch({handles.data(), handles.size()}, {.adds = false});
}

Work IndexUpdater::apply_removals(Work most, bool are_many, std::vector<FilterVersion>& retired) {
  if (removals_.empty()) return 0;
  apply_additions();
  UpdateTimer timer(clock_);
  Work work = 0;
  for (std::size_t done = 0; !removals_.empty() && work <= most; ++done, removals_.pop_front()) {
    if (done % kUpdatesFetchedTogether == 0) prefetch_removals();
    const Removal& removal = removals_.front();
    work_of_removals_ -= removal.estimated;
    if (removal.is_retired) retired.push_back(removal.version);
    const Index::Handle handle = std::exchange(handles_[removal.version], kNotIndexed);
    if (handle == kNotIndexed) continue;
    if (are_many)
      index_.remove_one_of_many(handle);
    else
      index_.remove(handle);
    if (timer.add(are_many ? removal.estimated / 4 : removal.estimated)) work += timer.take();
  }
  return timer.estimated() > 0 ? work + timer.take() : work;
}

}  // namespace weir
