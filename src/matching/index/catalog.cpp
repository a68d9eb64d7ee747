#include "matching/index/catalog.h"

#include <algorithm>

#include "matching/filter/expression.h"

namespace weir::match {
namespace {

bool has_opcode_of_loosening(ExpressionNode node) {
  if (node.has_name() || node.is_constant()) return false;
  return node.opcode() >= Opcode::ratio || node.left().opcode() >= Opcode::ratio;
}

}  // namespace

// The names in an expression are kept too, so that their values are gathered.
Attribute& Catalog::acquire(Bytes name) {
  Attribute& attribute = attributes_.acquire(name);
  if (attribute.uses > 1 || !is_expression(name)) return attribute;
  attribute.is_expression = true;
  attribute.is_from_loosening = has_opcode_of_loosening(ExpressionNode::root_of(name));
  expressions_.insert(attribute.id);
  for_each_name_in(ExpressionNode::root_of(name), [&](Bytes each) {
    if (!is_expression(each)) acquire(each);
  });
  return attribute;
}

void Catalog::forget(Attribute& attribute) {
  const std::unique_ptr<Attribute> gone = attributes_.release(attribute);
  if (!gone->is_expression) return;
  popular_ -= gone->is_popular;
  expressions_.erase(gone->id);
  for_each_name_in(ExpressionNode::root_of(gone->name), [&](Bytes each) {
    if (!is_expression(each)) release(*attributes_.find(each));
  });
}

Axis& Catalog::acquire(const Encoding& encoding) {
  name_.clear();
  name_.append_fixed(encoding.feature.bits());
  if (encoding.scale.is_fitted()) name_.append_fixed(encoding.scale);
  for (const Key key : encoding.listed) name_.append_fixed(key);
  Axis& axis = axes_.acquire(name_.view(), encoding);
  if (axis.uses == 1) ++attributes_[axis.feature.attribute].uses;
  return axis;
}

void Catalog::forget(Axis& axis) { release(attributes_[axes_.release(axis)->feature.attribute]); }

Table& Catalog::acquire(Cuts cuts, Conditions term, std::uint32_t generation) {
  std::ranges::sort(cuts, {}, [](const Cut& cut) {
    return std::tuple(cut.feature.facet == Facet::infix, cut.kind, cut.feature.bits());
  });
  name_.clear();
  if (!cuts.empty()) name_.append_fixed(generation);
  for (const Cut& cut : cuts) {
    name_.append_fixed(cut.find_in(term)->axis->id);
    name_.append_fixed(cut.level);
    name_.append_fixed(cut.kind);
  }
  Table& table = tables_.acquire(name_.view(), pool_);
  if (table.uses > 1) return table;
  table.cuts = cuts;
  for (const Cut& cut : cuts) {
    ++table.axes.emplace_back(cut.find_in(term)->axis)->uses;
    table.geometry.sides += cut.sides();
    if (cut.kind == Cut::Kind::band) table.geometry.first_threshold += 2;
  }
  if (!cuts.empty() && cuts.back().feature.facet == Facet::infix) table.infixes = std::make_unique<Sieve>();
  table.has_only_sets = has_only_sets(cuts);
  for (const bool is_set : {false, true})
    for (const Condition* each : term)
      if (each->feature.is_set == is_set && each->feature.facet != Facet::infix)
        ++table.screens.emplace_back(Screen{each->axis, each->interval, is_set ? Test::of_mask(0) : each->test})
              .axis->uses;
  if (cuts.empty())
    uncut_ = &table;
  else
    attributes_[cuts.front().feature.attribute].tables.push_back(&table);
  return table;
}

void Catalog::forget(Table& table) {
  const std::unique_ptr<Table> gone = tables_.release(table);
  if (gone->cuts.empty())
    uncut_ = nullptr;
  else
    std::erase(attributes_[gone->cuts.front().feature.attribute].tables, gone.get());
  for (Axis* axis : gone->axes) release(*axis);
  for (const Column& column : gone->columns)
    if (column.axis) release(*column.axis);
  for (const Screen& screen : gone->screens) release(*screen.axis);
}

void Catalog::widen_screens(Table& table, Conditions term) {
  const auto still_serves = [&](Screen& screen) {
    const auto found = std::ranges::find(term, screen.axis, &Condition::axis);
    if (found == term.end()) return false;
    const Condition& added = **found;
    const Test before = screen.test, test = added.test;
    if (added.feature.is_set) {
      screen.test = Test::of_mask(before.mask() | (test.is_mask ? test.mask() : 1 << (test.a >> 4)));
    } else {
      screen.interval = {std::min(screen.interval.low, added.interval.low),
                         std::max(screen.interval.high, added.interval.high)};
      screen.test = Test::of_range(std::min(before.a, test.a), std::max(before.a + before.b, test.a + test.b));
    }
    // Bytes are too rough to judge a threshold by. Shares change with each sample, so it is judged again now and then.
    constexpr std::size_t kTermsBetweenJudging = 64;
    if (screen.test != before || table.terms_seen % kTermsBetweenJudging == 0)
      screen.is_worth_testing = (screen.interval.low == Interval().low) != (screen.interval.high == Interval().high) ||
                                screen.axis->share_passing(screen.test) < 0.7F;
    return added.feature.is_set ? screen.test.mask() < UINT16_MAX - 1 : screen.interval != Interval();
  };
  for (auto screen = table.screens.begin(); screen != table.screens.end();) {
    if (still_serves(*screen)) {
      ++screen;
      continue;
    }
    release(*screen->axis);
    screen = table.screens.erase(screen);
  }
}

std::size_t Catalog::acquire_column(Table& table, Axis& axis, std::uint8_t level) {
  std::vector<Column>& columns = table.columns;
  auto found = columns.begin() + table.column_of(axis, level);
  if (found == columns.begin()) {
    found = std::ranges::find(columns.begin() + 1, columns.end(), nullptr, &Column::axis);
    if (found == columns.end() && columns.size() == sizeof(Signature)) return 0;
    if (found == columns.end()) found = columns.emplace(found);
    *found = {&axis, level};
    ++axis.uses;
  }
  ++found->uses;
  return found - columns.begin();
}

void Catalog::free_column(Table& table, std::size_t column) {
  release(*std::exchange(table.columns[column].axis, nullptr));
  while (table.columns.size() > 1 && !table.columns.back().axis) table.columns.pop_back();
}

}  // namespace weir::match
