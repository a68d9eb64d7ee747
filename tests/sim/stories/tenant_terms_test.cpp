// A tenant's quotas, rights and entitlement hold while they change, and while brokers fail.

#include <gmock/gmock.h>

#include <boost/json.hpp>

#include "core/broker/clients/settings.h"
#include "core/cluster/crash_report.h"
#include "core/cluster/settings.h"
#include "core/directory/keys.h"
#include "core/edge/sessions/settings.h"
#include "core/tenant/widenings.h"
#include "protocol/client/answers.h"
#include "protocol/directory_value.h"
#include "tests/sim/stories/secure_cluster.h"
#include "tests/support/known_issue.h"

namespace weir::sim {
namespace {

using wire::Role;

bool is_delivery(Bytes frame) { return frame.front() == raw(wire::ClientType::deliveries); }

struct TenantTerms : testing::Test {
  RawChannel open(const std::string& tenant, Role role, std::string_view name, std::string_view broker = "a1") {
    return secure.open(tenant, secure.connect(tenant, broker), role, name);
  }
  boost::json::value ask(std::string_view broker, const boost::json::object& request) {
    return boost::json::parse(cluster.ask(cluster.machine(broker), boost::json::serialize(request)));
  }
  /// Of the tenant whose name sorts first.
  boost::json::value listed_terms() { return ask("a1", {{"op", "tenant"}, {"action", "list"}}).at("tenants").at(0); }

