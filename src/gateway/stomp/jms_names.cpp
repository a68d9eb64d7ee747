#include "gateway/stomp/jms_names.h"

#include <fmt/format.h>

#include "matching/filter/lexer.h"
#include "matching/filter/parser.h"

namespace weir::stomp {
namespace {

struct Field {
  Bytes name, header;
  std::optional<std::int64_t> if_absent;
};

constexpr Field kFields[] = {{"JMSPriority", "priority", 4},
                             {"JMSExpiration", "expires", 0},
                             {"JMSType", "type"},
                             {"JMSCorrelationID", "\"correlation-id\""},
                             {"JMSTimestamp", "timestamp"}};
constexpr Bytes kDeliveryMode = "JMSDeliveryMode";
/// Those that start with AMQ are Artemis's.
constexpr Bytes kUnsupported[] = {"JMSMessageID", "JMSRedelivered",  "JMSXDeliveryCount", "JMSDestination",
                                  "JMSReplyTo",   "JMSDeliveryTime", "AMQPriority",       "AMQExpiration",
                                  "AMQDurable",   "AMQTimestamp",    "AMQSize",           "AMQUserID",
                                  "AMQAddress",   "AMQGroupID"};

/// The text of one test, such as `5 < JMSPriority`, in three parts. `name` is empty if the name is in quotes.
struct Test {
  Bytes before, name, after;

  std::string on(Bytes other_name) const { return fmt::format("{} {} {}", before, other_name, after); }

  /// What the test says of an attribute with that value: true, false or, if it is of another kind, nothing.
  std::optional<bool> verdict_on(const Value& value) const {
    Event event;
    event.set("x", value);
    for (const bool verdict : {true, false}) {
      Buffer program;
      const Error error = parse_selector((verdict ? "" : "NOT ") + on("x"), program);
      if (error.code == Code::ok && run_program(program.view(), event.view())) return verdict;
    }
    return std::nullopt;
  }
};

/// Takes the test at which the lexer stands. A lone TRUE or FALSE is a test without a name.
Test take_test(Lexer& lexer, Bytes selector) {
  const std::size_t start = lexer.place();
  std::size_t name_start = start, name_size = 0;
  for (bool in_range = false, in_list = false; lexer.token() != Token::end; lexer.advance()) {
    const Token token = lexer.token();
    if (token == Token::or_) break;
    if (token == Token::and_ && !in_range) break;
    if (token == Token::close && !in_list) break;
    if (token == Token::and_) in_range = false;
    if (token == Token::close) in_list = false;
    in_range |= token == Token::between;
    in_list |= token == Token::open;
    if (token == Token::name && selector[lexer.place()] != '"') {
      name_start = lexer.place();
      name_size = lexer.value().text.size();
    }
  }
  const std::size_t name_end = name_start + name_size;
  return {selector.substr(start, name_start - start), selector.substr(name_start, name_size),
          selector.substr(name_end, lexer.place() - name_end)};
}

/// Where the header is absent its test is unknown. What is joined to the test here makes the whole true or false
/// instead, so the result is also right under a NOT.
std::string test_on_header(const Test& test, const Field& field) {
  const std::optional<bool> if_absent = field.if_absent ? test.verdict_on(*field.if_absent) : std::nullopt;
  if (!if_absent) return test.on(field.header);
  return fmt::format("({} {} {} IS {})", test.on(field.header), *if_absent ? "OR" : "AND", field.header,
                     *if_absent ? "NULL" : "NOT NULL");
}

/// The field is one of two words, and the header is a boolean that is false if absent.
Result<std::string> test_on_persistent(const Test& test) {
  const std::optional<bool> if_true = test.verdict_on("PERSISTENT"), if_false = test.verdict_on("NON_PERSISTENT");
  if (!if_true || !if_false)
    return Error{Code::invalid_filter, "JMSDeliveryMode is a string: 'PERSISTENT' or 'NON_PERSISTENT'"};
  if (*if_true == *if_false) return std::string(*if_true ? "TRUE" : "FALSE");
  return fmt::format("{}(persistent = TRUE AND persistent IS NOT NULL)", *if_true ? "" : "NOT ");
}

Result<std::string> translate(const Test& test) {
  if (const Field* field = std::ranges::find(kFields, test.name, &Field::name); field != std::end(kFields))
    return test_on_header(test, *field);
  if (test.name == kDeliveryMode) return test_on_persistent(test);
  if (std::ranges::count(kUnsupported, test.name) > 0) {
    return Error{Code::invalid_filter,
                 fmt::format("a selector cannot test {}; it can test any header of a SEND by its name", test.name)};
  }
  return fmt::format("{}{}{}", test.before, test.name, test.after);
}

}  // namespace

Result<std::string> translate_jms_names(Bytes selector) {
  if (selector.find("JMS") == Bytes::npos && selector.find("AMQ") == Bytes::npos) return std::string(selector);
  std::string text;
  for (Lexer lexer(selector); lexer.token() != Token::end;) {
    if (lexer.token() == Token::name || lexer.token() == Token::literal) {
      Result<std::string> test = translate(take_test(lexer, selector));
      if (!test) return test;
      text += ' ' + *test + ' ';
    } else {
      const std::size_t start = lexer.place();
      lexer.advance();
      text += selector.substr(start, lexer.place() - start);
    }
  }
  return text;
}

}  // namespace weir::stomp
