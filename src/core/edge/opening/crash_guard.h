#pragma once

#include "core/cluster/context.h"
#include "core/cluster/crash_report.h"
#include "core/edge/opening/quarantine.h"
#include "core/edge/sessions/session_registry.h"

namespace weir {

/// Stops a session whose filters crash a broker from crashing one broker after another. It writes the evidence to the
/// log of the session's group, where every later primary will find it, and turns away the sessions that the Quarantine
/// holds. The Edge owns it.
class CrashGuard {
 public:
  CrashGuard(Context& context, SessionRegistry& sessions);

  /// Decides whether a stored session may be opened. If it returns false, `session` has been ended or redirected.
  bool admit(Session& session, const SessionTable::Session& record);
  /// Logs the attempt to load a session, if it is heavy or has failed before. That must be saved before loading begins.
  void on_load_begun(Session& session, const SessionTable::Session& record);
  /// The broker has survived the attempt. Unless the attempt was finished, the earlier failures still count.
  void on_load_ended(Session& session, bool is_finished);

  /// What to tell the session's next edge if this broker dies in one of its filters. A signal handler may call this.
  Suspect describe(const Session& session) const;
  void on_crash_report(const CrashReport& report);
  /// Logs each report whose session belongs to a group that this broker now leads.
  void log_crash_reports();
  void do_housekeeping();

  const Quarantine& quarantine() const { return quarantine_; }

 private:
  Context& context_;
  SessionRegistry& sessions_;
  Quarantine quarantine_;
};

}  // namespace weir
