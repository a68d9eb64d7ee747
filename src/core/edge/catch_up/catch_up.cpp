#include "core/edge/catch_up/catch_up.h"

#include "base/check.h"
#include "core/cluster/settings.h"
#include "core/edge/sessions/settings.h"

namespace weir {
namespace {

using State = Session::State;

/// Paused replay groups do not count as running, so that clients that do not read cannot keep others from catching up.
/// They have this limit of their own.
constexpr std::ptrdiff_t kMostPausedReplayGroups = 16;
/// Nor do those that wait for a stream that is out of reach. If there are more of them than this, they are regrouped.
constexpr std::ptrdiff_t kMostStarvedReplayGroups = 16;
/// The sessions of a takeover come in a few waves. Any later ones wait for a place like the rest.
constexpr std::ptrdiff_t kMostGroupsOfBorrowers = 6;
/// A member waits for its group's cursor if that will reach it within this many reviews, at the present pace.
constexpr std::uint64_t kReviewsWorthWaiting = 4;
/// When the usual places are taken, there is one more for a replay that is so many times shorter than what they have
/// left.
constexpr std::uint64_t kTimesShorter = 8;
/// A session with large filters counts as having one filter for each so many bytes of their cost.
constexpr std::size_t kBytesOfALargeFilter = 4096;
/// Sessions that are further behind than this get replay groups of their own, so that they do not hold up those that
/// missed only a moment.
constexpr std::uint64_t kFarEntries = 4096;
/// For more filters than this, the edge's own summary is about as tight, and costs nothing to make.
constexpr std::size_t kMostFiltersToSummarise = 1500;
/// Within these two limits, it costs less to send a replay group's summary to every primary than to have the relays
/// fetch all events.
constexpr std::size_t kMostFiltersForPrimaries = 25'000;
constexpr std::uint64_t kLeastEntriesForPrimaries = 256;
/// That summary is made in one turn, so its filters may be only a fraction of those of a heavy session.
constexpr std::uint64_t kSummariesInAHeavySession = 3;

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

/// The end of the shortest run of whole entries that begins at `first` and has at least so many bytes.
std::size_t end_of_entries(const flow::EventList& events, std::size_t first, std::size_t least_bytes) {
  std::size_t end = first;
  for (std::size_t bytes = 0; end < events.size(); ++end) {
    if (end > first && bytes >= least_bytes && events[end].offset != events[end - 1].offset) break;
    bytes += events[end].publication.event.size();
  }
  return end;
}

bool needs_replay(const Session& joining) {
  return joining.progress().has_gap || (joining.progress().sent && !joining.record().selectors.empty());
}

/// Whether the session's replay has yet to show if the range after one of its gaps is lost too.
bool may_gap_grow(const Session::Progress& progress, const Offsets& until) {
  if (!progress.has_gap || !progress.replayed) return false;
  for (flow::Stream stream = 0; stream < until.size(); ++stream) {
    const Offset end = (*progress.beyond_gaps)[stream];
    if ((*progress.sent)[stream] == kStoppedAtGap && end < until[stream] && (*progress.replayed)[stream] <= end)
      return true;
  }
  return false;
}

}  // namespace

CatchUp::CatchUp(FlowTable& flows, const Upstream& upstream, SessionRegistry& sessions, Dispatcher& dispatcher,
                 LiveOffsets& offsets, const Backlogs& backlogs, Checkpoints& checkpoints, OnProgress on_progress)
    : flows_(flows),
      upstream_(upstream),
      sessions_(sessions),
      dispatcher_(dispatcher),
      offsets_(offsets),
      backlogs_(backlogs),
      checkpoints_(checkpoints),
      on_progress_(std::move(on_progress)),
      catch_up_buffer_(flows.context.settings[setting::catch_up_buffer_bytes],
                       flows.context.settings[setting::chunk_bytes] / 8) {}

// ---- A session's beginning and end ----

void CatchUp::expect(Session& session, bool is_resuming) {
  Session::Progress& progress = session.progress.edit();
  progress.sent = session.logged();
  progress.has_gap = has_gap(progress.sent);
  if (progress.has_gap) progress.beyond_gaps = progress.sent;
  progress.is_ahead_of_sent = is_resuming;
  if (!has_failed_over(session)) return;
  // Its replay may come from the primaries. An edge usually has no links to those, and a link to a far site takes two
  // round trips to make, so start now.
  for (flow::Stream stream = 0; stream < flows_.context.cluster.membership.shape.streams; ++stream)
    flows_.peers.reach(flows_.placements.of(LogId{stream}).primary);
}

void CatchUp::join(Session& session) {
  WEIR_CHECK(session.state == State::joining && session.join_fence() != 0 && session.batch_size() == 0);
  Session::Progress& progress = session.progress.edit();
  progress.joined = offsets_.current();
  if (needs_replay(session))
    fall_behind(session, progress.sent);
  else
    make_live(session);
}

bool CatchUp::join_early(Session& session) {
  if (!needs_replay(session)) return false;
  if (!session.is_borrowing() && offsets_.passed_anywhere() < session.join_fence()) return false;
  session.progress.edit().has_joined_early = true;
  join(session);
  return true;
}

void CatchUp::make_live(Session& session) {
  Session::Progress& progress = session.progress.edit();
  WEIR_CHECK(session.state == State::joining || session.state == State::catching_up);
  WEIR_CHECK(!progress.has_gap && !progress.replayed);
  session.state = State::live;
  progress.is_ahead_of_sent = false;
  progress.joined = nullptr;
  progress.has_joined_early = false;
  progress.barrier = {};
  dispatcher_.overflows().on_caught_up(session);
  session.replay_tier.edit() = 0;
  on_progress_(session);
}

/// Lost ranges that adjoin are one gap. A later gap is left for the process that accepts this one.
void CatchUp::stop_at_gap(Session& session, const flow::Batch& lost) {
  Session::Progress& progress = session.progress.edit();
  Offsets sent = *progress.sent, beyond = progress.has_gap ? *progress.beyond_gaps : sent;
  const bool has_stopped = sent[lost.stream] == kStoppedAtGap;
  const Offset reached = has_stopped ? beyond[lost.stream] : sent[lost.stream];
  if (reached >= lost.to || (has_stopped && reached < lost.from)) return;
  sent[lost.stream] = kStoppedAtGap;
  beyond[lost.stream] = lost.to;
  progress.sent = offset_vector_at(std::move(sent));
  progress.beyond_gaps = offset_vector_at(std::move(beyond));
  progress.has_gap = true;
}

// ---- Falling behind ----

void CatchUp::on_live_batch(const flow::Batch& batch) {
  if (batch.lost) {
    for (const auto& [id, connection] : sessions_.connections())
      for (const auto& [channel, session] : connection.sessions())
        if (session->state == State::live && session->may_be_owed_events()) fall_behind_live(*session);
  }
  if (waiting_.empty() && replay_groups_.empty()) return;
  catch_up_buffer_.add(batch);
  newly_buffered_bytes_ += batch.events.size();
}

void CatchUp::after_live_delivery(bool is_complete) {
  Telemetry& telemetry = flows_.context.telemetry;
  for (const SessionRef& session : dispatcher_.overflows().take()) {
    if (!session->is_active()) continue;
    telemetry.notice(session->is_holding() ? "hold_overflowed" : "output_overflowed", session->record().name);
    fall_behind_live(*session);
  }
  if (!is_complete) {
    // The turn had no time to match all that had arrived. A replay can match the rest, since it works in slices.
    bool has_any = false;
    for (const auto& [id, connection] : sessions_.connections()) {
      for (const auto& [channel, session] : connection.sessions()) {
        if (session->state != State::live || !session->may_be_owed_events()) continue;
        fall_behind_live(*session);
        has_any = true;
      }
    }
    if (has_any) telemetry.notice("matching_budget_exceeded");
  }
  delivered_ = offsets_.current();
}

void CatchUp::on_connection_full(const ClientConnection& connection) {
  if (pause_for(connection)) return;
  for (const auto& [channel, session] : connection.sessions()) {
    if (session->state != State::live && session->state != State::catching_up) continue;
    if (!session->may_be_owed_events()) continue;
    if (session->progress().is_within_batch) continue;  // resume_batch() will wait for it or drop it.
    flows_.context.telemetry.notice("session_fell_behind", session->record().name);
    fall_behind(*session, offsets_.reached(*session));
  }
}

void CatchUp::fall_behind(Session& session, OffsetVector sent) {
  WEIR_CHECK(sent && session.is_active() && session.join_fence() != 0);
  dispatcher_.writer().discard_held(session);
  Session::Progress& progress = session.progress.edit();
  progress.sent = std::move(sent);
  progress.is_ahead_of_sent |= session.batch_size() > 0;
  if (progress.is_within_batch) {
    progress.is_within_batch = false;
    progress.is_ahead_of_sent = true;
    progress.barrier = {};
  }
  leave_replay_group(session);
  if (session.state != State::behind) waiting_.push_back(&session);
  session.state = State::behind;
}

void CatchUp::fall_behind_partly_sent(Session& session, OffsetVector sent) {
  fall_behind(session, std::move(sent));
  session.progress.edit().is_ahead_of_sent = true;
  session.progress.edit().barrier = {};
}

/// The session missed some events of the last live delivery. If it was holding events, those are discarded too.
void CatchUp::fall_behind_live(Session& session) {
  fall_behind_partly_sent(session, session.is_holding() ? session.progress().sent : delivered_);
}

/// The session cannot be sent the rest of the batch that its replay group is delivering.
void CatchUp::drop_from_replay(Session& session) { fall_behind_partly_sent(session, offsets_.reached(session)); }

void CatchUp::leave_replay_group(Session& session) {
  const Offsets* const cursor = std::exchange(session.progress.edit().replayed, nullptr);
  for (ReplayGroup& replay_group : replay_groups_) replay_group.has_lost_members |= &replay_group.cursor == cursor;
}

// ---- Barriers ----

/// Most sessions that are behind are live again in a moment, and get there sooner if their changes wait until then.
bool CatchUp::awaits_barrier(const Session& session) const {
  const Session::Changes& changes = session.changes();
  if (changes.wants_to_close || session.progress().has_gap) return true;
  const Context& context = flows_.context;
  return changes.admitted &&
         context.clock.now - changes.pending.front()->arrived >= 4 * context.settings[setting::checkpoint];
}

bool CatchUp::needs_barrier_check(const Session& session) const {
  if (!session.is_behind()) return false;
  return awaits_barrier(session) || (session.progress().is_ahead_of_sent && !session.progress().barrier.offsets);
}

OffsetVector CatchUp::check_barrier(Session& session, flow::FenceNumber fence) {
  Session::Progress& progress = session.progress.edit();
  Session::Barrier& barrier = progress.barrier;
  fence = std::max(fence, session.join_fence());
  if (!barrier.offsets || barrier.fence < fence) barrier = {offsets_.passed(), offsets_.current()};
  if (barrier.fence < fence || !awaits_barrier(session)) return nullptr;
  OffsetVector reached = offsets_.reached(session);
  if (is_short_of(*reached, *barrier.offsets) || may_gap_grow(progress, *barrier.offsets)) return nullptr;
  if (progress.is_ahead_of_sent) flows_.context.telemetry.notice("barrier_reached", session.record().name);
  progress.is_ahead_of_sent = false;
  return reached;
}

/// The edge's summary has covered the new filters since the barrier. A replay that was asked for before that ends
/// before it, so only the group's own summary could leave out what they need.
void CatchUp::prepare_for_change(Session& session) {
  for (ReplayGroup& replay_group : replay_groups_) {
    if (!replay_group.has(&session)) continue;
    replay_group.has_changed_filters = true;
    if (!replay_group.summary && !replay_group.encoded_summary) return;
    for (std::unique_ptr<Replay>& replay : replay_group.replays) replay.reset();
    replay_group.summary.reset();
    replay_group.encoded_summary.reset();
  }
}

// ---- Replaying ----

void CatchUp::start_replays() {
  if (!flows_.context.clock.due(next_start_)) return;
  std::erase_if(waiting_, [](const SessionRef& session) { return session->state != State::behind; });
  limit_starved_groups();
  const std::size_t replay_groups = replay_groups_.size();
  for (const bool far : {false, true}) start(offsets_.current(), far);
  // Poll for the sessions that are left: no event tells us when a client has read enough to start a replay.
  if (replay_groups_.size() == replay_groups)
    next_start_ = flows_.context.clock.now + flows_.context.settings[setting::heartbeat] / 16;
  if (!waiting_.empty()) flows_.context.clock.wake_at(next_start_);
}

bool CatchUp::is_starved(const ReplayGroup& replay_group) const {
  const Instant long_ago = flows_.context.clock.now - flows_.context.settings[setting::heartbeat_timeout];
  bool is_waiting = !replay_group.unfenced.empty();
  for (const auto& replay : replay_group.replays) {
    if (replay && !replay->has_waited_since(long_ago)) return false;
    is_waiting |= replay != nullptr;
  }
  return is_waiting && !replay_group.is_paused;
}

bool CatchUp::holds_a_place(const ReplayGroup& replay_group, bool far) const {
  return replay_group.is_far == far && !replay_group.is_paused && !is_starved(replay_group);
}

void CatchUp::limit_starved_groups() {
  const auto may_regroup = [this](const ReplayGroup& group) { return is_starved(group) && !group.is_within_batch; };
  if (std::ranges::count_if(replay_groups_, may_regroup) <= kMostStarvedReplayGroups) return;
  replay_groups_.remove_if([&](const ReplayGroup& replay_group) {
    if (!may_regroup(replay_group)) return false;
    for (const SessionRef& member : replay_group.members)
      if (replay_group.has(member)) drop_from_replay(*member);
    return true;
  });
}

bool CatchUp::is_ready(const Session& session, const Offsets& now, bool far) const {
  // A session with a gap stays behind even when it has been sent everything.
  if (session.progress().has_gap && !is_short_of(*session.progress().sent, now)) return false;
  return !session.batch_size() && backlogs_.has_room_for_replay(*session.connection) &&
         is_behind_by(kFarEntries, *session.progress().sent, now) == far;
}

void CatchUp::start(const OffsetVector& now, bool far) {
  ReplayScheduler::Running running;
  std::uint64_t least_left = std::numeric_limits<std::uint64_t>::max();
  for (const ReplayGroup& replay_group : replay_groups_) {
    if (!holds_a_place(replay_group, far)) continue;
    ++running.replays;
    least_left = std::min(least_left, entries_behind(replay_group.cursor, *now));
    for (const SessionRef& member : replay_group.members)
      if (replay_group.has(member)) running.tenants.insert(member->account);
  }
  std::vector<ReplayScheduler::Request> requests;
  for (const SessionRef& session : waiting_)
    if (is_ready(*session, *now, far))
      requests.push_back({session->account, far ? entries_behind(*session->progress().sent, *now) : 0,
                          session->needs_own_replay(), session->replay_tier()});
  const ReplayScheduler::Tenants chosen = schedulers_[far].choose(requests, running, flows_.context.clock.now);
  const bool has_place_for_a_short_one = chosen.empty() && running.replays == ReplayScheduler::kUsualReplays;
  if (chosen.empty() && !has_place_for_a_short_one) return;
  const auto is_short = [&](const Session& session) {
    return !session.needs_own_replay() && session.replay_tier() == 0 &&
           entries_behind(*session.progress().sent, *now) < least_left / kTimesShorter;
  };
  const auto stays = [&](const SessionRef& session) {
    return !is_ready(*session, *now, far) ||
           !(has_place_for_a_short_one ? is_short(*session) : chosen.contains(session->account));
  };
  const auto going = std::stable_partition(waiting_.begin(), waiting_.end(), stays);
  if (going != waiting_.end()) form_group(going, *now, far);
}

void CatchUp::start_replay_for_borrowers() {
  if (std::ranges::count(replay_groups_, true, &ReplayGroup::reads_before_fence) >= kMostGroupsOfBorrowers) return;
  const Offsets& now = *offsets_.current();
  const auto going = std::stable_partition(waiting_.begin(), waiting_.end(), [&](const SessionRef& session) {
    return session->state != State::behind || !session->is_borrowing() || session->needs_own_replay() ||
           session->replay_tier() > 0 || !is_ready(*session, now, /*far=*/false);
  });
  if (going != waiting_.end()) form_group(going, now, /*far=*/false).reads_before_fence = true;
}

CatchUp::ReplayGroup& CatchUp::form_group(std::vector<SessionRef>::iterator first, const Offsets& now, bool far) {
  ReplayGroup& replay_group =
      replay_groups_.emplace_back(ReplayGroup{far, now, Offsets(now.size()), {first, waiting_.end()}});
  waiting_.erase(first, waiting_.end());
  replay_group.replays.resize(now.size());
  replay_group.last_delivery = flows_.context.clock.now;
  for (const SessionRef& member : replay_group.members) {
    WEIR_CHECK(member->state == State::behind && !member->progress().replayed && member->held().empty());
    lower(replay_group.cursor, *member->progress().sent);
    if (member->progress().joined && is_short_of(*member->progress().sent, *member->progress().joined))
      raise(replay_group.joined, *member->progress().joined);
    if (member->progress().has_joined_early)
      replay_group.join_fence = std::max(replay_group.join_fence, member->join_fence());
    member->state = State::catching_up;
    member->progress.edit().replayed = &replay_group.cursor;
  }
  if (replay_group.join_fence != 0)
    for (flow::Stream stream = 0; stream < now.size(); ++stream) replay_group.unfenced.insert(stream);
  note_fenced_streams(replay_group);
  find_barrier(replay_group);
  if (should_read_primaries(replay_group, now))
    replay_group.encoded_summary.emplace(*replay_group.summarise(dispatcher_.filters().load_marker()));
  flows_.context.telemetry.notice("catch_up_started", std::to_string(replay_group.members.size()) + " sessions");
  flows_.context.clock.wake_at(flows_.context.clock.now);
  return replay_group;
}

std::vector<const Replay*> CatchUp::replays_waiting_since(Instant then) const {
  std::vector<const Replay*> waiting;
  for (const ReplayGroup& replay_group : replay_groups_)
    for (const auto& replay : replay_group.replays)
      if (replay && replay->has_waited_since(then)) waiting.push_back(replay.get());
  return waiting;
}

void CatchUp::note_fenced_streams(ReplayGroup& replay_group) {
  const auto is_fenced = [&](flow::Stream stream) {
    if (offsets_.passed(stream) < replay_group.join_fence) return false;
    replay_group.joined[stream] = offsets_.cursor(stream);
    return true;
  };
  // If the edge had never heard from such a stream, the cursor began far below what any member needs.
  if (std::erase_if(replay_group.unfenced, is_fenced) > 0) skip_ahead(replay_group);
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
  const bool is_reading_a_log = std::ranges::any_of(replay_group->replays, [](const auto& replay) { return !!replay; });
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

bool CatchUp::has_failed_over(const Session& session) const {
  return flows_.peers.detector().is_silent(flows_.context.cluster.layout.home_of(session.group->id()));
}

/// This is true for sessions that have failed over from a silent broker to one that stayed up. They need a long range,
/// and only that broker's few failover targets want it, so a relay would fetch all events with nobody to share them.
bool CatchUp::should_read_primaries(const ReplayGroup& replay_group, const Offsets& now) const {
  const Context& context = flows_.context;
  // An edge that floods, as it does for borrowed filters, is sent every event anyway.
  return !upstream_.is_flooding() && replay_group.sources() == BorrowedIndexes::kOwn &&
         context.clock.now - context.clock.started > context.settings[setting::failback_delay] &&
         std::ranges::all_of(replay_group.members,
                             [&](const SessionRef& member) { return has_failed_over(*member); }) &&
         replay_group.bytes_of_filters() <=
             context.settings[setting::heavy_session_bytes] / kSummariesInAHeavySession &&
         replay_group.has_at_most(kMostFiltersForPrimaries) &&
         is_behind_by(kLeastEntriesForPrimaries, replay_group.cursor, now);
}

/// Counting a record's selectors compacts them, which takes long if they are large. So their cost is looked at first.
bool CatchUp::ReplayGroup::has_at_most(std::size_t filters) const {
  std::size_t count = 0;
  for (const SessionRef& member : members) {
    if (!has(member)) continue;
    const std::size_t by_cost = member->logged_cost().bytes / kBytesOfALargeFilter;
    if (count + by_cost > filters) return false;
    count += std::max(member->record().selectors.size(), by_cost);
  }
  return count <= filters;
}

std::uint64_t CatchUp::ReplayGroup::bytes_of_filters() const {
  std::uint64_t bytes = 0;
  for (const SessionRef& member : members)
    if (has(member)) bytes += member->loaded().bytes;
  return bytes;
}

BorrowedIndexes::Sources CatchUp::ReplayGroup::sources() const {
  BorrowedIndexes::Sources sources = 0;
  for (const SessionRef& member : members)
    if (has(member)) sources |= 1u << member->borrows_from();
  return sources;
}

bool CatchUp::ReplayGroup::has_several_tenants() const {
  const auto first = std::ranges::find_if(members, std::bind_front(&ReplayGroup::has, this));
  return std::any_of(first, members.end(),
                     [&](const SessionRef& member) { return has(member) && member->account != (*first)->account; });
}

std::unique_ptr<Summary> CatchUp::ReplayGroup::summarise(LoadMarker& marker) const {
  std::unique_ptr<Summary> made = make_summary("merged");
  for (const SessionRef& member : members) {
    if (!has(member)) continue;
    for (const auto& [id, selector] : member->record().selectors) {
      made->prepare_to_add();
      const LoadMarker::Step step(marker, member.get());
      if (const auto filter = Filter::parse(selector, SelectorOrigin::stored)) made->add(*filter);
    }
  }
  return made;
}

const Summary& CatchUp::summary_of(ReplayGroup& replay_group) {
  if (!replay_group.summary && !replay_group.has_changed_filters && replay_group.has_at_most(kMostFiltersToSummarise))
    replay_group.summary = replay_group.summarise(dispatcher_.filters().load_marker());
  return replay_group.summary ? *replay_group.summary : upstream_.summary();
}

std::unique_ptr<Replay> CatchUp::replay_for(ReplayGroup& replay_group, flow::Stream stream, Offset until) {
  const Offset from = replay_group.cursor[stream];
  if (replay_group.encoded_summary)
    return std::make_unique<Replay>(flows_, stream, from, until, *replay_group.encoded_summary);
  return std::make_unique<Replay>(flows_, stream, from, until, upstream_.uplinks(),
                                  [this, &replay_group]() -> const Summary& { return summary_of(replay_group); });
}

void CatchUp::deliver(ReplayGroup& replay_group, const flow::Batch& batch) {
  // A gap here would be a silent loss, and a step back would repeat events.
  WEIR_CHECK(batch.from <= replay_group.cursor[batch.stream] && replay_group.cursor[batch.stream] < batch.to);
  if (batch.lost) {
    for (const SessionRef& member : replay_group.members) {
      if (!replay_group.has(member)) continue;
      // What it holds from before the gap may yet be discarded, so it meets the gap once its change has been answered.
      if (member->batch_size())
        drop_from_replay(*member);
      else
        stop_at_gap(*member, batch);
    }
  }
  if (replay_group.next_review == kNever) schedule_review(replay_group);
  replay_group.batch.stream = batch.stream;
  replay_group.batch.to = batch.to;
  replay_group.batch.next = 0;
  replay_group.batch.long_searches.clear();
  replay_group.batch.events.clear();
  replay_group.batch.events.add(batch);
  deliver_slice(replay_group);
}

/// A checkpoint can stand only between two entries, since all the events of an entry have the same offset.
bool CatchUp::deliver_entries(ReplayGroup& replay_group) {
  ReplayGroup::Batch& batch = replay_group.batch;
  const std::size_t spacing = checkpoints_.spacing_bytes();
  const std::size_t end = end_of_entries(batch.events, batch.next, std::max(replay_group.step_bytes, spacing));
  const std::size_t first = batch.next;
  batch.next =
      dispatcher_.deliver_replayed(batch.events, first, batch.stream, replay_group.cursor, batch.long_searches, end);
  replay_group.costs.add_events(batch.next - first);
  for (const SessionRef& session : dispatcher_.overflows().take()) drop_from_replay(*session);
  if (batch.next < end) return false;
  Offset& cursor = replay_group.cursor[batch.stream];
  cursor = end == batch.events.size() ? batch.to : std::max(cursor, batch.events[end - 1].offset);
  bool has_checkpoint = false;
  for (ClientConnection* connection : dispatcher_.writer().written()) {
    const std::uint64_t last = connection->checkpoints().last_number;
    checkpoints_.send_if_much_was_delivered(*connection);
    has_checkpoint |= connection->checkpoints().last_number != last;
  }
  const std::size_t longer = std::min(2 * std::max(replay_group.step_bytes, spacing), 16 * spacing);
  replay_group.step_bytes = has_checkpoint ? replay_group.step_bytes / 2 : longer;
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

bool CatchUp::read_batch(ReplayGroup& replay_group, flow::Stream stream, std::ptrdiff_t& budget) {
  std::unique_ptr<Replay>& replay = replay_group.replays[stream];
  const Offset cursor = replay_group.cursor[stream];
  if (!replay && replay_group.waits_on(stream)) return false;
  if (!replay && replay_group.unfenced.contains(stream)) {
    // The cursor is zero if the edge had never heard from the stream.
    if (!replay_group.reads_before_fence || cursor == 0 || cursor >= offsets_.cursor(stream)) return false;
    replay = std::make_unique<Replay>(flows_, stream, cursor, offsets_.cursor(stream));
  } else if (!replay) {
    // If the buffer drops its oldest events during this replay, another is started for those.
    const Offset until = std::max(replay_group.joined[stream], catch_up_buffer_.start(stream, offsets_.cursor(stream)));
    if (cursor < until) replay = replay_for(replay_group, stream, until);
  }
  std::optional<flow::Batch> batch = replay ? std::nullopt : catch_up_buffer_.after(stream, cursor);
  if (budget <= 0 && (batch || (replay && replay->has_batch()))) {
    flows_.context.clock.wake_at(flows_.context.clock.now);
    return false;
  }
  const std::optional<flow::OwnedBatch> from_log = replay ? replay->take() : std::nullopt;
  if (from_log) batch = from_log->get();
  if (!batch) return false;
  if (replay && replay->is_done()) replay.reset();
  budget -= batch->events.size() + 1;
  deliver(replay_group, *batch);
  return true;
}

/// The streams take turns, a batch at a time, so that the oldest events of all come before the newest of any.
void CatchUp::read_streams(ReplayGroup& replay_group) {
  // The group reads far more than has just arrived, so that it gains however long the edge's turns are.
  constexpr std::size_t kForEachLiveByte = 4, kMostWorkers = 4;
  const Context& context = flows_.context;
  const std::size_t chunks = 2 * std::min(context.workers.count(), kMostWorkers) - 1;
  std::ptrdiff_t budget = chunks * context.settings[setting::chunk_bytes] + kForEachLiveByte * newly_buffered_bytes_;
  const flow::Stream streams = replay_group.cursor.size();
  for (flow::Stream stream = replay_group.first_stream, without_a_batch = 0;
       without_a_batch < streams && !replay_group.is_within_batch; stream = (stream + 1) % streams) {
    ++without_a_batch;
    if (!read_batch(replay_group, stream, budget)) continue;
    without_a_batch = 0;
    replay_group.first_stream = (stream + 1) % streams;
  }
}

void CatchUp::skip_ahead(ReplayGroup& replay_group) {
  Offsets needed = *offsets_.current();
  for (const SessionRef& member : replay_group.members)
    if (replay_group.has(member)) lower(needed, *member->progress().sent);
  for (flow::Stream stream = 0; stream < needed.size(); ++stream) {
    if (needed[stream] <= replay_group.cursor[stream]) continue;
    replay_group.cursor[stream] = needed[stream];
    replay_group.replays[stream].reset();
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
  const auto is_rival = [&](const ReplayGroup& other) { return holds_a_place(other, replay_group.is_far); };
  if (pace == 0 ||
      std::cmp_greater_equal(std::ranges::count_if(replay_groups_, is_rival), ReplayScheduler::kUsualReplays))
    return;
  boost::unordered_flat_set<const ClientConnection*> staying;
  for (const SessionRef& member : replay_group.members)
    if (replay_group.has(member) && !member->progress().has_gap &&
        entries_behind(replay_group.cursor, *member->progress().sent) <= kReviewsWorthWaiting * pace)
      staying.insert(member->connection);
  if (staying.empty()) return;  // They would only form the same group again.
  for (const SessionRef& member : replay_group.members)
    if (replay_group.has(member) && !member->progress().has_gap && !staying.contains(member->connection))
      drop_from_replay(*member);
}

void CatchUp::drop_costly_tenants(ReplayGroup& replay_group, const MatchingWork& before) {
  const MatchingWork& after = dispatcher_.work_of_replays();
  if (after.total() == before.total()) return;
  ReplayScheduler::Tenants tenants;
  for (const SessionRef& member : replay_group.members)
    if (replay_group.has(member) && tenants.insert(member->account).second)
      replay_group.costs.add_work(member->account, after.part_of(member->account) - before.part_of(member->account));
  const Work enough = flows_.context.settings[setting::matching_per_turn] / 1ns / 8;
  const std::vector<const Account*> costly = replay_group.costs.take_costly_tenants(enough);
  // The tenants are in the order of their addresses, which must not decide who replays first: seeds would not repeat.
  for (const SessionRef& member : replay_group.members) {
    if (!replay_group.has(member) || std::ranges::find(costly, member->account) == costly.end()) continue;
    ++member->replay_tier.edit();
    drop_from_replay(*member);
  }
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
  if (flows_.context.clock.now >= replay_group.next_review) release_waiting_members(replay_group);
  if (std::exchange(replay_group.has_lost_members, false)) {
    if (is_empty()) return true;
    skip_ahead(replay_group);
  }
  note_fenced_streams(replay_group);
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
  if (replay_group.cursor != *offsets_.current() || !replay_group.unfenced.empty()) return is_empty();
  const OffsetVector reached = offset_vector_at(replay_group.cursor);
  for (const SessionRef& member : replay_group.members) {
    if (!replay_group.has(member)) continue;
    WEIR_CHECK(member->state == State::catching_up);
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
  for (const SessionRef& session : waiting_) lower(needed, *session->progress().sent);
  catch_up_buffer_.forget_through(needed);
}

void CatchUp::work() {
  const std::size_t sharing =
      std::max<std::size_t>(std::ranges::count(replay_groups_, false, &ReplayGroup::is_paused), 1);
  replay_groups_.remove_if([&](ReplayGroup& replay_group) {
    const bool is_shared = replay_group.has_several_tenants();
    dispatcher_.begin_replay(sharing, is_shared, replay_group.sources());
    if (!is_shared) return advance(replay_group);
    const MatchingWork before = dispatcher_.work_of_replays();
    if (advance(replay_group)) return true;
    drop_costly_tenants(replay_group, before);
    return false;
  });
  newly_buffered_bytes_ = 0;
  if (waiting_.empty() && replay_groups_.empty())
    catch_up_buffer_.clear();
  else if (flows_.context.clock.housekeeping)
    trim_catch_up_buffer();
}

}  // namespace weir
