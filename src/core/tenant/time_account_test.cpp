#include "core/tenant/time_account.h"

#include <gtest/gtest.h>

namespace weir {
namespace {

struct ATimeAccount : testing::Test {
  /// Spends so much on events in each millisecond of ten seconds, and `on_filters` too whenever that is allowed.
  /// Returns what the filters got.
  Duration run(Duration on_events, Duration on_filters = {}) {
    Duration allowed{};
    for (const Instant end = now + 10s; now < end;) {
      account.spend_on_events(on_events, now += 1ms);
      if (account.allowed_at() > now) continue;
      shared.charge(account, on_filters, now);
      allowed += on_filters;
    }
    return allowed;
  }

  TimeAccount account;
  SharedTime shared;
  Instant now = Instant() + 1h;
};

TEST_F(ATimeAccount, HasAQuarterOfAThreadForEvents) {
  run(240us);
  EXPECT_TRUE(account.has_time_for_events(now));
  run(300us);
  EXPECT_FALSE(account.has_time_for_events(now));
}

TEST_F(ATimeAccount, LeavesItsShareToFiltersAndAdvertisementsHoweverManyEventsThereAre) {
  EXPECT_GT(run(8ms, 1ms), 2400ms);
  EXPECT_FALSE(account.has_time_for_events(now));
  EXPECT_TRUE(account.has_time_for_advertisements(now));
}

TEST_F(ATimeAccount, HasNoTimeForEventsWhileItsFiltersTakeAll) {
  run(0ms, 1ms);
  EXPECT_FALSE(account.has_time_for_events(now));
}

TEST_F(ATimeAccount, RunsUpNoDebtForEvents) {
  account.spend_on_events(1h, now);
  EXPECT_FALSE(account.has_time_for_events(now));
  EXPECT_TRUE(account.has_time_for_events(now + 250ms));
  EXPECT_EQ(account.recent_events(now + 1s), 30min);
}

}  // namespace
}  // namespace weir
