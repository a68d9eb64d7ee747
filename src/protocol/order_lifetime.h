#pragma once

#include "base/time.h"

namespace weir {

/// How long after a broker has given out a "moment" it still obeys an order that quotes it (docs/internals/wire.md).
inline constexpr Duration kOrderLifetime = 8s;

}  // namespace weir
