#pragma once

#include <algorithm>

#include "base/time.h"

namespace weir::net {

/// Limits how often a port writes to sockets. A write costs as much as hundreds of deliveries, so with thousands of
/// busy clients the writes would take every processor. It is a token bucket, and so delays nobody while writes are few.
/// TcpNetwork owns one for each port. It has no clock.
class WriteBudget {
 public:
  struct Options {
    Duration between_writes{};  ///< On average. Zero is no limit.
    /// Output that has waited this long is written whatever the budget. This much unused time is saved up, too.
    Duration longest_wait{};
  };

  explicit WriteBudget(Options options) : options_(options) {}

  /// Returns whether output that has waited since then may be written, and if so charges for it.
  bool try_write(Instant now, Instant waiting_since) {
    return try_to_spend(spent_until_, now, options_.between_writes) || now - waiting_since >= options_.longest_wait;
  }

  /// Returns whether a write may go out of turn. That adds at most a fifth to the rate.
  bool try_to_expedite(Instant now) { return try_to_spend(expedited_until_, now, 5 * options_.between_writes); }

 private:
  bool try_to_spend(Instant& until, Instant now, Duration time) const {
    if (until > now) return false;
    until = std::max(until, now - options_.longest_wait) + time;
    return true;
  }

  Options options_;
  Instant spent_until_, expedited_until_;
};

}  // namespace weir::net
