#pragma once

#include <map>
#include <string>

#include "base/time.h"

namespace weir {

/// Keeps a session that seems to bring brokers down from being loaded by one broker after another. The Edge owns it.
///
/// Before a heavy session is loaded, its group's log records the attempt, and once it is loaded the record is cleared.
/// So the log tells each primary how many in a row were lost in the middle of loading it. A light session is never
/// recorded, and a crash at any other time leaves no record, so ordinary crashes put nobody here.
///
/// A session in quarantine keeps its filters and its place. After a while it is given one more attempt.
class Quarantine {
 public:
  /// One could be chance.
  static constexpr std::uint32_t kFailedLoads = 2;

  explicit Quarantine(Duration length) : length_(length) {}

  /// Whether a session may be loaded now, given what the log says of it. The first refusal starts its time here.
  bool admits(const std::string& session, std::uint32_t failed_loads, Instant now) {
    if (failed_loads >= kFailedLoads && now < ends_.try_emplace(session, now + length_).first->second) return false;
    ends_.erase(session);
    return true;
  }

  bool holds(const std::string& session, Instant now) const {
    const auto found = ends_.find(session);
    return found != ends_.end() && now < found->second;
  }

  /// The names that have been refused, each with the end of its time.
  const std::map<std::string, Instant>& sessions() const { return ends_; }

  /// For sessions that have been deleted, or have gone to another broker.
  template <class IsGone>
  void forget_if(IsGone is_gone) {
    std::erase_if(ends_, [&](const auto& entry) { return is_gone(entry.first); });
  }

 private:
  const Duration length_;
  std::map<std::string, Instant> ends_;
};

}  // namespace weir
