#pragma once

#include <utility>

#include "base/time.h"

namespace weir {

/// Tells whether a connection had been carrying frames without a pause when the last one came. Its other end was then
/// neither idle nor short of processor time, so a silence means more than it would otherwise. Failure detectors own one
/// for each connection.
class SteadyTraffic {
 public:
  /// `timeout` is the silence that is allowed when the traffic is not steady.
  void on_heard(Instant now, Duration timeout) {
    if (now - std::exchange(heard_at_, now) > timeout / 6) steady_from_ = now + 2 * timeout;
  }
  bool was_steady() const { return heard_at_ >= steady_from_; }

 private:
  Instant heard_at_, steady_from_ = kNever;
};

}  // namespace weir
