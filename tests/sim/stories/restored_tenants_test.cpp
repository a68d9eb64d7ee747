// A restore takes back revocations, so the cluster admits no tenant until its operator has confirmed it.

#include <gmock/gmock.h>

#include <boost/json.hpp>

#include "tests/sim/stories/secure_cluster.h"

namespace weir::sim {
namespace {

struct RestoredTenants : testing::Test {
  RestoredTenants() {
    secure.add_tenant("acme");
    secure.add_tenant("gone");
    world.run_for(5s);
  }

  void back_up() {
    cluster.etcd().back_up();
    for (Machine* machine : cluster.machines()) machine->drive().back_up();
  }
  void put_back_and_start(std::string_view empty = {}) {
    for (Machine* machine : cluster.machines()) {
      machine->crash();
      machine->drive().damage(machine->name() == empty ? Damage::emptied : Damage::put_back);
    }
    cluster.etcd().restore();
    for (Machine* machine : cluster.machines()) machine->start();
  }
  void order(std::string_view action, std::string_view tenant) {
    const boost::json::object request{{"op", "tenant"}, {"action", action}, {"name", tenant}};
    EXPECT_EQ(cluster.ask(cluster.machine("a1"), boost::json::serialize(request)), "{}");
    world.run_for(1s);
  }
  /// Tries every broker every 20 ms.
  int count_admissions(const std::string& tenant, Duration length) {
    std::vector<const RawConnection*> tries;
    for (const Duration end = world.now() + length; world.now() < end; world.run_for(20ms))
      for (const char* broker : {"a1", "a2", "a3"}) tries.push_back(&secure.connect(tenant, broker));
    world.run_for(100ms);
    return std::ranges::count_if(tries, [](auto* each) { return !each->template received<wire::Welcome>().empty(); });
  }
  bool is_admitted(const std::string& tenant) { return count_admissions(tenant, 20ms) == 3; }

  SecureCluster secure;
  Cluster& cluster = secure.cluster();
  World& world = secure.world();
};

TEST_F(RestoredTenants, ARevokedCredentialIsNotAdmittedForAMoment) {
  back_up();
  order("revoke", "gone");
  put_back_and_start();
  EXPECT_EQ(count_admissions("gone", 10s), 0);
  EXPECT_TRUE(is_admitted("operator"));
  EXPECT_THAT(cluster.ask(cluster.machine("a2"), R"({"op":"report"})"), testing::HasSubstr("weir tenant confirm"));
}

TEST_F(RestoredTenants, NorByABrokerWithAnEmptyFolder) {
  back_up();
  order("revoke", "gone");
  put_back_and_start("a2");
  EXPECT_EQ(count_admissions("gone", 10s), 0);
  order("confirm", "acme");
  EXPECT_TRUE(is_admitted("acme"));
}

TEST_F(RestoredTenants, NorByOneThatHeldNoLogs) {
  EXPECT_EQ(cluster.ask(cluster.machine("a1"), R"({"op":"drain","broker":"a2","state":"draining"})"), "{}");
  world.run_for(20s);
  back_up();
  order("revoke", "gone");
  put_back_and_start();
  EXPECT_EQ(count_admissions("gone", 10s), 0);
}

TEST_F(RestoredTenants, OneEmptyDiskKeepsNobodyOutThoughItIsGivenNoLogs) {
  EXPECT_EQ(cluster.ask(cluster.machine("a1"), R"({"op":"drain","broker":"a2","state":"draining"})"), "{}");
  world.run_for(20s);
  Machine& machine = cluster.machine("a2");
  machine.crash();
  machine.drive().damage(Damage::emptied);
  machine.start();
  world.run_for(1s);
  EXPECT_TRUE(is_admitted("acme"));
}

TEST_F(RestoredTenants, EachIsAdmittedOnceItIsConfirmedAndANewOneAtOnce) {
  back_up();
  put_back_and_start();
  world.run_for(10s);
  order("confirm", "acme");
  secure.add_tenant("new");
  EXPECT_TRUE(is_admitted("acme"));
  EXPECT_TRUE(is_admitted("new"));
  EXPECT_EQ(count_admissions("gone", 100ms), 0);

  for (Machine* machine : cluster.machines()) machine->crash(Crash::power_cut);
  for (Machine* machine : cluster.machines()) machine->start();
  world.run_for(10s);
  EXPECT_TRUE(is_admitted("acme"));
  EXPECT_EQ(count_admissions("gone", 100ms), 0);
}

TEST_F(RestoredTenants, AConfirmationThatIsInTheBackupDoesNotCoverTheNextRestore) {
  back_up();
  put_back_and_start();
  world.run_for(10s);
  order("confirm", "gone");
  back_up();
  order("revoke", "gone");
  put_back_and_start();
  EXPECT_EQ(count_admissions("gone", 10s), 0);
}

TEST_F(RestoredTenants, OneOldDiskKeepsNobodyOut) {
  Machine& machine = cluster.machine("a1");
  machine.drive().back_up();
  world.run_for(5s);
  machine.crash();
  machine.drive().damage(Damage::put_back);
  machine.start();
  world.run_for(10s);
  EXPECT_TRUE(is_admitted("acme"));
}

TEST_F(RestoredTenants, ASessionDoesNotExpireWhileItIsKeptOut) {
  secure.set_terms("acme", R"(,"lag_seconds":20)");
  RawChannel desk = secure.open("acme", secure.connect("acme"), wire::Role::subscriber, "desk");
  desk.subscribe("n = 1");
  secure.until([&] { return desk.is_answered(); }, "the subscription");
  back_up();
  put_back_and_start();
  world.run_for(90s);
  int listed = 0;
  for (Machine* machine : cluster.machines()) {
    const std::string sessions = cluster.ask(*machine, R"({"op":"sessions"})");
    listed += sessions.find("acme/desk") != sessions.npos;
    EXPECT_THAT(sessions, testing::Not(testing::HasSubstr("expired")));
  }
  EXPECT_EQ(listed, 1);
}

}  // namespace
}  // namespace weir::sim
