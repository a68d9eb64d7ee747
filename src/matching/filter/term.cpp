#include "matching/filter/term.h"

#include <algorithm>

#include "matching/filter/arrays.h"
#include "matching/filter/constraint_view.h"
#include "matching/filter/expression.h"

namespace weir {

ConstraintView ConstraintView::of(const Constraint& constraint) {
  const auto& [dimension, keys, interval] = constraint;
  return {dimension.attribute, dimension.facet, dimension.length,
          Bytes(reinterpret_cast<const char*>(keys.data()), keys.size() * sizeof(Key)), interval};
}

bool ConstraintView::admits(Key key) const {
  if (keys.empty()) return interval.contains(number_of(key));
  const char* first = keys.data();
  for (std::size_t count = keys.size() / sizeof(Key); count > 1; count -= count / 2)
    if (const char* middle = first + count / 2 * sizeof(Key); load<Key>(middle) <= key) first = middle;
  return load<Key>(first) == key;
}

bool ConstraintView::holds(const std::optional<Value>& value) const {
  if (!value) return facet == Facet::presence && admits(0);
  if (facet != Facet::infix) {
    const std::optional<Key> key = key_of(*value, facet, length);
    return key && admits(*key);
  }
  const auto* text = std::get_if<Bytes>(&*value);
  for (std::size_t at = 0; text && at + length <= text->size(); ++at)
    if (admits(text_key(text->substr(at, length)))) return true;
  return false;
}

std::optional<Value> ConstraintView::value_in(const EventView& event) const {
  if (is_expression(attribute)) [[unlikely]]
    return evaluate_expression(attribute, event);
  for (auto at = event.begin_values(); at != event.end(); ++at)
    if (at.name() == attribute && can_have_value(at.type(), facet)) return (*at).value;
  return std::nullopt;
}

bool ConstraintView::holds_in(const EventView& event) const {
  return test_unfolded(event, [this](const EventView& plain) { return holds(value_in(plain)); });
}

/// Most sets have a few keys in no order, and sorting those without branches avoids a misprediction for each.
Key* sort_keys(Key* first, Key* end) {
  constexpr std::ptrdiff_t kFew = 12;
  if (end - first > kFew) {
    std::sort(first, end);
    return std::unique(first, end);
  }
  for (Key* next = first; next < end; ++next) {
    Key carried = *next;
    for (Key* at = first; at < next; ++at) carried = std::max(std::exchange(*at, Key{std::min(*at, carried)}), carried);
    *next = carried;
  }
  return std::unique(first, end);
}

Term& Term::set(Constraint constraint) {
  Keys& keys = constraint.keys;
  keys.resize(sort_keys(keys.data(), keys.data() + keys.size()) - keys.data());
  const auto place = std::ranges::lower_bound(constraints, constraint.dimension, {}, &Constraint::dimension);
  if (place != constraints.end() && place->dimension == constraint.dimension)
    *place = std::move(constraint);
  else
    constraints.insert(place, std::move(constraint));
  return *this;
}

const Constraint* Term::find(const Dimension& dimension) const {
  const auto place = std::ranges::lower_bound(constraints, dimension, {}, &Constraint::dimension);
  return place != constraints.end() && place->dimension == dimension ? &*place : nullptr;
}

bool Term::accepts(EventView event) const {
  return std::ranges::all_of(
      constraints, [&](const Constraint& constraint) { return ConstraintView::of(constraint).holds_in(event); });
}

}  // namespace weir
