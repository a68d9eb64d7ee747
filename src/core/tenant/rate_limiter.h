#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/time.h"

namespace weir {

/// Limits a rate, as a token bucket does. Each action is charged a price in time: at 100 a second, one costs 10 ms. The
/// charges may run ahead of the clock by a burst. It never refuses a charge, so its owner must check allowed_at().
class RateLimiter {
 public:
  static constexpr Duration kDefaultBurst = 1s;
  /// With a rate of one byte a second, a few thousand large frames would otherwise overflow the clock.
  static constexpr Duration kMostDebt = 10'000h;

  /// A rate of zero means no limit, so the price is then zero.
  static Duration price_of(std::uint64_t amount, std::uint64_t per_second) {
    return per_second ? Duration(1s) * Duration::rep(amount) / Duration::rep(per_second) : 0s;
  }

  /// Returns the time from which the charges are no more than `burst` ahead of the clock.
  Instant allowed_at(Duration burst = kDefaultBurst) const { return paid_until_ - burst; }

  /// For a limit that holds across the cluster. The UsageAggregator passes the charge on to the other brokers.
  void charge_and_report(Duration price, Instant now) {
    charge(price, now);
    unreported_ += price;
  }
  /// For a limit of this broker alone, or for a charge that another broker has reported.
  void charge(Duration price, Instant now) {
    paid_until_ = std::min(std::max(paid_until_, now) + price, now + kMostDebt);
  }
  /// Returns the sum of the calls of charge_and_report() since the last call.
  std::uint64_t take_unreported_ns() { return std::exchange(unreported_, {}) / 1ns; }

 private:
  Instant paid_until_;
  Duration unreported_{};
};

/// What a tenant has been charged by each of the rate limiters that hold across the cluster.
struct Spending {
  static constexpr int kFieldNumbers[] = {1, 2, 3, 4, 5};
  std::uint64_t changes_ns = 0, publishing_ns = 0, lookups_ns = 0, placement_reads_ns = 0, second_steps_ns = 0;

  void operator+=(const Spending& other) {
    changes_ns += other.changes_ns;
    publishing_ns += other.publishing_ns;
    lookups_ns += other.lookups_ns;
    placement_reads_ns += other.placement_reads_ns;
    second_steps_ns += other.second_steps_ns;
  }
  void operator-=(const Spending& other) {
    changes_ns -= other.changes_ns;
    publishing_ns -= other.publishing_ns;
    lookups_ns -= other.lookups_ns;
    placement_reads_ns -= other.placement_reads_ns;
    second_steps_ns -= other.second_steps_ns;
  }
  bool operator==(const Spending&) const = default;
};

}  // namespace weir
