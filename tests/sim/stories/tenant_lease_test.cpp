// A machine that has been cloned stops serving tenants before a revocation is reported to be in force.

#include <gmock/gmock.h>

#include <boost/json.hpp>

#include "tests/sim/stories/secure_cluster.h"

namespace weir::sim {
namespace {

struct TenantLeases : testing::Test {
  TenantLeases() {
    secure.add_tenant("acme");
    world.run_for(5s);
  }

  std::vector<Host*> peers_and_etcd() {
    return {&cluster.machine("a2").host(), &cluster.machine("a3").host(), &cluster.etcd().host()};
  }
  /// The original is cut off from all but its clients, and a copy of its whole device takes its address.
  void clone_a1() {
    cluster.cut({&original.host()}, peers_and_etcd());
    Machine& clone = cluster.replace(original, /*keeps_address=*/true);
    clone.crash();
    original.drive().back_up();
    clone.drive().restore_backup_of(original.drive());
    clone.folder_identity() = original.folder_identity();
    clone.start();
    world.run_for(5s);
  }
  /// Does as `weir tenant revoke`, and returns for how long that would then wait.
  Duration revoke() {
    EXPECT_EQ(cluster.ask(cluster.machine("a2"), R"({"op":"tenant","action":"revoke","name":"acme"})"), "{}");
    std::int64_t wait_ms = 0;
    for (Machine* machine : cluster.machines()) {
      const boost::json::object reply =
          boost::json::parse(
              cluster.ask(*machine, R"({"op":"tenant","action":"refresh","name":"acme","flushed":true})"))
              .as_object();
      EXPECT_FALSE(reply.contains("error") || reply.contains("former_machine")) << reply;
      if (const auto* wait = reply.if_contains("in_force_after_ms")) wait_ms = std::max(wait_ms, wait->as_int64());
    }
    return 1ms * wait_ms;
  }
  bool is_served(const RawConnection& connection) {
    world.run_for(300ms);
    return !connection.received<wire::Welcome>().empty() && connection.received<wire::Ended>().empty();
  }

  SecureCluster secure;
  Cluster& cluster = secure.cluster();
  World& world = secure.world();
  Machine& original = cluster.machine("a1");
};

TEST_F(TenantLeases, AClonedMachineServesNoRevokedCredential) {
  const RawConnection& connection = secure.connect("acme");
  ASSERT_TRUE(is_served(connection));
  clone_a1();
  ASSERT_TRUE(is_served(connection));
  world.run_for(revoke());
  ASSERT_TRUE(original.up());
  EXPECT_FALSE(is_served(connection));
}

TEST_F(TenantLeases, NorIfTheCloneRestartsMeanwhile) {
  const RawConnection& connection = secure.connect("acme");
  ASSERT_TRUE(is_served(connection));
  clone_a1();
  cluster.machine("a1").crash();
  cluster.machine("a1").start();
  world.run_for(5s);
  world.run_for(revoke());
  EXPECT_FALSE(is_served(connection));
}

TEST_F(TenantLeases, NorIfItWasSuspendedWithHeartbeatsUnread) {
  const RawConnection& connection = secure.connect("acme");
  ASSERT_TRUE(is_served(connection));
  const Duration paused_at = world.now();
  original.process().pause();
  world.run_for(500ms);
  clone_a1();
  world.run_for(revoke());
  original.process().resume_from_suspension(world.now() - paused_at);
  EXPECT_FALSE(is_served(connection));
}

TEST_F(TenantLeases, ARevocationWaitsOnlyJustAfterAReboot) {
  original.crash();
  original.start();
  world.run_for(5s);
  EXPECT_EQ(revoke(), 0s);
  original.crash(Crash::power_cut);
  original.start();
  world.run_for(5s);
  EXPECT_GT(revoke(), 0s);
  world.run_for(50s);
  original.crash();
  original.start();
  world.run_for(5s);
  EXPECT_EQ(revoke(), 0s);
}

TEST_F(TenantLeases, AnIsolatedBrokerAdmitsOnlyTheOperatorUntilItIsBack) {
  const std::vector<Host*> others = peers_and_etcd();
  cluster.cut({&original.host()}, others);
  world.run_for(41s);
  EXPECT_FALSE(is_served(secure.connect("acme")));
  EXPECT_TRUE(is_served(secure.connect("operator")));
  cluster.heal({&original.host()}, others);
  world.run_for(5s);
  EXPECT_TRUE(is_served(secure.connect("acme")));
}

TEST_F(TenantLeases, PeersRenewThemWithoutEtcd) {
  const RawConnection& connection = secure.connect("acme");
  for (Machine* machine : cluster.machines()) cluster.cut({&machine->host()}, {&cluster.etcd().host()});
  world.run_for(120s);
  EXPECT_TRUE(is_served(connection));
}

TEST_F(TenantLeases, EtcdRenewsThemWithoutPeers) {
  const RawConnection& connection = secure.connect("acme");
  for (const char* peer : {"a2", "a3"}) cluster.machine(peer).crash();
  world.run_for(120s);
  EXPECT_TRUE(is_served(connection));
}

}  // namespace
}  // namespace weir::sim
