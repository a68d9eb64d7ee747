#include "matching/filter/expression.h"

#include <fmt/format.h>

#include <boost/container/small_vector.hpp>
#include <cmath>

#include "base/same_bytes.h"
#include "matching/filter/program.h"

namespace weir {
namespace {

struct Extent {
  std::size_t bytes = 0, nodes = 0;
};

/// Measures the node with which `bytes` begins. It has no bytes if it is malformed.
Extent extent_of(Bytes bytes) {
  Extent extent;
  for (std::size_t awaited = 1; awaited > 0; --awaited, ++extent.nodes) {
    if (extent.bytes + 1 >= bytes.size()) return {};
    const auto opcode = static_cast<Opcode>(bytes[extent.bytes++]);
    if (opcode <= Opcode::has_boolean)
      extent.bytes += 1 + static_cast<std::uint8_t>(bytes[extent.bytes]);
    else if (opcode <= Opcode::real)
      extent.bytes += sizeof(double);
    else if (opcode <= Opcode::real_magnitude)
      awaited += opcode == Opcode::negate ? 1 : 2;
    else
      return {};
  }
  return extent.bytes <= bytes.size() ? extent : Extent{};
}

/// It fits two registers. NaN stands for no value.
struct Number {
  std::uint64_t bits = std::bit_cast<std::uint64_t>(double{NAN});
  bool is_integer = false;

  static Number of(std::int64_t integer) { return {static_cast<std::uint64_t>(integer), true}; }
  static Number of(double real) { return {std::bit_cast<std::uint64_t>(real), false}; }
  std::int64_t integer() const { return static_cast<std::int64_t>(bits); }
  double real() const { return is_integer ? static_cast<double>(integer()) : std::bit_cast<double>(bits); }
  bool is_known() const { return !std::isnan(real()); }
  Value value() const { return is_integer ? Value(integer()) : Value(real()); }
};

Number integer_arithmetic(Opcode opcode, std::int64_t a, std::int64_t b) {
  std::int64_t result = 0;
  bool fails = b == 0;
  if (opcode == Opcode::add)
    fails = __builtin_add_overflow(a, b, &result);
  else if (opcode == Opcode::subtract)
    fails = __builtin_sub_overflow(a, b, &result);
  else if (opcode == Opcode::multiply)
    fails = __builtin_mul_overflow(a, b, &result);
  else if (b == -1)  // The processor traps if the least integer is divided by this.
    fails = opcode == Opcode::divide && __builtin_sub_overflow(0, a, &result);
  else if (b != 0)
    result = opcode == Opcode::divide ? a / b : a % b;
  return fails ? Number{} : Number::of(result);
}

Number arithmetic(Opcode opcode, Number left, Number right) {
  if (left.is_integer && right.is_integer) return integer_arithmetic(opcode, left.integer(), right.integer());
  const double a = left.real(), b = right.real();
  const double result = opcode == Opcode::add        ? a + b
                        : opcode == Opcode::subtract ? a - b
                        : opcode == Opcode::multiply ? a * b
                        : opcode == Opcode::divide   ? a / b
                                                     : std::fmod(a, b);
  return std::isfinite(result) && std::isfinite(b) ? Number::of(result) : Number{};
}

Number comparison_result(Opcode opcode, std::partial_ordering order) {
  if (order == std::partial_ordering::unordered) return {};
  return Number::of(std::int64_t{order == 0 ? 0 : order < 0 && opcode == Opcode::order ? -1 : 1});
}

Number compare_numbers(Opcode opcode, Number left, Number right) {
  const bool may_differ_unseen = left.real() == right.real() && (left.is_integer || right.is_integer);
  return comparison_result(opcode, may_differ_unseen ? Literal::of(left.value()) <=> Literal::of(right.value())
                                                     : left.real() <=> right.real());
}

Number magnitude(Opcode opcode, Number left, Number right) {
  if (!left.is_known() || !right.is_known()) return {};
  const double greater = std::max(std::abs(left.real()), std::abs(right.real()));
  const bool is_exact = opcode == Opcode::real_magnitude && left.is_integer && right.is_integer && greater < 0x1p62;
  return Number::of(is_exact ? 0 : greater);
}

/// Evaluates one expression on one event after another. It visits every name every time, so it can remember where each
/// was by counting them.
class Evaluator {
 public:
  explicit Evaluator(Bytes expression) : root_(expression.data() + kExpressionMark.size()) {}

  Number evaluate(EventView event) {
    if (!places_.empty() && !same_bytes(event.shape(), event_.shape())) places_.clear();
    event_ = event;
    at_ = root_;
    names_seen_ = 0;
    return node();
  }

 private:
  /// Where in the event an attribute's values are, or -1.
  struct Place {
    std::int16_t number = -1, text = -1, boolean = -1;
    bool is_integer = false;
  };

  Place look_up(Bytes name) const {
    Place place;
    bool is_found = false;
    for (auto at = event_.begin_values(); at != event_.end() && (!is_found || at.is_second_value()); ++at) {
      if (!same_bytes(at.name(), name)) continue;
      is_found = true;
      const Type type = at.type();
      (type == Type::string ? place.text : type == Type::boolean ? place.boolean : place.number) = at.index();
      place.is_integer |= type == Type::integer;
    }
    return place;
  }

