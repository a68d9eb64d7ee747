#pragma once

#include "base/metric.h"

namespace weir::metric {

inline const Counter events_forwarded({"events_forwarded", "Events sent down a flow by a stream or relay here."});
inline const Counter events_withheld({"events_withheld", "Events that a summary kept off a flow."});
inline const Counter replay_events_scanned({"replay_events_scanned", "Events that a stream or relay here read again."});
inline const Counter replay_events_sent({"replay_events_sent", "Events that a stream or relay here sent in replays."});
inline const Counter replay_entries_sent({"replay_entries_sent", "Summary entries sent to narrow replays."});
inline const Counter replay_bytes_fetched({"replay_bytes_fetched",
                                           "Bytes of log that a relay here fetched for replays.",
                                           "replay_fetched_bytes_total"});
inline const Counter fences({"fences", "Fences sent by this edge."});
inline const Counter edge_summary_updates({"edge_summary_updates", "Summary entries changed by this edge.",
                                           "edge_entry_updates_total"});
inline const Counter relay_summary_updates({"relay_summary_updates", "Summary entries changed by relays here.",
                                            "relay_entry_updates_total"});

inline const Timing relay_wait({"relay_wait",
                                "From the first of some batches reaching a relay until it matches them."});
inline const Timing fence({"fence",
                           "From this edge to every stream's primary and backup, and back the way that events come."});

}  // namespace weir::metric
