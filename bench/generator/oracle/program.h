#pragma once

// A parsed selector is its syntax tree laid flat in one array of words, so that evaluating it touches a cache line or
// two. Each node is a header word followed by its operands or its children.

#include <bit>
#include <cstdint>
#include <string_view>

#include "bench/generator/oracle/datum.h"

namespace weir::bench::program {

using Word = std::uint64_t;

/// Ordered so that AND is the minimum and OR the maximum.
enum class Truth : std::uint8_t { no, unknown, yes };

enum class Op : std::uint8_t {
  all,
  any,
  negation,
  constant,  ///< The detail is a Truth.
  compare,   ///< The detail is the Relation, and the two children are any nodes. A condition's value is a boolean.
  lacks,     ///< Whether its child has no value.
  is_like,   ///< As `like`, but the children are the value and the pattern.
  column,    ///< This and those up to `modulo` yield a value, which as a condition must be a boolean.
  literal,   ///< The detail is the Datum's kind. The operands are its bits, and for a text what text_of() reads.
  add,
  subtract,
  multiply,
  divide,
  modulo,
  is_null,          ///< This and all that follow test one attribute.
  compare_integer,  ///< For each comparison, the detail is the Relation and the operand is the literal.
  compare_real,
  compare_boolean,
  compare_text,
  among_texts,  ///< The operands are sorted hashes.
  has_element,  ///< The operand is a text that the array must hold.
  like,         ///< The detail is the escape character or zero, and the operand is the pattern.
};

/// The outcomes of comparing an attribute with a literal that satisfy the comparison.
enum Relation : std::uint8_t { kLess = 1, kEqual = 2, kGreater = 4 };

struct Header {
  Op op;
  std::uint8_t detail;
  Column column;
  std::uint32_t words;  ///< Of the whole node, this one included.
};

inline Header header_of(const Word* node) { return std::bit_cast<Header>(*node); }
inline const Word* end_of(const Word* node) { return node + header_of(node).words; }
/// A text operand is its length, then its bytes.
inline std::string_view text_of(const Word* node) { return {reinterpret_cast<const char*>(node + 2), node[1]}; }
inline Datum literal_of(const Word* node) {
  const auto kind = Datum::Kind{header_of(node).detail};
  const std::string_view text = kind == Datum::Kind::text ? text_of(node + 1) : "";
  return {node[1], text.data(), static_cast<std::uint32_t>(text.size()), kind};
}

}  // namespace weir::bench::program
