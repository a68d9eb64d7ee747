#include "matching/filter/loosening.h"

#include <algorithm>
#include <array>
#include <boost/container/static_vector.hpp>
#include <cmath>

#include "matching/filter/expression.h"

namespace weir {
namespace {

using Node = ExpressionNode;

// Within these limits, nothing that is computed here overflows, and all that underflow can lose is kUnderflow, even
// after a division by kLeastDivisor.
constexpr double kLeastFactor = 1e-30, kMostFactor = 1e30, kMostBound = 1e100;
constexpr double kLeastDivisor = 1e-100, kUnderflow = 1e-150;

/// Every shared expression is computed for every event, so none may be long.
constexpr std::size_t kMostSharedNodes = 24;

bool is_round_factor(double number) {
  constexpr double kRound[] = {0.0001, 0.001, 0.01, 0.5, 2, 3, 4, 10, 100, 1e3, 1e4, 1e6, 1e9};
  return std::ranges::count(kRound, number) > 0;
}

bool is_common_operand(Opcode opcode, Node constant) {
  const double number = constant.number();
  if (opcode == Opcode::multiply || opcode == Opcode::divide) return number == 1 || is_round_factor(number);
  if (opcode != Opcode::modulo) return number == 1;
  const bool is_whole = constant.opcode() == Opcode::integer && number > 0 && number <= 1024;
  return is_round_factor(number) || (is_whole && (number <= 16 || std::has_single_bit(static_cast<unsigned>(number))));
}

/// Whether every constant in the node passes `test`, which is also given the operator above the constant.
template <class Test>
bool all_constants(Node node, Opcode above, Test test) {
  if (node.is_constant()) return test(above, node);
  if (node.has_name()) return true;
  return all_constants(node.left(), node.opcode(), test) &&
         (node.opcode() == Opcode::negate || all_constants(node.right(), node.opcode(), test));
}

bool is_short(Node node) {
  return kExpressionMark.size() + node.bytes().size() <= kMaxAttributeNameBytes && node.size() <= kMostSharedNodes;
}

/// A constant is kept only where it cannot be moved into the bounds, or only at a price: under a product or a quotient
/// of two variables, and as the divisor of what may be an integer.
bool is_shared(Node node) {
  const Opcode opcode = node.opcode();
  if (node.is_constant() || !is_short(node)) return false;
  if (all_constants(node, opcode, [](Opcode, Node) { return false; })) return true;
  if (opcode < Opcode::multiply || opcode > Opcode::modulo) return false;
  const bool is_linear = opcode == Opcode::multiply ? node.left().is_constant() || node.right().is_constant()
                                                    : opcode == Opcode::divide && node.right().opcode() == Opcode::real;
  return !is_linear && all_constants(node, opcode, is_common_operand);
}

/// A multiple of an attribute or of a shared expression, or a constant if `node` is empty.
struct Summand {
  Bytes node;
  double factor = 0;
  double weight = 0;  ///< The factor as it would be if nothing had cancelled. Rounding is in proportion to this.
};

/// An expression as a sum, in exact arithmetic.
struct Sum {
  boost::container::static_vector<Summand, 8> variables;
  Summand constant;
  double truncation = 0;       ///< The most that divisions of integers may drop.
  bool is_real = false;        ///< It is surely a double.
  bool keeps_integers = true;  ///< It is exact if the variables are integers.

  bool scale(double factor) {
    for (Summand& variable : variables) {
      variable = {variable.node, variable.factor * factor, variable.weight * std::abs(factor)};
      if (!(variable.weight >= kLeastFactor && variable.weight <= kMostFactor)) return false;
    }
    constant = {{}, constant.factor * factor, constant.weight * std::abs(factor)};
    truncation *= std::abs(factor);
    return true;
  }

