#pragma once

// Everything in a tree is a row of lower bounds. An upper bound is stored negated, and compared with the negated value.
// So a row accepts an event if no bound exceeds the event's value, and the row for a subtree is simply the least of
// each column in it.
//
// Bounds and values are compared as the nearest floats. Rounding never swaps two numbers, so only a tie is undecided,
// and only then does a search read the residual that restores a bound's double.

#include <array>
#include <bit>
#include <cmath>
#include <cstdint>
#include <limits>

namespace weir::match {

inline constexpr std::size_t kMaxColumns = 12;
inline constexpr float kInfinity = std::numeric_limits<float>::infinity();

using Row = std::array<float, kMaxColumns>;

/// How many doubles lie between a float and the bound that it stands for.
using Residual = std::int32_t;

inline double restored(float rounded, Residual residual) {
  return std::bit_cast<double>(std::bit_cast<std::int64_t>(double{rounded}) + residual);
}

struct ExactRow {
  Row rounded{};
  std::array<Residual, kMaxColumns> residuals{};

  /// False if the bound is beyond the range of floats, and had to be lowered.
  bool set(std::size_t column, double bound) {
    const auto nearest = static_cast<float>(bound);
    const std::int64_t residual = std::bit_cast<std::int64_t>(bound) - std::bit_cast<std::int64_t>(double{nearest});
    const bool fits = residual == static_cast<Residual>(residual);
    rounded[column] = fits ? nearest : std::nextafter(nearest, -kInfinity);
    residuals[column] = fits ? residual : 0;
    return fits;
  }
};

}  // namespace weir::match
