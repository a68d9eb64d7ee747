#pragma once

#include <algorithm>

#include "base/time.h"

namespace weir::server {

/// Spaces out the turns of a busy loop, so that each write carries more. A loop that has been idle has a few turns in
/// hand, enough for one request's whole exchange to run undelayed.
class Pacer {
 public:
  explicit Pacer(Duration pace) : pace_(pace) {}

  void on_turn(Instant start, bool is_strained = false) {
    next_ = std::clamp(next_, start - (is_strained ? 0 : kTurnsInHand) * pace_, start) + (is_strained ? 2 : 1) * pace_;
  }
  Instant next_turn() const { return next_; }

 private:
  static constexpr int kTurnsInHand = 6;

  Duration pace_;
  Instant next_;
};

}  // namespace weir::server
