#pragma once

#include "core/cluster/setting.h"

namespace weir::setting {

/// A quarter of the time at the mean rate leaves room for a threefold burst.
inline const Time relay_work("relay_work", 250ms, {0s, 1s}, "A relay that works for longer in a second sheds streams.",
                             Audience::tests);

inline const Size replay_cache_bytes(
    "replay_cache_bytes", 128 * kMiB, {kKiB, kMaxMemory},
    "Memory that a relay may use while its children catch up. With too little it reads the logs more than once.");

}  // namespace weir::setting
