#include "core/edge/filters/key_counts.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace weir {
namespace {

struct KeyCountsTest : testing::Test {
  static FilterKeys keys_of(const Account& account, const std::string& selector) {
    CompiledFilter compiled;
    EXPECT_EQ(FilterCompiler(&account).compile(selector, compiled).code, Code::ok);
    return compiled.keys;
  }
  /// Returns the number of entries that the tenant is then charged for.
  std::uint64_t add(Account& account, const std::string& selector) {
    const FilterKeys keys = keys_of(account, selector);
    const std::uint64_t foreseen = account.summary_bytes + counts.growth(keys, nullptr);
    counted.push_back(counts.add(account, keys, nullptr));
    EXPECT_EQ(account.summary_bytes, foreseen);
    return account.summary_bytes / KeyCounts::kBytesOfAnEntry;
  }

  KeyCounts counts;
  Account acme, rival;
  std::vector<KeyCounts::Counted> counted;
};

TEST_F(KeyCountsTest, EachNewValueCountsForEachFormThatNamesIt) {
  EXPECT_EQ(add(acme, "x IN (1, 2, 3)"), 3u);
  EXPECT_EQ(add(acme, "x IN (4, 5) AND (a > 1 OR b > 1)"), 7u);
  EXPECT_EQ(add(acme, "p BETWEEN 1 AND 2 OR p BETWEEN 7 AND 8"), 9u);
}

TEST_F(KeyCountsTest, AValueThatManyFiltersShareCountsLittleAndOnlyWithinTheTenant) {
  for (int n = 1; n < 100; ++n) add(acme, fmt::format("x = 1 AND p > {}", n));
  EXPECT_EQ(add(acme, "x = 1 AND p > 0"), 20u);
  EXPECT_EQ(add(rival, "x = 1 AND p > 0"), 1u);
  for (std::uint32_t number = 0; number < 100; ++number) counts.remove(acme, counted[number]);
  EXPECT_EQ(acme.summary_bytes, 0u);
  EXPECT_EQ(acme.here.filter_bytes, 0u);
}

TEST_F(KeyCountsTest, AModifyFromSharedValuesToNewOnesIsDearer) {
  for (int n = 0; n < 2000; ++n) add(acme, "x IN (1, 2) AND p > 0");
  EXPECT_EQ(counts.growth(keys_of(acme, "x IN (1, 2) AND p > 5"), &counted[0]), 0);
  EXPECT_EQ(counts.growth(keys_of(acme, "x IN (1, 3) AND p > 0"), &counted[0]),
            std::int64_t{KeyCounts::kBytesOfAnEntry});
}

TEST_F(KeyCountsTest, AModifyThatKeepsItsKeysTakesThemOver) {
  add(acme, "x IN (1, 2) AND p > 0");
  KeyCounts::Counted next = counts.add(acme, keys_of(acme, "x IN (1, 2) AND p > 5"), &counted[0]);
  EXPECT_EQ(next.share, counted[0].share);
  counts.remove(acme, counted[0]);
  EXPECT_EQ(acme.summary_bytes, 2 * KeyCounts::kBytesOfAnEntry);
  counts.remove(acme, next);
  EXPECT_EQ(acme.summary_bytes, 0u);
}

}  // namespace
}  // namespace weir
