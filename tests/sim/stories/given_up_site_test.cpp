// An operator gives up a stream whose holders are running, but out of reach.

#include "tests/sim/stories/restore_story.h"
#include "tests/support/known_issue.h"

namespace weir::sim {
namespace {

void cut_off(Cluster& cluster, const std::vector<Host*>& rack) {
  std::vector<Host*> others = cluster.hosts_other_than(*rack.front());
  std::erase_if(others, [&](Host* host) { return std::ranges::count(rack, host) > 0; });
  cluster.cut(rack, others);
}

class GivenUpSite : public Restore {
 protected:
  enum class Calls { dropped, dropped_unless_to_etcd, refused };

  /// Separates site a, its publisher and `island` from the rest, and gives up the stream from site b.
  bool acknowledges_afterwards(std::vector<Host*> island, Calls calls = Calls::dropped) {
    Publisher& pub = feed();
    acknowledged(pub.publish({"red"}));
    island.push_back(&pub.app().host());
    for (const char* name : {"a1", "a2", "a3", "a4"}) island.push_back(&broker(name).host());
    std::vector<Host*> others = cluster->hosts_other_than(*island.front());
    std::erase_if(others, [&](Host* host) { return std::ranges::count(island, host) > 0; });
    if (calls == Calls::dropped_unless_to_etcd) std::erase(others, &cluster->etcd().host());
    if (calls == Calls::refused) {
      refuse_between(island, others);
      others = {&cluster->etcd().host()};  // The simulated etcd is not called through sockets.
    }
    cluster->cut(island, others);
    pass(5s);

    const char* const order = R"({"op":"recover","log":"stream-0","empty":true})";
    bool is_given_up = false;
    for (int attempt = 0; attempt < 60 && !is_given_up; ++attempt)
      is_given_up = cluster->ask(broker("b2"), order) == "{}";
    EXPECT_EQ(is_given_up, calls != Calls::dropped_unless_to_etcd);
    const Publication& late = pub.publish({"red"});
    pass(10s);
    pub.app().kill();
    return is_given_up && late.acknowledged();
  }

 private:
  void refuse_between(const std::vector<Host*>& island, const std::vector<Host*>& others) {
    for (const Host* inside : island) {
      for (const Host* outside : others) {
        cluster->network().refuse(*inside, *outside);
        cluster->network().refuse(*outside, *inside);
      }
    }
  }
};

TEST_F(GivenUpSite, StopsBehindAFirewallThatRefusesCalls) {
  begin();
  EXPECT_FALSE(acknowledges_afterwards({}, Calls::refused));
}

TEST_F(GivenUpSite, KeepsItsStreamsWhileItStillReachesEtcd) {
  plan.settings[setting::failback_delay] = 10min;  // So both sites keep their witnesses, and can use etcd.
  begin();
  EXPECT_FALSE(acknowledges_afterwards({}, Calls::dropped_unless_to_etcd));
}

TEST_F(GivenUpSite, StopsIfPartOfAnotherSiteIsCutOffWithIt) {
  begin();
  EXPECT_FALSE(acknowledges_afterwards({&broker("b1").host()}));
}

TEST_F(GivenUpSite, AHolderIsNotTakenForDeadBecauseItHasBeenReplaced) {
  begin();
  Publisher& pub = feed();
  acknowledged(pub.publish({"red"}));
  const std::vector<Host*> rack{&primary().host(), &backup().host(), &pub.app().host()};
  cluster->replace(primary(), /*keeps_address=*/false);
  cut_off(*cluster, rack);
  pass(8s);
  command(broker("b2"), R"({"op":"recover","log":"stream-0","empty":true})");
  const Publication& late = pub.publish({"red"});
  pass(10s);
  pub.app().kill();
  EXPECT_FALSE(late.acknowledged());
}

TEST_F(GivenUpSite, ABrokerThatJoinsDoesNotOutvoteThoseWhichGrantTheLease) {
  plan.brokers_in_site = {8};
  plan.shape = {.sites = 1, .streams = 1, .lanes = 1, .groups_per_broker = 1};
  begin();
  Publisher& pub = publisher("feed", "a1");
  acknowledged(pub.publish({"red"}));
  std::vector<Host*> rack{&pub.app().host()};
  for (const char* name : {"a1", "a2", "a6", "a7", "a8"}) rack.push_back(&broker(name).host());
  cluster->join(0);
  cut_off(*cluster, rack);
  pass(60s);
  EXPECT_THAT(cluster->ask(broker("a3"), R"({"op":"recover","log":"stream-0","empty":true})"),
              testing::HasSubstr("start a6, a7, a8"));
  acknowledged(pub.publish({"red"}));
}

/// The holders, their publisher and three of their five grantors are cut off together.
class CutOffGrantors : public Story {
 protected:
  static constexpr const char* kGiveUp = R"({"op":"recover","log":"stream-0","empty":true})";

