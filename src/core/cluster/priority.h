#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace weir {

/// How short of processor time a broker is, as the runtime measures it.
struct Pressure {
  bool is_strained = false;  ///< In the last few milliseconds.
  double stretch = 1;        ///< By how much it should lengthen its rests.
};

/// Decides when events go first. The TurnClock owns it. A strained broker puts off changes of filter and housekeeping,
/// which gets it through a short burst. That uses up a credit that refills slowly, so nothing starves under lasting
/// overload.
class Priority {
 public:
  /// Nothing is put off for longer than `patience` at a stretch.
  void on_turn(Instant now, Pressure pressure, Duration patience) {
    const Duration passed = std::min(now - last_turn_, kEarnedIn * patience);
    last_turn_ = now;
    credit_ = std::min(patience, events_first_ ? credit_ - std::min(passed, credit_) : credit_ + passed / kEarnedIn);
    stretch_ = pressure.stretch;
    events_first_ = pressure.is_strained && credit_ > (events_first_ ? 0s : patience / 8);
  }

  bool events_first() const { return events_first_; }
  /// Longer rests make for fewer packets and flushes, each with more in it.
  Duration stretched(Duration rest) const { return std::chrono::duration_cast<Duration>(rest * stretch_); }

 private:
  static constexpr int kEarnedIn = 2;

  Instant last_turn_;
  Duration credit_{};
  double stretch_ = 1;
  bool events_first_ = false;
};

}  // namespace weir
