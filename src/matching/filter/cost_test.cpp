#include "matching/filter/cost.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "matching/filter/filter.h"

namespace weir {
namespace {

Cost cost_of(const std::string& selector) { return Filter::parse(selector)->footprint().cost(selector.size()); }
std::uint64_t form_hash(Bytes selector) { return form_of(Filter::parse(selector)->encoded_terms()).hash; }

std::string repeated(int count, std::string_view format, std::string_view separator) {
  std::string text;
  for (int i = 0; i < count; ++i) text += std::string(i ? separator : "") + fmt::format(fmt::runtime(format), i);
  return text;
}

TEST(Cost, AnOrdinarySelectiveFilterIsCheap) {
  const Cost cost = cost_of("symbol IN ('ABC') AND price BETWEEN 10.5 AND 10.7 AND volume > 1000");
  EXPECT_LT(cost.bytes, 1024u);
  EXPECT_EQ(cost.work, 1u);
}

TEST(Cost, BytesFollowTheCompiledFormAndNotOnlyTheText) {
  const std::string set = "x IN (" + repeated(1000, "{}", ",") + ")";
  EXPECT_GT(cost_of(set).bytes, 5 * cost_of("x = '" + std::string(set.size(), 'a') + "'").bytes);
}

TEST(Cost, AFilterThatEveryEventReachesCountsInFull) {
  EXPECT_EQ(cost_of("TRUE").work, kWorkOfAMatch);
  EXPECT_EQ(cost_of("x IS NOT NULL").work, kWorkOfAMatch);
  EXPECT_GT(cost_of("x <> 1").work, 30 * cost_of("y = 1 AND x <> 1").work);
  EXPECT_GT(cost_of("y = 1 OR x <> 1").work, cost_of("x <> 1").work);
}

TEST(Cost, ABoundOnAFormulaIsSelectiveAndTakesRoomInATree) {
  const Cost bounded = cost_of("0.3 * a - 0.7 * b >= 5"), unbounded = cost_of("0.3 * a - 0.7 * b <> 5");
  EXPECT_LT(30 * bounded.work, unbounded.work);
  EXPECT_GT(bounded.bytes, unbounded.bytes + 150);
  EXPECT_LT(cost_of("a NOT BETWEEN b * 0.9 - 1 AND b * 1.1 + 1").work, 10u);
  EXPECT_GT(cost_of("0.3 * a - 0.7 * b >= 5 OR c <> 1").work, unbounded.work);
}

TEST(Cost, PiecesAndTheMembersOfAlternativesTakeRoomInTheBitTable) {
  EXPECT_GT(cost_of("s LIKE 'a%b%c%d%e'").bytes, cost_of("s LIKE 'a_b_c_d%e'").bytes + 300);
  const std::string list = "(" + repeated(100, "{}", ",") + ")";
  EXPECT_GT(cost_of("y <> 1 OR x IN " + list).bytes, cost_of("y <> 1 OR x NOT IN " + list).bytes + 100 * (160 + 60));
}

TEST(Cost, SimpleNegationsCountLittle) {
  EXPECT_LT(cost_of(repeated(30, "x{} <> 1", " AND ")).work, 150u);
  EXPECT_LT(4 * cost_of("s NOT LIKE '%ab%'").work, cost_of("s NOT LIKE '%a%b%'").work);
  EXPECT_GT(cost_of(repeated(200, "s NOT LIKE '%{}%'", " AND ")).work, 40'000u);
}

TEST(Cost, ALongCheckIsExpensiveEvenInASelectiveFilter) {
  const std::string tests = "(" + repeated(2000, "s LIKE '%_{}_%'", " OR ") + ")";
  EXPECT_GT(cost_of("x > 0 AND " + tests).work, kMaxWorkOfAFilter);
  EXPECT_LT(cost_of(repeated(kMaxSelectorComparisons, "x <> {}", " AND ")).work, kMaxWorkOfAFilter);
}

TEST(Cost, OnlyASearchCostsMoreForALongerString) {
  const auto extra = [](Bytes selector) {
    const Footprint footprint = Filter::parse(selector)->footprint();
    return footprint.work_to_check(65'536) - footprint.work_to_check(0);
  };
  EXPECT_EQ(extra("s NOT LIKE 'a_b%c'"), 0u);
  EXPECT_GE(extra("s NOT LIKE '%ab%'"), 65'536u);
  EXPECT_GT(extra("s NOT LIKE '%" + std::string(200, '_') + "%'"), extra("s NOT LIKE '%_%'"));
}

TEST(Cost, AlternativesDoNotMultiplyALargeSet) {
  const std::string set = "x IN (" + repeated(1900, "{}", ",") + ")";
  const std::string alternatives = repeated(5, "(a{0} = 1 OR b{0} = 1)", " AND ");
  for (const std::string& selector : {alternatives + " AND " + set, set + " AND " + alternatives}) {
    EXPECT_LT(cost_of(selector).bytes, 4 * cost_of(set).bytes);
    const Filter filter = *Filter::parse(selector);
    for (const Term& term : filter.terms()) EXPECT_TRUE(term.find({"x", Facet::number})) << "the set must be kept";
    Event event;
    event.set("x", 7).set("a0", 1).set("b1", 1).set("a2", 1).set("b3", 1);
    EXPECT_FALSE(filter.accepts(event.view()));
    EXPECT_TRUE(filter.accepts(event.set("b4", 1).view()));
  }
}

TEST(Cost, AnAndOfManyOrsIsNotMultipliedOut) {
  EXPECT_EQ(Filter::parse(repeated(4, "(a{0} = 1 OR b{0} = 1)", " AND "))->terms().size(), 16u);
  const Filter filter = *Filter::parse("(x > 1 OR y > 1) AND " + repeated(4, "(a{0} = 1 OR b{0} = 1)", " AND "));
  ASSERT_EQ(filter.terms().size(), 4u);
  EXPECT_EQ(to_text(filter.terms()[0]), "a0 = 1 AND a1 = 1") << "the terms keep the ORs that name values";
}

TEST(Cost, AlternativesBeyondTheLimitBecomeOneTermForEachForm) {
  const Filter filter = *Filter::parse(repeated(40, "(a = {0} AND b = {0}) OR (c = {0} AND d = {0})", " OR "));
  ASSERT_EQ(filter.terms().size(), 2u);
  EXPECT_TRUE(filter.accepts(Event().set("c", 39).set("d", 39).view()));
  EXPECT_FALSE(filter.accepts(Event().set("c", 39).set("d", 38).view()));
}

TEST(Cost, AFilterThatIsSlowToCompileCountsAsLarge) {
  const std::string selector = "z = 1 OR " + repeated(300, "(a{0} < 1 OR b{0} > 1)", " AND ");
  EXPECT_GT(cost_of(selector).bytes, 50 * selector.size());
}

TEST(Cost, AFormIgnoresValuesAndNothingElse) {
  EXPECT_EQ(form_hash("k IN ('a', 'b') AND x > 1"), form_hash("x >= 7 AND k = 'c'"));
  for (const Bytes other : {"k = 'a' AND x < 1", "k = 'a' AND y > 1", "k = 1 AND x > 1", "k = 'a' OR x > 1"})
    EXPECT_NE(form_hash("k = 'a' AND x > 1"), form_hash(other)) << other;
}

}  // namespace
}  // namespace weir
