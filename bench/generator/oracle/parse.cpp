#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cstring>

#include "bench/generator/oracle/predicate.h"
#include "bench/generator/oracle/program.h"

namespace weir::bench {
namespace {

using namespace program;

constexpr int kDeepest = 500;

bool is_digit(char c) { return c >= '0' && c <= '9'; }
bool is_in_name(char c) {
  return is_digit(c) || ((c | 32) >= 'a' && (c | 32) <= 'z') || c == '_' || c == '$' || c == '.' || (c & 0x80);
}

/// Recursive descent. After the first mistake the input counts as used up, so every loop ends.
class Parser {
 public:
  Parser(std::string_view selector, const ColumnNames& columns, std::vector<Word>& out)
      : rest_(selector), columns_(columns), out_(out) {}

  /// The text from the first mistake on, if there is one.
  std::optional<std::string_view> run() {
    skip_spaces();
    if (rest_.empty())
      leaf(Op::constant, std::uint8_t(Truth::yes));
    else
      disjunction(0);
    if (!rest_.empty()) fail();
    return mistake_;
  }

 private:
  void disjunction(int depth) {
    const std::size_t start = out_.size();
    int terms = 0;
    do {
      conjunction(depth);
      ++terms;
    } while (keyword("or"));
    if (terms > 1) wrap(start, Op::any);
  }

  void conjunction(int depth) {
    const std::size_t start = out_.size();
    int terms = 0;
    do {
      const std::size_t term = out_.size();
      factor(depth);
      ++terms;
      // An AND within an AND, as every BETWEEN makes, needs no node of its own.
      if (term < out_.size() && header_of(&out_[term]).op == Op::all) {
        out_.erase(out_.begin() + term);
        ++terms;
      }
    } while (keyword("and"));
    if (terms > 1) wrap(start, Op::all);
  }

  void factor(int depth) {
    const std::size_t start = out_.size();
    if (depth > kDeepest) return fail();
    if (keyword("not")) {
      factor(depth + 1);
      return wrap(start, Op::negation);
    }
    if (sign("(")) {
      disjunction(depth + 1);
      return expect(sign(")"));
    }
    if (const auto first = literal()) return reversed_comparison(*first);
    attribute();
    const bool is = keyword("is"), negated = keyword("not");
    if (is)
      null_test();
    else
      condition();
    if (negated) wrap(start, Op::negation);
  }

  void null_test() {
    expect(keyword("null"));
    if (column_)
      leaf(Op::is_null, 0);
    else
      leaf(Op::constant, std::uint8_t(Truth::yes));
  }

  void condition() {
    const std::size_t start = out_.size();
    if (const auto wanted = relation()) {
      compare(wanted, required_literal());
    } else if (keyword("between")) {
      compare(kGreater | kEqual, required_literal());
      expect(keyword("and"));
      compare(kLess | kEqual, required_literal());
      wrap(start, Op::all);
    } else if (keyword("in")) {
      members();
    } else if (keyword("like")) {
      const std::string pattern(required_literal().text());
      const std::string_view escape = keyword("escape") ? required_literal().text() : "";
      text_leaf(Op::like, escape.empty() ? 0 : escape.front(), pattern);
    } else {
      compare(kEqual, Datum::of_boolean(true));
    }
    if (!column_) make_unknown(start);
  }

  void reversed_comparison(Datum first) {
    const std::size_t start = out_.size();
    const std::uint8_t wanted = relation();
    if (!wanted && first.kind == Datum::Kind::boolean)
      return leaf(Op::constant, std::uint8_t(first.bits ? Truth::yes : Truth::no));
    expect(wanted);
    attribute();
    compare((wanted & kEqual) | (wanted & kLess ? kGreater : 0) | (wanted & kGreater ? kLess : 0), first);
    if (!column_) make_unknown(start);
  }

  void members() {
    const std::size_t start = out_.size();
    boost::container::small_vector<Word, 64> hashes;
    expect(sign("("));
    do {
      const Datum member = required_literal();
      if (member.kind == Datum::Kind::text)
        hashes.push_back(member.bits);
      else
        compare(kEqual, member);
    } while (sign(","));
    expect(sign(")"));
    const bool only_texts = out_.size() == start;
    std::ranges::sort(hashes);
    hashes.erase(std::unique(hashes.begin(), hashes.end()), hashes.end());
    if (!hashes.empty()) leaf(Op::among_texts, 0, {hashes.data(), hashes.size()});
    if (!only_texts) wrap(start, Op::any);
  }

  void compare(std::uint8_t wanted, const Datum& with) {
    using Kind = Datum::Kind;
    if (with.kind == Kind::text && wanted != kEqual) return text_leaf(Op::compare_text, wanted, with.text());
    const Op op = with.kind == Kind::text      ? Op::among_texts
                  : with.kind == Kind::integer ? Op::compare_integer
                  : with.kind == Kind::real    ? Op::compare_real
                                               : Op::compare_boolean;
    leaf(op, wanted, {&with.bits, 1});
  }

