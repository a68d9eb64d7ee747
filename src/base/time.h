#pragma once

#include <chrono>

namespace weir {

/// Protocol code never reads a clock: it is told the time, which only ever serves to pace and to suspect.
using Instant = std::chrono::steady_clock::time_point;
using Duration = std::chrono::steady_clock::duration;
using namespace std::chrono_literals;

inline constexpr Instant kNever = Instant::max();

}  // namespace weir
