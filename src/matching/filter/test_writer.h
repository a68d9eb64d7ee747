#pragma once

#include <span>

#include "matching/filter/lexer.h"
#include "matching/filter/operand.h"

namespace weir {

/// Writes the steps of the tests that the parser has read, whatever their operands are. A test on constants becomes its
/// result, and a comparison of two variables a test on an expression. `negated` asks for the steps that pass where the
/// test is false. Operands that do not suit the test are reported to the lexer.
class TestWriter {
 public:
  /// Some tests repeat their operands, so the program's size has a limit of its own. So has the sum of all the
  /// conditions that are taken out of it to be operands, which bounds the time and memory of the whole parse.
  TestWriter(Lexer& lexer, Buffer& out, std::size_t most_bytes, std::size_t most_taken_out)
      : lexer_(lexer), out_(out), most_bytes_(out.size() + most_bytes), left_to_take_out_(most_taken_out) {}

  /// Moves a condition out of the program, which had `written` bytes before it.
  void take_out(Operand& operand, std::size_t written, bool was_negated);

  void compare(const Operand& left, Token comparison, const Operand& right, bool negated);
  void between(const Operand& subject, const Operand& low, const Operand& high, bool negated);
  /// Sorts `constants`. The last of them was at `place`.
  void in(const Operand& subject, std::span<Literal> constants, std::span<const Operand> others, std::size_t place,
          bool negated);
  void in_array(const Operand& subject, const Operand& array, bool negated);
  /// The pattern is compiled (like.h).
  void like(const Operand& subject, Bytes pattern, bool negated);
  void is_null(const Operand& subject, bool negated);
  void is_true(const Operand& subject, bool negated);

 private:
  /// True, false or unknown.
  void result(std::optional<bool> truth, bool negated);
  void compare_variable(Bytes attribute, Token comparison, const Operand& constant, bool negated);
  void compare_conditions(const Operand& left, const Operand& right, bool negated);
  void members(Bytes attribute, std::span<Literal> list, std::size_t place, bool negated);
  void members_with_rounded_numbers(Bytes attribute, std::span<Literal> list, std::size_t place, bool negated);
  void within(Bytes attribute, const Range& range, std::size_t place);
  /// The name of a variable that is to be compared with that type. It lasts until the next call.
  Bytes attribute_of(const Operand& variable, Facet type);
  std::string members_of(const Operand& array);
  void check_size(std::size_t place);

  Lexer& lexer_;
  Buffer& out_;
  const std::size_t most_bytes_;
  std::size_t left_to_take_out_;
  SmallBytes expression_;
};

/// The expression node of an operand that may be a number, and is not unknown.
SmallBytes node_of(const Operand& operand);

}  // namespace weir
