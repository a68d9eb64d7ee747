// The small classes with which an edge keeps heavy tenants and sessions in bounds.

#include <gtest/gtest.h>

#include "core/edge/catch_up/replay_turns.h"
#include "core/edge/delivery/form_counts.h"
#include "core/edge/delivery/long_searches.h"
#include "core/edge/delivery/matching_work.h"
#include "core/edge/opening/quarantine.h"
#include "core/edge/quotas/load_pacer.h"

namespace weir {
namespace {

using Tenants = std::vector<Account*>;

struct Load : testing::Test {
  Account heavy{.tenant = {.quotas = kDefaultQuotas}}, light{.tenant = {.quotas = kDefaultQuotas}}, unlimited;
  Instant now = Instant() + 1h;
};

TEST_F(Load, MatchesArePutDownToTenantsInProportion) {
  MatchingWork work;
  for (int event = 0; event < 100'000; ++event)
    work.add_matches(10, [&](std::size_t index) { return index == 0 ? &light : &heavy; });
  EXPECT_EQ(work.total(), 1'000'000 * kWorkOfAMatch);
  EXPECT_NEAR(static_cast<double>(work.part_of(&heavy)) / work.total(), 0.9, 0.03);
  EXPECT_NEAR(static_cast<double>(work.part_of(&light)) / work.total(), 0.1, 0.03);
}

TEST_F(Load, ATenantMayMatchForAQuarterOfTheTime) {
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

TEST_F(Load, ATenantMayHaveMoreThanItsShareWhileEveryTurnKeepsUp) {
  MatchingWork work;
  for (int turn = 0; turn < 1000; ++turn) {
    work.add(&heavy, 9'000'000);
    work.count_events(10, 10);
    ASSERT_EQ(work.charge_tenants(now += 10ms), Tenants{});
  }
}

TEST_F(Load, CheapFiltersAreNotBlamedForTheBacklogOfAStalledMachine) {
  MatchingWork work;
  for (int turn = 0; turn < 100; ++turn) {
    work.add(&heavy, 80'000'000);
    work.count_events(100'000, 500'000);
    ASSERT_EQ(work.charge_tenants(now += 80ms), Tenants{});
  }
}

TEST_F(Load, WhoeverUsedUpATurnIsChargedForTheEventsThatWereLeft) {
  MatchingWork work;
  work.add(&heavy, 80'000'000);
  work.add(&light, 20'000);
  work.count_events(1, 100'000);
  EXPECT_EQ(work.charge_tenants(now), Tenants{&heavy});
}

TEST_F(Load, SessionsWaitOnlyWhileTheirOwnTenantIsOutOfTime) {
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

TEST_F(Load, ATenantRestsAfterALargeFilterHoweverLongThatReallyTook) {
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

TEST_F(Load, OnlyATenantThatIsInNoReplayMayStartAnExtraOne) {
  ReplayTurns turns;
  const std::vector<ReplayTurns::Request> both{{&heavy, 10}, {&light, 10}};
  EXPECT_EQ(turns.choose(both, {1, {&heavy}}, now), (ReplayTurns::Tenants{&heavy, &light}));
  EXPECT_TRUE(turns.choose(both, {2, {&heavy}}, now).empty());
  EXPECT_EQ(turns.choose(both, {2, {&heavy}}, now + ReplayTurns::kLongestWait), ReplayTurns::Tenants{&light});
  for (const Duration later : {1s, 2s}) EXPECT_TRUE(turns.choose(both, {3, {&heavy, &light}}, now + later).empty());
}

TEST_F(Load, TenantsShareAReplayOnlyIfTheyAreAboutAsFarBehind) {
  const std::vector<ReplayTurns::Request> requests{{&light, 100}, {&heavy, 100}, {&unlimited, 150}, {&heavy, 9000}};
  EXPECT_EQ(ReplayTurns().choose(requests, {}, now), (ReplayTurns::Tenants{&light, &unlimited}));
}

TEST_F(Load, ATenantThatNeedsItsOwnReplayNeitherJoinsOneNorIsJoined) {
  const ReplayTurns::Request searcher{&heavy, 0, /*needs_own_replay=*/true}, other{&light, 0};
  EXPECT_EQ(ReplayTurns().choose(std::vector{searcher, other}, {}, now), ReplayTurns::Tenants{&heavy});
  EXPECT_EQ(ReplayTurns().choose(std::vector{other, searcher}, {}, now), ReplayTurns::Tenants{&light});
}

TEST_F(Load, EachTenantHasItsOwnShareOfLongSearchesAndResultsHoldForOneEvent) {
  LongSearchShares shares;
  shares.add(&heavy, 10);
  EXPECT_TRUE(shares.is_used_up(&heavy, 10));
  EXPECT_FALSE(shares.is_used_up(&light, 10));
  shares.add(&unlimited, 30);
  EXPECT_TRUE(shares.is_used_up(&light, 10));

  LongSearchResults results;
  results.add(3, 7, true);
  EXPECT_EQ(results.find(3, 7), true);
  EXPECT_EQ(results.find(4, 7), std::nullopt);
  results.add(4, 8, false);
  EXPECT_EQ(results.find(4, 7), std::nullopt);
  EXPECT_EQ(results.find(4, 8), false);
}

TEST_F(Load, OneReportKeepsASessionOutUnlessTheOperatorHasSetATime) {
  Quarantine by_default(1min), lenient(1min, 0s);
  for (const Duration later : {0h, 1000h}) EXPECT_FALSE(by_default.admits("s", 0, now + later, /*is_reported=*/true));
  EXPECT_TRUE(lenient.admits("s", 0, now, /*is_reported=*/true));
}

TEST_F(Load, ASessionWhoseBrokerHasStalledWaitsOnlyUntilThatBrokerSaysMoreOrFallsSilent) {
  Quarantine quarantine(1min);
  quarantine.on_stall("s", now);
  EXPECT_TRUE(quarantine.awaits_verdict("s", now + 1s));
  EXPECT_FALSE(quarantine.awaits_verdict("other", now));
  EXPECT_FALSE(quarantine.awaits_verdict("s", now + 2s));
  quarantine.on_report("s", false, now);
  EXPECT_FALSE(quarantine.awaits_verdict("s", now));
}

TEST_F(Load, AReportWaitsForItsSessionButNotForEver) {
  Quarantine quarantine(1min);
  std::map<std::string, bool> logged;
  const auto log = [&](const std::string& name, bool is_guilty) { return logged.emplace(name, is_guilty).second; };
  quarantine.on_report("old", true, now - 1h);
  quarantine.on_report("fatal", true, now);
  quarantine.on_report("slow", true, now);
  quarantine.on_report("slow", false, now);
  quarantine.log_reports(now, [](const std::string&, bool) { return false; });
  quarantine.log_reports(now + 1s, log);
  EXPECT_EQ(logged, (std::map<std::string, bool>{{"fatal", true}, {"slow", false}}));
}

TEST_F(Load, AFormCountsUntilItsLastFilterHasGone) {
  const auto filter = [](std::size_t number) { return *Filter::parse("a" + std::to_string(number) + " > 1"); };
  FormCounts forms;
  constexpr std::uint32_t kMost = FormCounts::kMostTerms;
  for (std::uint32_t number = 0; number <= kMost; ++number)
    forms.add(number, heavy, form_of(filter(number % kMost).encoded_terms()));
  EXPECT_TRUE(forms.has_room(heavy, filter(5)));
  EXPECT_TRUE(forms.has_room(light, filter(kMost)));
  EXPECT_GT(forms.work_to_load(&heavy, {1000}), 50 * forms.work_to_load(&light, {1000}));
  forms.remove(0);
  EXPECT_FALSE(forms.has_room(heavy, filter(kMost)));
  forms.remove(kMost);
  EXPECT_TRUE(forms.has_room(heavy, filter(kMost)));
}

TEST_F(Load, QuarantineTakesTwoFailedLoadsAndEndsWithOneMoreAttempt) {
  Quarantine quarantine(1min);
  EXPECT_TRUE(quarantine.admits("s", 1, now));
  EXPECT_FALSE(quarantine.admits("s", 2, now));
  EXPECT_FALSE(quarantine.admits("s", 2, now + 59s));
  EXPECT_TRUE(quarantine.holds("s", now + 59s));
  EXPECT_TRUE(quarantine.admits("s", 2, now + 60s));
  EXPECT_FALSE(quarantine.admits("s", 3, now + 61s));
}

TEST_F(Load, ASnapshotKeepsASessionsCostAndFailedLoads) {
  Buffer notes, snapshot;
  wire::write(notes, SessionTable::Claimed{1, "s", 7});
  wire::write(notes, SessionTable::Charged{1, {640, 3}});
  wire::write(notes, SessionTable::Loading{1, 2});
  wire::write(notes, SessionTable::Reported{1, true});
  SessionTable first, second;
  first.apply(1, notes.view());
  StateMachine::Cursor cursor;
  ASSERT_TRUE(first.write_snapshot_part(snapshot, cursor));
  second.read_snapshot(snapshot.view());
  EXPECT_EQ(second.at(1).cost, (Cost{640, 3}));
  EXPECT_EQ(second.at(1).failed_loads, 2u);
  EXPECT_TRUE(second.at(1).is_reported);
}

}  // namespace
}  // namespace weir
