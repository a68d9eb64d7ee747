#include "core/edge/rounds/round.h"

#include <numeric>

namespace weir {

Round::Round(Context& context, FilterTable& filters)
    : context_(context),
      filters_(filters),
      slices_(RoundSizer::most_slices(context.workers.count())),
      matched_(slices_.size()) {
  while (scratches_.size() < context.workers.count()) scratches_.push_back(std::make_unique<SliceScratch>(filters));
  while (encoders_.size() < DeliveryList::kMostShares) encoders_.emplace_back(filters.addresses());
}

void Round::begin(std::size_t shares, std::size_t most_bytes) {
  filters_.index_queued();
  plan_.shares = shares;
  most_bytes_ = most_bytes;
  outputs_.resize(filters_.addresses().connection_slots());
  for (std::size_t share = 0; share < shares; ++share) encoders_[share].begin(outputs_, share, most_bytes / shares);
}

std::vector<EncodedFrames> Round::finish() {
  std::vector<EncodedFrames> frames(plan_.shares);
  for (std::size_t share = 0; share < plan_.shares; ++share) frames[share] = encoders_[share].finish();
  return frames;
}

void Round::run(const Slice::Plan& plan, const GatheredBatches* live, std::size_t first, std::size_t end,
                std::size_t slices) {
  WEIR_CHECK(plan.shares == plan_.shares);
  first_ = first;
  plan_ = plan;
  slice_count_ = slices;
  work_of_workers_.assign(scratches_.size(), 0);
  encoding_ = {};
  const auto start_of = [&](std::size_t slice) { return first + (end - first) * slice / slices; };
  for (std::size_t slice = 0; slice < slices; ++slice) {
    slices_[slice].assign(live, start_of(slice), start_of(slice + 1));
    matched_[slice] = {};
  }
  context_.unlocked([this] {
    match_and_encode();
    for (const Matched& slice : std::span(matched_).first(slice_count_))
      scratches_[slice.worker]->matcher.teach(filters_.indexes());
  });
}

void Round::match_and_encode() {
  const bool has_one_encoder = plan_.shares == 1;
  if (slice_count_ > 1)
    match_ahead_of_encoding();
  else
    match(0, {0, context_.work_clock}, has_one_encoder ? &encoders_.front() : nullptr);
  if (has_one_encoder) return;
  divide_bytes();
  const auto encode_share = [this](std::size_t share, Worker worker) { encode(delivered_slices(), share, worker); };
  context_.workers.start(Workers::Priority::live, plan_.shares, encode_share)->wait();
}

/// No encoder knows what the others need. Each may have all the bytes if the deliveries are sure to fit, and a lone
/// connection always may. A replay would otherwise be cut short at the same place each time that it began again.
void Round::divide_bytes() {
  std::size_t unshared_bytes = 0;
  std::array<double, DeliveryList::kMostShares> items{};
  for (const Slice& slice : delivered_slices()) {
    unshared_bytes += slice.bytes();
    for (std::size_t share = 0; share < plan_.shares; ++share) items[share] += slice.deliveries().items[share].size();
  }
  const double all_items = std::reduce(items.begin(), items.end());
  for (std::size_t share = 0; share < plan_.shares; ++share)
    encoders_[share].allow(unshared_bytes <= most_bytes_ ? most_bytes_ : most_bytes_ * (items[share] / all_items));
}

/// If a slice stops early, the end of the job cancels those that have not begun.
void Round::match_ahead_of_encoding() {
  const std::unique_ptr<Job> job =
      context_.workers.start(Workers::Priority::live, slice_count_,
                             [this](std::size_t slice, Worker worker) { match(slice, worker, nullptr); });
  for (std::size_t slice = 0; slice < slice_count_; ++slice) {
    job->wait_for(slice);
    if (plan_.shares == 1) encode(slices().subspan(slice, 1), 0, {0, context_.work_clock});
    if (slices_[slice].has_stopped()) return;
  }
}

void Round::match(std::size_t slice, Worker worker, FrameEncoder* encoder) {
  Stopwatch stopwatch(worker.clock);
  Slice::Plan plan = plan_;
  Work& work = work_of_workers_[worker.index];
  if (!plan.replayed) plan.job.work_limit -= std::min(plan.job.work_limit, work);
  slices_[slice].run(plan, slice == 0, *scratches_[worker.index], worker.clock, encoder);
  work += slices_[slice].costs().work.total();
  matched_[slice] = {worker.index, stopwatch.lap() - slices_[slice].encoding()};
}

void Round::encode(std::span<const Slice> slices, std::size_t share, Worker worker) {
  Stopwatch stopwatch(worker.clock);
  for (const Slice& slice : slices) encoders_[share].write(slice.deliveries(), slice.costs().dropped);
  encoding_[share] += stopwatch.lap();
}

std::span<const Slice> Round::delivered_slices() const {
  std::size_t count = 1;
  while (count < slice_count_ && !slices_[count - 1].has_stopped()) ++count;
  return slices().first(count);
}

std::size_t Round::first_left() const {
  std::size_t index = first_;
  for (const Slice& slice : delivered_slices()) index += slice.passed();
  return index;
}

void Round::report_to(RoundSizer& sizer) const {
  RoundSizer::Measured measured{.encoding = std::reduce(encoding_.begin(), encoding_.end())};
  for (std::size_t slice = 0; slice < slice_count_; ++slice) {
    const MatchingCosts& costs = slices_[slice].costs();
    measured.events += slices_[slice].matched();
    measured.groups += costs.groups;
    measured.bit_programs += costs.bit_programs;
    measured.matching += matched_[slice].measured;
    measured.estimated += costs.work.total() - std::min(costs.work.total(), costs.missed_by_estimates);
    measured.encoding += slices_[slice].encoding();
  }
  sizer.learn(measured);
}

void Round::clear() {
  for (std::size_t slice = 0; slice < slice_count_; ++slice) slices_[slice].clear();
  slice_count_ = 0;
}

}  // namespace weir
