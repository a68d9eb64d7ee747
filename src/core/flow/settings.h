#pragma once

#include "core/cluster/setting.h"

namespace weir::setting {

inline const Count flood_sample_events("flood_sample_events", 4000, {1, 1'000'000'000},
                                       "The fewest events by which a child judges its summary.", Audience::tests);

}  // namespace weir::setting
