#include "core/broker/clients/load_balancer.h"

#include <gtest/gtest.h>

namespace weir {
namespace {

struct LoadBalancerTest : testing::Test {
  static constexpr BrokerId kSelf{0}, kOne{1}, kTwo{2};

  ClusterView cluster{.self = kSelf, .layout = Layout({.shape = {.streams = 3, .lanes = 3}, .members = {{}}}, 40)};
  Settings settings = Settings().with(setting::session_imbalance, std::uint64_t{128});
  LoadBalancer balancer{settings, cluster};
  Instant now{1h};
};

TEST_F(LoadBalancerTest, SharesOutABurstOfSessionsBeforeTheNextHeartbeat) {
  balancer.update({}, {{kOne, {true}}, {kTwo, {true}}}, now);
  for (int session = 0; session < 9000; ++session) balancer.add_session();
  std::map<BrokerId, int> placed;
  for (int session = 0; session < 9000; ++session) ++placed[balancer.place_session(kNoBroker)];
  for (const BrokerId broker : {kSelf, kOne, kTwo}) EXPECT_NEAR(placed[broker], 3000, 600);
}

TEST_F(LoadBalancerTest, KeepsSessionsThatAreComingToAllBrokersAlike) {
  for (std::uint64_t session = 0; session < 3000; ++session) {
    balancer.update({.sessions = 3000}, {{kOne, {true, session}}, {kTwo, {true, session}}}, now);
    ASSERT_EQ(balancer.place_session(kNoBroker, /*later=*/2999 - session), kSelf);
  }
}

TEST_F(LoadBalancerTest, SendsNoSessionToABrokerThatTakesNone) {
  balancer.update({.sessions = 9000}, {{kOne, {false}}}, now);
  EXPECT_FALSE(balancer.add_session());
  EXPECT_EQ(balancer.place_session(kOne), kSelf);
}

TEST_F(LoadBalancerTest, ADedicatedRelayKeepsASessionOnlyIfNobodyElseTakesAny) {
  const LoadBalancer::Reading relay{.takes_sessions = true, .dedicated_lane = 0};
  EXPECT_FALSE(balancer.update(relay, {{kOne, {true, 5000}}, {kTwo, {true, 500}}}, now).takes_sessions);
  EXPECT_TRUE(balancer.add_session());
  EXPECT_EQ(balancer.place_session(kOne), kTwo);
  balancer.update(relay, {{kOne, {false}}}, now);
  EXPECT_FALSE(balancer.add_session());
}

TEST_F(LoadBalancerTest, DedicatedRelaysSendConnectionsToDifferentBrokers) {
  LoadBalancer::Loads loads;
  for (std::uint32_t broker = 1; broker <= 12; ++broker) loads[BrokerId{broker}] = {true, broker};
  std::set<BrokerId> chosen;
  for (std::uint32_t lane = 0; lane < 3; ++lane) {
    LoadBalancer relay{settings, cluster};
    relay.update({.dedicated_lane = lane}, loads, now);
    for (int connection = 0; connection < 4; ++connection) chosen.insert(relay.place_session(kNoBroker));
  }
  EXPECT_EQ(chosen.size(), 12);
}

TEST_F(LoadBalancerTest, AFewSessionsWithManyDeliveriesMakeABrokerBusy) {
  for (std::uint64_t second = 0; second < 5; ++second)
    balancer.update({.sessions = 3, .deliveries = second * 1'000'000}, {{kOne, {true, 100}}}, now + second * 1s);
  EXPECT_TRUE(balancer.add_session());
}

TEST_F(LoadBalancerTest, OnlyAClearDifferenceMakesAStreamBusier) {
  balancer.update({}, {{kOne, {.events_per_second = 5000}}, {kTwo, {.events_per_second = 50'000}}}, now);
  EXPECT_FALSE(balancer.has_busier_streams(kOne, kSelf));
  EXPECT_TRUE(balancer.has_busier_streams(kTwo, kOne));
  EXPECT_FALSE(balancer.has_busier_streams(kTwo, BrokerId{3}));
}

}  // namespace
}  // namespace weir
