// Copies are kept in two of three sites. Sites b and c are near each other, and a is far from both.

#include "core/cluster/settings.h"
#include "core/edge/warm_index/settings.h"
#include "core/flow/settings.h"
#include "tests/sim/nodes/status.h"
#include "tests/sim/stories/story.h"

namespace weir::sim {
namespace {

class TwoSites : public Story {
 protected:
  TwoSites() {
    plan.brokers_in_site = {3, 3, 3};
    plan.shape = {.sites = 3, .streams = 3, .lanes = 3, .groups_per_broker = 1};
    plan.settings[setting::copies] = "two-sites";
    plan.network.between_sites = 1ms;
  }

  void begin() {
    cluster.emplace(world, plan);
    for (Machine* machine : site('a')) machine->host().distance = 7ms;
    until_replicated();
    pass(10s);
  }
  std::vector<Machine*> site(char letter) {
    std::vector<Machine*> machines = cluster->machines();
    std::erase_if(machines, [letter](const Machine* machine) { return machine->name()[0] != letter; });
    return machines;
  }
  /// The sites of each log's primary and backup, such as "bc".
  std::map<std::string, std::string> sites_of_logs() {
    until_replicated();
    const ClusterReport report = cluster->report();
    std::map<std::string, std::string> sites;
    for (const auto& [log, copies] : report.logs)
      sites[log] = {report.find(log, "primary")->broker[0], report.find(log, "backup")->broker[0]};
    return sites;
  }
  std::size_t logs_in_one_site() {
    return std::ranges::count_if(sites_of_logs(), [](const auto& log) { return log.second[0] == log.second[1]; });
  }
  void restart_with(std::string_view copies) {
    for (Machine* machine : cluster->machines()) {
      machine->settings()[setting::copies] = copies;
      machine->stop();
      until([&] { return !machine->up(); }, "the broker to stop");
      machine->start();
      until_replicated();
    }
    pass(15s);
  }
};

TEST_F(TwoSites, StreamsMoveToTheNearPairAndSessionsStayWithTheirClients) {
  begin();
  for (const auto& [log, sites] : sites_of_logs()) {
    if (log.starts_with("stream"))
      EXPECT_THAT(sites, testing::AnyOf("bc", "cb")) << log;
    else
      EXPECT_EQ(sites[0], log[std::string_view("sessions-").size()]) << log;
  }
  EXPECT_EQ(logs_in_one_site(), 0u);
}

TEST_F(TwoSites, StreamsFollowALastingChangeOfDistanceButNotABriefOne) {
  begin();
  const auto before = sites_of_logs();
  const auto move_c_to = [this](Duration distance) {
    for (Machine* machine : site('c')) machine->host().distance = distance;
  };
  move_c_to(7ms);
  for (Machine* machine : site('b')) machine->host().distance = 14ms;
  pass(10s);
  EXPECT_EQ(sites_of_logs(), before);
  pass(90s);
  EXPECT_THAT(sites_of_logs().at("stream-1"), testing::AnyOf("ac", "ca"));
}

class LostSite : public TwoSites, public testing::WithParamInterface<char> {};
INSTANTIATE_TEST_SUITE_P(, LostSite, testing::Values('a', 'b', 'c'));

TEST_P(LostSite, CostsNothingThatWasAcknowledgedAndTakesItsShareAgainWithEmptyDisks) {
  begin();
  const auto before = sites_of_logs();
  const std::string local{GetParam(), '1'};
  Publisher& pub = publisher("feed", local);
  Subscriber &running = subscriber("running", local), &absent = subscriber("absent", local);
  for (Subscriber* sub : {&running, &absent}) acknowledged(sub->subscribe(1, topic_is("red")));
  absent.app().kill();
  const Publication& earlier = acknowledged(pub.publish({"red"}));

  for (Machine* machine : site(GetParam())) {
    machine->crash(Crash::power_cut);
    machine->drive().damage(Damage::emptied);
  }
  const Duration lost_at = world.now();
  until_received(running, acknowledged(pub.publish({"red"})));
  acknowledged(running.modify(1, topic_is("blue")));
  const std::string elsewhere = GetParam() == 'a' ? "b1" : "a1";
  acknowledged(subscriber("new", elsewhere).subscribe(1, topic_is("red")));
  until_received(app_near(elsewhere).subscriber(absent.life()), earlier);
  EXPECT_LT(world.now() - lost_at, 3s);

  for (Machine* machine : site(GetParam())) machine->start();
  pass(30s);
  EXPECT_EQ(sites_of_logs(), before);
}

/// It keeps its clients and can reach etcd, which is more than a site without etcd's majority can.
TEST_P(LostSite, AcknowledgesNothingWhileItIsCutOff) {
  begin();
  const std::string local{GetParam(), '1'};
  Publisher& pub = publisher("feed", local);
  Subscriber& sub = subscriber("desk", local);
  acknowledged(sub.subscribe(1, topic_is("red")));
  std::vector<Host*> inside, outside;
  for (Host& host : cluster->network().hosts())
    if (&host != &cluster->etcd().host())
      (host.site == std::uint32_t(GetParam() - 'a') ? inside : outside).push_back(&host);
  cluster->cut(inside, outside);
  const Publication& event = pub.publish({"red"});
  const Change& change = sub.subscribe(2, topic_is("blue"));
  pass(15s);
  EXPECT_EQ(event.answered, kNotYet);
  EXPECT_EQ(change.answered, kNotYet);
  release_all();
  until_received(sub, acknowledged(event));
  acknowledged(change);
}

/// Their hosts accept connections, as those of busy brokers do, for which a client would wait.
TEST_F(TwoSites, AClientSearchesBeyondASiteWhoseBrokersAreAllFrozen) {
  begin();
  Publisher& pub = publisher("feed", "c1");
  Subscriber& sub = subscriber("desk", "a1");
  acknowledged(sub.subscribe(1, topic_is("red")));
  sub.app().host().distance += 100us;  // Only a round trip shows the client that a host has accepted.
  until_received(sub, acknowledged(pub.publish({"red"})));

  for (Machine* machine : site('a')) machine->process().pause();
  const Duration frozen_at = world.now();
  until_received(sub, acknowledged(pub.publish({"red"})));
  EXPECT_LT(world.now() - frozen_at, 3s);
  for (Machine* machine : site('a')) machine->process().resume();
}

struct Takeover {
  bool is_of_a_site;
  std::uint64_t brief_flood_events;
  bool floods;
};
class TakingOverFromAfar : public TwoSites, public testing::WithParamInterface<Takeover> {};
INSTANTIATE_TEST_SUITE_P(, TakingOverFromAfar,
                         testing::Values(Takeover{false, 100, true}, Takeover{true, 100, false},
                                         Takeover{true, 10'000, true}));

TEST_P(TakingOverFromAfar, AsksForEveryEventUnlessAWholeSiteIsLostAndThatWouldAddMany) {
  plan.settings[setting::warm_backup_bytes] = 100 << 10;
  plan.settings[setting::brief_flood_events] = GetParam().brief_flood_events;
  begin();
  Publisher& pub = publisher("feed", "c1");
  Subscriber& sub = subscriber("desk", "a1");
  for (int id = 1000; id < 3000; ++id) sub.subscribe(id, topic_is(std::to_string(id)));
  acknowledged(sub.subscribe(1, topic_is("red")));
  keep_busy(pub, sub);
  const auto publish_unwanted_for = [&](Duration time) {
    for (Duration passed{}; passed < time; passed += 10ms, pass(10ms))
      for (int event = 0; event < 10; ++event) pub.publish({"blue"});
  };
  publish_unwanted_for(3s);

  for (Machine* machine : site('a'))
    if (GetParam().is_of_a_site || machine->name() == "a1") kill_for_good(*machine);
  const auto unwanted = [this] {
    auto totals = cluster->report().totals;
    return totals["events_pulled"] - totals["events_wanted"];
  };
  const std::uint64_t before = unwanted();
  publish_unwanted_for(3s);
  until_received(sub, pub.publish({"red"}));
  EXPECT_EQ(cluster->report().totals["backup_was_warm"], 1);
  EXPECT_EQ(unwanted() - before > 20, GetParam().floods) << unwanted() - before;
}

TEST_F(TwoSites, ABrokerThatIsGivenAnotherValueTakesPartInARebuildOfEtcd) {
  begin();
  broker("a1").crash();
  cluster->etcd().lose_data();
  pass(5s);
  cluster->set_copies("one-site");
  broker("a1").start();
  until_replicated();
  EXPECT_THAT(status_of(*cluster, 1s).warnings, testing::Contains(testing::HasSubstr("was given only to a1")));
}

TEST_F(TwoSites, ARunningClusterSwitchesEitherWayByRestarts) {
  plan.settings[setting::copies] = "one-site";
  begin();
  keep_busy(publisher("feed", "a1"), subscriber("desk", "b1"));
  const std::size_t logs = sites_of_logs().size();
  EXPECT_EQ(logs_in_one_site(), logs);
  restart_with("two-sites");
  EXPECT_EQ(logs_in_one_site(), 0u);
  EXPECT_TRUE(status_of(*cluster, 1s).has_copies_in_two_sites);
  restart_with("one-site");
  EXPECT_EQ(logs_in_one_site(), logs);
}

}  // namespace
}  // namespace weir::sim
