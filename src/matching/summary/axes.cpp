#include "matching/summary/axes.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <cmath>
#include <numeric>

#include "matching/filter/constraint_view.h"

namespace weir::summary {
namespace {

constexpr std::size_t kMaxAxes = 4096;
constexpr std::size_t kAxesScanned = 8;  // Most workloads have no more, and a scan beats the map.
constexpr std::size_t kMaxListed = 64;
constexpr double kCountStep = 1.25;
constexpr double kWeakRatio = 16;
constexpr double kAxesThatAValuePaysFor = 16;
/// Each side multiplies a box's extent by this, since events may lack the attribute. That discourages merges which lose
/// a side.
constexpr double kSideShare = 1.0 / 8;
constexpr std::int64_t kBoundsSampled = 4096;

bool is_ordered(Facet facet) { return facet == Facet::number || facet == Facet::order; }

/// Empty if some key is not listed and the list is full.
std::optional<std::uint64_t> choices_of(KeySpan keys, std::vector<Key>& listed) {
  if (keys.size() > kMaxListed) return std::nullopt;
  std::optional<std::uint64_t> choices = 0;
  keys.for_each([&](Key key) {
    const std::size_t index = std::ranges::find(listed, key) - listed.begin();
    if (!choices || index == kMaxListed) return choices.reset();
    if (index == listed.size()) listed.push_back(key);
    *choices |= std::uint64_t{1} << index;
  });
  return choices;
}

/// The smallest range around a constraint on numbers.
Interval range_of(const AxisConstraint& constraint) {
  if (!constraint.is_set()) return constraint.interval;
  Interval range{Interval::kInfinity, -Interval::kInfinity};
  constraint.keys.for_each([&](Key key) {
    range = {std::min(range.low, number_of(key)), std::max(range.high, number_of(key))};
  });
  return range;
}

}  // namespace

AxisId Axes::intern(Bytes attribute, Facet facet, std::uint8_t length) {
  const auto use = [&](std::size_t index) {
    axes_[index].is_used = true;
    return static_cast<AxisId>(2 * index + !is_ordered(facet));
  };
  for (std::size_t i = 0; i < std::min(axes_.size(), kAxesScanned); ++i)
    if (const Dimension& known = axes_[i].dimension;
        known.facet == facet && known.length == length && known.attribute == attribute && !axes_[i].is_free)
      return use(i);
  const Dimension dimension{std::string(attribute), facet, length};
  if (const auto known = ids_.find(dimension); known != ids_.end()) return use(known->second / 2);
  if (is_full()) return kNoAxis;
  if (free_.empty()) {
    free_.push_back(axes_.size());
    axes_.emplace_back();
  }
  const std::size_t index = free_.back();
  free_.pop_back();
  axes_[index] = {dimension};
  axes_[index].is_key = !is_weak(axes_[index]);
  return ids_[dimension] = use(index);
}

bool Axes::is_full() const { return ids_.size() == kMaxAxes; }

void Axes::keep(CellKey key, const Box& box) {
  if (key.axis != kNoAxis) at(key.axis).is_used = true;
  for (int i = 0; box.has_side(i); ++i) at(box.axes[i]).is_used = true;
}

void Axes::free_unused() {
  if (ids_.size() <= kMaxAxes / 4) return;  // The statistics are worth keeping, in case a name comes back.
  std::erase_if(ids_, [this](const auto& known) {
    if (at(known.second).is_used) return false;
    at(known.second) = {.values = 0, .is_free = true};
    free_.push_back(known.second / 2);
    return true;
  });
}

Approximation Axes::approximate(const Term& term) {
  AxisConstraints constraints;
  for (const Constraint& constraint : term.constraints) {
    const ConstraintView view = ConstraintView::of(constraint);
    if (const AxisId axis = intern(view.attribute, view.facet, view.length); axis != kNoAxis)
      constraints.push_back({axis, {view.keys}, view.interval});
  }
  return approximate(constraints);
}

Approximation Axes::approximate(const AxisConstraints& term) {
  Approximation approx;
  double best_share = Interval::kInfinity;
  for (const AxisConstraint& constraint : term) {
    Axis& axis = at(constraint.axis);
    axis.is_used = true;
    if (!constraint.is_set()) continue;
    count(axis, constraint.keys);
    const double share = constraint.keys.size() / axis.values;
    if (!axis.is_key || std::pair(share, constraint.axis) > std::pair(best_share, approx.key_axis)) continue;
    best_share = share;
    approx.key_axis = constraint.axis;
    approx.keys = constraint.keys;
  }
  for (const AxisConstraint& constraint : term)
    if (constraint.axis != approx.key_axis || !has_choices(constraint.axis)) add_side(approx.box, constraint);
  return approx;
}

void Axes::add_side(Box& box, const AxisConstraint& constraint) {
  const AxisId id = constraint.axis;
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
      axis.exponents += std::log2(std::abs(bound));
      axis.scale = std::exp2(axis.exponents / ++axis.bounds);
    }
  }
  if (box.has_side(Box::kMaxSides - 1)) {  // The box is full, so drop the side that excludes least.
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

bool Axes::is_wide(const Box& box) const {
  for (int i = 0; box.has_side(i); ++i)
    if (extent(box.axes[i], box.sides[i]) < 0.49) return false;
  return true;
}

double Axes::leniency(const Box& box) const {
  constexpr double kTypicalExtent = 0.25;
  double product = 1;
  for (int i = 0; box.has_side(i); ++i) {
    if (has_choices(box.axes[i])) continue;
    const Interval range = box.sides[i].range;
    if (std::isinf(range.low) != std::isinf(range.high)) product *= extent(box.axes[i], box.sides[i]) / kTypicalExtent;
  }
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

void Axes::count(Axis& axis, KeySpan keys) {
  bool changed = false;
  keys.for_each([&](Key key) { changed |= axis.counter.add(key); });
  if (!changed || axis.counter.estimate() <= axis.values * kCountStep) return;
  const double before = axis.values;
  follow_counter(axis);
  // Choosing takes time for every axis, so with many axes it waits until there are enough new values to pay for it.
  values_since_choice_ += std::max(1.0, axis.values - before);
  if (values_since_choice_ * kAxesThatAValuePaysFor >= axes_.size()) choose_keys();
}

void Axes::follow_counter(Axis& moved) {
  moved.values = std::max(1.0, moved.counter.estimate());
  counts_moved_ = true;
}

void Axes::choose_keys() {
  values_since_choice_ = 0;
  ++choices_of_keys_;
  // Axes share the limit on keys, and those with the fewest values are served first.
  boost::container::small_vector<std::size_t, 16> order(axes_.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](std::size_t index) { return axes_[index].values; });
  double keys = 0;
  for (const std::size_t index : order) {
    Axis& axis = axes_[index];
    keys += axis.values;
    axis.is_key = keys <= max_keys_;
    if (axis.is_key) finest_key_ = axis.values;
  }
  for (Axis& axis : axes_) axis.is_key &= !is_weak(axis);
}

bool Axes::is_weak(const Axis& axis) const {
  constexpr auto kFewValues = kMaxListed / 2;
  return axis.values <= kFewValues && axis.values * kWeakRatio < finest_key_;
}

void Axes::begin_recount() {
  for (Axis& axis : axes_) {
    axis.counter = {};
    axis.is_used = false;
  }
  counts_moved_ = false;
}

bool Axes::end_recount() {
  bool has_any_fallen = false;
  for (Axis& axis : axes_) {
    if (std::max(1.0, axis.counter.estimate()) * kCountStep >= axis.values) continue;
    follow_counter(axis);
    has_any_fallen = true;
  }
  counts_moved_ |= values_since_choice_ > 0;
  if (has_any_fallen || values_since_choice_ > 0) choose_keys();
  return counts_moved_;
}

}  // namespace weir::summary
