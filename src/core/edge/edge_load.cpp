// The edge: keeping heavy tenants and sessions from taking the broker's memory and time.

#include "core/edge/edge.h"

namespace weir {

/// A session that is away holds only the text of its filters. One that is being loaded counts in full already, so that
/// lighter tenants are not shed to make room for it.
void Edge::weigh_tenants(LoadShedder::Weights& weights) const {
  for (const auto& [id, group] : groups_) {
    for (const auto& [number, record] : group.session_table().sessions()) {
      const Session* session = group.attached(number);
      weights[tenant_of(context_.tenants.accounts.owner_of(record.name))] +=
          session ? sizeof(Session) + std::max(session->loaded.bytes, record.cost.bytes) + session->held.size()
                  : record.selectors.text_bytes();
    }
  }
}

bool Edge::has_sessions(ConnectionId connection) const {
  const auto line = lines_.find(connection);
  return line != lines_.end() && !line->second.sessions.empty();
}

int Edge::share_of_turn(Work work) {
  constexpr Work kWorkOfAShare = 8192;
  return 1 + work / kWorkOfAShare;
}

int Edge::charge_for_loading(const Session& session, Cost cost) {
  bytes_loaded_ += cost.bytes;
  const Work work = dispatcher_.forms().work_to_load(session.account, cost);
  if (context_.tenants.accounts.has_several_in_use) pacer_.charge(session, work, context_.clock.now);
  return share_of_turn(work);
}

/// The sessions that were joining with it do not wait for it.
void Edge::postpone_loading(Session& session) {
  if (join_batch_ && join_batch_->last == &session) join_batch_->last = nullptr;
  pacer_.hold(&session, context_.clock.now);
}

void Edge::release_paced() {
  if (context_.clock.due(change_batch_pacer_.next_release()))
    for (SessionRef& session : change_batch_pacer_.release(context_.clock.now)) to_wake_.push_back(std::move(session));
  if (!context_.clock.due(pacer_.next_release())) return;
  for (const SessionRef& session : pacer_.release(context_.clock.now)) {
    if (!session->is_active()) continue;
    if (session->join_fence)
      to_admit_.push_back(session);
    else
      to_install_.push_back(session);
  }
}

/// The session has been sent everything up to `sent`, and some of what came after.
void Edge::fall_behind_partly_sent(Session& session, OffsetVector sent) {
  catch_up_.fall_behind(session, std::move(sent));
  session.is_ahead_of_sent = true;
  session.barrier = {};
}

/// For when a turn had no time to match all that had arrived. Replays are made in slices, so they are the way to match
/// the rest.
void Edge::leave_all_to_catch_up() {
  bool has_any = false;
  for (const auto& [connection, line] : lines_) {
    for (const auto& [channel, session] : line.sessions) {
      if (session->state != State::live || (!session->logged && !session->change_batch)) continue;
      fall_behind_partly_sent(*session, session->is_holding ? session->sent : delivered_);
      has_any = true;
    }
  }
  if (has_any) context_.telemetry.notice("matching_cut_short");
}

bool Edge::check_quarantine(Session& session, const SessionTable::Session& record) {
  // One that is attached was let in, and its own attempt is among those counted.
  if (session.group->attached(record.number)) return true;
  if (quarantine_.awaits_verdict(record.name, context_.clock.now)) {
    // The client tries again.
    wire::write(network_.output(session.line->connection), wire::Redirect{session.channel, session.group->id()});
    remove(session);
    return false;
  }
  const bool was_held = quarantine_.holds(record.name, context_.clock.now);
  if (quarantine_.admits(record.name, record.failed_loads, context_.clock.now, record.is_reported)) {
    if (record.is_reported) session.group->note(SessionTable::Reported{record.number, false});
    return true;
  }
  if (!was_held) context_.telemetry.notice("session_quarantined", record.name);
  end(session, reason_for_quarantine(record));
  return false;
}

Error Edge::reason_for_quarantine(const SessionTable::Session& record) {
  if (record.is_reported)
    return {Code::quota_exceeded,
            "the session is in quarantine: a broker crashed or hung in one of its filters; it has lost nothing, so "
            "ask the operator to let it back in, or delete it"};
  return {Code::quota_exceeded, "the session is in quarantine: " + std::to_string(record.failed_loads) +
                                    " brokers in a row were lost while loading its filters; it has lost nothing,"
                                    " so open it again later, or delete it"};
}

std::optional<Suspect> Edge::suspect() const {
  const Session* session = dispatcher_.session_at_work();
  if (!session) return std::nullopt;
  Suspect suspect{
      {.cluster = context_.cluster.membership.identity, .from = context_.cluster.self, .session = session->name}};
  if (const BrokerId backup = session->group->replica().placement().backup; context_.cluster.membership.has(backup))
    suspect.successor_address = context_.cluster.membership[backup].peer_address;
  return suspect;
}

void Edge::on_crash_report(const CrashReport& report) {
  if (report.kind == CrashReport::Kind::stalled)
    return quarantine_.on_stall(std::string(report.session), context_.clock.now);
  const bool is_guilty = report.kind != CrashReport::Kind::recovered;
  context_.telemetry.notice(is_guilty ? "crash_reported" : "crash_report_withdrawn",
                            std::string(report.session) + " at " + context_.cluster.name_of(report.from));
  quarantine_.on_report(std::string(report.session), is_guilty, context_.clock.now);
  log_crash_reports();
}

/// Once a report is in the group's log, every later primary knows of it, the broker that crashed included.
void Edge::log_crash_reports() {
  quarantine_.log_reports(context_.clock.now, [this](const std::string& name, bool is_guilty) {
    for (auto& [id, group] : groups_) {
      const SessionTable::Session* record = group.is_accepting() ? group.session_table().find(name) : nullptr;
      if (!record) continue;
      group.note(SessionTable::Reported{record->number, is_guilty});
      group.flush();
      record = group.session_table().find(name);
      // If the report is late, the session is here already, and may not have come to the fatal filter yet.
      Session* session = record && is_guilty ? group.attached(record->number) : nullptr;
      if (session) end(*session, reason_for_quarantine(*record));
      return true;
    }
    return false;
  });
}

/// The note is saved with the session's claim, and so before any of its filters is loaded.
void Edge::note_load_begun(Session& session, SessionTable::Number number) {
  const SessionTable::Session& record = session.group->session_table().at(number);
  if (record.cost.bytes < context_.settings.heavy_session_bytes && record.failed_loads == 0) return;
  session.failed_loads_before = record.failed_loads;
  session.group->note(SessionTable::Loading{number, record.failed_loads + 1});
}

/// The broker has survived the attempt. If it was not finished, it proves nothing about the earlier ones.
void Edge::note_load_ended(Session& session, bool is_finished) {
  const std::optional<std::uint32_t> before = std::exchange(session.failed_loads_before, std::nullopt);
  if (before && session.number) session.group->note(SessionTable::Loading{session.number, is_finished ? 0 : *before});
}

void Edge::tidy_quarantine() {
  log_crash_reports();
  quarantine_.forget_if([this](const std::string& name) {
    return std::ranges::none_of(groups_, [&](const auto& group) {
      const SessionTable::Session* record = group.second.session_table().find(name);
      return record && (record->is_reported || record->failed_loads > 0);
    });
  });
}

}  // namespace weir
