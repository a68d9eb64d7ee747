#pragma once

#include "core/cluster/peers.h"
#include "core/cluster/suspension_meter.h"
#include "core/tenant/tenant_registry.h"

namespace weir {

/// Renews Tenancy::lease_ends for as long as this process can show that the cluster still takes it for this broker.
/// The FrontEnd of a secure broker owns it.
///
/// A clone of a broker's whole device looks just like that broker after a power cut, so nobody can list the machine
/// that it has replaced, and no revocation waits for that machine's answer. But etcd and the peers accept only the
/// later process. The earlier one's lease therefore runs out, and a revocation waits for that (see HolderRecord).
class TenantLease {
 public:
  TenantLease(Context& context, const Peers& peers, TenantRegistry& registry);

  void do_housekeeping();

 private:
  void renew_from(Instant proof);

  Context& context_;
  const Peers& peers_;
  TenantRegistry& registry_;
  SuspensionMeter suspensions_;
  Instant proofs_count_from_;  ///< What was sent before a suspension of the machine proves nothing.
  Instant next_read_;          ///< Of etcd. It is kNever while one is under way.
};

}  // namespace weir
