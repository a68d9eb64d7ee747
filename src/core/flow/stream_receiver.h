#pragma once

#include "core/flow/replay.h"

namespace weir {

/// Receives the output of an Upstream: each stream's batches in order, with no gap and no overlap. An edge and a relay
/// each implement it.
class BatchSink {
 public:
  virtual ~BatchSink() = default;
  /// The batch's marker is the latest fence that has passed on its stream. Events at or before `from` are duplicates,
  /// and must be ignored.
  virtual void consume(const flow::Batch& batch) = 0;
  /// While it is, it is given no batch. There must be a turn when that ends.
  virtual bool is_full() const { return false; }
  virtual void on_shortage(flow::Stream, const Shortage&) {}
};

/// Puts the batches of one stream in order. An Upstream owns one for each stream that it wants.
///
/// Batches may come from several parents, and may overlap or leave gaps. An overlap is trimmed. A gap is filled by a
/// replay, and the batches after it are held back until then, with their fence markers. They are also held back while
/// the sink is full. Those that there is no room to hold become a gap, so a backlog waits in the stream's log.
class StreamReceiver {
 public:
  StreamReceiver(FlowTable& flows, flow::Stream stream, const Summary& summary, const Parents& parents, BatchSink& sink)
      : flows_(flows), stream_(stream), summary_(summary), parents_(parents), sink_(sink) {}

  /// The offset up to which the stream has been passed to the sink. Zero until the first batch.
  Offset cursor() const { return cursor_; }
  /// The latest fence that has passed on this stream.
  flow::FenceNumber passed() const { return passed_; }

  /// `covered` is the latest fence whose summary the parent is known to have used when it chose the batch's events.
  void on(flow::Batch batch, flow::FenceNumber covered);
  void on(const Shortage& shortage) { sink_.on_shortage(stream_, shortage); }
  /// Starts and advances the repair of a gap, and passes on the batches that no longer have to wait.
  void work();

 private:
  struct Waiting : flow::OwnedBatch {
    flow::FenceNumber covered;
  };

  void pass_on(flow::Batch batch);
  bool can_pass(flow::Batch& batch, flow::FenceNumber covered) const;
  void pass_waiting();
  Offset end_of_gaps() const;

  FlowTable& flows_;
  const flow::Stream stream_;
  const Summary& summary_;
  const Parents& parents_;
  BatchSink& sink_;
  Offset cursor_ = 0;
  Instant moved_at_;  ///< When the cursor last advanced.
  flow::FenceNumber passed_ = 0;
  std::unique_ptr<Replay> repair_;
  std::deque<Waiting> waiting_;
  std::size_t waiting_bytes_ = 0;
};

}  // namespace weir
