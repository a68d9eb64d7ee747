#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/time.h"

namespace weir {

/// Keeps a tenant to a rate. Whatever it does has a price in time, and it may be a little in debt.
class Meter {
 public:
  static constexpr Duration kCredit = 1s;
  /// With a rate of one byte a second, a few thousand large frames would otherwise overflow the clock.
  static constexpr Duration kMostDebt = 10'000h;

  /// A rate of zero is no limit.
  static Duration price_of(std::uint64_t amount, std::uint64_t per_second) {
    return per_second ? Duration(1s) * Duration::rep(amount) / Duration::rep(per_second) : 0s;
  }

  /// From then on the tenant is within its credit.
  Instant solvent_at(Duration credit = kCredit) const { return paid_until_ - credit; }

  void spend(Duration price, Instant now) { owe(price, now), unreported_ += price; }
  /// For what was spent at other brokers.
  void owe(Duration price, Instant now) { paid_until_ = std::min(std::max(paid_until_, now) + price, now + kMostDebt); }
  /// What has been spent here since the last call.
  std::uint64_t take_unreported_ns() { return std::exchange(unreported_, {}) / 1ns; }

 private:
  Instant paid_until_;
  Duration unreported_{};
};

/// What a tenant has spent on each of its meters.
struct Spending {
  static constexpr int kFieldNumbers[] = {1, 2, 3, 4};
  std::uint64_t changes_ns = 0, publishing_ns = 0, lookups_ns = 0, placement_reads_ns = 0;

  void operator+=(const Spending& other) {
    changes_ns += other.changes_ns;
    publishing_ns += other.publishing_ns;
    lookups_ns += other.lookups_ns;
    placement_reads_ns += other.placement_reads_ns;
  }
  void operator-=(const Spending& other) {
    changes_ns -= other.changes_ns;
    publishing_ns -= other.publishing_ns;
    lookups_ns -= other.lookups_ns;
    placement_reads_ns -= other.placement_reads_ns;
  }
  bool operator==(const Spending&) const = default;
};

}  // namespace weir
