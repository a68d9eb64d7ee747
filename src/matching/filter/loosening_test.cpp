#include "matching/filter/loosening.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <set>

#include "matching/filter/filter.h"
#include "matching/filter/parser.h"
#include "matching/filter/program.h"
#include "tests/support/awkward_numbers.h"

namespace weir {
namespace {

bool reaches(const Filter& filter, Value a, Value b, Value c = 2) {
  const Event event = Event().set("a", a).set("b", b).set("c", c);
  return std::ranges::any_of(filter.terms(), [&](const Term& term) { return term.accepts(event.view()); });
}

TEST(Loosening, IsNotNeededWithoutConstantsOfOnesOwn) {
  for (const Bytes selector : {"a - b < 0.03", "a / b BETWEEN 0.99 AND 1.01", "1.0 * a / b > 1.01", "a > b", "a = b",
                               "(a + b) / 2 > 17", "100 * (a - b) / b > 1.5", "a % 16 IN (3, 4)", "a * b > 2 * 500"}) {
    const Filter filter = *Filter::parse(selector);
    EXPECT_TRUE(filter.terms_are_exact()) << selector;
    EXPECT_EQ(filter.terms().size(), 1u) << selector;
  }
  EXPECT_EQ(to_text(Filter::parse("a - b < 0.03")->terms()[0]), "(a - b) < 0.03");
}

TEST(Loosening, GivesFiltersWithTheirOwnConstantsOneForm) {
  for (const char* form : {"a BETWEEN b * {0} AND b * ({0} + 1)", "a > b + {0}", "a * {0} + 3 > 10",
                           "(a - b) / b * {0} < 5", "(a - {0}) * (a - {0}) + (b - 3) * (b - 3) < 9"}) {
    std::set<std::uint64_t> forms;
    for (int constant = 17; constant < 90; ++constant)
      forms.insert(form_of(Filter::parse(fmt::format(fmt::runtime(form), constant + 0.25))->encoded_terms()).hash);
    EXPECT_EQ(forms.size(), 1u) << form;
  }
}

TEST(Loosening, StillRulesOutWhatNarrowlyFails) {
  struct Case {
    Bytes selector;
    Value a_inside, a_outside, b;
  };
  constexpr std::int64_t kNow = 1'800'000'000'000'000'000;
  const Case cases[] = {{"a BETWEEN b * 0.99 AND b * 1.01", 101.0, 101.0001, 100},
                        {"0.99 * b < a", 99.0001, 98.9999, 100},
                        {"a - b * 1.5 > 0", 151, 149, 100},
                        {"a BETWEEN b + 0.5 AND b + 0.6", 100.5, 100.496, 100.0},
                        {"a > b + 1000", kNow + 1001, kNow + 998, kNow},
                        {"a BETWEEN b + 1.5 * c AND b + 1.75 * c", 103.0, 102.984, 100},
                        {"a * 50 * b > 1000", 10.001, 9.999, 2},
                        {"250.0 * (a - b) / b > 5", 102.001, 101.999, 100},
                        {"5 - a * 3 > 2", 0.9999, 1.0001, 0},
                        {"(a - b) / b * 250 >= 5", 102.0, 101.999, 100},
                        {"(a - 17) * (a - 17) + (b - 5) * (b - 5) <= 9", 20, 20.001, 5},
                        {"(a - 17) * (a - 17) * 0.25 + (b - 5) * (b - 5) <= 9", 23, 23.001, 5},
                        {"0.25 * (a - 17) * (a - 17) + (b - 5) * (b - 5) / 7.5 <= 9", 23, 23.001, 5},
                        {"((a - 17) * (a - 17) / 8.0 + (b - 5) * (b - 5)) * 2 <= 9", 23, 23.001, 5}};
  for (const auto& [selector, inside, outside, b] : cases) {
    const Filter filter = *Filter::parse(selector);
    EXPECT_TRUE(filter.accepts(Event().set("a", inside).set("b", b).set("c", 2).view())) << selector;
    EXPECT_FALSE(reaches(filter, outside, b)) << selector;
    EXPECT_LE(filter.terms().size(), 2u) << selector;
  }
}

// Each bound is an expression that is computed for every event, and a tenant may have only so many.
TEST(Loosening, MakesNoBoundThatWouldFitOnlyLoosely) {
  for (const Bytes selector : {"a > b * 1.5 + 0.25", "0.3 * a + 0.7 * b > 5", "0.3 * a + 0.7 * b BETWEEN 5 AND 6"})
    EXPECT_EQ(Filter::parse(selector)->terms(), std::vector<Term>(1)) << selector;
}

TEST(Loosening, MakesNoExceptionOfLargeValuesForAnEndNearZero) {
  EXPECT_FALSE(reaches(*Filter::parse("a BETWEEN b + 0.000005 AND b + 0.5"), 2e9 + 1, 2e9));
  EXPECT_FALSE(reaches(*Filter::parse("a BETWEEN b + 0.001 * c AND b + 0.75 * c"), 2e7 + 0.01, 2e7, 0.01));
}

TEST(Loosening, AnExceptionKeepsTheOtherTestsOfItsAlternative) {
  const Filter filter = *Filter::parse("a = 7 OR b < 5 AND a BETWEEN b + 1.5 * c AND b + 2.5 * c");
  EXPECT_TRUE(reaches(filter, 4, 4, 0));
  EXPECT_TRUE(reaches(filter, 0, 0, 0));
  EXPECT_FALSE(reaches(filter, 6, 6, 0));
}

TEST(Loosening, NeverMissesAtTheEdgeOfAFilter) {
  const char* const forms[] = {"a >= b * {0}",
                               "a * {0} <= b",
                               "a * {0} >= b * {1}",
                               "a / {0} <= b",
                               "a <= b + b * {0}",
                               "a >= b + {0}",
                               "a - {0} <= b + {1}",
                               "{0} + a - b >= {1}",
                               "(a + {0}) * {1} <= b * {1}",
                               "a * {0} + {1} >= {2}",
                               "({0} - a) / {1} >= {2}",
                               "(a - b) * {0} <= {1}",
                               "a / {0} - a >= {1}",
                               "-(a + {0}) / {1} <= {2}",
                               "(a - {0}) * (a - {0}) + (b - {1}) * (b - {1}) <= {2}",
                               "(a - {0}) * (a - {0}) * {1} + b * b <= {2}",
                               "{1} * (a - {0}) * (a - {0}) + b * b <= {2}",
                               "((a - {0}) * (a - {0}) / 7 + b * b) / {1} <= {2}",
                               "a / 7 <= b / 7 + {0}",
                               "a >= b + {0} * c",
                               "a + b <= c * {0}",
                               "b - c * {0} >= a + {1}",
                               "b * {0} - c * {0} <= a",
                               "a >= b * {0} + {1}",
                               "a * {0} * b >= {1}",
                               "({0} * a) * (b * {1}) <= {2}",
                               "{0} * a / b >= {1}",
                               "b / (a * {0}) <= {1}",
                               "a * {0} / 7 >= b",
                               "a * {0} + b * {1} >= {2}",
                               "a * {0} + b * {1} + c / 3 <= {2}",
                               "{0} - a * {1} >= b + c",
                               "a BETWEEN b + {0} AND b + {1}",
                               "a BETWEEN b + {0} * c AND b + {1} * c",
                               "a NOT BETWEEN b + {0} * c AND b + {1} * c",
                               "c < {2} OR a >= b * {0} AND a <= c + {1} AND b <> 1"};
  AwkwardNumbers numbers;
  int edges = 0, bounded = 0;
  for (int round = 0; round < 16'500; ++round) {
    const std::string selector = fmt::format(fmt::runtime(forms[round % std::size(forms)]), numbers.constant(),
                                             numbers.constant(), numbers.constant());
    Buffer program;
    ASSERT_EQ(parse_selector(selector, program).code, Code::ok) << selector;
    const Filter filter = *Filter::parse(selector);
    bounded += filter.terms().empty() || !filter.terms()[0].constraints.empty();
    for (int attempt = 0; attempt < 12; ++attempt) {
      const Value b = numbers.any(), c = numbers.any(), first = numbers.any(), second = attempt % 3 ? numbers.any() : b;
      const auto accepts = [&](Value a) {
        return run_program(program.view(), Event().set("a", a).set("b", b).set("c", c).view());
      };
      if (accepts(first)) {
        ASSERT_TRUE(reaches(filter, first, b, c)) << selector;
      }
      const std::optional<Value> edge = last_accepted(first, second, attempt % 2, accepts);
      if (!edge) continue;
      ++edges;
      ASSERT_TRUE(reaches(filter, *edge, b, c))
          << selector << fmt::format(" at {} and {}", Literal::of(*edge).nearest, Literal::of(b).nearest);
    }
  }
  EXPECT_GT(edges, 15'000);
  EXPECT_GT(bounded, 4'000);
}

}  // namespace
}  // namespace weir
