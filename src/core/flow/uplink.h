#pragma once

#include "core/flow/stream_receiver.h"

namespace weir {

/// By stream; null for those that are not wanted.
using StreamReceivers = std::vector<std::unique_ptr<StreamReceiver>>;

/// The child's end of a standing flow: keeps one parent told of the summary, and passes its batches to the stream
/// receivers.
class Uplink : public ChildEnd {
 public:
  Uplink(FlowTable& flows, const Summary& summary, const StreamReceivers& stream_receivers)
      : ChildEnd(flows), summary_(summary), stream_receivers_(stream_receivers) {}

  virtual bool carries(flow::Stream stream) const = 0;

  /// `encoded` is the change as flow::write_put() or write_drop() lays it out.
  void change(Summary::EntryId entry, const Term* term, Bytes encoded);
  void flush();
  virtual void fence(flow::FenceNumber number, std::uint32_t membership_size);
  void send_low_watermarks(const std::vector<flow::LowWatermark>& low_watermarks);

  void on(const flow::Batch& batch) override;
  void on(const flow::ShortOfRoom& message) override;

 protected:
  /// The latest fence that the choice of this batch's events is sure to have allowed for. A primary has no rival.
  virtual flow::FenceNumber covered_by(const flow::Batch&) { return std::numeric_limits<flow::FenceNumber>::max(); }
  /// From now on, the entries that overlap any of `regions` are sent as they change.
  void describe_within(std::vector<Term> regions) { regions_ = std::move(regions); }
  void send_entry(Summary::EntryId entry, const Term& term);
  void forget_summary();
  virtual void send_entries(Bytes changes) { send(flow::Entries{id(), changes}); }

  const Summary& summary_;
  const StreamReceivers& stream_receivers_;

 private:
  std::vector<Term> regions_;
  std::vector<bool> sent_;
  Buffer changes_, encoded_;
};

/// From one stream's primary, whoever that is. Only entries that overlap the stream's advertisement go up.
class StreamUplink final : public Uplink {
 public:
  StreamUplink(FlowTable& flows, const Summary& summary, const StreamReceivers& stream_receivers, flow::Stream stream)
      : Uplink(flows, summary, stream_receivers), stream_(stream) {}

  bool carries(flow::Stream stream) const override { return stream == stream_; }
  flow::Stream stream() const { return stream_; }
  /// Returns true if it has just attached, and so needs a fence.
  bool tend();
  void pause(bool is_paused);
  /// The primary sends everything until it has the whole summary, so that can go a slice at a time.
  bool is_describing() const { return describing_.has_value(); }
  /// Only when the summary has no changes waiting to be taken.
  void describe_slice();

  using Uplink::on;
  void on(const flow::Advertisement& advertisement) override;

 private:
  struct Describing {
    std::uint64_t advertisement;
    Summary::EntryId next = 0;
  };

  const flow::Stream stream_;
  std::optional<Describing> describing_;
  Instant attached_at_;
  bool is_paused_ = false;
};

/// From one relay, for any number of sublanes. They share one copy of the summary there.
class RelayUplink final : public Uplink {
 public:
  /// A summary sent `gently` takes seconds, and costs a relay little even if all its children send theirs at once.
  RelayUplink(FlowTable& flows, const Summary& summary, const StreamReceivers& stream_receivers, Link relay,
              std::uint32_t tier, bool gently);

  bool carries(flow::Stream stream) const override;
  void fence(flow::FenceNumber number, std::uint32_t membership_size) override;
  void on(const flow::Batch& batch) override;

  /// Whether the whole summary is on its way, so that the relay can be given sublanes.
  bool is_ready() const { return unsent_.empty(); }
  bool has_delivered() const { return has_delivered_; }
  flow::SublaneSet sublanes() const { return sublanes_; }
  bool is_unused() const { return !(sublanes_ | leaving_ | left_); }

  void take(flow::SublaneSet sublanes);
  /// They keep coming for a moment, while another relay gets going.
  void hand_on(flow::SublaneSet sublanes);
  void do_housekeeping();

 private:
  flow::FenceNumber covered_by(const flow::Batch& batch) override {
    return std::exchange(markers_[batch.stream], batch.marker);
  }
  void send_entries(Bytes changes) override;
  void send_sublanes() { send(flow::Sublanes{id(), sublanes_ | leaving_ | left_}); }

  flow::SublaneSet sublanes_ = 0, leaving_ = 0, left_ = 0;
  bool has_delivered_ = false, is_gentle_;
  std::vector<flow::FenceNumber> markers_ =
      std::vector<flow::FenceNumber>(stream_receivers_.size());  ///< The last, by stream.
  std::deque<std::string> unsent_;
  std::size_t newly_unsent_bytes_ = 0;
};

}  // namespace weir
