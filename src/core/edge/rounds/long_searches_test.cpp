#include "core/edge/rounds/long_searches.h"

#include <gtest/gtest.h>

namespace weir {
namespace {

struct LongSearchTest : testing::Test {
  Account heavy{.tenant = {.quotas = kDefaultQuotas}}, light{.tenant = {.quotas = kDefaultQuotas}}, unlimited;
};

TEST_F(LongSearchTest, EachTenantHasItsOwnShareOfLongSearchesAndResultsHoldForOneEvent) {
  LongSearchShares shares;
  shares.add(&heavy, 10);
  EXPECT_TRUE(shares.is_used_up(&heavy, 10));
  EXPECT_FALSE(shares.is_used_up(&light, 10));
  shares.add(&unlimited, 30);
  EXPECT_TRUE(shares.is_used_up(&light, 10));

  LongSearchResults results;
  results.of(3, 7).accepts = true;
  EXPECT_EQ(results.of(3, 7).accepts, true);
  EXPECT_EQ(results.of(4, 7).accepts, std::nullopt);
  results.of(4, 8).accepts = false;
  EXPECT_EQ(results.of(4, 7).accepts, std::nullopt);
  EXPECT_EQ(results.of(4, 8).accepts, false);
}

}  // namespace
}  // namespace weir
