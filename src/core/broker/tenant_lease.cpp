#include "core/broker/tenant_lease.h"

namespace weir {

TenantLease::TenantLease(Context& context, const Peers& peers, TenantRegistry& registry)
    : context_(context), peers_(peers), registry_(registry) {
  context.tenants.lease_ends = context.clock.now + kTenantLease;
}

void TenantLease::do_housekeeping() {
  static constexpr Duration kBetweenReads = 1s;
  const Instant now = context_.clock.now;
  Instant& lease_ends = context_.tenants.lease_ends;
  if (const Duration suspended = suspensions_.take(context_); suspended > Duration::zero()) {
    lease_ends -= suspended;
    // A peer goes on echoing this broker's last heartbeat until it gives up the link.
    proofs_count_from_ = now + 2 * context_.settings[setting::heartbeat_timeout];
  }
  const auto is_due = [&] { return lease_ends - now < kTenantLease * 3 / 4; };
  if (!is_due()) return;
  const LinkTable& links = peers_.links();
  for (const BrokerId peer : links.met)
    for (const auto* paths : {&links.direct, &links.proxied}) renew_from((*paths)[raw(peer)].round_trip.peer_ran_at());
  if (!is_due() || now < next_read_) return;
  next_read_ = kNever;
  registry_.refresh(std::string(kOperator), [this, now](bool reached) {
    next_read_ = context_.clock.now + kBetweenReads;
    if (reached) renew_from(now);
  });
}

void TenantLease::renew_from(Instant proof) {
  Instant& lease_ends = context_.tenants.lease_ends;
  if (proof >= proofs_count_from_) lease_ends = std::max(lease_ends, proof + kTenantLease);
}

}  // namespace weir
