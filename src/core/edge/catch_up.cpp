#include "core/edge/catch_up.h"

#include "base/check.h"
#include "core/edge/group.h"

namespace weir {
namespace {

using State = Session::State;

/// These are besides the others, so that clients that do not read cannot keep everybody else from catching up.
constexpr std::ptrdiff_t kMostPausedCohorts = 16;
/// A filter counts as one more for each so many bytes of its cost.
constexpr std::size_t kBytesOfALargeFilter = 4096;
/// Sessions that were away for long travel apart, so that they do not hold up those that only missed a moment.
constexpr std::uint64_t kFarEntries = 4096;
/// For more filters than this, the edge's own summary is about as tight, and costs nothing to make.
constexpr std::size_t kMostFiltersToSummarise = 1500;
/// Within these, describing a lone cohort to every primary costs less than its relays' fetching the whole feed.
constexpr std::size_t kMostLoneFilters = 25'000;
constexpr std::uint64_t kLeastLoneEntries = 256;

bool is_behind_by(std::uint64_t entries, const Positions& sent, const Positions& now) {
  for (std::size_t stream = 0; stream < now.size(); ++stream)
    if (count_of(now[stream]) > count_of(sent[stream]) + entries) return true;
  return false;
}

std::uint64_t entries_behind(const Positions& sent, const Positions& now) {
  std::uint64_t entries = 0;
  for (std::size_t stream = 0; stream < now.size(); ++stream)
    entries += count_of(now[stream]) - std::min(count_of(now[stream]), count_of(sent[stream]));
  return entries;
}

}  // namespace

CatchUp::CatchUp(Switchboard& board, Dispatcher& dispatcher, const Intake& intake, Listener& listener)
    : board_(board),
      dispatcher_(dispatcher),
      intake_(intake),
      listener_(listener),
      recording_(board.context.settings.recording_bytes, board.context.settings.chunk_bytes / 8) {}

void CatchUp::record(const flow::Batch& batch) {
  if (waiting_.empty() && cohorts_.empty()) return;
  recording_.add(batch);
  newly_recorded_bytes_ += batch.events.size();
}

/// An edge has no links to the primaries as a rule, and one to a far site takes two round trips to make.
void CatchUp::expect(const Session& session) {
  if (!is_orphan(session)) return;
  for (flow::Stream stream = 0; stream < board_.context.roster.shape.streams; ++stream)
    board_.peers.reach(board_.placements.of(LogId{stream}).primary);
}

void CatchUp::fall_behind(Session& session, Cut sent) {
  WEIR_CHECK(sent && session.is_active() && session.join_fence != 0);
  dispatcher_.discard_held(session);
  session.sent = std::move(sent);
  session.is_ahead_of_sent |= session.window > 0;
  if (std::exchange(session.is_within_batch, false)) {
    session.is_ahead_of_sent = true;
    session.landmark = {};
  }
  session.replayed = nullptr;
  if (std::exchange(session.state, State::behind) != State::behind) waiting_.push_back(&session);
}

void CatchUp::start(const Cut& now) {
  if (!board_.context.due(next_start_)) return;
  std::erase_if(waiting_, [](const SessionRef& session) { return session->state != State::behind; });
  const std::size_t cohorts = cohorts_.size();
  for (const bool far : {false, true}) start(now, far);
  // Those left are waiting for their clients to read, which wakes nobody.
  if (cohorts_.size() == cohorts) next_start_ = board_.context.now + board_.context.settings.heartbeat / 16;
  if (!waiting_.empty()) board_.context.wake_at(next_start_);
}

bool CatchUp::is_ready(const Session& session, const Positions& now, bool far) const {
  return !session.window && listener_.has_room(*session.line) && is_behind_by(kFarEntries, *session.sent, now) == far;
}

void CatchUp::start(const Cut& now, bool far) {
  ReplayTurns::Running running;
  for (const Cohort& cohort : cohorts_) {
    if (cohort.is_far != far || cohort.is_paused) continue;
    ++running.replays;
    for (const SessionRef& member : cohort.members)
      if (cohort.has(member)) running.firms.insert(member->account);
  }
  std::vector<ReplayTurns::Request> requests;
  for (const SessionRef& session : waiting_)
    if (is_ready(*session, *now, far))
      requests.push_back({session->account, far ? entries_behind(*session->sent, *now) : 0, session->needs_own_replay});
  const ReplayTurns::Firms chosen = turns_[far].choose(requests, running, board_.context.now);
  if (chosen.empty()) return;
  const auto stays = [&](const SessionRef& session) {
    return !chosen.contains(session->account) || !is_ready(*session, *now, far);
  };
  const auto going = std::stable_partition(waiting_.begin(), waiting_.end(), stays);
  if (going == waiting_.end()) return;
  Cohort& cohort = cohorts_.emplace_back(Cohort{far, *now, Positions(now->size()), {going, waiting_.end()}});
  waiting_.erase(going, waiting_.end());
  cohort.replays.resize(now->size());
  cohort.last_delivery = board_.context.now;
  for (const SessionRef& member : cohort.members) {
    WEIR_CHECK(member->state == State::behind && !member->replayed && member->held.empty());
    lower(cohort.cursor, *member->sent);
    if (member->joined && is_short_of(*member->sent, *member->joined)) raise(cohort.joined, *member->joined);
    member->state = State::catching_up;
    member->replayed = &cohort.cursor;
  }
  find_landmark(cohort);
  if (is_lone(cohort, *now))
    cohort.description.emplace(*cohort.summarise(board_.context.settings, dispatcher_.load_marker()));
  board_.context.notice("catch_up_started", std::to_string(cohort.members.size()) + " sessions");
  board_.context.wake_at(board_.context.now);
}

std::vector<const Replay*> CatchUp::replays_waiting_since(Instant then) const {
  std::vector<const Replay*> waiting;
  for (const Cohort& cohort : cohorts_)
    for (const auto& replay : cohort.replays)
      if (replay && replay->has_waited_since(then)) waiting.push_back(replay.get());
  return waiting;
}

void CatchUp::find_landmark(Cohort& cohort) const {
  for (const SessionRef& member : cohort.members) {
    const Cut& landmark = member->landmark.cut;
    if (!cohort.has(member) || !landmark || !member->awaits_landmark(board_.context)) continue;
    Positions reached = *member->sent;
    raise(reached, cohort.cursor);
    if (is_short_of(reached, *landmark) && (!cohort.landmark || is_short_of(*landmark, *cohort.landmark)))
      cohort.landmark = landmark;
  }
}

/// A session that falls behind again loses what its replay had fetched, and on a long path it would spend most of its
/// time asking for that again. So a cohort that is reading a log waits, if none of its members could go on anyway.
bool CatchUp::pause_for(const Line& line) {
  // If the connection's sessions are not all in one cohort, they set out again together, or one could starve the rest.
  const auto holds_line = [&](const Cohort& cohort) {
    return std::ranges::all_of(line.sessions, [&](const auto& seated) {
      const SessionRef& session = seated.second;
      return cohort.has(session) || (!session->logged && !session->window);
    });
  };
  const auto cohort = std::ranges::find_if(cohorts_, holds_line);
  if (cohort == cohorts_.end()) return false;
  if (cohort->is_paused) return true;
  const auto could_go_on = [&](const SessionRef& member) {
    return cohort->has(member) && !listener_.is_full(*member->line);
  };
  const bool is_reading_a_log = std::ranges::any_of(cohort->replays, [](const auto& replay) { return !!replay; });
  if (!is_reading_a_log || std::ranges::any_of(cohort->members, could_go_on)) return false;
  if (std::ranges::count(cohorts_, true, &Cohort::is_paused) >= kMostPausedCohorts) return false;
  cohort->is_paused = true;
  board_.context.wake_at(board_.context.now);
  return true;
}

bool CatchUp::has_reader_with_room(const Cohort& cohort) const {
  return std::ranges::any_of(cohort.members, [&](const SessionRef& member) {
    return cohort.has(member) && listener_.has_room(*member->line);
  });
}

bool CatchUp::resume(Cohort& cohort) {
  if (!cohort.is_paused) return true;
  cohort.is_paused = !has_reader_with_room(cohort);
  if (cohort.is_paused) {
    // No event tells us when a client has read, so poll.
    board_.context.wake_at(board_.context.now + board_.context.settings.heartbeat / 16);
    return false;
  }
  cohort.last_delivery = board_.context.now;
  find_landmark(cohort);
  return true;
}

bool CatchUp::is_orphan(const Session& session) const {
  return board_.peers.is_silent(board_.context.layout.home_of(session.group->id()));
}

/// Sessions that have come from a broker that fell silent, to one that stayed up. Their range is long, and only its few
/// heirs want it, so relays would fetch the whole feed with nobody to share it.
bool CatchUp::is_lone(const Cohort& cohort, const Positions& now) const {
  const Context& context = board_.context;
  return context.now - context.started > context.settings.settle &&
         std::ranges::all_of(cohort.members, [&](const SessionRef& member) { return is_orphan(*member); }) &&
         cohort.filters() <= kMostLoneFilters && is_behind_by(kLeastLoneEntries, cohort.cursor, now);
}

std::size_t CatchUp::Cohort::filters() const {
  std::size_t count = 0;
  for (const SessionRef& member : members)
    if (has(member)) count += std::max(member->record().selectors.size(), member->charged.bytes / kBytesOfALargeFilter);
  return count;
}

bool CatchUp::Cohort::has_several_firms() const {
  const auto first = std::ranges::find_if(members, std::bind_front(&Cohort::has, this));
  return std::any_of(first, members.end(),
                     [&](const SessionRef& member) { return has(member) && member->account != (*first)->account; });
}

std::unique_ptr<Summary> CatchUp::Cohort::summarise(const Settings& settings, LoadMarker& marker) const {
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

const Summary& CatchUp::summary_of(Cohort& cohort) {
  if (!cohort.summary && cohort.filters() <= kMostFiltersToSummarise)
    cohort.summary = cohort.summarise(board_.context.settings, dispatcher_.load_marker());
  return cohort.summary ? *cohort.summary : intake_.summary();
}

std::unique_ptr<Replay> CatchUp::replay_for(Cohort& cohort, flow::Stream stream, Position until) {
  const Position from = cohort.cursor[stream];
  if (cohort.description) return std::make_unique<Replay>(board_, stream, from, until, *cohort.description);
  return std::make_unique<Replay>(board_, stream, from, until, intake_.uplinks(),
                                  [this, &cohort]() -> const Summary& { return summary_of(cohort); });
}

void CatchUp::deliver(Cohort& cohort, const flow::Batch& batch) {
  // A gap here would be a silent loss, and a step back would repeat events.
  WEIR_CHECK(batch.from <= cohort.cursor[batch.stream] && cohort.cursor[batch.stream] < batch.to);
  if (batch.lost)
    for (const SessionRef& member : cohort.members)
      if (cohort.has(member) && (*member->sent)[batch.stream] < batch.to) listener_.on_events_lost(*member);
  cohort.batch.stream = batch.stream;
  cohort.batch.to = batch.to;
  cohort.batch.next = 0;
  cohort.batch.long_searches.clear();
  cohort.batch.events.clear();
  cohort.batch.events.add(batch);
  deliver_slice(cohort);
}

void CatchUp::deliver_slice(Cohort& cohort) {
  Cohort::Batch& batch = cohort.batch;
  batch.next = dispatcher_.deliver_replayed(batch.events, batch.next, batch.stream, cohort.cursor, batch.long_searches);
  for (const SessionRef& session : dispatcher_.take_overflowed()) listener_.on_overflowed(*session);
  cohort.last_delivery = board_.context.now;
  const bool is_finished = batch.next == batch.events.size();
  if (is_finished) cohort.cursor[batch.stream] = batch.to;
  if (is_finished && !cohort.is_within_batch) return;
  cohort.is_within_batch = !is_finished;
  for (const SessionRef& member : cohort.members) {
    if (!cohort.has(member)) continue;
    member->is_within_batch = !is_finished;
    if (is_finished) listener_.on_batch_finished(*member);
  }
  board_.context.wake_at(board_.context.now);
}

/// A session that falls behind again starts from the beginning of its batch. If that is more than a connection may
/// have unread, it would never get through, so the cohort goes no faster than its fastest reader.
void CatchUp::resume_batch(Cohort& cohort) {
  cohort.is_paused |= !has_reader_with_room(cohort);
  if (!resume(cohort) && std::ranges::count(cohorts_, true, &Cohort::is_paused) <= kMostPausedCohorts) return;
  for (const SessionRef& member : cohort.members)
    if (cohort.has(member) && (cohort.is_paused || listener_.is_full(*member->line))) listener_.on_overflowed(*member);
  if (!cohort.is_paused) deliver_slice(cohort);
}

bool CatchUp::read_log(Cohort& cohort, flow::Stream stream) {
  std::unique_ptr<Replay>& replay = cohort.replays[stream];
  for (;; replay.reset()) {
    if (!replay) {
      if (cohort.waits_on(stream)) return false;
      // This comes round again if the recording has had to let go of its beginning meanwhile.
      const Position until = std::max(cohort.joined[stream], recording_.start(stream, intake_.cursor(stream)));
      if (cohort.cursor[stream] >= until) return true;
      replay = replay_for(cohort, stream, until);
    }
    while (const auto batch = replay->next()) {
      deliver(cohort, batch->get());
      if (cohort.is_within_batch) return false;
    }
    if (!replay->is_done()) return false;
  }
}

void CatchUp::read_recording(Cohort& cohort, flow::Stream stream, std::ptrdiff_t& budget) {
  while (const auto batch = recording_.after(stream, cohort.cursor[stream])) {
    if (cohort.waits_on(stream) || cohort.is_within_batch) return;
    if (budget <= 0) return board_.context.wake_at(board_.context.now);
    budget -= batch->events.size();
    deliver(cohort, *batch);
  }
}

bool CatchUp::advance(Cohort& cohort) {
  const auto is_empty = [&] { return std::ranges::none_of(cohort.members, std::bind_front(&Cohort::has, &cohort)); };
  if (cohort.is_within_batch) {
    // Even if this finishes the batch, the next waits a turn, so that windows can open between the two.
    resume_batch(cohort);
    return is_empty();
  }
  if (!resume(cohort)) return is_empty();
  // A stream that is out of reach must not hold up the others.
  const bool is_stalled = board_.context.now - cohort.last_delivery > board_.context.settings.silence;
  if (is_stalled) cohort.landmark = nullptr;
  // More than has just come in, so that it gains however long the edge's turns are.
  std::ptrdiff_t budget = board_.context.settings.chunk_bytes + 2 * newly_recorded_bytes_;
  bool is_level = true;
  // It begins after the stream at which it last ran out of time, so that none is starved.
  const flow::Stream streams = cohort.cursor.size(), first = cohort.first_stream;
  for (flow::Stream step = 0; step < streams; ++step) {
    const flow::Stream stream = (first + step) % streams;
    if (read_log(cohort, stream)) read_recording(cohort, stream, budget);
    if (cohort.is_within_batch) {
      cohort.first_stream = stream + 1;
      return is_empty();
    }
    is_level &= cohort.cursor[stream] == intake_.cursor(stream);
  }
  if (cohort.landmark && !is_short_of(cohort.cursor, *cohort.landmark)) {
    cohort.landmark = nullptr;
    board_.context.wake_at(board_.context.now);
  }
  if (!is_level) return is_empty();
  const Cut level = cut_at(cohort.cursor);
  for (const SessionRef& member : cohort.members) {
    if (!cohort.has(member)) continue;
    WEIR_CHECK(member->state == State::catching_up);
    member->replayed = nullptr;
    member->sent = level;
    listener_.on_caught_up(*member);
  }
  board_.context.notice("caught_up", std::to_string(cohort.members.size()) + " sessions");
  return true;
}

/// This also frees a cohort that has reached the end of a recording which stopped short, because for a moment nobody
/// was behind: once that is gone, it goes to the log for the rest.
void CatchUp::trim_recording() {
  Positions needed(board_.context.roster.shape.streams, std::numeric_limits<Position>::max());
  for (const Cohort& cohort : cohorts_) lower(needed, cohort.cursor);
  for (const SessionRef& session : waiting_) lower(needed, *session->sent);
  recording_.forget_through(needed);
}

void CatchUp::work() {
  const std::size_t sharing = std::max<std::size_t>(std::ranges::count(cohorts_, false, &Cohort::is_paused), 1);
  cohorts_.remove_if([&](Cohort& cohort) {
    dispatcher_.begin_replay(sharing, cohort.has_several_firms());
    return advance(cohort);
  });
  newly_recorded_bytes_ = 0;
  if (waiting_.empty() && cohorts_.empty())
    recording_.clear();
  else if (board_.context.chores)
    trim_recording();
}

}  // namespace weir