  void SetUp() override {
    plan.brokers_in_site = {4, 5};
    begin();
    pub = &publisher("feed", "a1");
    acknowledged(pub->publish({"red"}));
    pass(15s);
    rack = {&broker("a1"), &broker("a2"), &broker("b3"), &broker("b4"), &broker("b5")};
  }
  void cut_rack_off() {
    std::vector<Host*> hosts{&pub->app().host()};
    for (Machine* machine : rack) hosts.push_back(&machine->host());
    cut_off(*cluster, hosts);
  }
  void replace(const std::vector<Machine*>& machines, bool keeps_address) {
    for (Machine* old : machines) cluster->replace(*old, keeps_address);
    cut_rack_off();
  }
  void expect_a_refusal_until_they_are_recorded_as_stopped() {
    pass(70s);
    EXPECT_THAT(cluster->ask(broker("a3"), kGiveUp), testing::HasSubstr("b3, b4, b5; stop those"));
    pub->app().kill();
    for (Machine* machine : rack) machine->crash();
    for (const char* name : {"b3", "b4", "b5"})
      command(broker("a3"), fmt::format(R"({{"op":"drain","broker":"{}","state":"stopped"}})", name));
    command(broker("a3"), kGiveUp);
  }

  Publisher* pub = nullptr;
  std::vector<Machine*> rack;
};

TEST_F(CutOffGrantors, StillCountOnceTheyAreReplaced) {
  replace({rack.begin() + 2, rack.end()}, /*keeps_address=*/false);
  expect_a_refusal_until_they_are_recorded_as_stopped();
}

TEST_F(CutOffGrantors, StillCountOnceTheyAreReplacedAtTheirOwnAddresses) {
  replace({rack.begin() + 2, rack.end()}, /*keeps_address=*/true);
  expect_a_refusal_until_they_are_recorded_as_stopped();
}

TEST_F(CutOffGrantors, StillCountIfTheBackupsReplacementHasACopyOfItsFolder) {
  rack[1]->drive().back_up();
  acknowledged(pub->publish({"red"}));
  pass(10s);
  for (Machine* old : rack) {
    Machine& successor = cluster->replace(*old);
    if (old != rack[1]) continue;
    successor.crash();
    successor.drive().restore_backup_of(old->drive());
    successor.start();
  }
  cut_rack_off();
  pass(70s);
  EXPECT_THAT(cluster->ask(broker("a2"), R"({"op":"recover","log":"stream-0"})"),
              testing::HasSubstr("b3, b4, b5; stop those"));
  expect_a_refusal_until_they_are_recorded_as_stopped();
}

TEST_F(CutOffGrantors, StillCountOnceTheyAreRetired) {
  cut_rack_off();
  pass(5s);
  command(broker("a3"), R"({"op":"rebuild","replace":0,"without":["a1","a2","b3","b4","b5"]})");
  expect_a_refusal_until_they_are_recorded_as_stopped();
}

TEST_F(CutOffGrantors, StillCountOnceThePrimaryIsReplaced) {
  replace({rack.front()}, /*keeps_address=*/false);
  pass(70s);
  EXPECT_THAT(cluster->ask(broker("a3"), kGiveUp), testing::HasSubstr("start b3, b4, b5"));
}

TEST_F(CutOffGrantors, DoNotCountIfThePrimaryKnewOfTheirReplacement) {
  for (Machine* old : {rack[2], rack[3], rack[4]}) {
    old->crash();
    cluster->replace(*old);
    pass(15s);
  }
  pub->app().kill();
  for (Machine* holder : {rack[0], rack[1]}) holder->crash();
  pass(5s);
  command(broker("a3"), kGiveUp);
}

TEST_F(GivenUpSite, APrimaryThatWasOnlyPausedGoesOnWithoutEtcd) {
  begin();
  Publisher& pub = feed();
  acknowledged(pub.publish({"red"}));
  cluster->etcd().set_down(true);
  primary().process().pause();
  pass(70s);
  primary().process().resume();
  acknowledged(pub.publish({"red"}));
  cluster->etcd().set_down(false);
}

TEST_F(GivenUpSite, HoldersThatWereSuspendedMeanwhileAcknowledgeNothing) {
  begin();
  Publisher& pub = feed();
  acknowledged(pub.publish({"red"}));
  const std::array holders{&primary(), &backup()};
  cut_off(*cluster, {&primary().host(), &backup().host(), &pub.app().host()});
  const auto suspended_at = world.now();
  for (Machine* machine : holders) machine->process().pause();
  pass(8s);
  command(broker("b2"), R"({"op":"recover","log":"stream-0","empty":true})");
  for (Machine* machine : holders) machine->process().resume_from_suspension(world.now() - suspended_at);
  const Publication& late = pub.publish({"red"});
  pass(20s);
  pub.app().kill();
  EXPECT_FALSE(late.acknowledged());
}

TEST_F(GivenUpSite, HoldersThatNeedNobodysWordKeepTheirStreamUntilTheyAreRecordedAsStopped) {
  plan.brokers_in_site = {2};
  plan.shape = {.sites = 1, .streams = 1, .lanes = 1, .groups_per_broker = 1};
  cluster.emplace(world, plan);
  until_replicated();
  Publisher& pub = publisher("feed", "a1");
  acknowledged(pub.publish({"red"}));
  for (int added = 0; added < 3; ++added) cluster->join(0);
  pass(5s);
  cut_off(*cluster, {&broker("a1").host(), &broker("a2").host(), &pub.app().host()});
  const char* const order = R"({"op":"recover","log":"stream-0","empty":true})";
  pass(60s);
  EXPECT_THAT(cluster->ask(broker("a3"), order), testing::HasSubstr("start a1, a2"));
  acknowledged(pub.publish({"red"}));
  pub.app().kill();
  for (const char* name : {"a1", "a2"}) kill_for_good(broker(name));
  command(broker("a3"), R"({"op":"rebuild","replace":0,"without":["a1","a2"]})");
  pass(60s);
  EXPECT_THAT(cluster->ask(broker("a3"), order), testing::HasSubstr("a1, a2; stop those"));
  command(broker("a3"), R"({"op":"drain","broker":"a1","state":"stopped"})");
  for (const char* log : {kStream, "sessions-a1-0", "sessions-a2-0"})
    if (!cluster->report().find(log, "primary"))
      command(broker("a3"), fmt::format(R"({{"op":"recover","log":"{}","empty":true}})", log));
  until_replicated();
}

/// The parameter is the number of brokers in each site.
class GivenUpHolders : public Story, public testing::WithParamInterface<std::vector<std::uint32_t>> {};

TEST_P(GivenUpHolders, StopBeforeABrokerOfTheirOwnSiteTakesTheirStream) {
  plan.brokers_in_site = GetParam();
  plan.shape = {.sites = std::uint32_t(GetParam().size()), .streams = 1, .lanes = 1, .groups_per_broker = 1};
  begin();
  Publisher& pub = publisher("feed", "a1");
  acknowledged(pub.publish({"red"}));
  const std::vector<Host*> rack{&primary().host(), &backup().host(), &pub.app().host()};
  cut_off(*cluster, rack);
  pass(3s);
  command(broker("a3"), R"({"op":"recover","log":"stream-0","empty":true})");
  const Publication& late = pub.publish({"red"});
  pass(10s);
  pub.app().kill();
  EXPECT_FALSE(late.acknowledged());
}

INSTANTIATE_TEST_SUITE_P(Clusters, GivenUpHolders, testing::Values(std::vector{5u}, std::vector{4u, 5u}));

using ALeaseWithoutEtcd = GivenUpHolders;

TEST_P(ALeaseWithoutEtcd, OutlastsADeadBroker) {
  plan.brokers_in_site = GetParam();
  plan.shape = {.sites = std::uint32_t(GetParam().size()), .streams = 1, .lanes = 1, .groups_per_broker = 1};
  cluster.emplace(world, plan);
  until_replicated();
  Publisher& pub = publisher("feed", "a1");
  acknowledged(pub.publish({"red"}));
  cluster->etcd().set_down(true);
  cluster->machines().back()->crash();
  pass(2min);
  acknowledged(pub.publish({"red"}));
}

INSTANTIATE_TEST_SUITE_P(Clusters, ALeaseWithoutEtcd,
                         testing::Values(std::vector{4u}, std::vector{2u, 2u}, std::vector{2u, 2u, 2u},
                                         std::vector{2u, 2u, 1u}));

TEST_F(GivenUpSite, ARecoveryNamesTheDeadBrokersThatItWouldWaitForInVain) {
  begin();
  for (const char* name : {"b3", "b4", "b5"}) {
    kill_for_good(broker(name));
    pass(10s);
  }
  for (Machine* holder : {&primary(), &backup()}) holder->crash();
  pass(50s);
  EXPECT_THAT(cluster->ask(broker("a3"), R"({"op":"recover","log":"stream-0","empty":true})"),
              testing::AllOf(testing::HasSubstr("b3, b4, b5"), testing::HasSubstr("invalid_request")));
}

TEST_F(GivenUpSite, ARecoveryDoesNotBlameEtcdForItsMissingWitnesses) {
  plan.brokers_in_site = {3};
  plan.shape = {.sites = 1, .streams = 1, .lanes = 1, .groups_per_broker = 1};
  begin();
  for (const char* name : {"a1", "a2"}) broker(name).crash();
  cluster->etcd().set_down(true);
  pass(2s);
  cluster->etcd().set_down(false);
  pass(30s);
  std::string reply;
  broker("a3").process().ask(R"({"op":"placement","log":"stream-0"})",
                             [&](std::string answer) { reply = std::move(answer); });
  until([&] { return !reply.empty(); }, "an answer");
  EXPECT_THAT(reply, testing::HasSubstr("weir rebuild-etcd --without a1 --without a2"));
}

/// This shows a known issue. The holders cannot tell that from being cut off.
TEST_F(GivenUpSite, OfThreeBrokersTwoDoNotYetGoOnWithoutEtcd) {
  plan.brokers_in_site = {3};
  plan.shape = {.sites = 1, .streams = 1, .lanes = 1, .groups_per_broker = 1};
  begin();
  Publisher& pub = publisher("feed", "a1");
  cluster->etcd().set_down(true);
  pass(2min);
  acknowledged(pub.publish({"red"}));
  broker("a3").crash();
  pass(1min);
  const Publication& late = pub.publish({"red"});
  pass(10s);
  EXPECTED_TO_FAIL(EXPECT_TRUE(late.acknowledged()), "Actual: false");
  broker("a3").start();
  cluster->etcd().set_down(false);
  acknowledged(late);
}

/// Two brokers go on without etcd, and need nobody's word.
TEST_F(GivenUpSite, IsKeptIfItsOnlyTwoBrokersAreBothReplaced) {
  plan.brokers_in_site = {2};
  plan.shape = {.sites = 1, .streams = 1, .lanes = 1, .groups_per_broker = 1};
  cluster.emplace(world, plan);
  until_replicated();
  Publisher& pub = publisher("feed", "a1");
  acknowledged(pub.publish({"red"}));
  const std::vector<Host*> rack{&broker("a1").host(), &broker("a2").host(), &pub.app().host()};
  for (const char* name : {"a1", "a2"}) cluster->replace(broker(name));
  cut_off(*cluster, rack);
  pass(60s);
  const bool is_given_up = cluster->ask(broker("a1"), R"({"op":"recover","log":"stream-0","empty":true})") == "{}";
  const Publication& late = pub.publish({"red"});
  pass(10s);
  pub.app().kill();
  EXPECT_FALSE(is_given_up && late.acknowledged());
}

TEST_F(GivenUpSite, StopsIfItsClockIsATenthSlow) {
  begin();
  for (const char* name : {"a1", "a2", "a3", "a4"}) broker(name).process().set_clock_rate(90);
  EXPECT_FALSE(acknowledges_afterwards({}));
}

/// This is outside the fault model, since no lease can be timed by such a clock.
TEST_F(GivenUpSite, OutlastsItsLeaseIfItsClockIsFarTooSlow) {
  begin();
  for (const char* name : {"a1", "a2", "a3", "a4"}) broker(name).process().set_clock_rate(35);
  EXPECT_TRUE(acknowledges_afterwards({}));
}

}  // namespace
}  // namespace weir::sim
