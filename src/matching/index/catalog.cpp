#include "matching/index/catalog.h"

#include <algorithm>

namespace weir::match {
namespace {

void name_table(Buffer& name, const Recipe& recipe) {
  name.append_fixed<std::uint8_t>(recipe.keys.size());
  for (const Feature feature : recipe.keys) name.append_fixed(feature.bits());
  name.append_fixed<AttributeId>(recipe.needs.value_or(0));
}

void name_encoding(Buffer& name, const Field& field) {
  name.append_fixed(field.feature.bits());
  name.append_fixed(field.scale.origin);
  name.append_fixed(field.scale.slope);
  name.append_fixed<std::uint8_t>(field.scale.ramps.size());
  for (const Scale::Ramp& ramp : field.scale.ramps) name.append_fixed(ramp);
  name.append_fixed<std::uint8_t>(field.listed.size());
  for (const Key key : field.listed) name.append_fixed(key);
}

}  // namespace

Layout& Catalog::acquire(const Recipe& recipe) {
  // Bands come first, then thresholds, and then masks.
  boost::container::static_vector<const Field*, kMaxColumns> fields;
  for (const Field& field : recipe.fields) fields.push_back(&field);
  std::ranges::sort(fields, {}, [](const Field* field) {
    return std::tuple(field->feature.is_set, !(field->has_low && field->has_high), field->feature);
  });
  name_.clear();
  name_table(name_, recipe);
  for (const Field* field : fields) {
    name_encoding(name_, *field);
    name_.append_fixed<std::uint8_t>(2 * field->has_low + field->has_high);
  }
  Layout& layout = layouts_.acquire(name_.view());
  if (layout.uses > 1) return layout;

  layout.signature = keyed_hash(name_.view());
  layout.table = &acquire_table(recipe);
  layout.table->layouts.push_back(&layout);
  for (const Field* field : fields) add_columns(layout, *field);
  Geometry& geometry = layout.geometry;
  // A search tells used slots from unused ones by their words, so there must be at least one column.
  if (geometry.columns == 0) geometry.bounds = geometry.columns = 1;
  geometry.clear_extremes();
  for (std::size_t c = 0; c < geometry.columns; ++c) layout.box[c] = geometry.unused(c);
  return layout;
}

void Catalog::add_columns(Layout& layout, const Field& field) {
  Geometry& geometry = layout.geometry;
  const Axis& axis = acquire_axis(field);
  layout.places.push_back({field.feature, &axis, geometry.columns, field.has_low, field.has_high});
  if (field.feature.is_set) {
    if (geometry.columns < kBoxColumns) layout.box_masks[geometry.columns] = kEveryBin;
    layout.columns[geometry.columns++] = 2 * axis.id;
    return;
  }
  if (field.has_low) layout.columns[geometry.columns++] = 2 * axis.id;
  if (field.has_high) layout.columns[geometry.columns++] = 2 * axis.id + 1;
  geometry.bounds = geometry.columns;
  geometry.bands += field.has_low && field.has_high;
}

// The names in an indexed expression are kept too, so that their values are gathered.
void Catalog::retain_indexed(AttributeId attribute) {
  retain(attribute);
  if (attributes_[attribute].is_expression && ++indexed_expressions_[attribute] == 1)
    for_each_name_in(ExpressionNode::root_of(attributes_[attribute].name), [&](Bytes name) { acquire(name); });
}

void Catalog::release_indexed(AttributeId attribute) {
  if (attributes_[attribute].is_expression && --indexed_expressions_[attribute] == 0) {
    indexed_expressions_.erase(attribute);
    for_each_name_in(ExpressionNode::root_of(attributes_[attribute].name),
                     [&](Bytes name) { release(attributes_.find(name)->id); });
  }
  release(attribute);
}

void Catalog::release(Layout& layout) {
  const std::unique_ptr<Layout> gone = layouts_.release(layout);
  if (!gone) return;
  for (const Layout::Place& place : gone->places) release_axis(place.axis->id);
  std::erase(gone->table->layouts, gone.get());
  release_table(*gone->table);
}

Axis& Catalog::acquire_axis(const Field& field) {
  name_.clear();
  name_encoding(name_, field);
  Axis& axis = axes_.acquire(name_.view());
  if (axis.uses > 1) return axis;
  axis.feature = field.feature;
  axis.scale = field.scale;
  if (field.feature.is_set) axis.bins = std::make_unique<Bins>(field.listed);
  retain_indexed(field.feature.attribute);
  attributes_[field.feature.attribute].axes.push_back(&axis);
  return axis;
}

void Catalog::release_axis(AxisId id) {
  const std::unique_ptr<Axis> gone = axes_.release(axes_[id]);
  if (!gone) return;
  std::erase(attributes_[gone->feature.attribute].axes, gone.get());
  release_indexed(gone->feature.attribute);
}

Table& Catalog::acquire_table(const Recipe& recipe) {
  name_.clear();
  name_table(name_, recipe);
  Table& table = tables_.acquire(name_.view(), pool_);
  if (table.uses > 1) return table;
  table.keys = recipe.keys;
  table.needs = recipe.keys.empty() ? recipe.needs : recipe.keys.front().attribute;
  for (const Feature feature : table.keys) retain_indexed(feature.attribute);
  if (table.needs) {
    retain_indexed(*table.needs);
    attributes_[*table.needs].tables.push_back(&table);
  } else {
    everywhere_ = &table;
  }
  return table;
}

void Catalog::release_table(Table& table) {
  const std::unique_ptr<Table> gone = tables_.release(table);
  if (!gone) return;
  for (const Feature feature : gone->keys) release_indexed(feature.attribute);
  if (gone->needs) {
    std::erase(attributes_[*gone->needs].tables, gone.get());
    release_indexed(*gone->needs);
  } else {
    everywhere_ = nullptr;
  }
}

}  // namespace weir::match
