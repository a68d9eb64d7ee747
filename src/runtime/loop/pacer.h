#pragma once

#include <algorithm>

#include "base/time.h"

namespace weir::loop {

/// Spaces out the turns of a busy event loop, so that each write carries more. EventLoop owns it. A loop that has been
/// idle may take a few turns without delay, which is enough for one request and its reply.
class Pacer {
 public:
  explicit Pacer(Duration pace) : pace_(pace) {}

  /// While the pace is stretched, no turn is free of delay.
  void on_turn(Instant start, double stretch = 1) {
    if (stretch > kNoticeableStretch)
      next_ = start + std::chrono::duration_cast<Duration>(stretch * pace_);
    else
      next_ = std::clamp(next_, start - kTurnsInHand * pace_, start) + pace_;
  }
  Instant next_turn() const { return next_; }
  /// The next turn of a loop whose input can wait one more interval. Work that is `due` sooner brings it forward.
  Instant next_leisurely_turn(Instant due) const { return std::clamp(due, next_, next_ + pace_); }

 private:
  static constexpr int kTurnsInHand = 6;
  static constexpr double kNoticeableStretch = 1.1;

  Duration pace_;
  Instant next_;
};

}  // namespace weir::loop
