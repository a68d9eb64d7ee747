#include "matching/filter/parser.h"

#include <fmt/format.h>

#include <boost/container/small_vector.hpp>

#include "matching/filter/filter.h"
#include "matching/filter/lexer.h"
#include "matching/filter/like.h"
#include "matching/filter/negation.h"
#include "matching/filter/test_writer.h"

namespace weir {
namespace {

bool is_comparison(Token token) { return token >= Token::equal && token <= Token::at_least; }
bool begins_test(Token token) {
  return is_comparison(token) || token == Token::is || token == Token::not_ || token == Token::between ||
         token == Token::in || token == Token::like;
}

struct NeverTrue {
  std::size_t place;
  std::string_view reason;
};

std::optional<NeverTrue> if_compared_with_null(const Operand& subject, const Operand& other) {
  const bool depends_on_event = subject.is_variable() || subject.kind == Operand::Kind::condition;
  if (!depends_on_event || other.kind != Operand::Kind::unknown) return std::nullopt;
  return NeverTrue{
      other.place,
      "this has no value, so the comparison is never true: to test for an absent attribute, write IS NULL"};
}

struct Limits {
  std::size_t bytes, depth, comparisons;
};

Limits limits_for(Bytes selector) {
  if (selector.starts_with(kTranslatedPrefix))
    return {kMaxTranslatedBytes, kMaxTranslatedDepth, kMaxTranslatedComparisons};
  return {kMaxSelectorBytes, kMaxSelectorDepth, kMaxSelectorComparisons};
}

/// Earlier versions kept no digits of large numbers, so what they stored may have grown.
std::size_t most_program_bytes(Bytes selector, SelectorOrigin origin) {
  constexpr std::size_t kForAny = 16 << 10, kForAByte = 32;
  return (kForAny + kForAByte * selector.size()) * (origin == SelectorOrigin::offered ? 1 : 2);
}

/// Of conditions that are operands. Earlier versions had no such limit, so what they stored gets all that a broker can
/// afford.
std::size_t most_bytes_of_operands(Bytes selector, SelectorOrigin origin) {
  constexpr std::size_t kMostOffered = 4 << 20, kMostStored = 64 << 20;
  return origin != SelectorOrigin::offered ? kMostStored
                                           : std::min(2 * most_program_bytes(selector, origin), kMostOffered);
}

/// Recursive descent, one function for each rule in docs/selectors.md. `negated` carries NOT down to the tests.
///
/// A parenthesis may open a condition or arithmetic, so every rule returns an Operand. A condition is written to the
/// program as it is read, and is taken out again in the rare case that it turns out to be an operand.
class Parser {
 public:
  Parser(Bytes selector, Buffer& out, SelectorOrigin origin, std::vector<Bytes>* tests)
      : selector_(selector),
        lexer_(selector, origin),
        out_(out),
        writer_(lexer_, out, most_program_bytes(selector, origin), most_bytes_of_operands(selector, origin)),
        limits_(limits_for(selector)),
        tests_(tests) {}

  Error parse() {
    if (lexer_.token() == Token::end)
      Step{Op::all}.write(out_, [] {});
    else
      make_condition(disjunction(false), false);
    if (lexer_.token() != Token::end) fail("expected AND, OR or the end of the selector");
    return lexer_.error();
  }

 private:
  using Kind = Operand::Kind;

  Operand disjunction(bool negated) { return series<Token::or_, &Parser::conjunction>(negated); }
  Operand conjunction(bool negated) { return series<Token::and_, &Parser::factor>(negated); }

  template <Token kSeparator, Operand (Parser::*kPart)(bool)>
  Operand series(bool negated) {
    const std::size_t opened = Step{negated == (kSeparator == Token::or_) ? Op::all : Op::any}.open(out_);
    Operand first = (this->*kPart)(negated);
    if (first.kind != Kind::condition && lexer_.token() != kSeparator) {
      out_.shrink_to(opened);
      return first;
    }
    make_condition(first, negated);
    while (lexer_.take(kSeparator)) make_condition((this->*kPart)(negated), negated);
    Step::close(out_, opened);
    first.kind = Kind::condition;
    return first;
  }

