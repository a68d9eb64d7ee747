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

  /// Returns whether output that has waited since then may be written, and if so charges for it. A write counts as
  /// `slowdown` writes (see loop::Contention).
  bool try_write(Instant now, Instant waiting_since, double slowdown = 1) {
    if (spent_until_ > now) return now - waiting_since >= options_.longest_wait;
    spent_until_ = std::max(spent_until_, now - options_.longest_wait) +
                   std::chrono::duration_cast<Duration>(slowdown * options_.between_writes);
    return true;
  }

  /// A connection that has been quiet for so long must not wait as well, or its client might take the broker for dead.
  bool has_been_quiet(Instant now, Instant last_written) const { return now - last_written > options_.longest_wait; }

 private:
  Options options_;
  Instant spent_until_;
};

}  // namespace weir::net
