#include "stomp/selector.h"

#include <fmt/format.h>

#include <span>

#include "filter/filter.h"
#include "filter/lexer.h"
#include "stomp/attributes.h"

namespace weir::stomp {
namespace {

// ---- Destinations ----

std::string quoted(Bytes text) {
  std::string literal = "'";
  for (const char letter : text) literal.append(letter == '\'' ? 2 : 1, letter);
  return literal + "'";
}

/// A destination as a LIKE pattern, in which each wildcard is a %.
struct Pattern {
  std::string text;
  std::size_t segments = 0;
  bool has_star = false, has_tail = false, has_inner_tail = false;

  explicit Pattern(Bytes destination) {
    constexpr Bytes kTopic = "/topic/";
    if (destination.starts_with(kTopic)) text = kTopic, destination.remove_prefix(kTopic.size());
    for (std::size_t start = 0; start <= destination.size();) {
      const Bytes segment = destination.substr(start, destination.find('.', start) - start);
      add(segment);
      start += segment.size() + 1;
    }
  }

  void add(Bytes segment) {
    if (segments++ > 0) text += '.';
    has_inner_tail |= std::exchange(has_tail, segment == ">");
    has_star |= segment == "*";
    if (segment == "*" || segment == ">") return void(text += '%');
    for (const char letter : segment) {
      if (letter == '%' || letter == '_' || letter == '!') text += '!';
      text += letter;
    }
  }
};

/// Empty if any destination will do, or none.
Result<std::string> condition_on(Bytes destination) {
  if (destination == "*" || destination == ">" || destination == "/topic/>") return std::string();
  const Pattern pattern(destination);
  if (!pattern.has_star && !pattern.has_tail && !pattern.has_inner_tail)
    return fmt::format("{} = {}", kDestination, quoted(destination));
  if (pattern.has_inner_tail || (pattern.has_star && pattern.has_tail))
    return Error{Code::invalid_request, "the wildcard > is supported only at the end, and not together with *"};

  const std::string like = fmt::format("{} LIKE {} ESCAPE '!'", kDestination, quoted(pattern.text));
  if (!Filter::parse(like)) return Error{Code::invalid_request, "a destination with wildcards must be UTF-8 text"};
  if (pattern.has_tail)
    return fmt::format("({} OR {} = {})", like, kDestination, quoted(destination.substr(0, destination.size() - 2)));
  // With no dot to spare, no % can have swallowed one.
  std::string one_segment_more = "%";
  for (std::size_t dots = 0; dots < pattern.segments; ++dots) one_segment_more += ".%";
  return fmt::format("{} AND {} NOT LIKE '{}'", like, kDestination, one_segment_more);
}

// ---- Selectors ----

struct Word {
  Token token;
  Bytes source;                  ///< With the space that follows it.
  std::optional<Value> reading;  ///< Of a string that would not be one in a header.
};

std::vector<Word> words_of(Bytes selector) {
  std::vector<Word> words;
  for (Lexer lexer(selector); lexer.token() != Token::end;) {
    Word word{lexer.token()};
    if (word.token == Token::literal && lexer.value().type == Facet::text) {
      if (const Value value = read_value(lexer.value().text); type_of(value) != Type::string) word.reading = value;
    }
    const std::size_t start = lexer.place();
    lexer.advance();
    word.source = selector.substr(start, lexer.token() == Token::end ? Bytes::npos : lexer.place() - start);
    words.push_back(word);
  }
  return words;
}

/// The test of one attribute with which `words` begin.
std::span<const Word> first_test(std::span<const Word> words) {
  std::size_t length = 0;
  for (bool in_range = false, in_list = false; length < words.size(); ++length) {
    const Token token = words[length].token;
    if (token == Token::or_ || (token == Token::and_ && !std::exchange(in_range, false)) ||
        (token == Token::close && !std::exchange(in_list, false)))
      break;
    in_range |= token == Token::between;
    in_list |= token == Token::open;
  }
  return words.first(length);
}

/// Joins to a test of equality its twins for numbers and booleans. For any value all of them but one are unknown. OR
/// lets that one's truth through and AND its falsity, which is what counts under a NOT.
std::string widen_test(std::span<const Word> test, bool is_negated) {
  const auto find = [&](Token token) { return std::ranges::find(test, token, &Word::token); };
  const auto has = [&](Token token) { return find(token) != test.end(); };
  std::string text, numbers, booleans;
  for (const Word& word : test) {
    text += word.source;
    if (!word.reading) continue;
    std::string& list = type_of(*word.reading) == Type::boolean ? booleans : numbers;
    list += (list.empty() ? "" : ", ") + spell(*word.reading);
  }
  const bool is_equality = has(Token::equal) || has(Token::unequal) || has(Token::in);
  if (!is_equality || (numbers.empty() && booleans.empty())) return text;
  for (const std::string& list : {numbers, booleans}) {
    if (list.empty()) continue;
    text += fmt::format(" {} {} {}IN ({})", is_negated ? "AND" : "OR", find(Token::name)->source,
                        has(Token::unequal) || has(Token::not_) ? "NOT " : "", list);
  }
  return "(" + text + ")";
}

/// The selector must be well formed.
std::string widen(Bytes selector) {
  const std::vector<Word> words = words_of(selector);
  std::string text;
  std::vector<bool> groups_negated{false};
  bool is_negated = false;
  for (std::span rest(words); !rest.empty();) {
    const Token token = rest.front().token;
    const bool is_test = token == Token::name || token == Token::literal;
    const std::span taken = is_test ? first_test(rest) : rest.first(1);
    text += is_test ? widen_test(taken, is_negated) : std::string(taken.front().source);
    if (token == Token::open) groups_negated.push_back(is_negated);
    if (token == Token::close) groups_negated.pop_back();
    is_negated = token == Token::not_ ? !is_negated : groups_negated.back();
    rest = rest.subspan(taken.size());
  }
  return text;
}

}  // namespace

Error check_destination(Bytes destination) {
  if (destination.empty()) return {Code::invalid_request, "the frame needs a destination header"};
  if (destination.starts_with("/queue/") || destination.starts_with("/temp-queue/"))
    return {Code::invalid_request, "queues are not supported: every subscriber gets every event, so use /topic/NAME"};
  if (destination.find(',') != Bytes::npos)
    return {Code::invalid_request,
            "lists of destinations are not supported: use /topic/> and a selector on destination"};
  return {};
}

Result<std::string> filter_for(Bytes destination, Bytes selector) {
  if (Error error = check_destination(destination); error.code != Code::ok) return error;
  const Result<std::string> where = condition_on(destination);
  if (!where) return where;
  if (selector.find_first_not_of(" \t\r\n") == Bytes::npos) return where->empty() ? std::string("TRUE") : *where;
  // Checked alone, so that the caret points into what the client wrote and no stray parenthesis can undo ours.
  if (const auto parsed = Filter::parse(selector); !parsed) return parsed.error();
  return where->empty() ? widen(selector) : fmt::format("{} AND ({})", *where, widen(selector));
}

}  // namespace weir::stomp