  bool add(const Sum& other) {
    for (const Summand& added : other.variables) {
      auto same = std::ranges::find(variables, added.node, &Summand::node);
      if (same == variables.end() && variables.size() == variables.capacity()) return false;
      if (same == variables.end()) same = variables.insert(same, {added.node});
      *same = {added.node, same->factor + added.factor, same->weight + added.weight};
    }
    constant = {{}, constant.factor + other.constant.factor, constant.weight + other.constant.weight};
    truncation += other.truncation;
    is_real |= other.is_real;
    keeps_integers &= other.keeps_integers;
    return true;
  }
};

std::optional<Sum> sum_of(Node node);

std::optional<Sum> sum_of_two(Node left, double sign, Node right) {
  std::optional<Sum> sum = sum_of(left), other = sum ? sum_of(right) : std::nullopt;
  return other && other->scale(sign) && sum->add(*other) ? sum : std::nullopt;
}

std::optional<Sum> scaled_sum(Node scaled, Opcode opcode, Node constant) {
  std::optional<Sum> sum = constant.is_constant() ? sum_of(scaled) : std::nullopt;
  if (!sum || !sum->scale(opcode == Opcode::divide ? 1 / constant.number() : constant.number())) return std::nullopt;
  sum->is_real |= constant.opcode() == Opcode::real;
  sum->keeps_integers = false;
  if (opcode == Opcode::divide && !sum->is_real) sum->truncation += 1;
  return sum;
}

std::optional<Sum> sum_of(Node node) {
  const Opcode opcode = node.opcode();
  if (node.is_constant()) {
    if (std::abs(node.number()) > kMostFactor) return std::nullopt;
    const bool is_real = opcode == Opcode::real;
    return Sum{
        .constant = {{}, node.number(), std::abs(node.number())}, .is_real = is_real, .keeps_integers = !is_real};
  }
  if (opcode == Opcode::attribute || is_shared(node)) return Sum{.variables = {{node.bytes(), 1, 1}}};
  if (opcode == Opcode::negate) {
    std::optional<Sum> sum = sum_of(node.left());
    return sum && sum->scale(-1) ? sum : std::nullopt;
  }
  if (opcode == Opcode::add || opcode == Opcode::subtract)
    return sum_of_two(node.left(), opcode == Opcode::add ? 1 : -1, node.right());
  if (opcode == Opcode::multiply && node.left().is_constant()) return scaled_sum(node.right(), opcode, node.left());
  if (opcode == Opcode::multiply || opcode == Opcode::divide) return scaled_sum(node.left(), opcode, node.right());
  return std::nullopt;
}

/// Adds the bases of a sum of squares to `bases`, and says whether the node is one.
bool find_squares(Node node, std::vector<Node>& bases) {
  if (node.opcode() == Opcode::add) return find_squares(node.left(), bases) && find_squares(node.right(), bases);
  if (node.opcode() != Opcode::multiply || node.left().bytes() != node.right().bytes()) return false;
  bases.push_back(node.left());
  return true;
}

/// A variable, or one that is multiplied once by a constant.
std::optional<Sum> multiple_of(Node node) {
  const auto is_variable = [](Node part) { return part.opcode() == Opcode::attribute || is_shared(part); };
  const bool is_multiple = node.opcode() == Opcode::multiply && (is_variable(node.left()) || is_variable(node.right()));
  return is_variable(node) || is_multiple ? sum_of(node) : std::nullopt;
}

/// How large variables may be before their rounding blurs a difference of about `offset`. It is one of few values, so
/// that many filters have the same exception.
double limit_beside(double offset) {
  constexpr int kHeadroomBits = 30, kBitsBetweenLimits = 2, kMostBits = 56;
  const int bits = std::ilogb(std::clamp(offset, kLeastFactor, kMostFactor)) + kHeadroomBits;
  return std::ldexp(1, std::min(bits & -kBitsBetweenLimits, kMostBits));
}

Constraint constraint_on(Bytes node, Interval interval) {
  const bool is_attribute = Node(node).opcode() == Opcode::attribute;
  return {{is_attribute ? std::string(Node(node).name()) : expression_of(node), Facet::number}, {}, interval};
}

class Loosener {
 public:
  /// Each node may round twice when it is evaluated, and twice more when its Sum is worked out.
  explicit Loosener(Node root) : rounding_((root.size() + 4) * 0x1p-51) {}

  Loosening take() { return std::move(loosening_); }

