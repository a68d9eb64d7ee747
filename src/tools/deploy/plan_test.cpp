#include "tools/deploy/plan.h"

#include <gmock/gmock.h>

#include "core/cluster/settings.h"
#include "ports/network.h"
#include "runtime/os/files.h"
#include "tests/support/scratch_folder.h"
#include "tools/deploy/broker_file.h"
#include "tools/deploy/etcd_file.h"
#include "tools/deploy/warnings.h"

namespace weir::deploy {
namespace {

using testing::HasSubstr;

Result<Inventory> inventory_of(const std::string& text) { return read_inventory(Table::parse(text, "sites.toml")); }

std::string three_sites(const std::string& west) {
  return "site = [{name = 'east', brokers = ['10.1.0.{1..3}']}, {name = 'west', brokers = [" + west +
         "]}, {name = 'c', brokers = ['10.3.0.1', '10.3.0.1']}]\nsettings.heartbeat_timeout = '2s'";
}

TEST(Plan, EachBrokerReadsItsPlaceAndHasItsOwnSitesEtcdFirst) {
  const os::ScratchFolder folder;
  ASSERT_FALSE(Plan(*inventory_of(three_sites("'rack{09..10}.example'")), folder.path()).write());
  const auto west = read_broker_file(folder / "hosts/rack10.example/brokers/west-2.toml");
  ASSERT_TRUE(west) << west.error().message;
  EXPECT_EQ(west->broker.address.text(), "rack10.example:7400");
  EXPECT_EQ(west->broker.site, 1);
  EXPECT_EQ(west->listen_host, "0.0.0.0");
  EXPECT_EQ(west->etcd, (std::vector<os::Address>{{"rack09.example", 7404}, {"10.1.0.1", 7404}, {"10.3.0.1", 7404}}));
  EXPECT_EQ(west->founders.members.size(), 7);
  EXPECT_EQ(west->tuning[setting::heartbeat_timeout], 2s);
  EXPECT_EQ(read_broker_file(folder / "hosts/10.3.0.1/brokers/c2.toml")->broker.address.text(), "10.3.0.1:7410");
}

TEST(Plan, ABrokerAddedLaterMustAnswerBeforeAClusterIsFoundedAndTheShapeStays) {
  const os::ScratchFolder folder;
  ASSERT_FALSE(Plan(*inventory_of(three_sites("'w1'")), folder.path()).write());
  const Shape shape = read_broker_file(folder / "hosts/w1/brokers/west-1.toml")->founders.shape;
  ASSERT_FALSE(Plan(*inventory_of(three_sites("'w{1..30}'")), folder.path()).write());
  const auto added = read_broker_file(folder / "hosts/w2/brokers/west-2.toml");
  ASSERT_TRUE(added);
  EXPECT_EQ(added->founders.members.size(), 35);
  EXPECT_EQ(to_toml(added->founders.shape), to_toml(shape));
  EXPECT_NE(read_broker_file(folder / "hosts/w1/brokers/west-1.toml")->founders.find("west-2"), kNoBroker);
}

TEST(Plan, RefusesAChangeThatWouldRenameABrokerOrMoveEtcd) {
  const os::ScratchFolder folder;
  ASSERT_FALSE(Plan(*inventory_of(three_sites("'w1', 'w2'")), folder.path()).write());
  EXPECT_THAT(Plan(*inventory_of(three_sites("'w1', 'new', 'w2'")), folder.path()).write().value().message,
              HasSubstr("w2:7400 would be west-3"));
  EXPECT_THAT(Plan(*inventory_of(three_sites("'new', 'w2'")), folder.path()).write().value().message,
              HasSubstr("etcd"));
}

TEST(Plan, NeedsOnlyWhatTheGuideSaysToKeepAndNeverReplacesASecret) {
  const os::ScratchFolder folder;
  const Plan plan(*inventory_of(three_sites("'w1'")), folder.path());
  const auto secrets = [&] {
    return *os::read_file(folder / "private/ca.key") + *os::read_file(folder / "private/operator.credential") +
           *os::read_file(folder / "tls/ca.pem");
  };
  ASSERT_FALSE(plan.write());
  const std::string before = secrets();
  for (const char* lost : {"tls", "hosts", "inventory.toml"}) {
    std::filesystem::remove_all(folder / lost);
    ASSERT_FALSE(plan.write());
    EXPECT_EQ(secrets(), before) << lost;
  }
}

TEST(Plan, RefusesToGoOnWithoutItsSecretsAndChangesNothing) {
  const os::ScratchFolder folder;
  ASSERT_FALSE(Plan(*inventory_of(three_sites("'w1', 'w2'")), folder.path()).write());
  for (const char* lost : {"tls", "private"}) std::filesystem::remove_all(folder / lost);
  EXPECT_THAT(Plan(*inventory_of(three_sites("'w1', 'w3'")), folder.path()).write().value().message,
              HasSubstr("put that file back"));
  EXPECT_FALSE(std::filesystem::exists(folder / "private"));
  EXPECT_TRUE(std::filesystem::exists(folder / "hosts/w2"));
}

TEST(Plan, RefusesAnOperatorsCredentialThatNobodyCouldUse) {
  const os::ScratchFolder folder;
  const Inventory inventory = *inventory_of(three_sites("'w1'"));
  ASSERT_FALSE(Plan(inventory, folder.path()).write());
  const std::filesystem::path file = folder / "private/operator.credential";
  const std::string whole = *os::read_file(file);
  for (const std::string& text : {whole.substr(0, 20), std::string(), "acme" + whole.substr(whole.find('.'))}) {
    ASSERT_FALSE(os::replace_file(file, text));
    EXPECT_THAT(Plan(inventory, folder.path()).write().value_or(Error{}).message, HasSubstr("holds no credential"));
  }
}

/// Plans again and again in one folder, as `weir plan` does.
class PlanningAgain : public testing::Test {
 protected:
  /// Returns why it was refused, or nothing. `more` is added to the inventory.
  std::string plan(const Flags& flags, const std::string& more = "") {
    Inventory inventory = *inventory_of(three_sites("'w1'") + "\n" + more);
    const auto earlier = Plan::exists(folder.path()) ? std::optional(planned()) : std::nullopt;
    std::optional<Error> error = apply(flags, earlier, inventory);
    if (!error) error = Plan(inventory, folder.path()).write();
    return error ? error->message : "";
  }
  Inventory planned() const { return *Plan::read(folder.path()); }

