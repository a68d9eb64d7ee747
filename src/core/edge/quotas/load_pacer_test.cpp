#include "core/edge/quotas/load_pacer.h"

#include <gtest/gtest.h>

namespace weir {
namespace {

struct LoadPacerTest : testing::Test {
  Account heavy{.tenant = {.quotas = kDefaultQuotas}}, light{.tenant = {.quotas = kDefaultQuotas}};
  SharedTime shared_time;
  Instant now = Instant() + 1h;
};

TEST_F(LoadPacerTest, SessionsWaitOnlyWhileTheirOwnTenantIsOutOfTime) {
  const SessionRef first = new Session, second = new Session;
  first->account = &heavy;
  second->account = &light;
  LoadPacer pacer;
  pacer.charge(*first, 1'000'000, shared_time, now);
  EXPECT_TRUE(pacer.must_wait(*first, now));
  EXPECT_FALSE(pacer.must_wait(*first, now + 1us)) << "that was only its share of one turn";
  pacer.charge(*first, 499'000'000, shared_time, now);
  EXPECT_FALSE(pacer.must_wait(*second, now));
  pacer.hold(first, now);
  EXPECT_TRUE(pacer.release(now + 900ms).empty());
  EXPECT_EQ(pacer.release(pacer.next_release()), std::vector{first});
  EXPECT_EQ(pacer.next_release(), kNever);
}

TEST_F(LoadPacerTest, ATenantRestsAfterALargeFilterHoweverLongThatReallyTook) {
  const SessionRef session = new Session;
  session->account = &heavy;
  LoadPacer pacer;
  pacer.charge(*session, 45'000'000, shared_time, now);
  pacer.hold(session, now);
  EXPECT_TRUE(pacer.release(now).empty());
  EXPECT_TRUE(pacer.release(now + 500ms).empty());
  EXPECT_EQ(pacer.next_release(), now + 520ms);
  EXPECT_EQ(pacer.release(now + 520ms), std::vector{session});
  EXPECT_EQ(pacer.next_release(), kNever);
}

struct SeveralTenants : LoadPacerTest {
  void add_tenants(std::size_t count) { accounts.resize(count, heavy); }
  /// Returns whether the tenant was let do the work.
  bool try_to_load(Account& account, Duration work) {
    session.account = &account;
    if (pacer.must_wait(session, now)) return false;
    pacer.charge(session, work / 1ns, shared_time, now);
    return true;
  }
  /// Each of `accounts` asks for so much in each millisecond. Returns what they get together.
  Duration run_for(Duration time, Duration work) {
    Duration allowed{};
    for (const Instant end = now + time; now < end; now += 1ms)
      for (Account& account : accounts) allowed += work * try_to_load(account, work);
    return allowed;
  }

  std::vector<Account> accounts;
  Session session;
  LoadPacer pacer;
};

TEST_F(SeveralTenants, CannotTakeAllOfABrokersTimeTogether) {
  add_tenants(8);
  EXPECT_LT(run_for(10s, 500us), 10s);
  const Duration later = run_for(10s, 500us);
  EXPECT_GT(later, 4s);
  EXPECT_LT(later, 6s);
}

TEST_F(SeveralTenants, DoNotMakeOneThatAsksForLittleWait) {
  add_tenants(8);
  for (int change = 0; change < 200; ++change) {
    run_for(50ms, 500us);
    ASSERT_TRUE(try_to_load(light, 100us));
  }
}

TEST_F(SeveralTenants, MayAllLoadTheirFiltersAtOnceAfterAFailover) {
  add_tenants(36);
  EXPECT_EQ(run_for(2s, 25us), 1800ms);
  EXPECT_EQ(run_for(5s, 10us), 1800ms);
}

TEST_F(SeveralTenants, LeaveTheNextOneItsWholeShareOnceTheyHaveStopped) {
  add_tenants(8);
  run_for(10s, 500us);
  now += 2s;
  accounts.assign(1, heavy);
  EXPECT_GE(run_for(4s, 500us), 1s);
}

}  // namespace
}  // namespace weir
