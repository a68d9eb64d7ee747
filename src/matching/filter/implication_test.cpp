#include <gtest/gtest.h>

#include "matching/filter/restriction.h"
#include "matching/filter/untyped.h"
#include "tests/support/random_selectors.h"

namespace weir {
namespace {

bool is_proved_within(const std::string& narrow, const std::string& wide) {
  return Restriction::parse(wide)->covers(*Restriction::parse(narrow));
}

/// Makes a selector together with one that is wider in the ways that docs/security.md names.
class RandomWidenings {
 public:
  struct Pair {
    std::string narrow, wide;
  };

  Pair selector(int depth) {
    if (depth == 0 || below(4) == 0) return test();
    const bool is_and = below(2);
    std::vector<std::string> narrow, wide;
    for (std::size_t left = 1 + below(4); left > 0; --left) {
      const Pair part = selector(depth - 1);
      const bool is_in_both = left == 1 || below(3);
      if (is_in_both || is_and) narrow.push_back(part.narrow);
      if (is_in_both || !is_and) wide.push_back(part.wide);
    }
    std::ranges::shuffle(wide, random_);
    const char* joint = is_and ? " AND " : " OR ";
    const Pair joined{fmt::format("({})", fmt::join(narrow, joint)), fmt::format("({})", fmt::join(wide, joint))};
    return below(5) ? joined : Pair{"NOT " + joined.wide, "NOT " + joined.narrow};
  }

 private:
  std::size_t below(std::size_t limit) { return random_() % limit; }

  Pair test() {
    static constexpr const char* kKinds[] = {"{}", "{}.25", "1800000000000000{:03}", "'{:03}'", "'a long name, {:03}'"};
    const std::size_t kind = below(std::size(kKinds)), low = 100 + below(400), high = low + below(400);
    const auto value = [&](std::size_t number) { return fmt::format(fmt::runtime(kKinds[kind]), number); };
    const std::string name = fmt::format("a{}_{}", kind, below(2));
    std::string few = value(low);
    for (std::size_t left = below(below(20) ? 4 : 500); left > 0; --left) few += ", " + value(below(1000));
    const std::string more = value(below(1000)) + ", " + few;
    const std::vector<Pair> tests{{" IN (" + few + ")", " IN (" + more + ")"},
                                  {" NOT IN (" + more + ")", " NOT IN (" + few + ")"},
                                  {" = " + value(low), " IN (" + more + ")"},
                                  {" = " + value(low), " >= " + value(low)},
                                  {" NOT IN (" + more + ")", " <> " + value(low)},
                                  {" < " + value(high), " <= " + value(high + below(2))},
                                  {" > " + value(low), " > " + value(low - below(2))},
                                  {" BETWEEN " + value(low) + " AND " + value(high),
                                   " BETWEEN " + value(low - 1) + " AND " + value(high + below(2))},
                                  {" LIKE '%a_b%'", " LIKE '%a_b%'"},
                                  {" * 1.5 - b < 5", " * 1.5 - b < 6"}};
    const Pair& chosen = tests[below(tests.size())];
    return {name + chosen.narrow, name + chosen.wide};
  }

  std::mt19937_64 random_{1};
};

TEST(Implication, EveryWideningThatTheManualNamesIsRecognised) {
  RandomWidenings random;
  for (int round = 0; round < 3000; ++round) {
    const auto [narrow, wide] = random.selector(round % 6);
    ASSERT_TRUE(is_proved_within(narrow, wide)) << narrow << "\n" << wide;
  }
}

TEST(Implication, TheLargestSelectorsAreRecognisedInAnyOrder) {
  std::vector<std::string> parts;
  for (std::size_t n = 0; n < kMaxSelectorComparisons / 2; ++n)
    parts.push_back(fmt::format("isin = 'XX{:010}' AND size < {}", n, n));
  const std::string narrow = fmt::format("{}", fmt::join(parts.begin() + 1, parts.end(), " OR "));
  std::ranges::shuffle(parts, std::mt19937(1));
  const std::string wide = fmt::format("{}", fmt::join(parts, " OR "));
  EXPECT_TRUE(is_proved_within(narrow, wide));
  EXPECT_FALSE(is_proved_within(wide, narrow));
}

TEST(Implication, NothingPassesForWiderThatRejectsAnEvent) {
  RandomSelectors random(7);
  std::vector<Event> events;
  for (int i = 0; i < 600; ++i) events.push_back(random.event());
  for (const Bytes text : {"1", "2.5", "true"}) {
    Event& untyped = events.emplace_back();
    for (const Bytes name : {"a0", "a3", "a6"}) set_untyped(untyped, name, text);
  }
  struct Sample {
    std::string text;
    Restriction restriction;
    std::vector<bool> accepted;
  };
  std::vector<Sample> samples;
  for (int i = 0; i < 700; ++i) {
    const std::string text = random.selector(i % 3).text;
    Sample& sample = samples.emplace_back(Sample{text, *Restriction::parse(text)});
    for (const Event& event : events) sample.accepted.push_back(sample.restriction.accepts(event.view()));
  }
  std::size_t proved = 0;
  for (const Sample& narrow : samples) {
    if (std::ranges::count(narrow.accepted, true) == 0) continue;
    for (const Sample& wide : samples) {
      if (&narrow == &wide || !wide.restriction.covers(narrow.restriction)) continue;
      ++proved;
      ASSERT_TRUE(std::ranges::equal(narrow.accepted, wide.accepted, std::less_equal<bool>())) << narrow.text << "\n"
                                                                                               << wide.text;
    }
  }
  EXPECT_GT(proved, 3000u);
  EXPECT_FALSE(is_proved_within("at <= 1800000000000000001", "at <= 1800000000000000000"));
  EXPECT_FALSE(is_proved_within("x > 1", "x < 5 OR x > 5"));
  EXPECT_FALSE(is_proved_within("x IS NOT NULL", "x < 5 OR x >= 5"));
}

TEST(Implication, AFilterWithinAListOfLongNamesCarriesNoCopyOfIt) {
  std::string listed = "isin IN ('a long name'";
  for (int n = 0; n < 1000; ++n) listed += fmt::format(", 'XX{:010}'", n);
  const std::string selector = "isin = 'XX0000000007' AND price > 1";
  EXPECT_EQ(Restriction::parse(listed + ") OR isin = 'another long name'")->confine(selector)->footprint().cost(0),
            Filter::parse(selector)->footprint().cost(0));
}

}  // namespace
}  // namespace weir
