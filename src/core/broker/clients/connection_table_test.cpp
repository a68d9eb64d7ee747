#include "core/broker/clients/connection_table.h"

#include "core/cluster/settings.h"
#include "tests/support/front_end_fixture.h"

namespace weir {
namespace {

using testing::ElementsAre;

class ConnectionTableTest : public front_end_test::Fixture {
 protected:
  void send_heartbeats() {
    connections.send_heartbeats([](ConnectionId) { return false; });
  }
};

TEST_F(ConnectionTableTest, CountsAConnectionFromItsWelcomeUntilItCloses) {
  const ConnectionId connection = connect(acme);
  EXPECT_EQ(acme.here.connections, 1u);
  connections.close(connection, {Code::unavailable, "go away"});
  EXPECT_EQ(sent(connection), "closed: unavailable");
  EXPECT_THAT(network.closed, ElementsAre(connection));
  EXPECT_THAT(reported_closed, ElementsAre(connection));
  EXPECT_EQ(acme.here.connections, 0u);
  EXPECT_EQ(connections.find(connection), nullptr);
}

TEST_F(ConnectionTableTest, DoesNotCountAProxiedConnectionAndForgetsItWhenTheFarEndCloses) {
  const ConnectionId connection = connect_through_proxy(acme), onward{network.last_id};
  EXPECT_EQ(acme.here.connections, 0u);
  connections.on_closed(onward);
  EXPECT_EQ(connections.find(connection), nullptr);
  EXPECT_EQ(acme.here.connections, 0u);
}

TEST_F(ConnectionTableTest, SendsHeartbeatsOnlyToWelcomedClientsThatHaveHeardNothingElse) {
  const ConnectionId idle = connect(acme), busy = connect(acme), unknown = accept();
  const ConnectionId proxied = connect_through_proxy(acme);
  connections.send_heartbeats([&](ConnectionId connection) { return connection == busy; });
  EXPECT_EQ(sent(idle), "heartbeat");
  for (const ConnectionId connection : {busy, unknown, proxied}) EXPECT_EQ(sent(connection), "");
}

TEST_F(ConnectionTableTest, LeavesOutEveryOtherHeartbeatIfTheTimeOutAllowsThat) {
  const ConnectionId connection = connect(acme);
  for (const char* expected : {"heartbeat", "", "heartbeat", ""}) {
    send_heartbeats();
    EXPECT_EQ(sent(connection), expected);
  }
  context.settings[setting::heartbeat_timeout] = 3 * context.settings[setting::heartbeat];
  for (int round = 0; round < 2; ++round) {
    send_heartbeats();
    EXPECT_EQ(sent(connection), "heartbeat");
  }
}

TEST_F(ConnectionTableTest, LeavesOutNoHeartbeatWhileItsTurnsAreLong) {
  const ConnectionId connection = connect(acme);
  for (int turn = 0; turn < 3; ++turn) {
    context.clock.now += 2 * context.settings[setting::heartbeat];
    send_heartbeats();
    EXPECT_EQ(sent(connection), "heartbeat");
  }
}

TEST_F(ConnectionTableTest, WelcomesClientsAgainOnlyWhenTheNeighboursChange) {
  const ConnectionId connection = connect(acme), proxied = connect_through_proxy(acme);
  ++context.cluster.membership_revision;
  connections.announce_new_neighbours();
  EXPECT_EQ(sent(connection), "");

  context.cluster.membership.members[2].draining = true;
  context.cluster.layout = Layout(context.cluster.membership, 40);
  ++context.cluster.membership_revision;
  connections.announce_new_neighbours();
  EXPECT_EQ(sent(connection), "welcome");
  EXPECT_EQ(sent(proxied), "");
}

TEST_F(ConnectionTableTest, EachTenantsConnectionsShareOneInputGroup) {
  const ConnectionId first = connect(acme), proxied = connect_through_proxy(acme), other = connect(rival);
  EXPECT_EQ(network.input_groups[first], network.input_groups[proxied]);
  EXPECT_NE(network.input_groups[first], network.input_groups[other]);
  EXPECT_NE(network.input_groups[first], InputGroup{}) << "that is the group of callers who have not authenticated";
}

}  // namespace
}  // namespace weir
