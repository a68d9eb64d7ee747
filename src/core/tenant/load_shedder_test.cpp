#include "core/tenant/load_shedder.h"

#include <gtest/gtest.h>

namespace weir {
namespace {

using Stage = LoadShedder::Stage;
using Names = std::vector<std::string>;

struct Shedding : testing::Test {
  void read(std::uint64_t used, const LoadShedder::Weights& weights = {{"heavy", 500}, {"light", 100}}) {
    now += 100ms;
    shedder.on_reading({used, 1000}, weights, now);
  }

  LoadShedder shedder{3s, 0.1};
  Instant now = Instant() + 1h;
};

TEST_F(Shedding, RefusesOnlyTheHeaviestNearTheLimitAndUntilThereIsRoom) {
  read(840);
  EXPECT_TRUE(shedder.shed().empty());
  read(860);
  read(990);
  read(840);
  EXPECT_EQ(shedder.take_newly_shed(), Names{"heavy"});
  EXPECT_EQ(shedder.find("heavy")->stage, Stage::refused);
  read(790);
  EXPECT_TRUE(shedder.shed().empty());
}

TEST_F(Shedding, WaitsForMemoryToComeBackBeforeItUnloadsAnother) {
  for (int reading = 0; reading < 20; ++reading) read(1010);
  EXPECT_EQ(shedder.take_newly_shed(), Names{"heavy"});
  EXPECT_EQ(shedder.find("heavy")->stage, Stage::unloaded);
  read(1100);
  EXPECT_EQ(shedder.take_newly_shed(), Names{"light"});
}

TEST_F(Shedding, ShedsNobodyWhoHoldsNothing) {
  read(2000, {{"idle", 0}});
  EXPECT_TRUE(shedder.shed().empty());
}

TEST_F(Shedding, SparesLightTenantsWhileAnotherTenantsMemoryLingers) {
  read(1100, {{"heavy", 900}, {"light", 10}, {"lighter", 5}});
  EXPECT_EQ(shedder.take_newly_shed(), Names{"heavy"});
  for (int reading = 0; reading < 1000; ++reading) read(900 + reading, {{"light", 10}, {"lighter", 5}});
  EXPECT_EQ(shedder.take_newly_shed(), Names{});
}

TEST_F(Shedding, ATenantThatComesBackIsBlamedBeforeItHasLoadedItsFiltersAgain) {
  read(1100);
  EXPECT_EQ(shedder.take_newly_shed(), Names{"heavy"});
  now += 3s;
  read(900, {{"heavy", 20}, {"light", 90}});
  EXPECT_EQ(shedder.take_newly_shed(), Names{"heavy"});
  read(1010, {{"heavy", 60}, {"light", 90}});
  EXPECT_EQ(shedder.take_newly_shed(), Names{"heavy"});
  EXPECT_TRUE(shedder.is_unloaded("heavy"));
}

TEST_F(Shedding, ALighterTenantIsNotRefusedSoonAfterAHeavierOneWasUnloaded) {
  read(1100);
  EXPECT_EQ(shedder.take_newly_shed(), Names{"heavy"});
  for (int reading = 0; reading < 600; ++reading) read(990, {{"heavy", 0}, {"light", 300}});
  EXPECT_EQ(shedder.take_newly_shed(), Names{});
  now += 3s;
  read(990, {{"heavy", 20}, {"light", 300}});
  EXPECT_EQ(shedder.take_newly_shed(), Names{"light"});
}

TEST_F(Shedding, WhatATenantOnceHeldDoesNotShieldOneThatHoldsMoreOrOverfillsTheBroker) {
  read(1100);
  now += 3s;
  read(900, {{"heavy", 20}, {"heavier", 600}});
  EXPECT_EQ(shedder.take_newly_shed(), (Names{"heavy", "heavier"}));
  read(1010, {{"light", 300}});
  EXPECT_EQ(shedder.take_newly_shed(), Names{"light"});
}

TEST_F(Shedding, ShedsTheHeaviestOfManyLightTenantsThatFillTheBroker) {
  LoadShedder::Weights weights{{"heaviest", 6}};
  for (int tenant = 0; tenant < 200; ++tenant) weights[std::to_string(tenant)] = 5;
  read(1010, weights);
  EXPECT_EQ(shedder.take_newly_shed(), Names{"heaviest"});
}

TEST_F(Shedding, ThePauseDoublesUntilTheTenantHasBehavedForAWhile) {
  const auto pause = [&] {
    shedder.on_matching_overload("busy", now);
    const Duration length = shedder.find("busy")->until - now;
    now += length;
    read(0);
    EXPECT_FALSE(shedder.find("busy"));
    return length;
  };
  for (const Duration expected : {3s, 6s, 12s, 24s, 48s, 60s, 60s}) EXPECT_EQ(pause(), expected);
  now += 2min;
  EXPECT_EQ(pause(), 3s);
}

}  // namespace
}  // namespace weir
