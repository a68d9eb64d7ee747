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

void SharedTime::charge(Account& account, RateLimiter Account::*meter, Duration work, Instant now) {
  if (work == 0s) return;
  fade(now);
  recent_total_ += work;
  recent_most_ = std::max(recent_most_, recent_[&account] += work);
  const bool is_crowded = together_.allowed_at(kBurst) > now;
  if (together_.allowed_at(kBurst + kMostDebt) <= now) together_.charge(2 * work, now);
  // Tenants count in proportion to the busiest, so that many light ones do not cut the share of a single heavy one.
  const double busy_tenants = is_crowded ? double(recent_total_ / 1ns) / double(recent_most_ / 1ns) : 1;
  RateLimiter& limiter = account.*meter;
  double& slowdown = slowdowns_[&limiter];
  slowdown = limiter.allowed_at() > now ? std::max(slowdown, busy_tenants) : busy_tenants;
  limiter.charge(Account::price_of_work(Work(double(work / 1ns) * busy_tenants)), now);
}

double SharedTime::slowdown_of(const RateLimiter& limiter) const {
  const auto found = slowdowns_.find(&limiter);
  return found == slowdowns_.end() ? 1 : found->second;
}

void SharedTime::fade(Instant now) {
  if (now < next_fading_) return;
  const auto halvings = std::min<Duration::rep>(1 + (now - next_fading_) / 1s, 62);
  next_fading_ = now + 1s;
  recent_total_ = recent_most_ = {};
  for (auto& [account, work] : recent_) {
    work /= Duration::rep{1} << halvings;
    recent_total_ += work;
    recent_most_ = std::max(recent_most_, work);
  }
  std::erase_if(recent_, [](const auto& entry) { return entry.second == 0s; });
}

}  // namespace weir
