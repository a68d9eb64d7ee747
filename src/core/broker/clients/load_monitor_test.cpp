#include "core/broker/clients/load_monitor.h"

#include "core/cluster/settings.h"
#include "tests/support/front_end_fixture.h"

namespace weir {
namespace {

using testing::ElementsAre;

class LoadMonitorTest : public front_end_test::Fixture {
 protected:
  static constexpr std::uint64_t kLimit = 100 << 20;

  LoadMonitorTest() {
    context.settings[setting::memory_limit] = kLimit;
    context.clock.housekeeping = true;
    context.tenants.read_memory = [this] { return memory; };
    logs.session_weights = {{"acme", kLimit / 2}, {"rival", kLimit / 4}};
  }

  ConnectionId connect_with_session(Account& account) { return *logs.with_sessions.insert(connect(account)).first; }

  std::uint64_t memory = kLimit + 1;
  LoadMonitor monitor{context, connections, logs};
};

TEST_F(LoadMonitorTest, ClosesTheConnectionsThatMayCarryTheHeaviestTenantsSessions) {
  const ConnectionId subscriber = connect_with_session(acme), proxied = connect_through_proxy(acme);
  const ConnectionId publisher = connect(acme), bystander = connect_with_session(rival);
  monitor.work();
  EXPECT_EQ(sent(subscriber), "closed: unavailable");
  EXPECT_EQ(sent(proxied), "closed: unavailable");
  EXPECT_EQ(sent(publisher), "");
  EXPECT_EQ(sent(bystander), "");
}

TEST_F(LoadMonitorTest, ClosesNothingWhileMemoryIsOnlyNearTheLimit) {
  connect_with_session(acme);
  memory = kLimit - 1;
  monitor.work();
  EXPECT_NE(context.tenants.shedder.find("acme"), nullptr);
  EXPECT_TRUE(network.closed.empty());
}

TEST_F(LoadMonitorTest, ChargesATenantForItsConnectionsBuffers) {
  connect_with_session(acme);
  const ConnectionId full = connect(rival);
  connect(rival);
  network.backlogs[full] = kLimit / 2;
  monitor.work();
  EXPECT_THAT(network.closed, ElementsAre(full));
}

TEST_F(LoadMonitorTest, BlamesNobodyForMemoryThatSheddingWouldNotFree) {
  logs.unsheddable = kLimit / 2;
  monitor.work();
  EXPECT_TRUE(context.tenants.shedder.shed().empty());
}

TEST_F(LoadMonitorTest, BlamesNobodyForTheRecordsOfSessionsThatAreNotOpenHere) {
  logs.unused_records = kLimit / 4;
  monitor.work();
  EXPECT_TRUE(context.tenants.shedder.shed().empty());
}

TEST_F(LoadMonitorTest, ReadsMemoryBetweenHeartbeatsOnceManyFiltersHaveBeenLoaded) {
  context.clock.housekeeping = false;
  monitor.work();
  EXPECT_FALSE(context.tenants.shedder.is_unloaded("acme"));
  logs.loaded = kLimit / 100;
  monitor.work();
  EXPECT_TRUE(context.tenants.shedder.is_unloaded("acme"));
}

}  // namespace
}  // namespace weir
