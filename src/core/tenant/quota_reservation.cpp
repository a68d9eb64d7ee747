#include "core/tenant/quota_reservation.h"

namespace weir {

/// A request that comes while the last is pending waits too, and then says again what it wants.
void QuotaReservation::want(const Resource& resource, std::uint64_t usage) {
  if (state_ == State::idle) wanted_.*resource.amount = std::max(wanted_.*resource.amount, usage);
}

Usage QuotaReservation::ceiling() const {
  Usage ceiling;
  for (const Resource& resource : kResources)
    ceiling.*resource.amount = std::max(granted_.*resource.amount, asked_.*resource.amount);
  return ceiling;
}

bool QuotaReservation::ask(const Usage& usage, const Usage& available, std::size_t shares) {
  if (state_ != State::idle || wanted_ == Usage{}) return false;
  state_ = State::asking;
  for (const Resource& resource : kResources) {
    const auto amount = resource.amount;
    const std::uint64_t needed = std::max(wanted_.*amount, usage.*amount);
    const std::uint64_t rest = available.*amount - std::min(available.*amount, needed);
    asked_.*amount = needed + (shares == 0 ? 0 : rest / shares);
  }
  asked_.connections = 0;
  return true;
}

void QuotaReservation::on_answer(const Usage& available, Instant now, Duration heartbeat, std::mt19937_64& random) {
  if (state_ != State::asking) return;
  const Usage asked = std::exchange(asked_, {}), wanted = std::exchange(wanted_, {}), before = granted_;
  for (const Resource& resource : kResources) {
    const auto amount = resource.amount;
    granted_.*amount = std::max(granted_.*amount, std::min(asked.*amount, available.*amount));
  }
  is_short_ = std::ranges::any_of(
      kResources, [&](const Resource& resource) { return wanted.*resource.amount > available.*resource.amount; });
  if (!is_short_ || granted_ != before) ++round_;
  if (is_short_) {
    // Two brokers that ask at the same moment may each see the other, so they must not ask again in step.
    state_ = State::paused;
    paused_until_ = now + Duration(random() % backoff_.wait(heartbeat).count());
    backoff_.lengthen();
    return;
  }
  state_ = State::idle;
  backoff_.reset();
}

bool QuotaReservation::expire(Instant now, Duration heartbeat) {
  if (state_ == State::paused && now >= paused_until_) {
    state_ = State::idle;
    ++round_;
    return true;
  }
  // The requests that waited have not come back, so they have been refused or given up.
  constexpr int kHeartbeatsToComeBack = 4;
  if (!is_short_ || is_pending() || now < paused_until_ + kHeartbeatsToComeBack * heartbeat) return false;
  is_short_ = false;
  backoff_.reset();
  return true;
}

}  // namespace weir
