#include "core/broker/clients/client_proxy.h"

#include <gmock/gmock.h>

namespace weir {
namespace {

constexpr BrokerId kFar{1};

class Proxying : public testing::Test, protected Network {
 protected:
  Proxying() {
    context.clock.now = Instant{1h};
    context.cluster.self = BrokerId{0};
    context.cluster.membership.members = {
        {.client_address = "self:1"}, {.client_address = "far:1"}, {.client_address = "gone:1", .retired = true}};
  }

  ConnectionId dial(std::string_view) override { return {}; }
  ConnectionId dial_for_client(std::string_view address) override {
    dialled = address;
    onward = ConnectionId{++last_id};
    return onward;
  }
  Buffer& output(ConnectionId connection) override { return unsent[connection]; }
  std::size_t backlog(ConnectionId connection) const override { return unsent.at(connection).size(); }
  void pause_input(ConnectionId connection, bool is_paused) override { paused[connection] = is_paused; }
  void close(ConnectionId) override {}

  bool open(const Account* account) {
    caller = ConnectionId{++last_id};
    return proxy.open(caller, kFar, {.credential = "secret"}, account).code == Code::ok;
  }
  std::size_t open_until_refused(const Account* account, Duration pause) {
    std::size_t count = 0;
    for (; open(account); context.clock.now += pause) ++count;
    return count;
  }

  std::uint64_t last_id = 0;
  ConnectionId caller{}, onward{};
  std::string dialled;
  std::map<ConnectionId, Buffer> unsent;
  std::map<ConnectionId, bool> paused;
  std::vector<ConnectionId> closed;
  Account acme, rival;
  Context context;
  ClientProxy proxy{context, *this, [this](ConnectionId gone) { closed.push_back(gone); }};
};

TEST_F(Proxying, KnowsOnlyBrokersInService) {
  EXPECT_EQ(proxy.broker_at("far:1"), kFar);
  EXPECT_EQ(proxy.broker_at("self:1"), context.cluster.self);
  for (const Bytes address : {"gone:1", "far:2", ""}) EXPECT_EQ(proxy.broker_at(address), kNoBroker);
}

TEST_F(Proxying, PresentsTheClientsOwnCredential) {
  ASSERT_TRUE(open(&acme));
  Buffer hello;
  wire::write(hello, wire::Hello{.credential = "secret"});
  EXPECT_EQ(dialled, "far:1");
  EXPECT_EQ(unsent[onward].view(), hello.view());
}

TEST_F(Proxying, ChargesTheCallerForWhatWaitsAndStopsReadingIt) {
  ASSERT_TRUE(open(&acme));
  proxy.on_frame(caller, std::string(300 << 10, 'x'));
  EXPECT_GT(proxy.onward_bytes(caller), 300u << 10);
  EXPECT_TRUE(paused[caller]);
}

TEST_F(Proxying, ATenantIsHeldToItsQuotaOfConnectionsAndGetsBackThoseThatClose) {
  acme.tenant.quotas.most.connections = 2;
  ASSERT_TRUE(open(&acme));
  const ConnectionId first = caller, its_onward = onward;
  EXPECT_EQ(open_until_refused(&acme, 1s), 1u);
  proxy.close(its_onward);
  EXPECT_THAT(closed, testing::ElementsAre(first));
  EXPECT_EQ(open_until_refused(&acme, 1s), 1u);
}

TEST_F(Proxying, ATenantWithNoQuotaLeavesRoomForTheNext) {
  acme.tenant.quotas.most.connections = rival.tenant.quotas.most.connections = 0;
  EXPECT_EQ(open_until_refused(&acme, 1s), ClientProxy::kMostConnections / 2);
  EXPECT_EQ(open_until_refused(&rival, 1s), ClientProxy::kMostConnections / 4);
}

TEST_F(Proxying, WithoutSecurityAllClientsShareTheLimit) {
  EXPECT_EQ(open_until_refused(nullptr, 1s), ClientProxy::kMostConnections);
}

TEST_F(Proxying, ATenantThatOpensTooFastSlowsOnlyItself) {
  EXPECT_NEAR(open_until_refused(&acme, 0s), ClientProxy::kOpensPerSecond, 1);
  EXPECT_TRUE(open(&rival));
  context.clock.now += 100ms;
  EXPECT_TRUE(open(&acme));
}

}  // namespace
}  // namespace weir
