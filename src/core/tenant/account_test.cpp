#include "core/tenant/account.h"

#include <gtest/gtest.h>

namespace weir {
namespace {

TEST(UnsettledCounts, KeepWhatWasUsedBetweenTwoFailures) {
  Accounts accounts;
  Account& acme = accounts["acme"];
  acme.tenant.quotas.most.subscriptions = 10;
  const Instant start = Instant{} + 1h;
  accounts.unsettle(start, 1s);
  acme.elsewhere.subscriptions = 10;
  accounts.unsettle(start + 3s, 1s);
  acme.elsewhere.subscriptions = 0;
  EXPECT_EQ(accounts.available_here(acme, start + 10s).subscriptions, 0u);
  EXPECT_EQ(accounts.available_here(acme, start + 12s).subscriptions, 10u);
  EXPECT_TRUE(accounts.has_room(acme, kSubscriptions, 1, start + 12s));
}

TEST(UnsettledCounts, FallEvenWhileABrokerKeepsRestarting) {
  Accounts accounts;
  Account& acme = accounts["acme"];
  acme.tenant.quotas.most.subscriptions = acme.elsewhere.subscriptions = 10;
  Instant now = Instant{} + 1h;
  accounts.unsettle(now, 1s);
  acme.elsewhere.subscriptions = 0;
  for (int restart = 0; restart < 20; ++restart) accounts.unsettle(now += 4s, 1s);
  EXPECT_EQ(accounts.available_here(acme, now).subscriptions, 10u);
}

TEST(UnsettledCounts, AreKeptThroughASecondFailureThatDelaysTheFailover) {
  Accounts accounts;
  Account& acme = accounts["acme"];
  acme.tenant.quotas.most.subscriptions = acme.elsewhere.subscriptions = 10;
  const Instant start = Instant{} + 1h;
  accounts.unsettle(start, 1s);
  acme.elsewhere.subscriptions = 0;
  accounts.unsettle(start + 7s, 1s);
  EXPECT_EQ(accounts.available_here(acme, start + 14s).subscriptions, 0u);
}

TEST(AnAccount, IsNotInQuarantineForOneFatalSessionThatTwoBrokersCount) {
  Account account;
  account.fatal_sessions = account.tally_elsewhere.fatal_sessions = FatalSessions::one(5, 1);
  EXPECT_FALSE(account.is_in_quarantine());
  account.tally_elsewhere.fatal_sessions = FatalSessions::one(6, 1);
  EXPECT_TRUE(account.is_in_quarantine());
}

}  // namespace
}  // namespace weir
