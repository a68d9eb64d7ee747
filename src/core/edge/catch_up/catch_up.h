#pragma once

#include "core/edge/catch_up/position_tokens.h"
#include "core/edge/catch_up/replay_admission.h"
#include "core/edge/progress/checkpoints.h"
#include "core/edge/rounds/dispatcher.h"
#include "core/edge/rounds/live_offsets.h"

namespace weir {

/// Makes sessions fall behind when they cannot be sent live events, and replays what they have missed until they are
/// live again. The Edge owns it.
///
/// Sessions that are waiting at the same time form a replay group, which has one cursor. ReplayAdmission chooses
/// them, and a ReplayFeed fetches their events. The members become live when the cursor has reached the edge's own
/// offsets on every stream. Each group matches its events afresh, so groups merge when more than a few are running.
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
  /// nowhere and it neither borrows its filters nor has a gap.
  bool join_early(Session& session);
  void on_stopping(Session& session) { leave_replay_group(session); }

  // ---- Falling behind ----

  /// Call it for each live batch. It buffers the batch if any session is behind. If the batch says that events were
  /// lost, the sessions that may have been owed them fall behind, and their replay finds the gap.
  void on_live_batch(const flow::Batch& batch);
  /// Call it with the result of each Dispatcher::run_round(). The sessions that missed events fall behind.
  void after_live_delivery(bool is_complete);
  /// The connection has too much unread. Its sessions fall behind, unless their replay group can wait for it.
  void on_connection_full(const ClientConnection& connection);
  /// Call it after each round, with how long that round's events had been at the edge. If the edge stays late, the
  /// tenants that take most of its time fall behind together, and the others are soon on time again.
  void leave_heavy_tenants_behind(Duration lateness);
  /// Sends what is left in the session's Diversion, and takes its replay back to where that became full.
  void end_look_ahead(Session& session);
  /// The same, but what is queued stays there.
  void go_back(Session& session);
  /// The session has everything up to `sent`, and is sent nothing more until it is in a replay group. Its stored
  /// filters must have been through a fence.
  void fall_behind(Session& session, OffsetVector sent);

  /// How far the edge has got with its live sessions, and with those of the tenant that it has left behind for want of
  /// time. A session whose client has not kept up does not count.
  OffsetVector delivered_to_all_that_keep_up(const Account* tenant);

  // ---- For changes ----

  /// Records that the session has been sent exactly what it is owed up to `sent`, in case it falls behind.
  void note_sent(Session& session, OffsetVector sent) { session.progress.edit().sent = std::move(sent); }
  /// Whether the session is behind, and check_barrier() may have something to do for it.
  bool needs_barrier_check(const Session& session) const;
  /// Gives a session that is behind a barrier at `fence` or a later one, if that has passed. If a change, a close or a
  /// gap is waiting for the barrier and the replay is beyond it, this returns the offsets that the session has reached.
  /// The client then has nothing from beyond those. Otherwise it returns null.
  OffsetVector check_barrier(Session& session, flow::FenceNumber fence);
  /// The same for a session that has a gap, but without the streams that are out of reach. The process that accepts the
  /// gap is sent those, from the offsets that are returned.
  OffsetVector check_streams_in_reach(Session& session, flow::FenceNumber fence);
  /// A stream is out of reach if it has yet to answer this fence.
  void set_overdue_fence(flow::FenceNumber fence) { overdue_fence_ = fence; }

  /// A change batch is about to open at those offsets. The session keeps its place in its replay group.
  void prepare_for_change(Session& session);

  // ---- Replaying ----

  /// Whether any session is waiting for a replay group.
  bool has_waiting() const { return !admission_.waiting().empty(); }
  bool is_replaying() const { return std::ranges::count(replay_groups_, false, &ReplayGroup::is_paused) > 0; }
  bool has_replay_groups() const { return !replay_groups_.empty(); }
  std::size_t buffered_bytes() const { return catch_up_buffer_.bytes(); }
  /// The replays that have been waiting for a batch ever since then. A slow client is never the cause of that.
  std::vector<const Replay*> replays_waiting_since(Instant then) const;
  /// Forms replay groups of the waiting sessions that are ready.
  void start_replays();
  /// Forms one of the sessions that have just borrowed their filters. It does not wait for their fence.
  void start_replay_for_borrowers();
  /// Call it before the turn's rounds. Replays go on if there was room then, so that live events cannot starve them.
  void note_room_to_write() { had_room_to_write_ = backlogs_.has_room_to_write(); }
  /// Advances each replay group. Every live batch so far must have been delivered.
  void work();

