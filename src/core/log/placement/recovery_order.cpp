#include "core/log/placement/recovery_order.h"

#include <algorithm>

#include "core/log/storage/local_log.h"

namespace weir {

/// A power cut may keep an epoch's first entries and lose its placement. If etcd loses that too, nobody knows of the
/// epoch, and its entries would pass for those of the next one. So each rebuild of etcd since `present` was written
/// skips some epochs, though never so many that it could be taken for a forced recovery.
Epoch first_unused_epoch(const Placement& present, const KnownWrite& known) {
  constexpr Epoch kSkippedByRebuild = 10;
  const std::uint64_t rebuilds = known.generation - std::min(known.generation, present.revision >> kStoreRevisionBits);
  const Epoch skipped = std::min(1 + kSkippedByRebuild * rebuilds, kEpochsSkippedByForce / 2);
  return std::max(present.epoch, present.recovery.epoch) + skipped;
}

Placement with_recovery(const Placement& present, const RecoveryRecord& recovery, const KnownWrite& known) {
  Placement next = present;
  next.recovery = recovery;
  // The new revision will no longer show those rebuilds. A pending order's takeover skips further than they do.
  if (!recovery.is_pending) next.recovery.epoch = std::max(recovery.epoch, first_unused_epoch(present, known) - 1);
  return next;
}

}  // namespace weir