  Operand factor(bool negated) {
    const bool has_not = lexer_.token() == Token::not_, is_within_not = negated;
    const std::size_t tests_before = tests_read_;
    while (lexer_.take(Token::not_)) negated = !negated;
    test_place_ = lexer_.place();
    operators_ = 0;
    const std::size_t written = out_.size();
    Operand subject = sum(negated);
    if (begins_test(lexer_.token())) {
      if (subject.kind == Kind::condition) writer_.take_out(subject, written, negated);
      test(subject, negated);
      count_test(subject.place);
    } else if (has_not) {
      make_condition(subject, negated);
    } else {
      return subject;
    }
    // Within a NOT that is about other tests too, a test that cannot pass still has its use.
    if (never_true_ && !is_within_not && tests_read_ == tests_before + 1) refuse(*never_true_);
    subject.kind = Kind::condition;
    return subject;
  }

  void make_condition(const Operand& operand, bool negated) {
    if (operand.kind == Kind::condition) return;
    never_true_.reset();
    writer_.is_true(operand, negated);
    count_test(operand.place);
  }

  void count_test(std::size_t place) {
    ++tests_read_;
    if (exceeds(++comparisons_, limits_.comparisons, "comparisons") || !tests_) return;
    const Bytes test = selector_.substr(place, lexer_.place() - place);
    while (!tests_->empty() && tests_->back().data() >= test.data()) tests_->pop_back();
    tests_->push_back(test);
  }

  void test(const Operand& subject, bool negated) {
    never_true_.reset();
    if (const Token comparison = lexer_.token(); is_comparison(comparison)) {
      lexer_.advance();
      const Operand other = operand();
      if (const auto never = if_compared_with_null(subject, other)) refuse(*never);
      if (const auto never = if_compared_with_null(other, subject)) refuse(*never);
      return writer_.compare(subject, comparison, other, negated);
    }
    if (lexer_.take(Token::is)) {
      const bool present = lexer_.take(Token::not_);
      expect(Token::null, "expected NULL");
      // `reply-to IS NULL` would always be true.
      if (subject.kind == Kind::arithmetic && selector_[subject.place] != '(')
        lexer_.fail(subject.place, "write a name that has a hyphen in double quotes, and arithmetic in parentheses");
      return writer_.is_null(subject, negated != present);
    }
    negated = negated != lexer_.take(Token::not_);
    if (lexer_.take(Token::between)) return between(subject, negated);
    if (lexer_.take(Token::in)) return in(subject, negated);
    if (lexer_.take(Token::like)) return like(subject, negated);
    fail("expected BETWEEN, IN or LIKE");
  }

  void between(const Operand& subject, bool negated) {
    const Operand low = operand();
    expect(Token::and_, "expected AND");
    const Operand high = operand();
    if (!negated || low.kind == high.kind)
      never_true_ = if_compared_with_null(subject, low.kind == Kind::unknown ? low : high);
    writer_.between(subject, low, high, negated);
  }

  /// For a test that can never be true. Earlier versions accepted some of those, and the STOMP gateway writes some.
  void refuse(const NeverTrue& test) {
    if (lexer_.origin() == SelectorOrigin::offered && !selector_.starts_with(kTranslatedPrefix))
      lexer_.fail(test.place, test.reason);
  }

  void in(const Operand& subject, bool negated) {
    if (lexer_.token() == Token::name) return writer_.in_array(subject, word(), negated);
    if (!expect(Token::open, "expected (, or the name of an array")) return;
    boost::container::small_vector<Literal, 16> constants;
    std::vector<Operand> others;
    std::size_t place = 0;
    do {
      operators_ = 0;
      Operand member = operand();
      place = member.place;
      const bool is_alone = constants.empty() && others.empty() && lexer_.token() == Token::close;
      if (const auto never = if_compared_with_null(subject, member); never && (negated || is_alone))
        never_true_ = never;
      if (negated && subject.is_variable() && member.kind == Kind::constant && !constants.empty() &&
          member.value.type != constants.front().type)
        never_true_ = {place, "no value is unequal to values of different types: give the list one type"};
      if (member.kind == Kind::constant)
        constants.push_back(member.value);
      else if (!exceeds(++comparisons_, limits_.comparisons, "comparisons"))
        others.push_back(std::move(member));
    } while (!exceeds(++members_, kMaxSelectorMembers, "members of IN lists") && lexer_.take(Token::comma));
    if (expect(Token::close, "expected a comma or )"))
      writer_.in(subject, {constants.data(), constants.size()}, others, place, negated);
  }

