#pragma once

#include "core/cluster/settings.h"

namespace weir::setting {

/// Streams are trimmed only as often as both this and `watermark_interval` come round.
/// A failover or a handover first replays about this much that the clients have had (journal/failover-at-peak-load.md).
inline const Time checkpoint("checkpoint", 100ms, {1ms, 1min},
                             "The least time between a connection's routine checkpoints. It grows up to eightfold in a "
                             "broker that has less than a quarter of a core.");

/// A session away or behind for longer, by its own fault, is ended. That keeps one absent subscriber from filling the
/// disks and so stopping all publishing; this gain has no measured figure. It is off because ending a session drops
/// acknowledged events. Set it if publishing matters more than what an absent subscriber is owed
/// (journal/retention.md and journal/bugs/partition-ends-a-session.md).
inline const Time session_limit("session_limit", kNoTimeLimit, {2ms, 10'000h},
                                "A session that is away or behind for longer, by its own fault, is ended.");

inline const Time temporary_session_limit("temporary_session_limit", 5min, {2ms, 10'000h},
                                          "The same as `session_limit`, for a session whose name starts with `~`. A "
                                          "client makes one when it is given no name.");

inline const Size catch_up_buffer_bytes(
    "catch_up_buffer_bytes", 128 * kMiB, {kKiB, kMaxMemory},
    "Memory for an edge's latest events while a session is behind. With too little it reads the logs more than once. "
    "It is lowered to an eighth of `memory_limit`.");

inline const Time matching_per_turn("matching_per_turn", 80ms, {1ms, 10s},
                                    "The most estimated work of matching by one thread in one turn. If events need "
                                    "more, sessions catch up on them in slices.");

inline const Size heavy_session_bytes(
    "heavy_session_bytes", 64 * kMiB, {kKiB, kMaxMemory},
    "Loading a session with more filters is recorded in its log, so that it can be quarantined.");

inline const Time quarantine("quarantine", 1min, {0s, 10'000h},
                             "How long a session is kept out if brokers vanished while loading it.");

/// With a limit, such a session comes back with no operator; this gain has no measured figure. It is off because
/// another try would cost another broker. Set it once the bug has been fixed (journal/fatal-sessions.md).
inline const Time crash_quarantine(
    "crash_quarantine", kNoTimeLimit, {0s, 10'000h},
    "How long a session is kept out if a broker reported a crash or hang in its filter. With `none` that has no end.");

inline const Size client_backlog_bytes("client_backlog_bytes", 32 * kMiB, {kKiB, kMaxMemory},
                                       "A connection further behind is left to catch up.", Audience::tests);

/// A tenant whose connections hold twice this is disconnected, so with less it could never send the largest event.
inline const Size edge_backlog_bytes("edge_backlog_bytes", 512 * kMiB, {kMiB, kMaxMemory},
                                     "The same, for all of a broker's clients together.", Audience::tests);

inline const Size hold_bytes("hold_bytes", 4 * kMiB, {kKiB, kMaxMemory},
                             "Memory for one session's deliveries while a change is logged.", Audience::tests);

}  // namespace weir::setting

namespace weir {

/// A pass over all of a group's records visits about so many in a turn.
inline std::size_t sessions_reviewed_together(const Settings& settings) {
  return std::max<std::size_t>(settings[setting::chunk_bytes] / setting::kKiB, 1);
}

}  // namespace weir
