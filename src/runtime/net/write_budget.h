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
    if (spent_until_ > now) return now - waiting_since >= options_.longest_wait;
    spent_until_ = std::max(spent_until_, now - options_.longest_wait) + options_.between_writes;
    return true;
  }

 private:
  Options options_;
  Instant spent_until_;
};

}  // namespace weir::net
