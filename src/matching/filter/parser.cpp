#include "matching/filter/parser.h"

#include <fmt/format.h>

#include <boost/container/small_vector.hpp>

#include "matching/filter/filter.h"
#include "matching/filter/lexer.h"
#include "matching/filter/like.h"
#include "matching/filter/program.h"

namespace weir {
namespace {

bool is_comparison(Token token) { return token >= Token::equal && token <= Token::at_least; }

/// The comparison that says the same with its sides swapped.
Token mirrored(Token comparison) {
  if (comparison == Token::less) return Token::greater;
  if (comparison == Token::greater) return Token::less;
  if (comparison == Token::at_most) return Token::at_least;
  return comparison == Token::at_least ? Token::at_most : comparison;
}

struct Limits {
  std::size_t bytes, depth, comparisons;
};

Limits limits_for(Bytes selector) {
  if (selector.starts_with(kTranslatedPrefix))
    return {kMaxTranslatedBytes, kMaxTranslatedDepth, kMaxTranslatedComparisons};
  return {kMaxSelectorBytes, kMaxSelectorDepth, kMaxSelectorComparisons};
}

/// Recursive descent, one function for each rule in docs/selectors.md. `negated` carries NOT down to the tests.
class Parser {
 public:
  Parser(Bytes selector, Buffer& out, SelectorOrigin origin)
      : lexer_(selector, origin), out_(out), limits_(limits_for(selector)) {}

  Error parse() {
    disjunction(false);
    if (lexer_.token() != Token::end) fail("expected AND, OR or the end of the selector");
    return lexer_.error();
  }

 private:
  void disjunction(bool negated) {
    const std::size_t opened = Step{negated ? Op::all : Op::any}.open(out_);
    do conjunction(negated);
    while (lexer_.take(Token::or_));
    Step::close(out_, opened);
  }

  void conjunction(bool negated) {
    const std::size_t opened = Step{negated ? Op::any : Op::all}.open(out_);
    do factor(negated);
    while (lexer_.take(Token::and_));
    Step::close(out_, opened);
  }

  void factor(bool negated) {
    while (lexer_.take(Token::not_)) negated = !negated;
    if (lexer_.token() == Token::open) {
      if (exceeds(++depth_, limits_.depth, "levels of parentheses")) return;
      lexer_.advance();
      disjunction(negated);
      expect(Token::close, "expected AND, OR or )");
      --depth_;
      return;
    }
    if (exceeds(++comparisons_, limits_.comparisons, "comparisons")) return;
    if (lexer_.token() == Token::literal) return literal_first(negated);
    if (lexer_.token() != Token::name) return fail("expected a comparison, such as size > 10");
    test(name(), negated);
  }

  void literal_first(bool negated) {
    const Literal value = literal();
    const Token comparison = lexer_.token();
    if (is_comparison(comparison)) {
      lexer_.advance();
      compare(name(), mirrored(comparison), value, negated);
    } else if (value.type == Facet::boolean) {
      emit({(value.nearest != 0) != negated ? Op::all : Op::any}, [] {});  // All of nothing is true, any of it false.
    } else {
      fail("expected =, <>, <, <=, > or >=");
    }
  }

  void test(Bytes attribute, bool negated) {
    if (const Token comparison = lexer_.token(); is_comparison(comparison)) {
      lexer_.advance();
      return compare(attribute, comparison, literal(), negated);
    }
    if (lexer_.take(Token::is)) {
      const bool present = lexer_.take(Token::not_);
      expect(Token::null, "expected NULL");
      return emit({Op::present, negated == present, Facet::presence, attribute}, [] {});
    }
    const bool inverted = lexer_.take(Token::not_);
    if (lexer_.take(Token::between)) return between(attribute, negated != inverted);
    if (lexer_.take(Token::in)) return in(attribute, negated != inverted);
    if (lexer_.take(Token::like)) return like(attribute, negated != inverted);
    fail(inverted ? "expected BETWEEN, IN or LIKE" : "expected =, <>, <, <=, >, >=, BETWEEN, IN, LIKE or IS");
  }

  void compare(Bytes attribute, Token comparison, Literal value, bool negated) {
    if (comparison == Token::equal || comparison == Token::unequal)
      return members(attribute, {&value, 1}, negated != (comparison == Token::unequal));
    const bool below = (comparison == Token::less || comparison == Token::at_most) != negated;
    const bool closed = (comparison == Token::at_most || comparison == Token::at_least) != negated;
    Range range{.low = value, .high = value};
    Range::End& end = below ? range.high_end : range.low_end;
    end = closed ? Range::End::closed : Range::End::open;
    within(attribute, range);
  }

