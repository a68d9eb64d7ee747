#pragma once

#include "core/cluster/setting.h"

namespace weir::setting {

inline const Time relay_pace("relay_pace", 1500us, {0s, 1s},
                             "The least time between a relay's rounds of its children, if it has many. It grows under "
                             "load, as `edge_tick` does.");

inline const Size replay_cache_bytes(
    "replay_cache_bytes", 128 * kMiB, {kKiB, kMaxMemory},
    "Memory that a relay may use while its children catch up. With too little it reads the logs more than once.");

}  // namespace weir::setting
