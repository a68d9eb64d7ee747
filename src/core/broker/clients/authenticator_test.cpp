#include "core/broker/clients/authenticator.h"

#include "tests/support/front_end_fixture.h"

namespace weir {
namespace {

using testing::ElementsAre;

class AuthenticatorTest : public front_end_test::Fixture {
 protected:
  AuthenticatorTest() {
    acme.tenant.hashes = {hash_of(credential)};
    directory.answer();
  }

  ConnectionId hello(const std::string& offered) {
    const ConnectionId connection = accept();
    authenticator.on(connection, wire::Hello{.credential = offered});
    return connection;
  }
  ConnectionId ask_for_proxy(const std::string& offered, Bytes address) {
    const ConnectionId connection = accept();
    authenticator.on(connection, wire::Forward{.credential = offered, .address = address});
    return connection;
  }
  void store(const Tenant& tenant) { directory.put("tenants/acme", encode_directory_value(tenant)); }
  void store_and_notify(const Tenant& tenant) {
    store(tenant);
    directory.watcher("tenants/acme", directory.values["tenants/acme"]);
  }

  const std::string credential = new_credential("acme"), other_credential = new_credential("acme");
  Authenticator authenticator{context, network,     directory,
                              limiter, connections, [](BrokerId broker) { return broker == BrokerId{2}; }};
};

TEST_F(AuthenticatorTest, WelcomesAKnownCredentialWithoutAskingTheDirectory) {
  const ConnectionId connection = hello(credential);
  EXPECT_EQ(sent(connection), "welcome");
  EXPECT_EQ(connections.account_of(connection), &acme);
  EXPECT_TRUE(directory.answers.empty());
}

TEST_F(AuthenticatorTest, ClosesAConnectionThatSpeaksAnotherProtocol) {
  const ConnectionId connection = accept();
  authenticator.on(connection, wire::Hello{.magic = "http", .credential = credential});
  EXPECT_EQ(sent(connection), "closed: protocol_error");
}

TEST_F(AuthenticatorTest, PausesAConnectionWhileTheDirectoryIsAskedAboutItsCredential) {
  store({{hash_of(other_credential)}});
  const ConnectionId valid = hello(other_credential), wrong = hello(new_credential("acme"));
  EXPECT_TRUE(network.paused[valid]);
  EXPECT_FALSE(connections.find(valid)->is_admitted);
  directory.answer();
  EXPECT_FALSE(network.paused[valid]);
  EXPECT_EQ(sent(valid), "welcome");
  EXPECT_EQ(sent(wrong), "closed: unauthenticated");
}

TEST_F(AuthenticatorTest, DoesNotAdmitAClientThatLeftDuringTheCheck) {
  store({{hash_of(other_credential)}});
  connections.on_closed(hello(other_credential));
  directory.answer();
  EXPECT_EQ(acme.here.connections, 0u);
}

TEST_F(AuthenticatorTest, AClientMayRetryIfOnlyOtherBrokersCountsExceedTheQuota) {
  acme.tenant.quotas.most.connections = 1;
  acme.elsewhere.connections = 1;
  EXPECT_EQ(sent(hello(credential)), "closed: unavailable");
  acme.elsewhere.connections = 0;
  EXPECT_EQ(sent(hello(credential)), "welcome");
  EXPECT_EQ(sent(hello(credential)), "closed: quota_exceeded");
}

TEST_F(AuthenticatorTest, KeepsOutATenantThatIsUnloadedForMemoryUnlessItAdministers) {
  context.tenants.shedder.on_reading({.used = 2000, .limit = 1000}, {{"acme", 2000}}, context.clock.now);
  EXPECT_EQ(sent(hello(credential)), "closed: unavailable");
  acme.tenant.rights.administer = true;
  EXPECT_EQ(sent(hello(credential)), "welcome");
}

TEST_F(AuthenticatorTest, ClosesOnlyTheConnectionsWhoseCredentialIsRevoked) {
  acme.tenant.hashes.push_back(hash_of(other_credential));
  const ConnectionId kept = hello(credential), revoked = hello(other_credential);
  store_and_notify({.hashes = {hash_of(credential)}, .rights = acme.tenant.rights});
  EXPECT_EQ(sent(kept), "welcome");
  EXPECT_EQ(sent(revoked), "welcome, closed: unauthenticated");
}

TEST_F(AuthenticatorTest, MakesClientsReconnectWhenTheirRightsChange) {
  const ConnectionId connection = hello(credential);
  store_and_notify({.hashes = acme.tenant.hashes, .rights = {.subscribe = true}});
  EXPECT_EQ(sent(connection), "welcome, closed: unavailable");
}

TEST_F(AuthenticatorTest, LeavesAProxiedClientToTheFarBrokerWhenItsRightsChange) {
  const ConnectionId connection = ask_for_proxy(credential, "one:1");
  store_and_notify({.hashes = acme.tenant.hashes, .rights = {.subscribe = true}});
  EXPECT_EQ(sent(connection), "");
  store_and_notify({.rights = {.subscribe = true}});
  EXPECT_EQ(sent(connection), "closed: unauthenticated");
}

TEST_F(AuthenticatorTest, ProxiesOnlyToAnotherBrokerThatIsUp) {
  for (const Bytes address : {"two:1", "nowhere:1", "outside:1#nobody", "outside:1#"})
    EXPECT_EQ(sent(ask_for_proxy(credential, address)), "closed: unavailable");
  EXPECT_EQ(sent(ask_for_proxy(credential, "one:1")), "");
  EXPECT_THAT(network.dialled, ElementsAre("one:1"));
}

TEST_F(AuthenticatorTest, FindsTheBrokerThatAnAdvertisedAddressNamesAndServesAClientThatWantsThisOne) {
  const std::vector<Member>& members = context.cluster.membership.members;
  for (const std::string& address : {members[0].client_address, "outside:1#" + members[0].name})
    EXPECT_EQ(sent(ask_for_proxy(credential, address)), "welcome");
  EXPECT_EQ(sent(ask_for_proxy(credential, "outside:1#" + members[1].name)), "");
  EXPECT_THAT(network.dialled, ElementsAre("one:1"));
}

TEST_F(AuthenticatorTest, ClosesTheConnectionsOfACredentialWhenItExpiresAndAdmitsNoMore) {
  Duration time_of_day = 99s;
  context.read_time_of_day = [&] { return time_of_day; };
  acme.tenant.hashes.push_back(hash_of(other_credential));
  acme.tenant.credential_terms = {{.hash = hash_of(other_credential), .expires_unix = 100}};
  const ConnectionId kept = hello(credential), direct = hello(other_credential),
                     proxied = ask_for_proxy(other_credential, "one:1");
  authenticator.close_expired_connections();
  EXPECT_EQ(sent(direct), "welcome");
  time_of_day = 100s;
  EXPECT_EQ(sent(hello(other_credential)), "closed: unauthenticated");
  authenticator.close_expired_connections();
  EXPECT_EQ(sent(kept), "welcome");
  EXPECT_FALSE(connections.find(direct));
  EXPECT_EQ(sent(proxied), "closed: unauthenticated");
}

TEST_F(AuthenticatorTest, DoesNotRevealWhichAddressesAreBrokersWithoutACredential) {
  for (const Bytes address : {"one:1", "nowhere:1"})
    EXPECT_EQ(sent(ask_for_proxy("", address)), "closed: unauthenticated");
  EXPECT_TRUE(network.dialled.empty());
}

}  // namespace
}  // namespace weir
