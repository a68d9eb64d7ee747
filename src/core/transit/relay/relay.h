#pragma once

#include "core/flow/delivery_tracker.h"
#include "core/flow/parent.h"
#include "core/flow/upstream.h"
#include "core/transit/relay/batch_queue.h"
#include "core/transit/relay/relay_replays.h"

namespace weir {

/// Receives some streams once for all its children, under a summary that covers their summaries, and forwards to each
/// child the events that it may want. The broker's Roles own one for each tier that it serves. See RelayGrid.
///
/// A relay has no durable state. Any broker becomes one when a child attaches to it, and stops being one when its last
/// child leaves. A batch tells a child that it has every event that it wanted in a range, so the relay must never send
/// a range that it did not receive under that child's summary.
///
/// Where it has much to index or to match, the workers do that, one job at a time. The job has the index and the
/// summaries to itself. The relay meanwhile only queues what arrives, so the broker's threads never wait for it.
class Relay : public Parent, private BatchSink {
 public:
  Relay(FlowTable& flows, std::uint32_t tier);

  Downstream& downstream() override { return downstream_; }
  const Upstream& upstream() const { return upstream_; }
  RelayReplays& relay_replays() { return replays_; }
  bool is_idle() const { return downstream_.is_idle(); }
  void on(Link from, const flow::Attach& attach) override;
  void on(Child& child, const flow::Fence& fence) override;
  void on(Child& child, const flow::LowWatermarks& low_watermarks) override;
  void on(Child& child, const flow::Streams& streams) override;
  void on(Child& child, const flow::Pause& pause) override {
    static_cast<RelayChild&>(child).is_paused = pause.is_paused;
  }
  void on(Child& child, const flow::Delivered& report) override;
  /// The first stream that the child takes, for reports.
  flow::Stream first_stream_of(const Child& child) const;
  void work();
  /// Call it before reading the index or a summary from outside. It waits for the job, if there is one.
  void settle() const;

 private:
  /// How far one child has got on one stream.
  struct Progress {
    bool is_wanted = false;
    /// Where the child's next batch starts. It is zero until the child's first fence has passed, because what we
    /// received before then was not chosen by the child's summary.
    Offset from = 0;
    flow::FenceNumber marker = 0;
    std::uint64_t withheld = 0;        ///< Events since the child's last batch.
    bool has_unsent_progress = false;  ///< Whether the stream has advanced since the child's last batch.
  };
  struct RelayChild : Child {
    bool wants_a_stream = false, wants_replaced = false, is_paused = false;
    bool may_flood = true;    ///< As it has been told.
    bool is_skipped = false;  ///< Whether it is sent nothing for now, because its link is congested.
    std::vector<Progress> streams;
  };

  void consume(const flow::Batch& batch) override;
  void on_shortage(flow::Stream stream, const Shortage& shortage) override;
  bool is_busy() const override { return indexing_ || !matching_.empty(); }
  /// Acts on the result of the job, if that is done.
  void end_job();
  void work_between_jobs();
  void answer_fences();
  std::size_t most_bytes_in_a_turn() const;
  bool is_forwarding_due();
  void begin_forwarding();
  void offer(std::span<const flow::Batch> batches);
  /// The batches are those that were offered.
  void forward(std::span<const flow::Batch> batches);
  /// Selected events are left for the next batch if that continues this one.
  void forward(RelayChild& child, const flow::Batch& batch, std::size_t place, bool is_continued);
  void send(RelayChild& child, flow::Stream stream, const SharedBytes& events = {}, std::uint32_t count = 0,
            bool lost = false);
  void send_progress(RelayChild& child);
  std::uint64_t most_backlog() const;
  bool is_congested(RelayChild& child) const;
  void apply_back_pressure();
  template <class Visit>
  void for_each_child(Visit&& visit);

  void update_streams();
  void grant_flooding();

  const std::uint32_t tier_;
  Upstream upstream_;
  std::vector<flow::Batch> matching_;  ///< The batches that have been offered, and have yet to be forwarded.
  Downstream downstream_;
  /// Batches that must be matched are gathered, because each would cost a frame for every child.
  BatchQueue pending_{context_.cluster.membership.shape.streams};
  Instant next_forwarding_;
  /// By stream, where the last range that was forwarded ended.
  std::vector<Offset> forwarded_to_ = std::vector<Offset>(context_.cluster.membership.shape.streams);
  std::vector<DeliveryTracker> delivery_trackers_ = std::vector<DeliveryTracker>(forwarded_to_.size());
  std::vector<Child*> recipients_;  ///< Scratch space for forward().
  Instant most_backed_up_at_;
  RelayReplays replays_;
  Instant shelters_until_;  ///< Until then some child's entries may be making us send everything to the others.
  bool grants_flooding_ = true, owes_housekeeping_ = false, has_just_indexed_ = false;
  bool are_children_backed_up_ = false, is_paused_ = false;
  std::unique_ptr<IndexingJob> indexing_;
};

}  // namespace weir
