#pragma once

#include <list>

#include "core/edge/catch_up_buffer.h"
#include "core/edge/dispatcher.h"
#include "core/edge/replay_turns.h"
#include "core/flow/upstream.h"

namespace weir {

/// Brings sessions that are behind back to the live path. Those that are waiting set out together, as a replay group.
/// It is replayed the logs as far as the edge's own catch-up buffer reaches back, and then that, until it is level with
/// the edge.
class CatchUp {
 public:
  struct Listener {
    virtual ~Listener() = default;
    virtual void on_caught_up(Session& session) = 0;
    virtual void on_events_lost(Session& session) = 0;
    /// The session has had the whole of a batch that took several turns, so a window could open where it is now.
    virtual void on_batch_finished(Session& session) = 0;
    /// The session cannot be sent the rest of the batch that it is in.
    virtual void on_overflowed(Session& session) = 0;
    virtual bool has_room(const Line& line) const = 0;
    /// Whether it has more unread than a connection may.
    virtual bool is_full(const Line& line) const = 0;
  };

  CatchUp(FlowTable& board, Dispatcher& dispatcher, const Upstream& upstream, Listener& listener);

  /// The session will be behind once it has been through its fence.
  void expect(const Session& session);
  /// The session has everything up to `sent`, and nothing after it until it has been replayed. Its filters must have
  /// been through a fence.
  void fall_behind(Session& session, OffsetVector sent);
  /// For a connection that is full. Returns true if its sessions keep their replay, which waits for the client to read.
  bool pause_for(const Line& line);
  /// Takes each of the edge's live batches.
  void record(const flow::Batch& batch);
  /// Whether start() would do anything.
  bool has_waiting() const { return !waiting_.empty(); }
  bool is_replaying() const { return std::ranges::count(replay_groups_, false, &ReplayGroup::is_paused) > 0; }
  bool has_replay_groups() const { return !replay_groups_.empty(); }
  std::size_t recorded_bytes() const { return catch_up_buffer_.bytes(); }
  /// The replays that have been waiting for a batch ever since then. A slow client is never the cause of that.
  std::vector<const Replay*> replays_waiting_since(Instant then) const;
  /// Sends off whoever can go. `now` is the edge's cut.
  void start(const OffsetVector& now);
  /// Every live batch so far must have been delivered.
  void work();

 private:
  struct ReplayGroup {
    bool is_far = false;
    Offsets cursor;
    /// Up to here the catch-up buffer may lack what some member is owed.
    Offsets joined;
    std::vector<SessionRef> members;
    std::unique_ptr<Summary> summary;
    std::optional<EncodedSummary> description;     ///< Only if it is lone.
    std::vector<std::unique_ptr<Replay>> replays;  ///< By stream. Null while it is not reading that log.
    /// The first barrier that a member's change or close is waiting for. No stream goes beyond it until all are there,
    /// or else the streams that are quickest to hand could fill a slow reader for ever.
    OffsetVector barrier;
    Instant last_delivery;
    bool is_paused = false;  ///< It waits for some member's client to read.

    /// The batch that is being delivered. One that is too much for a turn takes several, and `cursor` moves at its end.
    struct Batch {
      flow::Stream stream = 0;
      Offset to = 0;
      flow::EventList events = flow::EventList::for_clients();
      std::size_t next = 0;
      LongSearchResults long_searches;
    } batch;
    flow::Stream first_stream = 0;  ///< Which it reads first in a turn.
    bool is_within_batch = false;

    std::size_t filters() const;
    bool has_several_tenants() const;
    std::unique_ptr<Summary> summarise(const Settings& settings, LoadMarker& marker) const;
    bool waits_on(flow::Stream stream) const { return barrier && cursor[stream] >= (*barrier)[stream]; }
    bool has(const SessionRef& session) const { return session->replayed == &cursor; }
  };

  void start(const OffsetVector& now, bool far);
  bool is_ready(const Session& session, const Offsets& now, bool far) const;
  void find_barrier(ReplayGroup& replay_group) const;
  bool has_reader_with_room(const ReplayGroup& replay_group) const;
  /// Returns false if the replay group is paused and must stay so.
  bool resume(ReplayGroup& replay_group);
  bool is_orphan(const Session& session) const;
  bool is_lone(const ReplayGroup& replay_group, const Offsets& now) const;
  const Summary& summary_of(ReplayGroup& replay_group);
  std::unique_ptr<Replay> replay_for(ReplayGroup& replay_group, flow::Stream stream, Offset until);
  /// Returns true when the replay group is finished with.
  bool advance(ReplayGroup& replay_group);
  /// Returns true if it has no more to read of that log, for now.
  bool read_log(ReplayGroup& replay_group, flow::Stream stream);
  void read_catch_up_buffer(ReplayGroup& replay_group, flow::Stream stream, std::ptrdiff_t& budget);
  void deliver(ReplayGroup& replay_group, const flow::Batch& batch);
  void deliver_slice(ReplayGroup& replay_group);
  void resume_batch(ReplayGroup& replay_group);
  void trim_catch_up_buffer();

  FlowTable& board_;
  Dispatcher& dispatcher_;
  const Upstream& upstream_;
  Listener& listener_;
  std::vector<SessionRef> waiting_;
  std::list<ReplayGroup> replay_groups_;
  Instant next_start_;
  std::array<ReplayTurns, 2> turns_;  ///< For near replay groups, and for far ones.
  CatchUpBuffer catch_up_buffer_;
  std::size_t newly_recorded_bytes_ = 0;
};

}  // namespace weir
