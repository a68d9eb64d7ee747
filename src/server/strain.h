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
    const std::chrono::duration<double> queued = std::max(late - kAnyTimerIsLateBy, Duration{});
    // Queueing counts for more, since it is others' work that is waiting as well as ours.
    level_ = (level_ * kMemory + worked + 4 * queued) / (kMemory + cycle);
    queueing_ = (queueing_ * kLongMemory + queued) / (kLongMemory + cycle);
    is_crowded_ = queueing_ > (is_crowded_ ? kCrowded / 3 : kCrowded);
  }
  bool is_high() const { return level_ > (is_crowded_ ? limit_ * 2 / 3 : limit_); }
  /// Whether it often has to queue. Fewer packets then cost less time than they save, all the while.
  bool is_crowded() const { return is_crowded_; }

 private:
  static constexpr Duration kMemory = 8ms, kLongMemory = 1s, kAnyTimerIsLateBy = 100us;
  static constexpr double kCrowded = 0.04;

  bool is_crowded_ = false;
  double limit_, level_ = 0, queueing_ = 0;
};

}  // namespace weir::server
