#include "matching/index/adapter.h"

namespace weir::match {
namespace {

/// A smaller index is quick enough under any plan.
constexpr std::size_t kFewestPlanned = 64;
/// A filter with more stays as it was stored, since moving it would take longer than a slice.
constexpr std::size_t kMostRowsMoved = 512;
constexpr std::int64_t kShortestSlice = 10'000, kLongestSlice = 200'000;
/// While events take more than this each, every one is sampled.
constexpr Work kDearWork = 10'000;
constexpr Work kWorkOfACheck = 25, kWorkToMoveAFilter = 900, kWorkToMoveARow = 300;

}  // namespace

std::size_t Adapter::sampling_interval() const {
  if (records_.size() < kFewestPlanned || planner_) return 0;
  return events_.size() < kSampledEvents ? (are_events_dear_ ? 1 : 7) : 4001;
}

void Adapter::on_matched(std::vector<std::string>& sampled, const MatchCounts& counts) {
  // These are near the planner's costs, with which the first is compared.
  const Work in_rows = 80 * counts.events + 35 * counts.lookups + 10 * counts.visits +
                       (kWorkOfACheck + 300 * counts.filters_run / std::max<std::uint64_t>(counts.checks, 1)) *
                           (counts.checks - counts.bit_checks);
  const Work in_bits = 4 * counts.bit_programs + 20 * counts.constant_visits + kWorkOfACheck * counts.bit_checks;
  for (std::string& event : sampled) {
    if (planner_) break;
    if (events_.size() < kSampledEvents)
      events_.push_back(std::move(event));
    else
      events_[oldest_event_++ % kSampledEvents] = std::move(event);
    ++new_events_;
  }
  sampled.clear();
  const double kept = recent_events_ > kSampledEvents ? 0.5 : 1;
  recent_events_ = kept * recent_events_ + counts.events;
  recent_work_ = kept * recent_work_ + in_rows;
  are_events_dear_ = in_rows + kWorkOfACheck * counts.bit_checks > kDearWork * counts.events;
  watch_for_shifts(counts.events, in_rows,
                   kWorkOfACheck * (counts.bit_checks - std::min(counts.bit_checks, counts.matches)));
  const Work work = in_rows + in_bits;
  const bool is_urgent = bits_.trees().is_adapting() || (planner_ && is_plan_urgent_);
  spend(work * (is_urgent ? 0.5 : planner_ ? 0.1 : std::max(saving_ * saving_, 0.04)));
}

// The sample is renewed only slowly. If events suddenly take twice the work, they are no longer like it. If it is the
// bit table's checks that have doubled, its programs lack tests that used to be needless.
void Adapter::watch_for_shifts(std::size_t matched, Work in_rows, Work in_vain) {
  constexpr std::size_t kEventsWatched = 16'384;
  constexpr Work kWorkWatched = 50'000'000, kLittleWork = 150;
  if (planner_ || (unmoved_ > 0 && saving_ > 0.3) || events_.size() < kSampledEvents) {
    watched_events_ = watched_work_ = watched_in_vain_ = 0;
    return;
  }
  watched_events_ += matched;
  watched_work_ += in_rows;
  watched_in_vain_ += in_vain;
  if (watched_events_ < (watched_work_ + watched_in_vain_ < kWorkWatched ? kEventsWatched : kSampledEvents)) return;
  const Work recent = std::exchange(watched_work_, 0) / watched_events_;
  const Work recently_in_vain = std::exchange(watched_in_vain_, 0) / std::exchange(watched_events_, 0);
  const bool has_doubled = recently_in_vain > 2 * usual_in_vain_ + kLittleWork;
  are_programs_outdated_ |= has_doubled;
  usual_in_vain_ = has_doubled ? recently_in_vain : std::min(usual_in_vain_, recently_in_vain);
  if (recent <= 2 * usual_work_ && !has_doubled) return;
  usual_work_ = std::max(usual_work_, recent);
  events_.clear();
  new_events_ = oldest_event_ = lessons_ = 0;
  bits_.forget_shares();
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

void Adapter::teach_bits() {
  constexpr std::size_t kLessonsInASample = kSampledEvents / kGroupSize;
  constexpr std::size_t kFewestBetweenLessons = 16, kMostBetweenLessons = 4096;
  constexpr Work kOtherWork = 500;
  if (bits_.size() == 0 || events_.size() < kSampledEvents) return;
  if (lessons_ >= kLessonsInASample && bits_.additions() < next_lesson_) return;
  bits_.learn(std::span(events_).subspan(lessons_++ % kLessonsInASample * kGroupSize, kGroupSize));
  next_lesson_ = bits_.additions() + std::clamp(bits_.size() / 8, kFewestBetweenLessons, kMostBetweenLessons);
  if (lessons_ < kLessonsInASample / 2 || !std::exchange(are_programs_outdated_, false)) return;
  placer_.outdate_programs();
  unmoved_ = records_.issued();
  saving_ = double(usual_in_vain_) / (usual_in_vain_ + kOtherWork);
}

void Adapter::spend(Work credit) {
  teach_bits();
  if (!planner_ && is_plan_due()) {
    const bool has_events = events_.size() == kSampledEvents;
    const Work measured = unmoved_ == 0 && 2 * recent_events_ >= kSampledEvents ? recent_work_ / recent_events_ : 0;
    planner_ = std::make_unique<Planner>(catalog_, kernels_, records_,
                                         std::span(events_).first(has_events ? events_.size() : 0), placer_.plan(),
                                         measured, random_);
    is_plan_urgent_ = oldest_event_ == 0;
    if (has_events) new_events_ = 0;
    added_ = 0;
    size_at_planning_ = records_.size();
  }
  if (!is_adapting()) return;
  credit_ = std::min<std::int64_t>(credit_ + credit, std::max<std::int64_t>(kLongestSlice, credit / 2));
  if (credit_ < kShortestSlice) return;
  while (credit_ > 0 && is_adapting())
    credit_ -= bits_.trees().is_adapting() ? std::max<Work>(bits_.trees().adapt(credit_), 1)
               : planner_                  ? plan()
                                           : move_some();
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
  if (!misplaced.empty()) recent_events_ = recent_work_ = 0;
  Work work = 20 * kAtOnce + (doubted.size() + misplaced.size()) * kWorkToMoveAFilter;
  for (const std::uint32_t handle : misplaced) {
    rows = records_[handle].rows.size();
    placer_.replace(handle, std::move(records_[handle].filter));
    work += (rows + records_[handle].rows.size()) * kWorkToMoveARow / 2;
    if (records_[handle].bit_entry) work += BitTable::work_to_add(records_[handle].filter);
  }
  return work;
}

}  // namespace weir::match
