#pragma once

#include "base/time.h"

namespace weir {

/// How long after a broker has given out a "moment" it still obeys an order that quotes it (docs/internals/wire.md).
inline constexpr Duration kOrderLifetime = 8s;

/// Goes with `unavailable`, in the refusal of an order to recover a log. The order is then given again.
inline constexpr const char* kHoldersMayBeCutOff =
    "its holders may only be cut off, and then take 40 s to stop acknowledging events";

}  // namespace weir
