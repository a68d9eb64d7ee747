#pragma once

#include "core/cluster/setting.h"

namespace weir::setting {

/// It lets new sessions replay the past. It is off because it takes disk: 500,000 small events a second are about
/// 100 GB an hour, twice. Set it if anybody back-tests (journal/replay-from-a-time.md).
inline const Time keep("keep", 0s, {0s, 10'000h},
                       "How long streams keep events that no session is owed, for replays. A disk that is short of "
                       "room keeps less.");

inline const Size last_value_bytes("last_value_bytes", kGiB, {kKiB, kMaxMemory},
                                   "Memory for one stream's last values. Those of a broker's streams come on top of "
                                   "`memory_limit`, and share a quarter as much. In a "
                                   "secure cluster a tenant may take half of what the others leave.");

inline const Size value_history_bytes("value_history_bytes", 4 * kMiB, {64 * kKiB, 64 * kMiB},
                                      "How much of a stream's replaced values its primary keeps however old they are, "
                                      "until a snapshot is asked for late.",
                                      Audience::tests);

}  // namespace weir::setting
