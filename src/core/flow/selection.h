#pragma once

#include <span>
#include <vector>

#include "core/flow/batch_matcher.h"
#include "ports/workers.h"

namespace weir {

/// Matches some batches against an index of summaries, and encodes for each child the events that it wants. The batches
/// are cut into slices, which the workers share. A Downstream owns it.
class Selection {
 public:
  explicit Selection(Workers& workers) : workers_(workers), scratch_(workers.count()) {}

  /// Replaces the last selection, and returns when all is done. The index's tags are slots, and only those slots that
  /// are set in `slots` get any events.
  void make(Index& index, std::span<const flow::Batch> batches, const std::vector<bool>& slots);
  /// Appends what was selected for the slot from that one of the batches.
  void append(std::size_t batch, std::uint32_t slot, flow::EventWriter& to) const;
  /// How many of the events matched an entry of any slot.
  std::uint64_t matched() const;
  /// Frees the memory that is kept for later selections.
  void release() {
    slices_.clear();
    first_slices_.assign(1, 0);
  }

 private:
  struct Output {
    flow::EventWriter events;
    std::uint32_t matched = 0;  ///< The slice's count when it was last given an event, which it must not get twice.
  };
  struct alignas(64) Slice {
    const flow::Batch* batch = nullptr;
    std::uint32_t skip = 0, size = 0, matched = 0;
    std::vector<Output> outputs;  ///< By slot.
  };
  struct alignas(64) Scratch {
    flow::EventList events;
    BatchMatcher matcher;
  };

  static void select(const Index& index, const std::vector<bool>& slots, Slice& slice, Scratch& scratch,
                     WorkClock* clock);

  Workers& workers_;
  std::vector<Scratch> scratch_;  ///< By worker.
  std::vector<Slice> slices_;
  std::vector<std::size_t> first_slices_ = {0};  ///< By batch, and then the number of slices in use.
};

}  // namespace weir
