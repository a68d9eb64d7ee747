#pragma once

// An expression computes a number from an event, as `ask - bid` does. To programs, terms, indexes and summaries it is
// one more attribute, whose name is the expression's encoding and whose only facet is Facet::number. No event holds
// that attribute: whoever needs its value calls evaluate_expression().
//
// The encoding is kExpressionMark and then a node. A node is an Opcode and what that says, so it is in prefix order.

#include <functional>
#include <optional>
#include <span>
#include <string>

#include "base/buffer.h"
#include "matching/filter/small_bytes.h"
#include "weir/event.h"

namespace weir {

/// This is not UTF-8, and no selector may name an attribute that begins with it.
inline constexpr Bytes kExpressionMark{"\xff\0", 2};
inline bool is_expression(Bytes attribute) { return attribute.starts_with(kExpressionMark); }

enum class Opcode : std::uint8_t {
  // These are followed by the length of a name, and the name.
  attribute,
  has_text,     ///< One if the attribute is a string, and otherwise no value.
  has_boolean,  ///< The same for a boolean.
  // These are followed by eight bytes.
  integer,
  real,
  // This is followed by one node, and all the others by two. Arithmetic is as docs/selectors.md defines it.
  negate,
  add,
  subtract,
  multiply,
  divide,
  modulo,
  order,     ///< -1, 0 or 1, by exact comparison of two numbers or two strings.
  equality,  ///< 0 if two numbers, booleans or strings are equal, and otherwise 1.
  // No selector has these. They serve to loosen tests (loosening.h), and may be infinite.
  ratio,           ///< The quotient of the two as doubles.
  product,         ///< Likewise.
  greatest,        ///< The greater of the two.
  magnitude,       ///< The greater of the two absolute values, and at least 2^-200, so that it can be a divisor.
  real_magnitude,  ///< The same, but zero for two integers whose difference cannot overflow.
};

/// One node of a well-formed expression, read in place.
class ExpressionNode {
 public:
  static ExpressionNode root_of(Bytes expression) { return ExpressionNode(expression.substr(kExpressionMark.size())); }
  /// `bytes` must be exactly one node.
  explicit ExpressionNode(Bytes bytes) : bytes_(bytes) {}

  /// These encode a node. `number` is an integer or a double.
  static SmallBytes of_name(Bytes name, Opcode opcode = Opcode::attribute);
  static SmallBytes of_constant(const Value& number);
  static SmallBytes of(Opcode opcode, Bytes left, Bytes right = {});

  Bytes bytes() const { return bytes_; }
  Opcode opcode() const { return static_cast<Opcode>(bytes_[0]); }
  bool has_name() const { return opcode() <= Opcode::has_boolean; }
  bool is_constant() const { return opcode() == Opcode::integer || opcode() == Opcode::real; }
  Bytes name() const { return bytes_.substr(2); }
  /// A constant's nearest double.
  double number() const;
  ExpressionNode left() const;
  ExpressionNode right() const { return ExpressionNode(bytes_.substr(1 + left().bytes_.size())); }

  struct Extent {
    std::size_t bytes = 0;
    std::uint16_t nodes = 0, names = 0, constants = 0, modulos = 0;
  };
  /// It counts itself among its nodes.
  Extent extent() const;

 private:
  Bytes bytes_;
};

inline SmallBytes expression_of(Bytes node) { return SmallBytes::join(kExpressionMark, node); }

/// For untrusted bytes, of which is_expression() is true. The other functions need a well-formed expression.
bool is_well_formed(Bytes expression);

/// An integer or a double, or nothing if the result is unknown.
std::optional<Value> evaluate_expression(Bytes expression, EventView event);

/// Where a value lies in its event: four times its index, plus its Type.
using ValuePlace = std::uint16_t;
inline constexpr ValuePlace kNoValuePlace = UINT16_MAX;
inline ValuePlace value_place(std::size_t index, Type type) { return 4 * index + static_cast<int>(type); }
/// Where one attribute's values of each kind lie, for each of a group of events.
struct ValuePlaces {
  const ValuePlace *numbers, *texts, *booleans;
};

inline constexpr std::size_t kMaxEventsEvaluated = 128;
/// Gives each event's result as its nearest double, or NaN. It is for a caller that has already read the events' names.
void evaluate_expression(Bytes expression, std::span<const EventView> events,
                         const std::function<ValuePlaces(Bytes name)>& places_of, std::span<double> results);
void for_each_name_in(ExpressionNode node, const std::function<void(Bytes name)>& visit);

/// An attribute's name, or an expression as people would write it.
std::string attribute_text(Bytes attribute);

}  // namespace weir
