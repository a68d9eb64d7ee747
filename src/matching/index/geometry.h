#pragma once

#include "matching/index/node.h"

namespace weir::match {

/// How the sides of a table's boxes are arranged: first the two ends of each band, and then thresholds.
struct Geometry {
  std::uint8_t sides = 0, first_threshold = 0;
  /// For each threshold, a running mean of how far a bound is from the loosest in its tree.
  std::array<float, kMaxSides> spread{};

  /// Widths on several axes can be weighed against each other only as shares of the events. Steps are more exact.
  Unit unit() const { return first_threshold > 2 ? Unit::places : Unit::steps; }
};

/// Estimates the chance, up to a constant, that an event lies in a box. The estimate shapes the trees, and never
/// affects which filters match.
///
/// A band counts by its width. A threshold has none. Most filters are meant to reject most events, so the estimate
/// falls quickly as a threshold rises above the loosest in its tree.
struct Selectivity {
  std::size_t sides, first_threshold;
  Box loosest;
  std::array<float, kMaxSides> steepness;

  /// Works on one box or on a vector of them. read(side, words) supplies their sides.
  template <class Words>
  [[gnu::always_inline]] void estimate(auto read, Words& chance) const {
    // This keeps a band of one value from hiding the other sides.
    constexpr Word kLeastWidth = 1e-6F;
    Words width = Words{} + 1, distance = width, low, high;
    for (std::size_t s = 0; s < first_threshold; s += 2) {
      read(s, low);
      read(s + 1, high);
      width *= -high - low + kLeastWidth;
    }
    for (std::size_t s = first_threshold; s < sides; ++s) {
      read(s, low);
      distance *= 1 + (low - loosest[s]) * steepness[s];
    }
    chance = width / (distance * distance);
  }
  float of(const Box& box) const {
    float chance;
    estimate([&](std::size_t side, float& word) { word = box[side]; }, chance);
    return chance;
  }
};

inline Box united(Box a, const Box& b) {
  for (std::size_t s = 0; s < kMaxSides; ++s) a[s] = std::min(a[s], b[s]);
  return a;
}

}  // namespace weir::match
