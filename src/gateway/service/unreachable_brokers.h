#pragma once

#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "base/time.h"

namespace weir::gateway {

/// The brokers that STOMP clients are waiting for, because the gateway cannot reach them by any path. The gateway's
/// thread writes it, and the broker's thread reads it for its status. Native clients repeat their reports for as long
/// as the problem lasts, so an old report expires.
class UnreachableBrokers {
 public:
  static constexpr Duration kLifetime = 5s;

  void note(std::string_view address, std::string_view reason, Instant now) {
    const std::lock_guard lock(mutex_);
    std::erase_if(latest_, [now](const auto& entry) { return now - entry.second.at > kLifetime; });
    latest_[std::string(address)] = {std::string(reason), now};
  }

  /// A sentence for each broker, for `weir status`.
  std::vector<std::string> problems(Instant now) const {
    const std::lock_guard lock(mutex_);
    std::vector<std::string> sentences;
    for (const auto& [address, report] : latest_) {
      if (now - report.at > kLifetime) continue;
      sentences.push_back("its STOMP clients are waiting for the broker at " + address +
                          ", which it cannot reach directly or through another (" + report.reason + ")");
    }
    return sentences;
  }

 private:
  struct Report {
    std::string reason;
    Instant at;
  };

  mutable std::mutex mutex_;
  std::map<std::string, Report> latest_;
};

}  // namespace weir::gateway
