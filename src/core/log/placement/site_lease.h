// The two holders of a stream need nobody else to acknowledge events. If their site is cut off, an operator may give it
// up, and all that they acknowledged afterwards would be thrown away. So they stop when they have long had no word from
// outside the site, and a recovery from another site waits for that. This alone relies on clocks, for their rates.

#pragma once

#include "core/log/storage/replica_storage.h"

namespace weir {

inline constexpr Duration kSiteLease = 60s;

/// The primary's half. Primary owns it.
class SiteLease {
 public:
  explicit SiteLease(const ReplicaStorage& storage) : services_(storage.services()), log_(storage.id()) {}

  void renew() { renewed_at_ = services_.context.clock.now; }
  /// Tries to renew it, if that is due. Returns whether entries may be committed.
  bool check();
  bool has_run_out() const { return services_.context.clock.now - renewed_at_ > kSiteLease; }

 private:
  LogServices& services_;
  const LogId log_;
  Instant renewed_at_;
};

/// The other half. Returns whether those holders may still be acknowledging events, as far as this broker can tell.
/// Ask every few seconds, since their silence counts only for as long as that goes on.
bool may_hold_site_lease(LogServices& services, const Placement& placement);

}  // namespace weir
