#pragma once

#include <map>
#include <string>

#include "base/time.h"
#include "core/cluster/incarnation.h"
#include "core/cluster/settings.h"

namespace weir {

/// Decides whether a session that is suspected of crashing brokers may be loaded, and keeps crash reports until they
/// can be logged. The CrashGuard owns it.
class Quarantine {
 public:
  /// One failed load could be a coincidence.
  static constexpr std::uint32_t kFailedLoads = 2;

  /// Both lengths may be kNoTimeLimit.
  explicit Quarantine(Duration after_failed_loads, Duration after_report = kNoTimeLimit)
      : after_failed_loads_(after_failed_loads), after_report_(after_report) {}

  /// Whether a session may be loaded now, given what the log says of it. The first refusal starts its quarantine.
  bool admits(const std::string& session, std::uint32_t failed_loads, Instant now, bool is_reported = false) {
    const Duration length = length_for(failed_loads, is_reported);
    const Instant end = length == kNoTimeLimit ? kNever : now + length;
    const bool is_suspect = is_reported || failed_loads >= kFailedLoads;
    if (is_suspect && now < ends_.try_emplace(session, end).first->second) return false;
    ends_.erase(session);
    return true;
  }

  /// For how long a session of which the log says so would be kept out, from its first attempt to open.
  Duration length_for(std::uint32_t failed_loads, bool is_reported) const {
    return is_reported ? after_report_ : failed_loads >= kFailedLoads ? after_failed_loads_ : Duration{};
  }

  bool holds(const std::string& session, Instant now) const {
    const auto found = ends_.find(session);
    return found != ends_.end() && now < found->second;
  }

  /// The names that have been refused, each with the end of its quarantine.
  const std::map<std::string, Instant>& sessions() const { return ends_; }

  /// Forgets the sessions that have been deleted or cleared, or have gone to another broker.
  template <class IsGone>
  void forget_if(IsGone is_gone) {
    std::erase_if(ends_, [&](const auto& entry) { return is_gone(entry.first); });
  }

  /// A report usually arrives just before this broker takes over the session's group, so it waits here. A later report
  /// replaces it. `is_blamed` is false if the report withdraws an earlier one.
  void on_report(std::string session, bool is_blamed, Instant now, Incarnation by = {}) {
    stalls_.erase(session);
    reports_[std::move(session)] = {is_blamed, by, now + kLongestFailover};
  }

  /// The session's broker is stalled in one of its filters, and will soon say whether that is a hang. Until then the
  /// session must not be loaded.
  void on_stall(std::string session, Instant now) { stalls_[std::move(session)] = now + kLongestWaitAfterStall; }
  bool is_stall_unresolved(const std::string& session, Instant now) const {
    const auto found = stalls_.find(session);
    return found != stalls_.end() && now < found->second;
  }

  /// Calls `log(session, is_blamed, by)` for each report that waits. That returns false if the session is not here yet.
  template <class Log>
  void log_reports(Instant now, Log log) {
    std::erase_if(stalls_, [now](const auto& entry) { return now >= entry.second; });
    std::erase_if(reports_, [&](const auto& entry) {
      return now > entry.second.until || log(entry.first, entry.second.is_blamed, entry.second.by);
    });
  }

 private:
  /// If we have not taken over the group by then, another broker has, and the name may later mean another session.
  static constexpr Duration kLongestFailover = 1min;
  /// A broker repeats that it is stalled several times a second, so after this it has been killed or cut off.
  static constexpr Duration kLongestWaitAfterStall = 2s;

  struct Report {
    bool is_blamed = false;
    Incarnation by;
    Instant until;
  };

  const Duration after_failed_loads_, after_report_;
  std::map<std::string, Instant> ends_, stalls_;
  std::map<std::string, Report> reports_;
};

}  // namespace weir
