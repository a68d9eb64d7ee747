#include "matching/filter/expression.h"

#include <fmt/format.h>

#include <array>
#include <cmath>

#include "base/check.h"
#include "base/same_bytes.h"
#include "matching/filter/misleading.h"
#include "matching/filter/number.h"

namespace weir {
namespace {

using Extent = ExpressionNode::Extent;

/// Measures the node with which `bytes` begins. It has no bytes if it is malformed.
Extent extent_of(Bytes bytes) {
  std::size_t at = 0;
  std::uint16_t nodes = 0, names = 0, constants = 0, modulos = 0;
  for (std::size_t awaited = 1; awaited > 0; --awaited, ++nodes) {
    if (at + 1 >= bytes.size()) return {};
    const auto opcode = static_cast<Opcode>(bytes[at++]);
    if (opcode <= Opcode::has_boolean) {
      at += 1 + static_cast<std::uint8_t>(bytes[at]);
      ++names;
    } else if (opcode <= Opcode::real) {
      at += sizeof(double);
      ++constants;
    } else if (opcode <= Opcode::real_magnitude) {
      awaited += opcode == Opcode::negate ? 1 : 2;
      modulos += opcode == Opcode::modulo;
    } else {
      return {};
    }
  }
  return at <= bytes.size() ? Extent{at, nodes, names, constants, modulos} : Extent{};
}

Number magnitude(Opcode opcode, Number left, Number right) {
  if (!left.is_known() || !right.is_known()) return {};
  const double greater = std::max({std::abs(left.real()), std::abs(right.real()), kLeastMagnitude});
  const bool is_exact = opcode == Opcode::real_magnitude && left.is_integer && right.is_integer && greater < 0x1p62;
  return Number::of(is_exact ? 0 : greater);
}

/// Evaluates one expression on up to kMost events, a node at a time. find(name, room) returns the name's ValuePlaces,
/// and for one event may keep them in `room`.
template <std::size_t kMost, class Find>
class Evaluator {
 public:
  using Numbers = std::array<Number, kMost>;

  Evaluator(Bytes expression, std::span<const EventView> events, Find find)
      : at_(expression.data() + kExpressionMark.size()), events_(events), find_(find) {}

  /// Evaluates the next node.
  void node(Numbers& results) {
    Operand unused;
    operand(results, unused);
  }

 private:
  /// It has places only if it is an attribute.
  struct Operand {
    ValuePlaces places{};
    std::array<ValuePlace, 3> room;
  };

  void for_each(Numbers& results, auto compute) const {
    for (std::size_t i = 0; i < (kMost == 1 ? 1 : events_.size()); ++i) results[i] = compute(i);
  }

  void operand(Numbers& results, Operand& found) {
    const auto opcode = static_cast<Opcode>(*at_++);
    if (opcode <= Opcode::has_boolean) {
      const Bytes name(at_ + 1, static_cast<std::uint8_t>(*at_));
      at_ += 1 + name.size();
      const ValuePlaces places = find_(name, found.room);
      if (opcode == Opcode::attribute) found.places = places;
      read(opcode, places, results);
    } else if (opcode <= Opcode::real) {
      const Number constant{load<std::uint64_t>(std::exchange(at_, at_ + sizeof(double))), opcode == Opcode::integer};
      for_each(results, [&](std::size_t) { return constant; });
    } else if (opcode == Opcode::negate) {
      node(results);
      for_each(results,
               [&](std::size_t i) { return arithmetic(Opcode::subtract, Number::of(std::int64_t{0}), results[i]); });
    } else {
      combine(opcode, results);
    }
  }

  void read(Opcode opcode, ValuePlaces places, Numbers& results) const {
    if (opcode == Opcode::attribute)
      return for_each(results, [&](std::size_t i) {
        const ValuePlace place = places.numbers[i];
        return place == kNoValuePlace ? Number{} : Number{events_[i].cell(place / 4), Type(place % 4) == Type::integer};
      });
    const ValuePlace* wanted = opcode == Opcode::has_text ? places.texts : places.booleans;
    for_each(results,
             [&](std::size_t i) { return wanted[i] == kNoValuePlace ? Number{} : Number::of(std::int64_t{1}); });
  }

  [[gnu::flatten]] void apply(Opcode opcode, Numbers& left, const Numbers& right) const {
    const auto with = [&](auto compute) { for_each(left, [&](std::size_t i) { return compute(left[i], right[i]); }); };
    // The commonest get loops of their own.
    if (opcode == Opcode::subtract)
      with([](Number a, Number b) { return arithmetic(Opcode::subtract, a, b); });
    else if (opcode == Opcode::divide)
      with([](Number a, Number b) { return arithmetic(Opcode::divide, a, b); });
    else if (opcode <= Opcode::modulo)
      with([&](Number a, Number b) { return arithmetic(opcode, a, b); });
    else if (opcode == Opcode::ratio)
      with([](Number a, Number b) { return Number::of(a.real() / b.real()); });
    else if (opcode == Opcode::product)
      with([](Number a, Number b) { return Number::of(a.real() * b.real()); });
    else if (opcode == Opcode::greatest)
      with([](Number a, Number b) {
        return a.is_known() && b.is_known() ? Number::of(std::max(a.real(), b.real())) : Number{};
      });
    else
      with([&](Number a, Number b) { return magnitude(opcode, a, b); });
  }

