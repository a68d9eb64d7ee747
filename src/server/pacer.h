#pragma once

#include <algorithm>

#include "base/time.h"

namespace weir::server {

/// Spaces out the turns of a busy loop, so that each write carries more. A loop that has been idle has a few turns in
/// hand, enough for one request's whole exchange to run undelayed.
class Pacer {
 public:
  explicit Pacer(Duration pace) : pace_(pace) {}

  /// The loop slept until next_turn() and got the processor back this much later.
  void on_woken(Duration late) { lateness_ += (std::min(late, 8 * pace_) - lateness_) / 16; }

  void on_turn(Instant start, std::size_t writes) {
    // A relay writes to dozens of children in a turn, and so has the most to gain from fewer turns.
    const Duration rest = std::clamp<Duration>(writes * pace_ / 12, pace_, 2 * pace_);
    // Waking late means that the machine is short of processors. Frequent small turns are then the first thing to give
    // up: they would take the time that the busiest brokers need for work that cannot be batched away.
    const Duration courtesy = std::clamp<Duration>(4 * (lateness_ - kUsualLateness), 0s, 3 * pace_);
    next_ = std::clamp(next_, start - kTurnsInHand * pace_, start) + rest + courtesy;
  }
  Instant next_turn() const { return next_; }

 private:
  static constexpr int kTurnsInHand = 6;
  static constexpr Duration kUsualLateness = 200us;

  Duration pace_, lateness_{};
  Instant next_;
};

}  // namespace weir::server
