#include "core/flow/selection.h"

namespace weir {
namespace {
/// Each slice has its own output for every child, so they are small only if there are workers to share them.
constexpr std::uint32_t kEventsInASharedSlice = 192, kEventsInASlice = 1024;
/// Fewer events are matched in about the time that it takes to wake a worker.
constexpr std::uint64_t kEventsWorthSharing = 2 * kEventsInASharedSlice;
}  // namespace

void Selection::make(Index& index, std::span<const flow::Batch> batches, const std::vector<bool>& slots) {
  std::size_t used = 0;
  std::uint64_t events = 0;
  for (const flow::Batch& batch : batches) events += batch.count;
  const bool is_shared = workers_.count() > 1 && events >= kEventsWorthSharing;
  const std::uint32_t size = is_shared ? kEventsInASharedSlice : kEventsInASlice;
  first_slices_.assign(1, 0);
  for (const flow::Batch& batch : batches) {
    for (std::uint32_t skip = 0; skip < batch.count; skip += size, ++used) {
      if (used == slices_.size()) slices_.emplace_back();
      slices_[used].batch = &batch;
      slices_[used].skip = skip;
      slices_[used].size = size;
    }
    first_slices_.push_back(used);
  }

  const auto task = [&](std::size_t part, Worker worker) {
    select(index, slots, slices_[part], scratch_[worker.index], worker.clock);
  };
  if (is_shared) {
    // The loop helps and waits, because the index and the children must not change meanwhile.
    workers_.start(Workers::Priority::live, used, task)->wait();
  } else {
    for (std::size_t part = 0; part < used; ++part) task(part, workers_.own_thread());
  }
  for (Scratch& scratch : scratch_) scratch.matcher.report_to(index);
}

void Selection::select(const Index& index, const std::vector<bool>& slots, Slice& slice, Scratch& scratch,
                       WorkClock* clock) {
  slice.matched = 0;
  slice.outputs.resize(slots.size());
  for (Output& output : slice.outputs) {
    output.events.clear();
    output.matched = 0;
  }
  scratch.events.clear();
  scratch.events.add(*slice.batch, slice.skip, slice.size);
  const auto add = [&](const flow::Event& event, const BatchMatcher::Tags& tags) {
    slice.matched += !tags.empty();
    for (const std::uint32_t slot : tags) {
      Output& output = slice.outputs[slot];
      if (!slots[slot] || output.matched == slice.matched) continue;
      output.matched = slice.matched;
      output.events.add(event);
    }
  };
  scratch.matcher.run(index, slots.size(), clock, scratch.events.each(), add);
}

void Selection::append(std::size_t batch, std::uint32_t slot, flow::EventWriter& to) const {
  for (std::size_t slice = first_slices_[batch]; slice < first_slices_[batch + 1]; ++slice)
    to.append(slices_[slice].outputs[slot].events);
}

std::uint64_t Selection::matched() const {
  std::uint64_t matched = 0;
  for (std::size_t slice = 0; slice < first_slices_.back(); ++slice) matched += slices_[slice].matched;
  return matched;
}

}  // namespace weir
