#pragma once

#include "base/waits.h"
#include "core/cluster/setting.h"
#include "protocol/frame.h"

namespace weir::setting {

/// An idle link is closed after 5 s, unless a heartbeat says that it is wanted. Brokers that are on time skip every
/// other one.
inline const Time heartbeat("heartbeat", 150ms, {1ms, 1s},
                            "How often brokers send each other a heartbeat. Give all brokers the same.");

inline const Time heartbeat_timeout(
    "heartbeat_timeout", 700ms, {2ms, 10min},
    "A peer that says nothing for this long is taken for dead, or two heartbeats sooner if it had been sending without "
    "a pause. Raise it if brokers are starved of CPU.");

/// With no delay, a broker that keeps failing would be given its logs back at once each time.
inline const Time failback_delay("failback_delay", 3s, {10ms, 1h},
                                 "A broker must be up for this long before its logs and other roles move back to it.");

/// two-sites lets the cluster lose a site with nothing lost. It is off because every event then waits for another
/// site's disk: turn it on where that delay is worth it. See journal/two-sites.md.
inline const Choice copies("copies", {"one-site", "two-sites"},
                           "Where a log's two copies are kept. With two-sites the cluster carries on without any one "
                           "site of three or more. What most brokers are given is in force.");

/// See base/waits.h.
inline const Time linger(
    "linger", waits::usual_linger, {0s, 10ms},
    "Scales all the times for which a busy broker waits to fill its batches. A tick is eight times "
    "this, and up to four times longer again in a broker that has less than three cores. More "
    "saves CPU, and less saves latency. An idle broker never waits.");

inline const Count idle_work("idle_work", 15'000, {0, 1'000'000'000},
                             "A thread that handles fewer frames, events and writes in a second never lingers.",
                             Audience::tests);

inline const Count relay_fanout(
    "relay_fanout", 40, {0, 100'000},
    "The most edges in a block. With 0 there are no relays, which suits only one small site.");

/// See RelayGrid.
inline const Count relay_percent(
    "relay_percent", 67, {0, 1000},
    "Blocks have fewer lanes rather than more than so many relays for 100 brokers. The "
    "default is lowered in brokers that have less than a core. Give all brokers the same.");

inline const Size pending_bytes("pending_bytes", 256 * kMiB, {kKiB, kMaxMemory},
                                "Memory for one tenant's unanswered requests. Beyond it they are refused.");

/// To the core, zero is no limit. The server replaces it by a share of the machine's memory.
inline const Size memory_limit(
    "memory_limit", 0, {16 * kMiB, kMaxMemory},
    "Near it a broker sheds its heaviest tenant. By default it is two thirds of the machine's memory, shared among its "
    "brokers. Set it if other programs need much of the machine.");

/// A frame between brokers may hold a few chunks and then one more entry, which may be several client frames long.
inline const Size chunk_bytes("chunk_bytes", 128 * kKiB, {kKiB, wire::kMaxPeerFrameBytes / 16},
                              "One piece of a replay, a backfill or a snapshot.", Audience::tests);

inline const Size link_backlog_bytes("link_backlog_bytes", 8 * kMiB, {kKiB, kMaxMemory},
                                     "A child further behind is skipped, and repairs the gap itself.", Audience::tests);

}  // namespace weir::setting

namespace weir {

inline bool asks_for_two_sites(const Settings& settings) { return settings[setting::copies] == "two-sites"; }

/// Whether there is room to leave out every other heartbeat.
inline bool has_heartbeats_to_spare(const Settings& settings) {
  return settings[setting::heartbeat_timeout] > 4 * settings[setting::heartbeat];
}

/// An idle peer may have been silent for two heartbeats before it stalls. One whose traffic was steady has not, so this
/// lets it stall for just as long. See SteadyTraffic.
inline Duration timeout_after_steady_traffic(const Settings& settings) {
  return settings[setting::heartbeat_timeout] -
         (has_heartbeats_to_spare(settings) ? 2 : 0) * settings[setting::heartbeat];
}

}  // namespace weir
