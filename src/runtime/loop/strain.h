#pragma once

#include <algorithm>

#include "core/cluster/priority.h"

namespace weir::loop {

/// Measures how short of processor time an event loop is. EventLoop owns it. There are two causes, with different
/// remedies. If the loop's own work fills a processor, some of that work must be put off. If the loop waits for a
/// processor, the whole machine gains from fewer and fuller packets.
class Strain {
 public:
  explicit Strain(double limit) : limit_(limit) {}

  /// `cycle` is the time from the end of one turn to the end of the next, and `late` how long the loop overslept.
  void on_turn(Duration cycle, Duration worked, Duration late) {
    working_.add(worked, cycle);
    queueing_.add(std::max(late - kAnyTimerIsLateBy, Duration{}), cycle);
  }

  Pressure pressure() const {
    const double crowding = std::min(queueing_.usually / kFullyCrowded, 1.0);
    // Queueing counts for more, since it is others' work that is waiting as well as ours.
    const bool is_surge = working_.just_now + 4 * queueing_.just_now > limit_ * (1 - crowding / 4);
    return {working_.just_now > limit_, (1 + 2 * crowding) * (is_surge ? 1 + crowding / 2 : 1)};
  }

  /// Whether the loop can afford extra turns and still have capacity for a burst.
  bool has_time_to_spare() const { return working_.usually < 0.4; }

 private:
  static constexpr Duration kAnyTimerIsLateBy = 100us;
  static constexpr double kFullyCrowded = 0.04;

  /// A fraction of the loop's time, as a short and a long moving average.
  struct Share {
    double just_now = 0, usually = 0;

    void add(Duration part, Duration cycle) {
      just_now = (just_now * 8ms + part) / (8ms + cycle);
      usually = (usually * 1s + part) / (1s + cycle);
    }
  };

  double limit_;
  Share working_, queueing_;
};

}  // namespace weir::loop
