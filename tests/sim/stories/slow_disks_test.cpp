// Logs move off a disk that hangs or crawls, although its broker stays up. They stay put if no disk is much better.

#include <boost/json.hpp>

#include "core/cluster/settings.h"
#include "core/log/settings.h"
#include "tests/sim/stories/story.h"

namespace weir::sim {
namespace {

class SlowDisk : public Story {
 protected:
  static void hang(Machine& machine, bool hung = true) {
    machine.drive().hang_writes(hung);
    machine.drive().hang_reads(hung);
  }
  void hang_all(bool hung) {
    for (Machine* machine : cluster->machines()) machine->drive().hang_writes(hung);
  }
  /// Counts the machine's logs whose names start with `prefix`. Spare copies do not count.
  std::size_t logs_held_by(const Machine& machine, std::string_view prefix = "") {
    std::size_t count = 0;
    for (const auto& [log, copies] : cluster->report().logs)
      for (const ClusterReport::Copy& copy : copies)
        count += log.starts_with(prefix) && copy.broker == machine.name() && copy.role != "spare";
    return count;
  }
  /// Returns a number that rises by one with every change of any log's holders.
  std::uint64_t moves() {
    const ClusterReport report = cluster->report();
    std::uint64_t sum = 0;
    for (const auto& [log, copies] : report.logs) sum += report.find(log, "primary")->epoch;
    return sum;
  }
  boost::json::value report_of(Machine& machine) {
    return boost::json::parse(cluster->ask(machine, R"({"op":"report"})"));
  }
  std::string problems_of(Machine& machine) { return boost::json::serialize(report_of(machine).at("problems")); }
  std::uint64_t unflushed_bytes_of(Machine& machine) {
    return report_of(machine).at("gauges").at("disk_unflushed_bytes").to_number<std::uint64_t>();
  }
  /// Publishes a megabyte in each second, without waiting for answers.
  void flood(Publisher& pub, Duration time) {
    for (const Duration end = world.now() + time; world.now() < end; pass(10ms))
      pub.publish({.topic = "flood", .payload_bytes = 10'000});
  }
};

TEST_F(SlowDisk, ThatHangsLosesEveryRoleInSecondsAndGetsThemBackOnceWell) {
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber();
  keep_busy(pub, sub);

  SubscriptionId id = 0;
  for (Machine* victim : {&primary(), &backup(), &edge(), &broker("b1")}) {
    SCOPED_TRACE(victim->name());
    const std::size_t held = logs_held_by(*victim);
    const Duration began = world.now();
    hang(*victim);
    acknowledged(sub.subscribe(++id, topic_is("red")));
    until_received(sub, acknowledged(pub.publish({"red"})));
    EXPECT_LT(world.now() - began, 2s);
    pass(5s);
    EXPECT_EQ(logs_held_by(*victim), 0);
    EXPECT_THAT(problems_of(*victim), testing::HasSubstr("its disk hangs"));
    EXPECT_EQ(victim->drive().blocking_reads(), 0);
    until_replicated();

    hang(*victim, false);
    pass(20s);
    EXPECT_EQ(logs_held_by(*victim), held);
    EXPECT_EQ(problems_of(*victim), "[]");
  }
}

TEST_F(SlowDisk, ThatCrawlsLosesItsLogsAndDoesNotGetThemBackWhileItDoes) {
  begin();
  keep_busy(publisher(), subscriber());
  for (const auto& [victim, each_flush] : {std::pair(&primary(), 400ms), {&backup(), 1000ms}, {&edge(), 5000ms}}) {
    SCOPED_TRACE(victim->name());
    victim->drive().set_crawling(each_flush);
    pass(6s);
    EXPECT_EQ(logs_held_by(*victim), 0);
    const std::uint64_t before = moves();
    pass(60s);
    EXPECT_EQ(moves(), before);
    victim->drive().set_crawling({});
    pass(30s);
  }
}

TEST_F(SlowDisk, ThatHangsOnlyOnReadsGivesWayToTheOtherCopy) {
  begin();
  Publisher& pub = publisher();
  Subscriber& absent = subscriber();
  acknowledged(absent.subscribe(1, topic_is("red")));
  absent.app().kill();
  const auto serials = publish_bulk(pub, "red", 100);

  primary().drive().hang_reads(true);
  Subscriber& sub = successor(absent);
  until([&] { return sub.received() == serials; }, "the replay");
  until_replicated();
  pass(2s);
  EXPECT_EQ(logs_held_by(primary()), 0);
  EXPECT_EQ(primary().drive().blocking_reads(), 0);
}

TEST_F(SlowDisk, UnderBothHoldersIsLeftByBoth) {
  begin();
  Publisher& pub = publisher();
  keep_busy(pub, subscriber());
  primary().drive().hang_writes(true);
  backup().drive().hang_writes(true);
  acknowledged(pub.publish({"red"}));
  pass(5s);
  EXPECT_EQ(logs_held_by(primary()) + logs_held_by(backup()), 0);
}

TEST_F(SlowDisk, IsPassedOverInAFailover) {
  begin();
  hang(replacement());
  pass(5s);
  kill_for_good(primary());
  pass(200ms);
  EXPECT_EQ(holder(kStream, "backup").name(), "a4");
}

TEST_F(SlowDisk, ThatHangsJustAsAFailoverChoosesItIsLeftAgain) {
  begin();
  Publisher& pub = publisher();
  keep_busy(pub, subscriber());
  hang(replacement());
  kill_for_good(primary());
  const Duration began = world.now();
  acknowledged(pub.publish({"red"}));
  EXPECT_LT(world.now() - began, 2s);
}

TEST_F(SlowDisk, ThatHangsWhileALogIsMovingToItDelaysNobody) {
  begin();
  Publisher& pub = publisher();
  hang(replacement());
  drain(backup());
  for (int count = 0; count < 50; ++count, pass(100ms)) {
    const Duration began = world.now();
    acknowledged(pub.publish({"red"}));
    EXPECT_LT(world.now() - began, 100ms);
  }
  EXPECT_EQ(holder(kStream, "backup").name(), "a4");
}

TEST_F(SlowDisk, ThatHangsFromTheStartKeepsNoLogFromBeingFounded) {
  cluster.emplace(world, plan);
  hang(primary());
  pass(10s);
  acknowledged(publisher().publish({"red"}));
  EXPECT_EQ(logs_held_by(primary()), 0);
  EXPECT_EQ(cluster->report().logs.size(), cluster->report().expected_logs);
}

TEST_F(SlowDisk, EverywhereAtOnceMovesNothing) {
  begin();
  Publisher& pub = publisher();
  keep_busy(pub, subscriber());
  const std::uint64_t before = moves();

  for (const Duration stall : {3s, 10s, 60s}) {
    hang_all(true);
    pass(stall);
    hang_all(false);
    acknowledged(pub.publish({"red"}));
    pass(60s);
    EXPECT_EQ(moves(), before);
  }
  for (Machine* machine : cluster->machines()) machine->drive().set_crawling(1s);
  for (int count = 0; count < 20; ++count) acknowledged(pub.publish({"red"}));
  EXPECT_EQ(moves(), before);
}

TEST_F(SlowDisk, IsBetterThanNoneWhenABrokerDies) {
  begin();
  Publisher& pub = publisher();
  for (Machine* machine : cluster->machines()) machine->drive().set_crawling(1s);
  pass(10s);
  kill_for_good(primary());
  acknowledged(pub.publish({"red"}));
  until_replicated();
}

TEST_F(SlowDisk, IsLeftByAStreamForAFullOneIfItHangsButNotIfItCrawls) {
  begin();
  cluster->history().disk_was_full = true;
  const auto fill_all = [this](bool full) {
    for (Machine* machine : cluster->machines()) machine->drive().set_full(full);
  };
  const std::size_t streams = logs_held_by(backup(), "stream-");
  fill_all(true);
  pass(2s);
  backup().drive().set_crawling(1s);
  pass(20s);
  EXPECT_EQ(holder(kStream, "backup").name(), backup().name());
  EXPECT_EQ(logs_held_by(backup(), "stream-"), streams);

  hang(backup());
  pass(10s);
  EXPECT_EQ(logs_held_by(backup()), 0);
  fill_all(false);
}

/// Found by the simulator. A session group on the crawling disk held back trimming, which kept the other disks full,
/// which kept the group where it was.
TEST_F(SlowDisk, ThatCrawlsIsLeftBySessionGroupsForAFullOne) {
  begin();
  cluster->history().disk_was_full = true;
  Subscriber& sub = subscriber();
  for (Machine* machine : cluster->machines()) machine->drive().set_full(true);
  pass(2s);
  edge().drive().set_crawling(1s);
  acknowledged(sub.subscribe(1, topic_is("red")));
  pass(20s);
  EXPECT_EQ(logs_held_by(edge(), "sessions-"), 0);

  const Duration began = world.now();
  acknowledged(sub.subscribe(2, topic_is("blue")));
  EXPECT_LT(world.now() - began, 500ms);
}

TEST_F(SlowDisk, ThatIsSlowOnlyUnderLoadIsTriedLessAndLessOften) {
  plan.settings[setting::segment_bytes] = 1 << 20;
  plan.settings[setting::chunk_bytes] = 128 << 10;
  plan.settings[setting::unsaved_bytes] = 1 << 20;
  begin();
  Publisher& pub = publisher();
  backup().drive().set_crawling({}, /*for_each_kib=*/2ms);
  const auto times_slow = [this] { return cluster->report().totals["disk_became_slow"]; };
  flood(pub, 100s);
  const std::uint64_t at_first = times_slow();
  EXPECT_THAT(at_first, testing::AllOf(testing::Ge(2), testing::Le(5)));
  flood(pub, 100s);
  EXPECT_LE(times_slow(), at_first + 1);
}

TEST_F(SlowDisk, WithNowhereToGoHoldsPublishersBack) {
  plan.settings[setting::unsaved_bytes] = 64 << 10;
  begin();
  Publisher& pub = publisher();
  hang_all(true);
  flood(pub, 10s);
  for (Machine* machine : cluster->machines()) EXPECT_LT(unflushed_bytes_of(*machine), 512u << 10) << machine->name();
  hang_all(false);
}

TEST_F(SlowDisk, WithNowhereToGoHoldsChangesBack) {
  plan.settings[setting::unsaved_bytes] = 64 << 10;
  begin();
  Subscriber& sub = subscriber();
  acknowledged(sub.subscribe(1, topic_is("red")));
  hang_all(true);
  for (int count = 0; count < 1000; ++count, pass(50ms)) sub.modify(1, topic_is(std::string(1000, 'x')));
  for (Machine* machine : cluster->machines()) EXPECT_LT(unflushed_bytes_of(*machine), 256u << 10) << machine->name();
  hang_all(false);
}

}  // namespace
}  // namespace weir::sim
