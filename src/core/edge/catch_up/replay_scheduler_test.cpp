#include "core/edge/catch_up/replay_scheduler.h"

#include <gtest/gtest.h>

namespace weir {
namespace {

struct ReplaySchedulerTest : testing::Test {
  Account heavy{.tenant = {.quotas = kDefaultQuotas}}, light{.tenant = {.quotas = kDefaultQuotas}}, unlimited;
  Instant now = Instant() + 1h;
};

TEST_F(ReplaySchedulerTest, OnlyATenantThatIsInNoReplayMayStartAnExtraOne) {
  ReplayScheduler turns;
  const std::vector<ReplayScheduler::Request> both{{&heavy, 10}, {&light, 10}};
  EXPECT_EQ(turns.choose(both, {1, {&heavy}}, now), (ReplayScheduler::Tenants{&heavy, &light}));
  EXPECT_TRUE(turns.choose(both, {2, {&heavy}}, now).empty());
  EXPECT_EQ(turns.choose(both, {2, {&heavy}}, now + ReplayScheduler::kLongestWait), ReplayScheduler::Tenants{&light});
  for (const Duration later : {1s, 2s}) EXPECT_TRUE(turns.choose(both, {3, {&heavy, &light}}, now + later).empty());
}

TEST_F(ReplaySchedulerTest, TenantsShareAReplayOnlyIfTheyAreAboutAsFarBehind) {
  const std::vector<ReplayScheduler::Request> requests{{&light, 100}, {&heavy, 100}, {&unlimited, 150}, {&heavy, 9000}};
  EXPECT_EQ(ReplayScheduler().choose(requests, {}, now), (ReplayScheduler::Tenants{&light, &unlimited}));
}

TEST_F(ReplaySchedulerTest, ATenantThatNeedsItsOwnReplayNeitherJoinsOneNorIsJoined) {
  const ReplayScheduler::Request searcher{&heavy, 0, /*needs_own_replay=*/true}, other{&light, 0};
  EXPECT_EQ(ReplayScheduler().choose(std::vector{searcher, other}, {}, now), ReplayScheduler::Tenants{&heavy});
  EXPECT_EQ(ReplayScheduler().choose(std::vector{other, searcher}, {}, now), ReplayScheduler::Tenants{&light});
}

TEST(ReplaySchedulerWithPlacesThatStayTaken, LetsATenantInThemStartOneMoreInTheEnd) {
  const Account tenant;
  const ReplayScheduler::Request requests[] = {{&tenant, 0}};
  const auto starts_beside = [&](std::size_t replays, Duration after) {
    ReplayScheduler scheduler;
    const Instant now = Instant() + 1h;
    EXPECT_TRUE(scheduler.choose(requests, {replays, {&tenant}}, now).empty());
    return !scheduler.choose(requests, {replays, {&tenant}}, now + after).empty();
  };
  EXPECT_FALSE(starts_beside(2, 2s));
  EXPECT_TRUE(starts_beside(2, 3s));
  EXPECT_FALSE(starts_beside(3, 1h));
}

}  // namespace
}  // namespace weir
