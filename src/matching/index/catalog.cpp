#include "matching/index/catalog.h"

#include <algorithm>
#include <numeric>

#include "matching/filter/expression.h"

namespace weir::match {
namespace {

void assign_columns(Layout& layout, ScreenIndexes& screen_indexes, std::span<const Use> uses) {
  layout.positions.fill(kSpareAxis);
  layout.signs.fill(1);
  screen_indexes.fill(0);
  Geometry& geometry = layout.geometry;
  for (const Role role : {Role::band, Role::lower_bound, Role::upper_bound, Role::required}) {
    for (std::size_t i = 0; i < uses.size(); ++i) {
      if (uses[i].role != role) continue;
      const auto add_column = [&](float sign) {
        layout.positions[geometry.columns] = layout.axes[i]->id;
        if (geometry.columns < screen_indexes.size())
          screen_indexes[geometry.columns] = layout.axes[i]->screen_index + (sign < 0);
        layout.signs[geometry.columns++] = sign;
      };
      layout.first_columns[i] = geometry.columns;
      if (role != Role::upper_bound) add_column(1);
      if (role == Role::upper_bound || role == Role::band) add_column(-1);
      geometry.bands += role == Role::band;
      geometry.thresholds += role == Role::lower_bound || role == Role::upper_bound;
    }
  }
  for (std::size_t i = 0; i < uses.size(); ++i) {
    if (uses[i].role != Role::ticked) continue;
    layout.first_columns[i] = geometry.columns;
    layout.positions[geometry.columns++] = kPassingAxis;
    layout.ballots.push_back(layout.axes[i]->ballot.get());
  }
  // A search tells used slots from unused ones by their bounds, so there must be at least one column.
  geometry.columns = std::max<std::uint8_t>(geometry.columns, 1);
}

void assign_anchor(Layout& layout, std::span<const Use> uses) {
  auto anchor = std::ranges::find(uses, Role::key, &Use::role);
  layout.keyed = anchor != uses.end();
  if (!layout.keyed)
    anchor = std::ranges::find_if(uses, [](Use use) { return use.dimension->facet != Facet::presence; });
  if (anchor != uses.end()) layout.anchor = layout.axes[anchor - uses.begin()];
  if (layout.keyed) layout.anchor->anchored.push_back(&layout);
}

bool has_origin(const Use& use) { return use.origin != 0; }

bool is_placing(Role role) { return role != Role::key && role != Role::ticked; }

bool serves(const Layout& layout, std::span<const Use> uses) {
  if (uses.size() != layout.axes.size()) return false;
  for (std::size_t i = 0; i < uses.size(); ++i) {
    const Axis& axis = *layout.axes[i];
    if (uses[i].role != layout.roles[i] || uses[i].origin != axis.origin || *uses[i].dimension != axis.dimension)
      return false;
  }
  return true;
}

constexpr Positions all_at(float position) {
  Positions positions;
  positions.rounded.fill(position);
  positions.exact.fill(position);
  return positions;
}

}  // namespace

constinit const Positions Positions::kNowhere = all_at(kUnusedSlot), Positions::kZero = all_at(0),
                          Positions::kBeyondAll = all_at(kInfinity);

void CardinalityEstimator::observe(Key key) {
  ++observed_;
  const std::uint64_t hash = keyed_hash(key + 1);
  std::uint32_t& least = least_[hash % least_.size()];
  least = std::min<std::uint32_t>(least, hash >> 32);
}

double CardinalityEstimator::estimate() const {
  const double slots = least_.size(), sum = std::accumulate(least_.begin(), least_.end(), std::uint64_t{1}) * 0x1p-32;
  return 1 + slots * slots / sum - slots;
}

Catalog::Catalog(Pool& pool) : pool_(pool) {
  for (std::size_t screen_index = kScreenValues - 2; screen_index > 0; screen_index -= 2)
    free_screen_indexes_.push_back(screen_index);
}

Layout& Catalog::layout(std::span<const Use> uses) {
  if (!latest_ || !serves(*latest_, uses)) latest_ = &find_or_add_layout(uses);
  return *latest_;
}

bool Catalog::has_room_for(std::span<const Use> uses) {
  if (layouts_with_origins_ < kMaxLayoutsWithOrigins || std::ranges::none_of(uses, has_origin)) return true;
  write_signature(uses);
  return by_signature_.find(signature_.view()) != by_signature_.end();
}

void Catalog::write_signature(std::span<const Use> uses) {
  signature_.clear();
  for (const auto [dimension, role, origin] : uses) {
    signature_.append_fixed(origin);
    signature_.append_fixed(std::array<std::uint8_t, 4>{static_cast<std::uint8_t>(role),
                                                        static_cast<std::uint8_t>(dimension->facet), dimension->length,
                                                        static_cast<std::uint8_t>(dimension->attribute.size())});
    signature_.append(dimension->attribute);
  }
}

Layout& Catalog::find_or_add_layout(std::span<const Use> uses) {
  write_signature(uses);
  const auto found = by_signature_.find(signature_.view());
  return found != by_signature_.end() ? *found->second : add_layout(uses);
}

Layout& Catalog::add_layout(std::span<const Use> uses) {
  if (free_ids_.empty()) {
    free_ids_.push_back(layouts_.size());
    layouts_.emplace_back();
    screen_indexes_.emplace_back();
  }
  layouts_[free_ids_.back()] = std::make_unique<Layout>();
  Layout& layout = *layouts_[free_ids_.back()];
  layout.id = free_ids_.back();
  free_ids_.pop_back();
  layout.signature = signature_.view();
  by_signature_.emplace(layout.signature, &layout);

  for (const Use& use : uses) {
    layout.axes.push_back(&acquire(use));
    layout.roles.push_back(use.role);
  }
  layouts_with_origins_ += std::ranges::any_of(uses, has_origin);
  layout.first_columns.resize(uses.size());
  assign_columns(layout, screen_indexes_[layout.id], uses);
  assign_anchor(layout, uses);
  return layout;
}

void Catalog::forget(Layout& layout) {
  layouts_with_origins_ -= std::ranges::any_of(layout.axes, [](const Axis* axis) { return axis->origin != 0; });
  if (layout.keyed) std::erase(layout.anchor->anchored, &layout);
  for (std::size_t i = 0; i < layout.axes.size(); ++i) release(*layout.axes[i], layout.roles[i]);
  latest_ = nullptr;
  by_signature_.erase(layout.signature);
  layouts_[free_ids_.emplace_back(layout.id)].reset();
}

Attribute* Catalog::attribute(Bytes name) const {
  const auto found = attributes_.find(name);
  return found == attributes_.end() || is_expression(name) ? nullptr : found->second.get();
}

std::span<const std::unique_ptr<Axis>> Catalog::axes_of(Bytes name) const {
  if (const auto found = attributes_.find(name); found != attributes_.end()) return found->second->axes;
  return {};
}

Axis* Catalog::find(const Dimension& dimension, double origin) const {
  for (const auto& axis : axes_of(dimension.attribute))
    if (axis->dimension.facet == dimension.facet && axis->dimension.length == dimension.length &&
        axis->origin == origin)
      return axis.get();
  return nullptr;
}

// Subtracting is exact within a factor of two, and further off it still keeps numbers outside the band.
double Catalog::origin_for(const Dimension& dimension, Interval band) const {
  constexpr double kNarrow = 0x1p-18, kNear = 0x1p-6;
  constexpr std::size_t kMaxOrigins = 4;
  const double width = band.high - band.low, size = std::abs(band.low);
  if (dimension.facet != Facet::number || !(width > 0 && width < kNarrow * size)) return 0;
  std::size_t origins = 0;
  for (const auto& axis : axes_of(dimension.attribute)) {
    if (std::abs(band.low - axis->origin) < kNear * size) return axis->origin;
    origins += axis->origin != 0;
  }
  return origins < kMaxOrigins ? band.low : 0;
}

Axis& Catalog::acquire(const Use& use) {
  Axis* axis = find(*use.dimension, use.origin);
  if (!axis) {
    auto& attribute = attributes_[use.dimension->attribute];
    if (!attribute) {
      attribute = std::make_unique<Attribute>();
      attribute->serial = ++version_;
      if (is_expression(use.dimension->attribute)) expressions_.push_back(attribute.get());
    }
    axis = attribute->axes.emplace_back(std::make_unique<Axis>(*use.dimension, use.origin, pool_)).get();
    if (free_axis_ids_.empty()) {
      free_axis_ids_.push_back(axes_.size());
      axes_.emplace_back();
      absent_.emplace_back();
    }
    axis->id = free_axis_ids_.back();
    free_axis_ids_.pop_back();
    axes_[axis->id] = axis;
    absent_[axis->id] = axis->absent();
    ++version_;
    if (!free_screen_indexes_.empty() && use.dimension->facet != Facet::presence) {
      axis->screen_index = free_screen_indexes_.back();
      free_screen_indexes_.pop_back();
    }
  }
  ++axis->layouts;
  axis->placing_layouts += is_placing(use.role);
  if (use.role == Role::ticked) {
    if (!axis->ballot) {
      axis->ballot = std::make_unique<Ballot>();
      axis->ballot->id = axis->id;
      balloted_.push_back(axis);
    }
    ++axis->ballot->layouts;
  }
  return *axis;
}

void Catalog::release(Axis& axis, Role role) {
  axis.placing_layouts -= is_placing(role);
  if (role == Role::ticked && --axis.ballot->layouts == 0) {
    axis.ballot.reset();
    std::erase(balloted_, &axis);
  }
  if (--axis.layouts > 0) return;
  axes_[free_axis_ids_.emplace_back(axis.id)] = nullptr;
  ++version_;
  if (axis.screen_index) free_screen_indexes_.push_back(axis.screen_index);
  const auto attribute = attributes_.find(axis.dimension.attribute);
  std::erase_if(attribute->second->axes, [gone = &axis](const auto& sibling) { return sibling.get() == gone; });
  if (!attribute->second->axes.empty()) return;
  std::erase(expressions_, attribute->second.get());
  attributes_.erase(attribute);
}

}  // namespace weir::match
