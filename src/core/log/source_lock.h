#pragma once

#include <algorithm>

#include "base/time.h"

namespace weir {

/// When a log's two holders cannot reach each other, both invite the same third broker, and each invitation undoes the
/// other's work. This keeps that broker with one source for a time, which doubles whenever it changes sources, so that
/// in the end one of them has long enough however far away it is. The lock always runs out, because its holder may be
/// the one that cannot reach the directory.
///
/// A Replica owns one, and resets it for each new placement. It affects only which invitations are accepted when, so
/// safety does not depend on it.
class SourceLock {
 public:
  bool is_held(Instant now) const { return now < held_until_; }

  /// Call when one source is left for another. `first` is how long the lock is held the first time.
  void on_source_changed(Instant now, Duration first) {
    held_until_ = now + first * (1 << doublings_);
    doublings_ = std::min(doublings_ + 1, kMostDoublings);
  }

 private:
  static constexpr int kMostDoublings = 7;

  Instant held_until_;
  int doublings_ = 0;
};

}  // namespace weir
