#include "core/edge/quotas/quota_keeper.h"

#include "tests/support/edge_fixtures.h"

namespace weir {
namespace {

using testing::IsEmpty;

struct QuotaKeeperTest : DeliveryFixture {
  Error charge(std::string_view selector, Version replaces = kNoVersion) {
    Change change;
    return quotas.charge(*session, change, compiled_for(&account, selector), replaces);
  }

  Account& account = context.tenants.accounts["t"];
  LoadPacer load_pacer;
  QuotaKeeper quotas{context, sessions, dispatcher.filters(), load_pacer};
  const SessionRef session = add_session("t/s");
};

TEST_F(QuotaKeeperTest, RefusesASubscriptionBeyondTheQuotaUntilOneIsRefunded) {
  account.tenant.quotas.most.subscriptions = 1;
  quotas.count_usage();
  EXPECT_EQ(charge("x > 1").code, Code::ok);
  EXPECT_EQ(charge("x > 2").code, Code::quota_exceeded);
  quotas.refund_subscription(*session);
  EXPECT_EQ(charge("x > 2").code, Code::ok);
}

TEST_F(QuotaKeeperTest, ATenantBeyondItsQuotaMayStillModifyAFilterToACheaperOne) {
  const Version version = add_filter(*session, 7, "x IN (1, 3, 5, 7)");
  account.tenant.quotas.most.filter_bytes = 1;
  EXPECT_EQ(charge("x IN (1, 3, 5, 7, 9, 11, 13)", version).code, Code::quota_exceeded);
  EXPECT_EQ(charge("x IN (1, 3)", version).code, Code::ok);
}

TEST_F(QuotaKeeperTest, ASessionThatIsAwayStillCounts) {
  account.tenant.quotas.most.sessions = 1;
  sessions.remove(*session);
  quotas.count_usage();
  EXPECT_EQ(quotas.check_room(account, kSessions, 1).code, Code::quota_exceeded);
}

TEST_F(QuotaKeeperTest, CountsAfreshBeforeItRefusesIfSessionsHaveGone) {
  account.tenant.quotas.most.sessions = 1;
  quotas.count_usage();
  sessions.erase(*group, &session->record(), session->name, 0);
  sessions.remove(*session);
  save();
  context.clock.now += 1ms;
  EXPECT_EQ(account.here.sessions, 1u);
  EXPECT_EQ(quotas.check_room(account, kSessions, 1).code, Code::ok);
}

TEST_F(QuotaKeeperTest, WithTooManyBytesPendingOnlyASessionsOnlyChangeIsTaken) {
  account.pending_bytes = context.most_pending_bytes();
  Change first, second, third;
  first.selector = second.selector = third.selector = "x > 1";
  EXPECT_EQ(quotas.reserve(*session, first).code, Code::ok);
  EXPECT_FALSE(first.refusal);

  as_owner(session->changes).pending.emplace_back();
  EXPECT_EQ(quotas.reserve(*session, second).code, Code::ok);
  ASSERT_TRUE(second.refusal);
  EXPECT_EQ(second.refusal->code, Code::quota_exceeded);
  EXPECT_THAT(second.selector, IsEmpty());

  account.pending_bytes += context.most_pending_bytes();
  EXPECT_EQ(quotas.reserve(*session, third).code, Code::quota_exceeded) << "there is no room even for a refusal";
}

}  // namespace
}  // namespace weir
