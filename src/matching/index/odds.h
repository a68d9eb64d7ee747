#pragma once

#include <cmath>

#include "matching/index/row.h"

namespace weir::match {

/// How a layout's columns are arranged: first the two ends of each band, then thresholds, which are bounded on one side
/// only, and then any that bound nothing and just require a value.
struct Geometry {
  std::uint8_t bands = 0, thresholds = 0, columns = 0;
  /// For each threshold column, a running mean of how far a bound is from the loosest in its tree.
  std::array<double, kMaxColumns> spread{};

  std::size_t first_threshold() const { return 2 * bands; }
  std::size_t bounded() const { return 2 * bands + thresholds; }
};

/// Estimates a row's selectivity: the chance, up to a constant, that an event passes it. The estimate shapes the trees,
/// and never affects which filters match.
///
/// A band counts by its width. A threshold has no width, and filters may be loaded before any event is seen. Most
/// filters are meant to reject most events, so the estimate falls quickly as a threshold rises above the loosest in its
/// tree.
struct Odds {
  /// Keeps a band of one value from hiding the other columns.
  static constexpr double kLeastWidth = 1e-9;

  explicit Odds(const Geometry& geometry) : geometry(geometry) {}

  const Geometry& geometry;
  std::array<double, kMaxColumns> origin;  ///< For each threshold column, a little below the loosest bound.

  /// `bound(column)` may yield one row's bound, or a vector of several rows'.
  template <class Number, class Bound>
  [[gnu::always_inline]] void of(Bound bound, Number& odds) const {
    Number width = Number{} + 1, distance = width, low, high;
    for (std::size_t column = 0; column < geometry.first_threshold(); column += 2) {
      bound(column, low);
      bound(column + 1, high);
      width *= (-high - low) + kLeastWidth;
    }
    for (std::size_t column = geometry.first_threshold(); column < geometry.bounded(); ++column) {
      bound(column, low);
      distance *= low - origin[column];
    }
    odds = geometry.thresholds ? width / (distance * distance) : width;
  }

  double of(const Row& row) const {
    double odds;
    of([&](std::size_t column, double& bound) { bound = row[column]; }, odds);
    return odds;
  }
};

}  // namespace weir::match
