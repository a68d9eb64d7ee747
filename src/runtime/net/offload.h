#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace weir::net {

/// Decides whether a port's I/O should be on threads of its own. Handing bytes to a sleeping thread delays them, so the
/// event loop keeps the work while it has time to spare. The work leaves at the start of a burst, and comes back after
/// a calm time. TcpNetwork owns one for each port. It has no clock.
class Offload {
 public:
  struct Options {
    double least_share = 0.25;  ///< The work leaves if the loop would be busy for this part of the time with it.
    Duration averaged_over = 25ms;
    Duration calm_time = 100ms;  ///< It comes back when that share has been a fifth lower for this long.
  };

  explicit Offload(Options options) : options_(options) {}

  /// `busy` is how long the loop would have worked since the last call, if it had done the port's I/O itself.
  bool is_worthwhile(Instant now, Duration busy) {
    const Duration passed = std::min<Duration>(now - std::exchange(last_call_, now), 1s);
    share_ = std::max((share_ * options_.averaged_over + busy) / (options_.averaged_over + passed), 0.0);
    if (share_ >= options_.least_share * (now < until_ ? 0.8 : 1)) until_ = now + options_.calm_time;
    return now < until_;
  }

 private:
  Options options_;
  double share_ = 0;
  Instant last_call_, until_;
};

}  // namespace weir::net
