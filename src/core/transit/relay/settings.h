#pragma once

#include "core/cluster/setting.h"

namespace weir::setting {

inline const Size replay_cache_bytes(
    "replay_cache_bytes", 128 * kMiB, {kKiB, kMaxMemory},
    "Memory that a relay may use while its children catch up. With too little it reads the logs more than once. "
    "It is lowered to an eighth of `memory_limit`.");

}  // namespace weir::setting