  void between(Bytes attribute, bool negated) {
    const Literal low = literal();
    expect(Token::and_, "expected AND");
    const Literal high = literal_like(low);
    if (!negated) return within(attribute, {Range::End::closed, Range::End::closed, low, high});
    emit({Op::any}, [&] {
      compare(attribute, Token::less, low, false);
      compare(attribute, Token::greater, high, false);
    });
  }

  void in(Bytes attribute, bool negated) {
    expect(Token::open, "expected (");
    boost::container::small_vector<Literal, 16> list{literal()};
    while (!exceeds(++members_, kMaxSelectorMembers, "members of IN lists") && lexer_.take(Token::comma))
      list.push_back(literal_like(list.front()));
    expect(Token::close, "expected a comma or )");
    members(attribute, {list.data(), list.size()}, negated);
  }

  void like(Bytes attribute, bool negated) {
    if (exceeds(lexer_.value().text.size(), kMaxPatternBytes, "bytes in a pattern")) return;
    const Bytes written = string("expected a pattern in single quotes");
    const std::size_t place = literal_place_;
    if (written.find_first_of(kWildcards) != Bytes::npos) return lexer_.fail(place, "this pattern is not UTF-8");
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
    if (Literal whole{.text = pattern}; pattern.find_first_of(kWildcards) == Bytes::npos)
      return members(attribute, {&whole, 1}, negated);
    emit({Op::like, negated, Facet::text, attribute}, [&] { out_.append(pattern); });
  }

  Bytes escape_character() {
    const Bytes escape = string("expected a character in single quotes");
    if (std::ranges::count_if(escape, [](char byte) { return (byte & 0xc0) != 0x80; }) != 1)
      lexer_.fail(literal_place_, "ESCAPE takes exactly one character");
    return escape;
  }

  Bytes name() {
    const Bytes text = lexer_.value().text;
    if (lexer_.token() == Token::name && (text.empty() || text.size() > kMaxAttributeNameBytes))
      fail(fmt::format("an attribute's name must have 1 to {} bytes", kMaxAttributeNameBytes));
    return expect(Token::name, "expected an attribute's name") ? text : Bytes{};
  }

  Literal literal() {
    const Literal value = lexer_.value();
    literal_place_ = lexer_.place();
    const char* problem = lexer_.token() == Token::null ? "to test for an absent attribute, write IS NULL"
                                                        : "expected a number, a string in single quotes, TRUE or FALSE";
    return expect(Token::literal, problem) ? value : Literal{};
  }

  Literal literal_like(const Literal& first) {
    const Literal value = literal();
    if (value.type != first.type) lexer_.fail(literal_place_, "this value is not of the same type as the first");
    return value;
  }

  Bytes string(std::string_view problem) {
    if (lexer_.token() != Token::literal || lexer_.value().type != Facet::text) fail(problem);
    return literal().text;
  }

  void members(Bytes attribute, std::span<Literal> list, bool negated) {
    if (lexer_.origin() == SelectorOrigin::offered &&
        std::ranges::any_of(list, stands_for_many_identifiers, &Literal::nearest))
      lexer_.fail(literal_place_,
                  "a number beyond a 64-bit integer would equal its neighbours too: write an identifier in single "
                  "quotes, as a string");
    emit({Op::member, negated, list.front().type, attribute}, [&] { Members::write(out_, list); });
  }

  void within(Bytes attribute, const Range& range) {
    if (range.low.type == Facet::boolean) lexer_.fail(literal_place_, "booleans have no order: use = or <>");
    emit({Op::range, false, range.low.type, attribute}, [&] { range.write(out_); });
  }

  template <class WriteOperand>
  void emit(const Step& step, WriteOperand write_operand) {
    const std::size_t opened = step.open(out_);
    write_operand();
    Step::close(out_, opened);
  }

  bool expect(Token token, std::string_view problem) {
    if (lexer_.take(token)) return true;
    fail(problem);
    return false;
  }
  void fail(std::string_view problem) { lexer_.fail(lexer_.place(), problem); }
  bool exceeds(std::size_t count, std::size_t limit, std::string_view what) {
    if (count > limit) lexer_.fail(lexer_.place(), fmt::format("more than {} {}", limit, what), Code::filter_too_large);
    return count > limit;
  }

  Lexer lexer_;
  Buffer& out_;
  const Limits limits_;
  std::size_t depth_ = 0, comparisons_ = 0, members_ = 0, literal_place_ = 0;
};

}  // namespace

Error parse_selector(Bytes selector, Buffer& program, SelectorOrigin origin) {
  if (const std::size_t limit = limits_for(selector).bytes; selector.size() > limit)
    return {Code::filter_too_large, fmt::format("the selector has {} bytes; the limit is {}", selector.size(), limit)};
  return Parser(selector, program, origin).parse();
}

}  // namespace weir
