#include "tests/sim/check/predicate.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace weir::sim {

Event EventContent::encode(std::uint64_t serial) const {
  Event event;
  event.set("serial", static_cast<std::int64_t>(serial)).set("topic", std::string_view(topic));
  event.set("level", level == std::floor(level) ? Value(static_cast<std::int64_t>(level)) : Value(level));
  if (key) event.set("key", *key);
  if (sequence) event.set("sequence", *sequence);
  if (deletes) event.set("$delete", true);
  return event.set_payload(std::string(payload_bytes, static_cast<char>('a' + serial % 26)));
}

std::string EventContent::describe() const {
  return fmt::format("{{{} {}{}{}{}}}", topic, level, deletes ? " deletes" : "",
                     key ? fmt::format(" key {}", *key) : "", sequence ? fmt::format(" sequence {}", *sequence) : "");
}

bool Clause::accepts(const EventContent& content) const {
  if (!topics.empty() && (std::ranges::count(topics, content.topic) > 0) == topics_excluded) return false;
  if (!content.topic.starts_with(topic_prefix)) return false;
  if ((at_least && content.level < *at_least) || (below && content.level >= *below)) return false;
  if (key && content.key != key) return false;
  if (key_other_than && (!content.key || content.key == key_other_than)) return false;
  return !(key_absent && content.key);
}

std::string Clause::selector() const {
  std::vector<std::string> tests;
  if (!topics.empty())
    tests.push_back(fmt::format("topic {}IN ('{}')", topics_excluded ? "NOT " : "", fmt::join(topics, "','")));
  if (!topic_prefix.empty()) tests.push_back(fmt::format("topic LIKE '{}%'", topic_prefix));
  if (at_least) tests.push_back(fmt::format("level >= {}", *at_least));
  if (below) tests.push_back(fmt::format("level < {}", *below));
  if (key) tests.push_back(fmt::format("key = {}", *key));
  if (key_other_than) tests.push_back(fmt::format("NOT (key = {})", *key_other_than));
  if (key_absent) tests.push_back("key IS NULL");
  return tests.empty() ? "serial IS NOT NULL" : fmt::format("{}", fmt::join(tests, " AND "));
}

bool Predicate::accepts(const EventContent& content) const {
  return std::ranges::any_of(any_of, [&](const Clause& clause) { return clause.accepts(content); });
}

std::string Predicate::selector() const {
  std::string text;
  for (const Clause& clause : any_of) text += (text.empty() ? "" : " OR ") + clause.selector();
  return text;
}

}  // namespace weir::sim
