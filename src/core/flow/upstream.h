#pragma once

#include <deque>

#include "core/flow/narrowing.h"
#include "core/flow/uplinks.h"

namespace weir {

/// The upstream side of an edge or a relay: a summary of what it wants, the flows that bring it, and fences.
class Upstream {
 public:
  /// An edge's: every sublane, from the nearest tier of relays.
  Upstream(FlowTable& flows, BatchSink& consumer);
  /// A relay's: no sublanes yet, from the tier above its own.
  Upstream(FlowTable& flows, BatchSink& consumer, std::uint32_t tier);

  void want(flow::SublaneSet sublanes);
  void pause(bool is_paused) { uplinks_.pause(is_paused); }

  Summary& summary() { return *summary_; }
  const Summary& summary() const { return *summary_; }
  Offset cursor(flow::Stream stream) const { return stream_receivers_[stream]->cursor(); }
  bool is_attached() const;
  const Uplinks& uplinks() const { return uplinks_; }

  /// Asks for a fence, and returns its number. It is always one that has not left yet: one already on its way may have
  /// had a marker cut before an event that the caller is owed.
  flow::FenceNumber request_fence();
  /// Whether a fence requested now would go in this turn. If not, there will be a turn when one would.
  bool may_fence() { return flows_.context.clock.due(next_fence_); }
  /// The latest fence that has passed on every stream. Every event acknowledged before it was requested has been
  /// consumed, and every event from here on that the summary covered by then will be.
  flow::FenceNumber passed() const;
  bool wants(flow::Stream stream) const { return stream_receivers_[stream] != nullptr; }
  /// Whether that fence has yet to pass on that stream.
  bool awaits(flow::Stream stream, flow::FenceNumber fence) const {
    return wants(stream) && stream_receivers_[stream]->passed() < fence;
  }

  void note_membership_size(std::uint32_t size) { membership_size_ = std::max(membership_size_, size); }
  void add_low_watermark(const flow::LowWatermark& low_watermark) { low_watermarks_.push_back(low_watermark); }

  /// Repairs gaps, and so may call the consumer.
  void repair_gaps();
  /// Sends what is due upstream. The totals say how many events it has consumed, and how many of those were wanted.
  void work(std::uint64_t pulled, std::uint64_t wanted);

 private:
  bool is_edge() const { return !relay_tier_; }
  std::uint32_t parent_tier() const;
  void narrow();
  void describe();
  void send_changes();
  void time_fences();

  FlowTable& flows_;
  BatchSink& consumer_;
  const std::uint32_t relay_tier_;  ///< Zero at an edge.
  const std::unique_ptr<Summary> summary_;
  flow::SublaneSet sublanes_ = 0;
  StreamReceivers stream_receivers_;
  Uplinks uplinks_{flows_, *summary_, stream_receivers_};
  std::uint32_t membership_size_ = 0;
  flow::FenceNumber requested_ = 0, sent_ = 0;
  Instant next_fence_, next_slice_;
  std::deque<std::pair<flow::FenceNumber, Instant>> timed_;  ///< An edge's fences that are on their way.
  Narrowing narrowing_;
  Instant last_slice_;
  std::vector<flow::LowWatermark> low_watermarks_;
  Buffer encoded_;
};

}  // namespace weir
