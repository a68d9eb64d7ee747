#pragma once

#include <map>

#include "core/tenant/rate_limiter.h"

namespace weir {

struct Account;

/// Limits the time that all tenants together take at one broker for compiling and indexing. Accounts owns it.
///
/// Each tenant has a share of its own, which is enough while only a few are busy. Once they have together taken more
/// than half of the broker's time for a few seconds, the busy ones must divide a single share between them. That is
/// done by raising the price of work, so a tenant that asks for little still does not wait.
class SharedTime {
 public:
  /// Charges one of the tenant's limiters for so much of the broker's time.
  void charge(Account& account, RateLimiter Account::*meter, Duration work, Instant now);
  /// How many times as long as usual the present wait for this limiter is, because other tenants are busy. At least 1.
  double slowdown_of(const RateLimiter& limiter) const;

 private:
  /// Halves the recent work for each second that has passed.
  void fade(Instant now);

  RateLimiter together_;
  std::map<const Account*, Duration> recent_;
  Duration recent_total_{}, recent_most_{};
  Instant next_fading_;
  std::map<const RateLimiter*, double> slowdowns_;
};

}  // namespace weir
