#include "core/edge/retention/retention.h"

#include <fmt/format.h>

#include "base/check.h"

namespace weir {
namespace {

/// A client that has been turned away for long leaves up to 8 s between its attempts (client/finder.cpp).
constexpr Duration kTimeToReturn = 10s;
/// A session that has been at fault for fewer rounds counts as keeping up, and is not ended to make room.
constexpr int kRoundsToFallBehind = 10;
constexpr std::size_t kMostSessionsNamed = 3;

std::uint64_t entries_between(const OffsetVector& cursor, const Offsets& edge) {
  if (!cursor) return 0;
  std::uint64_t entries = 0;
  for (std::size_t stream = 0; stream < std::min(cursor->size(), edge.size()); ++stream) {
    const Offset from = (*cursor)[stream], to = edge[stream];
    // Counts can go back from one epoch to the next.
    if (from < to) entries += count_of(from) < count_of(to) ? count_of(to) - count_of(from) : 1;
  }
  return entries;
}

}  // namespace

Retention::Retention(FlowTable& flows, Upstream& upstream, SessionRegistry& sessions, LiveOffsets& offsets)
    : context_(flows.context),
      placements_(flows.placements),
      upstream_(upstream),
      sessions_(sessions),
      offsets_(offsets),
      last_work_(context_.clock.now),
      last_tick_(context_.clock.now) {}

void Retention::on_shortage(flow::Stream stream, const Shortage& shortage) {
  shortages_[stream] = {shortage, context_.clock.now};
}

OffsetVector Retention::held_by(const SessionGroup& group, const SessionTable::Session& record) {
  const Session* session = group.attached(record.number);
  // The filters of a session that is open change too often to be looked at.
  if (!session || session->state == Session::State::opening) return record.selectors.empty() ? nullptr : record.cursor;
  // Without a cursor, a window that is saved later would start from a cut that nothing had kept.
  WEIR_CHECK(session->logged() || !session->batch_size() || session->changes().first_batch_at);
  return session->logged() ? record.cursor : session->changes().first_batch_at;
}

void Retention::note_unread(ConnectionId id) {
  if (ClientConnection* connection = sessions_.find(id)) connection->unread_at.edit() = context_.clock.now;
}

void Retention::work() {
  auto& groups = sessions_.groups();
  const OffsetVector edge = offsets_.current();
  const Settings& settings = context_.settings;
  // Clients give up on a broker that has been silent for so long.
  const bool was_stalled =
      context_.clock.now - std::exchange(last_work_, context_.clock.now) > settings.heartbeat_timeout;
  // Without security all clients are shed together, so none is to blame. A tenant that is shed by name is to blame, or
  // it could hold the disks for ever.
  const bool are_all_shed = context_.tenants.shedder.is_unloaded(tenant_of(nullptr));
  for (const auto& [id, group] : groups)
    watches_[id].is_disrupted |= was_stalled || are_all_shed || !group.is_accepting();
  WEIR_CHECK(watches_.size() == groups.size());

  const Duration elapsed = context_.clock.now - last_tick_;
  if (elapsed < settings.watermark_interval) return;
  last_tick_ = context_.clock.now;
  history_.add(std::min(elapsed, settings.watermark_interval + settings.heartbeat), edge);
  std::erase_if(shortages_, [&](const auto& notice) {
    return context_.clock.now - notice.second.heard_at > 2 * (settings.watermark_interval + settings.heartbeat);
  });
  at_risk_.clear();
  for (auto& [id, group] : groups) review(group, watches_.at(id), edge);
}

void Retention::review(SessionGroup& group, Watch& watch, const OffsetVector& edge) {
  if (!group.is_accepting()) return;
  const Settings& settings = context_.settings;
  group.flush();  // So that the session table is up to date.
  watch.is_disrupted |=
      context_.clock.now - watch.began > 2 * settings.watermark_interval + 6 * settings.heartbeat_timeout;
  if (upstream_.passed() >= watch.fence && group.log().saved() >= watch.head) {
    end_round(group, watch, edge);
    group.flush();
    begin_round(group, watch);
  }
  report_low_watermark(group, watch, edge);
}

void Retention::begin_round(SessionGroup& group, Watch& watch) {
  watch.began = context_.clock.now;
  watch.fence = group.session_table().sessions().empty() ? 0 : upstream_.request_fence();
  watch.head = group.log().head();
  watch.is_disrupted = false;
}

void Retention::end_round(SessionGroup& group, Watch& watch, const OffsetVector& edge) {
  WEIR_CHECK(group.is_accepting());
  const Duration length = context_.settings.watermark_interval, elapsed = context_.clock.now - watch.began;
  watch.served_for = watch.is_disrupted ? Duration{} : watch.served_for + length;
  const std::set<SessionTable::Number> departed = group.take_departed();
  const auto& records = group.session_table().sessions();
  // A number may have been given to a new session meanwhile, but then that has been present, and is hardly behind.
  std::erase_if(watch.standings, [&](const auto& standing) { return !records.contains(standing.first); });

  for (const auto& [number, record] : records) {
    if (record.ended != Code::ok) {
      watch.standings.erase(number);
      continue;
    }
    Standing& standing = watch.standings[number];
    const Session* session = group.attached(number);
    const Duration limit = time_limit_of(record);
    const OffsetVector held = held_by(group, record);
    const bool has_left = departed.contains(number);
    const bool is_served = session && session->state != Session::State::opening && session->logged();

    const bool was_absent = !session || has_left;
    const bool was_shut_out = was_absent && (watch.is_disrupted || is_name_out_of_reach(group, watch, standing, limit));
    standing.grace = std::clamp(standing.grace + (was_shut_out ? elapsed : -elapsed), Duration{}, kTimeToReturn);

    FaultTimer::Round round{.length = length, .was_present = session || has_left};
    if (watch.is_disrupted) {
      standing.has_returned = false;
    } else {
      const bool has_had_time = standing.has_returned || watch.served_for > kTimeToReturn;
      round.was_at_fault =
          (session && is_waiting_for_client(*session, watch)) || (was_absent && !was_shut_out && has_had_time);
      standing.has_returned |= session != nullptr;
    }
    round.unconfirmed = entries_between(held, *edge);
    round.unsent = is_served ? entries_between(offsets_.reached(*session), *edge) : round.unconfirmed;
    round.has_advanced = held && standing.held && is_short_of(*standing.held, *held);
    round.lag = round.unconfirmed ? lag_of(held) : Duration{};
    standing.held = held;
    standing.timer.add(round);
    WEIR_CHECK(round.was_at_fault || standing.timer.proven() == Duration{});
    if (standing.timer.proven() >= limit) sessions_.end_permanently(group, record, Code::session_expired);
  }
}

bool Retention::is_waiting_for_client(const Session& session, const Watch& watch) const {
  const ClientConnection& connection = *session.connection;
  if (connection.backlog().backed_up_at >= watch.began) return true;
  if (connection.checkpoints().unconfirmed.empty()) return false;
  // A replay stands still while a window is open, so a long run of windows, each confirmed a little late, counts too.
  if (session.is_behind() && session.batch_size() && connection.unread_at() < watch.began) return true;
  // While we were not reading the connection, its confirmation may have been waiting in it.
  const Instant since = std::max(connection.checkpoints().unconfirmed.front().sent_at, connection.unread_at());
  return context_.clock.now - since >= context_.settings.watermark_interval + context_.settings.heartbeat_timeout;
}

/// A new process may need the directory to find its session. That is checked only when the session's end may be near.
bool Retention::is_name_out_of_reach(const SessionGroup& group, const Watch& watch, const Standing& standing,
                                     Duration limit) {
  const Duration used = std::max(standing.timer.away(), standing.timer.behind());
  if (used + kTimeToReturn < limit && shortages_.empty()) return false;
  placements_.refresh(group.id());
  return placements_.read_at(group.id()) < watch.began - context_.settings.failback_delay;
}

Duration Retention::time_limit_of(const SessionTable::Session& record) const {
  const Settings& settings = context_.settings;
  Duration limit = settings.session_limit;
  if (sessions_.is_temporary(record.name)) limit = std::min(limit, settings.temporary_session_limit);
  const Account* account = context_.tenants.accounts.owner_of(record.name);
  if (account && account->tenant.quotas.lag_seconds > 0) {
    constexpr std::uint64_t kLongest = kNoTimeLimit / 1s;
    limit = std::min<Duration>(
        limit, 1s * Duration::rep(std::min<std::uint64_t>(account->tenant.quotas.lag_seconds, kLongest)));
  }
  return limit;
}

bool Retention::make_room(SessionGroup& group, const SessionTable::Session& record, const Offsets& held, bool may_end) {
  std::optional<Risk> risk;
  for (const auto& [stream, notice] : shortages_) {
    if (stream >= held.size()) continue;
    if (may_end && held[stream] < notice.shortage.trim_now && context_.settings.when_full == "end-sessions") {
      context_.telemetry.notice(
          "session_ended_for_room",
          fmt::format("on {} by ending {}", context_.cluster.membership.name_of(LogId{stream}), record.name));
      sessions_.end_permanently(group, record, Code::session_expired);
      return true;
    }
    if (held[stream] < notice.shortage.trim_soon && (!risk || risk->used_percent < notice.shortage.used_percent))
      risk = {history_.lag_of(held), record.name, stream, notice.shortage.used_percent};
  }
  if (risk) at_risk_.push_back(std::move(*risk));
  return false;
}

void Retention::report_low_watermark(SessionGroup& group, const Watch& watch, const OffsetVector& edge) {
  const bool is_serving = !watch.is_disrupted && watch.served_for > Duration{};
  // A session that holds nothing now will begin to at a fence, which is beyond anything that the edge has seen.
  Offsets low_watermark = *edge, after_ending = *edge;
  for (const auto& [number, record] : group.session_table().sessions()) {
    const OffsetVector held = held_by(group, record);
    if (!held) continue;
    const auto standing = watch.standings.find(number);
    const bool has_fallen_behind =
        is_serving && standing != watch.standings.end() &&
        standing->second.timer.behind() >= kRoundsToFallBehind * context_.settings.watermark_interval;
    const bool may_end = has_fallen_behind && standing->second.grace == Duration{};
    if (has_fallen_behind && make_room(group, record, *held, may_end)) continue;
    lower(low_watermark, *held);
    if (!may_end) lower(after_ending, *held);
  }
  const Offsets& saved = group.saved_low_watermark();
  for (flow::Stream stream = 0; stream < saved.size(); ++stream)
    upstream_.add_low_watermark({group.id(), stream, saved[stream], after_ending[stream]});
  group.save_low_watermark(std::move(low_watermark));
}

void Retention::add_to(Findings& findings) const {
  std::vector<Risk> oldest(std::min(at_risk_.size(), kMostSessionsNamed));
  std::ranges::partial_sort_copy(at_risk_, oldest, std::greater<>{}, &Risk::lag, &Risk::lag);
  const std::string_view outcome =
      context_.settings.when_full == "end-sessions" ? "the session is ended" : "publishes will soon be refused";
  for (const Risk& risk : oldest)
    findings.warnings.push_back(
        fmt::format("session {} is {} s behind and keeps {} from being trimmed; a broker that holds that stream has "
                    "used {}% of its room for events, and at 100% {}",
                    risk.session, risk.lag / 1s, context_.cluster.membership.name_of(LogId{risk.stream}),
                    risk.used_percent, outcome));
  if (at_risk_.size() > oldest.size())
    findings.warnings.push_back(fmt::format("{} more sessions keep streams that are short of room from being trimmed",
                                            at_risk_.size() - oldest.size()));
}

}  // namespace weir
