#pragma once

#include "core/cluster/disk_health.h"

namespace weir {

/// Decides whether this broker's disk is healthy, from how long its flushes and reads take. The Journal owns it, and
/// tells it in every turn what the disk is working on. It does no I/O.
///
/// A request is overdue once it has waited for `slow_disk`. Overdue time adds up, and drains away at a quarter of that
/// rate while nothing is overdue. The disk becomes slow when five times `slow_disk` has added up. That catches a disk
/// that hangs and one that crawls, and forgives a single hiccup. When all the overdue time has drained away, the disk
/// is recovering for a probation period, which doubles with each relapse so that logs do not move back and forth.
class DiskMonitor {
 public:
  /// Any number that differs from one request to the next. Zero means that there is none.
  using Request = std::uint64_t;

  DiskMonitor(Duration slow_disk, Duration first_probation)
      : slow_disk_(slow_disk), first_probation_(first_probation) {}

  /// Says which flush and which read the disk is working on. While there is one, call it twice in each `slow_disk`:
  /// the rest of a longer gap is put down to this process having been busy or held up, and is not held against the
  /// disk. So a request that spans two gaps, as even the quickest may, is never overdue however long the turns are.
  void observe(Instant now, Request flush, Request read);

  DiskHealth health() const;
  /// Whether the disk has been idle for so long that something should be written, only to see how long that takes.
  bool wants_test_write() const;

 private:
  /// Times one kind of request. The disk works on one of each kind at a time.
  struct Stopwatch {
    Request current = 0;
    Duration waited{};    ///< By the current request.
    Duration previous{};  ///< How long the one before it took.
    Duration idle{};      ///< Since that one ended, if there is no current one.

    void advance(Duration passed);
    void switch_to(Request request);
  };

  void judge(Instant now);

  const Duration slow_disk_, first_probation_;
  Stopwatch flushes_, reads_;
  Instant observed_at_;
  Duration overdue_{};
  DiskHealth::State state_ = DiskHealth::State::healthy;
  Duration probation_{};  ///< The latest one's length. Zero if the disk has never been slow.
  Instant probation_ends_;
};

}  // namespace weir
