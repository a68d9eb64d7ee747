#pragma once

#include "matching/filter/expression.h"
#include "matching/filter/program.h"

namespace weir {

/// A part of a selector that the parser has read, and that has yet to be made part of a test.
struct Operand {
  enum class Kind : std::uint8_t {
    unknown,  ///< NULL, or arithmetic on constants that has no result.
    constant,
    attribute,
    arithmetic,
    condition,
  };

  Kind kind = Kind::unknown;
  std::size_t place = 0;  ///< Where it begins in the selector.
  Literal value;          ///< A constant, or in its `text` an attribute's name.
  bool is_integer = false;
  SmallBytes code;  ///< The node of arithmetic, or the step of a condition once it is taken out of the program.

  bool is_constant(Facet type) const { return kind == Kind::constant && value.type == type; }
  bool is_variable() const { return kind == Kind::attribute || kind == Kind::arithmetic; }
  bool may_be_number() const { return kind == Kind::constant ? value.type == Facet::number : kind != Kind::condition; }
  bool may_be_boolean() const {
    return kind == Kind::constant ? value.type == Facet::boolean : kind != Kind::arithmetic;
  }
};

}  // namespace weir
