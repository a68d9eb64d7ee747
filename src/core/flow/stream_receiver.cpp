#include "core/flow/stream_receiver.h"

#include "base/check.h"
#include "core/cluster/settings.h"

namespace weir {

/// Returns whether the batch follows on from the cursor. While a lane has two parents, a fence may pass through one
/// before the other has heard of it. The other may then leave out events that we need, so its batch is reduced to an
/// empty range at its end, and the rest becomes a gap.
bool StreamReceiver::can_pass(flow::Batch& batch, flow::FenceNumber covered) const {
  if (covered < passed_) batch.from = batch.to;
  return batch.from <= cursor_;
}

void StreamReceiver::on(flow::Batch batch, flow::FenceNumber covered) {
  if (cursor_ == 0) cursor_ = batch.from;
  if (can_pass(batch, covered) && !sink_.is_full()) return pass_on(batch);
  if (waiting_bytes_ > flows_.context.settings[setting::link_backlog_bytes]) {
    // The queue is full. We keep the oldest batches, so that every repair lets some markers through, however long it
    // takes. Of newer batches we keep only the end and the marker, which makes another gap. The first batch in the
    // queue is never moved forward in this way, or no repair would ever reach it.
    if (flow::Batch& last = waiting_.back().head; last.from == last.to && waiting_.size() > 1) {
      last.from = last.to = std::max(last.to, batch.to);
      last.marker = std::max(last.marker, batch.marker);
      return;
    }
    batch = {batch.flow, batch.stream, batch.to, batch.to, batch.marker};
  }
  waiting_.push_back({flow::OwnedBatch(batch), covered});
  waiting_bytes_ += batch.events.size() + sizeof batch;
}

void StreamReceiver::pass_on(flow::Batch batch) {
  WEIR_CHECK(batch.from <= cursor_);  // No gap is ever passed on.
  if (batch.to <= cursor_) {
    batch.events = {};
    batch.count = 0;
    batch.lost = false;
  }
  if (batch.to > cursor_) moved_at_ = flows_.context.clock.now;
  batch.from = cursor_;
  cursor_ = std::max(cursor_, batch.to);
  passed_ = std::max(passed_, batch.marker);
  batch.to = cursor_;
  batch.marker = passed_;
  sink_.consume(batch);
}

void StreamReceiver::pass_waiting() {
  for (; !waiting_.empty() && !sink_.is_full(); waiting_.pop_front()) {
    if (!can_pass(waiting_.front().head, waiting_.front().covered)) break;
    pass_on(waiting_.front().get());
    waiting_bytes_ -= waiting_.front().events.size() + sizeof(flow::Batch);
  }
  WEIR_CHECK(waiting_.empty() == (waiting_bytes_ == 0));
}

/// Returns where the last known gap ends, so that one replay can fill them all. A parent that is behind in fences makes
/// a gap with every batch, far faster than they could be repaired one by one.
Offset StreamReceiver::end_of_gaps() const {
  Offset end = cursor_, cursor = cursor_;
  flow::FenceNumber passed = passed_;
  for (const Waiting& waiting : waiting_) {
    const Offset from = waiting.covered < passed ? waiting.head.to : waiting.head.from;
    if (from > cursor) end = from;
    cursor = std::max(cursor, waiting.head.to);
    passed = std::max(passed, waiting.head.marker);
  }
  return end;
}

void StreamReceiver::work() {
  pass_waiting();  // This comes first too, or a long repair that keeps the sink full would let no marker through.
  while (const auto batch = repair_ && !sink_.is_full() ? repair_->next() : std::nullopt) pass_on(batch->get());
  pass_waiting();
  if (repair_ && cursor_ >= repair_->until()) repair_.reset();  // Another parent may have filled the gap.
  if (repair_ || waiting_.empty() || sink_.is_full()) return;
  Context& context = flows_.context;
  if (waiting_.front().covered < passed_) {
    // The parent that is ahead in fences will fill the gap in a moment, unless it has gone.
    if (!context.clock.due(moved_at_ + context.settings[setting::heartbeat] / 8)) return;
    context.telemetry.notice("parent_behind_in_fences");
  }
  context.telemetry.notice("gap_repaired", context.cluster.membership.name_of(LogId{stream_}));
  // The current summary is enough. A filter that is added later takes effect at its fence's marker, which lies beyond
  // this range.
  repair_ = std::make_unique<Replay>(flows_, stream_, cursor_, end_of_gaps(), parents_,
                                     [this]() -> const Summary& { return summary_; });
  context.clock.wake_at(context.clock.now);
}

}  // namespace weir
