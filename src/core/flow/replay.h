#pragma once

#include <deque>
#include <optional>

#include "core/flow/flow_table.h"
#include "matching/summary/summary.h"

namespace weir {

/// What a replay needs to know about the live flows of an edge or a relay. Uplinks implements it.
class Parents {
 public:
  virtual ~Parents() = default;
  /// The tier of the stream's relay, or zero if the parents are the streams' primaries.
  virtual std::uint32_t tier_of(flow::Stream stream) const = 0;
  /// The live flow from the relay that now carries the stream, or null. That relay has been sent the whole summary.
  virtual const ChildEnd* relay_of(flow::Stream stream) const = 0;
};

/// A summary, encoded to be sent with a replay. The replays of any number of streams can share one.
struct EncodedSummary {
  /// If it would be over `most_bytes`, it has no frames.
  explicit EncodedSummary(const Summary& summary, std::size_t most_bytes = SIZE_MAX);

  std::size_t entries;
  std::vector<std::string> frames;  ///< Each is the body of one flow::Entries message.
};

/// Reads one stream's offsets (from, until] again, and yields the batches in order and without gaps. If its parent
/// fails, it resumes with another. Whoever needs the range owns it, and must poll next() or take() in every turn, since
/// those also start it.
///
/// It usually asks the stream's relay, which has the summary already and shares the work among its children. It asks
/// the primary if there are no relays, or if the range is long and the summary is small enough to send. It
/// also turns to the primary if the relay has long sent nothing.
class Replay : public ChildEnd {
 public:
  /// Replays every event, from the primary.
  Replay(FlowTable& flows, flow::Stream stream, Offset from, Offset until);
  /// Replays at least the events that are covered both by `summary` and by the summary that `parents` had at their last
  /// fence. The function `summary` is called only if it is needed.
  Replay(FlowTable& flows, flow::Stream stream, Offset from, Offset until, const Parents& parents,
         std::function<const Summary&()> summary);
  /// Replays at least the events that the summary covers, from the primary. The summary must outlive the replay.
  Replay(FlowTable& flows, flow::Stream stream, Offset from, Offset until, const EncodedSummary& encoded_summary);

  /// Returns the next batch, if one has arrived and this turn's ReplayAllowance is not spent.
  std::optional<flow::OwnedBatch> next();
  /// Like next(), but ignores the allowance. It is for a caller that limits its own work in a turn.
  std::optional<flow::OwnedBatch> take();
  /// Keeps it going as those two do, but takes nothing. Returns has_batch().
  bool poll();
  bool has_batch() const { return !arrived_.empty(); }
  /// The next batch. It must have one.
  flow::Batch peek() const { return arrived_.front().get(); }
  /// The next batch has been read up to that offset, which lies within it. Its earlier events become duplicates.
  void skip_to(Offset offset) { arrived_.front().head.from = offset; }
  bool is_done() const { return received_ >= until_ && arrived_.empty(); }
  Offset until() const { return until_; }
  flow::Stream stream() const { return stream_; }
  /// Whether no batch has arrived or been taken since then, although more are due.
  bool has_waited_since(Instant then) const { return received_ < until_ && arrived_.empty() && taken_at_ <= then; }

  void on(const flow::Batch& batch) override;

 private:
  void start(bool may_ask_relay);
  bool should_leave_relay();
  void widen_window();
  std::optional<EncodedSummary> summary_within(std::size_t bytes) const;
  void send_summary(const EncodedSummary& encoded_summary);

  const flow::Stream stream_;
  const Offset until_;
  Offset received_;
  const Parents* const parents_ = nullptr;
  const EncodedSummary* const encoded_summary_ = nullptr;
  const std::function<const Summary&()> summary_;
  std::deque<flow::OwnedBatch> arrived_;
  Instant taken_at_ = flows_.context.clock.now;  ///< When the last batch was taken, or else when the replay was made.
  Instant asked_relay_at_ = kNever;              ///< It is kNever while the parent is a primary.
  /// How many more unfiltered batches may arrive before the summary is sent. Zero if it is not going to be sent.
  std::uint32_t unfiltered_batches_left_ = 0;
  std::uint64_t window_ = flow::kReplayWindow;  ///< How many batches the sender may be ahead of take().
};

}  // namespace weir
