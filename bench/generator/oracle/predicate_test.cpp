#include "bench/generator/oracle/predicate.h"

#include <gtest/gtest.h>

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
  for (const std::string selector :
       {"name = 'O''Né_x'", "name <> 'a'", "name IN ('a', 'O''Né_x')", "size in (1, 300.0)", "299 < size",
        "size BETWEEN 300 AND 3e2", "ratio NOT BETWEEN -1 AND 2", "open", "open <> FALSE", "note IS NULL",
        "other IS NULL", "size IS NOT NULL", "name LIKE 'O_N__x'", "name LIKE '%!_x' ESCAPE '!'", "name NOT LIKE '%y%'",
        "size = 1 AND size = 2 OR ratio >= 2.5", "note = 1 OR open", "NOT (note = 1 AND size < 0)"}) {
    EXPECT_TRUE(accepts(selector)) << selector;
    EXPECT_FALSE(accepts("NOT (" + selector + ")")) << selector;
  }
}

TEST(Predicate, NeitherAnUnknownNorItsNegationMatches) {
  for (const std::string selector : {"note = 1", "other > 1", "name = 1", "size = 'a'", "note NOT IN ('a')",
                                     "size LIKE '3%'", "note = 1 AND open", "note = 1 OR size < 0"}) {
    EXPECT_FALSE(accepts(selector)) << selector;
    EXPECT_FALSE(accepts("NOT (" + selector + ")")) << selector;
  }
}

TEST(Predicate, ComparesIntegersWithDoublesExactly) {
  EXPECT_TRUE(accepts("huge > 9007199254740992.0"));
  EXPECT_FALSE(accepts("huge = 9007199254740992.0"));
}

TEST(Predicate, RefusesWhatItCannotRead) {
  for (const char* selector : {"size >", "name = 'a", "(open", "size IN ()", "size = 1 size", "size BETWEEN 1", "NOT"})
    EXPECT_FALSE(Predicate::parse(selector, kColumns)) << selector;
  EXPECT_FALSE(Predicate::parse(std::string(100'000, '('), kColumns));
}

}  // namespace
}  // namespace weir::bench
