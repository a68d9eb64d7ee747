#pragma once

#include <map>
#include <string>

#include "base/time.h"
#include "core/cluster/settings.h"

namespace weir {

/// Keeps a session that brings brokers down from being loaded by one broker after another. The Edge owns it.
///
/// There are two kinds of evidence, and both are kept in the log of the session's group.
/// - A broker has reported that it crashed or hung in one of the session's filters (see CrashReport). Once is enough.
/// - Brokers have vanished without a word while loading it. Before a heavy session is loaded the log records the
///   attempt, and once it is loaded the record is cleared. A light session is never recorded, and a crash at any other
///   time leaves no record, so ordinary crashes put nobody here.
///
/// A session in quarantine keeps its filters and its place. Each kind has a setting that says when it may try again.
class Quarantine {
 public:
  /// One could be chance.
  static constexpr std::uint32_t kFailedLoads = 2;

  /// Both lengths may be kNoTimeLimit.
  explicit Quarantine(Duration after_failed_loads, Duration after_report = kNoTimeLimit)
      : after_failed_loads_(after_failed_loads), after_report_(after_report) {}

  /// Whether a session may be loaded now, given what the log says of it. The first refusal starts its time here.
  bool admits(const std::string& session, std::uint32_t failed_loads, Instant now, bool is_reported = false) {
    const Duration length = is_reported ? after_report_ : after_failed_loads_;
    const Instant end = length == kNoTimeLimit ? kNever : now + length;
    const bool is_suspect = is_reported || failed_loads >= kFailedLoads;
    if (is_suspect && now < ends_.try_emplace(session, end).first->second) return false;
    ends_.erase(session);
    return true;
  }

  bool holds(const std::string& session, Instant now) const {
    const auto found = ends_.find(session);
    return found != ends_.end() && now < found->second;
  }

  /// The names that have been refused, each with the end of its time.
  const std::map<std::string, Instant>& sessions() const { return ends_; }

  /// For sessions that have been deleted or cleared, or have gone to another broker.
  template <class IsGone>
  void forget_if(IsGone is_gone) {
    std::erase_if(ends_, [&](const auto& entry) { return is_gone(entry.first); });
  }

  /// A report usually comes just before the session's group does, so it waits here. A later one replaces it.
  void on_report(std::string session, bool is_guilty, Instant now) {
    stalls_.erase(session);
    reports_[std::move(session)] = {is_guilty, now + kLongestFailover};
  }

  /// Its broker is held up in one of its filters, and will say soon whether that is a hang. Until then it must wait.
  void on_stall(std::string session, Instant now) { stalls_[std::move(session)] = now + kLongestWaitForVerdict; }
  bool awaits_verdict(const std::string& session, Instant now) const {
    const auto found = stalls_.find(session);
    return found != stalls_.end() && now < found->second;
  }

  /// Calls `log(session, is_guilty)` for each report that waits. That returns false if the session is not here yet.
  template <class Log>
  void log_reports(Instant now, Log log) {
    std::erase_if(stalls_, [now](const auto& entry) { return now >= entry.second; });
    std::erase_if(reports_, [&](const auto& entry) {
      return now > entry.second.until || log(entry.first, entry.second.is_guilty);
    });
  }

 private:
  /// A group that has not come by then has gone elsewhere, and the name may come to mean another session.
  static constexpr Duration kLongestFailover = 1min;
  /// A broker repeats that it is stalled several times a second, so after this it has been killed or cut off.
  static constexpr Duration kLongestWaitForVerdict = 2s;

  struct Report {
    bool is_guilty = false;
    Instant until;
  };

  const Duration after_failed_loads_, after_report_;
  std::map<std::string, Instant> ends_, stalls_;
  std::map<std::string, Report> reports_;
};

}  // namespace weir
