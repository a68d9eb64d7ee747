#include <algorithm>
#include <span>

#include "matching/filter/constraint_view.h"
#include "matching/filter/term.h"
#include "matching/filter/untyped.h"

namespace weir {
namespace {

std::span<const Constraint> on_attribute(const Term& term, const Constraint& like) {
  const auto before = [](const Constraint& a, const Constraint& b) {
    return a.dimension.attribute < b.dimension.attribute;
  };
  const auto [first, last] = std::equal_range(term.constraints.begin(), term.constraints.end(), like, before);
  return {first, last};
}

bool is_presence(const Constraint& constraint) { return constraint.dimension.facet == Facet::presence; }
bool allows_absence(const Constraint& constraint) {
  return is_presence(constraint) && ConstraintView::of(constraint).admits(0);
}

/// The facet that stands for the type which a constraint needs.
Facet type_needed(const Constraint& constraint) {
  return constraint.dimension.facet >= Facet::prefix ? Facet::text : constraint.dimension.facet;
}

bool all_admitted(const Keys& keys, const Constraint& by, bool expected) {
  const ConstraintView view = ConstraintView::of(by);
  return std::all_of(keys.begin(), keys.end(), [&](Key key) { return view.admits(key) == expected; });
}

/// Tests each string of a set against another facet of the attribute. This is possible only if the keys hold the
/// strings themselves and not their hashes.
bool all_hold(const Constraint& strings, const Constraint& test, bool expected) {
  const ConstraintView view = ConstraintView::of(test);
  return strings.dimension.facet == Facet::text && std::ranges::all_of(strings.keys, [&](const Key& key) {
           const std::optional<Bytes> text = text_of(key);
           return text && text_key(*text) == key && view.holds(Value(*text)) == expected;
         });
}

/// Whether the keys of `strings` are all unhashed, and none of them reads as a number or boolean that passes `test`.
bool no_reading_holds(const Constraint& strings, const Constraint& test) {
  return strings.dimension.facet == Facet::text && std::ranges::all_of(strings.keys, [&](const Key& key) {
           const std::optional<Bytes> text = text_of(key);
           return text && !ConstraintView::of(test).holds(read_untyped(*text));
         });
}

// Both constraints are on one attribute.
bool implies(const Constraint& narrow, const Constraint& wide) {
  if (narrow.dimension == wide.dimension)
    return narrow.is_set() ? all_admitted(narrow.keys, wide, true)
                           : !wide.is_set() && wide.interval.contains(narrow.interval);
  if (is_presence(wide)) return ConstraintView::of(wide).admits(1);
  return all_hold(narrow, wide, true);
}

bool excludes(const Constraint& a, const Constraint& b) {
  if (a.dimension == b.dimension) {
    if (a.dimension.facet == Facet::infix) return false;
    if (b.is_set() && b.keys.size() < a.keys.size()) return all_admitted(b.keys, a, false);
    if (a.is_set()) return all_admitted(a.keys, b, false);
    if (b.is_set()) return all_admitted(b.keys, a, false);
    return a.interval.high < b.interval.low || b.interval.high < a.interval.low;
  }
  if (is_presence(a) || is_presence(b)) return !ConstraintView::of(is_presence(a) ? a : b).admits(1);
  if (type_needed(a) == type_needed(b)) return all_hold(a, b, false) || all_hold(b, a, false);
  // Untyped text can be a string and also a number, or a string and also a boolean.
  if (type_needed(a) == Facet::text) return no_reading_holds(a, b);
  return type_needed(b) != Facet::text || no_reading_holds(b, a);
}

/// At most how many keys excludes() looks up, where reading one as a string counts as several.
std::size_t steps_to_compare(const Constraint& a, const Constraint& b) {
  constexpr std::size_t kStepsToReadAString = 4;
  if (a.dimension == b.dimension)
    return a.is_set() && b.is_set() ? std::min(a.keys.size(), b.keys.size()) : a.keys.size() + b.keys.size();
  if (is_presence(a) || is_presence(b)) return 1;
  const auto strings = [](const Constraint& set) { return set.dimension.facet == Facet::text ? set.keys.size() : 0; };
  return 1 + kStepsToReadAString * (strings(a) + strings(b));
}

Interval span_of(const Constraint& constraint) {
  if (!constraint.is_set()) return constraint.interval;
  const auto [least, most] = std::ranges::minmax(constraint.keys, {}, number_of);
  return {number_of(least), number_of(most)};
}

}  // namespace

bool covers(const Term& wide, const Term& narrow) {
  return std::ranges::all_of(wide.constraints, [&](const Constraint& needed) {
    return std::ranges::any_of(on_attribute(narrow, needed),
                               [&](const Constraint& given) { return implies(given, needed); });
  });
}

bool overlaps(const Term& a, const Term& b) {
  for (const Constraint& of_a : a.constraints)
    for (const Constraint& of_b : on_attribute(b, of_a))
      if (excludes(of_a, of_b)) return false;
  return true;
}

bool may_overlap_any(std::span<const Term> regions, const Term& term) {
  constexpr std::size_t kLeastSteps = 512, kStepsForAKey = 8;
  std::size_t steps = kLeastSteps;
  for (const Constraint& constraint : term.constraints) steps += kStepsForAKey * constraint.keys.size();
  const auto spend = [&](std::size_t needed) {
    if (needed > steps) return false;
    steps -= needed;
    return true;
  };
  const auto is_apart = [&](const Term& region) {
    for (const Constraint& of_region : region.constraints) {
      if (!spend(1)) return false;
      for (const Constraint& of_term : on_attribute(term, of_region))
        if (spend(steps_to_compare(of_region, of_term)) && excludes(of_region, of_term)) return true;
    }
    return false;
  };
  return !std::ranges::all_of(regions, is_apart);
}

Term hull(const Term& a, const Term& b) {
  Term both;
  for (const Constraint& of_a : a.constraints) {
    const Constraint* of_b = b.find(of_a.dimension);
    if (!of_b || allows_absence(of_a) != allows_absence(*of_b)) continue;
    Constraint& joint = both.constraints.emplace_back(Constraint{of_a.dimension});
    if (of_a.is_set() && of_b->is_set()) {
      std::ranges::set_union(of_a.keys, of_b->keys, std::back_inserter(joint.keys));
    } else {
      const Interval first = span_of(of_a), second = span_of(*of_b);
      joint.interval = {std::min(first.low, second.low), std::max(first.high, second.high)};
    }
  }
  return both;
}

}  // namespace weir
