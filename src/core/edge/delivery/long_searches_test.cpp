#include "core/edge/delivery/long_searches.h"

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
  results.add(3, 7, true);
  EXPECT_EQ(results.find(3, 7), true);
  EXPECT_EQ(results.find(4, 7), std::nullopt);
  results.add(4, 8, false);
  EXPECT_EQ(results.find(4, 7), std::nullopt);
  EXPECT_EQ(results.find(4, 8), false);
}

}  // namespace
}  // namespace weir
