#include "matching/filter/plain.h"

#include <gtest/gtest.h>

#include <charconv>

#include "matching/filter/expansion.h"
#include "matching/filter/filter.h"
#include "matching/filter/parser.h"
#include "tests/support/random_selectors.h"

namespace weir {
namespace {

/// Parentheses do not change a selector's meaning, but make it miss the fast path.
bool is_plain_and_compiled_alike(const std::string& selector) {
  Buffer term, remainder, program;
  if (!encode_if_plain(selector, term, remainder)) return false;
  const Result<Filter> parsed = Filter::parse("(" + selector + ")");
  EXPECT_TRUE(parsed && parsed->encoded_terms() == term.view()) << selector;
  EXPECT_EQ(parse_selector(selector, program).code, Code::ok) << selector;
  Expansion expansion;
  expand(program.view(), expansion);
  EXPECT_EQ(expansion.remainder.view(), remainder.view()) << selector;
  return true;
}

TEST(Plain, TakesOnlyWhatItCanDoExactly) {
  for (const char* selector : {"b IN ('y','x','y') AND c BETWEEN 1.5 AND 2 AND a > -0.0", "a = TRUE", "a AND b",
                               "a > 1 AND b IS NOT NULL AND a < 2", "a = 'eight by'", "a = 9007199254740993",
                               "a <> 1 AND b NOT IN ('x')", "\"a\"\"b\" < 3"})
    EXPECT_TRUE(is_plain_and_compiled_alike(selector)) << selector;
  for (const char* selector :
       {"", "a = 1 AND", "a = 1 !", "a = 1, 2", "a IN (1, 'x')", "a > 2 AND a < 1", "a = 1 AND a < 2", "a > 1 + b",
        "a > 'x'", "a <> TRUE", "a > 9007199254740993", "a BETWEEN 2 AND 1", "\"\" = 1", "a = 1x"})
    EXPECT_FALSE(is_plain_and_compiled_alike(selector)) << selector;
}

TEST(Plain, YieldsTheSameBytesAsTheParser) {
  RandomSelectors random(1);
  int plain = 0;
  for (int round = 0; round < 100'000; ++round) {
    std::string selector = random.selector(0).text;
    for (int more = round % 3; more > 0; --more) selector += " AND " + random.selector(0).text;
    plain += is_plain_and_compiled_alike(selector);
  }
  EXPECT_GT(plain, 1000);
}

TEST(Lexer, RoundsShortDecimalsAsTheLibraryDoes) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 100'000; ++round) {
    std::string number = std::to_string(random() >> random() % 64);
    number.insert(random() % (number.size() + 1), ".");
    if (round % 2) number.insert(0, "-");
    double expected = 0;
    std::from_chars(number.data(), number.data() + number.size(), expected);
    ASSERT_EQ(Filter::parse("a >= " + number, SelectorOrigin::stored)->terms()[0].constraints[0].interval.low, expected)
        << number;
  }
}

}  // namespace
}  // namespace weir
