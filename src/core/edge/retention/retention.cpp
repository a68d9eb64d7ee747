#include "core/edge/retention/retention.h"

#include <fmt/format.h>

#include "base/check.h"
#include "core/cluster/routine_interval.h"
#include "core/cluster/session_owner.h"
#include "core/cluster/settings.h"
#include "core/edge/sessions/settings.h"
#include "core/edge/sessions/time_limit.h"
#include "core/log/settings.h"

namespace weir {
namespace {

/// A client that has been turned away for long leaves up to 8 s between its attempts (client/broker_finder.cpp).
constexpr Duration kTimeToReturn = 10s;
/// A session that has been at fault for fewer rounds counts as keeping up, and is not named as at risk.
constexpr int kRoundsToFallBehind = 10;
/// A tenant that stays too heavy for its broker's memory for longer than this is to blame for its sessions' absence.
constexpr Duration kLongestExcuseForShedding = 10min;
constexpr std::size_t kMostSessionsNamed = 3;

/// How many entries of all streams lie between the two. It is zero for a null cursor.
std::uint64_t entries_between(const OffsetVector& cursor, const Offsets& edge) {
  if (!cursor) return 0;
  std::uint64_t entries = 0;
  for (std::size_t stream = 0; stream < std::min(cursor->size(), edge.size()); ++stream) {
    const Offset from = (*cursor)[stream], to = edge[stream];
    // An offset's count can go back from one epoch to the next.
    if (from < to) entries += count_of(from) < count_of(to) ? count_of(to) - count_of(from) : 1;
  }
  return entries;
}

bool has_excuse_for_loading(const Session& session, Instant since) {
  return (session.state == Session::State::joining && session.load_cause() != LoadCause::client) ||
         session.account->reloading_until > since;
}

/// If the group is ever restored from a backup, this tells which events its sessions' filters are good for.
bool log_as_settled(SessionGroup& group, Offsets through) {
  if (group.log().is_disk_nearly_full() || group.log().is_congested()) return false;
  const std::uint64_t start = group.session_table().history().latest_id();
  const OffsetVector logged = group.session_table().settled_through(start);
  if (logged && !is_short_of(*logged, through)) return false;
  group.write(SessionTable::Settled{start, std::move(through)});
  return true;
}

bool has_pending_changes(const SessionGroup& group, const SessionTable::Session& record) {
  const Session* session = group.attached(record.number);
  return session && !session->changes().pending.empty();
}

/// Limits how far a later process of a conflating session has to look ahead. A fence must have passed since we began to
/// lead the group, so that no deposed edge has got further.
void note_sent_through(SessionGroup& group, const SessionTable::Session& record, const Offsets& edge) {
  const Session* session = group.attached(record.number);
  const bool is_news = session ? session->is_diverted() && session->options.conflate > 0s && !record.sent_through
                               : record.sent_through && !record.has_holder_left;
  if (is_news && !group.log().is_disk_exhausted())
    group.write(SessionTable::SentThrough{record.number, edge, /*has_holder_left=*/!session});
}

}  // namespace

Retention::Retention(Context& context, Peers& peers, const Network& network, Placements& placements, Upstream& upstream,
                     SessionRegistry& sessions, LiveOffsets& offsets, const Quarantine& quarantine)
    : context_(context),
      network_(network),
      peers_(peers),
      placements_(placements),
      upstream_(upstream),
      sessions_(sessions),
      offsets_(offsets),
      quarantine_(quarantine),
      last_work_(context_.clock.now),
      last_review_(context_.clock.now) {}

void Retention::on_shortage(flow::Stream stream, const Shortage& shortage) {
  shortages_[stream] = {shortage, context_.clock.now};
}

OffsetVector Retention::needed_from(const SessionGroup& group, const SessionTable::Session& record) {
  const Session* session = group.attached(record.number);
  // The stored filters are consulted only for a session that is not open, since reading them after each change is slow.
  if (!session || session->state == Session::State::opening) return record.is_owed_events() ? record.cursor : nullptr;
  // A session's first change batch holds the watermark back from when it opens. Otherwise the streams could be trimmed
  // beyond the offsets with which it is later saved.
  WEIR_CHECK(session->logged() || !session->batch_size() || session->changes().first_batch_at);
  return session->logged() ? record.cursor : session->changes().first_batch_at;
}

void Retention::work() {
  auto& groups = sessions_.groups();
  const OffsetVector edge = offsets_.current();
  const Settings& settings = context_.settings;
  // Clients give up on a broker that has been silent for so long.
  const bool was_stalled = context_.clock.now - last_work_ > settings[setting::heartbeat_timeout];
  last_work_ = context_.clock.now;
  // Without security all clients are shed together, so none is to blame.
  const bool are_all_shed = context_.tenants.shedder.is_unloaded(tenant_of(nullptr));
  for (const auto& [id, group] : groups)
    groups_[id].round.is_disrupted |= was_stalled || are_all_shed || !group.is_accepting();
  WEIR_CHECK(groups_.size() == groups.size());
  earlier_times_.work(*edge);

  const bool is_reviewing =
      std::ranges::any_of(groups_, [](const auto& group) { return group.second.is_review_due || group.second.review; });
  if (!is_reviewing && context_.clock.now - last_review_ >= settings[setting::watermark_interval]) begin_reviews(edge);
  continue_reviews();
}

/// A review takes about a microsecond for each session.
void Retention::continue_reviews() {
  constexpr std::size_t kMostSlices = 64;
  const std::size_t usual = sessions_reviewed_together(context_.settings);
  std::size_t reviewed = 0;
  for (auto& [id, state] : groups_) {
    if (!state.is_review_due && !state.review) continue;
    SessionGroup& group = sessions_.groups().at(id);
    if (!group.is_accepting()) {
      state.is_review_due = false;
      state.review.reset();
      continue;
    }
    if (reviewed < usual) {
      group.flush();  // This brings the session table up to date.
      if (std::exchange(state.is_review_due, false)) begin_review(group, state);
      reviewed += continue_review(group, state, std::max(usual, group.session_table().sessions().size() / kMostSlices));
      group.flush();
    }
    if (state.is_review_due || state.review) return context_.clock.wake_at(context_.clock.now + 1ms);
  }
}

bool Retention::settle_all() {
  bool has_logged = false;
  for (auto& [id, group] : sessions_.groups()) {
    if (!group.is_accepting()) continue;
    group.flush();  // This brings the session table up to date.
    Offsets settled = *offsets_.current();
    bool is_any_behind = false;
    for (const auto& [number, record] : group.session_table().sessions()) {
      const OffsetVector needed = needed_from(group, record);
      if (!needed) continue;
      if (has_pending_changes(group, record)) lower(settled, *needed);
      is_any_behind |= is_short_of(*needed, settled);
    }
    if (is_any_behind) has_logged |= log_as_settled(group, std::move(settled));
    group.flush();
  }
  return has_logged;
}

void Retention::begin_reviews(const OffsetVector& edge) {
  const Settings& settings = context_.settings;
  const Duration elapsed = context_.clock.now - std::exchange(last_review_, context_.clock.now);
  history_.add(std::min(elapsed, settings[setting::watermark_interval] + settings[setting::heartbeat]), edge);
  std::erase_if(shortages_, [&](const auto& report) {
    return context_.clock.now - report.second.heard_at >
           2 * (settings[setting::watermark_interval] + settings[setting::heartbeat]);
  });
  std::erase_if(at_risk_, [this](const Risk& risk) { return !groups_.contains(risk.group); });
  for (auto& [id, state] : groups_) state.is_review_due = true;
}

void Retention::begin_review(SessionGroup& group, GroupState& state) {
  const Settings& settings = context_.settings;
  // A session that needs nothing now will first need events after a fence, and so after the edge's present offsets.
  state.review = std::make_unique<Review>(Review{.low_watermark = *offsets_.current(), .settled = *offsets_.current()});
  Round& round = state.round;
  const Duration age = context_.clock.now - round.began;
  round.is_disrupted |= age > 2 * settings[setting::watermark_interval] + 6 * settings[setting::heartbeat_timeout];
  // A distant directory is waited for, or no absence would ever be charged.
  const bool awaits_directory = state.asks_directory && placements_.read_at(group.id()) < round.began;
  if (awaits_directory) placements_.refresh(group.id());
  const bool is_worth_waiting = awaits_directory && age < 3 * settings[setting::heartbeat_timeout];
  if (offsets_.passed() >= round.fence && group.log().saved() >= round.head && !is_worth_waiting)
    end_round(group, state);
}

void Retention::end_round(SessionGroup& group, GroupState& state) {
  const flow::FenceNumber fence = group.session_table().sessions().empty() ? 0 : upstream_.request_fence();
  Round& ended = state.review->ended.emplace(
      std::exchange(state.round, {context_.clock.now, fence, group.log().head(), /*is_disrupted=*/false}));
  ended.length = ended.is_disrupted ? Duration{} : context_.clock.now - ended.began;
  ended.departed = group.take_departed();
  state.served_for = ended.is_disrupted ? Duration{} : state.served_for + ended.length;
  state.asks_directory = false;
}

std::size_t Retention::continue_review(SessionGroup& group, GroupState& state, std::size_t most) {
  Review& review = *state.review;
  const auto& all = group.session_table().sessions();
  auto end = all.lower_bound(review.next);
  const std::size_t count = most - std::ranges::advance(end, most, all.end());
  const bool is_last = end == all.end();
  const SessionTable::Number last = is_last ? std::numeric_limits<SessionTable::Number>::max() : end->first - 1;
  const auto for_each_record = [&](auto visit) {
    const auto& records = group.session_table().sessions();
    for (auto next = records.lower_bound(review.next); next != records.end() && next->first <= last; ++next)
      visit(next->second);
  };
  if (review.ended) {
    // A number may have been given to a new session meanwhile, but then that has been present, and is hardly behind.
    auto known = state.sessions.lower_bound(review.next);
    const auto forget_and_charge = [&](const SessionTable::Session& record) {
      while (known != state.sessions.end() && known->first <= record.number)
        known = known->first < record.number ? state.sessions.erase(known) : std::next(known);
      charge(group, state, record);
    };
    for_each_record(forget_and_charge);
    state.sessions.erase(known, state.sessions.upper_bound(last));
    group.flush();
  }
  for_each_record([&](const SessionTable::Session& record) { hold_back_watermark(group, state, record); });
  review.next = last + 1;
  if (is_last) finish_review(group, state);
  return count;
}

void Retention::finish_review(SessionGroup& group, GroupState& state) {
  const std::unique_ptr<Review> review = std::move(state.review);
  if (review->ended && state.asks_directory) placements_.refresh(group.id());
  std::erase_if(at_risk_, [&](const Risk& risk) { return risk.group == group.id(); });
  std::ranges::move(review->at_risk, std::back_inserter(at_risk_));
  const Offsets& saved = group.saved_low_watermark();
  // Every stream hears from every group, so in a large cluster a watermark is raised less often.
  const bool is_due =
      context_.clock.now >= state.next_raise || saved.empty() || is_short_of(review->low_watermark, saved);
  if (std::exchange(state.reported, saved) != saved || is_due) {
    for (flow::Stream stream = 0; stream < saved.size(); ++stream)
      upstream_.add_low_watermark(
          {group.id(), stream, saved[stream], group.log().saved(), group.session_table().history().latest_id()});
  }
  if (!is_due) return;
  state.next_raise = context_.clock.now + routine_interval(context_.cluster.membership, {});
  if (is_short_of(review->low_watermark, review->settled)) log_as_settled(group, std::move(review->settled));
  group.save_low_watermark(std::move(review->low_watermark));
}

void Retention::charge(SessionGroup& group, GroupState& state, const SessionTable::Session& record) {
  const Round& ended = *state.review->ended;
  const Offsets& edge = *offsets_.current();
  const SessionTable::Number number = record.number;
  if (sessions_.is_a_deleted_tenants(record)) {
    state.sessions.erase(number);
    return sessions_.discard(group, record);
  }
  if (record.ended != Code::ok) {
    // The record stays so that its client can be told, but nobody will delete a temporary one.
    if (sessions_.is_temporary(record.name)) {
      Duration& ended_for = state.sessions[number].ended_for;
      ended_for += ended.length;
      if (ended_for < context_.settings[setting::temporary_session_limit]) return;
      sessions_.erase(group, &record, record.name, record.binding);
    }
    state.sessions.erase(number);
    return;
  }
  if (has_outlived_its_entitlement(record)) {
    sessions_.end_permanently(group, record, Code::entitlement_changed);
    return;
  }
  SessionState& session_state = state.sessions[number];
  const Session* session = group.attached(number);
  if (!session && has_outlived_its_owner(record, session_state)) {
    sessions_.end_permanently(group, record, Code::session_expired);
    return;
  }
  const Duration limit = time_limit_of(record);
  const OffsetVector needed = needed_from(group, record);
  const bool has_left = ended.departed.contains(number);
  if (!has_left && group.has_departed(number)) return;  // That was after the round had ended.
  const bool is_served = session && session->state != Session::State::opening && session->logged();

  const bool was_absent = !session || has_left;
  const bool was_out_of_reach = was_absent && is_name_out_of_reach(group, state, limit);
  const bool was_kept_out = was_absent && is_kept_out(record, session_state, ended.length);
  const bool was_turned_away = was_out_of_reach || was_kept_out || (was_absent && ended.is_disrupted);
  if (session) session_state.suspect_for = {};

  FaultTimer::Round round{.length = ended.length, .was_present = session || has_left};
  if (ended.is_disrupted) {
    session_state.has_returned = false;
  } else {
    const bool has_had_time = session_state.has_returned || state.served_for > kTimeToReturn;
    const bool is_waiting = session && (is_waiting_for_client(*session, ended.began) ||
                                        is_waiting_for_its_share(*session, ended.began, session_state));
    round.was_at_fault = is_waiting || (was_absent && !was_turned_away && has_had_time);
    session_state.has_returned |= session != nullptr;
    note_sent_through(group, record, edge);
  }
  round.unconfirmed = entries_between(needed, edge);
  round.unsent = is_served ? entries_between(offsets_.reached(*session), edge) : round.unconfirmed;
  round.has_advanced = needed && session_state.needed && is_short_of(*session_state.needed, *needed);
  round.lag = round.unconfirmed ? history_.lag_of(*needed) : Duration{};
  session_state.needed = needed;
  if (is_served && round.unsent == 0) session_state.shed_for = {};
  if (session) limit_excused_wait(*group.attached(number), round, limit, session_state);
  session_state.timer.add(round);
  WEIR_CHECK(round.was_at_fault || session_state.timer.proven() == Duration{});
  if (session_state.timer.proven() >= limit) sessions_.end_permanently(group, record, Code::session_expired);
}

/// A tenant can make its filters take as long to load as it likes, and its session holds the streams back meanwhile.
/// A wait that counts ends the session at its limit. One that is excused must end there too, so the load then goes on
/// at full speed. Neither the wait nor the excuse is given again until the stored offsets have caught up.
void Retention::limit_excused_wait(Session& session, const FaultTimer::Round& round, Duration limit,
                                   SessionState& session_state) {
  if (session.state == Session::State::live && round.lag < limit) {
    session_state.excused_load = {};
    session.group->load_causes().on_caught_up(session.number());
  }
  if (session.state != Session::State::joining || !session.account) return;
  if (!has_excuse_for_loading(session, context_.clock.now - round.length)) return;
  session_state.excused_load += round.length;
  session.is_load_overdue.edit() = session_state.excused_load >= limit;
}

/// Such a session can never be resumed, so no events are kept for it. A temporary one is left to its time limit, which
/// also erases its record.
bool Retention::has_outlived_its_entitlement(const SessionTable::Session& record) const {
  const Account* account = context_.tenants.accounts.owner_of(record.name);
  return account && account->tenant.has_narrowed_since(record.entitlement) && !sessions_.is_temporary(record.name);
}

bool Retention::has_outlived_its_owner(const SessionTable::Session& record, SessionState& session_state) {
  if (!sessions_.is_temporary(record.name)) return false;
  const std::optional<Incarnation> owner = owner_named_in(record.name, context_.cluster.membership);
  if (!owner) return false;
  const Account* account = context_.tenants.accounts.owner_of(record.name);
  if (account && is_owner_locked_out(record.name, account->tenant)) return true;
  if (std::exchange(session_state.owner, *owner) != *owner) session_state.owner_seen_at = context_.clock.now;
  return peers_.is_gone(*owner, session_state.owner_seen_at);
}

bool Retention::is_waiting_for_client(const Session& session, Instant began) const {
  if (session.state == Session::State::at_gap) return true;
  // No checkpoint passes a conflation queue. So long an interval is refused, unless the limit was lowered later.
  if (session.is_diverted() && session.options.conflate > time_limit_for(session.account, context_.settings))
    return true;
  const ClientConnection& connection = *session.connection;
  const ClientConnection::Backlog& backlog = connection.backlog();
  // One burst can overfill any connection, so a backlog counts only if there has lately been one for most of the time.
  const bool has_lasted = backlog.unread_time > context_.settings[setting::watermark_interval] / 2;
  const bool was_backed_up = backlog.backed_up_at >= began;
  const Duration time_to_confirm =
      context_.settings[setting::watermark_interval] + context_.settings[setting::heartbeat_timeout];
  // A backlog that is added to in every turn never seems to last. But it is more than one turn's if it reaches back
  // beyond the latest checkpoint. A client that never confirms is soon sent no more of those.
  const std::size_t unread = network_.backlog(connection.id);
  const auto& unconfirmed = connection.checkpoints().unconfirmed;
  const bool holds_latest_checkpoint = !unconfirmed.empty() && unread > connection.output().bytes_since_routine &&
                                       context_.clock.now - unconfirmed.back().sent_at < time_to_confirm;
  // If its socket has room for the backlog, the client is waiting for an edge that is slow to write. So are the
  // checkpoints and the rows of snapshots in that backlog.
  if ((was_backed_up || has_lasted || holds_latest_checkpoint) && !backlog.is_client_full && unread > 0 &&
      network_.is_writable(connection.id))
    return false;
  if (session.changes().awaits_reader || (was_backed_up && has_lasted)) return true;
  if (unconfirmed.empty()) return false;
  // A replay stands still while a change batch is open, so a long run of batches, each confirmed a little late, also
  // counts as waiting for the client.
  const Duration input_delay = network_.input_delay(connection.id);
  const bool is_being_read = input_delay < context_.settings[setting::heartbeat];
  if (session.is_behind() && session.batch_size() && is_being_read) return true;
  // Its confirmation may be waiting for its turn to be read.
  return context_.clock.now - input_delay - unconfirmed.front().sent_at >= time_to_confirm;
}

/// Whether the session stands still because its tenant has used up its own share of the time for loading filters. That
/// is the tenant's doing, or it could hold the streams back for ever by keeping the broker busy. If others are busy
/// too, and the wait is ten times as long for that, then only one round in ten counts. Excusing them all would let
/// tenants that act together escape their limits. A load that the client has not caused never counts.
bool Retention::is_waiting_for_its_share(const Session& session, Instant began, SessionState& session_state) const {
  const bool is_joining = session.state == Session::State::joining;
  const bool holds_back = is_joining || (session.batch_size() && (session.is_behind() || !session.logged()));
  if (!session.account || !holds_back || has_excuse_for_loading(session, began)) return false;
  const TimeAccount& time = session.account->time;
  if (time.allowed_at() <= began) return false;
  session_state.rounds_waited += 1 / time.slowdown();
  if (session_state.rounds_waited < 1) return false;
  session_state.rounds_waited -= 1;
  return true;
}

/// A new process may need the directory to find its session. Only a read that began in this round shows that it could
/// have. That is checked only for a session that could be ended.
bool Retention::is_name_out_of_reach(const SessionGroup& group, GroupState& state, Duration limit) {
  if (limit == kNoTimeLimit) return false;
  state.asks_directory = true;
  return placements_.read_at(group.id()) < state.review->ended->began;
}

/// Whether this broker would refuse an absent session, for a reason that is not its tenant's doing.
bool Retention::is_kept_out(const SessionTable::Session& record, SessionState& session_state,
                            Duration round_length) const {
  // A client that has been told of its quarantine may well wait for the end of it before it asks.
  const Duration quarantine = quarantine_.length_for(record.unfinished_loads.size(), record.reported_by.has_value());
  const bool is_suspect = session_state.suspect_for < quarantine;
  if (is_suspect) session_state.suspect_for += round_length;

  const Account* const account = context_.tenants.accounts.owner_of(record.name);
  if (account && (account->is_in_quarantine() || context_.tenants.awaits_confirmation(*account))) return true;
  const LoadShedder::Shed* shed = context_.tenants.shedder.find(tenant_of(account));
  const bool is_shed =
      shed && shed->cause == LoadShedder::Cause::memory && session_state.shed_for < kLongestExcuseForShedding;
  if (is_shed) session_state.shed_for += round_length;
  return is_suspect || is_shed || quarantine_.holds(record.name, context_.clock.now);
}

Duration Retention::time_limit_of(const SessionTable::Session& record) const {
  const Settings& settings = context_.settings;
  const Duration limit = time_limit_for(context_.tenants.accounts.owner_of(record.name), settings);
  return sessions_.is_temporary(record.name) ? std::min(limit, settings[setting::temporary_session_limit]) : limit;
}

bool Retention::make_room(SessionGroup& group, Review& review, const SessionTable::Session& record) {
  const OffsetVector cursor = needed_from(group, record);
  const Offsets& needed = *cursor;
  Session* session = group.attached(record.number);
  const bool is_owed_nothing = session && !record.is_owed_events() && !session->batch_size();
  std::optional<Risk> risk;
  for (const auto& [stream, report] : shortages_) {
    if (stream >= needed.size()) continue;
    // A session without filters needs its offsets only while it is open. It loses nothing by being opened again.
    if (is_owed_nothing && needed[stream] < report.shortage.trim_soon) {
      sessions_.redirect(*session);
      return true;
    }
    if (needed[stream] < report.shortage.trim_soon && (!risk || risk->used_percent < report.shortage.used_percent))
      risk = {lag_of(cursor), record.name, stream, report.shortage.used_percent, group.id()};
  }
  if (risk) review.at_risk.push_back(std::move(*risk));
  return false;
}

void Retention::hold_back_watermark(SessionGroup& group, GroupState& state, const SessionTable::Session& record) {
  const OffsetVector needed = needed_from(group, record);
  if (!needed) return;
  earlier_times_.want(*needed);
  if (has_pending_changes(group, record)) lower(state.review->settled, *needed);
  const bool is_serving = !state.round.is_disrupted && state.served_for > Duration{};
  const auto session_state =
      is_serving && !shortages_.empty() ? state.sessions.find(record.number) : state.sessions.end();
  const bool has_fallen_behind =
      session_state != state.sessions.end() &&
      session_state->second.timer.behind() >= kRoundsToFallBehind * context_.settings[setting::watermark_interval];
  if (!has_fallen_behind || !make_room(group, *state.review, record)) lower(state.review->low_watermark, *needed);
}

void Retention::add_to(Findings& findings) const {
  std::vector<Risk> oldest(std::min(at_risk_.size(), kMostSessionsNamed));
  std::ranges::partial_sort_copy(at_risk_, oldest, std::greater<>{}, &Risk::lag, &Risk::lag);
  for (const Risk& risk : oldest)
    findings.warnings.push_back(fmt::format(
        "session {} is {} s behind and keeps {} from being trimmed; a broker that holds that stream has "
        "used {}% of its room for events, and at 100% publishes will soon be refused; start its subscriber, or give "
        "its events up with "
        "`weir session delete`",
        risk.session, risk.lag / 1s, context_.cluster.membership.name_of(LogId{risk.stream}), risk.used_percent));
  if (at_risk_.size() > oldest.size())
    findings.warnings.push_back(fmt::format("{} more sessions keep streams that are short of room from being trimmed",
                                            at_risk_.size() - oldest.size()));
}

}  // namespace weir