  void combine(Opcode opcode, Numbers& left) {
    Operand of_left, of_right;
    Numbers right;
    operand(left, of_left);
    operand(right, of_right);
    if (opcode != Opcode::order && opcode != Opcode::equality) return apply(opcode, left, right);
    const ValuePlaces a = of_left.places, b = of_right.places;
    for_each(left, [&](std::size_t i) -> Number {
      if (left[i].real() == right[i].real() && std::abs(left[i].real()) >= kEdgeOfIntegers && a.numbers && b.numbers &&
          a.texts[i] != kNoValuePlace && b.texts[i] != kNoValuePlace) {
        const Bytes one = events_[i].text(a.texts[i] / 4), other = events_[i].text(b.texts[i] / 4);
        if (is_written_whole(one) && is_written_whole(other))
          return comparison_result(opcode, compare_close_decimals(one, other, left[i].real()));
      }
      if (left[i].is_known() && right[i].is_known()) return compare_numbers(opcode, left[i], right[i]);
      if (!a.numbers || !b.numbers) return {};
      const EventView& event = events_[i];
      if (opcode == Opcode::equality && a.booleans[i] != kNoValuePlace && b.booleans[i] != kNoValuePlace)
        return comparison_result(opcode, event.cell(a.booleans[i] / 4) <=> event.cell(b.booleans[i] / 4));
      if (a.texts[i] == kNoValuePlace || b.texts[i] == kNoValuePlace) return {};
      return comparison_result(opcode, event.text(a.texts[i] / 4) <=> event.text(b.texts[i] / 4));
    });
  }

  const char* at_;
  std::span<const EventView> events_;
  Find find_;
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
      constexpr Bytes kSigns[] = {"+",      "-",     "*",       "/",        "%",         "order",
                                  "differ", "ratio", "product", "greatest", "magnitude", "real_magnitude"};
      const Bytes sign = kSigns[static_cast<int>(opcode) - static_cast<int>(Opcode::add)];
      if (opcode <= Opcode::modulo)
        return fmt::format("({} {} {})", node_text(node.left()), sign, node_text(node.right()));
      return fmt::format("{}({}, {})", sign, node_text(node.left()), node_text(node.right()));
  }
}

}  // namespace

SmallBytes ExpressionNode::of_name(Bytes name, Opcode opcode) {
  const char head[] = {static_cast<char>(opcode), static_cast<char>(name.size())};
  return SmallBytes::join(Bytes(head, sizeof head), name);
}

SmallBytes ExpressionNode::of_constant(const Value& number) {
  const auto* integer = std::get_if<std::int64_t>(&number);
  const std::uint64_t bits = (integer ? Number::of(*integer) : Number::of(std::get<double>(number))).bits;
  return of(integer ? Opcode::integer : Opcode::real, {reinterpret_cast<const char*>(&bits), sizeof bits});
}

[[gnu::flatten]] SmallBytes ExpressionNode::of(Opcode opcode, Bytes left, Bytes right) {
  const char head = static_cast<char>(opcode);
  return SmallBytes::join(Bytes(&head, 1), left, right);
}

double ExpressionNode::number() const {
  return Number{load<std::uint64_t>(&bytes_[1]), opcode() == Opcode::integer}.real();
}

ExpressionNode ExpressionNode::left() const {
  if (const ExpressionNode rest(bytes_.substr(1)); rest.has_name())
    return ExpressionNode(bytes_.substr(1, 2 + static_cast<std::uint8_t>(bytes_[2])));
  return ExpressionNode(bytes_.substr(1, extent_of(bytes_.substr(1)).bytes));
}

Extent ExpressionNode::extent() const { return extent_of(bytes_); }

bool is_well_formed(Bytes expression) {
  const Bytes node = expression.substr(kExpressionMark.size());
  return !node.empty() && extent_of(node).bytes == node.size();
}

std::optional<Value> evaluate_expression(Bytes expression, EventView event) {
  const auto find = [&](Bytes name, std::array<ValuePlace, 3>& room) {
    room.fill(kNoValuePlace);
    bool is_found = false;
    for (auto at = event.begin_values(); at != event.end() && (!is_found || at.is_second_value()); ++at) {
      if (!same_bytes(at.name(), name)) continue;
      is_found = true;
      const Type type = std::min(at.type(), Type::boolean);
      room[type == Type::string ? 1 : type == Type::boolean ? 2 : 0] = value_place(at.index(), type);
    }
    return ValuePlaces{&room[0], &room[1], &room[2]};
  };
  std::array<Number, 1> result;
  Evaluator<1, decltype(find)>(expression, {&event, 1}, find).node(result);
  return result[0].is_known() ? std::optional(result[0].value()) : std::nullopt;
}

void evaluate_expression(Bytes expression, std::span<const EventView> events,
                         const std::function<ValuePlaces(Bytes name)>& places_of, std::span<double> results) {
  WEIR_CHECK(events.size() <= kMaxEventsEvaluated);
  const auto find = [&](Bytes name, auto&) { return places_of(name); };
  std::array<Number, kMaxEventsEvaluated> numbers;
  Evaluator<kMaxEventsEvaluated, decltype(find)>(expression, events, find).node(numbers);
  for (std::size_t i = 0; i < events.size(); ++i) results[i] = numbers[i].real();
}

void for_each_name_in(ExpressionNode node, const std::function<void(Bytes name)>& visit) {
  if (node.has_name()) return visit(node.name());
  if (node.is_constant()) return;
  for_each_name_in(node.left(), visit);
  if (node.opcode() != Opcode::negate) for_each_name_in(node.right(), visit);
}

std::string attribute_text(Bytes attribute) {
  return is_expression(attribute) ? node_text(ExpressionNode::root_of(attribute)) : std::string(attribute);
}

}  // namespace weir
