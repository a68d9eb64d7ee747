#include "core/edge/catch_up.h"

#include "base/check.h"
#include "core/edge/group.h"

namespace weir {
namespace {

using State = Session::State;

/// These are besides the others, so that clients that do not read cannot keep everybody else from catching up.
constexpr std::ptrdiff_t kMostPausedReplayGroups = 16;
/// A filter counts as one more for each so many bytes of its cost.
constexpr std::size_t kBytesOfALargeFilter = 4096;
/// Sessions that were away for long travel apart, so that they do not hold up those that only missed a moment.
constexpr std::uint64_t kFarEntries = 4096;
/// For more filters than this, the edge's own summary is about as tight, and costs nothing to make.
constexpr std::size_t kMostFiltersToSummarise = 1500;
/// Within these, describing a lone replay group to every primary costs less than its relays' fetching the whole feed.
constexpr std::size_t kMostLoneFilters = 25'000;
constexpr std::uint64_t kLeastLoneEntries = 256;

bool is_behind_by(std::uint64_t entries, const Offsets& sent, const Offsets& now) {
  for (std::size_t stream = 0; stream < now.size(); ++stream)
    if (count_of(now[stream]) > count_of(sent[stream]) + entries) return true;
  return false;
}

std::uint64_t entries_behind(const Offsets& sent, const Offsets& now) {
  std::uint64_t entries = 0;
  for (std::size_t stream = 0; stream < now.size(); ++stream)
    entries += count_of(now[stream]) - std::min(count_of(now[stream]), count_of(sent[stream]));
  return entries;
}

}  // namespace

CatchUp::CatchUp(FlowTable& board, Dispatcher& dispatcher, const Upstream& upstream, Listener& listener)
    : board_(board),
      dispatcher_(dispatcher),
      upstream_(upstream),
      listener_(listener),
      catch_up_buffer_(board.context.settings.catch_up_buffer_bytes, board.context.settings.chunk_bytes / 8) {}

void CatchUp::record(const flow::Batch& batch) {
  if (waiting_.empty() && replay_groups_.empty()) return;
  catch_up_buffer_.add(batch);
  newly_recorded_bytes_ += batch.events.size();
}

/// An edge has no links to the primaries as a rule, and one to a far site takes two round trips to make.
void CatchUp::expect(const Session& session) {
  if (!is_orphan(session)) return;
  for (flow::Stream stream = 0; stream < board_.context.cluster.membership.shape.streams; ++stream)
    board_.peers.reach(board_.placements.of(LogId{stream}).primary);
}

void CatchUp::fall_behind(Session& session, OffsetVector sent) {
  WEIR_CHECK(sent && session.is_active() && session.join_fence != 0);
  dispatcher_.discard_held(session);
  session.sent = std::move(sent);
  session.is_ahead_of_sent |= session.change_batch > 0;
  if (std::exchange(session.is_within_batch, false)) {
    session.is_ahead_of_sent = true;
    session.barrier = {};
  }
  session.replayed = nullptr;
  if (std::exchange(session.state, State::behind) != State::behind) waiting_.push_back(&session);
}

void CatchUp::start(const OffsetVector& now) {
  if (!board_.context.clock.due(next_start_)) return;
  std::erase_if(waiting_, [](const SessionRef& session) { return session->state != State::behind; });
  const std::size_t replay_groups = replay_groups_.size();
  for (const bool far : {false, true}) start(now, far);
  // Those left are waiting for their clients to read, which wakes nobody.
  if (replay_groups_.size() == replay_groups)
    next_start_ = board_.context.clock.now + board_.context.settings.heartbeat / 16;
  if (!waiting_.empty()) board_.context.clock.wake_at(next_start_);
}

bool CatchUp::is_ready(const Session& session, const Offsets& now, bool far) const {
  return !session.change_batch && listener_.has_room(*session.line) &&
         is_behind_by(kFarEntries, *session.sent, now) == far;
}

void CatchUp::start(const OffsetVector& now, bool far) {
  ReplayTurns::Running running;
  for (const ReplayGroup& replay_group : replay_groups_) {
    if (replay_group.is_far != far || replay_group.is_paused) continue;
    ++running.replays;
    for (const SessionRef& member : replay_group.members)
      if (replay_group.has(member)) running.tenants.insert(member->account);
  }
  std::vector<ReplayTurns::Request> requests;
  for (const SessionRef& session : waiting_)
    if (is_ready(*session, *now, far))
      requests.push_back({session->account, far ? entries_behind(*session->sent, *now) : 0, session->needs_own_replay});
  const ReplayTurns::Tenants chosen = turns_[far].choose(requests, running, board_.context.clock.now);
  if (chosen.empty()) return;
  const auto stays = [&](const SessionRef& session) {
    return !chosen.contains(session->account) || !is_ready(*session, *now, far);
  };
  const auto going = std::stable_partition(waiting_.begin(), waiting_.end(), stays);
  if (going == waiting_.end()) return;
  ReplayGroup& replay_group =
      replay_groups_.emplace_back(ReplayGroup{far, *now, Offsets(now->size()), {going, waiting_.end()}});
  waiting_.erase(going, waiting_.end());
  replay_group.replays.resize(now->size());
  replay_group.last_delivery = board_.context.clock.now;
  for (const SessionRef& member : replay_group.members) {
    WEIR_CHECK(member->state == State::behind && !member->replayed && member->held.empty());
    lower(replay_group.cursor, *member->sent);
    if (member->joined && is_short_of(*member->sent, *member->joined)) raise(replay_group.joined, *member->joined);
    member->state = State::catching_up;
    member->replayed = &replay_group.cursor;
  }
  find_barrier(replay_group);
  if (is_lone(replay_group, *now))
    replay_group.description.emplace(*replay_group.summarise(board_.context.settings, dispatcher_.load_marker()));
  board_.context.telemetry.notice("catch_up_started", std::to_string(replay_group.members.size()) + " sessions");
  board_.context.clock.wake_at(board_.context.clock.now);
}

std::vector<const Replay*> CatchUp::replays_waiting_since(Instant then) const {
  std::vector<const Replay*> waiting;
  for (const ReplayGroup& replay_group : replay_groups_)
    for (const auto& replay : replay_group.replays)
      if (replay && replay->has_waited_since(then)) waiting.push_back(replay.get());
  return waiting;
}

void CatchUp::find_barrier(ReplayGroup& replay_group) const {
  for (const SessionRef& member : replay_group.members) {
    const OffsetVector& barrier = member->barrier.offset_vector;
    if (!replay_group.has(member) || !barrier || !member->awaits_barrier(board_.context)) continue;
    Offsets reached = *member->sent;
    raise(reached, replay_group.cursor);
    if (is_short_of(reached, *barrier) && (!replay_group.barrier || is_short_of(*barrier, *replay_group.barrier)))
      replay_group.barrier = barrier;
  }
}

/// A session that falls behind again loses what its replay had fetched, and on a long path it would spend most of its
/// time asking for that again. So a replay group that is reading a log waits, if none of its members could go on
/// anyway.
bool CatchUp::pause_for(const Line& line) {
  // If the connection's sessions are not all in one replay group, they set out again together, or one could starve the
  // rest.
  const auto holds_line = [&](const ReplayGroup& replay_group) {
    return std::ranges::all_of(line.sessions, [&](const auto& seated) {
      const SessionRef& session = seated.second;
      return replay_group.has(session) || (!session->logged && !session->change_batch);
    });
  };
  const auto replay_group = std::ranges::find_if(replay_groups_, holds_line);
  if (replay_group == replay_groups_.end()) return false;
  if (replay_group->is_paused) return true;
  const auto could_go_on = [&](const SessionRef& member) {
    return replay_group->has(member) && !listener_.is_full(*member->line);
  };
  const bool is_reading_a_log = std::ranges::any_of(replay_group->replays, [](const auto& replay) { return !!replay; });
  if (!is_reading_a_log || std::ranges::any_of(replay_group->members, could_go_on)) return false;
  if (std::ranges::count(replay_groups_, true, &ReplayGroup::is_paused) >= kMostPausedReplayGroups) return false;
  replay_group->is_paused = true;
  board_.context.clock.wake_at(board_.context.clock.now);
  return true;
}

bool CatchUp::has_reader_with_room(const ReplayGroup& replay_group) const {
  return std::ranges::any_of(replay_group.members, [&](const SessionRef& member) {
    return replay_group.has(member) && listener_.has_room(*member->line);
  });
}

bool CatchUp::resume(ReplayGroup& replay_group) {
  if (!replay_group.is_paused) return true;
  replay_group.is_paused = !has_reader_with_room(replay_group);
  if (replay_group.is_paused) {
    // No event tells us when a client has read, so poll.
    board_.context.clock.wake_at(board_.context.clock.now + board_.context.settings.heartbeat / 16);
    return false;
  }
  replay_group.last_delivery = board_.context.clock.now;
  find_barrier(replay_group);
  return true;
}

bool CatchUp::is_orphan(const Session& session) const {
  return board_.peers.is_silent(board_.context.cluster.layout.home_of(session.group->id()));
}

/// Sessions that have come from a broker that fell silent, to one that stayed up. Their range is long, and only its few
/// failover targets want it, so relays would fetch the whole feed with nobody to share it.
bool CatchUp::is_lone(const ReplayGroup& replay_group, const Offsets& now) const {
  const Context& context = board_.context;
  return context.clock.now - context.clock.started > context.settings.settle &&
         std::ranges::all_of(replay_group.members, [&](const SessionRef& member) { return is_orphan(*member); }) &&
         replay_group.filters() <= kMostLoneFilters && is_behind_by(kLeastLoneEntries, replay_group.cursor, now);
}

std::size_t CatchUp::ReplayGroup::filters() const {
  std::size_t count = 0;
  for (const SessionRef& member : members)
    if (has(member)) count += std::max(member->record().selectors.size(), member->charged.bytes / kBytesOfALargeFilter);
  return count;
}

bool CatchUp::ReplayGroup::has_several_tenants() const {
  const auto first = std::ranges::find_if(members, std::bind_front(&ReplayGroup::has, this));
  return std::any_of(first, members.end(),
                     [&](const SessionRef& member) { return has(member) && member->account != (*first)->account; });
}

std::unique_ptr<Summary> CatchUp::ReplayGroup::summarise(const Settings& settings, LoadMarker& marker) const {
  std::unique_ptr<Summary> made = make_summary(settings.summary_policy);
  for (const SessionRef& member : members) {
    if (!has(member)) continue;
    for (const auto& [id, selector] : member->record().selectors) {
      const LoadMarker::Step step(marker, member.get());
      if (const auto filter = Filter::parse(selector)) made->add(*filter);
    }
  }
  return made;
}

const Summary& CatchUp::summary_of(ReplayGroup& replay_group) {
  if (!replay_group.summary && replay_group.filters() <= kMostFiltersToSummarise)
    replay_group.summary = replay_group.summarise(board_.context.settings, dispatcher_.load_marker());
  return replay_group.summary ? *replay_group.summary : upstream_.summary();
}

std::unique_ptr<Replay> CatchUp::replay_for(ReplayGroup& replay_group, flow::Stream stream, Offset until) {
  const Offset from = replay_group.cursor[stream];
  if (replay_group.description) return std::make_unique<Replay>(board_, stream, from, until, *replay_group.description);
  return std::make_unique<Replay>(board_, stream, from, until, upstream_.uplinks(),
                                  [this, &replay_group]() -> const Summary& { return summary_of(replay_group); });
}

void CatchUp::deliver(ReplayGroup& replay_group, const flow::Batch& batch) {
  // A gap here would be a silent loss, and a step back would repeat events.
  WEIR_CHECK(batch.from <= replay_group.cursor[batch.stream] && replay_group.cursor[batch.stream] < batch.to);
  if (batch.lost)
    for (const SessionRef& member : replay_group.members)
      if (replay_group.has(member) && (*member->sent)[batch.stream] < batch.to) listener_.on_events_lost(*member);
  replay_group.batch.stream = batch.stream;
  replay_group.batch.to = batch.to;
  replay_group.batch.next = 0;
  replay_group.batch.long_searches.clear();
  replay_group.batch.events.clear();
  replay_group.batch.events.add(batch);
  deliver_slice(replay_group);
}

void CatchUp::deliver_slice(ReplayGroup& replay_group) {
  ReplayGroup::Batch& batch = replay_group.batch;
  batch.next =
      dispatcher_.deliver_replayed(batch.events, batch.next, batch.stream, replay_group.cursor, batch.long_searches);
  for (const SessionRef& session : dispatcher_.take_overflowed()) listener_.on_overflowed(*session);
  replay_group.last_delivery = board_.context.clock.now;
  const bool is_finished = batch.next == batch.events.size();
  if (is_finished) replay_group.cursor[batch.stream] = batch.to;
  if (is_finished && !replay_group.is_within_batch) return;
  replay_group.is_within_batch = !is_finished;
  for (const SessionRef& member : replay_group.members) {
    if (!replay_group.has(member)) continue;
    member->is_within_batch = !is_finished;
    if (is_finished) listener_.on_batch_finished(*member);
  }
  board_.context.clock.wake_at(board_.context.clock.now);
}

/// A session that falls behind again starts from the beginning of its batch. If that is more than a connection may
/// have unread, it would never get through, so the replay group goes no faster than its fastest reader.
void CatchUp::resume_batch(ReplayGroup& replay_group) {
  replay_group.is_paused |= !has_reader_with_room(replay_group);
  if (!resume(replay_group) &&
      std::ranges::count(replay_groups_, true, &ReplayGroup::is_paused) <= kMostPausedReplayGroups)
    return;
  for (const SessionRef& member : replay_group.members)
    if (replay_group.has(member) && (replay_group.is_paused || listener_.is_full(*member->line)))
      listener_.on_overflowed(*member);
  if (!replay_group.is_paused) deliver_slice(replay_group);
}

bool CatchUp::read_log(ReplayGroup& replay_group, flow::Stream stream) {
  std::unique_ptr<Replay>& replay = replay_group.replays[stream];
  for (;; replay.reset()) {
    if (!replay) {
      if (replay_group.waits_on(stream)) return false;
      // This comes round again if the catch-up buffer has had to let go of its beginning meanwhile.
      const Offset until =
          std::max(replay_group.joined[stream], catch_up_buffer_.start(stream, upstream_.cursor(stream)));
      if (replay_group.cursor[stream] >= until) return true;
      replay = replay_for(replay_group, stream, until);
    }
    while (const auto batch = replay->next()) {
      deliver(replay_group, batch->get());
      if (replay_group.is_within_batch) return false;
    }
    if (!replay->is_done()) return false;
  }
}

void CatchUp::read_catch_up_buffer(ReplayGroup& replay_group, flow::Stream stream, std::ptrdiff_t& budget) {
  while (const auto batch = catch_up_buffer_.after(stream, replay_group.cursor[stream])) {
    if (replay_group.waits_on(stream) || replay_group.is_within_batch) return;
    if (budget <= 0) return board_.context.clock.wake_at(board_.context.clock.now);
    budget -= batch->events.size();
    deliver(replay_group, *batch);
  }
}

bool CatchUp::advance(ReplayGroup& replay_group) {
  const auto is_empty = [&] {
    return std::ranges::none_of(replay_group.members, std::bind_front(&ReplayGroup::has, &replay_group));
  };
  if (replay_group.is_within_batch) {
    // Even if this finishes the batch, the next waits a turn, so that windows can open between the two.
    resume_batch(replay_group);
    return is_empty();
  }
  if (!resume(replay_group)) return is_empty();
  // A stream that is out of reach must not hold up the others.
  const bool is_stalled = board_.context.clock.now - replay_group.last_delivery > board_.context.settings.silence;
  if (is_stalled) replay_group.barrier = nullptr;
  // More than has just come in, so that it gains however long the edge's turns are.
  std::ptrdiff_t budget = board_.context.settings.chunk_bytes + 2 * newly_recorded_bytes_;
  bool is_level = true;
  // It begins after the stream at which it last ran out of time, so that none is starved.
  const flow::Stream streams = replay_group.cursor.size(), first = replay_group.first_stream;
  for (flow::Stream step = 0; step < streams; ++step) {
    const flow::Stream stream = (first + step) % streams;
    if (read_log(replay_group, stream)) read_catch_up_buffer(replay_group, stream, budget);
    if (replay_group.is_within_batch) {
      replay_group.first_stream = stream + 1;
      return is_empty();
    }
    is_level &= replay_group.cursor[stream] == upstream_.cursor(stream);
  }
  if (replay_group.barrier && !is_short_of(replay_group.cursor, *replay_group.barrier)) {
    replay_group.barrier = nullptr;
    board_.context.clock.wake_at(board_.context.clock.now);
  }
  if (!is_level) return is_empty();
  const OffsetVector level = offset_vector_at(replay_group.cursor);
  for (const SessionRef& member : replay_group.members) {
    if (!replay_group.has(member)) continue;
    WEIR_CHECK(member->state == State::catching_up);
    member->replayed = nullptr;
    member->sent = level;
    listener_.on_caught_up(*member);
  }
  board_.context.telemetry.notice("caught_up", std::to_string(replay_group.members.size()) + " sessions");
  return true;
}

/// This also frees a replay group that has reached the end of a catch-up buffer which stopped short, because for a
/// moment nobody was behind: once that is gone, it goes to the log for the rest.
void CatchUp::trim_catch_up_buffer() {
  Offsets needed(board_.context.cluster.membership.shape.streams, std::numeric_limits<Offset>::max());
  for (const ReplayGroup& replay_group : replay_groups_) lower(needed, replay_group.cursor);
  for (const SessionRef& session : waiting_) lower(needed, *session->sent);
  catch_up_buffer_.forget_through(needed);
}

void CatchUp::work() {
  const std::size_t sharing =
      std::max<std::size_t>(std::ranges::count(replay_groups_, false, &ReplayGroup::is_paused), 1);
  replay_groups_.remove_if([&](ReplayGroup& replay_group) {
    dispatcher_.begin_replay(sharing, replay_group.has_several_tenants());
    return advance(replay_group);
  });
  newly_recorded_bytes_ = 0;
  if (waiting_.empty() && replay_groups_.empty())
    catch_up_buffer_.clear();
  else if (board_.context.clock.housekeeping)
    trim_catch_up_buffer();
}

}  // namespace weir
