// Random selectors against random SEND frames. Each part that decides whether an event travels must agree with an
// evaluator that works on the headers' text and shares no code with them.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <map>
#include <random>
#include <regex>

#include "gateway/stomp/attributes.h"
#include "gateway/stomp/selector.h"
#include "matching/filter/event.h"
#include "matching/filter/restriction.h"
#include "matching/index/index.h"
#include "tests/support/summary_link.h"

namespace weir::stomp {
namespace {

using Headers = std::map<std::string, std::string>;

/// In this order AND is the lesser of two, and OR the greater.
enum Truth { kFalse, kUnknown, kTrue };

struct Condition {
  std::string text;
  std::function<Truth(const Headers&)> evaluate;
};

const std::vector<std::string> kNames{"a", "b", "c"};
const std::vector<std::string> kNumbers{"7203", "72",   "7",  "007", "+7", "7.0",         "1.1", "1.10",
                                        "1e3",  "1000", "-0", "0",   ".5", "72030000.25", "-3"};
const std::vector<std::string> kWords{"true", "false", "True", "AAB", "72x", "", "1e", "a rather long word"};

std::optional<std::string> as_string(const std::string& text) { return text; }

std::optional<double> as_number(const std::string& text) {
  return std::ranges::count(kNumbers, text) ? std::optional(std::stod(text)) : std::nullopt;
}

std::optional<bool> as_boolean(const std::string& text) {
  if (text == "true" || text == "True") return true;
  return text == "false" ? std::optional(false) : std::nullopt;
}

Condition negation(std::string text, const Condition& of) {
  return {std::move(text), [of](const Headers& headers) { return Truth(kTrue - of.evaluate(headers)); }};
}

class Generator {
 public:
  explicit Generator(unsigned seed) : random_(seed) {}

  Headers headers() {
    Headers headers;
    for (const std::string& name : kNames)
      if (below(6) > 0) headers[name] = any_text();
    return headers;
  }

  Condition condition(int depth) {
    if (depth == 0 || below(4) == 0) return test();
    const Condition left = condition(depth - 1);
    if (below(4) == 0) return negation("NOT (" + left.text + ")", left);
    const Condition right = condition(depth - 1);
    const bool is_and = below(2);
    return {fmt::format("({} {} {})", left.text, is_and ? "AND" : "OR", right.text), [=](const Headers& headers) {
              const Truth one = left.evaluate(headers), other = right.evaluate(headers);
              return is_and ? std::min(one, other) : std::max(one, other);
            }};
  }

 private:
  std::size_t below(std::size_t limit) { return random_() % limit; }
  const std::string& one_of(const std::vector<std::string>& texts) { return texts[below(texts.size())]; }
  const std::string& any_text() { return one_of(below(3) ? kNumbers : kWords); }

  template <class Read, class Holds>
  static Condition test_of(const std::string& name, const std::string& words, Read read, Holds holds) {
    return {name + " " + words, [=](const Headers& headers) {
              const auto value = headers.contains(name) ? read(headers.at(name)) : std::nullopt;
              if (!value) return kUnknown;
              return holds(*value) ? kTrue : kFalse;
            }};
  }

  template <class Read>
  Condition comparison(const std::string& name, Read read, const std::string& one, const std::string& other,
                       const std::string& quote, std::size_t forms) {
    const auto x = *read(one), y = *read(other);
    const std::string first = quote + one + quote, second = quote + other + quote;
    const auto make = [&](const std::string& words, auto holds) { return test_of(name, words, read, holds); };
    const Condition all[] = {
        make("= " + first, [=](auto value) { return value == x; }),
        make("<> " + first, [=](auto value) { return value != x; }),
        make("IN (" + first + ", " + second + ")", [=](auto value) { return value == x || value == y; }),
        make("NOT IN (" + first + ", " + second + ")", [=](auto value) { return value != x && value != y; }),
        make("< " + first, [=](auto value) { return value < x; }),
        make(">= " + first, [=](auto value) { return value >= x; }),
        make("BETWEEN " + first + " AND " + second, [=](auto value) { return x <= value && value <= y; })};
    return all[below(forms)];
  }

