#include "core/tenant/widenings.h"

#include <gtest/gtest.h>

#include "matching/filter/untyped.h"
#include "weir/event.h"

namespace weir {
namespace {

TEST(Widenings, OnlyAChangeThatTakesNothingAwayIsOne) {
  EXPECT_TRUE(is_widening("v = 'a'", "v IN ('b', 'a')"));
  EXPECT_TRUE(is_widening("v = 'a' AND n < 5", "n < 9"));
  EXPECT_TRUE(is_widening("v LIKE '%a_'", ""));
  EXPECT_TRUE(is_widening("v LIKE '%a_'", "v LIKE '%a_' OR n = 1"));
  EXPECT_TRUE(is_widening("v LIKE '%a_'", "(v LIKE '%a_') OR n = 1 AND m = 2"));
  EXPECT_FALSE(is_widening("v = 'a'", "v = 'a'"));
  EXPECT_FALSE(is_widening("", "v = 'a'"));
  EXPECT_FALSE(is_widening("v IN ('a', 'b')", "v IN ('b', 'c')"));
  EXPECT_FALSE(is_widening("v = 'a'", "v = 'a' AND w LIKE '%a_'"));
  EXPECT_FALSE(is_widening("v = 'a'", "v = 'a' OR"));
}

TEST(Widenings, AnEventIsJudgedByTheEntitlementOfItsOffset) {
  Tenant tenant{.entitlement = "n < 1"};
  const auto set = [&](std::string selector, const std::vector<Offset>& at) {
    return note_new_entitlement(tenant, std::exchange(tenant.entitlement, std::move(selector)), at).code;
  };
  ASSERT_EQ(set("n < 2", {10, 20}), Code::ok);
  ASSERT_EQ(set("n < 3", {30, 40}), Code::ok);
  EXPECT_FALSE(tenant.has_narrowed_since(0));
  EarlierEntitlements earlier(tenant);
  const auto accept = [&](std::size_t stream, Offset offset, int n) {
    return earlier.accept(stream, offset, EventView(Event().set("n", n).bytes()));
  };
  EXPECT_TRUE(accept(0, 10, 0));
  EXPECT_FALSE(accept(0, 10, 1));
  EXPECT_TRUE(accept(0, 11, 1));
  EXPECT_FALSE(accept(1, 11, 1));
  EXPECT_FALSE(accept(1, 40, 2));
  EXPECT_TRUE(accept(1, 41, 2));

  earlier = EarlierEntitlements(earlier, {{0, {15, 5}}, {1, {30, 45}}});
  EXPECT_FALSE(accept(0, 15, 1));
  EXPECT_TRUE(accept(0, 16, 1));
  EXPECT_FALSE(accept(1, 20, 1));
  EXPECT_TRUE(accept(1, 21, 1));
  EXPECT_FALSE(accept(1, 45, 2));
  EXPECT_TRUE(accept(1, 46, 2));

  ASSERT_EQ(set("n < 2", {}), Code::ok);
  EXPECT_TRUE(tenant.has_narrowed_since(2));
  EXPECT_FALSE(tenant.has_narrowed_since(3));
  EXPECT_EQ(set("n < 5", {}), Code::unavailable);
}

struct EntitlementHistory : testing::Test {
  Code set(std::string selector, Offset at) {
    return note_new_entitlement(tenant, std::exchange(tenant.entitlement, std::move(selector)), {at}).code;
  }
  bool admits(Offset offset, int n) const {
    return EarlierEntitlements(tenant).accept(0, offset, Event().set("n", n).view());
  }

  Tenant tenant{.entitlement = "n = 1"};
};

TEST_F(EntitlementHistory, NoChangeOpensThePast) {
  ASSERT_EQ(set("n IN (1, 2, 3)", 10), Code::ok);
  ASSERT_EQ(set("n IN (1, 2)", 20), Code::ok);
  EXPECT_FALSE(admits(10, 2));
  EXPECT_TRUE(admits(11, 2));
  ASSERT_EQ(set("n IN (2, 4)", 30), Code::ok);
  EXPECT_FALSE(admits(10, 2));
  EXPECT_FALSE(admits(30, 4));
  EXPECT_TRUE(admits(31, 4));
}

TEST_F(EntitlementHistory, KeepsEachWideningUntilItsEventsAreTrimmed) {
  for (int bound = 3; bound < 20; ++bound) ASSERT_EQ(set("n < " + std::to_string(bound), 10 * bound), Code::ok);
  forget_trimmed_widenings(tenant, {29});
  EXPECT_FALSE(admits(30, 2));
  forget_trimmed_widenings(tenant, {30});
  EXPECT_EQ(tenant.widenings.front().before, "n < 3");
}

TEST_F(EntitlementHistory, RefusesAWideningThatItCouldNotKeep) {
  for (Offset at = 1; at <= kMostWideningsKept; ++at) ASSERT_EQ(set("n <= " + std::to_string(at), at), Code::ok);
  const Tenant full = tenant;
  EXPECT_EQ(set("", 1000), Code::quota_exceeded);
  tenant = full;
  forget_trimmed_widenings(tenant, {1});
  EXPECT_EQ(set("", 1000), Code::ok);
}

bool stored_one_admits(const std::string& entitlement, Bytes name, Bytes header) {
  Event event;
  set_untyped(event, name, header);
  return Restriction::parse(entitlement, SelectorOrigin::stored)->accepts(event.view());
}

TEST(StoredEntitlement, AdmitsALongNumberAndNotItsNeighbours) {
  const std::string own = "89990000000000000001";
  for (const std::string& entitlement : {"card = " + own, "card IN (7, " + own + ")", "NOT (" + own + " <> card)"}) {
    EXPECT_TRUE(stored_one_admits(entitlement, "card", own)) << entitlement;
    EXPECT_FALSE(stored_one_admits(entitlement, "card", "89990000000000000002")) << entitlement;
    EXPECT_FALSE(
        Restriction::parse(entitlement, SelectorOrigin::stored)->accepts(Event().set("card", 8.999e19).view()));
  }
  EXPECT_TRUE(stored_one_admits("card IN (7, " + own + ")", "card", "7"));
  EXPECT_TRUE(stored_one_admits("card = -" + own, "card", "-" + own));
  EXPECT_FALSE(stored_one_admits("card <> " + own, "card", own));
  EXPECT_TRUE(Restriction::parse("card <> " + own, SelectorOrigin::stored)->accepts(Event().set("card", 7).view()));
}

TEST(StoredEntitlement, TakesALookalikeNameForAbsentOnlyIfThePlainOneIsToo) {
  for (const std::string name : {"s\u0435cret", "\uff53ecret", "\u201csecret\u201d"}) {
    EXPECT_FALSE(stored_one_admits(name + " IS NULL", "secret", "1")) << name;
    EXPECT_FALSE(stored_one_admits("NOT (" + name + " IS NOT NULL)", "secret", "1")) << name;
    EXPECT_FALSE(stored_one_admits(name + " IS NULL", name, "1")) << name;
    EXPECT_TRUE(stored_one_admits(name + " IS NULL", "other", "1")) << name;
    EXPECT_TRUE(stored_one_admits(name + " IS NOT NULL AND " + name + " = 1", name, "1")) << name;
  }
}

}  // namespace
}  // namespace weir
