#pragma once

#include "base/backoff.h"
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
    held_until_ = now + backoff_.wait(first);
    backoff_.lengthen();
  }

 private:
  Instant held_until_;
  Backoff<7> backoff_;
};

}  // namespace weir
