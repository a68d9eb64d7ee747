#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

#include "runtime/os/thread_times.h"

namespace weir::loop {

/// Tells how much longer a thread's work takes because it has to wait for a processor. Waits grow with that
/// (base/waits.h), so a machine that is short of processors makes fewer batches. EventLoop owns it. It has no clock.
class Contention {
 public:
  bool wants_sample(Instant now) const { return now - sampled_at_ >= kBetweenSamples; }

  void on_sample(Instant now, const os::ThreadTimes& totals) {
    const double kept = std::exp(-1.0 * (now - std::exchange(sampled_at_, now)) / kAveragedOver);
    ran_ = ran_ * kept + (totals.ran - last_.ran);
    queued_ = queued_ * kept + (totals.queued - last_.queued);
    last_ = totals;
  }

  /// It is 1 if the thread never waits.
  double slowdown() const { return std::clamp(1 + queued_ / (ran_ + kLeastRan), 1.0, kMostSlowdown); }

 private:
  static constexpr Duration kBetweenSamples = 20ms, kAveragedOver = 50ms;
  /// One late start of a thread that hardly runs means little.
  static constexpr Duration kLeastRan = 1ms;
  /// Waiting longer does not help against other programs, so it has a limit.
  static constexpr double kMostSlowdown = 6;

  Instant sampled_at_;
  os::ThreadTimes last_;
  std::chrono::duration<double> ran_{}, queued_{};
};

}  // namespace weir::loop
