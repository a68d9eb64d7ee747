#pragma once

#include <algorithm>
#include <deque>
#include <span>

#include "base/check.h"
#include "base/time.h"
#include "core/flow/events.h"

namespace weir {

/// The live batches that wait for a round, in the order of their arrival. The Dispatcher owns it.
class GatheredBatches {
 public:
  /// The first few batches, which one round delivers.
  struct Front {
    std::size_t batches = 0, events = 0, bytes = 0;
  };

  void add(const flow::Batch& batch, Instant now);
  /// As many batches as come within both limits, but at least one with events.
  Front front(std::size_t most_events, std::size_t most_bytes) const;
  void drop(Front front);

  bool empty() const { return heads_.empty(); }
  const flow::Batch& operator[](std::size_t index) const { return heads_[index].batch; }
  /// When the first batch arrived.
  Instant began() const { return heads_.front().arrived; }
  std::size_t events() const { return events_added_ - events_dropped_; }
  std::size_t bytes() const { return bytes_; }

  /// Some of the events, for a worker.
  struct Range {
    struct Batch {
      Bytes events;
      Offset from;
      flow::Stream stream;
    };

    /// How many events, duplicates among them, it takes to have so many that are not.
    std::size_t length_with(std::size_t events) const;
    /// The stream of the batch in which those bytes lie.
    flow::Stream stream_of(Bytes part) const;

    std::vector<Batch> batches;
    std::size_t first = 0, end = 0;  ///< Indexes of events, counting through those batches.
    bool wants_replaced = true;      ///< If not, the values that events replace count as duplicates.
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
    const bool wants_replaced_;
    std::size_t next_ = 0, next_batch_ = 0;
    Bytes rest_;  ///< Of the batch that is being read.
    Offset offset_ = 0, from_ = 0;
    flow::EventDecoder decoder_;
  };

 private:
  struct Head {
    flow::Batch batch;
    std::size_t events_before;  ///< Those that have been dropped count too.
    Instant arrived;

    std::size_t events() const { return batch.events.empty() ? 0 : batch.count; }
    std::size_t bytes() const { return batch.events.size() + sizeof(Head); }
  };

  std::deque<Head> heads_;
  std::size_t events_added_ = 0, events_dropped_ = 0, bytes_ = 0;
};

}  // namespace weir
