#pragma once

#include <algorithm>
#include <deque>
#include <limits>
#include <vector>

#include "base/time.h"
#include "core/flow/messages.h"

namespace weir {

/// The batches that a Relay has received and has yet to match, oldest first. The Relay owns it.
class BatchQueue {
 public:
  explicit BatchQueue(std::size_t streams) : streams_(streams) {}

  bool empty() const { return queue_.empty(); }
  std::size_t bytes() const { return bytes_; }
  /// When the first batch arrived. There must be one.
  Instant oldest() const { return queue_.front().arrived; }
  /// Whether the last take() left any batch behind.
  bool has_leftovers() const { return has_leftovers_; }

  void push(flow::Batch batch, Instant now) {
    batch.events = batch.events.owned();
    bytes_ += size_of(batch);
    ++streams_[batch.stream].queued;
    queue_.push_back({std::move(batch), now});
  }

  /// Removes the oldest batches until they come to so many bytes, and returns them stream by stream.
  std::vector<flow::Batch> take(std::size_t bytes) {
    std::vector<flow::Batch> taken;
    for (const std::size_t before = bytes_; !empty() && before - bytes_ < bytes; queue_.pop_front()) {
      const flow::Batch& batch = taken.emplace_back(std::move(queue_.front().batch));
      bytes_ -= size_of(batch);
      --streams_[batch.stream].queued;
      streams_[batch.stream].marker_taken = batch.marker;
    }
    has_leftovers_ = !empty();
    std::ranges::stable_sort(taken, {}, &flow::Batch::stream);
    return taken;
  }

  void drop(flow::Stream stream) {
    if (std::exchange(streams_[stream], {}).queued == 0) return;
    std::erase_if(queue_, [stream](const Queued& queued) { return queued.batch.stream == stream; });
    bytes_ = 0;
    for (const Queued& queued : queue_) bytes_ += size_of(queued.batch);
  }

  /// The marker of any later fence may still be in the queue.
  flow::FenceNumber last_fence_not_held() const {
    flow::FenceNumber last = std::numeric_limits<flow::FenceNumber>::max();
    for (const Stream& stream : streams_)
      if (stream.queued > 0) last = std::min(last, stream.marker_taken);
    return last;
  }

 private:
  struct Queued {
    flow::Batch batch;
    Instant arrived;
  };
  struct Stream {
    std::size_t queued = 0;
    flow::FenceNumber marker_taken = 0;
  };

  static std::size_t size_of(const flow::Batch& batch) { return sizeof(Queued) + batch.events.size(); }

  std::deque<Queued> queue_;
  std::vector<Stream> streams_;
  std::size_t bytes_ = 0;
  bool has_leftovers_ = false;
};

}  // namespace weir
