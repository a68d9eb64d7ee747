#include "core/edge/quotas/stored_bytes.h"

#include <gtest/gtest.h>

namespace weir {
namespace {

TEST(StoredBytes, ATenantThatFailoversBringMoreThanOneShareStillLeavesRoomForOthers) {
  constexpr std::uint64_t kPool = 1'000'000, kMemoryLimit = 4 * kPool;
  const Account hoard{.tenant = {.quotas = kDefaultQuotas}}, rival{.tenant = {.quotas = kDefaultQuotas}};
  StoredBytes stored;
  for (int broker = 0; broker < 2; ++broker) stored.add(&hoard, kPool / 2);
  stored.add(&rival, kPool / 10);
  EXPECT_FALSE(stored.has_room(&hoard, kMemoryLimit));
  EXPECT_TRUE(stored.has_room(&rival, kMemoryLimit));
  stored.add(&rival, kPool / 5);
  EXPECT_FALSE(stored.has_room(&rival, kMemoryLimit));
}

}  // namespace
}  // namespace weir
