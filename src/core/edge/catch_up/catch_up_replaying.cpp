// How CatchUp advances its replay groups, and what it does when their members cannot keep together.

#include <queue>

#include "base/check.h"
#include "core/cluster/settings.h"
#include "core/edge/catch_up/catch_up.h"
#include "core/edge/sessions/settings.h"

namespace weir {
namespace {
/// Paused replay groups do not count as running, so that clients that do not read cannot keep others from catching up.
/// They have this limit of their own.
constexpr std::ptrdiff_t kMostPausedReplayGroups = 16;
/// A member waits for its group's cursor if that will reach it within this many reviews, at the present pace.
constexpr std::uint64_t kReviewsWorthWaiting = 4;
/// The end of the shortest run of whole entries that begins at `first` and has at least so many bytes.
std::size_t end_of_entries(const flow::EventList& events, std::size_t first, std::size_t least_bytes) {
  std::size_t end = first;
  for (std::size_t bytes = 0; end < events.size(); ++end) {
    if (end > first && bytes >= least_bytes && events[end].offset != events[end - 1].offset) break;
    bytes += events[end].publication.event.size();
  }
  return end;
}

/// For a session with a bookmark, the events from that time until the one that is returned count as equally old.
wire::EventTime end_of_period(wire::EventTime time, const Context& context) {
  constexpr Duration kLeastLength = 500ms;
  constexpr int kPartsOfAge = 16;
  const Duration age = context.read_time_of_day() - time * 1ns;
  return time + std::max(kLeastLength, age / kPartsOfAge) / 1ns;
}

/// The last offset that a session in doubt may be sent. Once it has stopped, that is beyond every event.
Offset sure_through(const Session& session, flow::Stream stream) {
  const Offset sent = (*session.progress().sent)[stream];
  if (is_stop(sent)) return sent;
  return std::max(sent, session.group->session_table().sure_through(session.record())[stream]);
}

}  // namespace

std::vector<const Replay*> CatchUp::replays_waiting_since(Instant then) const {
  std::vector<const Replay*> waiting;
  for (const ReplayGroup& replay_group : replay_groups_)
    for (const auto& replay : replay_group.feed->replays())
      if (replay && replay->has_waited_since(then)) waiting.push_back(replay.get());
  return waiting;
}

void CatchUp::find_barrier(ReplayGroup& replay_group) const {
  for (const SessionRef& member : replay_group.members) {
    const OffsetVector& barrier = member->progress().barrier.offsets;
    if (!replay_group.has(member) || !barrier || !awaits_barrier(*member)) continue;
    Offsets reached = *member->progress().sent;
    raise(reached, replay_group.cursor);
    if (is_short_of(reached, *barrier) && (!replay_group.barrier || is_short_of(*barrier, *replay_group.barrier)))
      replay_group.barrier = barrier;
  }
}

/// A session that falls behind again loses what its replay had fetched, and on a long path it would spend most of its
/// time fetching that again. A replay group that is reading a log therefore pauses instead, if all its members'
/// connections are full.
bool CatchUp::pause_for(const ClientConnection& connection) {
  // If the connection's sessions are not all in one replay group, they must fall behind and start again together, or
  // one group could starve the others.
  const auto has_whole_connection = [&](const ReplayGroup& replay_group) {
    return std::ranges::all_of(connection.sessions(), [&](const auto& entry) {
      const SessionRef& session = entry.second;
      return replay_group.has(session) || !session->may_be_owed_events();
    });
  };
  const auto replay_group = std::ranges::find_if(replay_groups_, has_whole_connection);
  if (replay_group == replay_groups_.end()) return false;
  if (replay_group->is_paused) return true;
  const auto could_go_on = [&](const SessionRef& member) {
    return replay_group->has(member) && !backlogs_.is_full(*member->connection);
  };
  const bool is_reading_a_log =
      std::ranges::any_of(replay_group->feed->replays(), [](const auto& replay) { return !!replay; });
  if (!is_reading_a_log || std::ranges::any_of(replay_group->members, could_go_on)) return false;
  if (std::ranges::count(replay_groups_, true, &ReplayGroup::is_paused) >= kMostPausedReplayGroups) return false;
  replay_group->is_paused = true;
  flows_.context.clock.wake_at(flows_.context.clock.now);
  return true;
}

bool CatchUp::has_reader_with_room(const ReplayGroup& replay_group) const {
  return std::ranges::any_of(replay_group.members, [&](const SessionRef& member) {
    return replay_group.has(member) && backlogs_.has_room_for_replay(*member->connection);
  });
}

bool CatchUp::resume(ReplayGroup& replay_group) {
  if (!replay_group.is_paused) return true;
  replay_group.is_paused = !has_reader_with_room(replay_group);
  if (replay_group.is_paused) {
    // No event tells us when a client has read, so poll.
    flows_.context.clock.wake_at(flows_.context.clock.now + flows_.context.settings[setting::heartbeat] / 16);
    return false;
  }
  replay_group.last_delivery = flows_.context.clock.now;
  find_barrier(replay_group);
  return true;
}

void CatchUp::deliver(ReplayGroup& replay_group, flow::Stream stream, const ReplayFeed::Range& range) {
  // A gap here would be a silent loss, and a step back would repeat events.
  WEIR_CHECK(range.from <= replay_group.cursor[stream] && replay_group.cursor[stream] < range.to);
  if (range.is_lost) {
    for (const SessionRef& member : replay_group.members) {
      if (!replay_group.has(member)) continue;
      // What it holds from before the gap may yet be discarded, so it meets the gap once its change has been answered.
      if (member->batch_size())
        drop_from_replay(*member);
      else if (range.other_stream != 0 && range.other_stream <= replay_group.cursor.size())
        stop_if_other_has(*member, stream, range);
      else
        stop_at_gap(*member, {.stream = stream,
                              .from = range.from,
                              .to = range.to,
                              .lost_before = range.lost_before,
                              .is_loss_of_values = range.is_loss_of_values});
    }
  }
  if (replay_group.next_review == kNever) schedule_review(replay_group);
  replay_group.batch.stream = stream;
  replay_group.batch.to = range.to;
  replay_group.batch.next = 0;
  replay_group.memory.long_searches.clear();
  deliver_slice(replay_group);
}

/// Such a group is large and will not last long, so it keeps its members together and gives the workers long steps.
bool CatchUp::is_failing_over(const ReplayGroup& replay_group) const {
  const Context& context = flows_.context;
  return replay_group.feed->reads_before_fence() && context.workers.count() > 1 &&
         context.clock.now - replay_group.began < context.settings[setting::heartbeat_timeout];
}

/// No step passes the offset beyond which a member may have lost a change. Returns where the next must end.
std::size_t CatchUp::end_before_doubt(ReplayGroup& replay_group, std::size_t end) {
  const ReplayGroup::Batch& batch = replay_group.batch;
  if (batch.next == end) return end;
  stop_members_in_doubt(replay_group, batch.events[batch.next].offset);
  for (const SessionRef& member : replay_group.in_doubt) {
    if (!replay_group.has(member)) continue;
    const Offset sure = sure_through(*member, batch.stream);
    while (batch.events[end - 1].offset > sure) --end;
  }
  return end;
}

/// Not even an event that its stored filters reject may be passed, since the filters that it is given may accept that.
void CatchUp::stop_members_in_doubt(ReplayGroup& replay_group, Offset next) {
  const flow::Stream stream = replay_group.batch.stream;
  for (const SessionRef& member : replay_group.in_doubt) {
    if (!replay_group.has(member)) continue;
    const Offset sure = sure_through(*member, stream);
    if (next > sure) stop_in_doubt(*member, stream, sure);
  }
}

void CatchUp::stop_if_other_has(Session& session, flow::Stream stream, const ReplayFeed::Range& range) {
  const Offsets& sent = *session.progress().sent;
  if (sent[range.other_stream - 1] == kStoppedAtGap && sent[stream] < range.to)
    stop_in_doubt(session, stream, std::max(sent[stream], range.from));
}

void CatchUp::stop_in_doubt(Session& session, flow::Stream stream, Offset at) {
  SessionProgress& progress = session.progress.edit();
  Offsets sent = *progress.sent, beyond = *progress.beyond_gaps;
  beyond[stream] = at;
  sent[stream] = kStoppedInDoubt;
  progress.sent = offset_vector_at(std::move(sent));
  progress.beyond_gaps = offset_vector_at(std::move(beyond));
}

/// A session's lag is judged by its offsets, which move only at checkpoints. Processes that each take a few events
/// would never reach one that comes by bytes, so theirs also come by the events' times. Returns where the step must
/// end.
std::size_t CatchUp::space_checkpoints_in_time(ReplayGroup& replay_group, std::size_t end) {
  const ReplayGroup::Batch& batch = replay_group.batch;
  if (replay_group.with_bookmarks.empty() || batch.next == end) return end;
  const auto time_of = [&](std::size_t at) { return wire::Source(batch.events[at].publication.publisher).time(); };
  wire::EventTime& checkpoint_at = replay_group.checkpoint_at[batch.stream];
  if (const wire::EventTime time = time_of(batch.next); time >= checkpoint_at) {
    for (const SessionRef& member : replay_group.with_bookmarks)
      if (replay_group.has(member)) checkpoints_.send_if_it_has_moved_on(*member);
    checkpoint_at = end_of_period(time, flows_.context);
  }
  for (std::size_t at = batch.next + 1; at < end; ++at)
    if (time_of(at) >= checkpoint_at && batch.events[at].offset != batch.events[at - 1].offset) return at;
  return end;
}

/// A checkpoint can stand only between two entries, since all the events of an entry have the same offset.
bool CatchUp::deliver_entries(ReplayGroup& replay_group) {
  ReplayGroup::Batch& batch = replay_group.batch;
  const std::size_t spacing = checkpoints_.spacing_bytes();
  const std::size_t step_bytes = is_failing_over(replay_group) ? SIZE_MAX : std::max(replay_group.step_bytes, spacing);
  std::size_t end = end_of_entries(batch.events, batch.next, step_bytes);
  if (!is_failing_over(replay_group)) end = space_checkpoints_in_time(replay_group, end);
  end = end_before_doubt(replay_group, end);
  batch.next = dispatcher_.deliver_replayed(batch.events, batch.next, batch.stream, replay_group.cursor,
                                            replay_group.memory, end);
  for (const Account* tenant : dispatcher_.overflows().take_tenants())
    for (const SessionRef& member : replay_group.members)
      if (replay_group.has(member) && member->account == tenant)
        dispatcher_.overflows().add_for_costly_filters(*member);
  for (const SessionRef& session : dispatcher_.overflows().take()) drop_from_replay(*session);
  if (batch.next < end) return false;
  Offset& cursor = replay_group.cursor[batch.stream];
  cursor = end == batch.events.size() ? batch.to : std::max(cursor, batch.events[end - 1].offset);
  stop_members_in_doubt(replay_group, cursor);
  dispatcher_.writer().on_entries_replayed(replay_group.cursor);
  // Of many connections, some are due for a checkpoint after any step. It was too long only if one was overdue.
  const std::size_t overdue_bytes = replay_group.is_lone() ? 0 : 2 * spacing;
  bool was_too_long = false;
  for (ClientConnection* connection : dispatcher_.writer().written()) {
    const std::uint64_t last = connection->checkpoints().last_number;
    const bool is_overdue = connection->output().bytes_since_routine >= overdue_bytes;
    checkpoints_.send_if_much_was_delivered(*connection);
    was_too_long |= is_overdue && connection->checkpoints().last_number != last;
  }
  const std::size_t longer = std::min(2 * std::max(replay_group.step_bytes, spacing), 16 * spacing);
  replay_group.step_bytes = was_too_long ? replay_group.step_bytes / 2 : longer;
  return true;
}

void CatchUp::deliver_slice(ReplayGroup& replay_group) {
  ReplayGroup::Batch& batch = replay_group.batch;
  bool has_time = deliver_entries(replay_group);
  while (has_time && batch.next < batch.events.size()) has_time = deliver_entries(replay_group);
  replay_group.last_delivery = flows_.context.clock.now;
  const bool is_finished = batch.next == batch.events.size();
  if (is_finished && !replay_group.is_within_batch) return;
  replay_group.is_within_batch = !is_finished;
  for (const SessionRef& member : replay_group.members) {
    if (!replay_group.has(member)) continue;
    member->progress.edit().is_within_batch = !is_finished;
    if (is_finished) on_progress_(*member);
  }
  flows_.context.clock.wake_at(flows_.context.clock.now);
}

/// A session that falls behind again starts from the beginning of its batch. If that is more than a connection may
/// have unread, it would never get through, so the replay group goes no faster than its fastest client.
void CatchUp::resume_batch(ReplayGroup& replay_group) {
  replay_group.is_paused |= !has_reader_with_room(replay_group);
  if (!resume(replay_group) &&
      std::ranges::count(replay_groups_, true, &ReplayGroup::is_paused) <= kMostPausedReplayGroups)
    return;
  for (const SessionRef& member : replay_group.members)
    if (replay_group.has(member) && (replay_group.is_paused || backlogs_.is_full(*member->connection)))
      drop_from_replay(*member);
  if (!replay_group.is_paused) deliver_slice(replay_group);
}

bool CatchUp::reads_oldest_first(const ReplayGroup& replay_group) const {
  return !replay_group.with_bookmarks.empty() && !is_failing_over(replay_group);
}

bool CatchUp::read_batch(ReplayGroup& replay_group, flow::Stream stream, std::ptrdiff_t& budget) {
  ReplayFeed& feed = *replay_group.feed;
  if (!replay_group.poll(stream)) return false;
  if (budget <= 0) {
    flows_.context.clock.wake_at(flows_.context.clock.now);
    return false;
  }
  replay_group.batch.events.clear();
  const Offset stop = replay_group.barrier ? (*replay_group.barrier)[stream] : std::numeric_limits<Offset>::max();
  std::optional<wire::EventTime> saved_before;
  if (reads_oldest_first(replay_group)) saved_before = end_of_period(feed.next_time(stream), flows_.context);
  const ReplayFeed::Range range = feed.read(stream, stop, saved_before, replay_group.batch.events);
  budget -= range.bytes + 1;
  deliver(replay_group, stream, range);
  return true;
}

void CatchUp::read_streams(ReplayGroup& replay_group) {
  if (!flows_.context.clock.due(replay_group.next_read)) return;
  // The group reads more than has just arrived, so that it gains however long the edge's turns are. That lengthens
  // them, and every step of a failover waits for one, so borrowers take less.
  constexpr std::size_t kMostWorkers = 4;
  const Context& context = flows_.context;
  const std::size_t workers = replay_group.is_lone() ? 1 : std::min(context.workers.count(), kMostWorkers);
  const std::size_t chunks = is_failing_over(replay_group) ? 4 : 2 * workers - 1;
  const std::size_t to_gain = is_failing_over(replay_group) ? newly_buffered_bytes_ * 3 / 2 : newly_buffered_bytes_ * 4;
  std::ptrdiff_t budget = chunks * context.settings[setting::chunk_bytes] + to_gain;
  if (reads_oldest_first(replay_group))
    read_oldest_first(replay_group, budget);
  else
    read_most_urgent_first(replay_group, budget);
  if (replay_group.is_lone() && budget <= 0) replay_group.next_read = context.clock.now + 1us;
}

void CatchUp::read_most_urgent_first(ReplayGroup& replay_group, std::ptrdiff_t& budget) {
  const auto urgency = [&](flow::Stream stream) { return replay_group.urgency_of(stream, offsets_.cursor(stream)); };
  std::priority_queue<std::pair<double, flow::Stream>> streams;
  for (flow::Stream stream = 0; stream < replay_group.cursor.size(); ++stream) streams.emplace(urgency(stream), stream);
  while (!streams.empty() && !replay_group.is_within_batch) {
    const flow::Stream stream = streams.top().second;
    streams.pop();
    if (read_batch(replay_group, stream, budget)) streams.emplace(urgency(stream), stream);
  }
}

/// Each process of a session with a bookmark may take only the start of its replay. A stream that always came later
/// would never be sent, and the session would expire. So the streams are merged by their events' times, and a log that
/// has yet to answer is waited for. A silent or slow one holds up the others only for a while.
void CatchUp::read_oldest_first(ReplayGroup& replay_group, std::ptrdiff_t& budget) {
  constexpr int kTimeoutsOfWaiting = 4;
  const Context& context = flows_.context;
  const Duration timeout = context.settings[setting::heartbeat_timeout];
  const bool may_wait = context.clock.now - replay_group.began < kTimeoutsOfWaiting * timeout;
  ReplayFeed& feed = *replay_group.feed;
  using Next = std::pair<wire::EventTime, flow::Stream>;
  std::priority_queue<Next, std::vector<Next>, std::greater<>> streams;
  bool is_waiting = false;
  const auto look_at = [&](flow::Stream stream) {
    if (replay_group.poll(stream))
      streams.emplace(feed.next_time(stream), stream);
    else if (const auto& replay = feed.replays()[stream]; replay && may_wait)
      is_waiting |= !replay->has_waited_since(context.clock.now - timeout);
  };
  for (flow::Stream stream = 0; stream < replay_group.cursor.size(); ++stream) look_at(stream);
  while (!streams.empty() && !replay_group.is_within_batch) {
    const auto [time, stream] = streams.top();
    streams.pop();
    if (is_waiting && time != 0) return;
    if (!read_batch(replay_group, stream, budget)) return;
    if (!replay_group.is_within_batch) look_at(stream);
  }
}

void CatchUp::skip_ahead(ReplayGroup& replay_group) {
  Offsets needed = *offsets_.current();
  for (const SessionRef& member : replay_group.members)
    if (replay_group.has(member)) lower(needed, *member->progress().sent);
  for (flow::Stream stream = 0; stream < needed.size(); ++stream) {
    if (needed[stream] <= replay_group.cursor[stream]) continue;
    replay_group.cursor[stream] = replay_group.origin[stream] = needed[stream];
    replay_group.feed->on_skipped(stream);
  }
}

void CatchUp::schedule_review(ReplayGroup& replay_group) const {
  replay_group.next_review = flows_.context.clock.now + flows_.context.settings[setting::heartbeat] / 3;
  replay_group.reviewed = replay_group.cursor;
}

/// Entries differ so much in size that only the group's pace can tell how long a member would wait. The sessions of one
/// connection stay together (see pause_for()).
void CatchUp::release_waiting_members(ReplayGroup& replay_group) {
  const std::uint64_t pace = entries_behind(replay_group.reviewed, replay_group.cursor);
  replay_group.next_review = kNever;
  const auto is_rival = [&](const ReplayGroup& other) { return other.holds_a_place(replay_group.is_far); };
  if (pace == 0 ||
      std::cmp_greater_equal(std::ranges::count_if(replay_groups_, is_rival), ReplayScheduler::kUsualReplays))
    return;
  boost::unordered_flat_set<const ClientConnection*> staying;
  const Offsets front = replay_group.front();  // Those that a merge has brought would only be merged again.
  for (const SessionRef& member : replay_group.members)
    if (replay_group.has(member) && !member->progress().has_gap &&
        entries_behind(front, *member->progress().sent) <= kReviewsWorthWaiting * pace)
      staying.insert(member->connection);
  if (staying.empty()) return;  // They would only form the same group again.
  for (const SessionRef& member : replay_group.members)
    if (replay_group.has(member) && !member->progress().has_gap && !staying.contains(member->connection))
      drop_from_replay(*member);
}

bool CatchUp::must_give_way(const ReplayGroup& replay_group) const {
  const auto has_time = [&](const SessionRef& member) {
    return replay_group.has(member) && !dispatcher_.is_out_of_time(member->account);
  };
  return !is_failing_over(replay_group) && std::ranges::none_of(replay_group.members, has_time) &&
         std::ranges::any_of(replay_group.members, std::bind_front(&ReplayGroup::has, &replay_group));
}

/// It may have all the time that nobody else wants. But if the machine is short of processors, it has only a quarter.
bool CatchUp::take_short_slice(ReplayGroup& replay_group, std::size_t giving_way) {
  Context& context = flows_.context;
  if (!replay_group.next_slice)
    context.telemetry.notice("replay_shortened", tenant_of(replay_group.members.front()->account));
  else if (!context.clock.due(*replay_group.next_slice))
    return false;
  const Duration slice = dispatcher_.shorten_replay(replay_group.memory, giving_way);
  const double shortage = std::clamp(context.clock.slowdown - 1, 0.0, 1.0);
  replay_group.next_slice = context.clock.now + 1us + std::chrono::duration_cast<Duration>(4 * shortage * slice);
  return true;
}

bool CatchUp::advance(ReplayGroup& replay_group) {
  const auto is_empty = [&] {
    return std::ranges::none_of(replay_group.members, std::bind_front(&ReplayGroup::has, &replay_group));
  };
  if (replay_group.is_within_batch) {
    // Even if this finishes the batch, the next waits a turn, so that change batches can open between the two.
    resume_batch(replay_group);
    return is_empty();
  }
  if (!resume(replay_group)) return is_empty();
  if (flows_.context.clock.now >= replay_group.next_review && !is_failing_over(replay_group))
    release_waiting_members(replay_group);
  if (std::exchange(replay_group.has_lost_members, false)) {
    if (is_empty()) return true;
    skip_ahead(replay_group);
  }
  // If the edge had never heard from such a stream, the cursor began far below what any member needs.
  if (replay_group.feed->note_fenced_streams()) skip_ahead(replay_group);
  // A stream that is out of reach must not hold up the others.
  const bool is_stalled =
      flows_.context.clock.now - replay_group.last_delivery > flows_.context.settings[setting::heartbeat_timeout];
  if (is_stalled) replay_group.barrier = nullptr;
  read_streams(replay_group);
  if (replay_group.is_within_batch) return is_empty();
  if (replay_group.barrier && !is_short_of(replay_group.cursor, *replay_group.barrier)) {
    replay_group.barrier = nullptr;
    flows_.context.clock.wake_at(flows_.context.clock.now);
  }
  if (replay_group.cursor != *offsets_.current() || replay_group.feed->awaits_fence()) return is_empty();
  const OffsetVector reached = offset_vector_at(replay_group.cursor);
  for (const SessionRef& member : replay_group.members) {
    if (!replay_group.has(member)) continue;
    WEIR_CHECK(member->state == Session::State::catching_up);
    if (member->progress().has_gap) {
      fall_behind(*member, offsets_.reached(*member));
      on_progress_(*member);
      continue;
    }
    member->progress.edit().replayed = nullptr;
    if (!member->batch_size()) member->progress.edit().sent = reached;
    make_live(*member);
  }
  flows_.context.telemetry.notice("caught_up", std::to_string(replay_group.members.size()) + " sessions");
  return true;
}

/// Buffering stops whenever no session is behind, so the buffer may end before the edge's offsets. Trimming also
/// unblocks a replay group that has reached such an end: once the buffer is empty, the group reads the rest from the
/// log.
void CatchUp::trim_catch_up_buffer() {
  Offsets needed(flows_.context.cluster.membership.shape.streams, std::numeric_limits<Offset>::max());
  for (const ReplayGroup& replay_group : replay_groups_) lower(needed, replay_group.cursor);
  for (const SessionRef& session : admission_.waiting()) lower(needed, *session->progress().sent);
  catch_up_buffer_.forget_through(needed);
}

bool CatchUp::are_most_behind() const {
  std::size_t behind = 0, live = 0;
  for (const auto& [id, connection] : sessions_.connections()) {
    for (const auto& [channel, session] : connection.sessions()) {
      behind += session->is_behind();
      live += session->state == Session::State::live;
    }
  }
  return behind > 0 && behind >= live;
}

void CatchUp::work() {
  if (dispatcher_.is_overrun() && (flows_.context.clock.housekeeping || (!has_waiting() && replay_groups_.empty())))
    dispatcher_.note_whether_most_are_behind(are_most_behind());
  if (!had_room_to_write_ && !replay_groups_.empty()) {
    // Poll: no event tells us when small writes have been made.
    flows_.context.clock.wake_at(flows_.context.clock.now + flows_.context.settings[setting::heartbeat] / 128);
    return;
  }
  for (const bool far : {false, true}) merge_closest(far);
  const std::size_t sharing =
      std::max<std::size_t>(std::ranges::count(replay_groups_, false, &ReplayGroup::is_paused), 1);
  const auto giving_way = std::ranges::count_if(replay_groups_, std::bind_front(&CatchUp::must_give_way, this));
  replay_groups_.remove_if([&](ReplayGroup& replay_group) {
    if (std::exchange(replay_group.waits_to_merge, false)) return false;
    dispatcher_.begin_replay(sharing, replay_group.has_several_tenants(),
                             replay_group.sources(dispatcher_.filters().indexes()));
    if (must_give_way(replay_group) && !take_short_slice(replay_group, giving_way)) return false;
    return advance(replay_group);
  });
  newly_buffered_bytes_ = 0;
  if (!has_waiting() && replay_groups_.empty())
    catch_up_buffer_.clear();
  else if (flows_.context.clock.housekeeping)
    trim_catch_up_buffer();
}

}  // namespace weir
