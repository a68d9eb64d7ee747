#pragma once

#include <algorithm>

#include "base/time.h"

namespace weir::server {

/// Tells whether a loop has been short of processor time in the last few milliseconds, either because its own work
/// fills a processor or because it has to queue for one.
class Strain {
 public:
  explicit Strain(double limit) : limit_(limit) {}

  /// `cycle` is the time from the end of one turn to the end of the next, and `late` how long the loop overslept.
  void on_turn(Duration cycle, Duration worked, Duration late) {
    // Queueing counts for more, since it is others' work that is waiting as well as ours.
    const std::chrono::duration<double> wanting = worked + 4 * std::max(late - kAnyTimerIsLateBy, Duration{});
    level_ = (level_ * kMemory + wanting) / (kMemory + cycle);
  }
  bool is_high() const { return level_ > limit_; }

 private:
  static constexpr Duration kMemory = 8ms, kAnyTimerIsLateBy = 100us;

  double limit_, level_ = 0;
};

}  // namespace weir::server
