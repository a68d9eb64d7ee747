#pragma once

#include <algorithm>

#include "base/time.h"

namespace weir::client {

/// Decides when one kind of request is written so often that it should linger, so that several share a packet. A packet
/// costs both ends more than a hundred requests do. It works like a token bucket, so a short burst of writes does not
/// linger.
class Pace {
 public:
  constexpr Pace(Duration spacing, Duration wait) : spacing_(spacing), wait_(wait) {}

  /// Counts a write that is wanted now, and returns how long it may wait.
  Duration wait(Instant now) {
    const bool busy = earned_until_ >= now + kBurstWrites * spacing_;
    earned_until_ = std::clamp(earned_until_, now, now + (kBurstWrites + 1) * spacing_) + spacing_;
    return busy ? wait_ : Duration{};
  }

 private:
  static constexpr int kBurstWrites = 8;

  Duration spacing_, wait_;
  Instant earned_until_;
};

}  // namespace weir::client
