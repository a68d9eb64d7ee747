#include "matching/filter/loosening.h"

#include <algorithm>
#include <array>
#include <boost/container/small_vector.hpp>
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

bool is_short(Node::Extent extent) {
  return kExpressionMark.size() + extent.bytes <= kMaxAttributeNameBytes && extent.nodes <= kMostSharedNodes;
}

/// A constant is kept only where it cannot be moved into the bounds, or only at a price: under a product or a quotient
/// of two variables, and as the divisor of what may be an integer.
bool is_shared(Node node) {
  const Opcode opcode = node.opcode();
  if (node.is_constant() || node.bytes().size() > kMaxAttributeNameBytes) return false;
  const Node::Extent extent = node.extent();
  if (!is_short(extent) || extent.constants == 0) return is_short(extent);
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
  boost::container::static_vector<Summand, 3> variables;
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

// These are given an empty sum. They return false if the node is not one.
bool find_sum(Node node, Sum& sum);

bool find_sum_of_two(Node left, double sign, Node right, Sum& sum) {
  Sum other;
  return find_sum(left, sum) && find_sum(right, other) && other.scale(sign) && sum.add(other);
}

bool find_scaled_sum(Node scaled, Opcode opcode, Node constant, Sum& sum) {
  if (!constant.is_constant() || !find_sum(scaled, sum) ||
      !sum.scale(opcode == Opcode::divide ? 1 / constant.number() : constant.number()))
    return false;
  sum.is_real |= constant.opcode() == Opcode::real;
  sum.keeps_integers = false;
  if (opcode == Opcode::divide && !sum.is_real) sum.truncation += 1;
  return true;
}

bool find_sum(Node node, Sum& sum) {
  const Opcode opcode = node.opcode();
  if (node.is_constant()) {
    sum.constant = {{}, node.number(), std::abs(node.number())};
    sum.is_real = opcode == Opcode::real;
    sum.keeps_integers = !sum.is_real;
    return sum.constant.weight <= kMostFactor;
  }
  if (opcode == Opcode::attribute || is_shared(node)) {
    sum.variables.push_back({node.bytes(), 1, 1});
    return true;
  }
  if (opcode < Opcode::negate || opcode > Opcode::divide) return false;
  const Node left = node.left();
  if (opcode == Opcode::negate) return find_sum(left, sum) && sum.scale(-1);
  const Node right(node.bytes().substr(1 + left.bytes().size()));
  if (opcode <= Opcode::subtract) return find_sum_of_two(left, opcode == Opcode::add ? 1 : -1, right, sum);
  if (opcode == Opcode::multiply && left.is_constant()) return find_scaled_sum(right, opcode, left, sum);
  return find_scaled_sum(left, opcode, right, sum);
}

/// Something that is squared, and how far from zero it can be.
struct Base {
  Node node;
  double reach;
};

/// The other operand and the constant, if the node multiplies by a positive one.
std::optional<std::pair<Node, double>> as_multiple(Node node) {
  if (node.opcode() != Opcode::multiply) return std::nullopt;
  for (const auto& [constant, other] : {std::pair(node.left(), node.right()), {node.right(), node.left()}})
    if (constant.is_constant() && constant.number() >= kLeastFactor && constant.number() <= kMostFactor)
      return std::pair(other, constant.number());
  return std::nullopt;
}

/// Says whether the node is a sum of squares with positive weights. If it came out as at most `most`, so did each.
bool find_squares(Node node, double most, std::vector<Base>& bases) {
  most = most * (1 + 1e-9) + kUnderflow;
  const Opcode opcode = node.opcode();
  if (most > kMostBound || (opcode != Opcode::add && opcode != Opcode::multiply && opcode != Opcode::divide))
    return false;
  const Node left = node.left(), right = node.right();
  if (opcode == Opcode::add) return find_squares(left, most, bases) && find_squares(right, most, bases);
  if (opcode == Opcode::divide)
    return right.is_constant() && right.number() >= kLeastFactor &&
           find_squares(left, (most + (right.opcode() == Opcode::integer)) * right.number(), bases);
  if (const auto multiple = as_multiple(node)) return find_squares(multiple->first, most / multiple->second, bases);
  for (const auto& [base, other] : {std::pair(left, right), {right, left}}) {
    const auto [same, weight] =
        base.bytes() == other.bytes() ? std::pair(other, 1.0) : as_multiple(other).value_or(std::pair(other, 1.0));
    if (same.bytes() != base.bytes()) continue;
    bases.push_back({base, std::sqrt(most / weight)});
    return true;
  }
  return false;
}

/// As find_sum(), for a variable, or one that is multiplied once by a constant.
bool find_multiple(Node node, Sum& sum) {
  const auto is_variable = [](Node part) { return part.opcode() == Opcode::attribute || is_shared(part); };
  const bool is_multiple = node.opcode() == Opcode::multiply && (is_variable(node.left()) || is_variable(node.right()));
  return (is_variable(node) || is_multiple) && find_sum(node, sum);
}

/// How much rounding may blur the interval before many more events lie in it. `offset` is the size of its constants.
double tolerable_error(Interval interval, double offset) {
  constexpr double kShareOfABand = 0x1p-5, kShareOfAThreshold = 0x1p-10, kLeastShare = 0x1p-16;
  const double width = interval.high - interval.low;
  return std::isinf(width) ? kShareOfAThreshold * offset : std::max(kShareOfABand * width, kLeastShare * offset);
}

/// Rounds down to one of few values, so that many filters have the same exception.
double shared_limit(double limit) {
  constexpr int kBitsBetweenLimits = 2;
  return std::ldexp(1, std::ilogb(std::clamp(limit, 0x1p-80, 0x1p56)) & -kBitsBetweenLimits);
}

SmallBytes name_of(Bytes node) {
  return Node(node).opcode() == Opcode::attribute ? SmallBytes::join(Node(node).name()) : expression_of(node);
}

class Loosener {
 public:
  void add(Node root, Interval interval) {
    // Each node may round twice when it is evaluated, and twice more when its Sum is worked out.
    rounding_ = (root.extent().nodes + 4) * 0x1p-51;
    interval.low = interval.low < -kMostBound ? -Interval::kInfinity : std::min(interval.low, kMostBound);
    interval.high = interval.high > kMostBound ? Interval::kInfinity : std::max(interval.high, -kMostBound);
    if (root.opcode() == Opcode::order || root.opcode() == Opcode::equality) {
      // Two attributes might be strings. Otherwise the result has the sign of the exact difference.
      const Interval difference{interval.low >= 0 ? 0 : -Interval::kInfinity,
                                interval.high <= 0 ? 0 : Interval::kInfinity};
      const bool has_sign = root.opcode() == Opcode::order || interval.high <= 0;
      const Node left = root.left(), right = root.right();
      if (Sum sum; has_sign && !(left.has_name() && right.has_name()) && find_sum_of_two(left, -1, right, sum))
        bound(sum, difference);
    } else if (std::vector<Base> bases; find_squares(root, std::max(interval.high, 0.0), bases)) {
      for (const auto& [base, reach] : bases)
        if (Sum sum; find_sum(base, sum)) bound(sum, {-reach, reach});
    } else if (Sum sum; find_sum(root, sum)) {
      bound(sum, interval);
    } else {
      bound_product(root, interval);
    }
  }

  LooseBounds take() {
    LooseBounds bounds;
    for (const bool has_exception : {false, true})
      for (const Draft& draft : drafts_)
        if (has_exception == (draft.proviso.kind != Proviso::Kind::none)) bounds.push_back(draft.finish());
    return bounds;
  }

 private:
  /// What a bound needs of an event.
  struct Proviso {
    enum class Kind : std::uint8_t {
      none,
      positive,  ///< The node is a divisor.
      small,     ///< The bound's error grows with the node.
    };
    Kind kind = Kind::none;
    SmallBytes node;
    double growth = 0;  ///< The error if the node is one.
    double offset = 0;  ///< The size of the test's constants.
  };

  /// A bound that does not yet allow for its proviso's error.
  struct Draft {
    SmallBytes node;
    Interval interval;
    Proviso proviso;

    LooseBound finish() const {
      using enum Proviso::Kind;
      if (proviso.kind == none) return {name_of(node), interval};
      if (proviso.kind == positive) return {name_of(node), interval, name_of(proviso.node), {.high = kLeastDivisor}};
      const double limit = shared_limit(tolerable_error(interval, proviso.offset) / proviso.growth);
      const double error = limit * proviso.growth;
      return {name_of(node), {interval.low - error, interval.high + error}, name_of(proviso.node), {.low = limit}};
    }
  };

  void bound(const Sum& sum, Interval interval) {
    if (sum.variables.empty()) return;
    const Summand &first = sum.variables.front(), &last = sum.variables.back();
    if (sum.variables.size() == 1) {
      solve(first, sum.constant, sum.truncation, interval, {});
      return;
    }
    const auto size_of = [](double end) { return std::isinf(end) ? 0 : std::abs(end); };
    const double offset = sum.constant.weight + sum.truncation + size_of(interval.low) + size_of(interval.high);
    if (sum.variables.size() == 2 && offset > 0 && first.factor == -last.factor)
      return bound_difference(sum, offset, interval);
    // Only a sum's sign survives a division by a variable.
    if (offset > 0 || interval == Interval{}) return;
    // The variable that has a factor of its own is the reference, as `mid` is there.
    if (sum.variables.size() == 3)
      bound_score(sum, interval);
    else if (last.weight == 1 && first.weight != 1)
      bound_ratio(last, first, interval);
    else
      bound_ratio(first, last, interval);
  }

  /// Takes the constants out of `size * 50 * price` or `250 * gain / cost`.
  void bound_product(Node root, Interval interval) {
    constexpr double kUnderflowOfAFactor = 1e-14;  // The least double times the greatest.
    const bool divides = root.opcode() == Opcode::divide;
    if (!divides && root.opcode() != Opcode::multiply) return;
    Sum left, right;
    if (!find_multiple(root.left(), left) || !find_multiple(root.right(), right)) return;
    const Summand &x = left.variables[0], &y = right.variables[0];
    const SmallBytes node = Node::of(divides ? Opcode::ratio : Opcode::product, x.node, y.node);
    const double factor = divides ? x.factor / y.factor : x.factor * y.factor;
    const double error = !divides ? kUnderflowOfAFactor : left.is_real || right.is_real ? 0 : 1;
    solve({node, factor, std::abs(factor)}, {}, error, interval, divides ? if_positive(y) : Proviso{});
  }

  static Proviso if_positive(const Summand& divisor) {
    return {Proviso::Kind::positive, SmallBytes::join(divisor.node)};
  }

  /// Bounds x, given that `x.factor * x + constant` came out within `error` of the interval, apart from rounding and
  /// from the proviso's error.
  void solve(const Summand& x, const Summand& constant, double error, Interval interval, Proviso proviso) {
    const double relative = rounding_ * x.weight / std::abs(x.factor);
    if (!(relative < 1e-6) || (Node(x.node).opcode() != Opcode::attribute && !is_short(Node(x.node).extent()))) return;
    const auto end_for = [&](double end, double outward) {
      if (std::isinf(end)) return outward * Interval::kInfinity;
      const double exact = (end - constant.factor) / x.factor;
      const double slack =
          (rounding_ * (constant.weight + std::abs(end) + error) + error + kUnderflow) / std::abs(x.factor);
      return exact + outward * (slack + 4 * relative * (std::abs(exact) + slack));
    };
    if (x.factor < 0) std::swap(interval.low, interval.high);
    interval = {end_for(interval.low, -1), end_for(interval.high, 1)};
    const double growth = 1.001 * std::exchange(proviso.growth, 0) / std::abs(x.factor);
    const double offset = std::exchange(proviso.offset, 0) / x.weight;
    auto draft = std::ranges::find_if(drafts_, [&](const Draft& other) {
      return Bytes(other.node) == x.node && other.proviso.kind == proviso.kind &&
             Bytes(other.proviso.node) == proviso.node;
    });
    if (draft == drafts_.end()) draft = drafts_.insert(draft, {SmallBytes::join(x.node), {}, std::move(proviso)});
    draft->interval = {std::max(draft->interval.low, interval.low), std::min(draft->interval.high, interval.high)};
    draft->proviso.growth = std::max(draft->proviso.growth, growth);
    draft->proviso.offset = std::max(draft->proviso.offset, offset);
  }

  /// The interval's ends are zero or infinite, so dividing by a positive reference leaves them as they are.
  void bound_ratio(const Summand& x, const Summand& reference, Interval interval) {
    const SmallBytes ratio = Node::of(Opcode::ratio, x.node, reference.node);
    solve({ratio, x.factor, x.weight}, reference, 0, interval, if_positive(reference));
  }

  /// Rounding grows with the variables while their difference does not, so very large ones are an exception.
  void bound_difference(const Sum& sum, double offset, Interval interval) {
    const auto [x, y] = std::ranges::minmax(sum.variables, {}, &Summand::node);
    const SmallBytes difference = Node::of(Opcode::subtract, x.node, y.node);
    const Opcode opcode = sum.keeps_integers ? Opcode::real_magnitude : Opcode::magnitude;
    solve({difference, x.factor, x.weight}, sum.constant, sum.truncation, interval,
          {Proviso::Kind::small, Node::of(opcode, x.node, y.node), 2 * rounding_ * (x.weight + y.weight), offset});
  }

  /// `price > mean + 2.5 * deviation` bounds a difference of two ratios, unless the deviation is negative or tiny.
  void bound_score(const Sum& sum, Interval interval) {
    for (const auto [first, second, third] : {std::array{0, 1, 2}, {0, 2, 1}, {1, 2, 0}}) {
      const auto [x, y] = std::minmax(sum.variables[first], sum.variables[second],
                                      [](const Summand& a, const Summand& b) { return a.node < b.node; });
      const Summand& unit = sum.variables[third];
      if (std::abs(x.factor) != std::abs(y.factor)) continue;
      const SmallBytes score =
          Node::of(x.factor == y.factor ? Opcode::add : Opcode::subtract, Node::of(Opcode::ratio, x.node, unit.node),
                   Node::of(Opcode::ratio, y.node, unit.node));
      const SmallBytes divisor = Node::of(Opcode::greatest, unit.node, Node::of_constant(kLeastDivisor));
      SmallBytes size = Node::of(Opcode::ratio, Node::of(Opcode::magnitude, x.node, y.node), divisor);
      if (is_short(Node(size).extent()))
        solve({score, x.factor, std::max(x.weight, y.weight)}, unit, 0, interval,
              {Proviso::Kind::small, std::move(size), 2 * rounding_ * (x.weight + y.weight), unit.weight});
      return;
    }
  }

  /// The most by which rounding can move the result of the test being added, as a share of its summands' weights.
  double rounding_ = 0;
  boost::container::small_vector<Draft, 4> drafts_;
};

}  // namespace

bool is_shared_expression(Bytes expression) { return is_shared(Node::root_of(expression)); }

Interval reach_of(const Step& test) {
  Interval reach;
  if (test.negated) return reach;
  if (test.op == Op::range) {
    const Range range = Range::read(test);
    if (range.low_end != Range::End::none) reach.low = range.low.nearest;
    if (range.high_end != Range::End::none) reach.high = range.high.nearest;
  } else if (const Members members(test); test.op == Op::member) {
    reach = {members[0].nearest, members[members.size() - 1].nearest};
  }
  return reach;
}

bool is_exception(Bytes attribute, Interval interval) {
  if (interval == Interval{.high = kLeastDivisor}) return true;
  if (int exponent = 0;
      !is_expression(attribute) || interval.high != Interval::kInfinity || std::frexp(interval.low, &exponent) != 0.5)
    return false;
  const Node root = Node::root_of(attribute);
  return (root.opcode() == Opcode::ratio ? root.left() : root).opcode() >= Opcode::magnitude;
}

LooseBounds loosen(std::span<const RangeTest> tests) {
  Loosener loosener;
  for (const auto& [expression, interval] : tests) loosener.add(Node::root_of(expression), interval);
  return loosener.take();
}

}  // namespace weir
