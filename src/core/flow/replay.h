#pragma once

#include <deque>
#include <optional>

#include "core/flow/flow_table.h"
#include "matching/summary/summary.h"

namespace weir {

/// The standing flows of an edge or a relay, as a replay sees them.
class Parents {
 public:
  virtual ~Parents() = default;
  /// Zero if they come straight from the streams' primaries.
  virtual std::uint32_t tier() const = 0;
  /// The flow that brings the stream just now, if there is one. Its relay has been sent the whole summary.
  virtual const ChildEnd* relay_of(flow::Stream stream) const = 0;
};

/// A summary as it is sent with a replay. One serves for any number of streams.
struct EncodedSummary {
  explicit EncodedSummary(const Summary& summary);

  std::size_t entries;
  std::vector<std::string> pieces;  ///< Each for one flow::Entries.
};

/// Reads one stream's offsets (from, until] again, from whoever can give them most cheaply, through any failure.
///
/// That is usually the stream's relay, which has the summary already, and shares the work among its children. The
/// primary is asked if there are no relays, or if the range is long and what is wanted of it is soon described.
class Replay : public ChildEnd {
 public:
  /// Of every event.
  Replay(FlowTable& flows, flow::Stream stream, Offset from, Offset until);
  /// Of at least the events that are covered both by `summary`, which is asked for only if it is needed, and by all
  /// that `parents` have been fenced for.
  Replay(FlowTable& flows, flow::Stream stream, Offset from, Offset until, const Parents& parents,
         std::function<const Summary&()> summary);
  /// Of at least the events described, straight from the primary. The description must outlive it.
  Replay(FlowTable& flows, flow::Stream stream, Offset from, Offset until, const EncodedSummary& description);

  /// The next batch, if there is one and this turn has time for it.
  std::optional<flow::KeptBatch> next();
  /// The same, for a caller that keeps its turns short by itself.
  std::optional<flow::KeptBatch> take();
  bool is_done() const { return received_ >= until_ && arrived_.empty(); }
  Offset until() const { return until_; }
  flow::Stream stream() const { return stream_; }
  /// Whether it has been waiting for its next batch ever since then.
  bool has_waited_since(Instant then) const { return received_ < until_ && arrived_.empty() && taken_at_ <= then; }

  void on(const flow::Batch& batch) override;

 private:
  void start();
  void widen_window();
  bool is_worth_describing() const;
  void describe(const EncodedSummary& description);

  const flow::Stream stream_;
  const Offset until_;
  Offset received_;
  const Parents* const parents_ = nullptr;
  const EncodedSummary* const description_ = nullptr;
  const std::function<const Summary&()> summary_;
  std::deque<flow::KeptBatch> arrived_;
  Instant taken_at_ = flows_.context.clock.now;  ///< Of the last batch, or when the replay was made.
  /// How many more batches may come unfiltered before the summary is sent after all. Zero if it will not be.
  std::uint32_t patience_ = 0;
  std::uint64_t window_ = flow::kReplayWindow;  ///< How many batches the sender may be ahead of take().
};

}  // namespace weir
