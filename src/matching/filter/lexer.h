#pragma once

#include <forward_list>
#include <string>

#include "base/buffer.h"
#include "matching/filter/misleading.h"
#include "matching/filter/program.h"
#include "weir/error.h"

namespace weir {

enum class Token : std::uint8_t {
  end,
  name,
  literal,
  open,
  close,
  comma,
  equal,
  unequal,
  less,
  at_most,
  greater,
  at_least,
  and_,
  or_,
  not_,
  between,
  in,
  like,
  escape,
  is,
  null,
  plus,  ///< This and those that follow are arithmetic.
  minus,
  times,  ///< This and those that follow bind more tightly than the two before.
  slash,
  percent,
};

/// Splits a selector into tokens, and keeps the first error. After an error it yields only Token::end, so a parser
/// unwinds by itself and needs to check for errors only once, at the end. The text must outlive the lexer.
class Lexer {
 public:
  explicit Lexer(Bytes text, SelectorOrigin origin = SelectorOrigin::offered) : text_(text), origin_(origin) {
    advance();
  }

  SelectorOrigin origin() const { return origin_; }
  Token token() const { return token_; }
  std::size_t place() const { return start_; }
  /// The value of a literal token. For a name token, its `text` is the name. Strings last as long as the lexer.
  const Literal& value() const { return value_; }
  /// Whether a number was written as an integer, which matters to arithmetic.
  bool is_integer() const { return is_integer_; }

  void advance();
  bool take(Token token) {
    if (token_ != token) return false;
    advance();
    return true;
  }

  /// Gives a double beyond the integers the digits that it was `written` with, if any.
  void keep_digits(Literal& number, Bytes written);

  [[gnu::cold]] void fail(std::size_t place, std::string_view problem, Code code = Code::invalid_filter);
  bool is_ok() const { return error_.code == Code::ok; }
  const Error& error() const { return error_; }

 private:
  void read_word();
  void read_positions();
  bool is_at_number() const;
  void read_number();
  void read_whole(Bytes digits, int radix, bool is_negative);
  void read_real(Bytes digits, int radix, bool is_negative);
  bool read_short_number();
  void read_any_number();
  Bytes unescape(Bytes quoted, char quote);
  void read_quoted(char quote);
  void read_symbol();
  void check_characters(std::size_t from, std::size_t to, bool is_quoted);
  void fail_as_number(std::string_view problem);
  char peek(std::size_t ahead = 0) const { return at_ + ahead < text_.size() ? text_[at_ + ahead] : '\0'; }

  Bytes text_;
  SelectorOrigin origin_;
  std::size_t start_ = 0, at_ = 0;
  Token token_ = Token::end;
  Literal value_;
  bool is_integer_ = false;
  std::forward_list<std::string> unescaped_;
  Error error_;
};

}  // namespace weir
