#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "base/time.h"

namespace weir::os {

/// Keeps a kind of log line that anyone can cause from filling the log. A few may come at once, and then one a second.
/// Each kind has its own limiter, used from one thread.
class LogLimiter {
 public:
  /// What to log, which also says how many lines were left out before it. Nothing if this one is to be left out.
  std::optional<std::string> pass(std::string_view detail, Instant now) {
    if (paid_until_ > now + (kBurst - 1) * kInterval) {
      ++left_out_;
      return std::nullopt;
    }
    paid_until_ = std::max(paid_until_, now) + kInterval;
    if (left_out_ == 0) return std::string(detail);
    return std::string(detail) + " (and " + std::to_string(std::exchange(left_out_, 0)) + " more that were not logged)";
  }

 private:
  static constexpr int kBurst = 10;
  static constexpr Duration kInterval = 1s;

  Instant paid_until_;
  std::uint64_t left_out_ = 0;
};

}  // namespace weir::os
