#include "matching/index/adapter.h"

namespace weir::match {
namespace {

/// A smaller index is quick enough under any plan.
constexpr std::size_t kFewestPlanned = 64;
/// A filter with more stays as it was stored, since moving it would take longer than a slice.
constexpr std::size_t kMostRowsMoved = 512;
constexpr std::int64_t kShortestSlice = 10'000, kLongestSlice = 200'000;
constexpr Work kWorkToMoveAFilter = 900, kWorkToMoveARow = 300;

}  // namespace

std::size_t Adapter::sampling_interval() const {
  if (records_.size() < kFewestPlanned || planner_) return 0;
  return events_.size() < kSampledEvents ? 7 : 4001;
}

void Adapter::on_matched(std::vector<std::string>& sampled, std::size_t matched, Work work) {
  for (std::string& event : sampled) {
    if (planner_) break;
    if (events_.size() < kSampledEvents)
      events_.push_back(std::move(event));
    else
      events_[oldest_event_++ % kSampledEvents] = std::move(event);
    ++new_events_;
  }
  sampled.clear();
  watch_for_shifts(matched, work);
  spend(work * (planner_ ? (is_plan_urgent_ ? 0.5 : 0.1) : std::max(saving_ * saving_, 0.04)));
}

// The sample is renewed only slowly. If events suddenly take twice the work, they are no longer like it.
void Adapter::watch_for_shifts(std::size_t matched, Work work) {
  constexpr std::size_t kEventsWatched = 16'384;
  constexpr Work kWorkWatched = 50'000'000;
  if (planner_ || (unmoved_ > 0 && saving_ > 0.3) || events_.size() < kSampledEvents) {
    watched_events_ = watched_work_ = 0;
    return;
  }
  watched_events_ += matched;
  watched_work_ += work;
  if (watched_events_ < (watched_work_ < kWorkWatched ? kEventsWatched : kSampledEvents)) return;
  const Work recent = std::exchange(watched_work_, 0) / std::exchange(watched_events_, 0);
  if (recent <= 2 * usual_work_) return;
  usual_work_ = recent;
  events_.clear();
  new_events_ = oldest_event_ = 0;
}

// An addition pays for moving about two filters like it, so a growing index has done so well before it next doubles.
// Under plain churn it pays much less, or a new plan would triple the cost of changes, most of all in a burst.
void Adapter::on_added(std::size_t rows, bool is_unplanned) {
  ++added_;
  unplanned_ += is_unplanned;
  const Work credit = 2 * (2 * kWorkToMoveAFilter + std::min<std::size_t>(rows, 16) * kWorkToMoveARow);
  const bool is_growing = records_.size() > size_at_planning_ + size_at_planning_ / 16;
  spend(is_growing || (planner_ && events_.empty()) || is_unplanned
            ? credit
            : Work(credit * (planner_ ? 0.2 : saving_ * saving_) / 8));
}

void Adapter::use_spare_time() { spend(kLongestSlice); }

// A plan keeps names in the catalog, and the samples take memory.
void Adapter::on_removed() {
  if (size_at_planning_ == 0 || records_.size() >= kFewestPlanned / 4) return;
  planner_.reset();
  placer_.adopt(std::make_unique<Plan>(catalog_));
  events_ = std::vector<std::string>();
  new_events_ = added_ = unplanned_ = size_at_planning_ = 0;
  unmoved_ = 0;
}

bool Adapter::is_plan_due() const {
  constexpr std::size_t kGrowthBetweenPlans = 4096, kChangesBetweenPlans = 200'000;
  const std::size_t size = records_.size();
  if (size < kFewestPlanned) return false;
  return size_at_planning_ == 0 || size >= 2 * size_at_planning_ + kGrowthBetweenPlans ||
         added_ >= size + kChangesBetweenPlans || new_events_ >= kSampledEvents ||
         unplanned_ >= kFewestPlanned + size / 64;
}

void Adapter::spend(Work credit) {
  if (!planner_ && is_plan_due()) {
    const bool has_events = events_.size() == kSampledEvents;
    planner_ =
        std::make_unique<Planner>(catalog_, kernels_, records_,
                                  std::span(events_).first(has_events ? events_.size() : 0), placer_.plan(), random_);
    is_plan_urgent_ = oldest_event_ == 0;
    if (has_events) new_events_ = 0;
    added_ = 0;
    size_at_planning_ = records_.size();
  }
  if (!is_adapting()) return;
  credit_ = std::min<std::int64_t>(credit_ + credit, std::max<std::int64_t>(kLongestSlice, credit / 2));
  if (credit_ < kShortestSlice) return;
  while (credit_ > 0 && is_adapting()) credit_ -= planner_ ? plan() : move_some();
}

Work Adapter::plan() {
  const Work work = planner_->task().advance();
  if (!planner_->task().is_done()) return work;
  std::unique_ptr<Plan> plan = planner_->take_plan();
  usual_work_ = std::max(plan ? 0 : usual_work_, planner_->expected_work());
  if (plan) saving_ = planner_->saving();
  planner_.reset();
  unplanned_ = 0;
  if (plan) {
    placer_.adopt(std::move(plan));
    unmoved_ = records_.issued();
  }
  return kLongestSlice;
}

Work Adapter::move_some() {
  constexpr std::uint32_t kAtOnce = 16, kManyRows = 128;
  boost::container::static_vector<std::uint32_t, kAtOnce> doubted;
  std::size_t rows = 0;
  for (std::size_t read = 0; read < kAtOnce && rows < kManyRows && unmoved_ > 0; ++read) {
    if (!records_.is_live(--unmoved_) || records_[unmoved_].rows.size() > kMostRowsMoved ||
        placer_.is_surely_as_planned(unmoved_))
      continue;
    doubted.push_back(unmoved_);
    records_[unmoved_].filter.prefetch();
    rows += records_[unmoved_].rows.size();
  }
  const auto end = std::remove_if(doubted.begin(), doubted.end(), std::bind_front(&Placer::is_as_planned, &placer_));
  const std::span<const std::uint32_t> misplaced(doubted.data(), end - doubted.begin());
  placer_.prefetch(misplaced);
  Work work = 20 * kAtOnce + (doubted.size() + misplaced.size()) * kWorkToMoveAFilter;
  for (const std::uint32_t handle : misplaced) {
    rows = records_[handle].rows.size();
    placer_.replace(handle, std::move(records_[handle].filter));
    work += (rows + records_[handle].rows.size()) * kWorkToMoveARow / 2;
  }
  return work;
}

}  // namespace weir::match
