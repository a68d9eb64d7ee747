#pragma once

#include <chrono>

namespace weir {

/// The core never reads a clock, but is told the time. It uses time only for rates and time-outs, never to order
/// events.
using Instant = std::chrono::steady_clock::time_point;
using Duration = std::chrono::steady_clock::duration;
using namespace std::chrono_literals;

inline constexpr Instant kNever = Instant::max();

}  // namespace weir
