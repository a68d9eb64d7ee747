// Brokers that share a host. Each story fails if a log has both copies on one host when it need not.

#include "core/cluster/settings.h"
#include "core/log/settings.h"
#include "tests/sim/nodes/status.h"
#include "tests/sim/stories/story.h"
#include "tests/support/known_issue.h"

namespace weir::sim {
namespace {

using testing::HasSubstr;

class SharedHosts : public Story {
 protected:
  /// One site, with two brokers on each host: a1 and a2, a3 and a4, and so on.
  void begin_with(std::uint32_t hosts) {
    plan.brokers_in_site = {2 * hosts};
    plan.brokers_on_host = {{2}};
    plan.shape = {.sites = 1, .streams = 2, .lanes = 1, .groups_per_broker = 2};
    cluster.emplace(world, plan);
    until_replicated();
    keep_busy(publisher("feed", "a1"), subscriber("desk", "a1"));
  }

  /// The hosts have a1 and a2, a3, and a4.
  void begin_with_third_host_drained() {
    plan.brokers_in_site = {4};
    plan.brokers_on_host = {{2, 1, 1}};
    plan.shape = {.sites = 1, .streams = 2, .lanes = 1, .groups_per_broker = 2};
    cluster.emplace(world, plan);
    until_replicated();
    set_state("a4", "draining");
    until([&] { return cluster->report().why_not_drained("a4").empty(); }, "the drain to finish");
    pass(5s);
    until_replicated();
  }

  void begin_with_four_apart() {
    plan.brokers_in_site = {4};
    plan.shape = {.sites = 1, .streams = 1, .lanes = 1, .groups_per_broker = 1};
    cluster.emplace(world, plan);
    until_replicated();
  }

  /// Checks every few milliseconds, so that it sees the steps of a move too.
  void expect_apart_for(Duration time) {
    for (const Duration end = world.now() + time; world.now() < end; pass(10ms))
      ASSERT_EQ(cluster->report().why_not_apart(), "");
  }

