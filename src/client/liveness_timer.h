#pragma once

#include <algorithm>

#include "base/steady_traffic.h"

namespace weir::client {

/// How much longer than usual a client waits for a broker that it has lately given up for silence, or nearly so. If
/// that broker is only short of time, each client that leaves and returns costs it a handshake and a replay, which
/// makes others leave.
struct Patience {
  static constexpr int kMostFactor = 8;

  int factor = 1;
  Instant until;

  /// The broker has kept the client waiting so long, and then turned out to be alive. `usual` is the usual limit.
  void on_late(Duration delay, Duration usual, Instant now) {
    constexpr Duration kRememberedFor = 10s;
    if (delay <= usual * 2 / 3) return;
    factor = std::clamp<std::int64_t>(3 * delay / std::max<Duration>(usual, 1ms), factor_at(now), kMostFactor);
    until = std::max(until, now + kRememberedFor);
  }
  void on_silence(Instant now) {
    factor = std::min(2 * factor_at(now), kMostFactor);
    until = now + 1min;
  }
  int factor_at(Instant now) const { return now < until ? factor : 1; }
};

/// Decides when a broker has been silent for too long. The timer must expire several times in a row, each timed from
/// the one before, so a pause of this process, however long, counts against the broker only once.
class LivenessTimer {
 public:
  /// `after_steady_traffic` is zero if the limit is always the same.
  void restart(Instant now, Duration limit, Duration after_steady_traffic = {}, Patience patience = {}) {
    patience_ = patience;
    checks_ = 0;
    limit_ = limit;
    after_steady_traffic_ = after_steady_traffic > 0s ? std::min(after_steady_traffic, limit) : limit;
    traffic_ = {};
    heard(now);
  }
  void heard(Instant now) {
    if (checks_ > 0 && is_patient_) patience_.on_late(now - heard_at_, limit_, now);
    heard_at_ = now;
    traffic_.on_heard(now, limit_);
    checks_ = 0;
    due_ = now + present_limit(now) / 2;
  }
  /// Begins the wait again, as reading stops or resumes. The broker has shown no sign of life, so it earns no patience.
  void excuse(Instant now) {
    checks_ = 0;
    heard(now);
  }
  /// Call it when the broker has just been heard.
  void drop_patience(Instant now) {
    patience_ = {};
    is_patient_ = false;
    due_ = std::min(due_, now + present_limit(now) / 2);
  }
  Instant due() const { return due_; }
  Duration limit() const { return limit_; }

  bool expired(Instant now) {
    if (now < due_) return false;
    due_ = now + present_limit(now) / (2 * kLaterChecks);
    return ++checks_ > kLaterChecks;
  }

 private:
  static constexpr int kLaterChecks = 3;

  Duration present_limit(Instant now) const {
    return (traffic_.was_steady() ? after_steady_traffic_ : limit_) * patience_.factor_at(now);
  }

  Duration limit_{}, after_steady_traffic_{};
  SteadyTraffic traffic_;
  Patience patience_;
  bool is_patient_ = true;
  Instant heard_at_, due_;
  int checks_ = 0;
};

}  // namespace weir::client
