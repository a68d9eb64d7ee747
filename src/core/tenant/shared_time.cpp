#include "core/tenant/shared_time.h"

#include "core/tenant/account.h"

namespace weir {
namespace {

/// All tenants together may have half of the time, and half of this at once. It is enough to load the filters of a
/// broker that has failed.
constexpr Duration kBurst = 4s;
/// Prices fall this soon after the crowd has gone, however long it stayed.
constexpr Duration kMostDebt = 1s;

}  // namespace

void SharedTime::charge(Account& account, TimeMeter Account::*meter, Duration work, Instant now) {
  if (work == 0s) return;
  const std::int64_t second = now.time_since_epoch() / 1s;
  const Duration own = account.recent_work.set(second, account.recent_work.at(second) + work);
  const Duration total = total_.set(second, total_.at(second) + work);
  const Duration busiest = busiest_.set(second, std::max(busiest_.at(second), own));
  const bool is_contended = together_.allowed_at(kBurst) > now;
  if (together_.allowed_at(kBurst + kMostDebt) <= now) together_.charge(2 * work, now);
  // Tenants count in proportion to the busiest, so that many light ones do not cut the share of a single heavy one.
  const double busy_tenants = is_contended ? double(total / 1ns) / double(busiest / 1ns) : 1;
  TimeMeter& limiter = account.*meter;
  limiter.slowdown = limiter.allowed_at() > now ? std::max(limiter.slowdown, busy_tenants) : busy_tenants;
  limiter.charge(Account::price_of_work(Work(double(work / 1ns) * busy_tenants)), now);
}

}  // namespace weir
