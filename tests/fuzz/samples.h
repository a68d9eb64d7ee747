#pragma once

#include <algorithm>
#include <vector>

#include "matching/filter/term.h"
#include "weir/event.h"

namespace weir {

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
  return events;
}

}  // namespace weir
