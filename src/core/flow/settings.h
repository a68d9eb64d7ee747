#pragma once

#include "core/cluster/setting.h"

namespace weir::setting {

/// Sending so much takes about a fifth of a core, with TLS.
inline const Size flood_bytes(
    "flood_bytes", 128 * kMiB, {0, kMaxMemory},
    "A relay with more than four edges lets them ask for every event only while it would then "
    "send less than this in a second. Lower it on a network of under 2 Gbit/s.");

/// With it, an edge of a large site pulls up to 20 times fewer events for some filters
/// (journal/remainders-in-summaries.md). It is off because a relay that crashes in a filter blames no session, so its
/// successors crash too (journal/bugs/fatal-filter-crashes-every-relay.md). Turn it on where tenants are trusted.
inline const Flag relays_run_filters(
    "relays_run_filters", false,
    "Relays also run this broker's patterns, sums and large ORs, so it is sent fewer events. That helps in sites of "
    "over four brokers. But a filter that triggers a bug then crashes one relay after another, with no quarantine.");

/// Each replay of a takeover reads all that the edge is sent, at about a microsecond an event, and a lost site brings
/// several. With more than this they hardly gain on the feed (journal/a-lost-site.md).
inline const Count brief_flood_events(
    "brief_flood_events", 100'000, {0, 1'000'000'000},
    "The most events a second that an edge adds to its feed to take over a lost site.", Audience::tests);

inline const Count flood_sample_events("flood_sample_events", 4000, {1, 1'000'000'000},
                                       "The fewest events by which a child judges its summary.", Audience::tests);

}  // namespace weir::setting
