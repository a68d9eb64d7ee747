#pragma once

#include <algorithm>

#include "base/time.h"

namespace weir {

/// A wait that doubles after each failure, at most `kMostDoublings` times. Its owner says what counts as a failure, and
/// gives the first wait at each use, since that is often a setting.
template <int kMostDoublings>
class Backoff {
 public:
  /// For an owner that counts the failures itself.
  static Backoff after(int failures) {
    Backoff backoff;
    backoff.doublings_ = std::min(failures, kMostDoublings);
    return backoff;
  }

  Duration wait(Duration first) const { return first * (1 << doublings_); }
  static Duration longest_wait(Duration first) { return first * (1 << kMostDoublings); }

  void lengthen() { doublings_ = std::min(doublings_ + 1, kMostDoublings); }
  void reset() { doublings_ = 0; }
  /// For a failure that comes `calm` after the last wait ended. A calm as long as the longest wait starts afresh.
  void on_relapse(Duration calm, Duration first) {
    if (calm < longest_wait(first))
      lengthen();
    else
      reset();
  }

 private:
  int doublings_ = 0;
};

}  // namespace weir
