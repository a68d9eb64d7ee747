#pragma once

#include <functional>

#include "core/cluster/known_write.h"
#include "core/cluster/placements.h"
#include "weir/error.h"

namespace weir {

/// An operator's assurance that the copies of a log which are out of reach are gone for good.
struct RecoveryOrder {
  std::uint64_t id;              ///< Random, and never zero. It is the same in each copy of the order.
  Directory::Revision revision;  ///< It holds only for the placement of this revision.
  bool empty;                    ///< The log's state starts from nothing, and not from the chosen broker's copy.
  std::function<Error()> check_expiry;
  /// Told that the order is recorded and has begun, or why not. After `unavailable` it may yet be.
  std::function<void(const Error&)> done;
  /// No operator gave it. The cluster has been restored from backups of different ages, in which no copy is as new as
  /// the placement. It holds only if every broker answers, and none has more of the log than the chosen one.
  bool is_of_a_restore = false;
  bool voids_filters = false;  ///< See LogStart.
};

/// The lowest epoch that the placement after `present` may have.
Epoch first_unused_epoch(const Placement& present, const KnownWrite& known);

/// What to swap in for `present` so as to change its revision and its record of recoveries, but not its holders.
Placement with_recovery(const Placement& present, const RecoveryRecord& recovery, const KnownWrite& known);

}  // namespace weir
