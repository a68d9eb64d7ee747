#include "summary/axes.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <cmath>
#include <numeric>

namespace weir::summary {
namespace {

constexpr std::size_t kMaxAxes = 4096;
constexpr std::size_t kAxesScanned = 8;  // Most workloads have no more, and a scan beats the map.
constexpr std::size_t kMaxListed = 64;
constexpr double kCountStep = 1.25;
constexpr double kWeakRatio = 16;
/// Having a side at all is worth this much, since events may lack the attribute. It discourages merging away sides.
constexpr double kSideShare = 1.0 / 8;
constexpr std::int64_t kBoundsSampled = 4096;

bool is_ordered(const Dimension& dimension) {
  return dimension.facet == Facet::number || dimension.facet == Facet::order;
}

/// Empty if some key is not listed and the list is full.
std::optional<std::uint64_t> choices_of(const Keys& keys, std::vector<Key>& listed) {
  if (keys.size() > kMaxListed) return std::nullopt;
  std::uint64_t choices = 0;
  for (const Key key : keys) {
    const std::size_t index = std::ranges::find(listed, key) - listed.begin();
    if (index == kMaxListed) return std::nullopt;
    if (index == listed.size()) listed.push_back(key);
    choices |= std::uint64_t{1} << index;
  }
  return choices;
}

}  // namespace

AxisId Axes::intern(const Dimension& dimension) {
  const auto id_at = [&](std::size_t index) { return static_cast<AxisId>(2 * index + !is_ordered(dimension)); };
  for (std::size_t i = 0; i < std::min(axes_.size(), kAxesScanned); ++i)
    if (axes_[i].dimension == dimension) return id_at(i);
  if (const auto known = ids_.find(dimension); known != ids_.end()) return known->second;
  if (axes_.size() == kMaxAxes) return kNoAxis;
  axes_.push_back({dimension});
  axes_.back().is_key = !is_weak(axes_.back());
  return ids_[dimension] = id_at(axes_.size() - 1);
}

Sketch Axes::sketch(const Term& term) {
  Sketch sketch;
  boost::container::small_vector<AxisId, 16> ids;
  double best_share = Interval::kInfinity;
  for (const Constraint& constraint : term.constraints) {
    const AxisId id = ids.emplace_back(intern(constraint.dimension));
    if (id == kNoAxis || !constraint.is_set()) continue;
    Axis& axis = at(id);
    count(axis, constraint.keys);
    const double share = constraint.keys.size() / axis.values;
    if (!axis.is_key || std::pair(share, id) > std::pair(best_share, sketch.key_axis)) continue;
    best_share = share, sketch.key_axis = id, sketch.keys = {constraint.keys.data(), constraint.keys.size()};
  }
  for (std::size_t i = 0; i < ids.size(); ++i)
    if (ids[i] != kNoAxis && !(ids[i] == sketch.key_axis && has_choices(ids[i])))
      add_side(sketch.box, ids[i], term.constraints[i]);
  return sketch;
}

void Axes::add_side(Box& box, AxisId id, const Constraint& constraint) {
  Axis& axis = at(id);
  Side side;
  if (has_choices(id)) {
    const auto choices = constraint.is_set() ? choices_of(constraint.keys, axis.listed) : std::nullopt;
    if (!choices) return;
    side = {.choices = *choices};
  } else {
    side.range = range_of(constraint);
    for (const double bound : {side.range.low, side.range.high}) {
      if (axis.bounds == kBoundsSampled || !std::isnormal(bound)) continue;
      axis.exponents += std::ilogb(bound);
      axis.scale = std::ldexp(1.0, static_cast<int>(axis.exponents / ++axis.bounds));
    }
  }
  if (box.has_side(Box::kMaxSides - 1)) {  // Full, so the side that excludes least gives way.
    int loosest = 0;
    for (int i = 1; i < Box::kMaxSides; ++i)
      if (extent(box.axes[i], box.sides[i]) > extent(box.axes[loosest], box.sides[loosest])) loosest = i;
    if (extent(id, side) >= extent(box.axes[loosest], box.sides[loosest])) return;
    box.erase(box.axes[loosest]);
  }
  box.insert(id, side);
}

void Axes::render(CellKey key, const Box& box, Term& term) const {
  term.constraints.clear();
  if (key.axis != kNoAxis) term.constraints.push_back({dimension(key.axis), {key.key}});
  for (int i = 0; box.has_side(i); ++i) {
    const Axis& axis = at(box.axes[i]);
    Constraint constraint{axis.dimension};
    if (has_choices(box.axes[i])) {
      for (std::uint64_t bits = box.sides[i].choices; bits != 0; bits &= bits - 1)
        constraint.keys.push_back(axis.listed[std::countr_zero(bits)]);
    } else {
      constraint.interval = box.sides[i].range;
    }
    term.set(std::move(constraint));
  }
}

double Axes::extent(const Box& box) const {
  double product = 1;
  for (int i = 0; box.has_side(i); ++i) product *= kSideShare * extent(box.axes[i], box.sides[i]);
  return product;
}

double Axes::extent(AxisId id, const Side& side) const {
  const Axis& axis = at(id);
  if (has_choices(id)) return std::popcount(side.choices) / (axis.values + 1);
  // Supposes that values thin out far from zero, which gives a one-sided range a finite size.
  const auto share_below = [&](double x) {
    return std::isinf(x) ? std::copysign(0.5, x) : 0.5 * x / (std::abs(x) + axis.scale);
  };
  constexpr double kPoint = 1e-12;
  return std::max(share_below(side.range.high) - share_below(side.range.low), 0.0) + kPoint;
}

void Axes::count(Axis& axis, const Keys& keys) {
  bool changed = false;
  for (const Key key : keys) changed |= axis.counter.add(key);
  if (changed && axis.counter.estimate() > axis.values * kCountStep) follow_counter(axis);
}

void Axes::follow_counter(Axis& moved) {
  moved.values = std::max(1.0, moved.counter.estimate());
  counts_moved_ = true;
  // Axes share the limit on keys, and those with the fewest values are served first.
  boost::container::small_vector<std::size_t, 16> order(axes_.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](std::size_t index) { return axes_[index].values; });
  double keys = 0;
  for (const std::size_t index : order) {
    Axis& axis = axes_[index];
    axis.is_key = (keys += axis.values) <= max_keys_;
    if (axis.is_key) finest_key_ = axis.values;
  }
  for (Axis& axis : axes_) axis.is_key &= !is_weak(axis);
}

bool Axes::is_weak(const Axis& axis) const {
  return axis.values <= kMaxListed / 2 && axis.values * kWeakRatio < finest_key_;
}

void Axes::begin_recount() {
  for (Axis& axis : axes_) axis.counter = {};
  counts_moved_ = false;
}

bool Axes::end_recount() {
  for (Axis& axis : axes_)
    if (std::max(1.0, axis.counter.estimate()) * kCountStep < axis.values) follow_counter(axis);
  return counts_moved_;
}

}  // namespace weir::summary
