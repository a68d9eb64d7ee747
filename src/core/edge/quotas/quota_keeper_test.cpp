#include "core/edge/quotas/quota_keeper.h"

#include "tests/support/edge_fixtures.h"

namespace weir {
namespace {

using testing::IsEmpty;

struct QuotaKeeperTest : DeliveryFixture {
  Error charge(std::string_view selector, FilterVersion replaces = kNoVersion) {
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
  const FilterVersion version = add_filter(*session, 7, "x IN (1, 3, 5, 7)");
  account.tenant.quotas.most.filter_bytes = 1;
  EXPECT_EQ(charge("x IN (1, 3, 5, 7, 9, 11, 13)", version).code, Code::quota_exceeded);
  EXPECT_EQ(charge("x IN (1, 3)", version).code, Code::ok);
}

TEST_F(QuotaKeeperTest, UnconfirmedVersionsPileUpOnlyInRoomThatIsReserved) {
  const FilterVersion steady = add_filter(*session, 7, "x = 1"), unconfirmed = add_filter(*session, 8, "x = 1");
  dispatcher.filters().set_phase(unconfirmed, FilterTable::Phase::entering);
  account.tenant.quotas.most.filter_bytes = 1'000'000;
  context.tenants.accounts.needs_reservations = true;
  EXPECT_EQ(charge("x = 1", steady).code, Code::ok);
  EXPECT_EQ(charge("x = 1", unconfirmed).code, Code::unavailable);

  const Usage available = account.tenant.quotas.most;
  ASSERT_TRUE(account.reservation.ask(account.usage_here(), available, /*shares=*/0));
  account.reservation.on_answer(available, context.clock.now, 1s, context.random);
  EXPECT_EQ(charge("x = 1", unconfirmed).code, Code::ok);
}

TEST_F(QuotaKeeperTest, WhileTheBrokerIsShortUnconfirmedVersionsCountAsPendingAndDoNotWait) {
  const FilterVersion unconfirmed = add_filter(*session, 8, "x = 1");
  dispatcher.filters().set_phase(unconfirmed, FilterTable::Phase::entering);
  account.tenant.quotas.most.filter_bytes = 1'000'000;
  context.tenants.accounts.needs_reservations = true;
  ASSERT_EQ(charge("x = 1", unconfirmed).code, Code::unavailable);
  ASSERT_TRUE(account.reservation.ask(account.usage_here(), /*available=*/{}, /*shares=*/0));
  account.reservation.on_answer(/*available=*/{}, context.clock.now, 1s, context.random);

  Change change;
  EXPECT_EQ(quotas.charge(*session, change, compiled_for(&account, "x = 1"), unconfirmed).code, Code::ok);
  EXPECT_GT(account.pending_bytes, 0u);
  EXPECT_EQ(charge("x IN (1, 3, 5, 7, 9)", unconfirmed).code, Code::unavailable) << "It grows.";

  const MemoryReservation others(account.pending_bytes, context.most_pending_bytes() / 2);
  EXPECT_EQ(charge("x = 1", unconfirmed).code, Code::unavailable);
}

TEST_F(QuotaKeeperTest, AChangeThatIsHeldUpIsPaidForOnce) {
  account.tenant.quotas.changes_per_second = 2;
  context.clock.now += 1h;
  std::array<Change, 3> changes;
  for (Change& change : changes) {
    change.op = wire::Op::subscribe;
    change.arrived = context.clock.now;
    quotas.note_held_up(*session, change);
  }
  std::vector<Code> codes;
  for (Change& change : changes)
    codes.push_back(quotas.charge(*session, change, compiled_for(&account, "x = 1"), kNoVersion).code);
  EXPECT_THAT(codes, testing::ElementsAre(Code::ok, Code::ok, Code::quota_exceeded));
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
