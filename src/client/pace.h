#pragma once

#include <algorithm>

#include "base/time.h"

namespace weir::client {

/// Tells when one kind of request is being written so often that it had better wait a moment for company: a packet
/// costs both ends more than a hundred requests do. A few writes in quick succession do not count as often.
class Pace {
 public:
  constexpr Pace(Duration spacing, Duration wait) : spacing_(spacing), wait_(wait) {}

  /// Counts a write that is wanted now, and returns how long it may wait.
  Duration wait(Instant now) {
    const bool busy = earned_until_ >= now + kWritesInHand * spacing_;
    earned_until_ = std::clamp(earned_until_, now, now + (kWritesInHand + 1) * spacing_) + spacing_;
    return busy ? wait_ : Duration{};
  }

 private:
  static constexpr int kWritesInHand = 8;

  Duration spacing_, wait_;
  Instant earned_until_;
};

}  // namespace weir::client