  void like(const Operand& subject, bool negated) {
    if (exceeds(lexer_.value().text.size(), kMaxPatternBytes, "bytes in a pattern")) return;
    const std::size_t place = lexer_.place();
    const Bytes written = string("expected a pattern in single quotes");
    if (has_wildcard(written)) return lexer_.fail(place, "this pattern is not UTF-8");
    const Bytes escape = lexer_.take(Token::escape) ? escape_character() : Bytes{};

    std::string pattern;
    for (Bytes rest = written; !rest.empty(); rest.remove_prefix(1)) {
      if (!escape.empty() && rest.starts_with(escape)) {
        rest.remove_prefix(escape.size());
        if (rest.empty()) return lexer_.fail(place, "this pattern ends in its escape character");
        pattern += rest.front();
      } else {
        pattern += rest.front() == '%' ? kAnyRun : rest.front() == '_' ? kAnyCharacter : rest.front();
      }
    }
    writer_.like(subject, pattern, negated);
  }

  Bytes escape_character() {
    const std::size_t place = lexer_.place();
    const Bytes escape = string("expected a character in single quotes");
    if (std::ranges::count_if(escape, [](char byte) { return (byte & 0xc0) != 0x80; }) != 1)
      lexer_.fail(place, "ESCAPE takes exactly one character");
    return escape;
  }

  Bytes string(std::string_view problem) {
    const Literal value = lexer_.value();
    if (value.type != Facet::text) fail(problem);
    return expect(Token::literal, problem) ? value.text : Bytes{};
  }

  Operand operand() {
    const std::size_t written = out_.size();
    Operand read = sum(false);
    if (read.kind == Kind::condition) writer_.take_out(read, written, false);
    return read;
  }

  /// Most operands have no arithmetic, and skip the rules for it.
  Operand sum(bool negated) {
    Operand left = is_at_sign() || lexer_.token() == Token::open ? signed_primary(negated) : word();
    if (lexer_.token() >= Token::plus) finish_sum(left);
    return left;
  }

  bool is_at_sign() const { return lexer_.token() == Token::plus || lexer_.token() == Token::minus; }

  [[gnu::noinline]] void finish_sum(Operand& left) {
    for (finish_product(left); is_at_sign();) {
      const Opcode opcode = lexer_.token() == Token::plus ? Opcode::add : Opcode::subtract;
      lexer_.advance();
      Operand right = signed_primary(false);
      finish_product(right);
      apply(opcode, left, right);
    }
  }

  void finish_product(Operand& left) {
    while (lexer_.token() >= Token::times) {
      const Token sign = lexer_.token();
      lexer_.advance();
      apply(sign == Token::times   ? Opcode::multiply
            : sign == Token::slash ? Opcode::divide
                                   : Opcode::modulo,
            left, signed_primary(false));
    }
  }

  [[gnu::noinline]] Operand signed_primary(bool negated) {
    const std::size_t place = lexer_.place();
    const bool has_sign = is_at_sign();
    int negations = 0;
    for (; is_at_sign(); lexer_.advance()) negations += lexer_.token() == Token::minus;
    Operand read = lexer_.token() == Token::open ? parenthesised(negated) : word();
    read.place = place;
    const Bytes digits = read.value.text;
    // A plus sign too needs a number.
    if (has_sign && negations == 0) apply(Opcode::multiply, read, {Kind::constant, place, {Facet::number, 1}, true});
    for (; negations > 0 && lexer_.is_ok(); --negations) apply(Opcode::negate, read, read);
    if (has_sign && read.is_constant(Facet::number)) lexer_.keep_digits(read.value, digits);
    return read;
  }

  /// Reads a name, a literal or NULL.
  Operand word() {
    Operand read;  // With an initialiser, GCC would first fill all of it with zeros.
    read.place = lexer_.place();
    read.value = lexer_.value();
    read.is_integer = lexer_.is_integer();
    if (lexer_.take(Token::literal)) {
      read.kind = Kind::constant;
    } else if (lexer_.take(Token::name)) {
      read.kind = Kind::attribute;
      check_name(read);
    } else if (!lexer_.take(Token::null)) {
      fail(read.place == test_place_ ? "expected a comparison, such as size > 10"
                                     : "expected a number, a string in single quotes, TRUE, FALSE or a name");
    }
    return read;
  }

