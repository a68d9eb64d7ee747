#pragma once

#include <algorithm>

#include "base/waits.h"

namespace weir {

/// The time as the core sees it, and the way to ask for another turn of the event loop. Each thread has one, and calls
/// begin_turn(). Time therefore stands still within a turn, and never goes back.
struct TurnClock {
  Instant started, now;
  Instant next_turn = kNever;
  /// True for one turn in each heartbeat interval, in which work that is never urgent is done.
  bool housekeeping = false;
  /// How many times as long work takes because the machine is short of processors.
  double slowdown = 1;
  waits::Factor factor = {};
  /// The time of the latest tick.
  Instant ticked = {};
  /// Set it for a moment when a peer is lost. A failover is a chain of a few dozen small steps, and each would
  /// otherwise wait for a packet or a flush to share, or for the end of the shard's rest.
  Instant hurries_until = {};

  void begin_turn(Instant time, double slowdown_now) {
    now = time;
    next_turn = kNever;
    slowdown = slowdown_now;
    factor.update(now, slowdown);
  }

  /// See waits::Factor.
  void count_work(std::size_t work) { factor.count_work(work); }
  /// What a row of base/waits.h comes to at present. It is zero while the thread is idle.
  Duration wait(Duration row) const { return factor.times(row); }
  bool is_hurrying() const { return now < hurries_until; }
  Instant next_tick() const { return ticked == now ? now : std::max(now, ticked + wait(waits::tick)); }

  /// Returns whether this turn is a tick. If it is not, there will be one when that is due. Call it only with something
  /// to do, since a turn becomes a tick by being asked.
  bool at_tick() {
    if (!due(next_tick())) return false;
    ticked = now;
    return true;
  }

  /// Asks for a turn no later than `when`. The request lasts only until the next turn, so it must be made in each.
  void wake_at(Instant when) { next_turn = std::min(next_turn, when); }

  /// Returns whether `when` has come. If it has not, there will be a turn when it does.
  bool due(Instant when) {
    if (when > now) wake_at(when);
    return when <= now;
  }
};

}  // namespace weir