  void bound(const std::optional<Sum>& sum, Interval interval) {
    if (!sum || sum->variables.empty()) return;
    const Summand &first = sum->variables.front(), &last = sum->variables.back();
    if (sum->variables.size() == 1) {
      solve(first, sum->constant, sum->truncation, interval);
      return;
    }
    const auto size_of = [](double end) { return std::isinf(end) ? 0 : std::abs(end); };
    const double offset = sum->constant.weight + sum->truncation + size_of(interval.low) + size_of(interval.high);
    if (sum->variables.size() == 2 && offset > 0 && first.factor == -last.factor)
      return bound_difference(*sum, offset, interval);
    const auto has_same_sign = [&](const Summand& each) { return each.factor * first.factor > 0; };
    if (offset > 0 && std::ranges::all_of(sum->variables, has_same_sign)) return bound_mean(*sum, interval);

    // Only a sum's sign survives a division by a variable. `price > mid * 1.01 + 0.5` implies `price > mid * 1.01`.
    const double doubt = sum->truncation + rounding_ * offset;
    const Interval sign{interval.low - doubt >= sum->constant.factor ? 0 : -Interval::kInfinity,
                        interval.high + doubt <= sum->constant.factor ? 0 : Interval::kInfinity};
    if (sign == Interval{} || sum->variables.size() > 3) return;
    // The variable that has a factor of its own is the reference, as `mid` is there.
    if (sum->variables.size() == 3)
      bound_score(*sum, sign);
    else if (last.weight == 1 && first.weight != 1)
      bound_ratio(last, first, sign);
    else
      bound_ratio(first, last, sign);
  }

  /// Takes the constants out of `size * 50 * price` or `250 * gain / cost`.
  void bound_product(Node root, Interval interval) {
    constexpr double kUnderflowOfAFactor = 1e-14;  // The least double times the greatest.
    const bool divides = root.opcode() == Opcode::divide;
    if (!divides && root.opcode() != Opcode::multiply) return;
    const std::optional<Sum> left = multiple_of(root.left()), right = multiple_of(root.right());
    if (!left || !right) return;
    const Summand &x = left->variables[0], &y = right->variables[0];
    const std::string node = Node::of(divides ? Opcode::ratio : Opcode::product, x.node, y.node);
    const double factor = divides ? x.factor / y.factor : x.factor * y.factor;
    const double error = !divides ? kUnderflowOfAFactor : left->is_real || right->is_real ? 0 : 1;
    if (solve({node, factor, std::abs(factor)}, {}, error, interval) && divides) except_unless_positive(y);
  }

 private:
  void except_unless_positive(const Summand& divisor) {
    loosening_.exceptions.push_back(constraint_on(divisor.node, {.high = kLeastDivisor}));
  }

  /// Bounds x, given that `x.factor * x + constant` came out within `error` of the interval, apart from rounding.
  bool solve(const Summand& x, const Summand& constant, double error, Interval interval) {
    const double relative = rounding_ * x.weight / std::abs(x.factor);
    if (!(relative < 1e-6) || (Node(x.node).opcode() != Opcode::attribute && !is_short(Node(x.node)))) return false;
    const auto end_for = [&](double end, double outward) {
      if (std::isinf(end)) return outward * Interval::kInfinity;
      const double exact = (end - constant.factor) / x.factor;
      const double slack =
          (rounding_ * (constant.weight + std::abs(end) + error) + error + kUnderflow) / std::abs(x.factor);
      return exact + outward * (slack + 4 * relative * (std::abs(exact) + slack));
    };
    if (x.factor < 0) std::swap(interval.low, interval.high);
    loosening_.bounds.push_back(constraint_on(x.node, {end_for(interval.low, -1), end_for(interval.high, 1)}));
    return true;
  }

  /// The interval's ends are zero or infinite, so dividing by a positive reference leaves them as they are.
  void bound_ratio(const Summand& x, const Summand& reference, Interval interval) {
    const std::string ratio = Node::of(Opcode::ratio, x.node, reference.node);
    if (solve({ratio, x.factor, x.weight}, reference, 0, interval)) except_unless_positive(reference);
  }

  /// Rounding grows with the variables while their difference does not, so very large ones are an exception.
  void bound_difference(const Sum& sum, double offset, Interval interval) {
    const auto [x, y] = std::ranges::minmax(sum.variables, {}, &Summand::node);
    const double limit = limit_beside(offset / x.weight);
    const double error = sum.truncation + 2 * rounding_ * (x.weight + y.weight) * limit;
    const std::string difference = Node::of(Opcode::subtract, x.node, y.node);
    if (!solve({difference, x.factor, x.weight}, sum.constant, error, interval)) return;
    const Opcode opcode = sum.keeps_integers ? Opcode::real_magnitude : Opcode::magnitude;
    loosening_.exceptions.push_back(constraint_on(Node::of(opcode, x.node, y.node), {.low = limit}));
  }

