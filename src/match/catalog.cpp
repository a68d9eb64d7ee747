#include "match/catalog.h"

#include <algorithm>
#include <numeric>

namespace weir::match {
namespace {

void assign_columns(Layout& layout, std::span<const Use> uses) {
  Geometry& geometry = layout.geometry;
  for (const Role role : {Role::band, Role::floor, Role::ceiling, Role::required}) {
    for (std::size_t i = 0; i < uses.size(); ++i) {
      if (uses[i].role != role) continue;
      const double* position = layout.axes[i]->position.data();
      layout.first_columns[i] = geometry.columns;
      if (role != Role::ceiling) layout.positions[geometry.columns++] = position;
      if (role == Role::ceiling || role == Role::band) layout.positions[geometry.columns++] = position + 1;
      geometry.bands += role == Role::band;
      geometry.thresholds += role == Role::floor || role == Role::ceiling;
    }
  }
}

void assign_anchor(Layout& layout, std::span<const Use> uses) {
  auto anchor = std::ranges::find(uses, Role::key, &Use::role);
  layout.keyed = anchor != uses.end();
  if (!layout.keyed)
    anchor = std::ranges::find_if(uses, [](Use use) { return use.dimension->facet != Facet::presence; });
  if (anchor != uses.end()) layout.anchor = layout.axes[anchor - uses.begin()];
}

}  // namespace

void Variety::observe(Key key) {
  const std::uint64_t hash = scramble(key + 1);
  std::uint32_t& least = least_[hash % least_.size()];
  least = std::min<std::uint32_t>(least, hash >> 32);
}

double Variety::estimate() const {
  const double slots = least_.size(), sum = std::accumulate(least_.begin(), least_.end(), std::uint64_t{1}) * 0x1p-32;
  return 1 + slots * slots / sum - slots;
}

Layout& Catalog::layout(std::span<const Use> uses) {
  signature_.clear();
  for (const auto [dimension, role] : uses) {
    signature_.append_fixed(std::array<std::uint8_t, 4>{static_cast<std::uint8_t>(role),
                                                        static_cast<std::uint8_t>(dimension->facet), dimension->length,
                                                        static_cast<std::uint8_t>(dimension->attribute.size())});
    signature_.append(dimension->attribute);
  }
  const auto found = by_signature_.find(signature_.view());
  return found != by_signature_.end() ? *found->second : add_layout(uses);
}

Layout& Catalog::add_layout(std::span<const Use> uses) {
  if (free_ids_.empty()) free_ids_.push_back(layouts_.size()), layouts_.emplace_back();
  Layout& layout = *(layouts_[free_ids_.back()] = std::make_unique<Layout>());
  layout.id = free_ids_.back();
  free_ids_.pop_back();
  layout.signature = signature_.view();
  by_signature_.emplace(layout.signature, &layout);

  for (const Use& use : uses) layout.axes.push_back(&acquire(*use.dimension));
  layout.first_columns.resize(uses.size());
  assign_columns(layout, uses);
  assign_anchor(layout, uses);
  return layout;
}

void Catalog::forget(Layout& layout) {
  for (Axis* axis : layout.axes) release(*axis);
  by_signature_.erase(layout.signature);
  layouts_[free_ids_.emplace_back(layout.id)].reset();
}

std::span<const std::unique_ptr<Axis>> Catalog::axes_of(Bytes attribute) const {
  const auto found = axes_.find(attribute);
  if (found == axes_.end()) return {};
  return found->second;
}

Axis* Catalog::find(const Dimension& dimension) const {
  for (const auto& axis : axes_of(dimension.attribute))
    if (axis->dimension.facet == dimension.facet && axis->dimension.length == dimension.length) return axis.get();
  return nullptr;
}

Axis& Catalog::acquire(const Dimension& dimension) {
  Axis* axis = find(dimension);
  if (!axis) {
    axis = axes_[dimension.attribute].emplace_back(std::make_unique<Axis>(dimension, pool_)).get();
    axis->clear_position();
    ++version_;
  }
  ++axis->layouts;
  return *axis;
}

void Catalog::release(Axis& axis) {
  if (--axis.layouts > 0) return;
  const auto siblings = axes_.find(axis.dimension.attribute);
  std::erase_if(siblings->second, [gone = &axis](const auto& sibling) { return sibling.get() == gone; });
  if (siblings->second.empty()) axes_.erase(siblings);
  ++version_;
}

}  // namespace weir::match
