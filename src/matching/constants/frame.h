#pragma once

#include <array>
#include <span>
#include <vector>

#include "matching/constants/shape.h"

namespace weir::match::constants {

/// A number that may be out by `error` either way.
template <class Real>
struct Inexact {
  Real value, error;
};

/// For each term of a shape, at the dimension of its weight, the values of some events. A value is NaN, with no error,
/// if the event lacks it, and has an infinite error if it is too large to be of use.
using TermColumns = std::array<const Inexact<double>*, Layout::kMaxDimensions>;
/// A point as a tree holds it.
using Coordinates = std::array<float, Layout::kMaxDimensions>;

/// Replaces with NaN the values that lie very far from most others on their dimension. One would spoil a frame for all
/// the other events.
void blank_out_wild_values(std::size_t dimensions, std::span<double> events);

/// The coordinates in which one tree holds its points and meets its events. Every frame gives the same matches, but
/// boxes rule out most if events lie around the origin, and their terms are not correlated. Otherwise, if thresholds
/// are all near 1,000 times their weights and events near 1,000 too, each box is far thicker than the layer of points
/// in it. Weights are also scaled, so that `a + 2 * b > 3` and `2 * a + 4 * b > 6` are one point.
class Frame {
 public:
  /// It leaves events as they are.
  Frame() = default;
  /// Guesses from some points where events lie, and how widely.
  static Frame guess(Layout layout, std::span<const Point> points);
  /// `events` has the value on each dimension of one event after another, or NaN.
  static Frame fit(Layout layout, std::span<const double> events);

  /// Whether `fitted`, which was made from those events, would be little better for them.
  bool is_nearly_as_good(Layout layout, const Frame& fitted, std::span<const double> events) const;

  Coordinates place(Layout layout, const Point& point) const;
  /// Writes a number for each dimension of each event. At a lower bound, its error is how far the whole sum may be out
  /// besides. A term that an event lacks is taken to be as usual.
  void place(Layout layout, const TermColumns& events, std::size_t count, Inexact<float>* placed) const;
  /// How much a box's width in each dimension adds to the chance that an event reaches it.
  Coordinates costs_of_widths(Layout layout) const;

  void prefetch() const;
  std::size_t memory_bytes() const {
    return (means_.size() + spreads_.size()) * sizeof(double) + slopes_.size() * sizeof(Slope);
  }

 private:
  /// How much a term follows what is left of an earlier one of its test.
  struct Slope {
    std::size_t term, earlier;
    double slope;
  };
  using Terms = std::array<Inexact<double>, Layout::kMaxDimensions>;

  double mean(std::size_t dimension) const { return means_.empty() ? 0 : means_[dimension]; }
  double spread(std::size_t dimension) const { return spreads_.empty() ? 1 : spreads_[dimension]; }
  /// Takes the slopes out of an event's terms, whose means have been.
  void straighten(Terms& terms) const;

  std::vector<double> means_;    ///< By dimension.
  std::vector<Slope> slopes_;    ///< Ascending by term.
  std::vector<double> spreads_;  ///< By dimension, how large what is left of a term usually is.
};

}  // namespace weir::match::constants
