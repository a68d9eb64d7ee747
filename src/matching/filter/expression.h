#pragma once

// An expression computes a number from an event, as `ask - bid` does. To programs, terms, indexes and summaries it is
// one more attribute, whose name is the expression's encoding and whose only facet is Facet::number. No event holds
// that attribute: whoever needs its value calls evaluate_expression().
//
// The encoding is kExpressionMark and then a node. A node is an Opcode and what that says, so it is in prefix order.

#include <optional>
#include <span>
#include <string>

#include "base/buffer.h"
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
  magnitude,       ///< The greater of the two absolute values.
  real_magnitude,  ///< The same, but zero for two integers whose difference cannot overflow.
};

/// One node of a well-formed expression, read in place.
class ExpressionNode {
 public:
  static ExpressionNode root_of(Bytes expression) { return ExpressionNode(expression.substr(kExpressionMark.size())); }
  /// `bytes` must be exactly one node.
  explicit ExpressionNode(Bytes bytes) : bytes_(bytes) {}

  /// These encode a node. `number` is an integer or a double.
  static std::string of_name(Bytes name, Opcode opcode = Opcode::attribute);
  static std::string of_constant(const Value& number);
  static std::string of(Opcode opcode, Bytes left, Bytes right = {});

  Bytes bytes() const { return bytes_; }
  Opcode opcode() const { return static_cast<Opcode>(bytes_[0]); }
  bool has_name() const { return opcode() <= Opcode::has_boolean; }
  bool is_constant() const { return opcode() == Opcode::integer || opcode() == Opcode::real; }
  Bytes name() const { return bytes_.substr(2); }
  /// A constant's nearest double.
  double number() const;
  ExpressionNode left() const;
  ExpressionNode right() const;
  /// How many nodes it has, itself among them.
  std::size_t size() const;

 private:
  Bytes bytes_;
};

inline std::string expression_of(Bytes node) { return std::string(kExpressionMark).append(node); }

/// For untrusted bytes, of which is_expression() is true. The other functions need a well-formed expression.
bool is_well_formed(Bytes expression);

/// An integer or a double, or nothing if the result is unknown.
std::optional<Value> evaluate_expression(Bytes expression, EventView event);
/// Gives each event's result as its nearest double, or NaN. Names are looked up once for a run of events of one shape.
void evaluate_expression(Bytes expression, std::span<const EventView> events, std::span<double> results);

/// An attribute's name, or an expression as people would write it.
std::string attribute_text(Bytes attribute);

}  // namespace weir