  const os::ScratchFolder folder;
};

TEST_F(PlanningAgain, KeepsWhatFlagsGaveButNotWhatHasLeftTheInventory) {
  ASSERT_EQ(plan({"/big", "/opt/etcd", {"session_limit=1h"}}, "settings.quarantine = '5s'"), "");
  for (int time = 0; time < 2; ++time) ASSERT_EQ(plan({}), "");
  EXPECT_EQ(planned().data, "/big");
  EXPECT_EQ(planned().etcd_program, "/opt/etcd");
  EXPECT_EQ(planned().settings, (Overrides{{"heartbeat_timeout", "2s"}, {"session_limit", "1h"}}));
}

TEST_F(PlanningAgain, RefusesIfAFinishedPlanHasLostItsInventory) {
  ASSERT_EQ(plan({.data = "/big"}), "");
  ASSERT_FALSE(Plan(planned(), folder.path()).write_cluster_json());
  std::filesystem::remove(folder / "inventory.toml");
  EXPECT_THAT(plan({}), HasSubstr("inventory.toml is missing"));
  EXPECT_THAT(*os::read_file(folder / "hosts/w1/brokers/west-1.toml"), HasSubstr("/big"));
}

TEST_F(PlanningAgain, RefusesToMoveTheDataOrToGuessBetweenTwoValues) {
  ASSERT_EQ(plan({.data = "/big", .settings = {"heartbeat_timeout=3s"}}), "");
  EXPECT_THAT(plan({}), HasSubstr("--set heartbeat_timeout=3s"));
  EXPECT_THAT(plan({.data = "/other", .settings = {"heartbeat_timeout=3s"}}), HasSubstr("it is in /big"));
  EXPECT_EQ(plan({.settings = {"heartbeat_timeout=2s"}}), "");
  EXPECT_EQ(plan({}), "");
}

TEST(Plan, ABrokerThatMovesLeavesNoKeyBehind) {
  const os::ScratchFolder folder;
  ASSERT_FALSE(Plan(*inventory_of(three_sites("'w1', 'w1', 'w2'")), folder.path()).write());
  ASSERT_TRUE(std::filesystem::exists(folder / "hosts/w1/tls/west-2.key"));
  ASSERT_FALSE(Plan(*inventory_of(three_sites("'w1', 'w3', 'w4'")), folder.path()).write());
  EXPECT_TRUE(std::filesystem::exists(folder / "hosts/w1/tls/west-1.key"));
  EXPECT_FALSE(std::filesystem::exists(folder / "hosts/w1/tls/west-2.key"));
  EXPECT_FALSE(std::filesystem::exists(folder / "hosts/w2"));
}

TEST(Plan, OnlyTheFirstHostsOfEachSiteHaveTheFounders) {
  const os::ScratchFolder folder;
  ASSERT_FALSE(Plan(*inventory_of(three_sites("'w{1..20}'")), folder.path()).write());
  EXPECT_EQ(read_broker_file(folder / "hosts/w8/brokers/west-8.toml")->founders.members.size(), 25);
  EXPECT_TRUE(read_broker_file(folder / "hosts/w9/brokers/west-9.toml")->founders.members.empty());
}

TEST(Plan, ClosesAnOldEtcdToClientsAndLetsItsMembersCloseTheirPeerPorts) {
  Inventory earlier = *inventory_of(three_sites("'w1'"));
  earlier.security = Inventory::Security::none;
  earlier.etcd_tls = false;
  Inventory next = earlier;
  ASSERT_FALSE(deploy::apply({}, earlier, next));
  EXPECT_TRUE(next.etcd_tls);
  EXPECT_TRUE(next.etcd_plain_peers);
}

TEST(Plan, AnEtcdMemberReadsItsPlaceAndTheOthers) {
  const os::ScratchFolder folder;
  ASSERT_FALSE(Plan(*inventory_of(three_sites("'w1'")), folder.path()).write());
  const auto member = read_etcd_file(folder / "hosts/w1/etcd/etcd-2.toml");
  ASSERT_TRUE(member) << member.error().message;
  EXPECT_EQ(member->url_of(member->self.peer()), "https://w1:7405");
  EXPECT_EQ(member->listen_host, "0.0.0.0");
  ASSERT_EQ(member->others.size(), 2);
  EXPECT_EQ(member->others[1].client.text(), "10.3.0.1:7404");
  EXPECT_TRUE(std::filesystem::exists(member->security->key));
}

TEST(Plan, AMachineWithSeveralAddressesIsOneHost) {
  const auto inventory = inventory_of(
      "site = [{name = 'a', brokers = ['10.0.0.{1..4}', '[fd00::1]']}]\n"
      "machine = [{name = 'big', addresses = ['10.0.0.{1..2}', '[fd00::1]']}]");
  ASSERT_TRUE(inventory) << inventory.error().message;
  EXPECT_EQ(inventory_of(to_toml(*inventory))->machines, inventory->machines);
  const os::ScratchFolder folder;
  const Plan plan(*inventory, folder.path());
  ASSERT_FALSE(plan.write());
  EXPECT_THAT(plan.hosts().at("big").brokers, testing::ElementsAre("a1", "a2", "a5"));
  EXPECT_EQ(plan.hosts().at("big").etcd.size(), 1);
  const auto broker = read_broker_file(folder / "hosts/big/brokers/a2.toml");
  EXPECT_EQ(broker->broker.member().machine, "big");
  EXPECT_EQ(broker->founders.members[0].machine, "big");
  EXPECT_EQ(broker->founders.members[2].machine, "10.0.0.3");
}

TEST(Inventory, WarnsOfEveryHostThatCannotBeSpared) {
  using testing::ElementsAre;
  const auto warnings = [](const std::string& text) { return warnings_about(*inventory_of(text)); };
  EXPECT_THAT(warnings("site = [{name = 'a', brokers = ['h{1..3}', 'h{1..3}']}]"), ElementsAre());
  EXPECT_THAT(warnings("site = [{name = 'a', brokers = ['h', 'h']}]"), ElementsAre(HasSubstr("cannot be kept apart")));
  EXPECT_THAT(warnings("site = [{name = 'a', brokers = ['h1', 'h2']}]"),
              ElementsAre(HasSubstr("only two hosts"), HasSubstr("no majority")));
  EXPECT_THAT(warnings(three_sites("'w1', 'w2'")), ElementsAre(HasSubstr("site c has only the host 10.3.0.1")));
}

TEST(Inventory, OneSiteGetsThreeEtcdMembersOnlyIfItHasThreeMachines) {
  EXPECT_EQ(inventory_of("site = [{name = 'a', brokers = ['h{1..5}']}]")->etcd.size(), 3);
  EXPECT_EQ(inventory_of("site = [{name = 'a', brokers = ['h1', 'h2', 'h2']}]")->etcd.size(), 1);
}

TEST(Inventory, MistakesAreNamed) {
  EXPECT_THAT(inventory_of("").error().message, HasSubstr("at least two brokers"));
  EXPECT_THAT(inventory_of(three_sites("'w{3..1}'")).error().message, HasSubstr("has 'w{3..1}'"));
  EXPECT_THAT(inventory_of(three_sites("'w:7400', 'w:7402'")).error().message, HasSubstr("w:7402 to two processes"));
  EXPECT_THAT(inventory_of(three_sites("'../w'")).error().message, HasSubstr("has '../w'"));
}

TEST(Inventory, ALocalOneOfAnySizeHasAHostForEachProcessAndSurvivesBeingSaved) {
  for (const auto& [brokers, sites] : {std::pair(2u, 3u), {2u, 1u}, {7u, 3u}, {700u, 1u}, {700u, 5u}}) {
    const Inventory inventory = local_inventory(brokers, sites, 7400);
    std::set<std::string> hosts;
    for (const Job& job : Plan(inventory, ".").jobs()) hosts.insert(job.host);
    EXPECT_EQ(hosts.size(), brokers + inventory.etcd.size());
    EXPECT_EQ(to_toml(*inventory_of(to_toml(inventory))), to_toml(inventory));
  }
}

}  // namespace
}  // namespace weir::deploy
