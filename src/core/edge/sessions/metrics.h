#pragma once

#include "base/metric.h"

namespace weir::metric {

inline const Counter events_pulled({"events_pulled", "Events that arrived at this edge."});
inline const Counter events_wanted({"events_wanted", "Events that arrived at this edge and matched a filter."});
inline const Counter events_replayed({"events_replayed", "Events matched again for sessions that were behind."});
inline const Counter checks({"checks",
                             "Times that the index could not rule a filter out, and checked it against an event."});
inline const Counter matches({"matches", "Times that a filter accepted an event."});
inline const Counter positions_used(
    {"positions_used", "Sessions that resumed from their client's position, beyond their logged offsets."});
inline const Counter deliveries({"deliveries", "Events handed to a session."});
inline const Counter deliveries_held({"deliveries_held", "Deliveries that waited for a change."});
inline const Counter snapshot_rows({"snapshot_rows", "Last values sent in snapshots."});
inline const Counter changes({"changes", "Subscribes, modifies and unsubscribes."});

inline const Timing round_wait({"round_wait",
                                "From the arrival of a round's first batch at this edge until it starts."});
inline const Timing round({"round",
                           "From the arrival of a round's first batch at this edge until its deliveries are written."});
inline const Timing change_admitted({"change_admitted", "From a change's arrival until it is compiled and admitted."});
inline const Timing change_opened({"change_opened", "From a change's arrival until its checkpoint is sent."});
inline const Timing change_confirmed({"change_confirmed",
                                      "From a change's arrival until its checkpoint is confirmed."});
inline const Timing change({"change", "From a change's arrival to its acknowledgement."});

}  // namespace weir::metric
