#include "core/edge/catch_up/catch_up.h"

#include "base/check.h"
#include "core/cluster/settings.h"
#include "core/edge/sessions/metrics.h"
#include "core/edge/sessions/settings.h"

namespace weir {
namespace {

using State = Session::State;

/// Nor do those that wait for a stream that is out of reach. If there are more of them than this, they are regrouped.
constexpr std::ptrdiff_t kMostStarvedReplayGroups = 16;
/// The sessions of a takeover come in a few waves. Any later ones wait for a place like the rest.
constexpr std::ptrdiff_t kMostGroupsOfBorrowers = 6;

bool needs_replay(const Session& joining) {
  return joining.progress().has_gap || (joining.progress().sent && !joining.record().selectors.empty());
}

/// Whether the session's replay has yet to show if the range after one of its gaps is lost too.
bool may_gap_grow(const SessionProgress& progress, const Offsets& until) {
  if (!progress.has_gap || !progress.replayed) return false;
  for (flow::Stream stream = 0; stream < until.size(); ++stream) {
    const Offset end = (*progress.beyond_gaps)[stream];
    if ((*progress.sent)[stream] == kStoppedAtGap && end < until[stream] && (*progress.replayed)[stream] <= end)
      return true;
  }
  return false;
}

/// Whether the session has read past the loss of which this is the notice, and has not been told.
bool is_concerned_by(const Session& session, const flow::Batch& notice) {
  const SessionTable::Session& record = session.record();
  const Offsets& since = record.read_since ? *record.read_since : *session.progress().sent;
  return epoch_of(since[notice.stream]) < notice.lost_before &&
         !(notice.is_loss_of_values && record.wanting_leaves.empty());
}

bool has_accepted(const Session& session, const flow::Batch& lost) {
  const Offsets* const through = session.group->session_table().accepted_through(session.record());
  if (!through) return false;
  const Offset last = (*through)[lost.stream];
  return lost.lost_before != 0 ? lost.lost_before <= epoch_of(last) : lost.to <= last;
}

/// An earlier barrier may lie before what the client has been sent since.
void note_ahead_of_sent(SessionProgress& progress) {
  progress.is_ahead_of_sent = true;
  progress.barrier = {};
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
  SessionProgress& progress = session.progress.edit();
  progress.sent = session.logged();
  if (session.changes().gap_filters > 0) return;  // It is opened again before it is sent anything.
  progress.has_gap = has_gap(progress.sent) || session.group->session_table().is_in_doubt(session.record());
  if (progress.has_gap) progress.beyond_gaps = progress.sent;
  progress.is_ahead_of_sent = is_resuming && !session.options.has_had_no_events;
  const std::string token = std::exchange(session.options.position, {});
  if (is_resuming) skip_to_position(session, token);
  if (!has_failed_over(flows_, session)) return;
  // Its replay may come from the primaries. An edge usually has no links to those, and a link to a far site takes two
  // round trips to make, so start now.
  for (flow::Stream stream = 0; stream < flows_.context.cluster.membership.shape.streams; ++stream)
    flows_.peers.reach(flows_.placements.of(LogId{stream}).primary);
}

/// A session that starts from the past may have had a position while it was still live.
void CatchUp::skip_to_position(Session& session, const std::string& token) {
  SessionProgress& progress = session.progress.edit();
  const OffsetVector position = position_tokens_.read(token);
  if (!progress.sent || progress.has_gap || session.options.from_time != 0) return;
  if (!position || !is_short_of(*progress.sent, *position)) return;
  Offsets sent = *progress.sent;
  raise(sent, *position);
  progress.sent = offset_vector_at(std::move(sent));
  dispatcher_.writer().note_unconfirmed(*session.connection);
  ++flows_.context.telemetry.counters[metric::positions_used];
}

void CatchUp::join(Session& session) {
  WEIR_CHECK(session.state == State::joining && session.join_fence() != 0 && session.batch_size() == 0);
  SessionProgress& progress = session.progress.edit();
  progress.joined = offsets_.current();
  if (needs_replay(session))
    fall_behind(session, progress.sent);
  else
    make_live(session);
}

bool CatchUp::join_early(Session& session) {
  if (!needs_replay(session)) return false;
  if (!session.is_borrowing() && !session.progress().has_gap && offsets_.passed_anywhere() < session.join_fence())
    return false;
  session.progress.edit().has_joined_early = true;
  join(session);
  return true;
}

void CatchUp::make_live(Session& session) {
  SessionProgress& progress = session.progress.edit();
  WEIR_CHECK(session.state == State::joining || session.state == State::catching_up);
  WEIR_CHECK(!progress.has_gap && !progress.replayed);
  if (session.is_looking_ahead()) return end_look_ahead(session);
  session.set_state(State::live);
  if (session.is_diverted()) session.diversion()->end_waiting();
  dispatcher_.filters().borrowed().for_live_events |= 1u << session.borrows_from();
  dispatcher_.filters().indexes().note_live(session.account);
  progress.is_ahead_of_sent = false;
  progress.joined = nullptr;
  progress.has_joined_early = progress.was_left_behind = false;
  progress.barrier = {};
  dispatcher_.overflows().on_caught_up(session);
  on_progress_(session);
}

/// Lost ranges that adjoin are one gap. A later gap is left for the process that accepts this one.
void CatchUp::stop_at_gap(Session& session, const flow::Batch& lost) {
  if (has_accepted(session, lost) || (lost.lost_before != 0 && !is_concerned_by(session, lost))) return;
  SessionProgress& progress = session.progress.edit();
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

std::vector<Session*> CatchUp::live_sessions_owed_events() const {
  std::vector<Session*> live;
  for (const auto& [id, connection] : sessions_.connections())
    for (const auto& [channel, session] : connection.sessions())
      if (session->state == State::live && session->may_be_owed_events()) live.push_back(session.get());
  return live;
}

void CatchUp::on_live_batch(const flow::Batch& batch) {
  if (batch.lost)
    for (Session* session : live_sessions_owed_events()) fall_behind_live(*session);
  // A separated tenant is likely to fall behind in this very round, and then need not fetch its events again.
  if (!has_waiting() && replay_groups_.empty() && dispatcher_.filters().indexes().tenants().empty()) return;
  catch_up_buffer_.add(batch);
  newly_buffered_bytes_ += batch.events.size();
}

void CatchUp::after_live_delivery(bool is_complete) {
  Telemetry& telemetry = flows_.context.telemetry;
  for (const Account* tenant : dispatcher_.overflows().take_tenants()) {
    for (Session* session : live_sessions_owed_events())
      if (session->account == tenant) dispatcher_.overflows().add_for_costly_filters(*session);
    dispatcher_.filters().indexes().note_all_behind(tenant);
  }
  for (const SessionRef& session : dispatcher_.overflows().take()) {
    if (!session->is_active()) continue;
    telemetry.notice(session->is_holding() ? "hold_overflowed" : "output_overflowed", session->record().name);
    session->progress.edit().was_left_behind = !session->is_holding();
    fall_behind_live(*session);
  }
  if (!is_complete) {
    // The turn had no time to match all that had arrived. A replay can match the rest, since it works in slices.
    const std::vector<Session*> live = live_sessions_owed_events();
    for (Session* session : live) {
      fall_behind_live(*session);
      session->progress.edit().was_left_behind = true;
    }
    if (!live.empty()) telemetry.notice("matching_budget_exceeded");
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

/// Tenants that fall behind for their writing share a replay, which matches each event once more. If matching is what
/// the edge lacks time for, that would only make it worse, unless the tenant is heavy enough for an index of its own.
void CatchUp::leave_heavy_tenants_behind(Duration lateness) {
  Context& context = flows_.context;
  const Instant now = context.clock.now;
  const Duration period = context.settings[setting::heartbeat];
  late_since_ = lateness < period ? kNever : std::min(late_since_, now);
  if (late_since_ > now - period || !context.tenants.accounts.has_several_in_use) return;
  late_since_ = now;
  const bool lacks_writing = !backlogs_.has_room_to_write();
  const std::vector<Session*> live = live_sessions_owed_events();
  Duration total{};
  for (const auto& [name, account] : context.tenants.accounts) total += account.time.recent_events(now);
  const int tenants = dispatcher_.filters().forms().tenants();
  // A tenant without a quota of work is worth some delay to the others, and may have too many filters to move.
  const auto may_separate = [&](const Account* account) {
    return dispatcher_.filters().is_limited(account) ||
           (lateness > context.settings[setting::heartbeat_timeout] &&
            account->loaded_bytes <= context.settings[setting::heavy_session_bytes]);
  };
  const auto is_heavy = [&](const Session* session) {
    if (!session->account || (!lacks_writing && !may_separate(session->account))) return false;
    return session->account->time.recent_events(now) * (lacks_writing ? 2 * tenants : 3) > total;
  };
  if (std::ranges::all_of(live, is_heavy) || std::ranges::none_of(live, is_heavy)) return;
  ReplayScheduler::Tenants heavy;
  for (Session* session : live) {
    if (!is_heavy(session)) continue;
    fall_behind(*session, offsets_.reached(*session));
    session->progress.edit().was_left_behind = true;
    if (!heavy.insert(session->account).second || lacks_writing) continue;
    dispatcher_.separate(*session->account);
    dispatcher_.filters().indexes().note_all_behind(session->account);
  }
  context.telemetry.notice("heavy_tenants_fell_behind", std::to_string(heavy.size()) + " tenants");
}

OffsetVector CatchUp::delivered_to_all_that_keep_up(const Account* tenant) {
  if (!has_waiting() && replay_groups_.empty()) return offsets_.current();
  const auto counts = [&](const SessionRef& session) {
    if (!session->is_behind() || !session->progress().was_left_behind) return false;
    session->progress.edit().was_left_behind = backlogs_.has_kept_up(*session->connection);
    return session->progress().was_left_behind && session->account == tenant;
  };
  Offsets delivered = *offsets_.current();
  for (const SessionRef& session : admission_.waiting())
    if (counts(session)) lower(delivered, *session->progress().sent);
  for (const ReplayGroup& replay_group : replay_groups_)
    if (std::ranges::any_of(replay_group.members,
                            [&](auto& member) { return replay_group.has(member) && counts(member); }))
      lower(delivered, replay_group.cursor);
  return offset_vector_at(std::move(delivered));
}

void CatchUp::fall_behind(Session& session, OffsetVector sent) {
  WEIR_CHECK(sent && session.is_active() && session.join_fence() != 0);
  dispatcher_.writer().discard_held(session);
  SessionProgress& progress = session.progress.edit();
  progress.sent = std::move(sent);
  if (std::exchange(progress.is_within_batch, false) || session.batch_size() > 0) note_ahead_of_sent(progress);
  leave_replay_group(session);
  if (session.state != State::behind) admission_.add(session);
  session.set_state(State::behind);
}

void CatchUp::fall_behind_partly_sent(Session& session, OffsetVector sent) {
  fall_behind(session, std::move(sent));
  note_ahead_of_sent(session.progress.edit());
}

void CatchUp::end_look_ahead(Session& session) {
  dispatcher_.writer().flush(session, session.diversion()->looking_from());
  go_back(session);
}

/// Nothing is sent while it looks ahead, so it does not matter where its replay has got to.
void CatchUp::go_back(Session& session) {
  const bool is_exact = session.diversion()->is_looking_exactly();
  fall_behind_partly_sent(session, session.diversion()->end_looking());
  if (is_exact) session.progress.edit().is_ahead_of_sent = false;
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
  const SessionChanges& changes = session.changes();
  if (changes.wants_to_close || session.progress().has_gap) return true;
  const Context& context = flows_.context;
  const Duration patience = 4 * std::min(context.settings[setting::checkpoint], context.settings[setting::heartbeat]);
  return changes.admitted && context.clock.now - changes.pending.front()->arrived >= patience;
}

bool CatchUp::needs_barrier_check(const Session& session) const {
  if (!session.is_behind()) return false;
  return awaits_barrier(session) || (session.progress().is_ahead_of_sent && !session.progress().barrier.offsets);
}

OffsetVector CatchUp::check_barrier(Session& session, flow::FenceNumber fence) {
  SessionProgress& progress = session.progress.edit();
  Barrier& barrier = progress.barrier;
  fence = std::max(fence, session.join_fence());
  if (!barrier.offsets || barrier.fence < fence) barrier = {offsets_.passed(), offsets_.current()};
  if (barrier.fence < fence || !awaits_barrier(session) || session.is_looking_ahead()) return nullptr;
  OffsetVector reached = offsets_.reached(session);
  if (is_short_of(*reached, *barrier.offsets) || may_gap_grow(progress, *barrier.offsets)) return nullptr;
  if (progress.is_ahead_of_sent) flows_.context.telemetry.notice("barrier_reached", session.record().name);
  progress.is_ahead_of_sent = false;
  return reached;
}

OffsetVector CatchUp::check_streams_in_reach(Session& session, flow::FenceNumber fence) {
  if (fence > overdue_fence_ || session.is_looking_ahead()) return nullptr;
  SessionProgress& progress = session.progress.edit();
  Offsets until = progress.last_in_reach ? *progress.last_in_reach : *offsets_.current();
  bool are_all_in_reach = true;
  for (flow::Stream stream = 0; stream < until.size(); ++stream) {
    if (upstream_.awaits(stream, overdue_fence_)) {
      until[stream] = 0;
      are_all_in_reach = false;
    } else if (offsets_.passed(stream) < fence) {
      return nullptr;
    }
  }
  if (are_all_in_reach) return nullptr;
  progress.last_in_reach = offset_vector_at(until);
  OffsetVector reached = offsets_.reached(session);
  if (is_short_of(*reached, until) || may_gap_grow(progress, until)) return nullptr;
  return session.is_diverted() && session.diversion()->may_be_outdated_at(*reached) ? nullptr : reached;
}

void CatchUp::prepare_for_change(Session& session) {
  for (ReplayGroup& replay_group : replay_groups_)
    if (replay_group.has(&session)) replay_group.feed->on_filters_changing();
}

// ---- Forming replay groups ----

void CatchUp::start_replays() {
  if (!flows_.context.clock.due(next_start_)) return;
  admission_.forget_ended();
  limit_starved_groups();
  const std::size_t replay_groups = replay_groups_.size();
  for (const bool far : {false, true})
    if (auto members = admission_.take_next(replay_groups_, *offsets_.current(), far); !members.empty())
      form_group(std::move(members), far, /*reads_before_fence=*/false);
  // Poll for the sessions that are left: no event tells us when a client has read enough to start a replay.
  if (replay_groups_.size() == replay_groups)
    next_start_ = flows_.context.clock.now + flows_.context.settings[setting::heartbeat] / 16;
  if (has_waiting()) flows_.context.clock.wake_at(next_start_);
}

void CatchUp::limit_starved_groups() {
  const auto may_regroup = [](const ReplayGroup& group) { return group.is_starved() && !group.is_within_batch; };
  if (std::ranges::count_if(replay_groups_, may_regroup) <= kMostStarvedReplayGroups) return;
  replay_groups_.remove_if([&](ReplayGroup& replay_group) {
    if (!may_regroup(replay_group)) return false;
    disband(replay_group);
    return true;
  });
}

void CatchUp::disband(ReplayGroup& replay_group) {
  for (const SessionRef& member : replay_group.members)
    if (replay_group.has(member)) drop_from_replay(*member);
}

/// A takeover's sessions come in waves, and each group fetches and matches every event. So a wave takes in the group
/// before it, whose members then wait no longer than the new ones must. That ends after a while, so that it gets on.
void CatchUp::start_replay_for_borrowers() {
  const auto is_of_borrowers = [](const ReplayGroup& group) { return group.feed->reads_before_fence(); };
  if (std::ranges::count_if(replay_groups_, is_of_borrowers) >= kMostGroupsOfBorrowers) return;
  std::vector<SessionRef> members = admission_.take_borrowers(*offsets_.current());
  if (members.empty()) return;
  const Context& context = flows_.context;
  Instant began = context.clock.now;
  const auto recent = std::ranges::find_if(replay_groups_, [&](const ReplayGroup& group) {
    return is_of_borrowers(group) && context.clock.now - group.began < 2 * context.settings[setting::heartbeat];
  });
  if (recent != replay_groups_.end()) {
    began = recent->began;
    disband(*recent);
    replay_groups_.erase(recent);
    std::ranges::move(admission_.take_borrowers(*offsets_.current()), std::back_inserter(members));
  }
  form_group(std::move(members), /*far=*/false, /*reads_before_fence=*/true).began = began;
}

ReplayGroup& CatchUp::form_group(std::vector<SessionRef> members, bool far, bool reads_before_fence) {
  ReplayGroup& replay_group = replay_groups_.emplace_back();
  replay_group.cursor = *offsets_.current();
  replay_group.members = std::move(members);
  replay_group.is_far = far;
  replay_group.began = replay_group.last_delivery = flows_.context.clock.now;
  for (const SessionRef& member : replay_group.members) {
    WEIR_CHECK(member->state == State::behind && !member->progress().replayed && member->held().empty());
    lower(replay_group.cursor, *member->progress().sent);
    member->set_state(State::catching_up);
    member->progress.edit().replayed = &replay_group.cursor;
    if (member->progress().has_gap && member->group->session_table().is_in_doubt(member->record()))
      replay_group.in_doubt.push_back(member);
    if (!member->record().bookmark.empty()) replay_group.with_bookmarks.push_back(member);
  }
  replay_group.checkpoint_at.resize(replay_group.cursor.size());
  const ReplayFeed::Services services{flows_, upstream_, offsets_, catch_up_buffer_,
                                      dispatcher_.filters().load_marker()};
  if (replay_group.feed.emplace(services, replay_group, reads_before_fence).note_fenced_streams())
    skip_ahead(replay_group);
  replay_group.origin = replay_group.foremost = replay_group.cursor;
  find_barrier(replay_group);
  flows_.context.telemetry.notice("catch_up_started", std::to_string(replay_group.members.size()) + " sessions");
  flows_.context.clock.wake_at(flows_.context.clock.now);
  return replay_group;
}

}  // namespace weir
