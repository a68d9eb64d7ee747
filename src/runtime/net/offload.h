#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace weir::net {

/// Decides whether a port's I/O should be on threads of its own. Handing bytes to a sleeping thread delays them, so the
/// event loop keeps the work while it is light. It leaves at the start of a burst, and comes back only after a calm
/// time. TcpNetwork owns one for each port. It has no clock.
class Offload {
 public:
  struct Options {
    double least_share = 0.25;  ///< The part of one processor at which the work leaves the loop.
    Duration averaged_over = 20ms;
    Duration calm_time = 1s;  ///< It comes back when it has been below half of that share for this long.
  };

  explicit Offload(Options options) : options_(options) {}

  /// `busy` is the time spent on the port's I/O, by any thread, since the last call.
  bool is_worthwhile(Instant now, Duration busy) {
    const Duration passed = std::min<Duration>(now - std::exchange(last_call_, now), 1s);
    share_ = (share_ * options_.averaged_over + busy) / (options_.averaged_over + passed);
    if (share_ >= options_.least_share / (now < until_ ? 2 : 1)) until_ = now + options_.calm_time;
    return now < until_;
  }

 private:
  Options options_;
  double share_ = 0;
  Instant last_call_, until_;
};

}  // namespace weir::net
