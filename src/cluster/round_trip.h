#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace weir {

/// Measures the round trip of one link from the heartbeats that cross it, much as TCP's timestamps do. Each heartbeat
/// carries its sender's clock, and echoes the last that it received, plus the time that has passed since. The two
/// clocks need not agree.
///
/// Only the shortest measurement counts, so a peer that is slow or short of processor time never seems further away.
class RoundTrip {
 public:
  struct Stamps {
    std::uint64_t sent_us = 0;
    std::uint64_t echo_us = 0;  ///< Zero if no heartbeat has come yet.
  };

  /// `at_most` is the answer until something less has been measured.
  explicit RoundTrip(Duration at_most = {}) : least_(at_most) {}

  Duration least() const { return least_; }

  Stamps stamps_to_send(Instant now) const {
    return {micros(now), their_stamp_us_ ? their_stamp_us_ + (micros(now) - received_us_) : 0};
  }

  void on_received(Stamps stamps, Instant now) {
    their_stamp_us_ = stamps.sent_us;
    received_us_ = micros(now);
    if (stamps.echo_us == 0) return;
    const std::uint64_t measured_us = received_us_ - std::min(stamps.echo_us, received_us_);
    least_ = std::min<Duration>(least_, std::chrono::microseconds(measured_us));
  }

 private:
  static std::uint64_t micros(Instant time) { return time.time_since_epoch() / 1us; }

  Duration least_;
  std::uint64_t their_stamp_us_ = 0, received_us_ = 0;
};

}  // namespace weir
