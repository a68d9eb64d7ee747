#include "gateway/stomp/selector.h"

#include <fmt/format.h>

#include "gateway/stomp/attributes.h"
#include "gateway/stomp/dialects.h"
#include "gateway/stomp/jms_names.h"
#include "matching/filter/filter.h"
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

constexpr Bytes kTopic = "/topic/";

/// The wildcard for any number of segments, as ActiveMQ, RabbitMQ and Artemis, and Apollo write it.
bool is_tail(Bytes segment) { return segment == ">" || segment == "#" || segment == "**"; }

/// Whether a segment that is no wildcard here holds one for some broker, as `I*M`, `{[0-9]+}` and `a/+/c` do.
bool has_foreign_wildcard(Bytes segment) {
  const bool is_regex = segment.starts_with('{') && segment.find_first_of("[(|+?\\") != Bytes::npos;
  if (is_regex || segment.find('*') != Bytes::npos) return true;
  for (std::size_t start = 0; start <= segment.size();) {
    const Bytes level = segment.substr(start, segment.find('/', start) - start);
    if (is_tail(level) || level == "+") return true;
    start += level.size() + 1;
  }
  return false;
}

/// A destination as a LIKE pattern, in which each wildcard is a %.
struct Pattern {
  std::string text;
  std::size_t segments = 0;
  bool has_star = false, has_tail = false, has_inner_tail = false, is_foreign = false;

  explicit Pattern(Bytes destination) {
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
    has_tail = is_tail(segment);
    has_star |= segment == "*";
    if (segment == "*" || has_tail) {
      text += '%';
      return;
    }
    is_foreign |= has_foreign_wildcard(segment);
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
  if (pattern.is_foreign)
    return Error{Code::invalid_request,
                 "a wildcard must be * or >, and a whole segment between dots, as in /topic/a.*"};
  if (!pattern.has_star && !pattern.has_tail && !pattern.has_inner_tail)
    return fmt::format("{} = {}", kDestination, in_quotes(destination));
  if (pattern.has_inner_tail || (pattern.has_star && pattern.has_tail))
    return Error{Code::invalid_request,
                 "the wildcards >, # and ** are supported only at the end, and not together with *"};

  const std::string like = fmt::format("{} LIKE {} ESCAPE '!'", kDestination, in_quotes(pattern.text));
  if (const Error error = check_syntax(like); error.code != Code::ok)
    return Error{Code::invalid_request, "in the destination, " + error.message};
  if (pattern.has_tail)
    return fmt::format("({} OR {} = {})", like, kDestination, in_quotes(destination.substr(0, destination.rfind('.'))));
  // A % could match a dot, so destinations with more segments than the pattern are excluded.
  std::string one_segment_more = "%";
  for (std::size_t dots = 0; dots < pattern.segments; ++dots) one_segment_more += ".%";
  return fmt::format("{} AND {} NOT LIKE '{}'", like, kDestination, one_segment_more);
}

}  // namespace

bool matches_every_event(Bytes destination) {
  return destination == "*" || is_tail(destination.substr(destination.starts_with(kTopic) ? kTopic.size() : 0));
}

Result<std::string> filter_for(Bytes destination, Bytes selector) {
  if (Error error = check_destination(destination); error.code != Code::ok) return error;
  Result<std::string> where = condition_on(destination);
  if (!where) return where;
  if (const Error error = check_syntax(*where); error.code == Code::invalid_filter)
    return Error{Code::invalid_request, "in the destination, " + error.message};
  if (selector.find_first_not_of(" \t\r\n") == Bytes::npos) return where->empty() ? std::string("TRUE") : *where;
  // Checked alone, so that the caret points into what the client wrote and no stray parenthesis can undo ours.
  if (Error error = check_syntax(selector); error.code != Code::ok) return error;
  Result<std::string> translated = translate_jms_names(selector);
  if (!translated) return translated;
  std::string filter = where->empty() ? std::move(*translated) : fmt::format("{} AND ({})", *where, *translated);
  if (check_syntax(filter).code != Code::ok) filter.insert(0, kTranslatedPrefix);
  return filter;
}

}  // namespace weir::stomp
