#include "core/tenant/time_account.h"

namespace weir {
namespace {

/// All tenants together may have half of the time, and half of this at once. It is enough to load the filters of a
/// broker that has failed.
constexpr Duration kBurst = 4s;
/// Prices fall this soon after the crowd has gone, however long it stayed.
constexpr Duration kMostDebt = 1s;

}  // namespace

/// Events may overdraw their half only a little, so that they leave some of the account for the other uses.
void TimeAccount::charge_within_time_for_events(Duration price, Instant now) {
  const Duration room = now - allowed_at(kDefaultBurst * 3 / 4);
  if (room > 0s) charge(std::min({price, room, kDefaultBurst * 3 / 4}), now);
}

void TimeAccount::spend_on_events(Duration work, Instant now) {
  recent_events_.set(now.time_since_epoch() / 1s, recent_events(now) + work);
  charge_within_time_for_events(price_of(work), now);
}

void TimeAccount::use_up_time_for_events(Instant now) { charge_within_time_for_events(kDefaultBurst, now); }

void SharedTime::charge(TimeAccount& account, Duration work, Instant now) {
  if (work == 0s) return;
  const std::int64_t second = now.time_since_epoch() / 1s;
  const Duration own = account.recent_compiling_.set(second, account.recent_compiling_.at(second) + work);
  const Duration total = total_.set(second, total_.at(second) + work);
  const Duration busiest = busiest_.set(second, std::max(busiest_.at(second), own));
  const bool is_contended = together_.allowed_at(kBurst) > now;
  if (together_.allowed_at(kBurst + kMostDebt) <= now) together_.charge(2 * work, now);
  // Tenants count in proportion to the busiest, so that many light ones do not cut the share of a single heavy one.
  const double busy_tenants = is_contended ? double(total / 1ns) / double(busiest / 1ns) : 1;
  account.slowdown_ = account.allowed_at() > now ? std::max(account.slowdown_, busy_tenants) : busy_tenants;
  account.charge(TimeAccount::price_of(std::chrono::duration_cast<Duration>(work * busy_tenants)), now);
}

}  // namespace weir
