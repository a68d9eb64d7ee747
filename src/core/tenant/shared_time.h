#pragma once

#include "core/tenant/rate_limiter.h"

namespace weir {

struct Account;

/// A tenant's share of a broker's time for one class of work.
struct TimeMeter : RateLimiter {
  /// How many times as long as usual the present wait is, because other tenants are busy.
  double slowdown = 1;
};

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

/// Limits the time that all tenants together take at one broker for compiling and indexing. Accounts owns it.
///
/// Each tenant has a share of its own, which is enough while only a few are busy. Once they have together taken more
/// than half of the broker's time for a few seconds, the busy ones must divide a single share between them. That is
/// done by raising the price of work, so a tenant that asks for little still does not wait.
class SharedTime {
 public:
  /// Charges one of the tenant's limiters for so much of the broker's time.
  void charge(Account& account, TimeMeter Account::*meter, Duration work, Instant now);

 private:
  RateLimiter together_;
  RecentWork total_, busiest_;
};

}  // namespace weir
