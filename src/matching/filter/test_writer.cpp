#include "matching/filter/test_writer.h"

#include <algorithm>

#include "matching/filter/arrays.h"
#include "matching/filter/filter.h"
#include "matching/filter/json_text.h"
#include "matching/filter/like.h"
#include "matching/filter/negation.h"

namespace weir {
namespace {

using OperandKind = Operand::Kind;

bool is_equality(Token comparison) { return comparison == Token::equal || comparison == Token::unequal; }

/// The comparison that says the same with its sides swapped.
Token mirrored(Token comparison) {
  if (comparison == Token::less) return Token::greater;
  if (comparison == Token::greater) return Token::less;
  if (comparison == Token::at_most) return Token::at_least;
  return comparison == Token::at_least ? Token::at_most : comparison;
}

std::optional<bool> compare_constants(const Literal& left, Token comparison, const Literal& right) {
  if (left.type != right.type) return std::nullopt;
  if (left == right) return comparison == Token::equal || comparison == Token::at_most || comparison == Token::at_least;
  if (is_equality(comparison)) return comparison == Token::unequal;
  return (left < right) == (comparison == Token::less || comparison == Token::at_most);
}

bool is_boolean(const Operand& operand) {
  return operand.kind == OperandKind::condition || operand.is_constant(Facet::boolean);
}

constexpr std::string_view kBooleansHaveNoOrder = "booleans have no order: use = or <>";
constexpr std::string_view kRepeatsTooMuch = "this repeats too much of the selector when it is compiled";

/// The lexer keeps a whole number beyond 64 bits as it is written, if it reads a selector as that was meant.
bool is_rounded(const Literal& literal) {
  return literal.type == Facet::number && !literal.text.empty() && !literal.text.starts_with('.');
}

}  // namespace

SmallBytes node_of(const Operand& operand) {
  if (operand.kind == OperandKind::arithmetic) return SmallBytes::join(operand.code);
  if (operand.kind == OperandKind::attribute) return ExpressionNode::of_name(operand.value.text);
  return ExpressionNode::of_constant(operand.is_integer ? Value(operand.value.integer())
                                                        : Value(operand.value.nearest));
}

void TestWriter::take_out(Operand& operand, std::size_t written, bool was_negated) {
  const Bytes code = out_.view().substr(written);
  if (code.size() > left_to_take_out_) lexer_.fail(operand.place, kRepeatsTooMuch, Code::filter_too_large);
  left_to_take_out_ -= std::min(left_to_take_out_, code.size());
  if (!lexer_.is_ok()) {
    operand.kind = OperandKind::unknown;
  } else if (Buffer positive; was_negated) {
    write_negation(code, positive);
    operand.code = SmallBytes::join(positive.view());
  } else {
    operand.code = SmallBytes::join(code);
  }
  out_.shrink_to(written);
}

void TestWriter::compare(const Operand& left, Token comparison, const Operand& right, bool negated) {
  if (!is_equality(comparison) && (is_boolean(left) || is_boolean(right)))
    return lexer_.fail((is_boolean(left) ? left : right).place, kBooleansHaveNoOrder);
  if (left.is_variable() && right.kind == OperandKind::constant) {
    compare_variable(attribute_of(left, right.value.type), comparison, right, negated);
  } else if (left.kind == OperandKind::constant && right.is_variable()) {
    compare_variable(attribute_of(right, left.value.type), mirrored(comparison), left, negated);
  } else if (left.kind == OperandKind::unknown || right.kind == OperandKind::unknown) {
    result(std::nullopt, negated);
  } else if (left.kind == OperandKind::condition || right.kind == OperandKind::condition) {
    compare_conditions(left, right, negated != (comparison == Token::unequal));
  } else if (left.kind == OperandKind::constant) {
    result(compare_constants(left.value.without_digits(), comparison, right.value.without_digits()), negated);
  } else {
    const Opcode opcode = is_equality(comparison) ? Opcode::equality : Opcode::order;
    const Operand zero{OperandKind::constant, right.place, {Facet::number}};
    compare_variable(expression_of(ExpressionNode::of(opcode, node_of(left), node_of(right))), comparison, zero,
                     negated);
    check_size(right.place);
  }
}

void TestWriter::compare_variable(Bytes attribute, Token comparison, const Operand& constant, bool negated) {
  Literal value = constant.value;
  if (is_equality(comparison))
    return members(attribute, {&value, 1}, constant.place, negated != (comparison == Token::unequal));
  const bool below = (comparison == Token::less || comparison == Token::at_most) != negated;
  const bool closed = (comparison == Token::at_most || comparison == Token::at_least) != negated;
  Range range{.low = value, .high = value};
  Range::End& end = below ? range.high_end : range.low_end;
  end = closed ? Range::End::closed : Range::End::open;
  within(attribute, range, constant.place);
}

void TestWriter::compare_conditions(const Operand& left, const Operand& right, bool negated) {
  if (!left.may_be_boolean() || !right.may_be_boolean())
    return lexer_.fail((left.may_be_boolean() ? right : left).place, "a condition can be compared only with a boolean");
  if (left.kind == OperandKind::constant) return is_true(right, negated == (left.value.nearest != 0));
  if (right.kind == OperandKind::constant) return is_true(left, negated == (right.value.nearest != 0));
  Step{Op::any}.write(out_, [&] {
    for (const bool is_left_false : {false, true})
      Step{Op::all}.write(out_, [&] {
        is_true(left, is_left_false);
        is_true(right, is_left_false != negated);
      });
  });
  check_size(right.place);
}

void TestWriter::between(const Operand& subject, const Operand& low, const Operand& high, bool negated) {
  const bool are_constants = low.kind == OperandKind::constant && high.kind == OperandKind::constant;
  if (are_constants && subject.is_variable() && low.value.type != high.value.type)
    return lexer_.fail(high.place, "this value is not of the same type as the first");
  if (are_constants && subject.is_variable() && !negated)
    return within(attribute_of(subject, low.value.type),
                  {Range::End::closed, Range::End::closed, low.value, high.value}, high.place);
  Step{negated ? Op::any : Op::all}.write(out_, [&] {
    compare(subject, Token::at_least, low, negated);
    compare(subject, Token::at_most, high, negated);
  });
}

void TestWriter::in(const Operand& subject, std::span<Literal> constants, std::span<const Operand> others,
                    std::size_t place, bool negated) {
  const auto differ_in_type = [](const Literal& a, const Literal& b) { return a.type != b.type; };
  const bool is_mixed = std::ranges::adjacent_find(constants, differ_in_type) != constants.end();
  if (subject.is_variable() && !is_mixed && others.empty())
    return members(attribute_of(subject, constants.front().type), constants, place, negated);
  std::ranges::sort(constants, {}, &Literal::type);
  const bool may_hold_a_number =
      std::ranges::count(constants, Facet::number, &Literal::type) > 0 || (!others.empty() && !negated);
  Step{negated ? Op::all : Op::any}.write(out_, [&] {
    while (!constants.empty() && lexer_.is_ok()) {
      const Facet type = constants.front().type;
      const std::size_t count = subject.is_variable() ? std::ranges::count(constants, type, &Literal::type) : 1;
      if (subject.kind == OperandKind::arithmetic && type != Facet::number && may_hold_a_number)
        result(std::nullopt, negated);
      else if (subject.is_variable())
        members(attribute_of(subject, type), constants.first(count), place, negated);
      else
        compare(subject, Token::equal, {OperandKind::constant, place, constants.front()}, negated);
      constants = constants.subspan(count);
      check_size(place);
    }
    for (const Operand& other : others)
      if (lexer_.is_ok()) compare(subject, Token::equal, other, negated);
  });
}

std::string TestWriter::members_of(const Operand& array) {
  constexpr std::size_t kMostBytes = kMaxAttributeNameBytes - kMembersSuffix.size();
  if (array.value.text.size() > kMostBytes)
    lexer_.fail(array.place, "an array's name may have at most " + std::to_string(kMostBytes) + " bytes here");
  return std::string(array.value.text).append(kMembersSuffix);
}

void TestWriter::in_array(const Operand& subject, const Operand& array, bool negated) {
  const Literal& sought = subject.value;
  if (subject.kind != OperandKind::constant)
    return lexer_.fail(subject.place, "IN needs a list in parentheses, or else a literal before it, as in 'x' IN tags");
  if (sought.type == Facet::text && !is_utf8(sought.text))
    return lexer_.fail(subject.place, "this string is not UTF-8");
  if (sought.text.size() > kMaxPatternBytes)
    return lexer_.fail(subject.place, "more than " + std::to_string(kMaxPatternBytes) + " bytes in a member",
                       Code::filter_too_large);
  const Value value = sought.type == Facet::text      ? Value(sought.text)
                      : sought.type == Facet::boolean ? Value(sought.nearest != 0)
                      : subject.is_integer            ? Value(sought.integer())
                                                      : Value(sought.nearest);
  const std::string members = members_of(array);
  Step{Op::like, negated, Facet::text, members}.write(out_, [&] { out_.append(pattern_of_member(value)); });
}

void TestWriter::like(const Operand& subject, Bytes pattern, bool negated) {
  if (subject.is_constant(Facet::text)) return result(weir::like(subject.value.text, pattern), negated);
  if (subject.kind == OperandKind::unknown) return result(std::nullopt, negated);
  if (!subject.is_variable()) return lexer_.fail(subject.place, "LIKE needs a string");
  const Bytes attribute = attribute_of(subject, Facet::text);
  if (Literal whole{.text = pattern}; !has_wildcard(pattern))
    return members(attribute, {&whole, 1}, subject.place, negated);
  Step{Op::like, negated, Facet::text, attribute}.write(out_, [&] { out_.append(pattern); });
}

void TestWriter::is_null(const Operand& subject, bool negated) {
  if (const Bytes name = subject.value.text; lexer_.origin() == SelectorOrigin::meant &&
                                             subject.kind == OperandKind::attribute &&
                                             find_misleading_character(name, /*is_quoted=*/false)) {
    return Step{negated ? Op::any : Op::all}.write(out_, [&] {
      for (const std::string& either : {std::string(name), plain_name_like(name)})
        if (!either.empty()) Step{Op::present, !negated, Facet::presence, either}.write(out_, [] {});
    });
  }
  // Stored selectors may have a name that leaves no room for the suffix.
  if (const Bytes name = subject.value.text;
      subject.kind == OperandKind::attribute && has_position(name) &&
      (lexer_.origin() == SelectorOrigin::offered || name.size() + kMembersSuffix.size() <= kMaxAttributeNameBytes)) {
    return Step{negated ? Op::any : Op::all}.write(out_, [&] {
      for (const std::string& either : {std::string(name), members_of(subject)})
        Step{Op::present, !negated, Facet::presence, either}.write(out_, [] {});
    });
  }
  if (subject.is_variable())
    return Step{Op::present, !negated, Facet::presence, attribute_of(subject, Facet::number)}.write(out_, [] {});
  if (subject.kind != OperandKind::condition) return result(subject.kind == OperandKind::unknown, negated);
  Buffer is_false, is_neither;
  write_negation(subject.code, is_false);
  Step{Op::all}.write(is_neither, [&] {
    write_complement(subject.code, is_neither);
    write_complement(is_false.view(), is_neither);
  });
  is_true({.kind = OperandKind::condition, .place = subject.place, .code = SmallBytes::join(is_neither.view())},
          negated);
}

void TestWriter::is_true(const Operand& subject, bool negated) {
  if (!subject.may_be_boolean())
    return lexer_.fail(lexer_.place(), "expected =, <>, <, <=, >, >=, BETWEEN, IN, LIKE or IS");
  if (subject.kind == OperandKind::unknown) return result(std::nullopt, negated);
  if (subject.kind == OperandKind::constant) return result(subject.value.nearest != 0, negated);
  if (Literal yes = Literal::of(true); subject.kind == OperandKind::attribute)
    return members(subject.value.text, {&yes, 1}, subject.place, negated);
  if (negated)
    write_negation(subject.code, out_);
  else
    out_.append(subject.code);
  check_size(subject.place);
}

// All of nothing is true, and any of it false.
void TestWriter::result(std::optional<bool> truth, bool negated) {
  (truth ? Step{*truth != negated ? Op::all : Op::any} : Step::unknown()).write(out_, [] {});
}

void TestWriter::members(Bytes attribute, std::span<Literal> list, std::size_t place, bool negated) {
  if (lexer_.origin() == SelectorOrigin::offered &&
      std::ranges::any_of(list, stands_for_many_identifiers, &Literal::nearest))
    lexer_.fail(place,
                "a number beyond a 64-bit integer would equal its neighbours too: write an identifier in single "
                "quotes, as a string");
  if (lexer_.origin() == SelectorOrigin::meant && std::ranges::any_of(list, is_rounded))
    return members_with_rounded_numbers(attribute, list, place, negated);
  Step{Op::member, negated, list.front().type, attribute}.write(out_, [&] { Members::write(out_, list); });
}

/// Such a number equals only a value that also has its digits, as a STOMP header does.
void TestWriter::members_with_rounded_numbers(Bytes attribute, std::span<Literal> list, std::size_t place,
                                              bool negated) {
  std::vector<Literal> exact, rounded, digits;
  for (const Literal& number : list) {
    if (!is_rounded(number)) {
      exact.push_back(number);
      continue;
    }
    lexer_.keep_digits(rounded.emplace_back(number), number.text);
    digits.push_back({.text = number.text});
  }
  Step{negated ? Op::all : Op::any}.write(out_, [&] {
    if (!exact.empty()) members(attribute, exact, place, negated);
    Step{negated ? Op::any : Op::all}.write(out_, [&] {
      members(attribute, rounded, place, negated);
      members(attribute, digits, place, negated);
    });
  });
}

void TestWriter::within(Bytes attribute, const Range& range, std::size_t place) {
  if (range.low.type == Facet::boolean) lexer_.fail(place, kBooleansHaveNoOrder);
  Step{Op::range, false, range.low.type, attribute}.write(out_, [&] { range.write(out_); });
}

Bytes TestWriter::attribute_of(const Operand& variable, Facet type) {
  if (variable.kind == OperandKind::attribute) return variable.value.text;
  if (type != Facet::number)
    lexer_.fail(variable.place,
                "arithmetic can be compared only with a number: write a name that has a hyphen in double quotes");
  return expression_ = expression_of(variable.code);
}

void TestWriter::check_size(std::size_t place) {
  if (out_.size() > most_bytes_) lexer_.fail(place, kRepeatsTooMuch, Code::filter_too_large);
}

}  // namespace weir