  PositionTokens& position_tokens() { return position_tokens_; }

 private:
  void skip_to_position(Session& session, const std::string& token);
  void stop_at_gap(Session& session, const flow::Batch& lost);
  /// See flow::Batch::other_stream.
  static void stop_if_other_has(Session& session, flow::Stream stream, const ReplayFeed::Range& range);
  /// The session has a gap already. Its next process goes on from `at`.
  static void stop_in_doubt(Session& session, flow::Stream stream, Offset at);
  static std::size_t end_before_doubt(ReplayGroup& replay_group, std::size_t end);
  /// Stops those that may have lost a change at or before that offset of the batch's stream.
  static void stop_members_in_doubt(ReplayGroup& replay_group, Offset next);
  /// The session has been sent everything up to `sent`, and some of what came after.
  void fall_behind_partly_sent(Session& session, OffsetVector sent);
  void fall_behind_live(Session& session);
  std::vector<Session*> live_sessions_owed_events() const;
  void drop_from_replay(Session& session);
  void leave_replay_group(Session& session);
  /// Moves the cursor past what only the members that have left were owed.
  void skip_ahead(ReplayGroup& replay_group);
  /// Lets the members go that the cursor is still far from reaching, so that they start a group of their own.
  void release_waiting_members(ReplayGroup& replay_group);
  /// Whether all its tenants are out of time, and others would wait for them.
  bool must_give_way(const ReplayGroup& replay_group) const;
  /// Returns false if it must wait.
  bool take_short_slice(ReplayGroup& replay_group, std::size_t giving_way);
  void schedule_review(ReplayGroup& replay_group) const;
  void limit_starved_groups();
  bool may_merge(const ReplayGroup& replay_group) const;
  /// Whether both have been running for a while, are nearly level, and one has no tenant that the other lacks.
  bool are_alike(const ReplayGroup& one, const ReplayGroup& other) const;
  /// Merges two running groups of that kind, if they are alike or there are more than the usual number.
  void merge_closest(bool far);
  void merge(ReplayGroup& one, ReplayGroup& other);
  bool are_most_behind() const;
  void make_live(Session& session);
  bool awaits_barrier(const Session& session) const;
  /// Returns true if the connection's sessions keep their replay group, which waits for the client to read.
  bool pause_for(const ClientConnection& connection);
  ReplayGroup& form_group(std::vector<SessionRef> members, bool far, bool reads_before_fence);
  /// Its members wait for another group. The caller must then remove it.
  void disband(ReplayGroup& replay_group);
  void find_barrier(ReplayGroup& replay_group) const;
  bool has_reader_with_room(const ReplayGroup& replay_group) const;
  /// Returns false if the replay group is paused and must stay so.
  bool resume(ReplayGroup& replay_group);
  /// Returns true if the replay group has caught up, or has no members left.
  bool advance(ReplayGroup& replay_group);
  bool is_failing_over(const ReplayGroup& replay_group) const;
  bool reads_oldest_first(const ReplayGroup& replay_group) const;
  void read_streams(ReplayGroup& replay_group);
  void read_most_urgent_first(ReplayGroup& replay_group, std::ptrdiff_t& budget);
  void read_oldest_first(ReplayGroup& replay_group, std::ptrdiff_t& budget);
  /// Delivers the stream's next batch, from its log or from the buffer. Returns false if it cannot just now.
  bool read_batch(ReplayGroup& replay_group, flow::Stream stream, std::ptrdiff_t& budget);
  void deliver(ReplayGroup& replay_group, flow::Stream stream, const ReplayFeed::Range& range);
  void deliver_slice(ReplayGroup& replay_group);
  /// Delivers the next few whole entries of the batch. Returns false if the turn's time ran out first.
  std::size_t space_checkpoints_in_time(ReplayGroup& replay_group, std::size_t end);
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
  ReplayAdmission admission_{flows_.context.clock, backlogs_};
  PositionTokens position_tokens_{flows_, offsets_};
  std::list<ReplayGroup> replay_groups_;
  bool had_room_to_write_ = true;
  Instant next_start_, late_since_ = kNever;
  CatchUpBuffer catch_up_buffer_;
  std::size_t newly_buffered_bytes_ = 0;
  flow::FenceNumber overdue_fence_ = 0;
};

}  // namespace weir
