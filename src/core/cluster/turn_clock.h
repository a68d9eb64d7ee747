#pragma once

#include <algorithm>

#include "base/time.h"

namespace weir {

/// The time as the core sees it, and the way to ask for another turn of the event loop. The Broker owns it, and sets
/// `now` at the start of each turn. Time therefore stands still within a turn, and never goes back.
struct TurnClock {
  Instant started, now;
  Instant next_turn = kNever;
  /// True for one turn in each heartbeat interval, in which work that is never urgent is done.
  bool housekeeping = false;
  /// Events are reaching the edge much faster than usual. The Edge sets it. See base/bursts.h.
  bool is_in_burst = false;
  /// How many times as long work takes because the machine is short of processors. A batch's cost for its Linger is
  /// multiplied by this.
  double slowdown = 1;

  /// Asks for a turn no later than `when`. The request lasts only until the next turn, so it must be made in each.
  void wake_at(Instant when) { next_turn = std::min(next_turn, when); }

  /// Returns whether `when` has come. If it has not, there will be a turn when it does.
  bool due(Instant when) {
    if (when > now) wake_at(when);
    return when <= now;
  }
};

}  // namespace weir
