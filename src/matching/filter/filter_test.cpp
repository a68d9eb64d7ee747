#include "matching/filter/filter.h"

#include <gmock/gmock.h>

#include "tests/support/random_selectors.h"

namespace weir {
namespace {

using testing::HasSubstr;

bool accepts(Bytes selector, Value x) {
  const Result<Filter> filter = Filter::parse(selector);
  EXPECT_TRUE(filter) << filter.error().message;
  return filter && filter->accepts(Event().set("x", x).view());
}

Error error_of(Bytes selector) {
  const Result<Filter> filter = Filter::parse(selector);
  return filter ? Error{} : filter.error();
}

std::string repeated(std::size_t count, std::string_view format, std::string_view separator) {
  std::string text;
  for (std::size_t i = 0; i < count; ++i)
    text += std::string(i ? separator : "") + fmt::format(fmt::runtime(format), i);
  return text;
}

bool some_term_accepts(const std::vector<Term>& terms, EventView event) {
  return std::ranges::any_of(terms, [&](const Term& term) { return term.accepts(event); });
}

TEST(Filter, AgreesWithTheObviousEvaluatorAndIsCoveredByItsTerms) {
  RandomSelectors random(1);
  std::size_t accepted = 0, exact = 0;
  for (int round = 0; round < 4000; ++round) {
    const auto selector = random.selector(round % 5);
    const Result<Filter> filter = Filter::parse(selector.text);
    ASSERT_TRUE(filter) << filter.error().message;
    const std::vector<Term> terms = filter->terms();
    ASSERT_LE(terms.size(), kMaxTerms);
    exact += filter->terms_are_exact();
    for (int i = 0; i < 50; ++i) {
      const Event event = random.event();
      const bool expected = selector.truth(event.view()) == true;
      accepted += expected;
      ASSERT_EQ(filter->accepts(event.view()), expected) << selector.text;
      ASSERT_EQ(some_term_accepts(terms, event.view()) && filter->remainder_accepts(event.view()), expected)
          << selector.text;
      if (expected || filter->terms_are_exact()) {
        ASSERT_EQ(some_term_accepts(terms, event.view()), expected) << selector.text;
      }
    }
  }
  EXPECT_GT(accepted, 20'000u);
  EXPECT_GT(exact, 500u);
}

TEST(Filter, UnknownIsNeitherTrueNorFalse) {
  EXPECT_FALSE(accepts("y = 1", 1));
  EXPECT_FALSE(accepts("NOT y = 1", 1));
  EXPECT_FALSE(accepts("x <> 'one'", 1));
  EXPECT_TRUE(accepts("y = 1 OR x = 1", 1));
  EXPECT_TRUE(accepts("NOT (y = 1 AND x = 2)", 1));
  EXPECT_TRUE(accepts("y IS NULL AND x IS NOT NULL", 1));
}

TEST(Filter, ComparesIntegersWithDoublesByExactValue) {
  EXPECT_TRUE(accepts("x = 3.0", 3));
  EXPECT_TRUE(accepts("x > 9007199254740992.0", 9007199254740993));
  EXPECT_FALSE(accepts("x = 9007199254740993", 9007199254740992.0));
  EXPECT_TRUE(accepts("x > 9223372036854775807", 0x1p63));
  EXPECT_TRUE(accepts("x > 0", Interval::kInfinity));
}

TEST(Filter, ReadsEveryFormOfLiteralAndName) {
  EXPECT_TRUE(accepts("x in (+1, -.5, 2., 1E3)", -0.5));
  EXPECT_TRUE(accepts("\"x\" = 'it''s'", "it's"));
  EXPECT_TRUE(accepts("\"a \"\"b\" is null and\n\tx = true", true));
  EXPECT_TRUE(accepts("TRUE", 1));
  EXPECT_FALSE(accepts("FALSE OR NOT TRUE", 1));
  EXPECT_TRUE(accepts("x = 1 OR x = 2 AND x = 3", 1));
}

TEST(Filter, AnUnderscoreIsOneCharacterNotOneByte) {
  EXPECT_TRUE(accepts("x LIKE 'caf_'", "café"));
  EXPECT_TRUE(accepts("x LIKE '%f_'", "café"));
  EXPECT_FALSE(accepts("x LIKE '%__%'", "€"));
  EXPECT_FALSE(accepts("x LIKE '_%_'", "€"));
  EXPECT_TRUE(accepts("x LIKE '5§%%' ESCAPE '§'", "5% off"));
}

TEST(Filter, PointsAtTheMistake) {
  EXPECT_EQ(error_of("name = 'é' AND AND").message,
            "expected a comparison, such as size > 10\n"
            "  name = 'é' AND AND\n"
            "                 ^");
  EXPECT_THAT(error_of(repeated(100, "x = {}", " OR ") + " OR x # 1").message, HasSubstr("unexpected character"));
  for (const char* as_in_c : {"x == 1", "x = 1 && y = 2", "x = 1 || y = 2", "!x"})
    EXPECT_THAT(error_of(as_in_c).message, HasSubstr("write =, AND, OR and NOT"));
}

TEST(Filter, RefusesWhatIsNotASelector) {
  for (const Bytes selector : {"x =",
                               "1",
                               "x + 1",
                               "TRUE AND 3 + 5",
                               "1 < x < 3",
                               "x + 'a' > 1",
                               "x + TRUE > 1",
                               "(x > 1) + 1 > 1",
                               "(x > 1) = 1",
                               "(x > 1) < y",
                               "reply-to = 'a'",
                               "reply-to IS NULL",
                               "x + 1 LIKE 'a'",
                               "x = 1 / 0",
                               "x = 1_",
                               "x = 1_.5",
                               "x = 0x",
                               "x = 0x_1",
                               "x = 0b2",
                               "x = 0x1.8",
                               "x = 1.5L",
                               "x = 1e",
                               "x = 0x1FFFFFFFFFFFFFFFF",
                               "x == 1",
                               "()",
                               "x = 'a",
                               "x = 1e999",
                               "x = 1x",
                               "x = -",
                               "x = NULL",
                               "(x = 1",
                               "x = 1)",
                               "x IN ()",
                               "x IN (1,)",
                               "x NOT IN (1, 'a')",
                               "x BETWEEN 1 AND 'a'",
                               "x < TRUE",
                               "x NOT = 1",
                               "x LIKE 1",
                               "x LIKE 'a!' ESCAPE '!'",
                               "x LIKE 'a' ESCAPE 'ab'",
                               "x IS 1",
                               "\"\" = 1",
                               "x = 1;",
                               "and = 1"}) {
    EXPECT_EQ(error_of(selector).code, Code::invalid_filter) << selector;
    EXPECT_THAT(error_of(selector).message, testing::EndsWith("^")) << selector;
  }
}

TEST(Filter, RefusesWhatIsTooLargeOrTooDeep) {
  const auto nested = [](std::size_t depth) { return std::string(depth, '(') + "x = 1" + std::string(depth, ')'); };
  EXPECT_EQ(error_of(nested(kMaxSelectorDepth)).code, Code::ok);
  for (const std::string& selector :
       {nested(kMaxSelectorDepth + 1), nested(100'000), repeated(kMaxSelectorComparisons + 1, "x = {}", " OR "),
        "x IN (" + repeated(kMaxSelectorMembers + 1, "{}", ",") + ")",
        "x = '" + std::string(kMaxSelectorBytes, 'a') + "'", "x LIKE '" + std::string(kMaxPatternBytes + 1, '%') + "'"})
    EXPECT_EQ(error_of(selector).code, Code::filter_too_large);
}

TEST(Filter, TakesTenThousandMembers) {
  const std::string selector = "x IN (" + repeated(10'000, "'member-{}'", ", ") + ")";
  EXPECT_TRUE(accepts(selector, "member-9999"));
  EXPECT_FALSE(accepts(selector, "member-10000"));
  EXPECT_EQ(Filter::parse(selector)->terms().at(0).constraints.at(0).keys.size(), 10'000u);
}

TEST(Filter, StaysCoveredWhenItIsTooMuchToMultiplyOut) {
  const std::string members = "x IN (" + repeated(30'000, "{}", ",") + ")";
  const Event event = Event().set("x", 7).set("y", 5).set("z", 1e9);
  for (const std::string& selector : {members + " AND " + repeated(2000, "(y < {0} OR z > {0})", " AND "),
                                      members + " OR " + repeated(2000, "(y = {0} AND z < {0})", " OR ")}) {
    const Filter filter = *Filter::parse(selector);
    EXPECT_TRUE(filter.accepts(event.view()));
    EXPECT_TRUE(some_term_accepts(filter.terms(), event.view()));
  }
}

TEST(Filter, TheUsualShapesHaveExactTerms) {
  const auto terms_of = [](Bytes selector) {
    const Filter filter = *Filter::parse(selector);
    std::string text = filter.terms_are_exact() ? "" : "about ";
    for (const Term& term : filter.terms()) text += "[" + to_text(term) + "]";
    return text;
  };
  EXPECT_EQ(terms_of("k IN ('a','b') AND x BETWEEN 1.5 AND 2 AND y > 5"),
            "[k IN ('a', 'b') AND x >= 1.5 AND x <= 2 AND y > 5]");
  EXPECT_EQ(terms_of("k = 'a' OR k = 'b'"), "[k IN ('a', 'b')]");
  EXPECT_EQ(terms_of("x NOT BETWEEN 0 AND 2"), "[x < 0][x > 2]");
  EXPECT_EQ(terms_of("k LIKE 'ab%' AND x IS NULL"), "[k LIKE 'ab%' AND x IS NULL]");
  EXPECT_EQ(terms_of("x > 2 AND x < 1"), "");
  EXPECT_EQ(terms_of("k <> 'a'"), "about [k IS STRING]");
}

}  // namespace
}  // namespace weir
