#pragma once

#include <algorithm>

#include "base/time.h"

namespace weir::net {

/// Saves up time for taking new connections and their first frames. A lost broker's clients all come at once, and their
/// shared replay waits for the last. A flood uses the savings up, and then has only its share of each turn. TcpNetwork
/// owns one for each lane. It has no clock.
class AcceptBudget {
 public:
  /// How much of the savings a turn may use.
  Duration allowance(Instant now) const { return std::min((now - used_until(now)) / kTimesSaved, kMostInATurn); }
  void spend(Duration time, Instant now) { used_until_ = std::min(used_until(now) + time * kTimesSaved, now); }

 private:
  /// A twentieth of all time is saved.
  static constexpr int kTimesSaved = 20;
  static constexpr Duration kMostSaved = 60ms, kMostInATurn = 8ms;

  Instant used_until(Instant now) const { return std::max(used_until_, now - kMostSaved * kTimesSaved); }

  Instant used_until_ = Instant::min();
};

}  // namespace weir::net
