#include "matching/filter/lexer.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>

#include "base/text.h"

namespace weir {
namespace {

constexpr bool is_digit(char c) { return c >= '0' && c <= '9'; }
bool is_space(char c) { return c == ' ' || (c >= '\t' && c <= '\r'); }
constexpr bool starts_name(char c) {
  return ((c | 0x20) >= 'a' && (c | 0x20) <= 'z') || c == '_' || c == '$' || (c & 0x80);
}

constexpr auto kContinuesName = [] {
  std::array<bool, 256> table{};
  for (int c = 0; c < 256; ++c) table[c] = starts_name(c) || is_digit(c) || c == '.';
  return table;
}();
constexpr auto continues_name = [](char c) { return kContinuesName[static_cast<std::uint8_t>(c)]; };

constexpr std::uint64_t fold_in(std::uint64_t word, char c) { return word << 8 | static_cast<std::uint8_t>(c | 0x20); }

/// Packs a short word, ignoring case, into a number that a switch can use.
constexpr std::uint64_t folded(Bytes word) {
  std::uint64_t number = 0;
  for (const char c : word) number = fold_in(number, c);
  return number;
}

/// Java lets underscores stand between digits. Returns false if one stands elsewhere.
bool remove_underscores(std::string& number, int radix) {
  const auto is_digit_at = [&](std::size_t at) {
    return is_digit(number[at]) || (radix == 16 && (number[at] | 0x20) >= 'a' && (number[at] | 0x20) <= 'f');
  };
  for (std::size_t first = 0, end = 0; (first = number.find('_', end)) != number.npos;) {
    end = std::min(number.find_first_not_of('_', first), number.size());
    if (first == 0 || !is_digit_at(first - 1) || !is_digit_at(end)) return false;
  }
  std::erase(number, '_');
  return true;
}

/// The selector around `place`, and a line with a caret under it.
std::string excerpt(Bytes text, std::size_t place) {
  constexpr std::size_t kContextBytes = 60;
  const auto continues = [&](std::size_t at) { return at < text.size() && (text[at] & 0xc0) == 0x80; };
  std::size_t from = place - std::min(place, kContextBytes), to = std::min(text.size(), place + kContextBytes);
  while (from < place && continues(from)) ++from;
  while (to > place && continues(to)) --to;
  std::string line = from > 0 ? "..." : "";
  std::size_t column = line.size();
  for (std::size_t at = from; at < to; ++at) {
    line += static_cast<std::uint8_t>(text[at]) < ' ' ? ' ' : text[at];
    column += at < place && !continues(at);
  }
  return fmt::format("  {}{}\n  {}^", as_utf8(line), to < text.size() ? "..." : "", std::string(column, ' '));
}

}  // namespace

[[gnu::noinline]] void Lexer::fail(std::size_t place, std::string_view problem, Code code) {
  if (error_.code == Code::ok) error_ = {code, fmt::format("{}\n{}", problem, excerpt(text_, place))};
  at_ = text_.size();
  token_ = Token::end;
}

[[gnu::flatten, gnu::noinline]] void Lexer::advance() {
  std::size_t at = at_;  // A local, because a member would be stored at each step.
  while (at < text_.size() && is_space(text_[at])) ++at;
  start_ = at_ = at;
  const char first = peek();
  if (at_ == text_.size())
    token_ = Token::end;
  else if (starts_name(first))
    read_word();
  else if (first == '\'' || first == '"')
    read_quoted(first);
  else if (is_digit(first) || ((first == '-' || first == '+' || first == '.') && is_at_number()))
    read_number();
  else
    read_symbol();
}

/// A sign belongs to the number after it, unless it follows an operand. The least integer could not be written
/// otherwise.
bool Lexer::is_at_number() const {
  const bool follows_operand =
      token_ == Token::name || token_ == Token::literal || token_ == Token::close || token_ == Token::null;
  const std::size_t sign = !follows_operand && (peek() == '-' || peek() == '+');
  return is_digit(peek(sign + (peek(sign) == '.')));
}

void Lexer::read_word() {
  std::size_t end = at_;
  std::uint64_t word = 0;
  std::uint8_t all_bits = 0;
  for (; end < text_.size() && continues_name(text_[end]); ++end) {
    word = fold_in(word, text_[end]);
    all_bits |= text_[end];
  }
  at_ = end;
  if (peek() == '[') [[unlikely]]
    return read_positions();
  const bool is_short = at_ - start_ <= sizeof word;
  value_ = {.text = text_.substr(start_, at_ - start_)};
  token_ = [&] {
    switch (is_short ? word : 0) {
      // clang-format off
      case folded("and"): return Token::and_;
      case folded("or"): return Token::or_;
      case folded("not"): return Token::not_;
      case folded("between"): return Token::between;
      case folded("in"): return Token::in;
      case folded("like"): return Token::like;
      case folded("escape"): return Token::escape;
      case folded("is"): return Token::is;
      case folded("null"): return Token::null;
      case folded("true"):
      case folded("false"): 
        value_ = Literal::of(word == folded("true"));
        return Token::literal;
      default: return Token::name;
        // clang-format on
    }
  }();
  if (all_bits & 0x80) check_characters(start_, at_, /*is_quoted=*/false);
}

/// The name goes on as `[0]`, `[0][1]` or `[0].price`. It is an element's name only if it is spelled just so.
[[gnu::noinline]] void Lexer::read_positions() {
  while (peek() == '[') {
    const std::size_t first = ++at_;
    while (is_digit(peek())) ++at_;
    if (at_ == first || peek() != ']' || (text_[first] == '0' && at_ > first + 1))
      return fail(first,
                  "a position is a whole number from 0, as in bids[0]; to test every element, write 'x' IN tags");
    ++at_;
    if (peek() != '.') continue;
    while (continues_name(peek())) ++at_;
    if (text_[at_ - 1] == '.') return fail(at_, "expected the name of a field");
  }
  token_ = Token::name;
  value_ = {.text = text_.substr(start_, at_ - start_)};
  check_characters(start_, at_, /*is_quoted=*/false);
}

[[gnu::noinline]] void Lexer::check_characters(std::size_t from, std::size_t to, bool is_quoted) {
  if (origin_ != SelectorOrigin::offered) return;
  if (const auto found = find_misleading_character(text_.substr(from, to - from), is_quoted))
    fail(from + found->place, found->problem);
}

/// A misleading character in the number is the better explanation.
void Lexer::fail_as_number(std::string_view problem) {
  const auto end = std::find_if_not(text_.begin() + start_ + 1, text_.end(), continues_name);
  check_characters(start_, end - text_.begin(), /*is_quoted=*/false);
  fail(start_, problem);
}

/// Up to 15 digits are a whole number that a double holds exactly, as it does the power of ten. One division then
/// rounds correctly. Longer integers are common too, as times and identifiers.
bool Lexer::read_short_number() {
  constexpr std::size_t kMaxDigits = 15, kMaxDigitsOfAnInteger = 19;
  static constexpr double kPowersOfTen[] = {1,   1e1, 1e2,  1e3,  1e4,  1e5,  1e6,  1e7,
                                            1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15};
  const bool is_negative = peek() == '-';
  const char *const first = text_.data() + at_ + is_negative, *const last = text_.data() + text_.size();
  const char* end = first;
  std::uint64_t digits = 0;
  const auto read_digits = [&] {
    const char* const from = end;
    for (; end != last && is_digit(*end); ++end) digits = digits * 10 + (*end - '0');
    return static_cast<std::size_t>(end - from);
  };
  const std::size_t whole = read_digits();
  is_integer_ = end == last || *end != '.';
  end += !is_integer_;
  const std::size_t decimals = read_digits();
  if (whole == 0 || (end != last && continues_name(*end))) return false;
  const bool is_long = whole + decimals > kMaxDigits;
  if (is_long && (!is_integer_ || whole > kMaxDigitsOfAnInteger || digits > INT64_MAX)) return false;
  at_ = end - text_.data();
  token_ = Token::literal;
  if (is_long) {
    value_ = Literal::of(static_cast<std::int64_t>(is_negative ? 0 - digits : digits));
    return true;
  }
  const double size = static_cast<std::int64_t>(digits) / kPowersOfTen[decimals];
  value_ = {Facet::number, !is_negative ? size : is_integer_ ? 0 - size : -size};  // The integer -0 is 0.
  return true;
}

void Lexer::read_number() {
  if (!read_short_number()) read_any_number();
}

/// Reads any of Java's numeric literals but an octal one.
[[gnu::noinline]] void Lexer::read_any_number() {
  const bool is_negative = peek() == '-';
  if (is_negative || peek() == '+') ++at_;
  const int radix = peek() != '0' ? 10 : (peek(1) | 0x20) == 'x' ? 16 : (peek(1) | 0x20) == 'b' ? 2 : 10;
  if (radix != 10) at_ += 2;
  const std::size_t first = at_;
  const char exponent = radix == 16 ? 'p' : 'e';
  bool has_exponent = false;
  for (; continues_name(peek()); ++at_) {
    if ((peek() | 0x20) != exponent) continue;
    has_exponent = true;
    if (peek(1) == '+' || peek(1) == '-') ++at_;
  }
  const Bytes written = text_.substr(first, at_ - first);
  std::string digits(written);
  if (digits.empty() || !remove_underscores(digits, radix)) return fail_as_number("this is not a number");
  const char last = digits.back() | 0x20;
  const bool has_real_suffix = (last == 'f' || last == 'd') && (radix == 10 || has_exponent);
  is_integer_ = !has_exponent && !has_real_suffix && digits.find('.') == digits.npos;
  if (has_real_suffix || (is_integer_ && last == 'l')) digits.pop_back();

  token_ = Token::literal;
  if (digits.empty() || (!is_integer_ && (radix == 2 || (radix == 16 && !has_exponent))))
    fail_as_number("this is not a number");
  else if (!is_integer_)
    read_real(digits, radix, is_negative);
  else if (radix == 10 && digits.size() > 1 && digits[0] == '0' && digits.size() != written.size())
    fail(start_, "octal numbers are not supported");  // Digits alone have always been decimal here.
  else
    read_whole(digits, radix, is_negative);
}

/// As in Java, a hexadecimal or binary literal gives all 64 bits, so that 0xFFFFFFFFFFFFFFFF is -1.
void Lexer::read_whole(Bytes digits, int radix, bool is_negative) {
  std::uint64_t bits = 0;
  const auto read = std::from_chars(digits.begin(), digits.end(), bits, radix);
  if (read.ptr != digits.end()) return fail_as_number("this is not a number");
  if (read.ec == std::errc{} && (radix != 10 || bits <= std::uint64_t{INT64_MAX} + is_negative)) {
    value_ = Literal::of(static_cast<std::int64_t>(is_negative ? 0 - bits : bits));
  } else if (origin_ != SelectorOrigin::offered && radix == 10) {
    is_integer_ = false;
    read_real(digits, radix, is_negative);
    if (origin_ == SelectorOrigin::meant) value_.text = unescaped_.emplace_front(is_negative ? "-" : "").append(digits);
  } else {
    fail(start_, "this number does not fit a 64-bit integer: write an identifier in single quotes, as a string");
  }
}

/// Events have no floats, so a literal that Java would round to one is a double here.
void Lexer::read_real(Bytes digits, int radix, bool is_negative) {
  double number = 0;
  const auto read = std::from_chars(digits.begin(), digits.end(), number,
                                    radix == 16 ? std::chars_format::hex : std::chars_format::general);
  if (read.ptr != digits.end()) return fail_as_number("this is not a number");
  if (read.ec != std::errc{}) return fail(start_, "this number is out of range");
  value_ = {Facet::number, is_negative ? -number : number};
  if (radix == 10) keep_digits(value_, digits);
  if (origin_ == SelectorOrigin::offered && radix == 10 && loses_digits(digits, number))
    fail(start_, fmt::format("this number has more digits than a double keeps: the nearest is {}", value_.nearest));
}

void Lexer::keep_digits(Literal& number, Bytes written) {
  if (number.is_large() && !written.empty()) number.text = unescaped_.emplace_front('.' + significant_digits(written));
}

[[gnu::noinline]] Bytes Lexer::unescape(Bytes quoted, char quote) {
  std::string& plain = unescaped_.emplace_front();
  for (std::size_t i = 0; i < quoted.size(); i += quoted[i] == quote ? 2 : 1) plain += quoted[i];
  return plain;
}

// Single quotes make a string and double quotes a name. Inside either, the quote is written twice.
void Lexer::read_quoted(char quote) {
  bool doubled = false;
  char all_bits = 0;
  std::size_t end = at_ + 1;
  for (;; end += 2) {
    for (; end < text_.size() && text_[end] != quote; ++end) all_bits |= text_[end];
    if (end >= text_.size()) return fail(start_, "this quote is never closed");
    if (end + 1 == text_.size() || text_[end + 1] != quote) break;
    doubled = true;
  }
  at_ = end + 1;
  Bytes inside = text_.substr(start_ + 1, end - start_ - 1);
  if (doubled) inside = unescape(inside, quote);
  token_ = quote == '\'' ? Token::literal : Token::name;
  value_ = {.text = inside};
  if (all_bits & 0x80) check_characters(start_ + 1, at_ - 1, /*is_quoted=*/true);
}

void Lexer::read_symbol() {
  const char first = text_[at_++];
  const auto then = [&](char second) {
    const bool follows = peek() == second;
    at_ += follows;
    return follows;
  };
  token_ = [&] {
    switch (first) {
      // clang-format off
      case ',': return Token::comma;
      case '(': return Token::open;
      case ')': return Token::close;
      case '=': return then('=') ? Token::end : Token::equal;
      case '<': return then('>') ? Token::unequal : then('=') ? Token::at_most : Token::less;
      case '>': return then('=') ? Token::at_least : Token::greater;
      case '!': return then('=') ? Token::unequal : Token::end;
      case '+': return Token::plus;
      case '-': return Token::minus;
      case '*': return Token::times;
      case '/': return Token::slash;
      case '%': return Token::percent;
      default: return Token::end;
        // clang-format on
    }
  }();
  if (token_ != Token::end) return;
  if (first == '[')
    return fail(start_, R"(a position follows a name at once, and within its quotes if it has any: "unit prices[0]")");
  const bool is_from_c = std::string_view("=&|!").find(first) != std::string_view::npos;
  fail(start_, is_from_c ? "unexpected character: write =, AND, OR and NOT, as in SQL" : "unexpected character");
}

}  // namespace weir
