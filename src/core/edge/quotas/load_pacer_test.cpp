#include "core/edge/quotas/load_pacer.h"

#include <gtest/gtest.h>

#include "tests/support/known_issue.h"

namespace weir {
namespace {

struct LoadPacerTest : testing::Test {
  Account heavy{.tenant = {.quotas = kDefaultQuotas}}, light{.tenant = {.quotas = kDefaultQuotas}};
  Instant now = Instant() + 1h;
};

TEST_F(LoadPacerTest, SessionsWaitOnlyWhileTheirOwnTenantIsOutOfTime) {
  const SessionRef first = new Session, second = new Session;
  first->account = &heavy;
  second->account = &light;
  LoadPacer pacer;
  pacer.charge(*first, 1'000'000, now);
  EXPECT_TRUE(pacer.must_wait(*first, now));
  EXPECT_FALSE(pacer.must_wait(*first, now + 1us)) << "that was only its share of one turn";
  pacer.charge(*first, 499'000'000, now);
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
  pacer.charge(*session, 45'000'000, now);
  pacer.hold(session, now);
  EXPECT_TRUE(pacer.release(now).empty());
  EXPECT_TRUE(pacer.release(now + 500ms).empty());
  EXPECT_EQ(pacer.next_release(), now + 520ms);
  EXPECT_EQ(pacer.release(now + 520ms), std::vector{session});
  EXPECT_EQ(pacer.next_release(), kNever);
}

/// This shows a known issue, so its last check is expected to fail. A tenant's share does not shrink as others come.
TEST(SeveralTenants, CanStillTakeAllOfABrokersTimeTogether) {
  constexpr Work kWork = 500'000;
  std::vector<Account> accounts(8, Account{.tenant = {.quotas = kDefaultQuotas}});
  LoadPacer pacer;
  const Instant start = Instant() + 1h;
  Duration allowed{};
  for (Instant now = start; now < start + 10s; now += 1ms) {
    for (Account& account : accounts) {
      Session session;
      session.account = &account;
      if (pacer.must_wait(session, now)) continue;
      pacer.charge(session, kWork, now);
      allowed += kWork * 1ns;
    }
  }
  EXPECTED_TO_FAIL(EXPECT_LT(allowed, 10s));
}

}  // namespace
}  // namespace weir