  SecureCluster secure{{}, /*streams=*/3};
  Cluster& cluster = secure.cluster();
  World& world = secure.world();
};

/// The parameters are the broker that goes, and whether it stops cleanly.
struct AUsedUpQuota : TenantTerms, testing::WithParamInterface<std::tuple<std::string, bool>> {};
INSTANTIATE_TEST_SUITE_P(, AUsedUpQuota, testing::Combine(testing::Values("a1", "a2", "a3"), testing::Bool()));

TEST_P(AUsedUpQuota, StaysUsedUpWhenABrokerGoes) {
  const auto& [victim, is_clean] = GetParam();
  secure.add_tenant("acme", R"(,"subscriptions":10)");
  RawChannel full = open("acme", Role::subscriber, "full", "a2");
  for (int n = 0; n < 10; ++n) full.subscribe("n = 1");
  secure.until([&] { return full.is_answered(); }, "the quota to be used");
  RawChannel asker = open("acme", Role::subscriber, "asker", victim == "a3" ? "a1" : "a3");
  world.run_for(15s);
  if (is_clean)
    cluster.machine(victim).stop();
  else
    cluster.machine(victim).crash();
  for (int n = 0; n < 200; ++n) {
    asker.subscribe("n = 2");
    world.run_for(50ms);
  }
  EXPECT_EQ(asker.connection->received<wire::Refused>().size(), 200u);
}

/// The parameters are the broker that is away, whether it is paused or cut off, and for how many milliseconds.
struct ABrokerThatReturns : TenantTerms, testing::WithParamInterface<std::tuple<std::string, bool, int>> {};
INSTANTIATE_TEST_SUITE_P(, ABrokerThatReturns,
                         testing::Combine(testing::Values("a1", "a2", "a3"), testing::Bool(),
                                          testing::Values(3000, 3040, 3080, 20'000)));

/// It reports the sessions that it still takes itself to hold, and so does their new primary.
TEST_P(ABrokerThatReturns, CausesNoRefusalBelowAQuota) {
  const auto& [victim, is_paused, milliseconds] = GetParam();
  secure.add_tenant("acme", R"(,"subscriptions":100)");
  RawChannel large = open("acme", Role::subscriber, "large", victim);
  for (int n = 0; n < 60; ++n) large.subscribe("n = 1");
  secure.until([&] { return large.is_answered(); }, "the subscriptions");
  world.run_for(15s);
  std::vector<Host*> others{&cluster.etcd().host()};
  std::vector<std::string> survivors{"a1", "a2", "a3"};
  std::erase(survivors, victim);
  for (const std::string& name : survivors) others.push_back(&cluster.machine(name).host());
  Machine& away = cluster.machine(victim);
  if (is_paused)
    away.process().pause();
  else
    cluster.cut({&away.host()}, others);
  world.run_for(2500ms);
  std::vector<RawChannel> askers;
  for (const std::string& name : survivors) askers.push_back(open("acme", Role::subscriber, name, name));
  world.run_for(1ms * milliseconds - 2500ms);
  if (is_paused)
    away.process().resume();
  else
    cluster.heal({&away.host()}, others);
  for (int step = 0; step < 300; ++step) {
    for (RawChannel& asker : askers) {
      if (!asker.is_answered()) continue;
      const wire::Op op = asker.requests % 2 == 0 ? wire::Op::subscribe : wire::Op::unsubscribe;
      asker.connection->send(
          wire::Change{asker.number, ++asker.requests, 0, op, 1, op == wire::Op::subscribe ? "n = 2" : ""});
    }
    world.run_for(10ms);
  }
  for (const RawChannel& asker : askers) {
    EXPECT_GT(asker.requests, 0u);
    EXPECT_THAT(asker.connection->received<wire::Refused>(), testing::SizeIs(0));
  }
}

TEST_F(TenantTerms, ChangesThatDiedWithTheirBrokerCauseNoRefusal) {
  secure.add_tenant("acme", R"(,"subscriptions":10)");
  RawChannel doomed = open("acme", Role::subscriber, "doomed", "a2");
  RawChannel asker = open("acme", Role::subscriber, "asker", "a1");
  world.run_for(15s);
  cluster.cut({&cluster.machine("a2").host()}, {&cluster.machine("a3").host()});  // No fence can pass.
  for (int n = 0; n < 10; ++n) doomed.subscribe("n = 1");
  world.run_for(300ms);
  ASSERT_EQ(listed_terms().at("used").at("subscriptions"), 10);
  cluster.machine("a2").crash();
  world.run_for(2s);
  for (int n = 0; n < 10; ++n) asker.subscribe("n = 2");
  world.run_for(10s);
  EXPECT_THAT(asker.connection->received<wire::Refused>(), testing::SizeIs(0));
  EXPECT_TRUE(asker.is_answered());
}

TEST_F(TenantTerms, AnOrderThatWaitsDoesNotActOnceItsSenderIsRevoked) {
  secure.add_tenant("acme", R"(,"entitlement":"n = 1")");
  secure.add_tenant("deputy");
  secure.set_terms("deputy", R"(,"rights":["administer"])");
  RawConnection& deputy = secure.connect("deputy");
  world.run_for(1s);
  const std::vector<Host*> others{&cluster.machine("a3").host()};  // It leads a stream, which the order waits for.
  cluster.cut({&cluster.machine("a1").host()}, others);
  boost::json::object order = ask("a1", {{"op", "tenant"}, {"action", "refresh"}, {"name", "acme"}}).as_object();
  order.insert({{"op", "tenant"}, {"action", "set"}, {"name", "acme"}, {"entitlement", ""}});
  deputy.send(wire::AdminRequest{1, boost::json::serialize(order)});
  world.run_for(20ms);
  ASSERT_EQ(ask("a1", {{"op", "tenant"}, {"action", "revoke"}, {"name", "deputy"}}), boost::json::object());
  cluster.heal({&cluster.machine("a1").host()}, others);
  world.run_for(5s);
  EXPECT_EQ(listed_terms().at("entitlement"), "n = 1");
}

TEST_F(TenantTerms, AWiderEntitlementCannotMakeStoredFiltersOutgrowTheirQuota) {
  constexpr std::int64_t kQuota = 8'000'000;
  secure.add_tenant("acme", fmt::format(R"(,"entitlement":"symbol = 0","filter_bytes":{})", kQuota));
  secure.add_tenant("vendor");
  RawChannel desk = open("acme", Role::subscriber, "desk");
  for (int n = 0; n < 300; ++n) desk.subscribe(fmt::format("price > {}", n));
  secure.until([&] { return desk.is_answered(); }, "the subscriptions");
  std::string symbols = "0";
  for (int n = 1; n < 500; ++n) symbols += fmt::format(",{}", n);
  secure.set_terms("acme", fmt::format(R"x(,"entitlement":"symbol IN ({})")x", symbols));
  desk = open("acme", Role::subscriber, "desk");
  world.run_for(10s);
  EXPECT_LT(listed_terms().at("used").at("filter_bytes").as_int64(), kQuota);

  RawChannel feed = open("vendor", Role::publisher, "feed");
  for (const std::int64_t symbol : {500, 499}) {
    feed.publish({Event().set("symbol", symbol).set("price", 1000)});
    world.run_for(1s);
    EXPECT_EQ(std::ranges::any_of(desk.connection->frames(), is_delivery), symbol == 499);
  }
}

TEST_F(TenantTerms, WideningsAreForgottenOnceTheStreamsAreTrimmed) {
  secure.add_tenant("acme", R"(,"entitlement":"n <= 0")");
  RawChannel feed = open("acme", Role::publisher, "feed");
  for (std::size_t bound = 1; bound <= kMostWideningsKept + 10; ++bound) {
    feed.publish({Event().set("n", 0)});
    ASSERT_NO_THROW(secure.set_terms("acme", fmt::format(R"(,"entitlement":"n <= {}")", bound)));
    world.run_for(100ms);
  }
}

TEST_F(TenantTerms, AQuotasRoomIsTakenOnlyOnceByBrokersThatAllWantIt) {
  secure.add_tenant("acme", R"(,"subscriptions":10)");
  std::vector desks{open("acme", Role::subscriber, "one", "a1"), open("acme", Role::subscriber, "two", "a2")};
  for (RawChannel& desk : desks)
    for (int n = 0; n < 10; ++n) desk.subscribe("n = 1");
  world.run_for(5s);
  EXPECT_EQ(listed_terms().at("used").at("subscriptions"), 10);
}

TEST_F(TenantTerms, AQuotaIsUsedUpExactlyWheneverEachBrokerBegins) {
  std::mt19937 random(1);
  world.run_for(10s);
  for (int round = 0; round < 20; ++round) {
    const std::string tenant = fmt::format("t{}", round);
    const std::uint64_t most = 1 + random() % 40;
    secure.add_tenant(tenant, fmt::format(R"(,"subscriptions":{})", most));
    std::vector<RawChannel> desks;
    for (const char* broker : {"a1", "a2", "a3"}) desks.push_back(open(tenant, Role::subscriber, broker, broker));
    for (RawChannel& desk : desks) {
      for (std::uint64_t n = 0; n < most; ++n) desk.subscribe("n = 1");
      world.run_for(random() % 3 * 1ms);
    }
    world.run_for(10s);
    const boost::json::value list = ask("a1", {{"op", "tenant"}, {"action", "list"}});
    const auto& all = list.at("tenants").as_array();
    const auto terms = std::ranges::find_if(all, [&](const auto& each) { return each.at("name") == tenant.c_str(); });
    EXPECT_EQ(terms->at("used").at("subscriptions").as_int64(), most) << tenant;
  }
}

/// This shows a known issue. At each broker a session takes the quota's last place, gives it back, and rests.
TEST_F(TenantTerms, ASubscribeStillWaitsLongWhileOtherBrokersKeepRetakingTheRoom) {
  struct Desk {
    RawChannel channel;
    int steps_waited = 0, steps_to_rest = 0;
    bool is_subscribing = false;
  };
  constexpr Duration kStep = 50ms;
  secure.add_tenant("acme", R"(,"subscriptions":4)");
  std::vector<Desk> desks;
  for (const char* broker : {"a1", "a2", "a3"}) {
    desks.push_back({open("acme", Role::subscriber, broker, broker)});
    desks.back().channel.subscribe("n = 1");
  }
  world.run_for(15s);
  int longest_wait = 0;
  for (int step = 0; step < 1200; ++step) {
    for (auto& [channel, steps_waited, steps_to_rest, is_subscribing] : desks) {
      const auto refusals = channel.connection->received<wire::Refused>();
      const bool is_refused = !refusals.empty() && refusals.back().last == channel.requests;
      if (!is_refused && !channel.is_answered()) {
        longest_wait = std::max(longest_wait, ++steps_waited);
      } else if (steps_to_rest-- <= 0) {
        is_subscribing = is_refused || !is_subscribing;
        steps_waited = 0;
        steps_to_rest = is_subscribing ? 0 : 2;
        const wire::Op op = is_subscribing ? wire::Op::subscribe : wire::Op::unsubscribe;
        channel.connection->send(
            wire::Change{channel.number, ++channel.requests, 0, op, 9, is_subscribing ? "n = 2" : ""});
      }
    }
    world.run_for(kStep);
  }
  EXPECTED_TO_FAIL(EXPECT_LT(longest_wait * kStep, 6s), "actual: [1-5][0-9]{10}ns");
}

TEST_F(TenantTerms, ConnectionsThatTookTheSameRoomAtTwoBrokersAreNotKept) {
  secure.add_tenant("acme", R"(,"connections":2)");
  world.run_for(1s);
  for (const char* broker : {"a1", "a1", "a2", "a2"}) secure.connect("acme", broker);
  world.run_for(5s);
  EXPECT_LE(listed_terms().at("used").at("connections").as_int64(), 2);
}

TEST_F(TenantTerms, ANewConnectionIsKeptThoughItsQuotaIsLowered) {
  secure.add_tenant("acme", R"(,"connections":3)");
  world.run_for(1s);
  for (const char* broker : {"a1", "a1", "a2"}) secure.connect("acme", broker);
  world.run_for(100ms);
  secure.set_terms("acme", R"(,"connections":1)");
  world.run_for(5s);
  EXPECT_EQ(listed_terms().at("used").at("connections"), 3);
}

TEST_F(TenantTerms, RoomThatIdleBrokersHaveReservedCanBeUsedAtAnother) {
  secure.add_tenant("acme", R"(,"subscriptions":100)");
  std::vector desks{open("acme", Role::subscriber, "one", "a1"), open("acme", Role::subscriber, "two", "a2"),
                    open("acme", Role::subscriber, "three", "a3")};
  for (RawChannel& desk : desks) desk.subscribe("n = 1");
  world.run_for(1s);
  for (int n = 0; n < 97; ++n) desks[1].subscribe("n = 1");
  secure.until([&] { return desks[1].is_answered(); }, "the whole quota to be used");
}

TEST_F(TenantTerms, AnEnsureThatWaitsForAReservationStillSaysThatItsSubscriptionExisted) {
  secure.add_tenant("acme");
  RawChannel desk =
      secure.open("acme", secure.connect("acme"), {.role = Role::subscriber, .name = "desk", .instance = 1});
  desk.subscribe("n = 1");
  secure.until([&] { return desk.is_answered(); }, "the subscription");
  secure.set_terms("acme", R"(,"filter_bytes":8000000)");  // None of a new quota has been reserved.
  desk.connection->send(
      wire::Change{desk.number, ++desk.requests, 0, wire::Op::ensure, 1, "n = 1 OR symbol IN ('a', 'b', 'c')"});
  secure.until([&] { return desk.is_answered(); }, "the ensure");
  EXPECT_THAT(desk.connection->received<wire::Existed>(),
              testing::ElementsAre(testing::Field(&wire::Existed::change, desk.requests)));
}

/// a1 leads the first stream. It is cut off, and cannot be replaced because the others do not reach etcd either.
struct ASilentFirstStream : TenantTerms {
  ASilentFirstStream() {
    secure.add_tenant("acme", R"(,"subscriptions":10)");
    desks = {open_without_a1("a2"), open_without_a1("a3")};
    world.run_for(15s);
  }
  /// Returns a session that stays open through the outage, because a1 is not its group's backup.
  RawChannel open_without_a1(std::string_view broker) {
    const ClusterReport report = cluster.report();
    for (int n = 0; n < 20; ++n) {
      const RawChannel desk = open("acme", Role::subscriber, fmt::format("{}-{}", broker, n), broker);
      const LogId group = desk.connection->received<wire::Opened>().back().log;
      const auto is_a1_in_sync = [](const ClusterReport::Copy& copy) { return copy.broker == "a1" && copy.in_sync; };
      if (std::ranges::none_of(report.logs.at(fmt::format("sessions-{}-{}", broker, raw(group) % 3)), is_a1_in_sync))
        return desk;
    }
    throw std::runtime_error("a1 holds every group");
  }
  void subscribe_at_both(int times) {
    for (RawChannel& desk : desks)
      for (int n = 0; n < times; ++n) desk.subscribe("n = 1");
  }
  void subscribe_during_an_outage(int times) {
    const std::vector<Host*> brokers{&cluster.machine("a2").host(), &cluster.machine("a3").host()};
    const std::vector<Host*> out_of_reach{&cluster.machine("a1").host(), &cluster.etcd().host()};
    cluster.cut(brokers, out_of_reach);
    subscribe_at_both(times);
    world.run_for(5s);
    cluster.heal(brokers, out_of_reach);
    world.run_for(30s);
  }

  std::vector<RawChannel> desks;
};

TEST_F(ASilentFirstStream, LetsNoQuotaBeTakenTwice) {
  subscribe_during_an_outage(10);
  EXPECT_EQ(listed_terms().at("used").at("subscriptions"), 10);
}

TEST_F(ASilentFirstStream, LeavesQuotasExactOnceItIsBack) {
  subscribe_during_an_outage(1);
  ASSERT_EQ(listed_terms().at("used").at("subscriptions"), 2);
  subscribe_at_both(10);
  world.run_for(10s);
  EXPECT_EQ(listed_terms().at("used").at("subscriptions"), 10);
}

struct ChangesThatWaitForAReservation : ASilentFirstStream {
  /// Subscribes 95 times a second, with a quota of 100, while the first stream's primary is out of reach.
  std::size_t count_refusals(bool is_another_session_changing) {
    RawChannel other = secure.open("acme", *desks[1].connection, Role::subscriber, "other");
    for (int n = 0; n < 8; ++n) other.subscribe("n = 1");
    world.run_for(15s);
    secure.set_terms("acme", R"(,"changes_per_second":100,"subscriptions":100000)");
    cluster.cut({&cluster.machine("a2").host(), &cluster.machine("a3").host()},
                {&cluster.machine("a1").host(), &cluster.etcd().host()});
    for (int n = 0; n < 240; ++n) {
      desks[1].subscribe("n = 1");
      if (is_another_session_changing && n % 32 == 16)  // This takes no more room, so it does not wait.
        other.connection->send(wire::Change{other.number, ++other.requests, 0, wire::Op::modify, 1u + n / 32, "n = 1"});
      world.run_for(10500us);
    }
    cluster.heal({&cluster.machine("a2").host(), &cluster.machine("a3").host()},
                 {&cluster.machine("a1").host(), &cluster.etcd().host()});
    world.run_for(30s);
    EXPECT_GT(desks[1].connection->answered(desks[1].number), 0u);
    return desks[1].connection->received<wire::Refused>().size();
  }
};

TEST_F(ChangesThatWaitForAReservation, AreNotTakenForABurst) { EXPECT_EQ(count_refusals(false), 0u); }

TEST_F(ChangesThatWaitForAReservation, AreNotTakenForABurstIfOthersOvertakeThem) {
  EXPECT_EQ(count_refusals(true), 0u);
}

/// Says what a broker says as it crashes in one of a session's filters.
class CrashReporter final : public Process {
 public:
  CrashReporter(Cluster& cluster, std::string_view session, std::string_view to)
      : Process(cluster.network(), cluster.network().add_host(fmt::format("reporter-{}", to), 0)) {
    const auto& keys = cluster.etcd().keys();
    const auto generation = decode_directory_value<directory::Root>(keys.at(directory::Root::kKey).bytes)->generation;
    const auto stored = directory::value_from(generation, keys.at(directory::prefix_of(generation) + Membership::kKey));
    wire::write(output(dial(cluster.machine(to).member().peer_address)),
                CrashReport{decode_directory_value<Membership>(stored.bytes)->identity, BrokerId{0},
                            CrashReport::Kind::crashed, session, /*incarnation=*/1});
    wake();
  }

 private:
  void begin_turn(Instant) override {}
  Instant end_turn() override { return kNever; }
  void on_frame(ConnectionId, Bytes) override {}
  void on_closed(ConnectionId) override {}
  void on_killed() override {}
};

/// Two of the tenant's sessions are fatal. A third, at another broker, keeps trying to open.
struct ATenantsQuarantine : TenantTerms {
  ATenantsQuarantine() {
    secure.add_tenant("acme");
    first_claim = open("acme", Role::subscriber, "a1").connection->received<wire::Opened>().back().claim;
    for (const char* broker : {"a2", "a3"})
      twins_group = open("acme", Role::subscriber, broker, broker).connection->received<wire::Opened>().back().log;
    for (const char* broker : {"a1", "a2"}) reporters.emplace_back(cluster, fmt::format("acme/{}", broker), broker);
    world.run_for(15s);
  }
  bool lets_the_twin_in_within(Duration time) {
    std::vector<RawConnection*> attempts;
    for (; time > 0s; time -= 50ms) {
      RawConnection& connection = *attempts.emplace_back(&secure.connect("acme", "a3"));
      connection.send(wire::Open{.channel = connection.new_channel(),
                                 .role = Role::subscriber,
                                 .name = "a3",
                                 .instance = 1,
                                 .log = twins_group,
                                 .claim = wire::kUnclaimed});
      world.run_for(50ms);
    }
    return std::ranges::any_of(attempts, [](const RawConnection* attempt) {
      const auto redirects = attempt->received<wire::Redirect>();
      return !attempt->received<wire::Opened>().empty() || (!redirects.empty() && wire::is_held(redirects[0].claim));
    });
  }

  wire::Claim first_claim = wire::kNoClaim;
  LogId twins_group = kNoLog;
  std::deque<CrashReporter> reporters;
};

TEST_F(ATenantsQuarantine, LastsWhileTheFatalSessionsGoUnreportedForAFailoversTime) {
  ASSERT_FALSE(lets_the_twin_in_within(1s));
  for (const char* broker : {"a1", "a2"}) cluster.machine(broker).crash();
  EXPECT_FALSE(lets_the_twin_in_within(3s));
}

TEST_F(ATenantsQuarantine, LastsIfTheFatalSessionsGoUnreportedForLong) {
  cluster.cut({&cluster.etcd().host()}, cluster.hosts_other_than(cluster.etcd().host()));
  cluster.machine("a2").crash();
  EXPECT_FALSE(lets_the_twin_in_within(20s));
}

TEST_F(ATenantsQuarantine, LastsWhenAllBrokersRestart) {
  for (Machine* machine : cluster.machines()) machine->crash();
  for (Machine* machine : cluster.machines()) machine->start();
  EXPECT_FALSE(lets_the_twin_in_within(20s));
}

TEST_F(ATenantsQuarantine, EndsOnceAFatalSessionIsDeletedAfterARestart) {
  for (Machine* machine : cluster.machines()) machine->crash();
  for (Machine* machine : cluster.machines()) machine->start();
  world.run_for(30s);
  RawConnection& connection = secure.connect("acme", "a1");
  connection.send(wire::Open{.channel = connection.new_channel(),
                             .role = Role::subscriber,
                             .name = "a1",
                             .instance = 2,
                             .log = kNoLog,
                             .erase = true,
                             .claim = first_claim});
  EXPECT_TRUE(lets_the_twin_in_within(10s));
}

TEST_F(TenantTerms, PublishersThatAreRedirectedPayForOneLookupEach) {
  constexpr int kNames = 18;
  secure.add_tenant("acme", R"(,"lookups_per_second":1)");
  world.run_for(30s);
  const Duration start = world.now();
  int redirected = 0;
  for (int n = 0; n < kNames; ++n) {
    const std::string name = fmt::format("p{}", n);
    wire::Open request{.role = Role::publisher, .name = name, .instance = 1, .log = kNoLog, .claim = wire::kUnclaimed};
    RawConnection& first = secure.connect("acme");
    request.channel = first.new_channel();
    first.send(request);
    secure.until([&] { return first.received<wire::Opened>().size() + first.received<wire::Redirect>().size() > 0; },
                 name);
    for (const wire::Redirect& to : first.received<wire::Redirect>()) {
      request.log = to.log;
      secure.open("acme", secure.connect("acme", to.address.substr(0, to.address.find(':'))), request);
      ++redirected;
    }
  }
  ASSERT_GT(redirected, kNames / 2);
  EXPECT_LT(world.now() - start, 3s) << "Twenty names may be looked up at once.";
}

TEST(PublishersThatWaitForAReservation, PayForOneLookupEach) {
  constexpr std::size_t kNames = 18;
  SecureCluster secure;  // Its only stream is at a1, so nobody is redirected.
  World& world = secure.world();
  secure.add_tenant("acme", fmt::format(R"(,"publishers":{},"lookups_per_second":1)", kNames));
  world.run_for(30s);
  std::vector<RawConnection*> connections;
  for (std::size_t n = 0; n < kNames; ++n) connections.push_back(&secure.connect("acme"));
  world.run_for(1s);
  for (std::size_t n = 0; n < kNames; ++n)
    connections[n]->send(wire::Open{.channel = connections[n]->new_channel(),
                                    .role = Role::publisher,
                                    .name = fmt::format("p{}", n),
                                    .instance = 1,
                                    .log = kNoLog,
                                    .claim = wire::kUnclaimed});
  world.run_for(5s);
  const auto is_open = [](const RawConnection* connection) { return !connection->received<wire::Opened>().empty(); };
  EXPECT_EQ(std::ranges::count_if(connections, is_open), kNames);
}

/// The parameters are the kind of name, and its quota.
struct AQuotaOfNames : TenantTerms, testing::WithParamInterface<std::tuple<Role, int>> {};
INSTANTIATE_TEST_SUITE_P(, AQuotaOfNames,
                         testing::Combine(testing::Values(Role::subscriber, Role::publisher), testing::Values(1, 4)));

TEST_P(AQuotaOfNames, IsTakenOnlyOnceByBrokersThatAllWantIt) {
  const auto [role, most] = GetParam();
  const char* const quota = role == Role::publisher ? "publishers" : "sessions";
  secure.add_tenant("acme", fmt::format(R"(,"{}":{})", quota, most));
  struct Asker {
    std::string name;
    RawConnection* connection;
    wire::Channel channel = 0;
  };
  std::vector<Asker> askers;
  const auto send_open = [&, role = role](Asker& asker, LogId log, wire::Claim claim) {
    asker.channel = asker.connection->new_channel();
    asker.connection->send(wire::Open{
        .channel = asker.channel, .role = role, .name = asker.name, .instance = 1, .log = log, .claim = claim});
  };
  for (const char* broker : {"a1", "a2", "a3"})
    for (int n = 0; n < most; ++n) askers.push_back({fmt::format("{}-{}", broker, n), &secure.connect("acme", broker)});
  world.run_for(1s);
  for (Asker& asker : askers) send_open(asker, kNoLog, wire::kUnclaimed);
  for (int step = 0; step < 1000; ++step) {
    world.run_for(10ms);
    for (Asker& asker : askers) {
      const auto redirects = asker.connection->received<wire::Redirect>();
      if (redirects.empty() || redirects.back().channel != asker.channel) continue;
      const wire::Redirect& redirect = redirects.back();
      if (!redirect.address.empty())
        asker.connection = &secure.connect("acme", redirect.address.substr(0, redirect.address.find(':')));
      send_open(asker, redirect.log, redirect.claim == wire::kNoClaim ? wire::kUnclaimed : redirect.claim);
    }
  }
  EXPECT_EQ(listed_terms().at("used").at(quota), most);
}

TEST_F(TenantTerms, ADeletedTenantsPublishersDoNotCountAgainstItsSuccessor) {
  secure.add_tenant("acme");
  open("acme", Role::publisher, "feed");
  for (const char* action : {"revoke", "delete"})
    ASSERT_EQ(ask("a1", {{"op", "tenant"}, {"action", action}, {"name", "acme"}}), boost::json::object());
  secure.add_tenant("acme", R"(,"publishers":1)");
  world.run_for(30s);
  EXPECT_EQ(listed_terms().at("used").at("publishers"), 0);
  open("acme", Role::publisher, "news");
  world.run_for(5s);
  EXPECT_EQ(listed_terms().at("used").at("publishers"), 1);
}

/// The tenant acme has had the session desk, and is deleted without it, as if that was lost or a restore brought it
/// back.
struct ATenantsSuccessor : TenantTerms {
  ATenantsSuccessor() {
    secure.add_tenant("acme");
    RawChannel desk = open("acme", Role::subscriber, "desk");
    desk.subscribe("secret = 'merger'");
    secure.until([&] { return desk.is_answered(); }, "the filter");
    group = desk.connection->received<wire::Opened>().back().log;
  }
  void give_the_name_out_again() {
    for (const char* action : {"revoke", "delete"})
      ASSERT_EQ(ask("a1", {{"op", "tenant"}, {"action", action}, {"name", "acme"}}), boost::json::object());
    secure.add_tenant("acme");
  }
  std::string shown_by_all() {
    std::string shown;
    for (const char* broker : {"a1", "a2", "a3"}) {
      shown += boost::json::serialize(ask(broker, {{"op", "sessions"}, {"tenant", "acme"}}));
      shown += boost::json::serialize(ask(broker, {{"op", "session"}, {"session", "acme/desk"}}));
    }
    return shown;
  }
  void expect_a_new_session_that_lasts() {
    RawChannel desk = open("acme", Role::subscriber, "desk");
    desk.subscribe("n = 1");
    world.run_for(10s);
    EXPECT_TRUE(desk.is_answered());
    EXPECT_THAT(desk.connection->received<wire::Ended>(), testing::IsEmpty());
    EXPECT_THAT(shown_by_all(),
                testing::AllOf(testing::HasSubstr("n = 1"), testing::Not(testing::HasSubstr("merger"))));
  }

  LogId group = kNoLog;
};

TEST_F(ATenantsSuccessor, NeitherSeesNorInheritsASessionThatIsStillStored) {
  ASSERT_THAT(shown_by_all(), testing::AllOf(testing::HasSubstr("desk"), testing::HasSubstr("merger")));
  give_the_name_out_again();
  for (int round = 0; round < 20; ++round) {
    ASSERT_THAT(shown_by_all(), testing::Not(testing::AnyOf(testing::HasSubstr("desk"), testing::HasSubstr("merger"))));
    world.run_for(200ms);
  }
  expect_a_new_session_that_lasts();
}

TEST_F(ATenantsSuccessor, IsNotToldOfASessionThatWasLost) {
  const std::string log = fmt::format("sessions-a1-{}", raw(group) - 3);
  std::vector<Machine*> holders;
  const ClusterReport report = cluster.report();
  for (const ClusterReport::Copy& copy : report.logs.at(log))
    if (copy.role != "spare") holders.push_back(&cluster.machine(copy.broker));
  for (Machine* holder : holders) holder->crash();
  for (Machine* holder : holders) holder->drive().damage(Damage::emptied);
  for (Machine* holder : holders) holder->start();
  world.run_for(10s);
  for (const auto& [name, copies] : cluster.report().logs) {
    if (std::ranges::any_of(copies, &ClusterReport::Copy::in_sync)) continue;
    for (const ClusterReport::Copy& copy : copies)
      if (copy.role == "primary") ask(copy.broker, {{"op", "recover"}, {"log", name}, {"empty", true}});
  }
  world.run_for(10s);
  give_the_name_out_again();
  expect_a_new_session_that_lasts();
}

/// The only stream has room for one name.
struct APublishersName : testing::Test {
  APublishersName() {
    for (const char* tenant : {"acme", "rival"}) secure.add_tenant(tenant);
  }
  RawChannel open(const std::string& tenant, std::string_view name = "feed") {
    return secure.open(tenant, secure.connect(tenant), Role::publisher, name);
  }
  void delete_acme() {
    for (const char* action : {"revoke", "delete"}) {
      const std::string order = fmt::format(R"({{"op":"tenant","action":"{}","name":"acme"}})", action);
      ASSERT_EQ(secure.cluster().ask(secure.cluster().machine("a1"), order), "{}");
    }
  }

  SecureCluster secure{Settings().with(setting::max_publishers, 1)};
};

TEST_F(APublishersName, GivesItsStreamsRoomBackAfterItsTenantIsDeleted) {
  open("acme");
  delete_acme();
  secure.world().run_for(30s);
  EXPECT_NO_THROW(open("rival"));
}

TEST_F(APublishersName, StaysIfItIsPublicSinceAnotherTenantMayGoOnWithItsIds) {
  for (const char* tenant : {"acme", "rival"}) secure.set_terms(tenant, R"(,"rights":["publish","public-names"])");
  open("acme").publish({Event().set("n", 1)});
  secure.world().run_for(1s);
  delete_acme();
  secure.world().run_for(30s);
  const wire::Opened opened = open("rival").connection->received<wire::Opened>().back();
  EXPECT_GE(opened.id_base + opened.taken, 1);
}

TEST_F(APublishersName, StaysIfItIsOfADeletedTenantsSuccessor) {
  delete_acme();
  secure.add_tenant("acme");
  RawChannel feed = open("acme");
  feed.publish({Event().set("n", 1)});
  secure.world().run_for(1s);
  feed.connection->send(wire::Close{feed.number});
  secure.add_tenant("other");
  for (const char* action : {"revoke", "delete"})
    secure.cluster().ask(secure.cluster().machine("a1"),
                         fmt::format(R"({{"op":"tenant","action":"{}","name":"other"}})", action));
  secure.world().run_for(30s);
  EXPECT_THROW(open("rival"), std::exception);
}

TEST(ASessionBeyondTheMemoryLimit, StillCannotBeOpenedToUnsubscribe) {
  constexpr std::uint64_t kLimit = 1 << 30;
  SecureCluster secure(Settings().with(setting::memory_limit, kLimit));
  secure.add_tenant("acme");
  const auto open = [&] { return secure.open("acme", secure.connect("acme"), Role::subscriber, "desk"); };
  RawChannel desk = open();
  for (int n = 0; n < 100; ++n) desk.subscribe(fmt::format("n = {}", n));
  secure.world().run_for(2s);
  secure.cluster().machine("a1").memory_in_use = 2 * kLimit;
  secure.until([&] { return !desk.connection->received<wire::Ended>().empty(); }, "the tenant to be unloaded");
  EXPECTED_TO_FAIL(EXPECT_NO_THROW(open()), "waited in vain for .* to open");
}

TEST(AHolderWhoseConnectionIsThrottledByAnotherStream, KeepsItsNameFromAStandbyWhileItGivesSignsOfLife) {
  const auto is_sent_away = [](bool is_alive) {
    SecureCluster secure(Settings().with(setting::pending_bytes, 400'000), /*streams=*/6);
    secure.add_tenant("acme", R"(,"event_bytes_per_second":1000)");
    RawConnection& connection = secure.connect("acme");
    std::map<LogId, std::pair<RawChannel, std::string>> by_stream;
    for (int n = 0; by_stream.size() < 2 && n < 100; ++n) {
      const std::string name = fmt::format("p{}", n);
      const RawChannel channel = secure.open("acme", connection, Role::publisher, name, {}, "n");
      if (channel.connection == &connection)
        by_stream[connection.received<wire::Opened>().back().log] = {channel, name};
    }
    auto& [holder, name] = by_stream.begin()->second;
    RawChannel& loader = by_stream.rbegin()->second.first;
    for (int n = 1; n <= 8; ++n) loader.publish({Event().set("n", n).set("s", std::string(50'000, 'x'))});
    secure.world().run_for(100ms);
    RawConnection& standby = secure.connect("acme");
    wire::Open open{
        .role = Role::publisher, .name = name, .instance = 2, .claim = wire::kUnclaimed, .is_standby = true};
    for (int attempt = 0; attempt < 2 && standby.received<wire::StandingBy>().empty(); ++attempt) {
      open.channel = standby.new_channel();
      standby.send(open);
      secure.world().run_for(100ms);
      for (const wire::Redirect& redirect : standby.received<wire::Redirect>()) open.claim = redirect.claim;
    }
    for (int n = 0; n < 40; ++n) {
      if (is_alive) connection.send(wire::Publish{.channel = holder.number, .first = 1});
      secure.world().run_for(250ms);
    }
    return std::ranges::count(connection.received<wire::Redirect>(), holder.number, &wire::Redirect::channel) > 0;
  };
  ASSERT_TRUE(is_sent_away(false)) << "It answers no probe.";
  EXPECT_FALSE(is_sent_away(true));
}

TEST(AConnectionWithASession, IsReadWhileOthersFillItsTenantsQueueAndItsPublisherSendsTheRestAgain) {
  SecureCluster secure(Settings().with(setting::pending_bytes, 400'000));
  secure.add_tenant("acme", R"(,"event_bytes_per_second":1000)");
  RawChannel loader = secure.open("acme", secure.connect("acme"), Role::publisher, "loader");
  RawConnection& desk = secure.connect("acme");
  secure.open("acme", desk, Role::subscriber, "desk");
  RawChannel orders = secure.open("acme", desk, Role::publisher, "orders");
  for (int n = 0; n < 8; ++n) loader.publish({Event().set("s", std::string(50'000, 'x'))});
  secure.world().run_for(100ms);
  for (int n = 0; n < 3; ++n) orders.publish({Event().set("s", std::string(10'000, 'x'))});
  desk.send(wire::Close{.channel = orders.number, .graceful = true});
  desk.send(wire::Ping{1});
  secure.world().run_for(1s);
  EXPECT_THAT(desk.received<wire::Pong>(), testing::SizeIs(1));

  secure.set_terms("acme", R"(,"event_bytes_per_second":0)");
  secure.world().run_for(1s);
  EXPECT_THAT(desk.received<wire::Ended>(), testing::IsEmpty()) << "It must not close without the dropped events.";
  EXPECT_EQ(desk.received<wire::Redirect>().back().channel, orders.number);
}

/// A publisher shares its connection with a session, while another process fills their tenant's queue.
struct AThrottledHolder : testing::Test {
  void open(std::string_view sequence) {
    request.sequence = sequence;
    orders = secure.open("acme", desk, request);
    request.log = desk.received<wire::Opened>().back().log;
    request.claim = desk.received<wire::Opened>().back().claim;
  }
  void publish_orders() {
    for (int n = 1; n <= 3; ++n) orders.publish({Event().set("n", n).set("s", std::string(10'000, 'x'))});
  }
  void fill_the_queue() {
    RawChannel loader = secure.open("acme", secure.connect("acme"), Role::publisher, "loader");
    secure.open("acme", desk, Role::subscriber, "desk");
    for (int n = 0; n < 8; ++n) loader.publish({Event().set("s", std::string(50'000, 'x'))});
    secure.world().run_for(100ms);
    publish_orders();
    desk.send(wire::Ping{1});
    secure.world().run_for(1s);
  }
  void stand_by() {
    wire::Open open{
        .role = Role::publisher, .name = "orders", .instance = 2, .claim = wire::kUnclaimed, .is_standby = true};
    for (int attempt = 0; attempt < 2 && standby.received<wire::StandingBy>().empty(); ++attempt) {
      open.channel = standby.new_channel();
      standby.send(open);
      secure.world().run_for(100ms);
      for (const wire::Redirect& redirect : standby.received<wire::Redirect>()) open.claim = redirect.claim;
    }
    ASSERT_THAT(standby.received<wire::StandingBy>(), testing::Not(testing::IsEmpty()));
    earlier_redirects = standby.received<wire::Redirect>().size();
  }
  void lift_the_rate() {
    secure.set_terms("acme", R"(,"event_bytes_per_second":0)");
    secure.until(
        [&] { return std::ranges::count(desk.received<wire::Redirect>(), orders.number, &wire::Redirect::channel); },
        "the holder to be asked for its events again");
  }
  bool is_standby_released() { return standby.received<wire::Redirect>().size() > earlier_redirects; }
  /// The Redirect waits behind the session's deliveries for far longer than a name is kept for a holder that has left.
  void expect_to_keep_its_name_and_go_on() {
    for (int n = 0; n < 40; ++n) {
      desk.send(wire::Publish{.channel = 0});
      secure.world().run_for(250ms);
    }
    request.channel = desk.new_channel();
    request.resuming = true;
    desk.send(request);
    secure.until([&] { return desk.received<wire::Opened>().back().channel == request.channel; }, "the name");
    orders = {&desk, request.channel};
    publish_orders();
    secure.until([&] { return orders.is_answered(); }, "the events to be saved");
    EXPECT_FALSE(is_standby_released());
  }

  SecureCluster secure{Settings().with(setting::pending_bytes, 400'000)};
  RawConnection& desk = [this]() -> RawConnection& {
    secure.add_tenant("acme", R"(,"event_bytes_per_second":1000)");
    return secure.connect("acme");
  }();
  RawConnection& standby = secure.connect("acme");
  std::size_t earlier_redirects = 0;
  wire::Open request{.role = Role::publisher, .name = "orders", .instance = 1};
  RawChannel orders;
};

TEST_F(AThrottledHolder, KeepsItsNameIfItHasASequence) {
  open("n");
  stand_by();
  fill_the_queue();
  lift_the_rate();
  expect_to_keep_its_name_and_go_on();
}

TEST_F(AThrottledHolder, KeepsItsNameFromAStandbyThatStartsAfterItWasAskedToResend) {
  open({});
  fill_the_queue();
  lift_the_rate();
  stand_by();
  expect_to_keep_its_name_and_go_on();
}

TEST_F(AThrottledHolder, LosesItsNameIfItFreezesBeforeItResends) {
  open("n");
  stand_by();
  fill_the_queue();
  lift_the_rate();
  secure.world().run_for(2s);
  EXPECT_TRUE(is_standby_released());
}

TEST_F(AThrottledHolder, LeavesItsSessionsReadIfItHasASequence) {
  open("n");
  fill_the_queue();
  EXPECT_THAT(desk.received<wire::Pong>(), testing::SizeIs(1));
}

TEST_F(AThrottledHolder, LeavesItsSessionsReadIfItIsOneOfMany) {
  std::vector<RawChannel> others;
  for (int n = 0; n < 30; ++n) others.push_back(secure.open("acme", desk, Role::publisher, fmt::format("p{}", n)));
  open({});
  fill_the_queue();
  ASSERT_THAT(desk.received<wire::Pong>(), testing::SizeIs(1));
  for (RawChannel& other : others) other.publish({Event().set("s", std::string(1000, 'x'))});
  desk.send(wire::Ping{2});
  secure.world().run_for(1s);
  EXPECT_THAT(desk.received<wire::Pong>(), testing::SizeIs(2));
}

TEST(AClientThatSaysItIsFull, IsHeldToItsTimeLimitThoughItConfirmsEverything) {
  const auto expires = [](bool is_full) {
    SecureCluster secure(Settings().with(setting::session_limit, 5s));
    secure.add_tenant("acme");
    RawChannel desk = secure.open("acme", secure.connect("acme"), Role::subscriber, "desk");
    RawChannel feed = secure.open("acme", secure.connect("acme"), Role::publisher, "feed");
    desk.subscribe("n > 0");
    secure.until([&] { return desk.is_answered(); }, "the filter");
    for (int n = 1; n <= 200; ++n) {
      for (const bool says : {false, is_full}) desk.connection->send(wire::Confirm{.is_full = says});
      feed.publish({Event().set("n", n)});
      secure.world().run_for(100ms);
    }
    return std::ranges::count(desk.connection->received<wire::Ended>(), Code::session_expired, &wire::Ended::code) > 0;
  };
  ASSERT_FALSE(expires(false));
  EXPECT_TRUE(expires(true));
}

TEST(AClaim, DoesNotDependOnWhatOtherTenantsDo) {
  const auto claim_after = [](int names_of_rival) {
    SecureCluster secure;
    for (const char* tenant : {"acme", "rival"}) secure.add_tenant(tenant);
    RawConnection &acme = secure.connect("acme"), &rival = secure.connect("rival");
    for (int n = 0; n < names_of_rival; ++n) secure.open("rival", rival, Role::subscriber, std::to_string(n));
    return secure.open("acme", acme, Role::subscriber, "desk").connection->received<wire::Opened>().back().claim;
  };
  const wire::Claim alone = claim_after(0), beside_a_rival = claim_after(3);
  ASSERT_EQ(claim_after(0), alone);
  EXPECT_EQ(beside_a_rival, alone);
}

}  // namespace
}  // namespace weir::sim
