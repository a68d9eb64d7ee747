#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/time.h"

namespace weir {

/// Lets events go first in a burst (journal/events-first.md). Changes beyond the usual rate wait in proportion to how
/// much later than usual events are, which leaves events the processors. If they are far later, all changes wait. So an
/// edge that keeps up delays nothing, and neither does one whose load is steady. The ChangeIntake owns it. It has no
/// clock.
class ChangePacer {
 public:
  void on_arrival() { ++arrivals_; }

  /// `behind` is how long events take just now. A change may wait for `times` the excess of that over the usual.
  void update(Instant now, Duration behind, double times) {
    const Duration elapsed = now - std::exchange(updated_, now);
    // A pause is forgotten and not averaged in, so the load that follows it is at once the usual one.
    const double kept = std::exp(-(Seconds(elapsed) / kMemory));
    const double weight = Seconds(std::min(elapsed, kLongestGap)).count();
    time_ = time_ * kept + weight;
    changes_ = changes_ * kept + std::exchange(arrivals_, 0);
    behind_ = behind_ * kept + Seconds(behind) * weight;
    if (time_ == 0) return;

    const double rate = kTimesUsualRate * changes_ / time_;
    const double share = std::max(1 - Seconds(wait_) / kWaitOfAll, 0.0);
    credit_ = std::min(credit_ + share * rate * weight, 1 + rate * Seconds(kLongestGap).count());
    const auto wanted = std::chrono::duration_cast<Duration>(times * (behind - kSlack - behind_ / time_));
    // It falls slowly, or the changes that have waited would make a burst of their own.
    wait_ = std::clamp(std::max(wanted, wait_ - elapsed / 2), Duration{}, kLongestWait);
  }

  /// Whether a change that arrived then may go on. If so, it is counted.
  bool admits(Instant arrived) {
    if (credit_ < 1 && updated_ - arrived < wait_) return false;
    credit_ = std::max(credit_ - 1, 0.0);
    return true;
  }

 private:
  using Seconds = std::chrono::duration<double>;

  static constexpr Duration kMemory = 1s, kLongestGap = 20ms, kLongestWait = 200ms;
  /// A burst lengthens batches by about this much even where there are processors to spare.
  static constexpr Duration kSlack = 5ms;
  /// As the wait nears this, fewer and fewer changes are spared it.
  static constexpr Duration kWaitOfAll = 100ms;
  static constexpr double kTimesUsualRate = 1.2;

  Instant updated_;
  std::size_t arrivals_ = 0;  ///< Since `updated_`.
  // Sums that fade over kMemory.
  double time_ = 0, changes_ = 0;
  Seconds behind_{};
  double credit_ = 0;  ///< So many changes may go on without waiting.
  Duration wait_{};
};

}  // namespace weir
