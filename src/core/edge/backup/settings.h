#pragma once

#include "core/cluster/setting.h"

namespace weir::setting {

/// A smaller group is loaded in less time than it takes to replace its backup (journal/failover-at-peak-load.md).
inline const Size warm_backup_bytes(
    "warm_backup_bytes", 4 * kMiB, {0, kMaxMemory},
    "The backup of a session group with more filters keeps them indexed, so that it can serve them at once after a "
    "failover. Raise it to save memory and CPU.");

/// This is about 20,000 ordinary filters, whose snapshot takes as long as the rest of a takeover
/// (journal/third-copy.md).
inline const Size third_copy_bytes(
    "third_copy_bytes", 16 * kMiB, {0, kMaxMemory},
    "A session group with more filters is also copied to a third broker of its site, so that a failover needs no "
    "snapshot. Raise it to save memory and CPU.");

}  // namespace weir::setting
