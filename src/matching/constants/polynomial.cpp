#include "matching/constants/polynomial.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "matching/filter/filter.h"
#include "matching/filter/loosening.h"

// Why this loses no match. Each operation of a selector multiplies its exact result by a number within 2^-53 of one,
// and a division of integers adds a fraction. So what the selector computes is exactly the polynomial that is worked
// out here, but with each of the products that went into a monomial changed by a few such numbers. Overflow has no
// result, and so passes no test. Underflow adds less than 2^-1074, which the limits on factors and weights keep below
// kUnderflowOfDoubles.

namespace weir::match::constants {
namespace {

constexpr double kLeastWeight = 0x1p-100, kMostWeight = 0x1p100, kUnderflowOfDoubles = 0x1p-400;
constexpr std::size_t kMaxFactorsOfAFilter = UINT8_MAX;
/// No selector has more, but a peer may send anything.
constexpr std::size_t kMostNodes = 2 * kMaxTestOperators + 3;
/// A longer formula may round more often than kErrorOfBareMonomials allows.
constexpr std::size_t kMostNodesWithBareMonomials = 32;

Polynomial of_constant(double number) { return {{.coefficient = number, .weight = std::abs(number)}}; }

bool has_real_constant(ExpressionNode node) {
  if (node.has_name() || node.is_constant()) return node.opcode() == Opcode::real;
  return has_real_constant(node.left()) || (node.opcode() != Opcode::negate && has_real_constant(node.right()));
}

/// A node that is a double if any of the node's attributes is.
SmallBytes sum_of_names_in(ExpressionNode node) {
  std::vector<Bytes> names;
  for_each_name_in(node, [&](Bytes name) { names.push_back(name); });
  std::ranges::sort(names);
  names.erase(std::unique(names.begin(), names.end()), names.end());
  SmallBytes sum;
  for (const Bytes name : names)
    sum = sum.size() == 0 ? ExpressionNode::of_name(name)
                          : ExpressionNode::of(Opcode::add, sum, ExpressionNode::of_name(name));
  return sum;
}

/// The factors of both, or nothing if they are too many.
std::optional<std::uint32_t> factors_of_product(std::uint32_t left, std::uint32_t right) {
  std::uint32_t product = 0;
  for (std::size_t count = 0; left | right; ++count, left >>= 8) {
    if (count == Monomial::kMaxFactors) return std::nullopt;
    if (left % 256 < right % 256) std::swap(left, right);
    product |= left % 256 << 8 * count;
  }
  return product;
}

}  // namespace

void Multiplier::read(const Step& test, Inequalities& inequalities) {
  Interval reach = reach_of(test);
  const ExpressionNode root = ExpressionNode::root_of(test.attribute);
  const std::size_t nodes = root.extent().nodes;
  if (nodes > kMostNodes) return;
  has_failed_ = false;
  Fraction value;
  if (root.opcode() == Opcode::order || root.opcode() == Opcode::equality) {
    // Two attributes might be strings. Otherwise the result has the sign of their exact difference.
    const ExpressionNode left = root.left(), right = root.right();
    if ((left.has_name() && right.has_name()) || (root.opcode() == Opcode::equality && reach.high > 0)) return;
    reach = {reach.low >= 0 ? 0 : -Interval::kInfinity, reach.high <= 0 ? 0 : Interval::kInfinity};
    value = expand(left, true);
    add(value, -1, expand(right, true));
  } else {
    value = expand(root, true);
  }
  for (const auto& [sign, bound] : {std::pair(1.0, reach.low), {-1.0, reach.high}})
    if (std::abs(bound) <= kMostWeight && !has_failed_)
      if (auto inequality = at_least(value, sign, bound, nodes)) inequalities.push_back(std::move(*inequality));
}

// A denominator may have either sign, so both sides are multiplied by its square.
std::optional<Inequality> Multiplier::at_least(const Fraction& value, double sign, double bound, std::size_t nodes) {
  Polynomial sum = times(value.numerator, value.denominator);
  if (bound != 0)
    for (const Monomial& each : times(of_constant(-bound), times(value.denominator, value.denominator))) add(sum, each);
  // The selector rounds once for each node, and multiplying out rounds once more, and once for each like monomial.
  const double error = (4 * nodes + 4 * sum.size() + 16) * 0x1p-52;
  Inequality inequality{.bound = -kUnderflowOfDoubles};
  for (Monomial each : sum) {
    each.coefficient *= sign;
    each.is_bare &= nodes <= kMostNodesWithBareMonomials;
    if (each.factors == 0)
      inequality.bound -= each.coefficient + error * each.weight;
    else if (error * each.weight <= kRelativeError * std::abs(each.coefficient))
      inequality.monomials.push_back(each);
    else
      return std::nullopt;
  }
  if (has_failed_ || inequality.monomials.empty()) return std::nullopt;
  return inequality;
}

// A part that has no constants stays whole, unless that would hide which formulas are the same.
Multiplier::Fraction Multiplier::expand(ExpressionNode node, bool is_summand) {
  const Opcode opcode = node.opcode();
  if (has_failed_) return {};
  if (node.is_constant()) return {times(of_constant(node.number()), {})};
  if (opcode == Opcode::attribute) return {of_factor(Role::multiplies, node)};
  if (opcode < Opcode::negate || opcode > Opcode::modulo) {
    has_failed_ = true;
    return {};
  }
  if (opcode == Opcode::multiply) {
    const Fraction left = expand(node.left(), false), right = expand(node.right(), false);
    return {times(left.numerator, right.numerator), times(left.denominator, right.denominator)};
  }
  if (!is_summand || opcode >= Opcode::divide) {
    const bool has_modulus = opcode == Opcode::modulo && node.right().opcode() == Opcode::integer;
    if (node.extent().constants == has_modulus) return {of_factor(Role::multiplies, node)};
    has_failed_ |= opcode == Opcode::modulo;
  }
  return opcode >= Opcode::divide ? expand_quotient(node) : expand_sum(node);
}

Multiplier::Fraction Multiplier::expand_sum(ExpressionNode node) {
  const Opcode opcode = node.opcode();
  Fraction sum = opcode == Opcode::negate ? Fraction{of_constant(0)} : expand(node.left(), true);
  add(sum, opcode == Opcode::add ? 1 : -1, expand(opcode == Opcode::negate ? node.left() : node.right(), true));
  return sum;
}

Multiplier::Fraction Multiplier::expand_quotient(ExpressionNode node) {
  const ExpressionNode divisor = node.right();
  Fraction quotient = expand(node.left(), false);
  if (divisor.is_constant()) {
    quotient.numerator = times(quotient.numerator, of_constant(1 / divisor.number()));
  } else if (divisor.extent().constants == 0) {
    quotient.numerator = times(quotient.numerator, of_factor(Role::divides, divisor));
  } else {
    const Fraction below = expand(divisor, false);
    quotient = {times(quotient.numerator, below.denominator), times(quotient.denominator, below.numerator)};
  }
  if (has_failed_ || has_real_constant(node)) return quotient;
  const SmallBytes names = sum_of_names_in(node);
  has_failed_ |= names.size() == 0;
  if (!has_failed_) add(quotient, 1, {of_factor(Role::truncates, ExpressionNode(names))});
  return quotient;
}

Polynomial Multiplier::of_factor(Role role, ExpressionNode node) {
  const bool is_name = node.opcode() == Opcode::attribute && role != Role::truncates;
  std::string encoded(1, static_cast<char>(role));
  encoded.append(is_name ? node.name() : kExpressionMark).append(is_name ? "" : node.bytes());
  const std::size_t index = std::ranges::find(factors_, encoded) - factors_.begin();
  if (index == kMaxFactorsOfAFilter || (is_name && is_expression(node.name()))) {
    has_failed_ = true;
    return {};
  }
  if (index == factors_.size()) factors_.push_back(std::move(encoded));
  return {{std::uint32_t(index + 1), role != Role::truncates, 1, 1}};
}

// Two divisions may drop different fractions, so those never cancel.
void Multiplier::add(Polynomial& sum, Monomial added) {
  has_failed_ |= added.weight != 0 && !(added.weight >= kLeastWeight && added.weight <= kMostWeight);
  for (std::uint32_t rest = added.factors; rest; rest >>= 8)
    if (Role(factor(rest % 256).front()) == Role::truncates) added = {added.factors, false, added.weight, added.weight};
  if (const auto like = std::ranges::find(sum, added.factors, &Monomial::factors); like != sum.end())
    *like = {added.factors, false, like->coefficient + added.coefficient, like->weight + added.weight};
  else if (sum.size() < kMaxMonomials)
    sum.push_back(added);
  else
    has_failed_ = true;
}

void Multiplier::add(Fraction& sum, double sign, const Fraction& added) {
  if (!added.denominator.empty()) sum.numerator = times(sum.numerator, added.denominator);
  for (Monomial each : times(added.numerator, sum.denominator)) {
    each.coefficient *= sign;
    add(sum.numerator, each);
  }
  if (!added.denominator.empty()) sum.denominator = times(sum.denominator, added.denominator);
}

Polynomial Multiplier::times(const Polynomial& left, const Polynomial& right) {
  Polynomial product;
  if (left.empty() || right.empty())
    for (const Monomial& each : left.empty() ? right : left) add(product, each);
  for (const Monomial& one : left)
    for (const Monomial& other : right) {
      const std::optional<std::uint32_t> factors = factors_of_product(one.factors, other.factors);
      has_failed_ |= !factors;
      if (has_failed_) return product;
      add(product,
          {*factors, one.is_bare && other.is_bare, one.coefficient * other.coefficient, one.weight * other.weight});
    }
  return product;
}

}  // namespace weir::match::constants
