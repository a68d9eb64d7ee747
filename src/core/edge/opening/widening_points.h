#pragma once

#include "core/edge/opening/takeover_fencing.h"

namespace weir {

/// Logs where a wider entitlement takes effect for each session. An edge hears of it a little after the offsets in the
/// tenant's record, and until then it has withheld what the old one rejects. A replay must withhold the same events, or
/// they would arrive after later ones. The Edge owns this.
class WideningPoints {
 public:
  WideningPoints(Accounts& accounts, const Upstream& upstream, std::size_t streams, SessionRegistry& sessions,
                 const TakeoverFencing& fencing)
      : accounts_(accounts), upstream_(upstream), streams_(streams), sessions_(sessions), fencing_(fencing) {}

  void on_leading(LogId group) { progress_.erase(group); }
  /// Logs the points that are missing, if a tenant has changed.
  void work();
  /// Writes the session's point if it lacks one. Returns false if that cannot be known yet.
  bool write(SessionGroup& group, const SessionTable::Session& record, const Tenant& tenant) const;
  /// The groups that this broker leads, and that have saved their points for every widening that it has heard of.
  std::vector<LogId> finished_groups() const;

 private:
  /// Values of Accounts::widened_records.
  struct Progress {
    std::uint64_t written = 0, saved = 0;
  };

  Accounts& accounts_;
  const Upstream& upstream_;
  const std::size_t streams_;
  SessionRegistry& sessions_;
  const TakeoverFencing& fencing_;
  std::map<LogId, Progress> progress_;
};

}  // namespace weir
