#pragma once

#include <algorithm>
#include <span>

#include "base/check.h"
#include "base/time.h"
#include "core/flow/events.h"

namespace weir {

/// The live batches that one round delivers, in the order of their arrival. The Dispatcher owns it.
class GatheredBatches {
 public:
  void add(const flow::Batch& batch, Instant now) {
    if (empty()) began_ = now;
    heads_.push_back({batch, events_});
    if (!batch.events.owner) heads_.back().batch.events = batch.events.owned();
    bytes_ += batch.events.size() + sizeof(Head);
    if (batch.events.empty()) return;
    WEIR_CHECK(batch.count > 0);
    events_ += batch.count;
  }
  void clear() {
    heads_.clear();
    bytes_ = events_ = 0;
  }

  bool empty() const { return heads_.empty(); }
  /// When the first batch arrived.
  Instant began() const { return began_; }
  std::size_t events() const { return events_; }
  std::size_t bytes() const { return bytes_; }

  template <class Visit>
  void for_each(Visit visit) const {
    for (const Head& head : heads_) visit(head.batch);
  }

  /// The index of an event at which a Cursor can cheaply begin: `index` itself, or one at most `slack` before it.
  std::size_t start_near(std::size_t index, std::size_t slack) const {
    if (index >= events_) return events_;
    const std::size_t of_its_batch = head_of(index)->events_before;
    return index - of_its_batch <= slack ? of_its_batch : index;
  }

  /// Some of the events, for a worker. More batches may be added while it reads them.
  struct Range {
    struct Batch {
      Bytes events;
      Offset from;
    };

    std::vector<Batch> batches;
    std::size_t first = 0, end = 0;  ///< Indexes of events, counting through those batches.
  };
  /// Takes the events from the index `first` and before `end`, counting through all the batches.
  void copy_range(std::size_t first, std::size_t end, Range& range) const;

  /// Reads the events of a Range. It copies none.
  class Cursor {
   public:
    explicit Cursor(const Range& range);

    /// Reads as many as there are places for, leaves out duplicates, and returns how many it has kept.
    std::size_t read(std::span<wire::SplitPublication> places);
    std::size_t left() const { return end_ - std::max(next_, first_); }

   private:
    const std::span<const Range::Batch> batches_;
    const std::size_t first_, end_;
    std::size_t next_ = 0, next_batch_ = 0;
    Bytes rest_;  ///< Of the batch that is being read.
    Offset offset_ = 0, from_ = 0;
    flow::EventDecoder decoder_;
  };

 private:
  struct Head {
    flow::Batch batch;
    std::size_t events_before;
  };

  /// The batch that has that event.
  std::vector<Head>::const_iterator head_of(std::size_t index) const {
    return std::ranges::upper_bound(heads_, index, {}, &Head::events_before) - 1;
  }

  std::vector<Head> heads_;
  std::size_t events_ = 0, bytes_ = 0;
  Instant began_;
};

}  // namespace weir