  // ---- Output ----

  void leaf(Op op, std::uint8_t detail, std::span<const Word> operands = {}) {
    out_.push_back(std::bit_cast<Word>(Header{op, detail, column_.value_or(0), std::uint32_t(1 + operands.size())}));
    for (const Word operand : operands) out_.push_back(operand);
  }

  void text_leaf(Op op, std::uint8_t detail, std::string_view text) {
    std::vector<Word> operand(2 + text.size() / sizeof(Word));
    operand[0] = text.size();
    std::memcpy(&operand[1], text.data(), text.size());
    leaf(op, detail, operand);
  }

  /// Makes everything written since `start` the children of a new node.
  void wrap(std::size_t start, Op op) {
    out_.insert(out_.begin() + start, std::bit_cast<Word>(Header{op, 0, 0, std::uint32_t(1 + out_.size() - start)}));
  }

  void make_unknown(std::size_t start) {
    out_.resize(start);
    leaf(Op::constant, std::uint8_t(Truth::unknown));
  }

  // ---- Input ----

  void attribute() {
    const std::size_t length = std::ranges::find_if_not(rest_, is_in_name) - rest_.begin();
    column_ = find_column(columns_, rest_.substr(0, length));
    if (length > 0)
      advance(length);
    else
      fail();
  }

  std::uint8_t relation() {
    if (sign("<>") || sign("!=")) return kLess | kGreater;
    if (sign("<=")) return kLess | kEqual;
    if (sign(">=")) return kGreater | kEqual;
    return sign("<") ? kLess : sign(">") ? kGreater : sign("=") ? kEqual : 0;
  }

  /// A text is valid until the next literal is read.
  std::optional<Datum> literal() {
    const char first = rest_.empty() ? 0 : rest_.front();
    if (first == '\'') return quoted();
    if (is_digit(first) || first == '-' || first == '+' || first == '.') return number();
    if (keyword("true")) return Datum::of_boolean(true);
    if (keyword("false")) return Datum::of_boolean(false);
    return std::nullopt;
  }

  Datum required_literal() {
    const auto found = literal();
    expect(found.has_value());
    return found.value_or(Datum{});
  }

  Datum quoted() {
    text_.clear();
    for (std::size_t i = 1; i < rest_.size(); text_ += rest_[i++])
      if (rest_[i] == '\'' && (++i == rest_.size() || rest_[i] != '\'')) {
        advance(i);
        return Datum::of_text(text_);
      }
    fail();
    return Datum{};
  }

  Datum number() {
    if (rest_.front() == '+') rest_.remove_prefix(1);
    const char *begin = rest_.data(), *end = begin + rest_.size();
    std::int64_t integer = 0;
    const auto whole = std::from_chars(begin, end, integer);
    if (whole.ec == std::errc{} && (whole.ptr == end || (*whole.ptr != '.' && (*whole.ptr | 32) != 'e'))) {
      advance(whole.ptr - begin);
      return Datum::of_integer(integer);
    }
    double real = 0;
    const auto fractional = std::from_chars(begin, end, real);
    if (fractional.ec == std::errc{})
      advance(fractional.ptr - begin);
    else
      fail();
    return Datum::of_real(real);
  }

  bool keyword(std::string_view lower_case) {
    const std::size_t length = lower_case.size();
    if (rest_.size() < length || (rest_.size() > length && is_in_name(rest_[length]))) return false;
    for (std::size_t i = 0; i < length; ++i)
      if ((rest_[i] | 32) != lower_case[i]) return false;
    advance(length);
    return true;
  }

  bool sign(std::string_view text) {
    if (!rest_.starts_with(text)) return false;
    advance(text.size());
    return true;
  }
  void advance(std::size_t length) {
    rest_.remove_prefix(length);
    skip_spaces();
  }
  void skip_spaces() {
    while (!rest_.empty() && static_cast<unsigned char>(rest_.front()) <= ' ') rest_.remove_prefix(1);
  }
  void expect(bool found) {
    if (!found) fail();
  }
  void fail() {
    if (!mistake_) mistake_ = rest_;
    rest_ = "";
  }

  std::string_view rest_;
  const ColumnNames& columns_;
  std::vector<Word>& out_;
  std::optional<Column> column_;  ///< The attribute of the condition being read, unless no event has it.
  std::string text_;
  std::optional<std::string_view> mistake_;
};

}  // namespace

Result<Predicate> Predicate::parse(std::string_view selector, const ColumnNames& columns) {
  thread_local std::vector<Word> words;
  words.clear();
  if (const auto mistake = Parser(selector, columns, words).run())
    return Error{Code::invalid_filter, fmt::format("cannot read \"{:.80}\" at \"{:.20}\"", selector, *mistake)};
  auto program = std::make_shared_for_overwrite<Word[]>(words.size());
  std::ranges::copy(words, program.get());
  Predicate parsed;
  parsed.program_ = std::move(program);
  return parsed;
}

}  // namespace weir::bench
