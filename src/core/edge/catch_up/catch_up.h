#pragma once

#include <list>
#include <set>

#include "core/edge/catch_up/catch_up_buffer.h"
#include "core/edge/catch_up/replay_costs.h"
#include "core/edge/catch_up/replay_scheduler.h"
#include "core/edge/delivery/backlogs.h"
#include "core/edge/delivery/checkpoints.h"
#include "core/edge/delivery/dispatcher.h"
#include "core/edge/delivery/live_offsets.h"

namespace weir {

/// Makes sessions fall behind when they cannot be sent live events, and replays what they have missed until they are
/// live again. The Edge owns it.
///
/// Sessions that are waiting at the same time form a replay group, which has one cursor. For each stream, the group is
/// first replayed the log, from a relay or the primary, up to where the CatchUpBuffer begins. It then reads that
/// buffer. Its members become live when the cursor has reached the edge's own offsets on every stream.
///
/// A cursor never goes back, and skips only what every remaining member has had. Each member is sent only the events
/// beyond its own `sent` offsets.
///
/// A member that meets a gap, where a stream has lost events, gets no more of that stream. It stays behind and is sent
/// the other streams, until the ChangePipeline ends it at a barrier.
class CatchUp {
 public:
  /// Reports that a session has become live, or has finished a batch of events that took several turns. Either may let
  /// a change batch open.
  using OnProgress = std::function<void(Session&)>;

  CatchUp(FlowTable& flows, const Upstream& upstream, SessionRegistry& sessions, Dispatcher& dispatcher,
          LiveOffsets& offsets, const Backlogs& backlogs, Checkpoints& checkpoints, OnProgress on_progress);

  // ---- A session's beginning and end ----

  /// The session has been opened, and starts from its logged offsets. If it is resuming, its client may have more.
  void expect(Session& session, bool is_resuming);
  /// See LiveOffsets::passed().
  flow::FenceNumber fence_passed() const { return offsets_.passed(); }
  /// The session's stored filters have been through a fence. It becomes live if it is owed nothing, or else behind.
  void join(Session& session);
  /// The same while that fence is held up on some stream. The session is replayed the others, and each of the rest once
  /// the fence has passed there. Returns false, and does nothing, if it is owed no events, or the fence has passed
  /// nowhere and it does not borrow its filters.
  bool join_early(Session& session);
  void on_stopping(Session& session) { leave_replay_group(session); }

  // ---- Falling behind ----

  /// Call it for each live batch. It buffers the batch if any session is behind. If the batch says that events were
  /// lost, the sessions that may have been owed them fall behind, and their replay finds the gap.
  void on_live_batch(const flow::Batch& batch);
  /// Call it with the result of each Dispatcher::finish_round(). The sessions that missed events fall behind.
  void after_live_delivery(bool is_complete);
  /// The connection has too much unread. Its sessions fall behind, unless their replay group can wait for it.
  void on_connection_full(const ClientConnection& connection);
  /// The session has everything up to `sent`, and is sent nothing more until it is in a replay group. Its stored
  /// filters must have been through a fence.
  void fall_behind(Session& session, OffsetVector sent);

  // ---- For changes ----

  /// Records that the session has been sent exactly what it is owed up to `sent`, in case it falls behind.
  void note_sent(Session& session, OffsetVector sent) { session.progress.edit().sent = std::move(sent); }
  /// Whether the session is behind, and check_barrier() may have something to do for it.
  bool needs_barrier_check(const Session& session) const;
  /// Gives a session that is behind a barrier at `fence` or a later one, if that has passed. If a change, a close or a
  /// gap is waiting for the barrier and the replay is beyond it, this returns the offsets that the session has reached.
  /// The client then has nothing from beyond those. Otherwise it returns null.
  OffsetVector check_barrier(Session& session, flow::FenceNumber fence);

  /// A change batch is about to open at those offsets. The session keeps its place in its replay group.
  void prepare_for_change(Session& session);

  // ---- Replaying ----

  /// Whether any session is waiting for a replay group.
  bool has_waiting() const { return !waiting_.empty(); }
  bool is_replaying() const { return std::ranges::count(replay_groups_, false, &ReplayGroup::is_paused) > 0; }
  bool has_replay_groups() const { return !replay_groups_.empty(); }
  std::size_t buffered_bytes() const { return catch_up_buffer_.bytes(); }
  /// The replays that have been waiting for a batch ever since then. A slow client is never the cause of that.
  std::vector<const Replay*> replays_waiting_since(Instant then) const;
  /// Forms replay groups of the waiting sessions that are ready.
  void start_replays();
  /// Forms one of the sessions that have just borrowed their filters. It needs no place, since it does not read the
  /// edge's own index, and does not wait for their fence.
  void start_replay_for_borrowers();
  /// Advances each replay group. Every live batch so far must have been delivered.
  void work();

