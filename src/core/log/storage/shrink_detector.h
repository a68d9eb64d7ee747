#pragma once

#include "base/time.h"
#include "core/log/storage/state_machine.h"

namespace weir {

/// Finds out whether a log's state has shrunk to less than half of its stored snapshot. A ReplicaStorage owns it. It
/// does no I/O.
///
/// The size of the stored snapshot decides when a new one would pay, and how much room a move asks for. If that size
/// is out of date and little is being written, the broker stays full and the log stays where it is. So the state is
/// measured, by making a snapshot's parts and only counting their bytes. That stops as soon as it passes the half.
class ShrinkDetector {
 public:
  explicit ShrinkDetector(Duration pause) : pause_(pause) {}

  /// Measures a little more, unless it is pausing between measurements or the log's head has not moved since the last
  /// one began. Returns true when a measurement ends and has found the state to be that small.
  bool has_shrunk(Instant now, const StateMachine& machine, Offset head, std::size_t snapshot_bytes) {
    if (!is_measuring_) {
      if (now < paused_until_ || head == measured_head_) return false;
      measured_head_ = head;
      cursor_ = {};
      bytes_ = 0;
    }
    Buffer part;
    bool is_whole = machine.write_snapshot_part(part, cursor_);
    while (!is_whole && part.size() < snapshot_bytes / kMostSteps)
      is_whole = machine.write_snapshot_part(part, cursor_);
    bytes_ += part.size();
    const bool is_small = 2 * bytes_ < snapshot_bytes;
    is_measuring_ = is_small && !is_whole;
    paused_until_ = now + pause_;
    return is_small && is_whole;
  }

 private:
  static constexpr std::size_t kMostSteps = 64;

  const Duration pause_;  ///< Between two measurements.
  Instant paused_until_;
  Offset measured_head_ = 0;
  bool is_measuring_ = false;
  StateMachine::Cursor cursor_;
  std::size_t bytes_ = 0;
};

}  // namespace weir
