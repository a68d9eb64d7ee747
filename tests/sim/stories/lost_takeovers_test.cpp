// The cluster is split in two. One side writes to etcd, etcd loses those writes, and then the other side writes.
// Nothing that either side acknowledged may be lost.

#include "core/tenant/credential.h"
#include "tests/sim/stories/secure_cluster.h"
#include "tests/sim/stories/story.h"

namespace weir::sim {
namespace {

using testing::HasSubstr;

/// The first side has the stream's backup, a2, and a3. The second has its primary, a1, and a4.
class LostTakeover : public Story {
 protected:
  Etcd& etcd() { return cluster->etcd(); }

  void plan_one_site(std::uint32_t brokers) {
    plan.brokers_in_site = {brokers};
    plan.shape = {.sites = 1, .streams = 1, .lanes = 1, .groups_per_broker = 1};
  }

  void begin_in_one_site(std::uint32_t brokers) {
    plan_one_site(brokers);
    begin();
  }

  /// Each side gets a publisher. Only the first can reach etcd, which is backed up at this moment.
  void split(const std::vector<std::string>& first_brokers) {
    sub = &subscriber("desk", "a4");
    acknowledged(sub->subscribe(1, everything()));
    first_pub = &publisher("first", "a3");
    second_pub = &publisher("second", "a4");
    pass(2s);

    first_side = {&first_pub->app().host()};
    for (const std::string& name : first_brokers) first_side.push_back(&broker(name).host());
    second_side = cluster->hosts_other_than(etcd().host());
    std::erase_if(second_side, [&](Host* host) { return std::ranges::count(first_side, host) > 0; });
    cluster->cut(first_side, second_side);
    cluster->cut(second_side, {&etcd().host()});
    etcd().back_up();
  }

  /// Each side publishes while it has etcd. When the story ends, the checkers look for both events.
  void restore_between_their_turns() {
    const auto placed = etcd().keys().at("streams/0").revision;
    first_event = &first_pub->publish({"red"});
    pass(15s);
    EXPECT_GT(etcd().keys().at("streams/0").revision, placed) << "the first side has not tried to take over";

    cluster->cut(first_side, {&etcd().host()});
    etcd().restore();
    cluster->heal(second_side, {&etcd().host()});
    second_event = &second_pub->publish({"blue"});
    pass(15s);
    EXPECT_TRUE(first_event->answered == kNotYet || second_event->answered == kNotYet) << "both sides acknowledged";
    expect_no_epoch_to_have_two_primaries();
  }

  void expect_no_epoch_to_have_two_primaries() {
    ClusterReport report = cluster->report();
    std::set<std::uint64_t> epochs;
    for (const ClusterReport::Copy& copy : report.logs[kStream]) {
      if (copy.role != "primary") continue;
      EXPECT_TRUE(epochs.insert(copy.epoch).second) << "epoch " << copy.epoch << " has two primaries";
    }
  }

  void heal() {
    release_all();
    until_received(*sub, acknowledged(*first_event));
    until_received(*sub, acknowledged(*second_event));
    until_replicated();
  }