  /// `0.3 * a + 0.7 * b` lies between what it would be if all its variables were the least, and all the greatest. Even
  /// with its rounding it grows with each of them, so there is no exception.
  void bound_mean(Sum sum, Interval interval) {
    std::ranges::sort(sum.variables, {}, &Summand::node);
    for (const Opcode opcode : {Opcode::greatest, Opcode::least}) {
      std::string node;
      Summand all;
      for (const Summand& each : sum.variables) {
        if (!(rounding_ * each.weight < 1e-6 * std::abs(each.factor))) return;
        node = node.empty() ? std::string(each.node) : Node::of(opcode, node, each.node);
        all = {node, all.factor + each.factor, all.weight + each.weight};
      }
      const bool is_above = (opcode == Opcode::greatest) == (all.factor > 0);
      const Interval side = is_above ? Interval{.low = interval.low} : Interval{.high = interval.high};
      if (side != Interval{}) solve(all, sum.constant, sum.truncation, side);
    }
  }

  /// `price > mean + 2.5 * deviation` bounds a difference of two ratios, and has the exceptions of both kinds.
  void bound_score(const Sum& sum, Interval interval) {
    for (const auto [first, second, third] : {std::array{0, 1, 2}, {0, 2, 1}, {1, 2, 0}}) {
      const Summand &x = sum.variables[first], &y = sum.variables[second], &unit = sum.variables[third];
      if (std::abs(x.factor) != std::abs(y.factor)) continue;
      const double limit = limit_beside(unit.weight / x.weight);
      const std::string score =
          Node::of(x.factor == y.factor ? Opcode::add : Opcode::subtract, Node::of(Opcode::ratio, x.node, unit.node),
                   Node::of(Opcode::ratio, y.node, unit.node));
      if (!solve({score, x.factor, x.weight}, unit, 2 * rounding_ * (x.weight + y.weight) * limit, interval)) return;
      except_unless_positive(unit);
      const std::string size = Node::of(Opcode::ratio, Node::of(Opcode::magnitude, x.node, y.node), unit.node);
      return loosening_.exceptions.push_back(constraint_on(size, {.low = limit}));
    }
  }

  const double rounding_;  ///< The most by which rounding can move a result, as a share of its summands' weights.
  Loosening loosening_;
};

}  // namespace

bool is_shared_expression(Bytes expression) { return is_shared(Node::root_of(expression)); }

bool is_exception(Bytes attribute, Interval interval) {
  if (interval == Interval{.high = kLeastDivisor}) return true;
  if (int exponent = 0;
      !is_expression(attribute) || interval.high != Interval::kInfinity || std::frexp(interval.low, &exponent) != 0.5)
    return false;
  const Node root = Node::root_of(attribute);
  return (root.opcode() == Opcode::ratio ? root.left() : root).opcode() >= Opcode::magnitude;
}

Loosening loosen(Bytes expression, Interval interval) {
  const Node root = Node::root_of(expression);
  interval.low = interval.low < -kMostBound ? -Interval::kInfinity : std::min(interval.low, kMostBound);
  interval.high = interval.high > kMostBound ? Interval::kInfinity : std::max(interval.high, -kMostBound);
  Loosener loosener(root);
  if (root.opcode() == Opcode::order || root.opcode() == Opcode::equality) {
    // Two attributes might be strings. Otherwise the result has the sign of the exact difference.
    const Interval difference{interval.low >= 0 ? 0 : -Interval::kInfinity,
                              interval.high <= 0 ? 0 : Interval::kInfinity};
    const bool has_sign = root.opcode() == Opcode::order || interval.high <= 0;
    if (has_sign && !(root.left().has_name() && root.right().has_name()))
      loosener.bound(sum_of_two(root.left(), -1, root.right()), difference);
  } else if (std::vector<Node> bases; interval.high < kMostBound && find_squares(root, bases)) {
    const double reach = std::sqrt(std::max(interval.high, 0.0)) * (1 + 1e-9) + kUnderflow;
    for (const Node base : bases) loosener.bound(sum_of(base), {-reach, reach});
  } else if (const std::optional<Sum> sum = sum_of(root)) {
    loosener.bound(sum, interval);
  } else {
    loosener.bound_product(root, interval);
  }
  return loosener.take();
}

}  // namespace weir
