#pragma once

#include "core/cluster/setting.h"

namespace weir::setting {

inline const Count max_sessions("max_sessions", 200'000, {1, 1'000'000'000},
                                "A broker that has this many sessions takes no new ones.");

inline const Count session_imbalance(
    "session_imbalance", 1024, {1, 1'000'000'000},
    "A broker sends new sessions to another of its site once it has a quarter more than that one, and this many "
    "besides. Raise it to keep sessions where their clients dialled.");

inline const Count max_publishers("max_publishers", 1'000'000, {1, 1'000'000'000},
                                  "A stream that knows this many publishers' names takes no new ones.");

inline const Time unnamed_publisher_limit(
    "unnamed_publisher_limit", 24h, {1s, 10'000h},
    "The generated name of a publisher that has not closed is deleted once its process has been away for so long.");

}  // namespace weir::setting
