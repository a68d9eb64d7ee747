#pragma once

#include <cstdint>
#include <optional>
#include <utility>

#include "base/time.h"

namespace weir {

/// Tells how much processor time the broker's thread has had. It stands still while the thread waits for a processor,
/// so a busy machine does not make work look expensive. The runtime implements it. The simulator has none, so that a
/// seed always replays exactly, and the broker then goes by its estimates alone.
class WorkClock {
 public:
  virtual ~WorkClock() = default;
  /// Never goes back. It is cheap enough to call for each filter that is compiled.
  virtual Duration read() = 0;
  /// The present, as a turn that began now would be told it, if this clock knows that.
  virtual std::optional<Instant> now() { return std::nullopt; }
};

/// Measures pieces of work that follow one another, in nanoseconds. Without a clock they all measure zero.
class Stopwatch {
 public:
  explicit Stopwatch(WorkClock* clock) : clock_(clock), last_(clock ? clock->read() : Duration{}) {}

  /// Returns the time since the last call, or since the stopwatch was made.
  std::uint64_t lap() {
    if (!clock_) return 0;
    const Duration before = std::exchange(last_, clock_->read());
    return (last_ - before) / 1ns;
  }

 private:
  WorkClock* clock_;
  Duration last_;
};

}  // namespace weir
