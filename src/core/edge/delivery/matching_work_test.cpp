#include "core/edge/delivery/matching_work.h"

#include <gtest/gtest.h>

#include <set>

namespace weir {
namespace {

using Tenants = std::vector<Account*>;

struct MatchingWorkTest : testing::Test {
  Account heavy{.tenant = {.quotas = kDefaultQuotas}}, light{.tenant = {.quotas = kDefaultQuotas}}, unlimited;
  Instant now = Instant() + 1h;
};

TEST_F(MatchingWorkTest, MatchesAreAttributedToTenantsInProportion) {
  MatchingWork work;
  for (int event = 0; event < 100'000; ++event)
    work.add_matches(10, [&](std::size_t index) { return index == 0 ? &light : &heavy; });
  EXPECT_EQ(work.total(), 1'000'000 * kWorkOfAMatch);
  EXPECT_NEAR(static_cast<double>(work.part_of(&heavy)) / work.total(), 0.9, 0.03);
  EXPECT_NEAR(static_cast<double>(work.part_of(&light)) / work.total(), 0.1, 0.03);
}

TEST_F(MatchingWorkTest, ATenantMayMatchForAQuarterOfTheTime) {
  MatchingWork work;
  for (int turn = 0; turn < 1000; ++turn) {
    work.add(&light, 2'400'000);
    work.add(&heavy, 2'600'000);
    work.add(&unlimited, 5'000'000);
    ASSERT_EQ(work.charge_tenants(now += 10ms), Tenants{});
  }
  for (Account* account : {&light, &heavy, &unlimited}) work.add(account, 200'000'000);
  work.count_events(10, 11);
  EXPECT_EQ(work.charge_tenants(now), Tenants{&heavy}) << "ten seconds at 26% have used much of its credit";
}

TEST_F(MatchingWorkTest, ATenantMayHaveMoreThanItsShareWhileEveryTurnKeepsUp) {
  MatchingWork work;
  for (int turn = 0; turn < 1000; ++turn) {
    work.add(&heavy, 9'000'000);
    work.count_events(10, 10);
    ASSERT_EQ(work.charge_tenants(now += 10ms), Tenants{});
  }
}

TEST_F(MatchingWorkTest, CheapFiltersAreNotBlamedForTheBacklogOfAStalledMachine) {
  MatchingWork work;
  for (int turn = 0; turn < 100; ++turn) {
    work.add(&heavy, 80'000'000);
    work.count_events(100'000, 500'000);
    ASSERT_EQ(work.charge_tenants(now += 80ms), Tenants{});
  }
}

TEST_F(MatchingWorkTest, WhoeverUsedUpATurnIsChargedForTheEventsThatWereLeft) {
  MatchingWork work;
  work.add(&heavy, 80'000'000);
  work.add(&light, 20'000);
  work.count_events(1, 100'000);
  EXPECT_EQ(work.charge_tenants(now), Tenants{&heavy});
}

struct ManyTenants : MatchingWorkTest {
  /// Each has the same part of every turn, and every turn leaves a fifth of its events. Returns those that are blamed.
  std::set<Account*> overload(std::size_t tenants, std::size_t events_in_a_turn, int turns) {
    accounts.resize(tenants, heavy);
    std::set<Account*> blamed;
    MatchingWork work;
    for (int turn = 0; turn < turns; ++turn) {
      for (Account& account : accounts) work.add(&account, 80'000'000 / tenants);
      work.add(&light, 200'000);
      work.count_events(events_in_a_turn / 5 * 4, events_in_a_turn);
      for (Account* account : work.charge_tenants(now += 80ms)) blamed.insert(account);
    }
    return blamed;
  }

  std::vector<Account> accounts;
};

TEST_F(ManyTenants, AreBlamedIfTheirCostlyFiltersUseUpTheTurnsTogether) {
  // Each is charged 4.44 ms a turn and earns 2 ms, so its quarter of a second lasts for just over 100 turns.
  EXPECT_TRUE(overload(20, /*events_in_a_turn=*/10, /*turns=*/100).empty());
  const std::set<Account*> blamed = overload(20, /*events_in_a_turn=*/10, /*turns=*/3);
  EXPECT_EQ(blamed.size(), 20u);
  EXPECT_FALSE(blamed.contains(&light));
}

TEST_F(ManyTenants, AreBlamedWithinTwoSecondsIfTheyHaveSpentTheirCredit) {
  accounts.resize(20, heavy);
  for (Account& account : accounts) account.matching.charge(RateLimiter::kDefaultBurst, now);
  const std::set<Account*> blamed = overload(20, /*events_in_a_turn=*/10, /*turns=*/25);
  EXPECT_EQ(blamed.size(), 20u);
  EXPECT_FALSE(blamed.contains(&light));
}

TEST_F(ManyTenants, AreNotBlamedForABurstOfWhichEachCouldHaveHadItsPartAlone) {
  accounts.resize(8, heavy);
  MatchingWork work;
  for (Account& account : accounts) work.add(&account, 10'000'000);
  work.count_events(250, 5000);
  EXPECT_EQ(work.charge_tenants(now), Tenants{}) << "each is charged a fifth of a second";
  for (int turn = 0; turn < 19; ++turn) {
    for (Account& account : accounts) work.add(&account, 10'000'000);
    ASSERT_EQ(work.charge_for_replays(160'000'000, /*is_broker_shared=*/true, now += 80ms), Tenants{});
  }
}

TEST_F(ManyTenants, AreNotBlamedForABrokerThatHasTooManyEvents) {
  EXPECT_TRUE(overload(36, /*events_in_a_turn=*/5000, /*turns=*/500).empty());
}

struct AfterASmallBurst : MatchingWorkTest {
  /// The burst uses up a turn, but is within the tenant's share.
  AfterASmallBurst() {
    work.add(&heavy, 80'000'000);
    work.count_events(16, 40);
    EXPECT_EQ(work.charge_tenants(now), Tenants{});
  }

  /// Replays for up to a second, and returns the first tenants to be blamed.
  Tenants replay(bool is_broker_shared) {
    for (int turn = 0; turn < 50; ++turn) {
      for (Account* account : {&heavy, &light}) work.add(account, 10'000'000);
      Tenants blamed = work.charge_for_replays(80'000'000, is_broker_shared, now += 20ms);
      if (!blamed.empty()) return blamed;
    }
    return {};
  }

  MatchingWork work;
};

TEST_F(AfterASmallBurst, OnlyTheTenantThatCausedAReplayPaysForIt) { EXPECT_EQ(replay(true), Tenants{&heavy}); }

TEST_F(AfterASmallBurst, ABrokersOnlyTenantDoesNotPay) { EXPECT_EQ(replay(false), Tenants{}); }

TEST_F(AfterASmallBurst, ALiveTurnThatKeepsUpDoesNotCancelItsDebt) {
  work.add(&heavy, 70'000'000);
  work.count_events(10, 10);
  EXPECT_EQ(work.charge_tenants(now), Tenants{&heavy});
}

TEST_F(AfterASmallBurst, ALaterReplayIsFree) {
  now += 5s;
  EXPECT_EQ(replay(true), Tenants{});
}

TEST_F(AfterASmallBurst, TheEventsThatWereLeftAreNotPaidForTwice) {
  const Instant allowed_at = heavy.matching.allowed_at();
  work.add(&heavy, 100'000'000);
  EXPECT_EQ(work.charge_for_replays(160'000'000, /*is_broker_shared=*/true, now), Tenants{});
  EXPECT_EQ(heavy.matching.allowed_at(), allowed_at);
}

}  // namespace
}  // namespace weir
