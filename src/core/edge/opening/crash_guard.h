#pragma once

#include "core/cluster/peers.h"
#include "core/edge/opening/quarantine.h"
#include "core/edge/sessions/session_registry.h"

namespace weir {

/// Stops a session whose filters crash a broker from crashing one broker after another. It writes the evidence to the
/// log of the session's group, where every later primary will find it, and turns away the sessions that the Quarantine
/// holds. The Edge owns it.
///
/// A broker that loses a group cannot write to it any more, so it cannot always take back its own evidence. All
/// evidence therefore names an incarnation, and the primary that reads it finds out what became of that. A load counts
/// against a session only if its broker died, and a report of a hang only until its broker is heard from again.
class CrashGuard {
 public:
  CrashGuard(Context& context, Peers& peers, SessionRegistry& sessions);

  /// This broker has begun to lead the group, whose earlier primaries may have left evidence in it.
  void on_leading(const SessionGroup& group);

  /// Decides whether a stored session may be opened. If it returns false, `session` has been ended or redirected.
  bool admit(Session& session, const SessionTable::Session& record);
  /// Logs the attempt to load a session, if it is heavy or has failed before. That must be saved before loading begins.
  void on_load_begun(Session& session, const SessionTable::Session& record);
  /// The broker has survived the attempt. Unless the attempt was finished, the earlier failures still count.
  void on_load_ended(Session& session, bool is_finished);
  /// The broker is stopping on request. Its peers may stop too, and forget that, so it appends the end of each attempt
  /// to its own copy of the log. Returns whether there was any.
  bool end_all_loads();

  /// Notes where each group's crash reports must go. Call it in each turn, before any filter is run.
  void update_suspects();
  /// A signal handler on any thread may call this.
  static std::optional<Suspect> describe(const Session& session);
  void on_crash_report(const CrashReport& report);
  /// Logs each report whose session belongs to a group that this broker now leads.
  void log_crash_reports();
  void do_housekeeping();

  const Quarantine& quarantine() const { return quarantine_; }

 private:
  using SessionKey = std::pair<LogId, SessionTable::Number>;

  /// The unfinished loads of one session, by what became of their brokers.
  struct Losses {
    std::vector<Incarnation> possible;  ///< All but those whose brokers are known to have survived.
    std::vector<Incarnation> certain;
    std::uint32_t pending = 0;
  };

  Incarnation self() const { return {context_.cluster.self, peers_.incarnation()}; }
  Losses losses_of(const SessionTable::Session& record);
  void count_fatal_sessions();
  void compare_with_record(Account& account, std::vector<FatalSession> fatal_here) const;
  /// Takes back the evidence that has proved false. Returns whether any is left.
  bool review(SessionGroup& group, const SessionTable::Session& record, Instant under_review_since);

  Context& context_;
  Peers& peers_;
  SessionRegistry& sessions_;
  Quarantine quarantine_;
  std::map<std::string, Suspect> suspects_;     ///< By the address of a backup. See GroupSuspect.
  std::map<SessionKey, Instant> under_review_;  ///< The sessions with evidence against them, and since when.
};

}  // namespace weir