  Operand parenthesised(bool negated) {
    if (exceeds(++depth_, limits_.depth, "levels of parentheses")) return {};
    lexer_.advance();
    const std::size_t operators = operators_;
    Operand inner = disjunction(negated);
    operators_ = operators + (inner.kind == Kind::arithmetic ? operators_ : 0);
    expect(Token::close, "expected AND, OR or )");
    --depth_;
    return inner;
  }

  void check_name(Operand& attribute) {
    const Bytes name = attribute.value.text;
    const auto is = [&](Bytes word) { return std::ranges::equal(name, word, {}, [](char c) { return c & ~0x20; }); };
    if (name.empty() || name.size() > kMaxAttributeNameBytes)
      lexer_.fail(attribute.place, fmt::format("an attribute's name must have 1 to {} bytes", kMaxAttributeNameBytes));
    else if (is_expression(name))
      lexer_.fail(attribute.place, "this name is not UTF-8");
    else if (lexer_.token() == Token::open)
      lexer_.fail(attribute.place, "functions are not supported");
    else if (lexer_.token() == Token::literal && (is("XPATH") || is("XQUERY")))
      lexer_.fail(attribute.place, "XPath and XQuery are not supported");
    else
      return;
    attribute.kind = Kind::unknown;
  }

  /// Replaces `left` with the result. Negation has it as `right` too.
  void apply(Opcode opcode, Operand& left, const Operand& right) {
    if (!left.may_be_number() || !right.may_be_number())
      lexer_.fail((left.may_be_number() ? right : left).place, "arithmetic needs numbers");
    exceeds(++operators_, kMaxTestOperators, "arithmetic operators in one test");
    if (!lexer_.is_ok() || left.kind == Kind::unknown || right.kind == Kind::unknown) {
      left.kind = Kind::unknown;
      return;
    }
    left.code = ExpressionNode::of(opcode, node_of(left), opcode == Opcode::negate ? SmallBytes() : node_of(right));
    if (left.is_variable() || right.is_variable()) {
      left.kind = exceeds(left.code.size(), kMaxArithmeticBytes, "bytes of compiled arithmetic") ? Kind::unknown
                                                                                                 : Kind::arithmetic;
    } else if (const std::optional<Value> result = evaluate_expression(expression_of(left.code), EventView())) {
      left.value = Literal::of(*result);
      left.is_integer = type_of(*result) == Type::integer;
    } else {
      left.kind = Kind::unknown;
    }
  }

  bool expect(Token token, std::string_view problem) {
    if (lexer_.take(token)) return true;
    fail(problem);
    return false;
  }
  void fail(std::string_view problem) { lexer_.fail(lexer_.place(), problem); }
  bool exceeds(std::size_t count, std::size_t limit, std::string_view what) {
    if (count > limit) fail_as_too_large(limit, what);
    return count > limit;
  }
  [[gnu::cold, gnu::noinline]] void fail_as_too_large(std::size_t limit, std::string_view what) {
    lexer_.fail(lexer_.place(), fmt::format("more than {} {}", limit, what), Code::filter_too_large);
  }

  const Bytes selector_;
  Lexer lexer_;
  Buffer& out_;
  TestWriter writer_;
  const Limits limits_;
  std::vector<Bytes>* const tests_;
  std::size_t depth_ = 0, comparisons_ = 0, members_ = 0, operators_ = 0, test_place_ = 0, tests_read_ = 0;
  std::optional<NeverTrue> never_true_;  ///< Set if the last test cannot pass, with the NOTs that apply to it.
};

}  // namespace

Error parse_selector(Bytes selector, Buffer& program, SelectorOrigin origin) {
  if (const std::size_t limit = limits_for(selector).bytes; selector.size() > limit)
    return {Code::filter_too_large, fmt::format("the selector has {} bytes; the limit is {}", selector.size(), limit)};
  return Parser(selector, program, origin, nullptr).parse();
}

std::vector<Bytes> tests_in(Bytes selector) {
  std::vector<Bytes> tests;
  Buffer program;
  Parser(selector, program, SelectorOrigin::offered, &tests).parse();
  return tests;
}

}  // namespace weir
