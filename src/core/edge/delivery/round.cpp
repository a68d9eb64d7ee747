#include "core/edge/delivery/round.h"

#include <cmath>

namespace weir {
namespace {
/// Slices differ in cost, and threads in when they get a core. With several for each, the threads still end together.
constexpr std::size_t kSlicesForAThread = 6;
}  // namespace

/// Each part gets twice the least that is worth a thread, so that most of its time is not the waking.
RoundSizer::Size RoundSizer::size_of(std::size_t events, std::size_t threads, Duration least_part) const {
  const double least = least_part / 1ns;
  if (threads == 0 || events * (matching_ + encoding_) < least) return {};
  const auto slices =
      std::clamp<double>(events * matching_ / (2 * least), 1, threads == 1 ? 1 : kSlicesForAThread * threads);
  // Every shard reads most of the events, so shards are added more slowly.
  const auto shards =
      std::clamp<double>(std::sqrt(events * encoding_ / (2 * least)), 1, std::min(threads, DeliveryList::kMostShards));
  return {std::min<std::size_t>(slices, events), std::bit_floor<std::size_t>(shards), /*is_inline=*/false};
}

std::size_t RoundSizer::early_slices_of(std::size_t events, Duration least_part) const {
  return events * matching_ / (3 * least_part / 1ns);
}

/// A round counts by its events, so that the fixed costs of tiny ones do not make the next look large.
void RoundSizer::learn(std::size_t events, Work matching, Work encoding) {
  static constexpr double kEventsRemembered = 256, kLeastWorkOfAnEvent = 20;
  const auto blend = [events](double& average, Work work) {
    average = std::max((average * kEventsRemembered + work) / (kEventsRemembered + events), kLeastWorkOfAnEvent);
  };
  blend(matching_, matching);
  blend(encoding_, encoding);
}

Round::Round(Context& context, FilterTable& filters)
    : context_(context),
      filters_(filters),
      slices_(2 * kSlicesForAThread * context.workers.count()),
      shards_(context.workers.count()),
      parts_(slices_.size() + shards_.size()) {
  while (scratches_.size() < context.workers.count()) scratches_.push_back(std::make_unique<SliceScratch>(filters));
  while (encoders_.size() < context.workers.count()) encoders_.emplace_back(filters.addresses());
}

void Round::open(const Slice::Plan& plan, std::size_t first_event, std::size_t most_bytes) {
  WEIR_CHECK(!job_ && slice_count_ == 0);
  filters_.freeze();  // This waits for the last round's update, which reads this object.
  is_open_ = true;
  plan_ = plan;
  shards_left_ = plan.shards;
  next_event_ = first_event;
  most_bytes_ = most_bytes;
  work_of_workers_.assign(scratches_.size(), 0);
}

void Round::add_slices(const GatheredBatches& live, std::size_t count) {
  cut_slices(&live, live.events(), count);
  start(Workers::Stages::open(count));
}

void Round::close(const GatheredBatches* live, std::size_t end, RoundSizer::Size size,
                  std::function<void(Worker)> after_matching) {
  WEIR_CHECK(is_open_ && !(size.is_inline && (after_matching || job_)));
  is_open_ = false;
  after_matching_ = std::move(after_matching);
  has_part_for_update_ = after_matching_ && plan_.shards > 1;
  cut_slices(live, end, size.slices);
  if (!size.is_inline) return start({size.slices, plan_.shards + has_part_for_update_});
  for (std::size_t part = 0; part < size.slices + plan_.shards; ++part) run(part, {0, context_.work_clock});
}

void Round::cut_slices(const GatheredBatches* live, std::size_t end, std::size_t count) {
  const std::size_t first = next_event_, events = end - first;
  for (std::size_t slice = 0; slice < count; ++slice) {
    std::size_t cut = first + events * (slice + 1) / count;
    if (live) cut = live->start_near(cut, events / count / 2);
    slices_[slice_count_ + slice].assign(live, std::exchange(next_event_, cut), cut);
  }
  slice_count_ += count;
  first_stage_ = slice_count_;
}

void Round::start(Workers::Stages stages) {
  if (job_) return job_->extend(stages);
  job_ = context_.workers.start(Workers::Priority::live, stages, std::bind_front(&Round::run, this));
}

void Round::run(std::size_t part, Worker worker) {
  if (part < first_stage_) return match(part, worker);
  part -= first_stage_;
  if (!has_part_for_update_ || part > 0) encode(part - has_part_for_update_, worker);
  // It cannot be divided, so it is in the part that begins first.
  if (part == 0) update_index(worker);
}

void Round::match(std::size_t slice, Worker worker) {
  Stopwatch stopwatch(worker.clock);
  Slice::Plan plan = plan_;
  Work& work = work_of_workers_[worker.index];
  if (!plan.replayed) plan.job.work_limit -= std::min(plan.job.work_limit, work);
  slices_[slice].run(plan, slice == 0, *scratches_[worker.index], worker.clock);
  work += slices_[slice].costs().work.total();
  parts_[slice] = {worker.index, stopwatch.lap()};
}

void Round::encode(std::size_t shard, Worker worker) {
  Stopwatch stopwatch(worker.clock);
  encoders_[worker.index].run(delivered_slices(), std::span(shards_).first(plan_.shards), shard, most_bytes_);
  parts_[slice_count_ + shard] = {worker.index, stopwatch.lap()};
  if (shards_left_.fetch_sub(1, std::memory_order_acq_rel) == 1 && after_matching_) context_.workers.wake_loop();
}

void Round::update_index(Worker worker) {
  if (after_matching_) after_matching_(worker);
  for (const Part& slice : std::span(parts_).first(first_stage_))
    filters_.absorb(scratches_[slice.worker]->matcher.scratch());
}

void Round::wait() {
  if (!is_done()) job_->wait();
  if (job_) filters_.adopt_index_update(std::move(job_));
}

void Round::abandon() {
  job_.reset();
  is_open_ = false;
  clear();
}

void Round::cancel() {
  job_.reset();
  filters_.cancel_index_update();
}

std::span<const Slice> Round::delivered_slices() const {
  std::size_t count = 1;
  while (count < slice_count_ && !slices_[count - 1].has_stopped()) ++count;
  return slices().first(count);
}

void Round::report_to(RoundSizer& sizer) const {
  std::size_t events = 0;
  Work matching = 0, encoding = 0;
  for (std::size_t slice = 0; slice < slice_count_; ++slice) {
    events += slices_[slice].matched();
    matching += std::max(parts_[slice].measured, slices_[slice].costs().work.total());
  }
  for (std::size_t shard = 0; shard < plan_.shards; ++shard) encoding += parts_[slice_count_ + shard].measured;
  sizer.learn(events, matching, encoding);
}

void Round::clear() {
  WEIR_CHECK(!job_);
  filters_.thaw();
  for (std::size_t slice = 0; slice < slice_count_; ++slice) slices_[slice].clear();
  for (std::size_t shard = 0; shard < plan_.shards; ++shard) shards_[shard].clear();
  slice_count_ = next_event_ = 0;
}

}  // namespace weir
