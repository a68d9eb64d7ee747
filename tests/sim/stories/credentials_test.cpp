// A broker that has started, but cannot use etcd, admits nobody. The operator mends that with orders in etcd.

#include <gmock/gmock.h>

#include <ranges>

#include "core/directory/keys.h"
#include "core/tenant/credential.h"
#include "protocol/directory_value.h"
#include "tests/sim/stories/secure_cluster.h"

namespace weir::sim {
namespace {

using testing::HasSubstr;

/// The operator begins with the first credential, and may replace it with the second.
const std::string kFirst = "operator." + std::string(32, 'x'), kSecond = "operator." + std::string(32, 'y');
const std::string kStaff = "staff." + std::string(32, 'x');

class StartedWithoutEtcd : public testing::Test {
 protected:
  Cluster& cluster() { return secure.cluster(); }
  Machine& broker(std::string_view name) { return cluster().machine(name); }
  void pass(Duration time) { secure.world().run_for(time); }
  static bool is_admitted(const RawConnection& connection) { return !connection.received<wire::Welcome>().empty(); }
  static bool is_closed(const RawConnection& connection) { return !connection.received<wire::Ended>().empty(); }

  /// Tries to connect to a1 four times a second for ten seconds, and returns the first connection that is admitted.
  RawConnection* get_in(const std::string& credential) {
    std::vector<RawConnection*> attempts;
    while (attempts.size() < 40) {
      Host& host = cluster().network().add_host(fmt::format("client{}", connections.size()), 0);
      const std::string& address = broker("a1").member().client_address;
      attempts.push_back(&connections.emplace_back(cluster().network(), host, address, credential));
      pass(250ms);
      for (RawConnection* attempt : attempts)
        if (is_admitted(*attempt)) return attempt;
    }
    return nullptr;
  }

  void command(std::string_view fields) {
    ASSERT_EQ(cluster().ask(broker("a1"), fmt::format(R"({{"op":"tenant",{}}})", fields)), "{}");
  }
  void add_staff() {
    secure.add_tenant("staff");
    secure.set_terms("staff", R"(,"rights":["administer"])");
    pass(2s);
  }
  void replace_the_operators_credential() {
    command(fmt::format(R"("action":"issue","name":"operator","hash":"{}")", hash_of(kSecond)));
    command(fmt::format(R"("action":"revoke","name":"operator","id":"{}")", hash_of(kFirst).substr(0, 8)));
    pass(2s);
  }

  /// Stops a1, and gives it a disk from before kFirst and kStaff were revoked. etcd has a backup of that age.
  void restore_a1_from_before_the_revocations() {
    add_staff();
    broker("a1").drive().back_up();
    cluster().etcd().back_up();
    command(R"("action":"revoke","name":"staff")");
    replace_the_operators_credential();
    broker("a1").crash();
    broker("a1").drive().damage(Damage::rolled_back);
  }

  /// What a1 told the last client that it turned away.
  std::string refusal() {
    for (const RawConnection& connection : connections | std::views::reverse)
      if (is_closed(connection)) return std::string(connection.received<wire::Ended>().front().message);
    return {};
  }

  /// Does as `weir rebuild-etcd --plan`.
  void rebuild_without(std::vector<std::string> names) {
    const auto root = decode_directory_value<directory::Root>(cluster().etcd().keys().at(directory::Root::kKey).bytes);
    leave_order({root.value().cluster, 0, std::move(names)});
    until_etcd_is_in_use();
  }
  void leave_order(const directory::RebuildOrder& order) {
    cluster().etcd().plant(directory::RebuildOrder::kKey, encode_directory_value(order));
  }
  /// Nobody is admitted until etcd has been rebuilt without those brokers, and then only the second credential is.
  void expect_the_revocation_to_hold_without(std::vector<std::string> names) {
    EXPECT_FALSE(get_in(kFirst));
    EXPECT_FALSE(get_in(kSecond));
    rebuild_without(std::move(names));
    EXPECT_FALSE(get_in(kFirst));
    EXPECT_TRUE(get_in(kSecond));
  }
  void until_etcd_is_in_use() {
    secure.until([&] { return cluster().ask(broker("a1"), R"({"op":"membership"})").starts_with(R"({"revision")"); },
                 "etcd to be in use");
  }

