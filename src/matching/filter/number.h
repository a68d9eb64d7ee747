#pragma once

// The arithmetic of selectors, as docs/selectors.md defines it.

#include <cmath>

#include "matching/filter/expression.h"
#include "matching/filter/program.h"

namespace weir {

/// See Opcode::magnitude.
inline constexpr double kLeastMagnitude = 0x1p-200;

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

inline Number integer_arithmetic(Opcode opcode, std::int64_t a, std::int64_t b) {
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

inline Number arithmetic(Opcode opcode, Number left, Number right) {
  if (left.is_integer && right.is_integer) return integer_arithmetic(opcode, left.integer(), right.integer());
  const double a = left.real(), b = right.real();
  const double result = opcode == Opcode::add        ? a + b
                        : opcode == Opcode::subtract ? a - b
                        : opcode == Opcode::multiply ? a * b
                        : opcode == Opcode::divide   ? a / b
                                                     : std::fmod(a, b);
  return std::isfinite(result) && std::isfinite(b) ? Number::of(result) : Number{};
}

inline Number comparison_result(Opcode opcode, std::partial_ordering order) {
  if (order == std::partial_ordering::unordered) return {};
  return Number::of(std::int64_t{order == 0 ? 0 : order < 0 && opcode == Opcode::order ? -1 : 1});
}

inline Number compare_numbers(Opcode opcode, Number left, Number right) {
  const bool may_differ_unseen = left.real() == right.real() && (left.is_integer || right.is_integer);
  return comparison_result(opcode, may_differ_unseen ? Literal::of(left.value()) <=> Literal::of(right.value())
                                                     : left.real() <=> right.real());
}

}  // namespace weir
