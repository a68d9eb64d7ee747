#pragma once

// A program is a selector as a flat sequence of steps, with every NOT pushed down into the tests. That removes the need
// for three-valued logic: a test, negated or not, fails when its result is unknown, and AND and OR only ask what is
// true.

#include <cmath>
#include <compare>
#include <span>

#include "base/buffer.h"
#include "matching/filter/dimension.h"
#include "matching/filter/misleading.h"
#include "matching/filter/small_bytes.h"
#include "weir/event.h"

namespace weir {

enum class Op : std::uint8_t {
  all,      ///< The operand is steps, all of which must pass.
  any,      ///< The operand is steps, one of which must pass.
  present,  ///< No operand.
  member,   ///< The operand is Members.
  range,    ///< The operand is a Range.
  like,     ///< The operand is a compiled pattern.
  /// The operand is the Bytes of a program elsewhere in memory. Step::take() reads it as `all` of that program.
  shared,
};

/// One step of a program, read in place.
struct Step {
  Op op;
  bool negated = false;
  Facet type = Facet::text;  ///< What a test's literals are: number, text or boolean.
  Bytes attribute;           ///< A name, or an expression (expression.h).
  Bytes operand;

  /// Takes the first step off `steps`.
  static Step take(Bytes& steps);
  /// Writes all but the operand, which the caller appends before passing the result to close().
  std::size_t open(Buffer& out) const;
  static void close(Buffer& out, std::size_t opened);
  template <class AppendOperand>
  void write(Buffer& out, AppendOperand append_operand) const {
    const std::size_t opened = open(out);
    append_operand();
    close(out, opened);
  }

  /// A condition that is never true and never false. It runs as any of nothing.
  static Step unknown() { return {Op::any, /*negated=*/true}; }
  bool is_unknown() const { return op == Op::any && negated; }
};

/// Followed by the attribute's name and the operand.
struct StepHeader {
  Op op;
  Facet type;
  std::uint16_t attribute_bytes : 15;
  std::uint16_t negated : 1;
  std::uint32_t operand_bytes;
};

inline Step Step::take(Bytes& steps) {
  const auto header = load<StepHeader>(steps.data());
  const Bytes attribute(steps.data() + sizeof header, header.attribute_bytes);
  const Bytes operand(attribute.data() + attribute.size(), header.operand_bytes);
  steps.remove_prefix(sizeof header + attribute.size() + operand.size());
  if (header.op == Op::shared) [[unlikely]]
    return {.op = Op::all, .operand = load<Bytes>(operand.data())};
  return {header.op, header.negated != 0, header.type, attribute, operand};
}

[[gnu::always_inline]] inline std::size_t Step::open(Buffer& out) const {
  const std::size_t opened = out.size();
  char* const to = out.room(sizeof(StepHeader) + attribute.size());
  store(to, StepHeader{op, type, static_cast<std::uint16_t>(attribute.size()), negated, 0});
  out.commit_to(store_short_bytes(to + sizeof(StepHeader), attribute));
  return opened;
}

inline void Step::close(Buffer& out, std::size_t opened) {
  const std::size_t head_bytes = sizeof(StepHeader) + load<StepHeader>(out.data() + opened).attribute_bytes;
  store<std::uint32_t>(out.data() + opened + offsetof(StepHeader, operand_bytes), out.size() - opened - head_bytes);
}

/// A value in a form that compares exactly, even an integer with a double.
struct Literal {
  Facet type = Facet::text;
  double nearest = 0;         ///< A number's nearest double, or 0 or 1 for a boolean.
  std::int32_t residual = 0;  ///< An integer minus its nearest double.
  Bytes text;                 ///< A string, or the digits of a large number in a selector.

  static Literal of(const Value& value);
  /// The value of one that was made from an integer.
  std::int64_t integer() const;
  /// Whether whole numbers beyond 64 bits have this nearest double. Those that come as text are compared by their
  /// digits. To any other value, a literal is what it is without them.
  bool is_large() const { return std::abs(nearest) >= kEdgeOfIntegers; }
  Literal without_digits() const { return {type, nearest, residual, is_large() ? Bytes() : text}; }
  Key key() const;
  /// Whether no other value has the same key.
  bool has_own_key() const;

  friend std::partial_ordering operator<=>(const Literal&, const Literal&) = default;
};

/// The order of numbers by all their digits. One that has none stands for its exact value.
std::partial_ordering compare_by_digits(const Literal& one, const Literal& other);

/// The operand of Op::member: sorted literals of one type. It reads them in place, so the program must outlive it.
class Members {
 public:
  /// Sorts `literals`.
  static void write(Buffer& out, std::span<Literal> literals);
  explicit Members(const Step& step) : type_(step.type), bytes_(step.operand) {}

  std::size_t size() const { return load<std::uint32_t>(bytes_.data()); }
  Literal operator[](std::size_t index) const;
  bool contains(const Literal& value) const;

 private:
  Facet type_;
  Bytes bytes_;
};

/// The operand of Op::range.
struct Range {
  enum class End : std::uint8_t { none, open, closed };
  End low_end = End::none, high_end = End::none;
  Literal low, high;

  void write(Buffer& out) const;
  static Range read(const Step& step);
  bool contains(const Literal& value) const;
};

/// Whether untrusted bytes are a program that can be run and indexed. Those that refer to memory (Op::shared) or have
/// numbers with digits are not.
bool is_portable_program(Bytes program);

bool run_program(Bytes program, EventView event);

}  // namespace weir
