// The two holders of a stream need nobody else to acknowledge events. If they or their site are cut off, an operator
// may give them up, and all that they acknowledged afterwards would be thrown away. So they need a lease, and a
// recovery waits until that has run out. This alone relies on clocks, for their rates.
//
// The primary renews the lease in either of two ways, and a recovery notices both:
//
// - It hears from half of the *grantors* of every other site, or from all grantors but one. Those are each site's first
// few brokers, or if there is no other site, the first few that are not holders. A recovery needs so many to say that
// they have not heard from it that the rest are too few. A machine that was retired or replaced without the primary's
// knowledge is among that rest, until an operator has recorded it as stopped.
// - It writes its placement again. A recovery replaces only a placement that is older than a lease.

#pragma once

#include "core/cluster/suspension_meter.h"
#include "core/log/replication/messages.h"
#include "core/log/storage/replica_storage.h"
#include "weir/error.h"

namespace weir {

inline constexpr Duration kSiteLease = 40s;

/// The placement names them, so that the primary and a recovery count the same brokers whatever each knows of the
/// membership.
void choose_grantors(const Membership& membership, LogId log, Placement& placement);

/// The primary's half. Primary owns it.
class SiteLease {
 public:
  explicit SiteLease(const ReplicaStorage& storage) : services_(storage.services()), log_(storage.id()) {}

  /// Call it when an epoch begins, since its placement has just been written.
  void renew();
  /// Tries to renew it, if that is due. Returns whether entries may be committed.
  bool check(const Placement& placement);
  void note_answer(Link from, const replication::PlacementUpdate& update);
  bool has_run_out() const { return age() > kSiteLease; }

 private:
  Duration age() const { return services_.context.clock.now - renewed_at_; }
  void renew_from(Instant start);
  void count_suspension();
  bool call_grantors(const Placement& placement);

  LogServices& services_;
  const LogId log_;
  Instant renewed_at_;
  Instant calling_since_ = kNever;
  Instant woke_at_;  ///< When a suspension of the machine was last noticed.
  SuspensionMeter suspensions_;

  /// A lease that has run out is renewed only by grantors which say that no recovery has asked them meanwhile.
  struct Revival {
    std::uint64_t question = 0;
    std::set<BrokerId> asked = {}, agreed = {};
  };
  std::optional<Revival> revival_;
};

/// Whether this broker is sure that no lease which it helped to grant to that primary is still running. If this broker
/// has the primary's name, it is whether any predecessor has long been shut out.
bool is_primary_long_silent(const LogServices& services, const Placement& placement);

/// The recovery's half. Returns an error if the holders may still be acknowledging events, given what the brokers in
/// reach have answered. Success holds for as long as the placement keeps its revision.
Error check_lease_has_ended(const ReplicaStorage& storage, const Placement& placement,
                            const std::map<BrokerId, replication::CopyState>& answers);

}  // namespace weir
