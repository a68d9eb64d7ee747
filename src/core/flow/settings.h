#pragma once

#include "core/cluster/setting.h"

namespace weir::setting {

inline const Count precision_sample_events("precision_sample_events", 4000, {1, 1'000'000'000},
                                           "The fewest events by which a child judges its summary.", Audience::tests);

inline const Count most_pulled_percent(
    "most_pulled_percent", 150, {0, 1'000'000},
    "An edge whose boxes pull more than this share of what it wants sends its filters unmerged.", Audience::tests);

}  // namespace weir::setting
