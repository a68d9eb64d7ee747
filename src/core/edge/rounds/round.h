#pragma once

#include "core/edge/rounds/round_sizer.h"
#include "core/edge/rounds/slice.h"

namespace weir {

/// Turns a run of events into frames for clients. The Dispatcher owns it, and uses it again and again.
///
///     Slice          by events        decodes and matches, and lists the recipients of each event
///     FrameEncoder   by connections   makes frames of those lists
///
/// The edge's thread does a light round alone, a group of events at a time. If there is much to match, the workers take
/// slices ahead of it while it encodes. If there is much to encode too, they then share that.
class Round {
 public:
  Round(Context& context, FilterTable& filters);

  /// `shares` is the number of encoders, and `most_bytes` is for all of them together.
  void begin(std::size_t shares, std::size_t most_bytes);
  /// Takes the events from the index `first` and before `end`. `live` is null in a replay. The plan's limit on work is
  /// for each thread if the events are live, and otherwise for each slice. The results may be read until clear(), after
  /// which the round may be given further events.
  void run(const Slice::Plan& plan, const GatheredBatches* live, std::size_t first, std::size_t end,
           std::size_t slices);
  void clear();
  /// Returns the frames of each encoder.
  std::vector<EncodedFrames> finish();

  std::span<const Slice> slices() const { return std::span(slices_).first(slice_count_); }
  /// The slices up to the first that stopped. The events of later ones cannot be delivered without a gap.
  std::span<const Slice> delivered_slices() const;
  /// The index of the first live event that has not been delivered.
  std::size_t first_left() const;
  /// The most work of matching that one thread has done.
  Work longest() const { return std::ranges::max(work_of_workers_); }
  /// Tells the sizer what the round took.
  void report_to(RoundSizer& sizer) const;

  /// A signal handler on that worker's thread may use it.
  void move_samples_to(std::vector<WorkSample>& samples) {
    for (const auto& scratch : scratches_) scratch->sampler.move_to(samples);
  }
  const Matcher& matcher(std::size_t worker) const { return scratches_[worker]->matcher; }

 private:
  /// What one slice took, and on which worker.
  struct Matched {
    std::size_t worker = 0;
    Work measured = 0;
  };

  void match_and_encode();
  void divide_bytes();
  void match_ahead_of_encoding();
  void match(std::size_t slice, Worker worker, FrameEncoder* encoder);
  void encode(std::span<const Slice> slices, std::size_t share, Worker worker);

  Context& context_;
  FilterTable& filters_;
  std::vector<std::unique_ptr<SliceScratch>> scratches_;  ///< By worker.
  std::vector<Work> work_of_workers_;
  std::vector<Slice> slices_;
  std::vector<Matched> matched_;               ///< By slice.
  std::vector<FrameEncoder::Output> outputs_;  ///< By slot.
  // By share of the connections.
  std::vector<FrameEncoder> encoders_;
  std::array<Work, DeliveryList::kMostShares> encoding_{};

  Slice::Plan plan_;
  std::size_t most_bytes_ = 0, first_ = 0, slice_count_ = 0;
};

}  // namespace weir