  Subscriber* sub = nullptr;
  Publisher *first_pub = nullptr, *second_pub = nullptr;
  const Publication *first_event = nullptr, *second_event = nullptr;
  std::vector<Host*> first_side, second_side;
};

TEST_F(LostTakeover, ThatOnlyItsTwoHoldersKnewOfWasNeverActedOn) {
  begin_in_one_site(9);
  split({"a2", "a3"});
  restore_between_their_turns();
  EXPECT_EQ(first_event->answered, kNotYet);
  heal();
}

TEST_F(LostTakeover, WasNotActedOnEitherIfItsHoldersLearnedOfItByReading) {
  begin_in_one_site(9);
  split({"a2", "a3"});
  // Every swap of a2's times out, so it can learn of the one that lands only from a read, a watch or a3.
  etcd().hold_swaps(backup().host());
  until([&] { return etcd().held_swaps() > 0; });
  world.after(2s, [&] {
    etcd().let_swaps_through();
    etcd().hold_swaps(backup().host());
  });
  restore_between_their_turns();
  EXPECT_EQ(first_event->answered, kNotYet);
  etcd().stop_holding_swaps();
  heal();
}

TEST_F(LostTakeover, ByHalfOfTheBrokersIsNotRepeatedByTheOtherHalf) {
  plan.brokers_on_host = {{2}};  // Only with two hosts can half of the witnesses confirm.
  plan_one_site(4);
  cluster.emplace(world, plan);
  until_replicated();
  split({"a2", "a3"});
  restore_between_their_turns();
  EXPECT_NE(first_event->answered, kNotYet);
  EXPECT_THAT(cluster->ask(primary(), R"({"op":"report"})"), HasSubstr("weir rebuild-etcd --without a3 --without a2"));
  heal();
}

TEST_F(LostTakeover, ByTwoOfFourHostsWasNeverActedOn) {
  begin_in_one_site(4);
  split({"a2", "a3"});
  restore_between_their_turns();
  EXPECT_EQ(first_event->answered, kNotYet);
  heal();
}

TEST_F(LostTakeover, ByMostBrokersIsNotRepeatedByAFewWhoHoldEveryStream) {
  begin();
  split({"a2", "a3", "b2", "b3", "b4", "b5"});
  restore_between_their_turns();
  heal();
}

TEST_F(LostTakeover, InALargeClusterIsNotRepeatedByEveryThirdBroker) {
  begin_in_one_site(30);
  std::vector<std::string> first_brokers;
  for (int number = 1; number <= 30; ++number)
    if (number % 3 != 1) first_brokers.push_back(fmt::format("a{}", number));
  split(first_brokers);
  restore_between_their_turns();
  heal();
}

TEST(LostRevocation, WasNeverReportedAsDone) {
  SecureCluster secure;
  Cluster& cluster = secure.cluster();
  secure.add_tenant("acme");
  secure.world().run_for(2s);
  Machine& alone = cluster.machine("a1");
  cluster.cut({&alone.host()}, {&cluster.machine("a2").host(), &cluster.machine("a3").host()});
  cluster.cut({&cluster.etcd().host()}, {&cluster.machine("a2").host(), &cluster.machine("a3").host()});
  cluster.etcd().back_up();
  const bool was_done = cluster.ask(alone, R"({"op":"tenant","action":"revoke","name":"acme"})") == "{}";

  cluster.cut({&alone.host()}, {&cluster.etcd().host()});
  cluster.etcd().restore();
  cluster.heal({&cluster.etcd().host()}, {&cluster.machine("a2").host(), &cluster.machine("a3").host()});
  secure.world().run_for(5s);
  Machine& other = cluster.machine("a2");
  ASSERT_THAT(cluster.ask(other, R"({"op":"tenant","action":"refresh","name":"acme"})"),
              testing::StartsWith(R"({"revision":)"));
  const std::string tenants = cluster.ask(other, R"({"op":"tenant","action":"list"})");
  const bool is_revoked = tenants.find(R"("credentials":[])") != tenants.npos;
  EXPECT_EQ(was_done, is_revoked);
}

/// Three sites of ten brokers, with round trips of 2, 16 and 18 ms, and etcd in the first. The times are simulated.
class FailoverTime : public Story, public testing::WithParamInterface<std::tuple<char, bool>> {};

TEST_P(FailoverTime, IsWellUnderAQuarterOfASecond) {
  const auto [site, kills_stream] = GetParam();
  plan.brokers_in_site = {10, 10, 10};
  plan.shape = {.sites = 3, .streams = 3, .lanes = 3, .groups_per_broker = 1};
  plan.network.between_sites = plan.network.in_site;
  plan.network.handshakes = 1;
  cluster.emplace(world, plan);
  for (Machine* machine : cluster->machines())
    machine->host().distance = std::array{0ms, 1ms, 9ms}[machine->host().site];
  until_replicated();
  Publisher& pub = publisher("feed", fmt::format("{}5", site));
  std::vector<Subscriber*> subs;
  for (const std::string near : {"a7", "b7", "c7"}) {
    subs.push_back(&subscriber("desk-" + near, near));
    acknowledged(subs.back()->subscribe(1, everything()));
  }
  pass(30s);  // Links that are not in use close meanwhile.

  const std::string stream = fmt::format("stream-{}", site - 'a');
  kill_for_good(kills_stream ? holder(stream, "primary") : broker(subs[site - 'a']->broker()));
  const Duration killed_at = world.now();
  const Publication& event = pub.publish({"red"});
  for (Subscriber* sub : subs) until_received(*sub, event);
  const Duration took = world.now() - killed_at;
  RecordProperty("simulated_ms", took / 1ms);
  EXPECT_LT(took, 200ms);
}

INSTANTIATE_TEST_SUITE_P(OfAStreamOrAnEdge, FailoverTime,
                         testing::Combine(testing::Values('a', 'b', 'c'), testing::Bool()));

/// Every broker of so small a cluster is a witness, so the crash always takes one of them.
class FailoverTimeInAFewBrokers : public Story, public testing::WithParamInterface<std::uint32_t> {};

TEST_P(FailoverTimeInAFewBrokers, IsWellUnderAQuarterOfASecond) {
  plan.brokers_in_site = {GetParam()};
  plan.shape = {.sites = 1, .streams = 1, .lanes = 1, .groups_per_broker = 1};
  cluster.emplace(world, plan);
  until_replicated();
  Publisher& pub = publisher("feed", "a2");
  pass(10s);

  Machine& victim = holder(kStream, "primary");
  victim.crash();
  if (GetParam() == 2)
    victim.start();  // A log needs two copies, and there is no third broker.
  else
    victim.gone = true;
  const Duration killed_at = world.now();
  acknowledged(pub.publish({"red"}));
  const Duration took = world.now() - killed_at;
  RecordProperty("simulated_ms", took / 1ms);
  EXPECT_LT(took, 200ms);
}

INSTANTIATE_TEST_SUITE_P(TwoToFour, FailoverTimeInAFewBrokers, testing::Values(2, 3, 4));

}  // namespace
}  // namespace weir::sim