  Place take_name() {
    const Bytes name(at_ + 1, static_cast<std::uint8_t>(*at_));
    at_ += 1 + name.size();
    if (names_seen_ == places_.size()) places_.push_back(look_up(name));
    return places_[names_seen_++];
  }

  /// Returns the number at the place, and the place. That is empty for anything but an attribute.
  Number operand(Place& place) {
    if (static_cast<Opcode>(*at_) != Opcode::attribute) return node();
    ++at_;
    place = take_name();
    return place.number < 0 ? Number{} : Number{event_.cell(place.number), place.is_integer};
  }

  Number node() {
    Place of_left, of_right;
    const auto opcode = static_cast<Opcode>(*at_);
    if (opcode == Opcode::attribute) return operand(of_left);
    ++at_;
    if (opcode <= Opcode::has_boolean) {
      const Place place = take_name();
      return (opcode == Opcode::has_text ? place.text : place.boolean) < 0 ? Number{} : Number::of(std::int64_t{1});
    }
    if (opcode <= Opcode::real)
      return {load<std::uint64_t>(std::exchange(at_, at_ + sizeof(double))), opcode == Opcode::integer};
    const Number left = operand(of_left);
    if (opcode == Opcode::negate) return arithmetic(Opcode::subtract, Number::of(std::int64_t{0}), left);
    const Number right = operand(of_right);
    if (opcode <= Opcode::modulo) return arithmetic(opcode, left, right);
    if (opcode == Opcode::ratio) return Number::of(left.real() / right.real());
    if (opcode == Opcode::product) return Number::of(left.real() * right.real());
    if (opcode >= Opcode::magnitude) return magnitude(opcode, left, right);
    if (left.is_known() && right.is_known()) return compare_numbers(opcode, left, right);
    if (opcode == Opcode::equality && of_left.boolean >= 0 && of_right.boolean >= 0)
      return comparison_result(opcode, event_.cell(of_left.boolean) <=> event_.cell(of_right.boolean));
    if (of_left.text < 0 || of_right.text < 0) return {};
    return comparison_result(opcode, event_.text(of_left.text) <=> event_.text(of_right.text));
  }

  const char *root_, *at_ = nullptr;
  EventView event_;
  boost::container::small_vector<Place, 8> places_;
  std::size_t names_seen_ = 0;
};

std::string node_text(ExpressionNode node) {
  switch (const Opcode opcode = node.opcode()) {
    case Opcode::attribute:
      return std::string(node.name());
    case Opcode::has_text:
    case Opcode::has_boolean:
      return fmt::format("{}({})", opcode == Opcode::has_text ? "string" : "boolean", node.name());
    case Opcode::integer:
    case Opcode::real:
      return fmt::to_string(node.number());
    case Opcode::negate:
      return '-' + node_text(node.left());
    default:
      constexpr Bytes kSigns[] = {
          "+", "-", "*", "/", "%", "order", "differ", "ratio", "product", "magnitude", "real_magnitude"};
      const Bytes sign = kSigns[static_cast<int>(opcode) - static_cast<int>(Opcode::add)];
      if (opcode <= Opcode::modulo)
        return fmt::format("({} {} {})", node_text(node.left()), sign, node_text(node.right()));
      return fmt::format("{}({}, {})", sign, node_text(node.left()), node_text(node.right()));
  }
}

}  // namespace

std::string ExpressionNode::of_name(Bytes name, Opcode opcode) {
  return std::string{static_cast<char>(opcode), static_cast<char>(name.size())}.append(name);
}

std::string ExpressionNode::of_constant(const Value& number) {
  const auto* integer = std::get_if<std::int64_t>(&number);
  std::string node(1 + sizeof(double), static_cast<char>(integer ? Opcode::integer : Opcode::real));
  store(&node[1], (integer ? Number::of(*integer) : Number::of(std::get<double>(number))).bits);
  return node;
}

std::string ExpressionNode::of(Opcode opcode, Bytes left, Bytes right) {
  std::string node;
  node.reserve(1 + left.size() + right.size());
  node.append(1, static_cast<char>(opcode)).append(left).append(right);
  return node;
}

double ExpressionNode::number() const {
  return Number{load<std::uint64_t>(&bytes_[1]), opcode() == Opcode::integer}.real();
}

ExpressionNode ExpressionNode::left() const {
  return ExpressionNode(bytes_.substr(1, extent_of(bytes_.substr(1)).bytes));
}

ExpressionNode ExpressionNode::right() const { return ExpressionNode(bytes_.substr(1 + left().bytes_.size())); }

std::size_t ExpressionNode::size() const { return extent_of(bytes_).nodes; }

bool is_well_formed(Bytes expression) {
  const Bytes node = expression.substr(kExpressionMark.size());
  return !node.empty() && extent_of(node).bytes == node.size();
}

std::optional<Value> evaluate_expression(Bytes expression, EventView event) {
  const Number result = Evaluator(expression).evaluate(event);
  return result.is_known() ? std::optional(result.value()) : std::nullopt;
}

void evaluate_expression(Bytes expression, std::span<const EventView> events, std::span<double> results) {
  Evaluator evaluator(expression);
  for (std::size_t i = 0; i < events.size(); ++i) results[i] = evaluator.evaluate(events[i]).real();
}

std::string attribute_text(Bytes attribute) {
  return is_expression(attribute) ? node_text(ExpressionNode::root_of(attribute)) : std::string(attribute);
}

}  // namespace weir
