#pragma once

#include <algorithm>
#include <vector>

#include "matching/filter/expression.h"
#include "matching/filter/term.h"
#include "weir/event.h"

namespace weir {

/// Gives the first attribute in the node that value, and each of the others `others`.
inline void set_operands(Event& event, ExpressionNode node, Value first, Value others) {
  if (node.has_name() && !event.view().find(node.name())) event.set(node.name(), first);
  if (node.has_name() || node.is_constant()) return;
  set_operands(event, node.left(), first, others);
  if (node.opcode() != Opcode::negate)
    set_operands(event, node.right(), node.left().is_constant() ? first : others, others);
}

/// Events made from a term's own bounds and keys, which are the ones likeliest to be judged wrongly.
inline std::vector<Event> events_near(const Term& term) {
  std::vector<Event> events(5);
  const std::string* previous = nullptr;
  for (const Constraint& constraint : term.constraints) {
    const std::string& name = constraint.dimension.attribute;
    if (previous && *previous == name) continue;
    previous = &name;
    const bool is_number = constraint.dimension.facet == Facet::number;
    const Key key = constraint.is_set() ? constraint.keys.back() : number_key(constraint.interval.low);
    const Value first = is_number ? Value(number_of(key)) : Value(text_of(key).value_or("abcdefgh"));
    events[0].set(name, first);
    events[1].set(name, constraint.is_set() ? first : Value(constraint.interval.high));
    events[2].set(name, is_number ? Value(INT64_MAX) : Value(true));
    if (name.size() % 2) events[3].set(name, first);
  }
  // The events above hold an expression's name itself, which must count for nothing.
  for (const auto& [dimension, keys, interval] : term.constraints) {
    if (!is_expression(dimension.attribute)) continue;
    const ExpressionNode root = ExpressionNode::root_of(dimension.attribute);
    const Value bound = keys.empty() ? interval.low : number_of(keys.back());
    set_operands(events[0], root, bound, std::int64_t{0});
    set_operands(events[1], root, keys.empty() ? interval.high : bound, 1.0);
    set_operands(events[2], root, INT64_MIN, std::int64_t{-1});
  }
  return events;
}

}  // namespace weir
