#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/time.h"

namespace weir {

/// Measures the round trip of one link from the heartbeats that cross it, much as TCP's timestamps do. Each heartbeat
/// carries its sender's clock, and echoes the last that it received, plus the time that has passed since. The two
/// clocks need not agree.
///
/// Only the shortest measurement counts, so a peer that is slow or short of processor time never seems further away.
/// A path can also become longer while its link stays up, and recent() follows that.
class RoundTrip {
 public:
  struct Stamps {
    static constexpr int kFieldNumbers[] = {1, 2};
    std::uint64_t sent_us = 0;
    std::uint64_t echo_us = 0;  ///< Zero if no heartbeat has come yet.
  };

  /// `at_most` is the answer until something less has been measured.
  explicit RoundTrip(Duration at_most = {}) : least_(at_most), least_of_last_run_(at_most) {}

  Duration least() const { return least_; }
  /// The shortest of the last 16 to 31 measurements.
  Duration recent() const { return std::min(least_of_last_run_, least_of_this_run_); }
  /// A time on our clock at which the peer was still running, however long its heartbeats took to arrive.
  Instant peer_ran_at() const { return Instant{std::chrono::microseconds(latest_echo_us_)}; }

  Stamps stamps_to_send(Instant now) const {
    return {micros(now), their_stamp_us_ ? their_stamp_us_ + (micros(now) - received_us_) : 0};
  }

  void on_received(Stamps stamps, Instant now) {
    their_stamp_us_ = stamps.sent_us;
    received_us_ = micros(now);
    if (stamps.echo_us == 0) return;
    latest_echo_us_ = std::min(stamps.echo_us, received_us_);
    const std::uint64_t measured_us = received_us_ - latest_echo_us_;
    const Duration measured = std::chrono::microseconds(measured_us);
    least_ = std::min(least_, measured);
    least_of_this_run_ = std::min(least_of_this_run_, measured);
    ++measurements_;
    if (measurements_ % kMeasurementsInARun == 0)
      least_of_last_run_ = std::exchange(least_of_this_run_, Duration::max());
  }

 private:
  static constexpr std::uint64_t kMeasurementsInARun = 16;

  static std::uint64_t micros(Instant time) { return time.time_since_epoch() / 1us; }

  Duration least_, least_of_last_run_, least_of_this_run_ = Duration::max();
  std::uint64_t measurements_ = 0;
  std::uint64_t their_stamp_us_ = 0, received_us_ = 0, latest_echo_us_ = 0;
};

}  // namespace weir