  std::vector<Machine*> host_of(std::string_view name) { return cluster->on_host_of(broker(name)); }
  void set_state(std::string_view name, std::string_view state) {
    command(broker("a1"), fmt::format(R"({{"op":"drain","broker":"{}","state":"{}"}})", name, state));
  }
  std::string reports() {
    std::string all;
    for (Machine* machine : cluster->machines()) all += cluster->ask(*machine, R"({"op":"report"})");
    return all;
  }
};

TEST_F(SharedHosts, CopiesStayApartWhileABrokerDiesAndReturns) {
  begin_with(2);
  expect_apart_for(1s);
  for (const char* name : {"a1", "a4"}) {
    broker(name).crash();
    expect_apart_for(5s);
    broker(name).start();
    expect_apart_for(8s);
    until_replicated();
    EXPECT_EQ(holder(fmt::format("sessions-{}-0", name), "primary").name(), name);
  }
}

TEST_F(SharedHosts, TwoHostsGetAWarningUntilThereIsAThird) {
  begin_with(2);
  EXPECT_THAT(reports(), HasSubstr("only two hosts"));
  cluster->join(0);
  pass(5s);
  EXPECT_THAT(reports(), testing::Not(HasSubstr("only two hosts")));
}

/// This shows a known issue, so its check is expected to fail. The other host could be working with another etcd.
TEST_F(SharedHosts, OneOfTwoStillWaitsForTheOtherAfterABreakInItsContactWithEtcd) {
  begin_with(2);
  const std::vector<Machine*> lost = host_of("a3");
  cluster->etcd().set_down(true);
  for (Machine* machine : lost) kill_for_good(*machine);
  pass(2s);
  cluster->etcd().set_down(false);
  pass(20s);
  EXPECTED_TO_FAIL(EXPECT_EQ(cluster->report().why_not_replicated(), ""), "a1 is not ready");
  for (Machine* machine : lost) {
    machine->gone = false;
    machine->start();
  }
  until_replicated();
}

/// This shows a known issue, so its check is expected to fail.
TEST_F(SharedHosts, ALogStillHasNoCopyOutsideItsSite) {
  begin();
  const auto site_of = [&](std::string_view role) { return holder(kStream, role).member().site; };
  EXPECTED_TO_FAIL(EXPECT_NE(site_of("primary"), site_of("backup")), "actual: 0 vs 0");
}

/// Found by the simulator. The witnesses all moved to the other two hosts, one of which then had most of them.
TEST_F(SharedHosts, AHostMayBeLostWhileTheThirdIsDrainedButRunning) {
  begin_with_third_host_drained();
  for (Machine* machine : host_of("a1")) kill_for_good(*machine);
  pass(5s);
  until_replicated();
  acknowledged(publisher("feed", "a3").publish({"red"}));
}

TEST_F(SharedHosts, ABrokerMayBeLostSoonAfterTheThirdHostIsDrainedAndStopped) {
  plan.settings[setting::failback_delay] = 2s;
  begin_with_third_host_drained();
  kill_for_good(broker("a4"));
  pass(500ms);
  kill_for_good(broker("a1"));
  pass(5s);
  until_replicated();
  acknowledged(publisher("feed", "a3").publish({"red"}));
}

/// Found by the simulator.
TEST_F(SharedHosts, ADrainedBrokerStandsInForADeadWitness) {
  plan.brokers_in_site = {4};
  plan.brokers_on_host = {{3, 1}};
  plan.shape = {.sites = 1, .streams = 1, .lanes = 1, .groups_per_broker = 1};
  cluster.emplace(world, plan);
  until_replicated();
  set_state("a3", "draining");
  pass(10s);
  kill_for_good(broker("a4"));
  pass(10s);
  Publisher& pub = publisher("feed", "a2");
  broker("a1").drive().hang_writes(true);
  const Publication& event = pub.publish({"red"});
  pass(15s);
  EXPECT_NE(event.answered, kNotYet);
  broker("a1").drive().hang_writes(false);
  acknowledged(event);
}

TEST_F(SharedHosts, ADrainedBrokerThatStandsInMayStillBeStoppedAndGivesWayAgain) {
  begin_with_four_apart();
  broker("a4").crash();
  pass(10s);
  set_state("a3", "draining");
  pass(10s);
  EXPECT_FALSE(status_of(*cluster, 1s).is_needed_as_witness("a3"));
  broker("a4").start();
  pass(5s);
  kill_for_good(broker("a3"));
  kill_for_good(broker("a1"));
  pass(5s);
  acknowledged(publisher("feed", "a2").publish({"red"}));
}

/// Found by the simulator. The third witness is a1 while two brokers are drained, and a2 should be once it is not.
TEST_F(SharedHosts, ABrokerThatHasJustLostPowerDisplacesNoRunningWitness) {
  begin_with_four_apart();
  for (const char* name : {"a1", "a2"}) set_state(name, "draining");
  pass(10s);
  set_state("a2", "active");
  broker("a2").crash(Crash::power_cut);
  broker("a2").gone = true;
  pass(1s);
  kill_for_good(broker("a4"));
  set_state("a1", "active");
  acknowledged(publisher("feed", "a3").publish({"red"}));
}

/// Found by the simulator. The witnesses are a1, a2 and a3, and a4 is about to take the place of a1.
TEST_F(SharedHosts, AHostThatHasJustLostPowerDisplacesNoWitnessWhoseDiskIsSlow) {
  plan.brokers_in_site = {4};
  plan.brokers_on_host = {{1, 1, 2}};
  plan.shape = {.sites = 1, .streams = 1, .lanes = 1, .groups_per_broker = 1};
  begin();
  broker("a1").drive().hang_writes(true);
  until([this] { return world.counts().contains("broker.disk_became_slow"); }, "the disk to be called slow");
  pass(plan.settings[setting::failback_delay] - plan.settings[setting::heartbeat_timeout] / 8);
  for (Machine* machine : host_of("a3")) {
    machine->crash(Crash::power_cut);
    machine->gone = true;
  }
  pass(2 * plan.settings[setting::heartbeat_timeout]);
  // After a break in contact with etcd, a broker needs more than half of every set of witnesses that etcd names.
  cluster->etcd().set_down(true);
  pass(5s);
  cluster->etcd().set_down(false);
  broker("a1").drive().hang_writes(false);
  acknowledged(publisher("feed", "a2").publish({"red"}));
}

TEST_F(SharedHosts, ASlowWitnessIsNotDisplacedByTheSecondBrokerOfAHost) {
  plan.brokers_in_site = {4};
  plan.brokers_on_host = {{1, 1, 2}};
  plan.shape = {.sites = 1, .streams = 1, .lanes = 1, .groups_per_broker = 1};
  begin();
  broker("a1").drive().hang_writes(true);
  until([this] { return world.counts().contains("broker.disk_became_slow"); }, "the disk to be called slow");
  pass(plan.settings[setting::failback_delay] + 5s);
  const std::vector<Machine*> lost = host_of("a3");
  cluster->etcd().set_down(true);
  for (Machine* machine : lost) kill_for_good(*machine);
  pass(5s);
  cluster->etcd().set_down(false);
  broker("a1").drive().hang_writes(false);
  pass(20s);
  EXPECT_EQ(cluster->report().why_not_replicated(), "");
  for (Machine* machine : lost) {
    machine->gone = false;
    machine->start();
  }
  until_replicated();
}

/// Found by the simulator. The wait that the drain began was taken to cover a2 as well, which left two witnesses.
TEST_F(SharedHosts, AWitnessThatRestartsDuringADrainGetsItsOwnTimeToReturn) {
  plan.brokers_in_site = {2, 2};
  plan.shape = {.sites = 2, .streams = 2, .lanes = 2, .groups_per_broker = 1};
  plan.settings[setting::failback_delay] = 3s;
  cluster.emplace(world, plan);
  until_replicated();
  set_state("b1", "draining");
  pass(2500ms);
  broker("a2").crash();
  pass(2s);
  cluster->etcd().set_down(true);
  broker("a2").start();
  pass(1s);
  kill_for_good(broker("a1"));
  cluster->etcd().set_down(false);
  pass(2s);
  until_replicated();
}

/// No more witnesses are lost at once when b2 stops than when a2 did, but b2 must get its own time too.
TEST_F(SharedHosts, WitnessesThatRestartInTurnDuringADrainEachGetTheirOwnTime) {
  plan.brokers_in_site = {2, 2};
  plan.shape = {.sites = 2, .streams = 2, .lanes = 2, .groups_per_broker = 1};
  plan.settings[setting::failback_delay] = 3s;
  cluster.emplace(world, plan);
  until_replicated();
  set_state("b1", "draining");
  pass(2s);
  broker("a2").crash();
  pass(500ms);
  broker("a2").start();
  pass(2s);
  broker("b2").crash();
  pass(2s);
  cluster->etcd().set_down(true);
  broker("b2").start();
  pass(1s);
  kill_for_good(broker("a1"));
  cluster->etcd().set_down(false);
  pass(2s);
  until_replicated();
}

TEST_F(SharedHosts, CopiesStayApartWhileABrokerDrainsAndComesBack) {
  begin_with(2);
  set_state("a1", "draining");
  expect_apart_for(8s);
  EXPECT_EQ(cluster->report().roles_of("a1"), 0u);
  set_state("a1", "active");
  expect_apart_for(8s);
  EXPECT_EQ(holder(kStream, "primary").name(), "a1");
}

TEST_F(SharedHosts, AFullHostIsLeftOnlyForAnother) {
  begin_with(3);
  cluster->history().disk_was_full = true;
  for (Machine* machine : host_of("a3")) machine->drive().set_full(true);
  expect_apart_for(10s);
  EXPECT_EQ(cluster->report().roles_of("a3"), 0u);
  for (Machine* machine : host_of("a5")) machine->drive().set_full(true);
  expect_apart_for(10s);
  for (Machine* machine : cluster->machines()) machine->drive().set_full(false);
  expect_apart_for(10s);
}

/// Found by the simulator. A move wanted room for twice the log's size, which not even an empty broker had.
TEST_F(SharedHosts, PartTheCopiesOfALogThatTakesMoreThanHalfOfABrokersRoom) {
  plan.settings[setting::retention_bytes] = 200 << 10;
  plan.settings[setting::segment_bytes] = 4 << 10;
  begin_with(2);
  busy = false;
  cluster->history().disk_was_full = true;
  const std::vector<Machine*> absent = host_of("a3");
  for (Machine* machine : absent) machine->crash();
  Subscriber& sub = subscriber("hoarder", "a1");
  const Change* last = nullptr;
  for (SubscriptionId id = 1; id <= 500; ++id)
    last = &sub.subscribe(id, topic_is(std::string(200, 'x') + std::to_string(id)));
  acknowledged(*last);
  pass(10s);

  for (Machine* machine : absent) machine->start();
  until_replicated();
  until([&] { return cluster->report().why_not_apart().empty(); }, "the copies to be parted");
  expect_apart_for(10s);
}

/// Found by the simulator. A log of a few bytes waited for room on the only other host.
TEST_F(SharedHosts, PartTheCopiesOfSmallLogsThoughTheOtherHostIsFull) {
  begin_with(2);
  busy = false;
  cluster->history().disk_was_full = true;
  const std::vector<Machine*> absent = host_of("a3");
  for (Machine* machine : absent) machine->crash();
  pass(10s);
  for (Machine* machine : absent) {
    machine->drive().set_free(plan.settings[setting::disk_reserve_bytes] * 9 / 10);
    machine->start();
  }
  pass(20s);
  expect_apart_for(1s);
  for (Machine* machine : absent) machine->drive().set_full(false);
}

TEST_F(SharedHosts, DisksThatHangAreLeftForAnotherHostWhileThereIsOne) {
  begin_with(3);
  const auto hang_disks_of = [this](std::string_view name, bool hung) {
    for (Machine* machine : host_of(name)) machine->drive().hang_writes(hung);
  };
  Publisher& late = publisher("late", "a1");
  hang_disks_of("a3", true);
  expect_apart_for(10s);
  acknowledged(late.publish({"red"}));
  EXPECT_EQ(cluster->report().why_not_replicated(), "");

  hang_disks_of("a5", true);
  acknowledged(late.publish({"red"}));

  for (const char* name : {"a3", "a5"}) hang_disks_of(name, false);
  until([&] { return cluster->report().why_not_apart().empty(); }, "the copies to part");
}

TEST_F(SharedHosts, CopiesPartThoughOnlyTheBackupCanReachTheOtherHost) {
  begin_with(2);
  for (Machine* machine : host_of("a3")) kill_for_good(*machine);
  pass(5s);
  until_replicated();
  cluster->cut({&broker("a1").host()}, {&broker("a3").host()});
  broker("a3").gone = false;
  broker("a3").start();
  pass(10s);
  expect_apart_for(30s);
}

TEST_F(SharedHosts, TwoOfFourAreLostInTurnWithTheirDisks) {
  begin_with(4);
  for (const char* name : {"a1", "a3"}) {
    for (Machine* machine : host_of(name)) {
      machine->crash(Crash::power_cut);
      machine->gone = true;
    }
    expect_apart_for(5s);
    until_replicated();
  }
}

TEST_F(SharedHosts, CopiesThatHadToShareOneAreReportedAndPartWhenTheyCan) {
  begin_with(2);
  const std::vector<Machine*> lost = host_of("a3");
  for (Machine* machine : lost) {
    machine->crash(Crash::power_cut);
    machine->gone = true;
  }
  pass(2s);
  until_replicated();
  EXPECT_THAT(reports(), HasSubstr("losing the host host-a1 would be unsafe, since it has both copies of stream-0"));
  for (Machine* machine : lost) {
    machine->gone = false;
    machine->start();
  }
  until([&] { return cluster->report().why_not_apart().empty(); }, "the copies to part");
  expect_apart_for(8s);
  EXPECT_THAT(reports(), testing::Not(HasSubstr("would be unsafe")));
}

TEST_F(SharedHosts, TheOnlyOtherHostMayBeDrainedWithAWarning) {
  begin_with(2);
  for (const char* name : {"a3", "a4"}) set_state(name, "draining");
  pass(10s);
  until_replicated();
  EXPECT_EQ(cluster->report().roles_of("a3") + cluster->report().roles_of("a4"), 0u);
  EXPECT_THAT(reports(),
              HasSubstr(R"("problems":[],"risks":[],"warnings":["every broker in service is on the host host-a1)"));
}

/// The stream is led by a2. Its best primary, a1, returns, but can reach only a2, which is on its own host.
class MakingWay : public Story {
 protected:
  void SetUp() override {
    plan.settings[setting::failback_delay] = 250ms;
    plan.brokers_in_site = {2, 3};
    plan.brokers_on_host = {{2}, {1}};
    plan.shape = {.sites = 2, .streams = 1, .lanes = 1, .groups_per_broker = 1};
    cluster.emplace(world, plan);
    until_replicated();
    kill_for_good(holder(kStream, "backup"));
    until_replicated();
    broker("a1").crash();
    pass(5s);
    ASSERT_EQ(holder(kStream, "primary").name(), "a2");
    cluster->cut({&broker("a1").host()}, {&broker("b1").host(), &broker("b2").host(), &broker("b3").host()});
    broker("a1").start();
  }
  std::uint64_t stream_epoch() { return cluster->report().find(kStream, "primary")->epoch; }
};

/// Found by the simulator. A log was handed over and straight back for as long as a link was broken.
TEST_F(MakingWay, HandsNoLogToABackupThatWouldHandItBack) {
  const std::uint64_t before = stream_epoch();
  pass(75s);
  EXPECT_EQ(stream_epoch(), before);
  release_all();
  until([this] {
    const ClusterReport report = cluster->report();
    const ClusterReport::Copy* primary = report.find(kStream, "primary");
    return primary && primary->broker == "a1";
  });
  until_replicated();
}

TEST_F(MakingWay, TakesALogOffAFullDiskOnceThoughTheBackupCannotReachTheBestPrimary) {
  cluster->history().disk_was_full = true;
  pass(5s);
  broker("a2").drive().set_full(true);
  pass(10s);
  EXPECT_NE(holder(kStream, "primary").name(), "a2");
  EXPECT_NE(holder(kStream, "backup").name(), "a2");
  const std::uint64_t after_leaving = stream_epoch();
  pass(75s);
  EXPECT_EQ(stream_epoch(), after_leaving);
  broker("a2").drive().set_full(false);
  release_all();
  until_replicated();
}

}  // namespace
}  // namespace weir::sim