  SecureCluster secure;
  std::deque<RawConnection> connections;
};

TEST_F(StartedWithoutEtcd, TheOperatorCanLeaveOutTheWitnessesThatAreGone) {
  add_staff();
  for (Machine* machine : cluster().machines()) machine->crash(Crash::power_cut);
  broker("a1").start();
  EXPECT_FALSE(get_in(kFirst));
  EXPECT_THAT(refusal(), HasSubstr("weir rebuild-etcd --plan DIR --without a2 --without a3"));
  EXPECT_FALSE(get_in(kStaff));

  rebuild_without({"a2", "a3"});
  EXPECT_TRUE(get_in(kStaff));
  EXPECT_TRUE(get_in(kFirst));
}

TEST_F(StartedWithoutEtcd, AnOrderInEtcdHoldsForOneGenerationOfOneCluster) {
  const auto root = [&] {
    return decode_directory_value<directory::Root>(cluster().etcd().keys().at(directory::Root::kKey).bytes).value();
  };
  leave_order({root().cluster + 1, 0});
  pass(5s);
  EXPECT_EQ(root().generation, 0);

  leave_order({root().cluster, 0});
  pass(5s);
  for (Machine* machine : cluster().machines()) machine->crash();
  for (Machine* machine : cluster().machines()) machine->start();
  pass(10s);
  EXPECT_EQ(root().generation, 1);
  EXPECT_TRUE(root().is_complete);
}

TEST_F(StartedWithoutEtcd, TheOperatorCanLeaveOutAFounderThatWillNotStart) {
  for (Machine* machine : cluster().machines()) {
    machine->crash();
    machine->drive().damage(Damage::emptied);
  }
  cluster().etcd().lose_data();
  for (const char* name : {"a1", "a2"}) broker(name).start();
  EXPECT_FALSE(get_in(kFirst));
  EXPECT_THAT(refusal(), HasSubstr("weir init"));
  cluster().init({"a3"});
  until_etcd_is_in_use();
  EXPECT_TRUE(get_in(kFirst));
}

TEST_F(StartedWithoutEtcd, AnOldDiskDoesNotOverruleWhatEtcdHas) {
  restore_a1_from_before_the_revocations();
  for (const char* name : {"a2", "a3"}) broker(name).crash();
  broker("a1").start();
  EXPECT_FALSE(get_in(kFirst));

  cluster().ask(broker("a1"), R"({"op":"rebuild","replace":0})");
  expect_the_revocation_to_hold_without({"a2", "a3"});
}

TEST_F(StartedWithoutEtcd, ARebuildFromAnOldDiskKeepsTheRevocationsThatEtcdHas) {
  restore_a1_from_before_the_revocations();
  for (const char* name : {"a2", "a3"}) broker(name).crash();
  broker("a1").start();
  pass(5s);
  cluster().ask(broker("a1"), R"({"op":"rebuild","replace":0,"without":["a2","a3"]})");
  until_etcd_is_in_use();
  EXPECT_FALSE(get_in(kStaff));
  EXPECT_FALSE(get_in(kFirst));
  EXPECT_TRUE(get_in(kSecond));
}

/// An etcd that has lost its data is rebuilt from the disks, so a revocation that no disk holds can still be lost.
TEST_F(StartedWithoutEtcd, ARevocationIsConfirmedOnlyOnceItIsOnTheDisk) {
  const std::string confirm = R"({"op":"tenant","action":"refresh","name":"staff","flushed":true})";
  add_staff();
  broker("a3").drive().hang_writes(true);
  command(R"("action":"revoke","name":"staff")");
  EXPECT_THAT(cluster().ask(broker("a3"), confirm), testing::Not(HasSubstr("revision")));
  broker("a3").drive().hang_writes(false);
  pass(5s);
  EXPECT_THAT(cluster().ask(broker("a3"), confirm), HasSubstr("revision"));
}

/// Every disk is slow, and the power fails as soon as the order is answered.
class AnAnsweredOrder : public StartedWithoutEtcd {
 protected:
  void give_and_lose_etcd(const std::string& order) {
    for (Machine* machine : cluster().machines()) machine->drive().set_slow(200ms);
    ASSERT_EQ(cluster().ask(broker("a1"), order), "{}");
    for (Machine* machine : cluster().machines()) machine->crash(Crash::power_cut);
    cluster().etcd().lose_data();
    for (Machine* machine : cluster().machines()) machine->drive().set_slow({});
    for (Machine* machine : cluster().machines()) machine->start();
    pass(10s);
    until_etcd_is_in_use();
  }
};

TEST_F(AnAnsweredOrder, ToIssueACredentialOutlivesEtcd) {
  give_and_lose_etcd(
      fmt::format(R"({{"op":"tenant","action":"issue","name":"operator","hash":"{}"}})", hash_of(kSecond)));
  EXPECT_TRUE(get_in(kSecond));
}

TEST_F(AnAnsweredOrder, ToDrainABrokerOutlivesEtcd) {
  give_and_lose_etcd(R"({"op":"drain","broker":"a3","state":"draining"})");
  EXPECT_THAT(cluster().report().draining, testing::ElementsAre("a3"));
}

TEST_F(StartedWithoutEtcd, AnOldEtcdDoesNotOverruleWhatTheDiskHas) {
  cluster().etcd().back_up();
  replace_the_operators_credential();
  for (Machine* machine : cluster().machines()) machine->crash();
  cluster().etcd().restore();
  broker("a1").start();
  expect_the_revocation_to_hold_without({"a2", "a3"});
}

TEST_F(StartedWithoutEtcd, AnOldDiskDoesNotOverruleWhatOthersHavePutBack) {
  restore_a1_from_before_the_revocations();
  broker("a3").crash();
  cluster().etcd().lose_data();
  pass(5s);
  broker("a1").start();
  EXPECT_FALSE(get_in(kStaff));
  expect_the_revocation_to_hold_without({"a3"});
}

TEST_F(StartedWithoutEtcd, ABrokerWaitsForOneInReachThatHasYetToPutBackWhatItKnows) {
  restore_a1_from_before_the_revocations();
  broker("a3").crash();
  cluster().cut({&broker("a2").host()}, {&cluster().etcd().host()});
  cluster().etcd().restore();
  broker("a1").start();
  EXPECT_FALSE(get_in(kFirst));
  EXPECT_THAT(refusal(), HasSubstr("a2"));

  cluster().network().heal_all();
  expect_the_revocation_to_hold_without({"a3"});
}

TEST_F(StartedWithoutEtcd, AnEmptyDiskDoesNotBringBackTheFirstCredentialWhileBrokersWithDataAnswer) {
  replace_the_operators_credential();
  broker("a1").crash();
  broker("a1").drive().damage(Damage::emptied);
  cluster().cut({&broker("a2").host(), &broker("a3").host()}, {&cluster().etcd().host()});
  cluster().etcd().lose_data();
  broker("a1").start();
  EXPECT_FALSE(get_in(kFirst));

  cluster().network().heal_all();
  until_etcd_is_in_use();
  EXPECT_FALSE(get_in(kFirst));
  EXPECT_TRUE(get_in(kSecond));
}

TEST_F(StartedWithoutEtcd, TenantsAreNotListedUntilEtcdCanBeUsed) {
  const auto list = [&] { return cluster().ask(broker("a1"), R"({"op":"tenant","action":"list"})"); };
  add_staff();
  for (Machine* machine : cluster().machines()) machine->crash();
  broker("a1").start();
  ASSERT_FALSE(get_in(kFirst));
  EXPECT_THAT(list(), HasSubstr("etcd did not answer"));

  broker("a2").start();
  until_etcd_is_in_use();
  pass(3s);
  EXPECT_THAT(list(), HasSubstr("staff"));
}

TEST_F(StartedWithoutEtcd, TheListOfTenantsIsNeverOlderThanTheQuestion) {
  const auto list = [&] { return cluster().ask(broker("a3"), R"({"op":"tenant","action":"list"})"); };
  add_staff();
  cluster().etcd().set_watch_lag(1s);
  command(fmt::format(R"("action":"issue","name":"operator","hash":"{}")", hash_of(kSecond)));
  EXPECT_THAT(list(), HasSubstr(hash_of(kSecond).substr(0, 8)));

  cluster().cut({&broker("a3").host()}, {&cluster().etcd().host()});
  EXPECT_THAT(list(), testing::Not(HasSubstr("staff")));
}

TEST_F(StartedWithoutEtcd, TheFirstListOfTenantsAfterAStartIsComplete) {
  constexpr int kTenants = 50;  // More than a page of keys.
  for (int number = 0; number < kTenants; ++number) secure.add_tenant(fmt::format("firm{}", number));
  cluster().etcd().set_watch_lag(1s);
  for (Machine* machine : cluster().machines()) {
    machine->crash();
    machine->start();
    std::string list;
    for (int tries = 0; tries < 100'000 && !list.starts_with(R"({"tenants")"); ++tries) {
      pass(100us);
      if (machine->process().running()) list = cluster().ask(*machine, R"({"op":"tenant","action":"list"})");
    }
    for (int number = 0; number < kTenants; ++number) ASSERT_THAT(list, HasSubstr(fmt::format(R"("firm{}")", number)));
    EXPECT_THAT(list, HasSubstr(R"("operator")"));
    pass(5s);
  }
}

TEST_F(StartedWithoutEtcd, ARevokedCredentialStaysOutWhenABrokerThatKnowsBetterReturns) {
  restore_a1_from_before_the_revocations();
  for (const char* name : {"a2", "a3"}) broker(name).crash();
  cluster().etcd().restore();
  broker("a1").start();
  EXPECT_FALSE(get_in(kFirst));
  broker("a2").start();
  EXPECT_FALSE(get_in(kFirst));
}

TEST_F(StartedWithoutEtcd, TheOperatorIsKnownAfterTheRebuildThoughEtcdThenFails) {
  broker("a1").crash();
  cluster().etcd().lose_data();
  pass(5s);
  broker("a1").start();
  until_etcd_is_in_use();
  pass(3s);
  cluster().etcd().set_down(true);
  EXPECT_TRUE(get_in(kFirst));
}

/// Nothing that a1 can reach has heard of the revocation.
TEST_F(StartedWithoutEtcd, TheOperatorsRevocationHoldsThoughOnlyStoppedBrokersKnowOfIt) {
  restore_a1_from_before_the_revocations();
  for (const char* name : {"a2", "a3"}) broker(name).crash();
  cluster().etcd().restore();
  broker("a1").start();
  EXPECT_FALSE(get_in(kStaff));
  EXPECT_FALSE(get_in(kFirst));
}

}  // namespace
}  // namespace weir::sim
