#include "gateway/stomp/jms_names.h"

#include <fmt/format.h>

#include "matching/filter/lexer.h"
#include "matching/filter/parser.h"

namespace weir::stomp {
namespace {

struct Field {
  Bytes name, header, if_absent;
};

constexpr Field kFields[] = {{"JMSPriority", "priority", "4"},
                             {"JMSExpiration", "expires", "0"},
                             {"JMSType", "type"},
                             {"JMSCorrelationID", "\"correlation-id\""},
                             {"JMSTimestamp", "timestamp"}};
constexpr Bytes kDeliveryMode = "JMSDeliveryMode";
/// Those that start with AMQ are Artemis's.
constexpr Bytes kUnsupported[] = {"JMSMessageID", "JMSRedelivered",  "JMSXDeliveryCount", "JMSDestination",
                                  "JMSReplyTo",   "JMSDeliveryTime", "AMQPriority",       "AMQExpiration",
                                  "AMQDurable",   "AMQTimestamp",    "AMQSize",           "AMQUserID",
                                  "AMQAddress",   "AMQGroupID"};

/// Empty unless the lexer stands at a name that is not in quotes.
Bytes plain_name_at(const Lexer& lexer, Bytes text) {
  return lexer.token() == Token::name && text[lexer.place()] != '"' ? lexer.value().text : Bytes{};
}

/// The text of one test, such as `5 < JMSPriority`, and the name of a field in it.
struct Test {
  Bytes text, field;

  /// The test with `replacement` wherever the field's name stands outside quotes.
  std::string on(Bytes replacement) const {
    std::string replaced;
    std::size_t copied = 0;
    for (Lexer lexer(text); lexer.token() != Token::end; lexer.advance()) {
      if (plain_name_at(lexer, text) != field) continue;
      replaced.append(text.substr(copied, lexer.place() - copied)).append(replacement);
      copied = lexer.place() + field.size();
    }
    return replaced.append(text.substr(copied));
  }
};

bool has_token(Bytes test, Token token) {
  Lexer lexer(test);
  while (lexer.token() != Token::end && lexer.token() != token) lexer.advance();
  return lexer.token() == token;
}

bool has_names(Bytes test) { return has_token(test, Token::name); }

/// What a test says, if it has no names: true, false or, if its values are of different kinds, nothing.
std::optional<bool> verdict_of(const std::string& test) {
  if (has_names(test)) return std::nullopt;
  for (const bool verdict : {true, false}) {
    Buffer program;
    const Error error = parse_selector((verdict ? "" : "NOT ") + test, program);
    if (error.code == Code::ok && run_program(program.view(), EventView())) return verdict;
  }
  return std::nullopt;
}

Result<std::string> translate(Bytes test);

/// `condition` is never unknown, so the result is also right under a NOT.
Result<std::string> either(Bytes condition, Bytes if_true, Bytes if_false) {
  const Result<std::string> first = translate(if_true), second = translate(if_false);
  if (!first || !second) return first ? second : first;
  return fmt::format("({0} AND {1} OR NOT {0} AND {2})", condition, *first, *second);
}

/// Where the header is absent or no number, its test is unknown. What is joined to the test here makes the whole true
/// or false instead, so the result is also right under a NOT.
Result<std::string> test_on_header(const Test& test, const Field& field) {
  const std::string if_present = test.on(field.header);
  if (field.if_absent.empty()) return translate(if_present);
  const std::string if_absent = test.on(field.if_absent);
  const std::optional<bool> verdict = verdict_of(if_absent);
  const std::string as_number = fmt::format("({} > 0)", field.header);
  // In `(JMSPriority > 4) IS NULL`, what is true or false of an absent header would decide the whole.
  const bool is_simple = if_present.find('(') == Bytes::npos || !has_token(if_present, Token::is);
  if (verdict && is_simple)
    return fmt::format("({} {} {} IS {})", if_present, *verdict ? "OR" : "AND", as_number,
                       *verdict ? "NULL" : "NOT NULL");
  if (!verdict && !has_names(if_absent) && is_simple) return if_present;
  // Beside another name, the bare header could be compared as text.
  const std::string if_number = has_names(if_absent) ? test.on(fmt::format("({} + 0)", field.header)) : if_present;
  return either(fmt::format("{} IS NOT NULL", as_number), if_number, if_absent);
}

/// The field is one of two words, and the header is false unless it is the boolean true.
Result<std::string> test_on_persistent(const Test& test) {
  constexpr Bytes kIsPersistent = "(persistent = TRUE AND (persistent = TRUE) IS NOT NULL)";
  const std::string on_true = test.on("'PERSISTENT'"), on_false = test.on("'NON_PERSISTENT'");
  if (has_names(on_true)) return either(kIsPersistent, on_true, on_false);
  const std::optional<bool> if_true = verdict_of(on_true), if_false = verdict_of(on_false);
  if (!if_true || !if_false)
    return Error{Code::invalid_filter, "JMSDeliveryMode is a string: 'PERSISTENT' or 'NON_PERSISTENT'"};
  if (*if_true == *if_false) return std::string(*if_true ? "TRUE" : "FALSE");
  return fmt::format("{}{}", *if_true ? "" : "NOT ", kIsPersistent);
}

/// Translates the first field in the test, and through that the others.
Result<std::string> translate(Bytes test) {
  for (Lexer lexer(test); lexer.token() != Token::end; lexer.advance()) {
    const Bytes name = plain_name_at(lexer, test);
    if (const Field* field = std::ranges::find(kFields, name, &Field::name); field != std::end(kFields))
      return test_on_header({test, name}, *field);
    if (name == kDeliveryMode) return test_on_persistent({test, name});
    if (std::ranges::count(kUnsupported, name) > 0) {
      return Error{Code::invalid_filter,
                   fmt::format("a selector cannot test {}; it can test any header of a SEND by its name", name)};
    }
  }
  return std::string(test);
}

}  // namespace

Result<std::string> translate_jms_names(Bytes selector) {
  if (selector.find("JMS") == Bytes::npos && selector.find("AMQ") == Bytes::npos) return std::string(selector);
  std::string text;
  std::size_t copied = 0;
  for (const Bytes test : tests_in(selector)) {
    Result<std::string> translated = translate(test);
    if (!translated) return translated;
    const std::size_t start = test.data() - selector.data();
    text.append(selector.substr(copied, start - copied)).append(" ").append(*translated).append(" ");
    copied = start + test.size();
  }
  return text.append(selector.substr(copied));
}

}  // namespace weir::stomp
