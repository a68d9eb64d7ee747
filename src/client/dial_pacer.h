#pragma once

#include <algorithm>

#include "base/time.h"

namespace weir::client {

/// Slows a client's searches while the brokers are short of time, which it learns from how long the last Welcome took.
/// Links owns it. It has no I/O and no clock. See journal/mass-return.md.
///
/// A search asks further brokers in case one is dead or out of date. Each costs a handshake, so if thousands of clients
/// do that whenever an answer is late, every answer stays late.
class DialPacer {
 public:
  /// `delay` leaves out the round trips, and includes any wait for this thread's other handshakes.
  void on_welcome(Duration delay, Instant now) {
    constexpr Duration kPrompt = 100ms, kLongestPause = 8s;
    constexpr int kTimesTheDelay = 16;
    delay_ = delay > kPrompt ? delay : Duration{};
    busy_until_ = now + std::min(kTimesTheDelay * delay_, kLongestPause);
  }

  /// Until then, a search that is waiting for one broker should dial no other.
  Instant busy_until() const { return busy_until_; }
  /// A broker should be asked no more often than it answers.
  Duration least_backoff(Instant now) const {
    constexpr Duration kMost = 750ms;  // The link would otherwise be closed as idle.
    return now < busy_until_ ? std::min(delay_, kMost) : Duration{};
  }

 private:
  Duration delay_{};
  Instant busy_until_ = Instant::min();
};

}  // namespace weir::client
