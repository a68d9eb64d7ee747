// Logs move to where there is room. Where there is none, publishes are refused.

#include "core/cluster/settings.h"
#include "core/log/settings.h"
#include "tests/sim/stories/story.h"

namespace weir::sim {
namespace {

class FullDisk : public Story {
 protected:
  void fill_all_but(const Machine* spared) {
    cluster->history().disk_was_full = true;
    // The holders come last, so that they know by then that there is nowhere to go.
    for (Machine* machine : cluster->machines())
      machine->drive().set_full(machine != &primary() && machine != &backup());
    pass(500ms);
    for (Machine* machine : {&primary(), &backup()}) machine->drive().set_full(machine != spared);
  }
  void empty_all() {
    for (Machine* machine : cluster->machines()) machine->drive().set_full(false);
  }
  std::uint64_t epoch() { return cluster->report().find(kStream, "primary")->epoch; }
};

TEST_F(FullDisk, LosesItsLogsToBrokersWithRoomAndLaterGetsThemBack) {
  begin();
  Publisher& pub = publisher();
  keep_busy(pub, subscriber());
  cluster->history().disk_was_full = true;

  for (const auto& full : {std::vector{&primary()}, {&backup()}, {&primary(), &backup()}}) {
    for (Machine* machine : full) machine->drive().set_full(true);
    pass(10s);
    acknowledged(pub.publish({"red"}));
    for (Machine* machine : full) EXPECT_EQ(cluster->report().roles_of(machine->name()), 0) << machine->name();
    empty_all();
    pass(10s);
    EXPECT_EQ(holder(kStream, "primary").name(), primary().name());
    EXPECT_EQ(holder(kStream, "backup").name(), backup().name());
  }
}

/// Flushes then wait, so the disk counts as one that has hung, and must be well for longer before its logs return.
TEST_F(FullDisk, WithNoByteLeftLosesItsLogsTooAndLaterGetsThemBack) {
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber();
  acknowledged(sub.subscribe(1, topic_is("red")));
  cluster->history().disk_was_full = true;

  for (const auto& full : {std::vector{&primary()}, {&backup()}, {&primary(), &backup()}}) {
    for (Machine* machine : full) machine->drive().set_free(0);
    pub.publish({"red"});
    pass(10s);
    until_received(sub, acknowledged(pub.publish({"red"})));
    for (Machine* machine : full) EXPECT_EQ(cluster->report().roles_of(machine->name()), 0) << machine->name();
    empty_all();
    pass(30s);
    EXPECT_EQ(holder(kStream, "primary").name(), primary().name());
    EXPECT_EQ(holder(kStream, "backup").name(), backup().name());
  }
}

TEST_F(FullDisk, WithNoByteLeftAnywhereAcknowledgesNothingAndLaterResumes) {
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber();
  acknowledged(sub.subscribe(1, topic_is("red")));
  cluster->history().disk_was_full = true;

  for (Machine* machine : cluster->machines()) machine->drive().set_free(0);
  pass(2s);
  const Publication& held_back = pub.publish({"red"});
  pass(20s);
  EXPECT_TRUE(held_back.answered == kNotYet || held_back.refused());
  empty_all();
  answered(held_back);
  pass(2s);
  until_received(sub, acknowledged(pub.publish({"red"})));
}

/// Found by the simulator. Only a later change said that the refusals had been heard, so they stayed in every snapshot.
TEST_F(FullDisk, GetsBackTheRoomOfRefusedChangesThoughNoOtherChangeFollows) {
  plan.settings[setting::retention_bytes] = 80 << 10;
  plan.settings[setting::segment_bytes] = 4 << 10;
  begin();
  cluster->history().disk_was_full = true;
  Subscriber& sub = subscriber();
  const Change* last = nullptr;
  for (SubscriptionId id = 1; id <= 2000; ++id) last = &sub.unsubscribe(id);
  EXPECT_EQ(answered(*last).code, Code::unknown_subscription);
  pass(20s);
  ClusterReport report = cluster->report();
  EXPECT_EQ(report.totals["disk_nearly_full"], 0);
  EXPECT_LT(report.find("sessions-b5-0", "primary")->snapshot_bytes, 1000);

  // The session's next broker still agrees with the client on how many changes have been answered.
  holder("sessions-b5-0", "primary").crash();
  acknowledged(sub.subscribe(1, topic_is("red")));
}

/// A session without filters has no cursor after it has failed over, and must be sent the checkpoint all the same.
TEST_F(FullDisk, GetsBackTheRoomOfRefusedChangesAfterAFailover) {
  begin();
  Subscriber& sub = subscriber();
  const Change* last = nullptr;
  for (SubscriptionId id = 1; id <= 200; ++id) last = &sub.unsubscribe(id);
  EXPECT_EQ(answered(*last).code, Code::unknown_subscription);
  edge().crash();
  pass(5s);
  edge().start();
  pass(20s);
  until_replicated();
  EXPECT_LT(cluster->report().find("sessions-b5-0", "primary")->snapshot_bytes, 1000);
}

TEST_F(FullDisk, RefusesPublishesWhileThereIsNowhereToGoAndLaterResumes) {
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber();
  acknowledged(sub.subscribe(1, topic_is("red")));
  const std::uint64_t before = epoch();

  for (const Machine* spared : std::initializer_list<Machine*>{&backup(), &primary(), nullptr}) {
    fill_all_but(spared);
    for (const Duration wait : {2s, 20s}) {
      pass(wait);
      EXPECT_EQ(answered(pub.publish({"red"})).code, Code::disk_full);
    }
    EXPECT_EQ(epoch(), before);
    empty_all();
    pass(2s);
    until_received(sub, acknowledged(pub.publish({"red"})));
    pass(10s);
  }
}

TEST_F(FullDisk, DoesNotSendALogWhereItWouldNotFit) {
  begin();
  Publisher& pub = publisher();
  Subscriber& absent = subscriber();
  acknowledged(absent.subscribe(1, topic_is("red")));
  absent.app().kill();
  publish_bulk(pub, "red", 100);

  replacement().drive().set_free(plan.settings[setting::disk_reserve_bytes] + 50'000);
  pass(1s);
  backup().drive().set_full(true);
  pass(10s);
  EXPECT_EQ(holder(kStream, "backup").name(), "a4");
  successor(absent);
}

TEST_F(FullDisk, IsLeftForABrokerWhereTheLogOnlyJustFitsAndStatusSaysIfThereIsNone) {
  begin();
  cluster->history().disk_was_full = true;
  Publisher& pub = publisher();
  Subscriber& absent = subscriber();
  acknowledged(absent.subscribe(1, topic_is("red")));
  absent.app().kill();
  publish_bulk(pub, "red", 200);
  pass(70s);  // Wait until it no longer counts as traffic.
  const auto leave_others = [this](std::uint64_t bytes) {
    for (Machine* machine : cluster->machines())
      if (machine != &primary() && machine != &backup())
        machine->drive().set_capacity(plan.settings[setting::disk_reserve_bytes] + machine->drive().used_bytes() +
                                      bytes);
    pass(1s);
  };
  const auto no_room = testing::Contains(testing::HasSubstr("stream-0 ought to move, but no broker has room"));

  leave_others(150'000);
  backup().drive().set_full(true);
  pass(10s);
  EXPECT_EQ(holder(kStream, "backup").name(), backup().name());
  EXPECT_THAT(cluster->report().warnings, no_room);

  leave_others(300'000);
  pass(10s);
  EXPECT_NE(holder(kStream, "backup").name(), backup().name());
  EXPECT_THAT(cluster->report().warnings, testing::Not(no_room));
  acknowledged(pub.publish({"red"}));

  // Nor does it go back to a broker that has no more room than that.
  const std::uint64_t before = epoch();
  backup().drive().set_free(plan.settings[setting::disk_reserve_bytes] + 300'000);
  pass(30s);
  EXPECT_EQ(epoch(), before);
  successor(absent);
}

TEST_F(FullDisk, IsLeftByAQuietLogThoughABusyOneBesideItFitsNowhere) {
  begin();
  cluster->history().disk_was_full = true;
  publish_bulk(publisher(), "red", 200);
  for (Machine* machine : cluster->machines())
    machine->drive().set_free(plan.settings[setting::disk_reserve_bytes] + 100'000);
  pass(1s);
  primary().drive().set_full(true);
  pass(10s);
  EXPECT_EQ(holder(kStream, "primary").name(), primary().name());
  EXPECT_NE(holder("sessions-a1-0", "primary").name(), primary().name());
  primary().drive().set_full(false);
}

/// Found by the simulator. The logs left and came back each time, so they were never at rest.
TEST_F(FullDisk, ThatKeepsFillingUpWaitsLongerEachTimeForItsLogs) {
  begin();
  cluster->history().disk_was_full = true;
  const auto fill_briefly = [&](int times) {
    for (; times > 0; --times) {
      primary().drive().set_full(true);
      pass(3s);
      primary().drive().set_full(false);
      pass(3 * plan.settings[setting::failback_delay]);
    }
  };
  fill_briefly(3);
  const std::uint64_t before = epoch();
  fill_briefly(5);
  EXPECT_EQ(epoch(), before);
  until([&] { return cluster->report().roles_of(primary().name()) > 0; }, "the logs to return");
}

TEST_F(FullDisk, DoesNotPassLogsRoundAmongBrokersThatEachFillInSeconds) {
  plan.settings[setting::segment_bytes] = 4 << 10;
  plan.settings[setting::retention_bytes] = 64 << 10;
  begin();
  cluster->history().disk_was_full = true;
  Publisher& pub = publisher();
  acknowledged(subscriber().subscribe(1, topic_is("red")));
  const auto publish_for = [&](Duration time) {
    for (const Duration end = world.now() + time; world.now() < end; pass(20ms))
      pub.publish({.topic = "red", .payload_bytes = 1000});
  };
  publish_for(10s);
  const std::uint64_t before = epoch();
  publish_for(30s);
  EXPECT_GT(std::ranges::count(cluster->history().events, Code::disk_full, &Publication::code), 0);
  EXPECT_EQ(epoch(), before);
}

TEST_F(FullDisk, GetsBackTheRoomOfASnapshotWhoseStateHasShrunk) {
  plan.settings[setting::segment_bytes] = 4 << 10;
  plan.settings[setting::retention_bytes] = 256 << 10;
  begin();
  Subscriber& sub = subscriber();
  for (int id = 1; id <= 60; ++id) acknowledged(sub.subscribe(id, topic_is(std::string(1000, 'x'))));
  const auto largest_snapshot = [&] {
    std::uint64_t largest = 0;
    for (const auto& [log, copies] : cluster->report().logs)
      for (const ClusterReport::Copy& copy : copies) largest = std::max(largest, copy.snapshot_bytes);
    return largest;
  };
  // The backup that takes its place is sent the whole state.
  kill_for_good(broker("b1"));
  pass(5s);
  until_replicated();
  ASSERT_GT(largest_snapshot(), 60'000);

  for (int id = 1; id <= 60; ++id) acknowledged(sub.unsubscribe(id));
  until([&] { return largest_snapshot() < 2 * plan.settings[setting::segment_bytes]; }, "a smaller snapshot");
}

TEST_F(FullDisk, IsPassedOverInAFailover) {
  begin();
  replacement().drive().set_full(true);
  pass(10s);
  kill_for_good(primary());
  pass(200ms);
  EXPECT_EQ(holder(kStream, "backup").name(), "a4");
}

TEST_F(FullDisk, RefusesEventsThatAreSentAgainLikeAnyOthers) {
  plan.settings[setting::unsaved_bytes] = 16 << 10;
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber();
  acknowledged(sub.subscribe(1, topic_is("red")));
  Subscriber& absent = subscriber("absent");  // It keeps what is taken on the disks.
  acknowledged(absent.subscribe(1, topic_is("red")));
  absent.app().kill();
  fill_all_but(nullptr);

  // The next primary lacks these events, so nobody can have been sent them.
  hold(pub.app().host(), primary().host());
  const Publication* last = nullptr;
  for (int i = 0; i < 500; ++i) last = &pub.publish({.topic = "red", .payload_bytes = 1000});
  pass(10ms);
  kill_for_good(primary());
  pass(20s);
  EXPECT_THAT(sub.received(), testing::IsEmpty());
  EXPECT_EQ(answered(*last).code, Code::disk_full);

  empty_all();
  pass(1s);
  until_received(sub, acknowledged(pub.publish({"red"})));
  successor(absent);
}

/// Found by the simulator. The file of one large record was used again and again, and kept its size.
TEST_F(FullDisk, GetsBackTheRoomOfARecordThatIsLargerThanASegment) {
  plan.settings[setting::segment_bytes] = 4 << 10;
  begin();
  Publisher& pub = publisher();
  for (int event = 0; event < 8; ++event) acknowledged(pub.publish({.topic = "red", .payload_bytes = 60'000}));
  std::uint64_t most_used = 0;
  for (int round = 0; round < 40; ++round) {
    acknowledged(pub.publish({.topic = "red", .payload_bytes = 1000}));
    pass(2s);
    if (round >= 10) most_used = std::max(most_used, primary().drive().used_bytes());
  }
  EXPECT_LT(most_used, 60'000);
}

/// Found by the simulator. Each move took longer than the broker had to show that it had room.
TEST_F(FullDisk, AtTheEndOfALongPathGetsItsLogsBackOnlyAfterSeveralTimesTheLengthOfAMove) {
  begin();
  cluster->history().disk_was_full = true;
  backup().host().distance = 250ms;
  pass(20s);
  until_replicated();
  const auto fill_briefly = [&] {
    backup().drive().set_full(true);
    pass(5s);
    backup().drive().set_full(false);
    pass(10s);
  };
  fill_briefly();
  const std::uint64_t before = epoch();
  fill_briefly();
  EXPECT_EQ(epoch(), before);
  EXPECT_NE(holder(kStream, "backup").name(), backup().name());
  pass(1min);
  EXPECT_EQ(holder(kStream, "backup").name(), backup().name());
}

/// Found by the simulator. Every step of a move waits for etcd, however near to each other the brokers are.
TEST_F(FullDisk, FarFromEtcdGetsItsLogsBackOnlyAfterSeveralTimesTheLengthOfAMove) {
  begin();
  cluster->history().disk_was_full = true;
  cluster->etcd().host().distance = 500ms;
  pass(20s);
  until_replicated();
  const auto fill_briefly = [&] {
    backup().drive().set_full(true);
    pass(10s);
    backup().drive().set_full(false);
    pass(15s);
  };
  fill_briefly();
  const std::uint64_t before = epoch();
  fill_briefly();
  EXPECT_EQ(epoch(), before);
  EXPECT_NE(holder(kStream, "backup").name(), backup().name());
  pass(1min);
  EXPECT_EQ(holder(kStream, "backup").name(), backup().name());
}

using FarFromEtcd = Story;

/// Found by the simulator. The way home has several steps, and each leaves the log unsettled for seconds.
TEST_F(FarFromEtcd, ALogIsSettledForMostOfItsWayHome) {
  begin();
  cluster->etcd().host().distance = 500ms;
  pass(20s);
  until_replicated();
  primary().crash();
  pass(10s);
  primary().start();
  int looks = 0, looks_settled = 0;
  for (; looks < 300 && holder(kStream, "primary").name() != primary().name(); ++looks, pass(500ms)) {
    const ClusterReport report = cluster->report();
    looks_settled += report.find(kStream, "primary")->in_sync && !report.learners.contains(primary().name());
  }
  EXPECT_EQ(holder(kStream, "primary").name(), primary().name());
  EXPECT_GT(3 * looks_settled, 2 * looks) << looks_settled << " of " << looks;
}

/// The logs have two complete copies throughout.
TEST_F(FullDisk, FarFromEtcdLeavesItsPartnersReadyWhileItsLogsMove) {
  begin();
  cluster->history().disk_was_full = true;
  cluster->etcd().host().distance = 500ms;
  pass(20s);
  until_replicated();
  backup().drive().set_full(true);
  int times_unready = 0;
  for (int look = 0; look < 20; ++look, pass(500ms))
    times_unready += std::ranges::count(cluster->report().unready, primary().name()) > 0;
  EXPECT_EQ(times_unready, 0);
  empty_all();
}

}  // namespace
}  // namespace weir::sim
