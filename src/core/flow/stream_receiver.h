#pragma once

#include "core/flow/replay.h"

namespace weir {

/// Takes what comes out of an Upstream: each stream's batches in order, with no gap and no overlap.
class BatchSink {
 public:
  virtual ~BatchSink() = default;
  /// The batch's marker is the latest fence that has passed on its stream. Events at or before `from` are repeats.
  virtual void consume(const flow::Batch& batch) = 0;
  virtual void on_shortage(flow::Stream, const Shortage&) {}
};

/// One stream's way into a broker. Batches may come from any parent and overlap or leave gaps; a gap is replayed
/// while what follows it waits.
class StreamReceiver {
 public:
  StreamReceiver(FlowTable& flows, flow::Stream stream, const Summary& summary, const Parents& parents,
                 BatchSink& consumer)
      : flows_(flows), stream_(stream), summary_(summary), parents_(parents), consumer_(consumer) {}

  /// Zero until the first batch.
  Offset cursor() const { return cursor_; }
  flow::FenceNumber passed() const { return passed_; }

  /// The batch's events were chosen by a summary that is known to cover the fence `covered`.
  void on(flow::Batch batch, flow::FenceNumber covered);
  void on(const Shortage& shortage) { consumer_.on_shortage(stream_, shortage); }
  void work();

 private:
  struct Waiting : flow::KeptBatch {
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
  BatchSink& consumer_;
  Offset cursor_ = 0;
  Instant moved_at_;
  flow::FenceNumber passed_ = 0;
  std::unique_ptr<Replay> repair_;
  std::deque<Waiting> waiting_;
  std::size_t waiting_bytes_ = 0;
};

}  // namespace weir
