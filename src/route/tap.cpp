#include "route/tap.h"

namespace weir {

/// While a lane has two parents, a fence may pass through one before the other has heard of it. What the other leaves
/// out then proves nothing, so its batch is only a marker beyond a gap.
bool Tap::can_pass(flow::Batch& batch, flow::FenceNumber covered) const {
  if (covered < passed_) batch.from = batch.to;
  return batch.from <= cursor_;
}

void Tap::on(flow::Batch batch, flow::FenceNumber covered) {
  if (cursor_ == 0) cursor_ = batch.from;
  if (can_pass(batch, covered)) return pass_on(batch);
  if (waiting_bytes_ > board_.context.settings.link_backlog_bytes) {
    waiting_.clear();  // That only makes another gap.
    waiting_bytes_ = 0;
  }
  waiting_.push_back({flow::KeptBatch(batch), covered});
  waiting_bytes_ += batch.events.size() + sizeof batch;
}

void Tap::pass_on(flow::Batch batch) {
  if (batch.to <= cursor_) batch.events = {}, batch.lost = false;
  batch.from = cursor_;
  batch.to = cursor_ = std::max(cursor_, batch.to);
  batch.marker = passed_ = std::max(passed_, batch.marker);
  consumer_.consume(batch);
}

void Tap::work() {
  if (repair_ && waiting_.front().head.from <= cursor_) repair_.reset();  // Another parent has filled the gap.
  while (repair_) {
    if (const auto batch = repair_->next())
      pass_on(batch->get());
    else if (repair_->is_done())
      repair_.reset();
    else
      return;
  }
  for (; !waiting_.empty() && can_pass(waiting_.front().head, waiting_.front().covered); waiting_.pop_front()) {
    pass_on(waiting_.front().get());
    waiting_bytes_ -= waiting_.front().events.size() + sizeof(flow::Batch);
  }
  if (waiting_.empty()) return;
  // The summary as it is now will do: a filter added later has its fence, and so its marker, beyond this range.
  if (waiting_.front().covered < passed_) board_.context.notice("parent_behind_in_fences");
  board_.context.notice("gap_repaired", board_.context.roster.name_of(LogId{stream_}));
  repair_ = std::make_unique<Replay>(board_, stream_, cursor_, waiting_.front().head.from,
                                     [this]() -> const Summary& { return summary_; });
  board_.context.wake_at(board_.context.now);
}

}  // namespace weir
