#pragma once

#include <set>

#include "core/edge/catch_up/catch_up_buffer.h"
#include "core/edge/catch_up/replay_members.h"
#include "core/edge/rounds/live_offsets.h"

namespace weir {

/// Whether the session is here because the broker that usually leads its group has fallen silent.
bool has_failed_over(const FlowTable& flows, const Session& session);
/// Whether most of that broker's site seems to have failed, so that many edges are taking sessions over at once.
bool has_lost_its_site(const FlowTable& flows, const Session& session);

/// Fetches the events of one replay group, which owns it. For each stream it replays the log, from a relay or the
/// primary, up to where the CatchUpBuffer has all that the members are owed. It then reads that buffer.
class ReplayFeed {
 public:
  /// The parts of the edge that all feeds use.
  struct Services {
    FlowTable& flows;
    const Upstream& upstream;
    LiveOffsets& offsets;
    const CatchUpBuffer& buffer;
    LoadMarker& load_marker;
  };
  /// A range of a stream that has been read.
  struct Range {
    Offset from, to;
    bool is_lost;
    std::size_t bytes;
    Epoch lost_before = 0;  ///< This and the next two are as in flow::Batch.
    bool is_loss_of_values = false;
    flow::Stream other_stream = 0;
  };

  /// The members must have joined the group. With `reads_before_fence`, a stream on which their fence has yet to pass
  /// is read unfiltered from its primary, and is not waited for.
  ReplayFeed(const Services& services, const ReplayMembers& group, bool reads_before_fence);
  ReplayFeed(const ReplayFeed&) = delete;

  /// Starts a replay of the stream's log if one is needed. Returns whether there are events after the group's cursor to
  /// be read. Call it in every turn for each stream that is wanted.
  bool poll(flow::Stream stream);
  /// Adds about a chunk of events to the list. poll() must have returned true. It begins nothing new at or beyond
  /// `stop`, and ends before an entry that was saved at or after `saved_before`. That must be later than next_time().
  Range read(flow::Stream stream, Offset stop, std::optional<wire::EventTime> saved_before, flow::EventList& events);
  /// When the stream's next event was saved, or zero if the next range has none. poll() must have returned true.
  wire::EventTime next_time(flow::Stream stream) const;

  /// Returns whether the members' fence has passed on some stream since the last call.
  bool note_fenced_streams();
  /// The group's cursor has been moved past events that were not read.
  void on_skipped(flow::Stream stream) { replays_[stream].reset(); }
  /// The members' records no longer say what they need.
  void on_filters_changing();

  bool reads_before_fence() const { return reads_before_fence_; }
  bool awaits_fence() const { return !unfenced_.empty(); }
  /// By stream. Each is null while that log is not being read.
  const std::vector<std::unique_ptr<Replay>>& replays() const { return replays_; }
  /// Whether it is waiting for logs, and none of them has sent anything for a while.
  bool is_starved() const;

 private:
  bool should_read_primaries() const;
  /// See flow::Batch::other_stream.
  bool awaits_other_stream(const Replay& replay) const;
  const Summary& summary();
  std::unique_ptr<Replay> replay_for(flow::Stream stream, Offset until);

  const Services services_;
  const ReplayMembers& group_;
  const bool reads_before_fence_;
  Offsets joined_;  ///< Up to here the buffer may lack what some member is owed.
  /// The latest fence of the members that joined early, and the streams on which it has not passed.
  flow::FenceNumber join_fence_ = 0;
  std::set<flow::Stream> unfenced_;
  bool has_changed_filters_ = false;
  std::unique_ptr<Summary> summary_;
  std::optional<EncodedSummary> encoded_summary_;  ///< Set only if should_read_primaries().
  std::vector<std::unique_ptr<Replay>> replays_;
};

}  // namespace weir
