#include "core/broker/clients/connection_limits.h"

#include "core/edge/sessions/settings.h"
#include "tests/support/front_end_fixture.h"

namespace weir {
namespace {

using testing::ElementsAre;

class ConnectionLimitsTest : public front_end_test::Fixture {
 protected:
  ConnectionId connect_with_backlog(Account& account, std::size_t bytes) {
    const ConnectionId connection = connect(account);
    network.backlogs[connection] = bytes;
    return connection;
  }

  ConnectionLimits limits{context.settings, context.clock, network, connections};
};

TEST_F(ConnectionLimitsTest, ClosesATenantsLargestBuffersUntilTheRestFit) {
  context.settings[setting::edge_backlog_bytes] = 500;
  const ConnectionId largest = connect_with_backlog(acme, 600);
  connect_with_backlog(acme, 300);
  connect_with_backlog(acme, 400);
  connect_with_backlog(rival, 900);
  limits.enforce();
  EXPECT_THAT(network.closed, ElementsAre(largest));
}

TEST_F(ConnectionLimitsTest, ClosesADeadConnectionOnlyWhenItsTenantIsShortOfConnections) {
  acme.tenant.quotas.most.connections = 4;
  const ConnectionId dead = connect(acme);
  connect(acme);
  network.unacknowledged[dead] = 1min;
  limits.enforce();
  EXPECT_TRUE(network.closed.empty());

  acme.elsewhere.connections = 1;
  context.clock.now += 1s;
  limits.enforce();
  EXPECT_THAT(network.closed, ElementsAre(dead));
}

}  // namespace
}  // namespace weir
