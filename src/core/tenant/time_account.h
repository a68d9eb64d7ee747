#pragma once

#include "core/tenant/rate_limiter.h"

namespace weir {

/// An amount of work that is halved in every second.
class RecentWork {
 public:
  /// `second` never falls.
  Duration at(std::int64_t second) const {
    return work_ / (Duration::rep{1} << std::min<std::int64_t>(second - second_, 62));
  }
  Duration set(std::int64_t second, Duration work) {
    second_ = second;
    return work_ = work;
  }

 private:
  Duration work_{};
  std::int64_t second_ = 0;
};

/// One tenant's account of one broker's time. It earns a quarter of a thread, and may save up a quarter of a second.
/// Its uses draw on that in an order, so that a tenant with too many events can still narrow its filters and publish:
///
///     events           matching, live or replayed, deliveries and snapshots. They have only the first half, and
///                      without it the tenant's own replays go on in short slices
///     filters          compiling and indexing, whether changed or stored. They wait until allowed_at()
///     advertisements   compiling those. They may go a little further
class TimeAccount : public RateLimiter {
 public:
  static Duration price_of(Duration work) { return 4 * work; }

  void spend_on_events(Duration work, Instant now);
  void use_up_time_for_events(Instant now);
  bool has_time_for_events(Instant now) const { return allowed_at(kDefaultBurst / 2) <= now; }
  bool has_time_for_advertisements(Instant now) const { return allowed_at(kDefaultBurst * 5 / 4) <= now; }
  /// All that its events have lately taken, whether or not it had the time.
  Duration recent_events(Instant now) const { return recent_events_.at(now.time_since_epoch() / 1s); }
  /// How many times as long as usual the present wait is, because other tenants are busy.
  double slowdown() const { return slowdown_; }

 private:
  friend class SharedTime;

  void charge_within_time_for_events(Duration price, Instant now);

  RecentWork recent_events_, recent_compiling_;
  double slowdown_ = 1;
};

/// Limits the time that all tenants together take at one broker for compiling and indexing. Accounts owns it.
///
/// Each tenant has a share of its own, which is enough while only a few are busy. Once they have together taken more
/// than half of the broker's time for a few seconds, the busy ones must divide a single share between them. That is
/// done by raising the price of work, so a tenant that asks for little still does not wait.
class SharedTime {
 public:
  /// Charges the tenant for so much compiling and indexing.
  void charge(TimeAccount& account, Duration work, Instant now);

 private:
  RateLimiter together_;
  RecentWork total_, busiest_;
};

}  // namespace weir
