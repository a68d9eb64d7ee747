#include <fmt/core.h>
#include <gtest/gtest.h>

#include <set>

#include "matching/filter/filter.h"

namespace weir {
namespace {

/// After these eight bytes, XXH3 with its published secret ignores the next eight.
TEST(Form, DiffersForNamesThatAPublicHashCannotTellApart) {
  std::set<std::uint64_t> hashes;
  for (int number = 0; number < 100; ++number) {
    const auto filter = Filter::parse(
        fmt::format("\"\xb8\xfe\x6c\x39\x23\xa4\x4b\xbe{:08}0123456789abcdef\" = 1", number), SelectorOrigin::stored);
    ASSERT_TRUE(filter);
    hashes.insert(form_of(filter->encoded_terms()).hash);
  }
  EXPECT_EQ(hashes.size(), 100);
}

}  // namespace
}  // namespace weir
