#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "base/time.h"

namespace weir::os {

/// Limits the rate of a kind of log line that any client can cause, to a short burst and then one a second. Each kind
/// has its own limiter, which only one thread uses.
class LogLimiter {
 public:
  /// Returns the text to log, with a count of the lines suppressed before it, or nothing if this line is suppressed.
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
