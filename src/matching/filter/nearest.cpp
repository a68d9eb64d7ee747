#include "matching/filter/nearest.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "matching/filter/constraint_view.h"

namespace weir {
namespace {

double gap_to(const Constraint& range, const std::optional<Value>& value) {
  const auto key = value ? key_of(*value, range.dimension.facet, range.dimension.length) : std::nullopt;
  if (!key) return 1;
  const double number = number_of(*key), edge = number < range.interval.low ? range.interval.low : range.interval.high;
  const double gap = std::abs(number - edge) / (std::abs(number) + std::abs(edge));
  return std::isnan(gap) ? 1 : gap;
}

}  // namespace

bool Nearest::consider(const Term& term) {
  Distance distance;
  for (const Constraint& constraint : term.constraints) {
    const std::optional<Value> value = ConstraintView::of(constraint).value_in(event_);
    if (ConstraintView::of(constraint).holds(value)) continue;
    ++(constraint.is_set() ? distance.sets : distance.ranges);
    if (!constraint.is_set()) distance.gap += gap_to(constraint, value);
  }
  if (term_ && distance >= distance_) return false;
  term_ = term;
  distance_ = distance;
  return true;
}

Term Nearest::unmet() const {
  Term unmet = term_.value_or(Term{});
  std::erase_if(unmet.constraints,
                [&](const Constraint& constraint) { return ConstraintView::of(constraint).holds_in(event_); });
  return unmet;
}

std::vector<std::string> Nearest::wrong_types() const {
  constexpr std::array kNames{"a string", "a number", "a number", "a boolean"};
  std::vector<std::string> sentences;
  for (const Constraint& constraint : unmet().constraints) {
    const Dimension& tested = constraint.dimension;
    const std::optional<Value> value = event_.find(tested.attribute);
    if (!value || can_have_value(type_of(*value), tested.facet)) continue;
    const Type wanted = tested.facet == Facet::number    ? Type::real
                        : tested.facet == Facet::boolean ? Type::boolean
                                                         : Type::string;
    sentences.push_back("the event's " + tested.attribute + " is " + kNames[static_cast<int>(type_of(*value))] +
                        ", but the filter compares it with " + kNames[static_cast<int>(wanted)]);
  }
  return sentences;
}

}  // namespace weir
