#include "matching/summary/box.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace weir::summary {
namespace {

/// Limits merged sets. A set that grew a value at a time would cost an update for each value, and at every update its
/// receiver would index a row for each value.
bool are_too_many_together(std::uint64_t a, std::uint64_t b) {
  constexpr int kMaxMerged = 6;
  return (a | b) != a && (a | b) != b && std::popcount(a | b) > kMaxMerged;
}

}  // namespace

Interval range_of(const Constraint& constraint) {
  if (!constraint.is_set()) return constraint.interval;
  Interval range{Interval::kInfinity, -Interval::kInfinity};
  for (const Key key : constraint.keys)
    range = {std::min(range.low, number_of(key)), std::max(range.high, number_of(key))};
  return range;
}

int Box::bands() const {
  int count = 0;
  for (int i = 0; has_side(i); ++i)
    count += !has_choices(axes[i]) && std::isfinite(sides[i].range.high - sides[i].range.low);
  return count;
}

void Box::insert(AxisId axis, Side side) {
  int at = kMaxSides - 1;
  for (; at > 0 && axes[at - 1] > axis; --at) {
    axes[at] = axes[at - 1];
    sides[at] = sides[at - 1];
  }
  axes[at] = axis;
  sides[at] = side;
}

void Box::erase(AxisId axis) {
  int at = find(axis);
  if (at < 0) return;
  for (; at + 1 < kMaxSides; ++at) {
    axes[at] = axes[at + 1];
    sides[at] = sides[at + 1];
  }
  axes[at] = kNoAxis;
}

Box hull(const Box& a, const Box& b) {
  Box both;
  for (int i = 0, count = 0; a.has_side(i); ++i) {
    const int j = b.find(a.axes[i]);
    if (j < 0) continue;
    const Side &x = a.sides[i], &y = b.sides[j];
    if (has_choices(a.axes[i]) && are_too_many_together(x.choices, y.choices)) continue;
    both.axes[count] = a.axes[i];
    both.sides[count++] = has_choices(a.axes[i])
                              ? Side{.choices = x.choices | y.choices}
                              : Side{{std::min(x.range.low, y.range.low), std::max(x.range.high, y.range.high)}};
  }
  return both;
}

Box padded(Box box, Slack slack) {
  for (int i = 0; box.has_side(i); ++i) {
    if (has_choices(box.axes[i])) continue;
    Interval& range = box.sides[i].range;
    const double width = range.high - range.low;
    const auto margin = [&](double bound) {
      if (!std::isfinite(width)) return std::abs(bound) * slack.of_threshold;
      return std::min(std::abs(bound) * slack.of_bound, width * slack.of_width);
    };
    if (std::isfinite(range.low)) range.low -= margin(range.low);
    if (std::isfinite(range.high)) range.high += margin(range.high);
  }
  return box;
}

std::optional<Key> tile_of(const Box& box, double widths) {
  constexpr double kNarrow = 1.0 / 8;
  std::optional<Key> tile;
  for (int i = 0; box.has_side(i); ++i) {
    if (has_choices(box.axes[i])) continue;
    const auto [low, high] = box.sides[i].range;
    const double least = (high - low) * widths;
    if (!std::isnormal(least) || high - low > kNarrow * std::max(-low, high)) continue;
    const int exponent = (std::ilogb(least) | 1) + 1;  // Sizes go in steps of four.
    const Key place = std::bit_cast<Key>(std::floor(std::ldexp(low, -exponent)));
    for (const Key part : {Key{box.axes[i]}, static_cast<Key>(exponent), place})
      tile = std::rotl((tile.value_or(1) ^ part) * 0x9e3779b97f4a7c15, 29);
  }
  return tile;
}

Box clipped(Box box, const Box& limit) {
  for (int j = 0; limit.has_side(j); ++j) {
    if (box.find(limit.axes[j]) < 0) box.insert(limit.axes[j], limit.sides[j]);
    Side& side = box.sides[box.find(limit.axes[j])];
    const Side& bound = limit.sides[j];
    if (has_choices(limit.axes[j])) {
      side.choices &= bound.choices;
    } else {
      side.range = {std::max(side.range.low, bound.range.low), std::min(side.range.high, bound.range.high)};
    }
  }
  return box;
}

}  // namespace weir::summary
