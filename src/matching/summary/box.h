#pragma once

#include <array>
#include <cstdint>

#include "matching/filter/term.h"

namespace weir::summary {

/// A dimension's number in one summary (see Axes). Odd if its sides are choices, and even if they are ranges.
using AxisId = std::uint16_t;
inline constexpr AxisId kNoAxis = 0xffff;
inline bool has_choices(AxisId axis) { return axis % 2 != 0; }

/// What a box admits on one axis.
union Side {
  Interval range = {};
  std::uint64_t choices;  ///< A bit for each of the values that the axis lists.
};

/// How far a bound is moved outward, so that small changes of a filter need no update. A range with two ends (a *band*)
/// gets the smaller of a share of its width and a share of the bound. A range with one end (a *threshold*) gets a
/// separate share of the bound.
struct Slack {
  double of_width = 0;
  double of_bound = 0;
  double of_threshold = 0;

  Slack operator*(double times) const { return {of_width * times, of_bound * times, of_threshold * times}; }
};

/// A term reduced to a few sides of fixed size, so that comparing and merging touch no other memory. With no sides it
/// admits everything.
struct Box {
  static constexpr int kMaxSides = 4;

  std::array<AxisId, kMaxSides> axes = {kNoAxis, kNoAxis, kNoAxis, kNoAxis};  ///< Ascending.
  std::array<Side, kMaxSides> sides;

  bool has_side(int index) const { return index < kMaxSides && axes[index] != kNoAxis; }
  /// The index of the side on `axis`, or -1.
  int find(AxisId axis) const {
    for (int i = 0; i < kMaxSides; ++i)
      if (axes[i] == axis) return i;
    return -1;
  }

  int size() const { return find(kNoAxis) < 0 ? kMaxSides : find(kNoAxis); }
  /// How many of its sides are ranges with two ends.
  int bands() const;

  /// The box must have room, and no side on this axis.
  void insert(AxisId axis, Side side);
  void erase(AxisId axis);

  bool covers(const Box& other) const {
    for (int i = 0; has_side(i); ++i) {
      const int j = other.axes[i] == axes[i] ? i : other.find(axes[i]);
      if (j < 0) return false;
      const Side &wide = sides[i], &narrow = other.sides[j];
      if (has_choices(axes[i]) ? (narrow.choices & ~wide.choices) != 0 : !wide.range.contains(narrow.range))
        return false;
    }
    return true;
  }
};

/// The smallest range around a constraint on numbers.
Interval range_of(const Constraint& constraint);

/// The smallest box that covers both, except that it gives up a side whose choices would grow too many.
Box hull(const Box& a, const Box& b);

Box padded(Box box, Slack slack);

/// Hashes the position of a box on a grid, using those of its ranges that are narrow compared with their bounds.
/// Returns nothing if it has none. Boxes of about the same widths that lie within about `widths` widths of each other
/// tend to get the same tile.
std::optional<Key> tile_of(const Box& box, double widths);

/// The part of `box` inside `limit`. It must have room for any side that only `limit` has.
Box clipped(Box box, const Box& limit);

}  // namespace weir::summary
