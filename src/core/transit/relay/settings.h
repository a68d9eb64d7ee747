#pragma once

#include "core/cluster/setting.h"

namespace weir::setting {

/// It counts only the work for events. At this level that outweighs the upkeep of summaries, which a new relay repeats.
/// Shedding at a quarter of a core did no good on real machines (journal/relays-follow-the-load.md).
inline const Time relay_work("relay_work", 600ms, {0s, 1s}, "A relay that works for longer in a second sheds streams.",
                             Audience::tests);

inline const Size replay_cache_bytes(
    "replay_cache_bytes", 128 * kMiB, {kKiB, kMaxMemory},
    "Memory that a relay may use while its children catch up. With too little it reads the logs more than once. "
    "It is lowered to an eighth of `memory_limit`.");

}  // namespace weir::setting
