#pragma once

#include <algorithm>
#include <cmath>

#include "matching/index/row.h"

namespace weir::match {

/// This avoids std::popcount, which is a function call unless the whole program is compiled for that instruction.
inline unsigned count_bits(std::uint32_t bits) {
  bits -= bits >> 1 & 0x55555555;
  bits = (bits & 0x33333333) + (bits >> 2 & 0x33333333);
  return ((bits + (bits >> 4)) & 0x0f0f0f0f) * 0x01010101 >> 24;
}

/// How a layout's columns are arranged: first the two ends of each band, then thresholds, which are bounded on one side
/// only, and then masks. It also notes what values they have held.
struct Geometry : Width {
  /// Bounds beyond this, either way, are taken for infinite.
  static constexpr double kFar = 1e30;

  std::uint8_t bands = 0;
  /// For a bound, the least that the column has held, and for a mask the bins that rows have named.
  Row extremes{};
  /// For each threshold, a running mean of how far a bound is from the loosest in its tree.
  std::array<double, kMaxColumns> spread{};

  std::size_t first_threshold() const { return 2 * bands; }

  void clear_extremes() {
    for (std::size_t c = 0; c < columns; ++c) extremes[c] = c < bounds ? word_of(kFar) : kUnusedMask;
  }
  void observe(const Row& row) {
    for (std::size_t c = 0; c < bounds; ++c) {
      if (row[c] <= word_of(-kFar) || row[c] >= word_of(kFar)) continue;
      extremes[c] = std::min(extremes[c], row[c]);
      if (c < first_threshold()) extremes[c ^ 1] = std::min(extremes[c ^ 1], ~row[c]);
    }
    for (std::size_t c = bounds; c < columns; ++c) extremes[c] |= count_bits(row[c]) <= 16 ? row[c] : ~row[c];
  }
};

/// Estimates the chance, up to a constant, that an event passes a row. The estimate shapes the trees, and never affects
/// which filters match. Kernels::best_children() computes the same for a whole node.
///
/// A band counts by its width, and a mask by its bins. A threshold has no width. Most filters are meant to reject most
/// events, so the estimate falls quickly as a threshold rises above the loosest in its tree.
struct Selectivity {
  /// Keeps a band of one value from hiding the other columns.
  static constexpr double kLeastWidth = 1e-9, kLeastBins = 0.25;

  explicit Selectivity(const Geometry& geometry) : geometry(geometry) {}

  const Geometry& geometry;
  Row floors;                              ///< A lower bound, or none at all, counts as this.
  std::array<double, kMaxColumns> origin;  ///< For each threshold, a little below its floor.

  double of(const Row& row) const {
    const auto bound = [&](std::size_t c) { return number_in(std::clamp(row[c], floors[c], word_of(Geometry::kFar))); };
    double width = 1, distance = 1;
    for (std::size_t c = 0; c < geometry.first_threshold(); c += 2)
      width *= std::max(-bound(c + 1) - bound(c), 0.0) + kLeastWidth;
    for (std::size_t c = geometry.first_threshold(); c < geometry.bounds; ++c) distance *= bound(c) - origin[c];
    for (std::size_t c = geometry.bounds; c < geometry.columns; ++c)
      width *= count_bits(row[c] & geometry.extremes[c]) + kLeastBins;
    return width / (distance * distance);
  }
};

}  // namespace weir::match
