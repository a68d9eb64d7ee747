#pragma once

#include <span>
#include <vector>

#include "core/flow/batch_matcher.h"
#include "ports/workers.h"

namespace weir {

/// Matches some batches against an index of summaries, and encodes for each child the events that it wants. The events
/// are cut into slices, which the workers share. A Downstream owns it.
class Selection {
 public:
  explicit Selection(Workers& workers) : workers_(workers), scratch_(workers.count()) {}

  /// Replaces the last selection. The index's tags are slots, and only those slots that are set in `slots` get any
  /// events. If it `is_worth_a_job`, the workers make it. The arguments must not change until finish().
  void start(const Index& index, std::span<const flow::Batch> batches, const std::vector<bool>& slots,
             bool is_worth_a_job);
  bool is_done() const { return !job_ || job_->is_done(); }
  /// Helps until it is done.
  void wait() const {
    if (job_) job_->wait();
  }
  struct Effort {
    Duration longest{};         ///< For which any one thread worked.
    bool has_given_up = false;  ///< See BatchMatcher::run().
  };
  /// Waits, and lets the index learn from the events. It adds each slot's share of the work to `work_by_slot`.
  Effort finish(Index& index, std::vector<Work>& work_by_slot);

  /// Appends what was selected for the slot from that one of the batches.
  void append(std::size_t batch, std::uint32_t slot, flow::EventWriter& to) const;
  /// How many of the events matched an entry of any slot.
  std::uint64_t matched() const;
  /// Frees the memory that is kept for later selections.
  void release() {
    pieces_.clear();
    first_pieces_.assign(1, 0);
  }

 private:
  struct Output {
    flow::EventWriter events;
    std::uint32_t matched = 0;  ///< The piece's count when it was last given an event, which it must not get twice.
  };
  /// What one slice has of one batch. A slice spans batches, since the index may take as long for few events as for
  /// many.
  struct alignas(64) Piece {
    const flow::Batch* batch = nullptr;
    std::uint32_t skip = 0, size = 0, matched = 0;
    std::size_t end = 0;          ///< Of its events, among those of the slice.
    std::vector<Output> outputs;  ///< By slot.
  };
  struct alignas(64) Scratch {
    flow::EventList events;
    BatchMatcher matcher;
    Effort effort;
  };

  void cut(std::span<const flow::Batch> batches);
  static void select(const Index& index, const std::vector<bool>& slots, std::span<Piece> slice, Scratch& scratch,
                     WorkClock* clock);

  Workers& workers_;
  std::vector<Scratch> scratch_;  ///< By worker.
  std::vector<Piece> pieces_;
  /// Where the pieces of each batch begin, and of each slice. Both end with the number of pieces in use.
  std::vector<std::size_t> first_pieces_ = {0}, slices_;
  std::unique_ptr<Job> job_;
};

}  // namespace weir
