#include "core/tenant/account.h"

#include <gtest/gtest.h>

namespace weir {
namespace {

TEST(Accounts, RefuseByOthersUsageOnlyIfEachLogIsCountedOnce) {
  Accounts accounts;
  Account& acme = accounts["acme"];
  acme.tenant.quotas.most = {.connections = 10, .subscriptions = 10};
  acme.elsewhere = acme.tenant.quotas.most;
  accounts.all_logs = accounts.logs_elsewhere = LogSum::of(LogId{0}) + LogSum::of(LogId{1});
  EXPECT_FALSE(accounts.has_room(acme, kSubscriptions, 1));

  accounts.note_leading(LogId{1}, true);
  EXPECT_TRUE(accounts.has_room(acme, kSubscriptions, 1));
  EXPECT_EQ(acme.available_here().subscriptions, 0u);
  EXPECT_FALSE(accounts.has_room(acme, kSubscriptions, 11));
  EXPECT_FALSE(accounts.has_room(acme, kConnections, 1));

  accounts.logs_elsewhere = LogSum::of(LogId{0});
  EXPECT_FALSE(accounts.has_room(acme, kSubscriptions, 1));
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
