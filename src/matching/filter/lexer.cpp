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

/// Packs a short word, ignoring case, into a number that a switch can use.
constexpr std::uint64_t folded(Bytes word) {
  std::uint64_t number = 0;
  for (const char c : word) number = number << 8 | static_cast<std::uint8_t>(c | 0x20);
  return word.size() <= sizeof number ? number : 0;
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

void Lexer::fail(std::size_t place, std::string_view problem, Code code) {
  if (error_.code == Code::ok) error_ = {code, fmt::format("{}\n{}", problem, excerpt(text_, place))};
  at_ = text_.size();
  token_ = Token::end;
}

void Lexer::advance() {
  while (is_space(peek())) ++at_;
  start_ = at_;
  const char first = peek();
  if (at_ == text_.size())
    token_ = Token::end;
  else if (starts_name(first))
    read_word();
  else if (is_digit(first) || first == '.' || first == '-' || first == '+')
    read_number();
  else if (first == '\'' || first == '"')
    read_quoted(first);
  else
    read_symbol();
}

void Lexer::read_word() {
  at_ = std::find_if_not(text_.begin() + at_, text_.end(), continues_name) - text_.begin();
  value_ = {.text = text_.substr(start_, at_ - start_)};
  token_ = [&] {
    switch (const std::uint64_t word = folded(value_.text)) {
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
  check_characters(start_, at_, /*is_quoted=*/false);
}

void Lexer::check_characters(std::size_t from, std::size_t to, bool is_quoted) {
  if (origin_ == SelectorOrigin::stored) return;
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
/// rounds correctly.
bool Lexer::read_short_number() {
  constexpr std::size_t kMaxDigits = 15;
  double digits = 0, scale = 1;
  std::size_t length = 0;
  for (; is_digit(peek(length)) && length < kMaxDigits; ++length) digits = digits * 10 + (peek(length) - '0');
  if (length == 0) return false;
  if (peek(length) == '.')
    for (++length; is_digit(peek(length)) && length <= kMaxDigits; ++length, scale *= 10)
      digits = digits * 10 + (peek(length) - '0');
  if (continues_name(peek(length))) return false;
  at_ += length;
  token_ = Token::literal;
  value_ = {Facet::number, digits / scale};
  return true;
}

void Lexer::read_number() {
  if (read_short_number()) return;
  if (peek() == '+' && peek(1) != '-') ++at_;
  const std::size_t sign = peek() == '-';
  if (!is_digit(peek(sign)) && !(peek(sign) == '.' && is_digit(peek(sign + 1))))
    return fail_as_number("expected a number");
  const char *first = text_.data() + at_, *last = text_.data() + text_.size();
  token_ = Token::literal;

  std::int64_t integer;
  std::from_chars_result read = std::from_chars(first, last, integer);
  const bool is_whole = read.ptr != first && (read.ptr == last || (*read.ptr != '.' && (*read.ptr | 0x20) != 'e'));
  if (is_whole && read.ec == std::errc{}) {
    value_ = Literal::of(integer);
  } else if (is_whole && origin_ == SelectorOrigin::offered) {
    return fail(start_, "this number does not fit a 64-bit integer: write an identifier in single quotes, as a string");
  } else {
    value_ = {Facet::number};
    read = std::from_chars(first, last, value_.nearest);
    if (read.ec != std::errc{}) return fail(start_, "this number is out of range");
    if (origin_ == SelectorOrigin::offered && loses_digits({first, read.ptr}, value_.nearest))
      return fail(start_,
                  fmt::format("this number has more digits than a double keeps: the nearest is {}", value_.nearest));
  }
  at_ = read.ptr - text_.data();
  if (continues_name(peek())) fail_as_number("this is not a number");
}

// Single quotes make a string and double quotes a name. Inside either, the quote is written twice.
void Lexer::read_quoted(char quote) {
  bool doubled = false;
  for (++at_; peek() != quote || peek(1) == quote; ++at_) {
    if (at_ >= text_.size()) return fail(start_, "this quote is never closed");
    if (peek() == quote) {
      doubled = true;
      ++at_;
    }
  }
  Bytes inside = text_.substr(start_ + 1, at_++ - start_ - 1);
  if (doubled) {
    std::string& plain = unescaped_.emplace_front();
    for (std::size_t i = 0; i < inside.size(); i += inside[i] == quote ? 2 : 1) plain += inside[i];
    inside = plain;
  }
  token_ = quote == '\'' ? Token::literal : Token::name;
  value_ = {.text = inside};
  check_characters(start_ + 1, at_ - 1, /*is_quoted=*/true);
}

void Lexer::read_symbol() {
  const auto is = [&](Bytes symbol, Token token) {
    if (peek() != symbol[0] || (symbol.size() > 1 && peek(1) != symbol[1])) return false;
    at_ += symbol.size();
    token_ = token;
    return true;
  };
  if (!(is(",", Token::comma) || is("(", Token::open) || is(")", Token::close) || is("=", Token::equal) ||
        is("<>", Token::unequal) || is("<=", Token::at_most) || is("<", Token::less) || is(">=", Token::at_least) ||
        is(">", Token::greater)))
    fail(start_, peek() == '!' && peek(1) == '=' ? "write <> for \"not equal\"" : "unexpected character");
}

}  // namespace weir
