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
  using Node = boost::container::small_vector<Word, 8>;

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
    if (depth > kDeepest) fail();
    if (keyword("not")) {
      factor(depth + 1);
      return wrap(start, Op::negation);
    }
    sum(depth);
    if (const std::uint8_t wanted = relation()) {
      const std::size_t middle = out_.size();
      sum(depth);
      return join(start, middle, wanted);
    }
    const bool is = keyword("is"), negated = keyword("not");
    if (is)
      null_test(start);
    else if (keyword("between"))
      between(start, depth);
    else if (keyword("in"))
      members(start, depth);
    else if (keyword("like"))
      like(start);
    else
      expect(!negated);
    if (negated) wrap(start, Op::negation);
  }

  void sum(int depth) {
    const std::size_t start = out_.size();
    product(depth);
    for (bool adds; (adds = sign("+")) || sign("-");) {
      product(++depth);
      wrap(start, adds ? Op::add : Op::subtract);
    }
  }

  void product(int depth) {
    const std::size_t start = out_.size();
    primary(depth);
    for (Op op; (op = sign("*")   ? Op::multiply
                      : sign("/") ? Op::divide
                      : sign("%") ? Op::modulo
                                  : Op::all) != Op::all;) {
      primary(++depth);
      wrap(start, op);
    }
  }

  /// Always writes one node.
  void primary(int depth) {
    const std::size_t start = out_.size();
    if (depth > kDeepest) fail();
    if (const auto value = literal()) {
      literal_node(*value);
    } else if (sign("(")) {
      disjunction(depth + 1);
      expect(sign(")"));
    } else if (const bool is_plus = sign("+"); is_plus || sign("-")) {
      literal_node(Datum::of_integer(0));
      primary(depth + 1);
      wrap(start, is_plus ? Op::add : Op::subtract);
    } else if (keyword("null") || !attribute()) {
      literal_node({});
    } else {
      leaf(Op::column, 0);
    }
  }

  /// Takes the node at `start` off the output.
  Node take(std::size_t start) {
    Node node(out_.begin() + start, out_.end());
    out_.resize(start);
    return node;
  }

  /// If the node at `start` is an attribute, it becomes the one that the next leaves test.
  bool is_attribute(std::size_t start) {
    column_ = header_of(&out_[start]).column;
    return header_of(&out_[start]).op == Op::column;
  }

  /// Makes a comparison of the last two nodes. That of an attribute with a literal is a leaf, which is quicker.
  void join(std::size_t left, std::size_t right, std::uint8_t wanted) {
    const auto is_literal = [&](std::size_t at) {
      return header_of(&out_[at]).op == Op::literal && literal_of(&out_[at]).kind != Datum::Kind::absent;
    };
    if (is_literal(right) && is_attribute(left)) {
      compare(wanted, literal_of(&take(left)[right - left]));
    } else if (is_literal(left) && is_attribute(right)) {
      compare((wanted & kEqual) | (wanted & kLess ? kGreater : 0) | (wanted & kGreater ? kLess : 0),
              literal_of(take(left).data()));
    } else {
      wrap(left, Op::compare, wanted);
    }
  }

  void compare_with_next(const Node& subject, std::uint8_t wanted, int depth) {
    const std::size_t start = out_.size();
    out_.insert(out_.end(), subject.begin(), subject.end());
    sum(depth);
    join(start, start + subject.size(), wanted);
  }

  void null_test(std::size_t start) {
    expect(keyword("null"));
    if (!is_attribute(start)) return wrap(start, Op::lacks);
    take(start);
    leaf(Op::is_null, 0);
  }

  void between(std::size_t start, int depth) {
    const Node subject = take(start);
    compare_with_next(subject, kGreater | kEqual, depth);
    expect(keyword("and"));
    compare_with_next(subject, kLess | kEqual, depth);
    wrap(start, Op::all);
  }

  void like(std::size_t start) {
    const std::string pattern(required_literal().text());
    const std::string_view escape = keyword("escape") ? required_literal().text() : "";
    const std::uint8_t detail = escape.empty() ? 0 : escape.front();
    if (is_attribute(start)) {
      take(start);
      text_leaf(Op::like, detail, pattern);
    } else {
      literal_node(Datum::of_text(pattern));
      wrap(start, Op::is_like, detail);
    }
  }

  void members(std::size_t start, int depth) {
    const bool is_plain = is_attribute(start);
    const Node subject = take(start);
    boost::container::small_vector<Word, 64> hashes;
    if (!sign("(")) return element_test(subject);
    do {
      if (is_plain && rest_.starts_with('\''))
        hashes.push_back(quoted().bits);
      else
        compare_with_next(subject, kEqual, depth);
    } while (sign(","));
    expect(sign(")"));
    const bool only_texts = out_.size() == start;
    std::ranges::sort(hashes);
    hashes.erase(std::unique(hashes.begin(), hashes.end()), hashes.end());
    column_ = header_of(subject.data()).column;
    if (!hashes.empty()) leaf(Op::among_texts, 0, {hashes.data(), hashes.size()});
    if (!only_texts) wrap(start, Op::any);
  }

  /// The rest of `'text' IN name`. The loads' arrays hold only strings.
  void element_test(const Node& subject) {
    const bool is_text =
        header_of(subject.data()).op == Op::literal && literal_of(subject.data()).kind == Datum::Kind::text;
    expect(is_text);
    if (is_text && attribute())
      text_leaf(Op::has_element, 0, literal_of(subject.data()).text());
    else
      leaf(Op::constant, std::uint8_t(Truth::unknown));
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

  void literal_node(const Datum& value) {
    const std::size_t start = out_.size();
    leaf(Op::literal, std::uint8_t(value.kind), {&value.bits, 1});
    if (value.kind != Datum::Kind::text) return;
    out_.push_back(value.length);
    out_.resize(out_.size() + 1 + value.length / sizeof(Word));
    std::memcpy(&out_[start + 3], value.characters, value.length);
    out_[start] =
        std::bit_cast<Word>(Header{Op::literal, std::uint8_t(value.kind), 0, std::uint32_t(out_.size() - start)});
  }

  /// Makes everything written since `start` the children of a new node.
  void wrap(std::size_t start, Op op, std::uint8_t detail = 0) {
    out_.insert(out_.begin() + start,
                std::bit_cast<Word>(Header{op, detail, 0, std::uint32_t(1 + out_.size() - start)}));
  }

  // ---- Input ----

  /// Whether some event may have the attribute.
  bool attribute() {
    const std::size_t length = std::ranges::find_if_not(rest_, is_in_name) - rest_.begin();
    if (length == 0 && !rest_.starts_with('"')) fail();
    column_ = find_column(columns_, rest_.starts_with('"') ? quoted().text() : rest_.substr(0, length));
    advance(length);
    return column_.has_value();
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
    if (is_at_number()) return number();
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
    const char quote = rest_.front();
    text_.clear();
    for (std::size_t i = 1; i < rest_.size(); text_ += rest_[i++])
      if (rest_[i] == quote && (++i == rest_.size() || rest_[i] != quote)) {
        advance(i);
        return Datum::of_text(text_);
      }
    fail();
    return Datum{};
  }

  bool is_at_number() const {
    std::string_view digits = rest_.substr(rest_.starts_with('-') || rest_.starts_with('+'));
    digits.remove_prefix(digits.starts_with('.'));
    return !digits.empty() && is_digit(digits.front());
  }

  Datum number() {
    const bool is_hex = rest_.substr(0, 3).find_first_of("xX") != rest_.npos;
    std::string text(1, rest_.front());
    std::size_t length = 1;
    for (; length < rest_.size(); ++length) {
      const char next = rest_[length];
      if (!is_in_name(next) && !((next == '+' || next == '-') && text.back() == (is_hex ? 'p' : 'e'))) break;
      if (next != '_') text += static_cast<char>(next | 32);
    }
    const bool is_negative = text.front() == '-';
    if (is_negative || text.front() == '+') text.erase(0, 1);
    const int base = text.starts_with("0x") ? 16 : text.starts_with("0b") ? 2 : 10;
    if (base != 10) text.erase(0, 2);
    const bool is_real = text.find_first_of(base == 16 ? "p" : ".edf") != text.npos;
    if (is_real ? text.ends_with('d') || text.ends_with('f') : text.ends_with('l')) text.pop_back();

    const char *begin = text.data(), *end = begin + text.size();
    std::uint64_t whole = 0;
    double real = 0;
    const auto read =
        is_real ? std::from_chars(begin, end, real, base == 16 ? std::chars_format::hex : std::chars_format::general)
                : std::from_chars(begin, end, whole, base);
    if (read.ec == std::errc{} && read.ptr == end && (base != 10 || whole <= (1ULL << 63) - !is_negative))
      advance(length);
    else
      fail();
    return is_real ? Datum::of_real(is_negative ? -real : real) : Datum::of_integer(is_negative ? 0 - whole : whole);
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
  std::optional<Column> column_;  ///< The attribute that leaves test.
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
