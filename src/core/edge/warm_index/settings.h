#pragma once

#include "core/cluster/setting.h"

namespace weir::setting {

/// A smaller group is loaded in less time than it takes to replace its backup (journal/failover-at-peak-load.md).
inline const Size warm_backup_bytes(
    "warm_backup_bytes", 4 * kMiB, {0, kMaxMemory},
    "The backup of a session group with more filters keeps them indexed, so that it can serve them at once after a "
    "failover. Raise it to save memory and CPU.");

}  // namespace weir::setting
