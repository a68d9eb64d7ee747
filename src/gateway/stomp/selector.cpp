#include "gateway/stomp/selector.h"

#include <fmt/format.h>

#include "gateway/stomp/attributes.h"
#include "gateway/stomp/jms_names.h"
#include "matching/filter/parser.h"

namespace weir::stomp {
namespace {

/// Only parses, which takes time in proportion to the text. Compiling is left to the broker, under the tenant's quotas.
Error check_syntax(Bytes selector) {
  Buffer program;
  return parse_selector(selector, program);
}

std::string in_quotes(Bytes text) {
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
    if (destination.starts_with(kTopic)) {
      text = kTopic;
      destination.remove_prefix(kTopic.size());
    }
    for (std::size_t start = 0; start <= destination.size();) {
      const Bytes segment = destination.substr(start, destination.find('.', start) - start);
      add(segment);
      start += segment.size() + 1;
    }
  }

  void add(Bytes segment) {
    if (segments++ > 0) text += '.';
    has_inner_tail |= has_tail;
    has_tail = segment == ">";
    has_star |= segment == "*";
    if (segment == "*" || segment == ">") {
      text += '%';
      return;
    }
    for (const char letter : segment) {
      if (letter == '%' || letter == '_' || letter == '!') text += '!';
      text += letter;
    }
  }
};

/// Returns an empty condition for a wildcard that matches every event, even one without a destination.
Result<std::string> condition_on(Bytes destination) {
  if (matches_every_event(destination)) return std::string();
  const Pattern pattern(destination);
  if (!pattern.has_star && !pattern.has_tail && !pattern.has_inner_tail)
    return fmt::format("{} = {}", kDestination, in_quotes(destination));
  if (pattern.has_inner_tail || (pattern.has_star && pattern.has_tail))
    return Error{Code::invalid_request, "the wildcard > is supported only at the end, and not together with *"};

  const std::string like = fmt::format("{} LIKE {} ESCAPE '!'", kDestination, in_quotes(pattern.text));
  if (check_syntax(like).code != Code::ok)
    return Error{Code::invalid_request, "a destination with wildcards must be UTF-8 text"};
  if (pattern.has_tail)
    return fmt::format("({} OR {} = {})", like, kDestination, in_quotes(destination.substr(0, destination.size() - 2)));
  // A % could match a dot, so destinations with more segments than the pattern are excluded.
  std::string one_segment_more = "%";
  for (std::size_t dots = 0; dots < pattern.segments; ++dots) one_segment_more += ".%";
  return fmt::format("{} AND {} NOT LIKE '{}'", like, kDestination, one_segment_more);
}

}  // namespace

bool matches_every_event(Bytes destination) {
  return destination == "*" || destination == ">" || destination == kEveryTopic;
}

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
  Result<std::string> where = condition_on(destination);
  if (!where) return where;
  if (selector.find_first_not_of(" \t\r\n") == Bytes::npos) return where->empty() ? std::string("TRUE") : *where;
  // Checked alone, so that the caret points into what the client wrote and no stray parenthesis can undo ours.
  if (Error error = check_syntax(selector); error.code != Code::ok) return error;
  Result<std::string> translated = translate_jms_names(selector);
  if (!translated || where->empty()) return translated;
  return fmt::format("{} AND ({})", *where, *translated);
}

}  // namespace weir::stomp
