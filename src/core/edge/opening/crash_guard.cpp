#include "core/edge/opening/crash_guard.h"

namespace weir {
namespace {

Error reason_for_quarantine(const SessionTable::Session& record) {
  if (record.is_reported)
    return {Code::quota_exceeded,
            "the session is in quarantine: a broker crashed or hung in one of its filters; it has lost nothing, so "
            "ask the operator to let it back in, or delete it"};
  return {Code::quota_exceeded, "the session is in quarantine: " + std::to_string(record.failed_loads) +
                                    " brokers in a row were lost while loading its filters; it has lost nothing,"
                                    " so open it again later, or delete it"};
}

}  // namespace

CrashGuard::CrashGuard(Context& context, SessionRegistry& sessions)
    : context_(context),
      sessions_(sessions),
      quarantine_(context.settings.quarantine, context.settings.crash_quarantine) {}

bool CrashGuard::admit(Session& session, const SessionTable::Session& record) {
  // A session that is open here has been admitted already, and `failed_loads` may include the attempt under way.
  if (session.group->attached(record.number)) return true;
  if (quarantine_.is_stall_unresolved(record.name, context_.clock.now)) {
    sessions_.redirect(session);  // The client will try again.
    return false;
  }
  const bool was_held = quarantine_.holds(record.name, context_.clock.now);
  if (quarantine_.admits(record.name, record.failed_loads, context_.clock.now, record.is_reported)) {
    if (record.is_reported) session.group->write(SessionTable::CrashReported{record.number, false});
    return true;
  }
  if (!was_held) context_.telemetry.notice("session_quarantined", record.name);
  sessions_.end(session, reason_for_quarantine(record));
  return false;
}

void CrashGuard::on_load_begun(Session& session, const SessionTable::Session& record) {
  if (record.cost.bytes < context_.settings.heavy_session_bytes && record.failed_loads == 0) return;
  session.failed_loads_before.edit() = record.failed_loads;
  session.group->write(SessionTable::LoadAttempts{record.number, record.failed_loads + 1});
}

void CrashGuard::on_load_ended(Session& session, bool is_finished) {
  const std::optional<std::uint32_t> before = std::exchange(session.failed_loads_before.edit(), std::nullopt);
  if (before && session.number())
    session.group->write(SessionTable::LoadAttempts{session.number(), is_finished ? 0 : *before});
}

Suspect CrashGuard::describe(const Session& session) const {
  const Membership& membership = context_.cluster.membership;
  Suspect suspect{{.cluster = membership.identity, .from = context_.cluster.self, .session = session.name}};
  if (const BrokerId backup = session.group->log().placement().backup; membership.has(backup))
    suspect.failover_target_address = membership[backup].peer_address;
  return suspect;
}

void CrashGuard::on_crash_report(const CrashReport& report) {
  if (report.kind == CrashReport::Kind::stalled)
    return quarantine_.on_stall(std::string(report.session), context_.clock.now);
  const bool is_blamed = report.kind != CrashReport::Kind::recovered;
  context_.telemetry.notice(is_blamed ? "crash_reported" : "crash_report_withdrawn",
                            std::string(report.session) + " at " + context_.cluster.name_of(report.from));
  quarantine_.on_report(std::string(report.session), is_blamed, context_.clock.now);
  log_crash_reports();
}

void CrashGuard::log_crash_reports() {
  quarantine_.log_reports(context_.clock.now, [this](const std::string& name, bool is_blamed) {
    for (auto& [id, group] : sessions_.groups()) {
      const SessionTable::Session* record = group.is_accepting() ? group.session_table().find(name) : nullptr;
      if (!record) continue;
      group.write(SessionTable::CrashReported{record->number, is_blamed});
      group.flush();
      record = group.session_table().find(name);
      // If the report is late, the session is open here already, and may not have run the fatal filter yet.
      Session* session = record && is_blamed ? group.attached(record->number) : nullptr;
      if (session) sessions_.end(*session, reason_for_quarantine(*record));
      return true;
    }
    return false;
  });
}

void CrashGuard::do_housekeeping() {
  log_crash_reports();
  quarantine_.forget_if([this](const std::string& name) {
    return std::ranges::none_of(sessions_.groups(), [&](const auto& group) {
      const SessionTable::Session* record = group.second.session_table().find(name);
      return record && (record->is_reported || record->failed_loads > 0);
    });
  });
}

}  // namespace weir
