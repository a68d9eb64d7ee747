#pragma once

#include "base/metric.h"

namespace weir::metric {

inline const Counter events_published({"events_published", "Events taken from publishers."});
inline const Counter events_refused({"events_refused", "Events refused, such as malformed ones."});
inline const Counter events_duplicate(
    {"events_duplicate", "Events dropped because their publisher had got beyond their sequence numbers."});
inline const Counter keys_expired({"keys_expired",
                                   "Last values deleted because they had outlived their time to live."});
inline const Counter publishers_throttled({"publishers_throttled",
                                           "Times that a publisher waited for its tenant's rate."});
inline const Counter events_held_back({"events_held_back",
                                       "Events that a stream made wait because most edges were behind."});
inline const Counter bytes_to_resend(
    {"bytes_to_resend", "Bytes of events that a stream had no room to queue, and that their publishers send again."});

inline const Timing entry_wait({"entry_wait",
                                "From a stream's taking of an entry's first event until it appends the entry."});
inline const Timing publish({"publish", "From an event being appended to its stream until both disks hold it."});

}  // namespace weir::metric
