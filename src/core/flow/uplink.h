#pragma once

#include "core/flow/flood_policy.h"
#include "core/flow/stream_receiver.h"

namespace weir {

/// Indexed by stream. The receiver of a stream that is not wanted is null.
using StreamReceivers = std::vector<std::unique_ptr<StreamReceiver>>;

/// The child's end of a live flow, as opposed to a replay. It keeps one parent's copy of the summary up to date, and
/// passes that parent's batches to the stream receivers. Uplinks owns it.
class Uplink : public ChildEnd {
 public:
  Uplink(FlowTable& flows, const Summary& summary, const StreamReceivers& receivers)
      : ChildEnd(flows), summary_(summary), receivers_(receivers) {}

  virtual bool carries(flow::Stream stream) const = 0;

  /// Queues a change to the summary, with a null term for a drop. `encoded` is the same change as flow::write_put() or
  /// write_drop() writes it, so that it is encoded once for all uplinks.
  void change(Summary::EntryId entry, const Term* term, Bytes encoded);
  /// Sends the queued changes. It must be called before fence().
  void flush();
  /// It fills in the flow.
  virtual void fence(flow::Fence fence);
  void send_low_watermarks(const std::vector<flow::LowWatermark>& low_watermarks);
  void pause(bool is_paused);
  bool is_paused() const { return is_paused_; }
  /// Adds what has arrived since the last call.
  void take_traffic(FloodPolicy::Totals& totals);

  void on(const flow::Batch& batch) override;
  void on(const flow::ShortOfRoom& message) override;

 protected:
  /// The latest fence whose summary the parent is sure to have used for this batch. A primary is the stream's only
  /// parent, so it cannot be behind any fence that has passed.
  virtual flow::FenceNumber covered_by(const flow::Batch&) { return std::numeric_limits<flow::FenceNumber>::max(); }
  /// From now on, only entries that may overlap one of the regions are sent.
  void set_regions(std::vector<Term> regions) { regions_ = std::move(regions); }
  void send_entry(Summary::EntryId entry, const SummaryEntry& term);
  /// Call after attaching to a new parent, which has none of the entries.
  void forget_summary();
  virtual void send_entries(Bytes changes) { send_soon(flow::Entries{id(), changes}); }

  const Summary& summary_;
  const StreamReceivers& receivers_;
  bool is_paused_ = false;  ///< As the present parent has been told.

 private:
  std::vector<Term> regions_;
  std::vector<bool> sent_;  ///< By entry id: whether the parent has the entry.
  Buffer changes_, encoded_;
  std::uint64_t events_ = 0, bytes_ = 0, withheld_ = 0;  ///< Since take_traffic().
};

/// A live flow from one stream's primary. It follows the primary when that changes. Only the entries that overlap the
/// stream's advertisement are sent.
class StreamUplink final : public Uplink {
 public:
  StreamUplink(FlowTable& flows, const Summary& summary, const StreamReceivers& receivers, flow::Stream stream)
      : Uplink(flows, summary, receivers), stream_(stream) {}

  bool carries(flow::Stream stream) const override { return stream == stream_; }
  flow::Stream stream() const { return stream_; }
  /// Attaches to the stream's current primary if necessary. Returns true if it has just attached, and so needs a fence.
  bool keep_attached();
  /// Whether part of the summary has yet to be sent. The primary sends every event until it has the whole summary, so
  /// the summary can go a slice at a time.
  bool is_syncing_summary() const { return sync_.has_value(); }
  /// Call only when the summary has no changes that have yet to be taken.
  void send_summary_slice();

  using Uplink::on;
  void on(const flow::Advertisement& advertisement) override;

 private:
  struct SummarySync {
    std::uint64_t advertisement;
    Summary::EntryId next = 0;
  };

  const flow::Stream stream_;
  std::optional<SummarySync> sync_;
  Instant attached_at_;
};

/// A live flow from one relay, for any number of streams, which share one copy of the summary there. It never attaches
/// again: Uplinks replaces it when its link fails.
class RelayUplink final : public Uplink {
 public:
  /// A `throttled` summary takes seconds to send, but costs the relay little even if all its children send theirs at
  /// once.
  RelayUplink(FlowTable& flows, const Summary& summary, const StreamReceivers& receivers, Link relay,
              std::uint32_t tier, bool throttled);

  bool carries(flow::Stream stream) const override;
  void fence(flow::Fence fence) override;
  void on(const flow::Batch& batch) override;
  void on(const flow::FloodGrant& grant) override;

  std::uint32_t tier() const { return tier_; }
  bool may_flood() const { return may_flood_; }
  /// Whether the relay has required flooding since the last call.
  bool take_demand_to_flood() { return std::exchange(must_flood_, false); }

  /// Whether the whole summary is on its way, so that the relay can be given streams.
  bool is_ready() const { return unsent_.empty(); }
  /// Sends at once what is left of a throttled summary.
  void hurry() { send_unsent(std::numeric_limits<std::ptrdiff_t>::max()); }
  bool has_delivered() const { return has_delivered_; }
  /// Whether it carries no stream, not even one that it has given up.
  bool is_unused() const { return streams_carried_ == 0; }

  void add_stream(flow::Stream stream);
  /// Gives up the stream. The relay goes on sending it until the second housekeeping turn from now, so that its next
  /// relay has time to start.
  void release_stream(flow::Stream stream);
  /// Tells the relay which streams to carry, if that has changed. It must be called before fence().
  void send_streams();
  void do_housekeeping();

 private:
  flow::FenceNumber covered_by(const flow::Batch& batch) override {
    return std::exchange(streams_[batch.stream].marker, batch.marker);
  }
  void send_entries(Bytes changes) override;
  void send_unsent(std::ptrdiff_t quota);

  struct Stream {
    /// A stream that has been released goes back one state in each housekeeping turn.
    enum State : std::uint8_t { absent, released_earlier, released, served } state = absent;
    flow::FenceNumber marker = 0;  ///< Of the last batch.
  };

  const std::uint32_t tier_;
  std::vector<Stream> streams_ = std::vector<Stream>(receivers_.size());
  std::size_t streams_carried_ = 0;
  bool have_streams_changed_ = false, has_delivered_ = false, may_flood_ = true, must_flood_ = false, is_throttled_;
  std::deque<std::string> unsent_;  ///< The frames of a throttled summary that have yet to be sent.
  std::size_t newly_unsent_bytes_ = 0;
};

}  // namespace weir
