#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace weir {

/// Decides when events go first. A broker that is short of processor time puts off changes of filter and housekeeping,
/// which sees a short burst through. It earns the right slowly, so that under lasting overload nothing starves.
class Priority {
 public:
  /// Nothing is put off for longer than `patience` at a stretch.
  void on_turn(Instant now, bool is_strained, Duration patience) {
    const Duration passed = std::min(now - std::exchange(last_turn_, now), kEarnedIn * patience);
    credit_ = std::min(patience, events_first_ ? credit_ - std::min(passed, credit_) : credit_ + passed / kEarnedIn);
    is_strained_ = is_strained;
    events_first_ = is_strained && credit_ > (events_first_ ? 0s : patience / 8);
  }

  void set_crowded(bool is_crowded) { is_crowded_ = is_crowded; }

  bool events_first() const { return events_first_; }
  /// Longer rests make for fewer packets and flushes, each with more in it.
  Duration stretched(Duration rest) const { return rest * (is_strained_ ? 3 : 2) / 2 * (is_crowded_ ? 3 : 2) / 2; }

 private:
  static constexpr int kEarnedIn = 2;

  Instant last_turn_;
  Duration credit_{};
  bool is_strained_ = false, is_crowded_ = false, events_first_ = false;
};

}  // namespace weir
