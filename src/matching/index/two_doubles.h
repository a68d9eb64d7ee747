#pragma once

#include <cstdint>

namespace weir::match {

/// Arithmetic on these has no branches, and takes no longer than on one number.
using TwoDoubles [[gnu::vector_size(16)]] = double;
using TwoMasks [[gnu::vector_size(16)]] = std::int64_t;

inline TwoDoubles two(double number) { return TwoDoubles{number, number}; }
inline TwoDoubles absolute(TwoDoubles a) { return TwoDoubles(TwoMasks(a) & INT64_MAX); }
inline TwoDoubles greater_of(TwoDoubles a, TwoDoubles b) { return a > b ? a : b; }
inline TwoDoubles lesser_of(TwoDoubles a, TwoDoubles b) { return a < b ? a : b; }

}  // namespace weir::match
