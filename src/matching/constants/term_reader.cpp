#include "matching/constants/term_reader.h"

#include <cmath>

namespace weir::match::constants {
namespace {

/// Beyond this many values, those that are known are forgotten.
constexpr std::size_t kMostValuesKept = 1 << 16;
constexpr Work kWorkOfAFactor = 3;

/// NaN if it has none. For Role::truncates it is one if a fraction may have been dropped, and otherwise zero.
double evaluate(const Term::Factor& factor, EventView event) {
  const std::optional<Value> value = evaluate_expression(factor.attribute, event);
  if (factor.role == Role::truncates) return !value || !std::holds_alternative<double>(*value);
  return value ? Literal::of(*value).nearest : NAN;
}

Inexact<double> of_attribute(double value) { return {value, std::isnan(value) ? 0 : kRelativeError * std::abs(value)}; }

}  // namespace

void TermReader::begin(const Group& group, std::size_t terms) {
  group_ = &group;
  ++groups_;
  known_.resize(terms);
  columns_.clear();
}

void TermReader::choose(std::span<const std::uint16_t> events) {
  events_ = events;
  ++choices_;
  values_.clear();
}

const double* const* TermReader::columns_of(const Term& term) {
  Known& known = known_[term.id];
  if (std::exchange(known.group, groups_) != groups_) {
    known.first_column = columns_.size();
    for (const Term::Product& product : term.products)
      for (const Term::Factor& factor : product.factors)
        columns_.push_back(is_expression(factor.attribute) ? nullptr : group_->numbers(factor.attribute));
  }
  return &columns_[known.first_column];
}

TermColumns TermReader::read(const Shape& shape) {
  if (values_.size() > kMostValuesKept) choose(events_);
  for (const Term* term : shape.terms) {
    Known& known = known_[term->id];
    if (std::exchange(known.choice, choices_) == choices_) continue;
    known.first_value = values_.size();
    const double* const* columns = columns_of(*term);
    for (const std::size_t event : events_)
      values_.push_back(term->is_attribute ? of_attribute(columns[0][event]) : compute(*term, columns, event));
  }
  TermColumns columns;
  const Term* const* term = shape.terms.data();
  shape.layout.for_each_test([&](Layout::Test test) {
    for (std::size_t at = test.first; at < test.bound(); ++at)
      columns[at] = &values_[known_[(*term++)->id].first_value];
  });
  return columns;
}

Inexact<double> TermReader::value_of(const Term& term, std::size_t event) {
  return compute(term, columns_of(term), event);
}

Inexact<double> TermReader::compute(const Term& term, const double* const* columns, std::size_t event) {
  Inexact<double> sum{};
  bool is_too_large = false;
  for (const Term::Product& product : term.products) {
    double value = product.sign;
    bool is_fraction = false;
    for (const Term::Factor& factor : product.factors) {
      const double* const column = *columns++;
      const double number = column ? column[event] : evaluate(factor, group_->events[event]);
      work_ += kWorkOfAFactor * (column ? 1 : factor.attribute.size());
      if (std::isnan(number) || (factor.role == Role::divides && number == 0)) return {NAN, 0};
      const double multiplier = factor.role == Role::divides ? 1 / number : number;
      is_too_large |= std::abs(multiplier) > kLargestFactor;
      is_fraction |= factor.role == Role::truncates;
      value *= multiplier;
    }
    sum.value += is_fraction ? 0 : value;
    sum.error += (kErrorOfBareMonomials + is_fraction * (1 + kRelativeError)) * std::abs(value);
  }
  if (is_too_large) return {INFINITY, INFINITY};
  return {sum.value, sum.error + kRelativeError * std::abs(sum.value)};
}

}  // namespace weir::match::constants