  Condition test() {
    const std::string name = one_of(kNames);
    const std::size_t kind = below(10);
    if (kind < 3) return comparison(name, as_number, one_of(kNumbers), one_of(kNumbers), "", 7);
    if (kind < 6) return comparison(name, as_string, any_text(), any_text(), "'", 7);
    if (kind < 7) return comparison(name, as_boolean, one_of({"true", "false"}), "true", "", 4);
    if (kind < 8) return {name + " IS NULL", [=](const Headers& all) { return all.contains(name) ? kFalse : kTrue; }};
    const std::string pattern = one_of({"72%", "%0", "%20%", "_", "1_1%", "tr%", "%e%", "%"});
    const std::regex expression(
        std::regex_replace(std::regex_replace(pattern, std::regex("_"), "."), std::regex("%"), ".*"));
    const Condition like = test_of(name, "LIKE '" + pattern + "'", as_string,
                                   [=](const std::string& text) { return std::regex_match(text, expression); });
    return below(3) ? like : negation(name + " NOT LIKE '" + pattern + "'", like);
  }

  std::mt19937 random_;
};

Event event_with(const Headers& headers) {
  Frame send{"SEND"};
  for (const auto& [name, text] : headers) send.headers.push_back({name, text});
  Event event;
  make_event(send, event);
  return event;
}

bool any_overlap(const Filter& one, const Filter& other) {
  for (const Term& term : one.terms())
    for (const Term& another : other.terms())
      if (overlaps(term, another)) return true;
  return false;
}

TEST(HeaderMatching, FiltersTheIndexSummariesAdvertisementsAndEntitlementsAgreeWithTheText) {
  std::size_t accepted = 0, rejected = 0;
  for (unsigned seed = 1; seed <= 60; ++seed) {
    Generator generator(seed);
    const Condition other = generator.condition(1);
    const Filter advertisement = *Filter::parse(other.text);
    const Restriction entitlement = *Restriction::parse(other.text);

    // Few filters make a summary that is narrow enough to be wrong, and many make an index that is deep enough.
    std::vector<Condition> conditions(seed % 2 ? 2 : 300);
    std::vector<Filter> filters, confined;
    Index index, summary_index;
    summary::Link link;
    for (Condition& condition : conditions) {
      condition = generator.condition(3);
      filters.push_back(*Filter::parse(*filter_for("*", condition.text)));
      confined.push_back(*entitlement.confine(condition.text));
      index.add(filters.back(), filters.size() - 1);
      link.summary->add(filters.back());
    }
    Instant now{1h};
    link.settle(now);
    for (const auto& [id, term] : link.received) summary_index.add(term, id);

    for (int round = 0; round < 60; ++round) {
      const Headers headers = generator.headers();
      const Event event = event_with(headers);
      SCOPED_TRACE(fmt::format("seed {}, headers {}", seed, testing::PrintToString(headers)));
      ASSERT_EQ(validate_event(event.bytes()).code, Code::ok);
      const bool passes_other = other.evaluate(headers) == kTrue;
      std::vector<std::uint32_t> expected, found, entries;
      for (std::uint32_t n = 0; n < conditions.size(); ++n) {
        const bool passes = conditions[n].evaluate(headers) == kTrue;
        ASSERT_EQ(filters[n].accepts(event.view()), passes) << conditions[n].text;
        ASSERT_EQ(confined[n].accepts(event.view()), passes && passes_other) << conditions[n].text << other.text;
        ASSERT_TRUE(!passes || !passes_other || any_overlap(filters[n], advertisement)) << conditions[n].text;
        if (passes) expected.push_back(n);
      }
      index.match(event.bytes(), found);
      std::ranges::sort(found);
      ASSERT_EQ(found, expected);
      summary_index.match(event.bytes(), entries);
      ASSERT_TRUE(expected.empty() || (link.admits(event) && !entries.empty()));
      accepted += expected.size();
      rejected += conditions.size() - expected.size();
    }
  }
  EXPECT_GT(std::min(accepted, rejected), 100'000u);
}

}  // namespace
}  // namespace weir::stomp