 private:
  struct ReplayGroup {
    bool is_far = false;  ///< Its members were more than kFarEntries behind.
    Offsets cursor;
    /// Up to here the catch-up buffer may lack what some member is owed.
    Offsets joined;
    std::vector<SessionRef> members;  ///< It still lists those that have left. See has().
    /// Its members' records no longer say what they need, so it must go by the edge's summary.
    bool has_changed_filters = false;
    /// The latest fence of the members that joined early, and the streams that are not read until it has passed there.
    flow::FenceNumber join_fence = 0;
    std::set<flow::Stream> unfenced;
    bool reads_before_fence = false;  ///< It reads those streams all the same, unfiltered, from their primaries.
    std::unique_ptr<Summary> summary;
    std::optional<EncodedSummary> encoded_summary;  ///< Set only if should_read_primaries().
    std::vector<std::unique_ptr<Replay>> replays;   ///< By stream. Null while it is not reading that log.
    /// The first barrier that a member's change or close is waiting for. No stream goes beyond it until all are there,
    /// or else the streams that are quickest to read could keep a slow client's connection full for ever.
    OffsetVector barrier;
    Instant last_delivery;
    bool is_paused = false;         ///< It waits for some member's client to read.
    bool has_lost_members = false;  ///< Since the last skip_ahead().
    /// When release_waiting_members() is next due, and where the cursor was when that was set.
    Instant next_review = kNever;
    Offsets reviewed;
    ReplayCosts costs;
    /// How many bytes of events it matches between two chances of a checkpoint. Many are quicker to match together.
    std::size_t step_bytes = 0;

    /// The batch that is being delivered. One that is too much for a turn takes several, and `cursor` moves at its end.
    struct Batch {
      flow::Stream stream = 0;
      Offset to = 0;
      flow::EventList events;
      std::size_t next = 0;
      LongSearchResults long_searches;
    } batch;
    flow::Stream first_stream = 0;  ///< The stream that it reads first in a turn.
    bool is_within_batch = false;

    bool has_at_most(std::size_t filters) const;
    std::uint64_t bytes_of_filters() const;
    bool has_several_tenants() const;
    BorrowedIndexes::Sources sources() const;
    std::unique_ptr<Summary> summarise(LoadMarker& marker) const;
    bool waits_on(flow::Stream stream) const { return barrier && cursor[stream] >= (*barrier)[stream]; }
    bool has(const SessionRef& session) const { return session->progress().replayed == &cursor; }
  };

  void stop_at_gap(Session& session, const flow::Batch& lost);
  /// The session has been sent everything up to `sent`, and some of what came after.
  void fall_behind_partly_sent(Session& session, OffsetVector sent);
  void fall_behind_live(Session& session);
  void drop_from_replay(Session& session);
  void leave_replay_group(Session& session);
  /// Moves the cursor past what only the members that have left were owed.
  void skip_ahead(ReplayGroup& replay_group);
  /// Lets the members go that the cursor is still far from reaching, so that they start a group of their own.
  void release_waiting_members(ReplayGroup& replay_group);
  /// Drops the tenants that hold up the rest. `before` is the work of replays before the group's part of this turn.
  void drop_costly_tenants(ReplayGroup& replay_group, const MatchingWork& before);
  void schedule_review(ReplayGroup& replay_group) const;
  bool holds_a_place(const ReplayGroup& replay_group, bool far) const;
  /// Whether it is waiting for logs, and none of them has sent anything for a while.
  bool is_starved(const ReplayGroup& replay_group) const;
  void limit_starved_groups();
  void make_live(Session& session);
  bool awaits_barrier(const Session& session) const;
  /// Returns true if the connection's sessions keep their replay group, which waits for the client to read.
  bool pause_for(const ClientConnection& connection);
  void start(const OffsetVector& now, bool far);
  /// Its members are the waiting sessions from `first` on.
  ReplayGroup& form_group(std::vector<SessionRef>::iterator first, const Offsets& now, bool far);
  bool is_ready(const Session& session, const Offsets& now, bool far) const;
  void note_fenced_streams(ReplayGroup& replay_group);
  void find_barrier(ReplayGroup& replay_group) const;
  bool has_reader_with_room(const ReplayGroup& replay_group) const;
  /// Returns false if the replay group is paused and must stay so.
  bool resume(ReplayGroup& replay_group);
  bool has_failed_over(const Session& session) const;
  bool should_read_primaries(const ReplayGroup& replay_group, const Offsets& now) const;
  const Summary& summary_of(ReplayGroup& replay_group);
  std::unique_ptr<Replay> replay_for(ReplayGroup& replay_group, flow::Stream stream, Offset until);
  /// Returns true if the replay group has caught up, or has no members left.
  bool advance(ReplayGroup& replay_group);
  void read_streams(ReplayGroup& replay_group);
  /// Delivers the stream's next batch, from its log or from the buffer. Returns false if it cannot just now.
  bool read_batch(ReplayGroup& replay_group, flow::Stream stream, std::ptrdiff_t& budget);
  void deliver(ReplayGroup& replay_group, const flow::Batch& batch);
  void deliver_slice(ReplayGroup& replay_group);
  /// Delivers the next few whole entries of the batch. Returns false if the turn's time ran out first.
  bool deliver_entries(ReplayGroup& replay_group);
  void resume_batch(ReplayGroup& replay_group);
  void trim_catch_up_buffer();

  FlowTable& flows_;
  const Upstream& upstream_;
  SessionRegistry& sessions_;
  Dispatcher& dispatcher_;
  LiveOffsets& offsets_;
  const Backlogs& backlogs_;
  Checkpoints& checkpoints_;
  const OnProgress on_progress_;
  OffsetVector delivered_;  ///< The edge's offsets after the last delivery of live events.
  std::vector<SessionRef> waiting_;
  std::list<ReplayGroup> replay_groups_;
  Instant next_start_;
  std::array<ReplayScheduler, 2> schedulers_;  ///< For near replay groups, and for far ones.
  CatchUpBuffer catch_up_buffer_;
  std::size_t newly_buffered_bytes_ = 0;
};

}  // namespace weir
