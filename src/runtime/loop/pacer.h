#pragma once

#include <algorithm>

#include "base/time.h"

namespace weir::loop {

/// Spaces out the turns of a busy loop, so that each write carries more. A loop that has been idle has a few turns in
/// hand, enough for one request's whole exchange to run undelayed.
class Pacer {
 public:
  explicit Pacer(Duration pace) : pace_(pace) {}

  /// A loop that is told to stretch its pace has no turns in hand.
  void on_turn(Instant start, double stretch = 1) {
    if (stretch > kNoticeableStretch)
      next_ = start + std::chrono::duration_cast<Duration>(stretch * pace_);
    else
      next_ = std::clamp(next_, start - kTurnsInHand * pace_, start) + pace_;
  }
  Instant next_turn() const { return next_; }
  /// For a loop whose input can wait a little longer, though not what is `due`.
  Instant next_leisurely_turn(Instant due) const { return std::clamp(due, next_, next_ + pace_); }

 private:
  static constexpr int kTurnsInHand = 6;
  static constexpr double kNoticeableStretch = 1.1;

  Duration pace_;
  Instant next_;
};

}  // namespace weir::loop
