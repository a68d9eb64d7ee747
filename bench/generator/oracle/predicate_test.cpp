#include "bench/generator/oracle/predicate.h"

#include <gtest/gtest.h>

#include "tests/support/random_selectors.h"

namespace weir::bench {
namespace {

const ColumnNames kColumns{"name", "size", "ratio", "open", "note", "huge"};
const Datum kEvent[] = {
    Datum::of_text("O'Né_x"),          Datum::of_integer(300), Datum::of_real(2.5), Datum::of_boolean(true), Datum{},
    Datum::of_integer((1LL << 53) + 1)};

bool accepts(const std::string& selector) {
  const auto predicate = Predicate::parse(selector, kColumns);
  EXPECT_TRUE(predicate) << selector;
  return predicate && predicate->accepts(kEvent);
}

TEST(Predicate, KnowsWhatIsTrue) {
  for (const std::string selector : {"name = 'O''Né_x'",
                                     "name <> 'a'",
                                     "name IN ('a', 'O''Né_x')",
                                     "size in (1, 300.0)",
                                     "299 < size",
                                     "size BETWEEN 300 AND 3e2",
                                     "ratio NOT BETWEEN -1 AND 2",
                                     "open",
                                     "open <> FALSE",
                                     "note IS NULL",
                                     "other IS NULL",
                                     "size IS NOT NULL",
                                     "name LIKE 'O_N__x'",
                                     "name LIKE '%!_x' ESCAPE '!'",
                                     "name NOT LIKE '%y%'",
                                     "size = 1 AND size = 2 OR ratio >= 2.5",
                                     "note = 1 OR open",
                                     "NOT (note = 1 AND size < 0)",
                                     "size - 2 * 100 = 100",
                                     "size / 7 = 42",
                                     "size / 8.0 = 37.5",
                                     "size % 7 != 5",
                                     "-size < ratio",
                                     "size BETWEEN ratio * 100 AND 0x1_2CL",
                                     "(size + 1) * 2 = 602f",
                                     "name = \"name\"",
                                     "1 = 1",
                                     "(size > 1) = open",
                                     "(note > 1) IS NULL",
                                     "'ab' LIKE 'a_'",
                                     "600 IN (1, size * 2)",
                                     "huge - 1 = 9007199254740992"}) {
    EXPECT_TRUE(accepts(selector)) << selector;
    EXPECT_FALSE(accepts("NOT (" + selector + ")")) << selector;
  }
}

TEST(Predicate, NeitherAnUnknownNorItsNegationMatches) {
  for (const std::string selector :
       {"note = 1", "other > 1", "name = 1", "size = 'a'", "note NOT IN ('a')", "size LIKE '3%'", "note = 1 AND open",
        "note = 1 OR size < 0", "size / 0 > 0", "ratio / 0 > 0", "huge * huge > 0", "name + 1 > 0", "name < size",
        "size", "NULL"}) {
    EXPECT_FALSE(accepts(selector)) << selector;
    EXPECT_FALSE(accepts("NOT (" + selector + ")")) << selector;
  }
}

TEST(Predicate, ComparesIntegersWithDoublesExactly) {
  EXPECT_TRUE(accepts("huge > 9007199254740992.0"));
  EXPECT_FALSE(accepts("huge = 9007199254740992.0"));
}

TEST(Predicate, AgreesWithTheTestsOwnEvaluator) {
  const ColumnNames columns{"a0", "a.rather_long$attribute_name", "a2", "a3", "a4", "a5", "a6"};
  RandomSelectors random(1);
  for (int round = 0; round < 3000; ++round) {
    const auto selector = random.selector(round % 4);
    const auto predicate = Predicate::parse(selector.text, columns);
    ASSERT_TRUE(predicate) << selector.text;
    for (int i = 0; i < 30; ++i) {
      const Event event = random.event();
      std::vector<Datum> row(columns.size());
      for (const auto [name, value] : event.view()) {
        Datum& datum = row[*find_column(columns, name)];
        if (type_of(value) == Type::string) datum = Datum::of_text(std::get<0>(value));
        if (type_of(value) == Type::integer) datum = Datum::of_integer(std::get<1>(value));
        if (type_of(value) == Type::real) datum = Datum::of_real(std::get<2>(value));
        if (type_of(value) == Type::boolean) datum = Datum::of_boolean(std::get<3>(value));
      }
      ASSERT_EQ(predicate->accepts(row), selector.truth(event.view()) == true) << selector.text;
    }
  }
}

TEST(Predicate, RefusesWhatItCannotRead) {
  for (const char* selector : {"size >", "name = 'a", "(open", "size IN ()", "size = 1 size", "size BETWEEN 1", "NOT"})
    EXPECT_FALSE(Predicate::parse(selector, kColumns)) << selector;
  EXPECT_FALSE(Predicate::parse(std::string(100'000, '('), kColumns));
}

}  // namespace
}  // namespace weir::bench
