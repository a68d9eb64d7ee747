// Disks that really run out. None may be left without a free byte, and the cluster recovers once the cause has gone.

#include <random>

#include "core/log/settings.h"
#include "tests/sim/nodes/journal_contents.h"
#include "tests/sim/nodes/status.h"
#include "tests/sim/stories/story.h"
#include "tests/support/known_issue.h"

namespace weir::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;

/// Three brokers with small disks. Each leads one stream and backs another.
class SmallDisks : public Story {
 protected:
  static constexpr std::uint64_t kRoom = 1 << 20, kReserve = 128 << 10;

  SmallDisks() {
    plan.brokers_in_site = {3};
    plan.shape = {1, 3, 1, 1};
    plan.settings[setting::segment_bytes] = 8 << 10;
    plan.settings[setting::disk_reserve_bytes] = kReserve;
    plan.disk_bytes = kReserve + kRoom;
  }
  void TearDown() override {
    EXPECT_FALSE(world.counts().contains("disk.ran_out"));
    Story::TearDown();
  }

  /// Starts the cluster, and fills its disks so far with events for a session that is away.
  void begin_filled(std::uint64_t percent, Duration pause = 1s) {
    begin();
    cluster->history().disk_was_full = true;
    absent = &subscriber("absent", "a2");
    acknowledged(absent->subscribe(1, topic_is("red")));
    absent->app().kill();
    for (const char* near : {"a1", "a2", "a3"})
      for (int number = 0; number < 4; ++number) pubs.push_back(&publisher(fmt::format("{}-{}", near, number), near));
    const auto is_refused = [this](Publisher* pub) {
      return answered(pub->publish({.topic = "red", .payload_bytes = 1000})).refused();
    };
    for (auto accepted = pubs; most_used() < kRoom * percent / 100 && !accepted.empty(); pass(pause))
      std::erase_if(accepted, is_refused);
  }
  std::uint64_t most_used() {
    std::uint64_t most = 0;
    for (Machine* machine : cluster->machines()) most = std::max(most, machine->drive().used_bytes());
    return most;
  }
  void keep_publishing(Duration time, Duration pause) {
    for (const Duration end = world.now() + time; world.now() < end; pass(pause))
      for (Publisher* pub : pubs) pub->publish({"red"});
  }
  std::uint64_t times_held_back() { return cluster->report().totals["change_awaits_room"]; }
  /// Returns the first change that gets no answer for two minutes, or null if there is none.
  const Change* subscribe_until_held_back(Subscriber& greedy) {
    for (SubscriptionId id = 1; id <= 200; ++id) {
      const Change& change = greedy.subscribe(id, topic_is(std::string(1000, 'x')));
      for (const Duration end = world.now() + 2min; change.answered == kNotYet && world.now() < end;) pass(10ms);
      if (change.answered == kNotYet) return &change;
      EXPECT_EQ(change.code, Code::ok);
    }
    return nullptr;
  }
  /// The checkers then verify that the session got all its events.
  void expect_recovery_once_the_subscriber_is_back() {
    Subscriber& back = app_near("a2").subscriber(absent->life());
    until([&] { return back.opened() || back.left(); }, "the session to open");
    ASSERT_TRUE(back.active());
    pass(30s);
    until_replicated();
    for (Publisher* pub : pubs) until_received(back, acknowledged(pub->publish({"red"})));
  }
  void restart(const std::vector<Machine*>& machines) {
    for (Machine* machine : machines) machine->crash(Crash::power_cut);
    for (Machine* machine : machines) machine->start();
    pass(10s);
  }
  std::vector<std::string> problems() {
    std::vector<std::string> texts;
    for (const admin::Problem& problem : status_of(*cluster, 6s).problems) texts.push_back(problem.text);
    return texts;
  }

  Subscriber* absent = nullptr;
  std::vector<Publisher*> pubs;
};

class DisksFilledTo : public SmallDisks, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Percent, DisksFilledTo, testing::Values(50, 70, 90, 110));

TEST_P(DisksFilledTo, GetBothCopiesBackWhenACrashedBrokerReturns) {
  begin_filled(GetParam());
  broker("a1").crash();
  keep_publishing(20s, 2s);
  broker("a1").start();
  pass(10s);
  until_replicated();
  expect_recovery_once_the_subscriber_is_back();
}

TEST_P(DisksFilledTo, RecoverWithoutABrokerThatStaysDead) {
  begin_filled(GetParam());
  kill_for_good(broker("a1"));
  keep_publishing(20s, 2s);
  expect_recovery_once_the_subscriber_is_back();
}

TEST_P(DisksFilledTo, RecoverFromAPartition) {
  begin_filled(GetParam());
  isolate(broker("a1"));
  keep_publishing(20s, 2s);
  release_all();
  expect_recovery_once_the_subscriber_is_back();
}

TEST_P(DisksFilledTo, RecoverFromRestartsWhileABackupHasNoRoomForTheHistory) {
  begin_filled(GetParam());
  broker("a1").crash();
  pass(10s);
  for (const auto& machines : {std::vector{&broker("a2")}, {&broker("a3")}, {&broker("a2"), &broker("a3")}}) {
    restart(machines);
    for (Publisher* pub : pubs) answered(pub->publish({"red"}));
  }
  broker("a1").start();
  expect_recovery_once_the_subscriber_is_back();
}

/// Otherwise two brokers on one file system would both count on the same free bytes for what their states have grown
/// by.
TEST_F(SmallDisks, HoldTheSpaceForFiltersThatAreInNoSnapshotYet) {
  begin();
  Subscriber& sub = subscriber("large", "a1");
  for (std::uint64_t count = 1; count <= 30; ++count) {
    acknowledged(sub.subscribe(SubscriptionId(count), topic_is(std::string(4000, 'x'))));
    pass(200ms);
    if (count < 10) continue;  // So little would fit many times over.
    ASSERT_GE(cluster->machine("a1").drive().held_bytes(), count * 4000) << count;
  }
}

TEST_F(SmallDisks, MakeStatusSayBeforehandThatALogWouldHaveNowhereToGo) {
  begin_filled(80);
  EXPECT_THAT(problems(), Contains(HasSubstr("were lost, no broker would have room for a new copy of stream-")));
  expect_recovery_once_the_subscriber_is_back();
  EXPECT_THAT(problems(), testing::IsEmpty());
}

TEST_F(SmallDisks, HoldPublishersBackBeforeRefusalsHaveFilledTheReserve) {
  begin_filled(110);
  for (int start = 0; start < 8; ++start) {
    keep_publishing(2s, 50ms);
    restart(cluster->machines());
  }
  EXPECT_GT(cluster->report().totals["publishers_awaiting_room"], 0);
  expect_recovery_once_the_subscriber_is_back();
}

/// Each publisher that opens adds an entry to a stream, which would keep a whole segment of the changes from going.
TEST_F(SmallDisks, FreeWhatSessionsWriteAmongAFullStreamsEntries) {
  begin_filled(110);
  Subscriber& churning = subscriber("churning", "a1");
  acknowledged(churning.subscribe(1, topic_is(std::string(1000, 'x'))));
  for (int round = 0; round < 40; ++round) {
    for (char letter = 'a'; letter < 'f'; ++letter)
      acknowledged(churning.modify(1, topic_is(std::string(1000, letter))));
    for (Publisher* pub : {pubs[0], pubs[4], pubs[8]}) EXPECT_EQ(answered(pub->publish({"red"})).code, Code::disk_full);
    pass(2s);
  }
  expect_recovery_once_the_subscriber_is_back();
}

TEST_F(SmallDisks, HoldNewFiltersBackBeforeTheyHaveFilledTheReserve) {
  begin_filled(110);
  Subscriber& greedy = subscriber("greedy", "a1");
  const Change* held = subscribe_until_held_back(greedy);
  ASSERT_TRUE(held);
  const Change& behind = greedy.unsubscribe(1);
  pass(30s);
  EXPECT_EQ(held->answered, kNotYet);
  EXPECT_TRUE(greedy.active());
  expect_recovery_once_the_subscriber_is_back();
  acknowledged(*held);
  acknowledged(behind);
}

TEST_F(SmallDisks, AreFreedByASessionWhoseOwnChangeIsHeldBack) {
  begin_filled(110);
  for (const char* near : {"a1", "a2", "a3"}) ASSERT_TRUE(subscribe_until_held_back(subscriber(near, near)));
  const auto held_before = times_held_back();
  Subscriber& back = app_near("a2").subscriber(absent->life());
  acknowledged(back.subscribe(2, topic_is(std::string(1000, 'y'))));
  EXPECT_GT(times_held_back(), held_before);
  pass(30s);
  for (Publisher* pub : pubs) until_received(back, acknowledged(pub->publish({"red"})));
}

TEST_F(SmallDisks, LetASessionBeDeletedWhileItsChangeIsHeldBack) {
  begin_filled(110);
  Subscriber& greedy = subscriber("greedy", "a1");
  greedy.life().may_end_with = Code::session_deleted;
  ASSERT_TRUE(subscribe_until_held_back(greedy));
  Subscriber& deletion = app_near("a1").subscriber(greedy.life());
  deletion.erase();
  EXPECT_EQ(ending_of(deletion), Code::closed);
  expect_recovery_once_the_subscriber_is_back();
}

TEST_F(SmallDisks, LetASessionDeleteItselfWhileItsChangeIsHeldBack) {
  begin_filled(110);
  Subscriber& greedy = subscriber("greedy", "a1");
  ASSERT_TRUE(subscribe_until_held_back(greedy));
  greedy.erase();
  EXPECT_EQ(ending_of(greedy), Code::closed);
  expect_recovery_once_the_subscriber_is_back();
}

/// None of these changes adds to what the session has stored, but each is written to the log.
TEST_F(SmallDisks, HaveRoomForABurstOfChangesThatAreNoLarger) {
  begin_filled(110);
  std::vector<Subscriber*> subs;
  for (const char* near : {"a1", "a2", "a3"}) {
    subs.push_back(&subscriber(near, near));
    acknowledged(subs.back()->subscribe(1, topic_is(std::string(1000, 'x'))));
  }
  keep_publishing(5s, 50ms);
  std::vector<const Change*> last;
  for (Subscriber* sub : subs) {
    for (int change = 0; change < 150; ++change) sub->modify(1, topic_is(std::string(1000, 'a' + change % 26)));
    last.push_back(&sub->unsubscribe(1));
  }
  pass(1min);
  expect_recovery_once_the_subscriber_is_back();
  for (const Change* change : last) acknowledged(*change);
}

TEST_F(SmallDisks, HaveRoomForABurstOfNewFilters) {
  begin_filled(110);
  std::vector<const Change*> last;
  for (const char* near : {"a1", "a2", "a3"}) {
    Subscriber& sub = subscriber(near, near);
    for (SubscriptionId id = 1; id < 100; ++id) sub.subscribe(id, topic_is(std::string(1000, 'x')));
    last.push_back(&sub.subscribe(100, topic_is("red")));
  }
  pass(1min);
  expect_recovery_once_the_subscriber_is_back();
  for (const Change* change : last) acknowledged(*change);
}

TEST_F(SmallDisks, KeepTheOrderOfChangesThatAreHeldBackAcrossAFailoverAndARestart) {
  begin_filled(110);
  Subscriber& greedy = subscriber("greedy", "a1");
  ASSERT_TRUE(subscribe_until_held_back(greedy));
  greedy.modify(1, topic_is("red"));
  const Change& last = greedy.unsubscribe(2);
  broker("a1").crash();
  pass(20s);
  broker("a1").start();
  restart(cluster->machines());
  expect_recovery_once_the_subscriber_is_back();
  acknowledged(last);
}

TEST_F(SmallDisks, HaveRoomForABurstOfNewSessions) {
  begin_filled(110);
  keep_publishing(5s, 50ms);
  App& app = app_near("a1");
  for (int number = 0; number < 600; ++number) app.subscriber(cluster->new_session(fmt::format("{:0100}", number)));
  pass(1min);
  expect_recovery_once_the_subscriber_is_back();
}

/// Most are let in before the disks are exhausted. The group's snapshot is then large, so its log is seldom trimmed.
TEST_F(SmallDisks, HaveRoomWhileTheLastOfManyNewSessionsKeepTrying) {
  begin_filled(100);
  keep_publishing(5s, 50ms);
  App& app = app_near("a1");
  for (int number = 0; number < 600; ++number) app.subscriber(cluster->new_session(fmt::format("{:0100}", number)));
  pass(1min);
  expect_recovery_once_the_subscriber_is_back();
}

/// The disks are not quite full when the burst begins.
TEST_F(SmallDisks, KeepRoomForTheFirstSnapshotOfABurstOfSessions) {
  begin_filled(100);
  keep_publishing(5s, 50ms);
  App& app = app_near("a1");
  for (int number = 0; number < 600; ++number) app.subscriber(cluster->new_session(fmt::format("{:0100}", number)));
  pass(2min);
  expect_recovery_once_the_subscriber_is_back();
}

/// Each burst is twice as large as the reserve, and finds the disks not yet full.
class DisksWithLittleToSpare : public SmallDisks, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Percent, DisksWithLittleToSpare, testing::Values(62, 70, 90));

TEST_P(DisksWithLittleToSpare, KeepRoomThroughABurstOfSessions) {
  begin_filled(GetParam());
  App& app = app_near("a1");
  for (int number = 0; number < 1500; ++number) app.subscriber(cluster->new_session(fmt::format("{:0100}", number)));
  pass(30s);
  expect_recovery_once_the_subscriber_is_back();
}

TEST_P(DisksWithLittleToSpare, KeepRoomThroughABurstOfFilters) {
  begin_filled(GetParam());
  Subscriber& sub = subscriber("greedy", "a1");
  for (SubscriptionId id = 1; id < 250; ++id) sub.subscribe(id, topic_is(std::string(1000, 'x')));
  const Change& last = sub.subscribe(250, topic_is("red"));
  pass(30s);
  expect_recovery_once_the_subscriber_is_back();
  acknowledged(last);
}

TEST_P(DisksWithLittleToSpare, KeepRoomThroughABurstOfFiltersFromManySessions) {
  begin_filled(GetParam());
  App& app = app_near("a1");
  std::vector<const Change*> last;
  for (int number = 0; number < 40; ++number) {
    Subscriber& sub = app.subscriber(cluster->new_session(fmt::format("greedy-{}", number)));
    for (SubscriptionId id = 1; id < 7; ++id) sub.subscribe(id, topic_is(std::string(1000, 'x')));
    last.push_back(&sub.subscribe(7, topic_is("red")));
  }
  pass(30s);
  expect_recovery_once_the_subscriber_is_back();
  for (const Change* change : last) acknowledged(*change);
}

/// The events of an absent subscriber lie between the parts of each snapshot, and keep its segments in use after it has
/// been replaced. The parameter is the pause between them, in milliseconds.
class SnapshotsAmongKeptEvents : public SmallDisks, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(, SnapshotsAmongKeptEvents, testing::Values(2, 5));

TEST_P(SnapshotsAmongKeptEvents, LeaveRoomWhileASessionKeepsChangingItsFilters) {
  constexpr int kFilters = 220;
  plan.settings[setting::segment_bytes] = 64 << 10;
  plan.settings[setting::disk_reserve_bytes] = 512 << 10;
  plan.disk_bytes = 4 << 20;
  begin_filled(0);
  Subscriber& sub = subscriber("large", "a1");
  const auto selector = [](int number) { return topic_is(fmt::format("{:04000}", number)); };
  const Change* last = nullptr;
  for (int id = 1; id <= kFilters; ++id) last = &sub.subscribe(id, selector(id));
  int turn = 0, changes = 0;
  for (const Duration end = world.now() + 15s; world.now() < end; pass(GetParam() * 1ms)) {
    pubs[turn++ % pubs.size()]->publish({"red"});
    if (last->answered == kNotYet) continue;
    for (int count = 0; count < 10; ++count, ++changes) last = &sub.modify(1 + changes % kFilters, selector(changes));
  }
  expect_recovery_once_the_subscriber_is_back();
  acknowledged(*last);
}

/// An eighth of the filters is more than the reserve. A session's changes lie in every segment, so no events are freed
/// until a snapshot has replaced those. The parameter is the size of each disk, in KiB.
class FiltersOfManyTimesTheReserve : public SmallDisks, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(, FiltersOfManyTimesTheReserve, testing::Values(4340, 4400, 4800));

TEST_P(FiltersOfManyTimesTheReserve, AreStillWrittenAgainOnAFullDisk) {
  plan.brokers_in_site = {2};
  plan.shape = {1, 1, 1, 1};
  plan.settings[setting::segment_bytes] = 32 << 10;
  plan.disk_bytes = GetParam() << 10;
  begin();
  cluster->history().disk_was_full = true;
  absent = &subscriber("absent", "a2");
  acknowledged(absent->subscribe(1, topic_is("red")));
  absent->app().kill();
  Subscriber& sub = subscriber("large", "a1");
  for (int id = 1; id <= 500; ++id) acknowledged(sub.subscribe(id, topic_is(std::string(4000, 'x'))));
  pass(10s);
  pubs.push_back(&publisher("feed", "a1"));
  for (int count = 0;; ++count) {
    const Publication& event = pubs[0]->publish({.topic = "red", .payload_bytes = 2000});
    sub.modify(1, topic_is(std::to_string(count)));
    pass(20ms);
    if (event.answered == kNotYet) pass(10s);
    if (event.answered == kNotYet || event.refused()) break;
  }
  expect_recovery_once_the_subscriber_is_back();
}

/// Each event is a quarter of the reserve. The primary has plenty of room, and learns that its backup has none only
/// from the answers to entries that it has sent.
TEST_F(SmallDisks, HaveRoomForABurstOfLargeEventsOnTheBackup) {
  plan.brokers_in_site = {2};
  plan.shape = {1, 1, 1, 1};
  begin();
  cluster->history().disk_was_full = true;
  primary().drive().make_roomy();
  absent = &subscriber("absent", "a2");
  acknowledged(absent->subscribe(1, topic_is("red")));
  absent->app().kill();
  pubs.push_back(&publisher("feed", "a1"));
  const Publication* last = nullptr;
  for (int count = 0; count < 64; ++count) last = &pubs[0]->publish({.topic = "red", .payload_bytes = kReserve / 4});
  pass(20s);
  ASSERT_FALSE(backup().drive().has_run_out());
  expect_recovery_once_the_subscriber_is_back();
  answered(*last);
}

TEST_F(SmallDisks, DoNotKeepWritingTheSameSnapshotsWhileTheyAreFull) {
  constexpr int kSessions = 24, kFilterBytes = 10'000;
  plan.brokers_in_site = {2};
  plan.shape = {1, 1, 1, 4};
  begin();
  cluster->history().disk_was_full = true;
  absent = &subscriber("absent", "a2");
  acknowledged(absent->subscribe(1, topic_is("red")));
  absent->app().kill();
  for (int number = 0; number < kSessions; ++number) {
    Subscriber& sub = subscriber(fmt::format("large-{}", number), number % 2 == 0 ? "a1" : "a2");
    acknowledged(sub.subscribe(1, topic_is(std::string(kFilterBytes, 'x'))));
  }
  pass(5s);
  pubs.push_back(&publisher("feed", "a1"));
  while (!answered(pubs[0]->publish({.topic = "red", .payload_bytes = 1000})).refused()) pass(10ms);
  const auto written = [this] {
    std::uint64_t segments = 0;
    for (Machine* machine : cluster->machines()) segments += machine->drive().files().rbegin()->first;
    return segments * plan.settings[setting::segment_bytes];
  };
  pass(30s);
  const std::uint64_t before = written();
  pass(20s);
  EXPECT_EQ(written(), before);
  expect_recovery_once_the_subscriber_is_back();
}

/// Both brokers hold a session whose filters take that percentage of their room. On a disk, that is what is left beside
/// the room to write them again. Nobody is behind.
class CrowdedBrokers : public Story, public testing::WithParamInterface<std::tuple<bool, int>> {};
INSTANTIATE_TEST_SUITE_P(, CrowdedBrokers, testing::Combine(testing::Bool(), testing::Values(45, 60, 75)));

TEST_P(CrowdedBrokers, RefuseNoPublishWhileTheyWriteTheFiltersAgain) {
  constexpr std::uint64_t kRoom = 1 << 20, kReserve = 128 << 10;
  const auto [is_disk_the_limit, percent] = GetParam();
  const std::uint64_t filter_bytes = kRoom * percent / 100;
  plan.brokers_in_site = {2};
  plan.shape = {1, 1, 1, 1};
  plan.settings[setting::segment_bytes] = 16 << 10;
  plan.settings[setting::disk_reserve_bytes] = kReserve;
  if (is_disk_the_limit)
    plan.disk_bytes = kReserve + kRoom + filter_bytes;
  else
    plan.settings[setting::retention_bytes] = kRoom;
  begin();
  cluster->history().disk_was_full = true;
  Subscriber& sub = subscriber("large", "a1");
  for (std::uint64_t id = 1; id <= filter_bytes / 4096; ++id)
    acknowledged(sub.subscribe(SubscriptionId(id), topic_is(std::string(4000, 'x'))));
  Publisher& pub = publisher("feed", "a1");
  pass(10s);

  std::vector<const Publication*> events;
  for (; events.size() < 3000; pass(20ms)) events.push_back(&pub.publish({.topic = "red", .payload_bytes = 500}));
  EXPECT_EQ(std::ranges::count_if(events, [this](const Publication* event) { return answered(*event).refused(); }), 0);
  EXPECT_FALSE(world.counts().contains("disk.ran_out"));
}

TEST_F(SmallDisks, HaveRoomForTheProgressOfManySessionsThatKeepComingBack) {
  begin_filled(50);
  App& app = app_near("a1");
  std::vector<Subscriber*> subs;
  for (int number = 0; number < 40; ++number) {
    subs.push_back(&app.subscriber(cluster->new_session(fmt::format("{:0100}", number))));
    acknowledged(subs.back()->subscribe(1, topic_is("blue")));
  }
  for (int round = 0; round < 100; ++round) {
    for (Publisher* pub : pubs) pub->publish({.topic = "red", .payload_bytes = 1000});
    pass(100ms);
  }
  keep_publishing(5s, 50ms);
  ASSERT_GT(cluster->report().totals["publishers_awaiting_room"], 0);
  for (int round = 0; round < 50; ++round) {
    for (Subscriber*& sub : subs) {
      sub->drop();
      sub = &app.subscriber(sub->life());
    }
    pass(30ms);
  }
  expect_recovery_once_the_subscriber_is_back();
}

/// Opening takes a log entry, for which there is no room.
TEST_F(SmallDisks, AnswerAPublisherThatOpensWhileTheyAreExhausted) {
  begin_filled(110);
  for (int second = 0; cluster->report().totals["publishers_awaiting_room"] < pubs.size(); ++second) {
    ASSERT_LT(second, 60);
    keep_publishing(1s, 50ms);
  }
  // The first few may fit in what happens to be left.
  bool is_answered = true;
  for (int opened = 0; opened < 200 && is_answered; ++opened) {
    pubs[0]->app().kill();
    pubs[0] = &app_near("a1").publisher(pubs[0]->name());
    const Publication& event = pubs[0]->publish({"red"});
    is_answered = world.run_until([&] { return event.answered != kNotYet; }, 30s, 10ms);
  }
  EXPECT_TRUE(is_answered);
  expect_recovery_once_the_subscriber_is_back();
}

TEST_F(SmallDisks, KeepRoomIfManySessionsConfirmTheirChangesAtOnce) {
  begin_filled(50);
  App& app = app_near("a1");
  std::vector<Subscriber*> subs;
  for (int number = 0; number < 150; ++number) {
    subs.push_back(&app.subscriber(cluster->new_session(fmt::format("late-{}", number))));
    acknowledged(subs.back()->subscribe(1, topic_is("blue")));
  }
  app.set_confirming(false);
  until_received(*subs.back(), pubs[0]->publish({"blue"}));
  for (Subscriber* sub : subs) sub->subscribe(2, topic_is(std::string(8000, 'x')));
  pass(30s);
  app.set_confirming(true);
  pass(5s);
  EXPECT_FALSE(world.counts().contains("disk.ran_out"));
  for (Machine* machine : cluster->machines()) machine->drive().set_capacity(1 << 30);
  expect_recovery_once_the_subscriber_is_back();
}

TEST_F(SmallDisks, KeepRoomIfChangesAreConfirmedOneByOneAfterTheyHaveFilled) {
  begin_filled(0);
  std::vector<Subscriber*> subs;
  for (int number = 0; number < 30; ++number) {
    subs.push_back(&subscriber(fmt::format("late-{}", number), "a1"));
    acknowledged(subs.back()->subscribe(1, topic_is("blue")));
    subs.back()->app().set_confirming(false);
  }
  until_received(*subs.back(), pubs[0]->publish({"blue"}));
  std::vector<const Change*> changes(subs.size());
  std::ranges::transform(subs, changes.begin(),
                         [](Subscriber* sub) { return &sub->subscribe(2, topic_is(std::string(8000, 'x'))); });
  for (int round = 0; round < 300; ++round, pass(100ms))
    for (Publisher* pub : pubs) pub->publish({.topic = "red", .payload_bytes = 500});
  for (Subscriber* sub : subs) {
    sub->app().set_confirming(true);
    pass(2s);
  }
  expect_recovery_once_the_subscriber_is_back();
  for (const Change* change : changes) acknowledged(*change);
}

class SmallDisksThatRunOut : public SmallDisks {
 protected:
  void TearDown() override { Story::TearDown(); }  // NOLINT(bugprone-parent-virtual-call)
};

TEST_F(SmallDisksThatRunOut, StillDoIfEventsAreLargerThanTheReserve) {
  begin_filled(70);
  for (Publisher* pub : pubs) pub->publish({.topic = "red", .payload_bytes = 150'000});
  pass(5s);
  EXPECTED_TO_FAIL(EXPECT_FALSE(world.counts().contains("disk.ran_out")), "Actual: true");
  for (Machine* machine : cluster->machines()) machine->drive().set_capacity(1 << 30);
  expect_recovery_once_the_subscriber_is_back();
}

TEST_F(SmallDisks, EndNoSession) {
  begin_filled(110);
  pass(5min);
  expect_recovery_once_the_subscriber_is_back();
}

/// The absent session fits within each broker's budget, but not together with
/// the history of a third stream. The disks fill slowly, because fast growth lowers the budget.
class SmallDisksAndAFailover : public SmallDisks {
 protected:
  void restart_in_turn(const std::vector<Machine*>& machines) {
    for (Machine* machine : machines) {
      pass(30s);
      restart({machine});
    }
    pass(30s);
  }
};

TEST_F(SmallDisksAndAFailover, EndNoSessionForHistoryThatAFailoverBrought) {
  begin_filled(70, 8s);
  broker("a1").crash();
  keep_publishing(60s, 20s);
  EXPECT_GT(most_used(), kRoom * 90 / 100);
  broker("a1").start();
  pass(30s);
  expect_recovery_once_the_subscriber_is_back();
}

TEST_F(SmallDisksAndAFailover, EndNoSessionWhenTheBrokersWithThatHistoryRestart) {
  begin_filled(71, 8s);
  broker("a1").crash();
  restart_in_turn({&broker("a2"), &broker("a3")});
  broker("a1").start();
  expect_recovery_once_the_subscriber_is_back();
}

/// The broker that returns begins a copy of the third stream too, among the history of its own two, and gives it up.
TEST_F(SmallDisksAndAFailover, EndNoSessionForTheRoomThatADiscardedCopyTook) {
  begin_filled(76, 8s);
  broker("a2").crash();
  restart_in_turn({&broker("a1"), &broker("a3")});
  broker("a2").start();
  pass(60s);
  expect_recovery_once_the_subscriber_is_back();
}

/// The stream keeps about 200 kB for a session that is away.
class LongHistory : public Story {
 protected:
  void SetUp() override {
    plan.settings[setting::segment_bytes] = 8 << 10;
    plan.settings[setting::disk_reserve_bytes] = 64 << 10;
    begin();
    cluster->history().disk_was_full = true;
    absent = &subscriber();
    acknowledged(absent->subscribe(1, topic_is("red")));
    absent->app().kill();
    first_pub = &publisher();
    publish_bulk(*first_pub, "red", 200);
  }
  void TearDown() override {
    if (absent) successor(*absent);
    Story::TearDown();
  }

  Subscriber* absent = nullptr;
  Publisher* first_pub = nullptr;
};

TEST_F(LongHistory, FailsOverToABrokerWhereItFits) {
  replacement().drive().set_capacity(plan.settings[setting::disk_reserve_bytes] + 100'000);
  pass(1s);
  kill_for_good(backup());
  pass(1s);
  EXPECT_EQ(holder(kStream, "backup").name(), "a4");
  until_replicated();
}

/// The primary has it all in memory, so no reply is cut short by a read from the disk.
class CachedHistory : public LongHistory {
 protected:
  CachedHistory() { plan.settings[setting::cache_bytes] = 1 << 20; }
};

/// At one chunk for each round trip, the 50 chunks would take ten seconds.
TEST_F(CachedHistory, IsCopiedToAFarSiteInFewRoundTrips) {
  for (Machine* machine : cluster->machines())
    if (machine->host().site == 1) machine->host().distance = 100ms;
  for (const char* name : {"a3", "a4"}) {
    drain(broker(name));
    until([&] { return cluster->report().roles_of(name) == 0; }, "the drain");
  }
  pass(10s);  // The brokers measure the new round trips.
  backup().crash();
  const auto new_backup = [&]() -> std::optional<ClusterReport::Copy> {
    const ClusterReport report = cluster->report();
    const ClusterReport::Copy* copy = report.find(kStream, "backup");
    return copy ? std::optional(*copy) : std::nullopt;
  };
  until([&] { return new_backup().has_value(); }, "a new backup");
  ASSERT_EQ(broker(new_backup()->broker).host().site, 1);
  pass(4s);
  EXPECT_TRUE(new_backup().value().complete);
  backup().start();
}

TEST_F(LongHistory, MovesOnFromABackupThatIsTooSmallOnceAnotherHasRoom) {
  for (Machine* machine : cluster->machines())
    if (machine != &primary() && machine != &backup())
      machine->drive().set_capacity(plan.settings[setting::disk_reserve_bytes] + 100'000);
  pass(1s);
  kill_for_good(backup());
  pass(10s);
  acknowledged(publisher("another").publish({"red"}));
  broker("b2").drive().make_roomy();
  until_replicated();
  EXPECT_EQ(holder(kStream, "backup").name(), "b2");
}

TEST_F(LongHistory, IsFreedByAFormerHolderWhoseDiskHasNoFreeByte) {
  const std::uint64_t used = backup().drive().used_bytes();
  backup().drive().set_capacity(used / 2);
  until([&] { return backup().drive().has_run_out(); }, "a flush to wait");
  until([&] { return !backup().drive().has_run_out(); }, "the flush to end");
  EXPECT_LT(backup().drive().used_bytes(), used / 2);
}

/// The new backup has the stream's state, and not one of its entries.
TEST_F(LongHistory, IsPassedOnByABackupWithoutRoomThatHasNoEntryYet) {
  for (Machine* machine : cluster->machines())
    if (machine != &primary() && machine != &backup())
      machine->drive().set_capacity(plan.settings[setting::disk_reserve_bytes] + 100'000);
  pass(1s);
  bool is_replaced = false;
  cluster->on_notice = [&](Machine& machine, std::string_view what) {
    if (what == "snapshot_installed") hold(primary().host(), machine.host());
    is_replaced |= &machine == &primary() && what == "backup_replaced";
  };
  backup().crash();
  until([&] { return is_replaced; }, "a new backup");
  cluster->on_notice = {};
  kill_for_good(primary());
  backup().start();
  pass(10s);
  release_all();
  acknowledged(publisher("another").publish({"red"}));
  EXPECT_EQ(holder(kStream, "primary").name(), backup().name());
}

/// No broker has room to replace the backup, which is down, so the new backup has only the latest entries.
class BackupWithoutHistory : public LongHistory {
 protected:
  void SetUp() override {
    LongHistory::SetUp();
    for (Machine* machine : cluster->machines())
      if (machine != &primary() && machine != &backup())
        machine->drive().set_capacity(plan.settings[setting::disk_reserve_bytes] + 100'000);
    pass(1s);
    backup().crash();
    pass(10s);
    stand_in = &holder(kStream, "backup");
    pub = &publisher("another");
    acknowledged(pub->publish({"red"}));
    primary().drive().back_up();
    acknowledged(pub->publish({"red"}));
  }
  void restart_primary_after(Damage damage) {
    primary().crash(Crash::power_cut);
    primary().drive().damage(damage);
    primary().start();
  }

  Machine* stand_in = nullptr;
  Publisher* pub = nullptr;
};

TEST_F(BackupWithoutHistory, GivesARestartedPrimaryTheEntriesThatItsDiskHasLost) {
  restart_primary_after(Damage::rolled_back);
  acknowledged(pub->publish({"red"}));
}

TEST_F(BackupWithoutHistory, DoesSoAfterARestartOfItsOwn) {
  stand_in->crash(Crash::power_cut);
  restart_primary_after(Damage::rolled_back);
  stand_in->start();
  acknowledged(pub->publish({"red"}));
}

TEST_F(BackupWithoutHistory, TakesOverFromAnEmptiedPrimaryOnceItHasRoomForTheFormerBackupsHistory) {
  restart_primary_after(Damage::emptied);
  backup().start();
  pass(20s);
  stand_in->drive().make_roomy();
  acknowledged(pub->publish({"red"}));
}

TEST_F(BackupWithoutHistory, HandsTheLogToTheFormerBackupWhenThePrimaryIsLost) {
  kill_for_good(primary());
  backup().start();
  acknowledged(pub->publish({"red"}));
  EXPECT_EQ(holder(kStream, "primary").name(), backup().name());
}

TEST_F(BackupWithoutHistory, HandsItOverWhenTheFormerBackupReturnsLongAfterThePrimaryWasEmptied) {
  restart_primary_after(Damage::emptied);
  pass(1min);
  backup().start();
  acknowledged(pub->publish({"red"}));
}

TEST_F(BackupWithoutHistory, HandsItToAThirdBrokerIfTheFormerBackupHasNoRoomForWhatItMissed) {
  publish_bulk(*pub, "red", 50);
  kill_for_good(primary());
  backup().drive().set_capacity(backup().drive().used_bytes() + 16'000);
  backup().start();
  const Publication& event = pub->publish({"red"});
  pass(10s);
  broker("b2").drive().make_roomy();
  pass(1min);
  acknowledged(event);
  EXPECT_EQ(holder(kStream, "primary").name(), "b2");
}

/// The history is far away, so the transferee reports to its source long before it can learn whether that now fits.
TEST_F(BackupWithoutHistory, HandsItToABrokerThatLackedRoomWhenItWasLastInvited) {
  backup().host().distance = 20ms;
  publish_bulk(*pub, "red", 50);
  kill_for_good(primary());
  backup().drive().set_capacity(backup().drive().used_bytes() + 16'000);
  bool has_lacked_room = false;
  cluster->on_notice = [&](Machine& machine, std::string_view what) {
    has_lacked_room |= &machine == &broker("b2") && what == "no_room_for_history";
  };
  backup().start();
  const Publication& event = pub->publish({"red"});
  until([&] { return has_lacked_room; }, "b2 to find that the history does not fit");
  cluster->on_notice = {};
  pass(10s);
  broker("b2").drive().make_roomy();
  pass(3min);
  acknowledged(event);
  EXPECT_EQ(holder(kStream, "primary").name(), "b2");
}

/// The only copy of an old event is damaged, so the transferee can never complete its own.
TEST_F(BackupWithoutHistory, LeavesTheOperatorToRecoverTheLogOnATransfereeThatLacksAnEntry) {
  absent->life().may_end_with = Code::data_lost;
  for (Publisher* open : {first_pub, pub}) open->app().kill();
  kill_for_good(primary());
  std::vector<StoredRecord> events = records_on(backup().drive());
  std::erase_if(events, [](const StoredRecord& record) {
    return record.log != LogId{0} || !record.is_entry() || record.location.length < 1000;
  });
  spoil(backup().drive(), events.at(events.size() / 2), world.random());
  backup().start();
  pass(20s);
  const char* const start_afresh = R"({"op":"recover","log":"stream-0","empty":true})";
  EXPECT_THAT(cluster->ask(*stand_in, start_afresh), HasSubstr("recover the log on " + backup().name()));
  command(backup(), start_afresh);
  acknowledged(publisher("third").publish({"red"}));
  Subscriber& back = successor(*std::exchange(absent, nullptr));
  EXPECT_EQ(ending_of(back), Code::data_lost);
  EXPECT_EQ(back.received().size(), events.size() / 2);
}

/// One of the two loses power, or the primary comes back, at each moment of the handover in turn.
class InterruptedTransferee : public BackupWithoutHistory, public testing::WithParamInterface<std::tuple<int, int>> {};
INSTANTIATE_TEST_SUITE_P(, InterruptedTransferee, testing::Combine(testing::Range(0, 3), testing::Range(0, 6)));

TEST_P(InterruptedTransferee, LosesNothing) {
  const auto [victim, moment] = GetParam();
  primary().crash(Crash::power_cut);
  const Publication& event = pub->publish({"red"});
  backup().start();
  until([this] { return world.counts().contains("broker.transferee_chosen"); }, "a transferee to be chosen");
  pass(moment * 600us);
  Machine& machine = *std::array{&primary(), &backup(), stand_in}[victim];
  if (machine.up()) machine.crash(Crash::power_cut);
  machine.start();
  // A holder that restarts while its partner is down needs that partner.
  if (&machine == stand_in) primary().start();
  pass(10s);
  acknowledged(event);
  primary().start();
}

/// The same with random faults in quick succession, while events flow. At most one disk is lost.
class HarriedTransferee : public BackupWithoutHistory, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(, HarriedTransferee, testing::Range(0, 12));

TEST_P(HarriedTransferee, LosesNothing) {
  std::mt19937 random(GetParam());
  const std::array machines{&primary(), &backup(), stand_in, &broker("b2")};
  const auto any = [&] { return machines[random() % machines.size()]; };
  const auto go_on = [&](Duration longest) {
    for (int step = 0; step < 3; ++step) {
      pub->publish({"red"});
      pass(longest * (random() % 100) / 300);
    }
  };
  if (random() % 2) broker("b2").drive().make_roomy();
  go_on(2ms);
  const int loss = random() % 4;
  if (loss == 0) primary().crash(Crash::power_cut);
  if (loss == 1) isolate(primary());
  if (loss == 2) restart_primary_after(Damage::emptied);
  if (loss == 3) restart_primary_after(Damage::rolled_back);
  backup().start();
  world.run_until([this] { return world.counts().contains("broker.transferee_chosen"); }, 5s, 100us);
  for (int fault = 0; fault < 8; ++fault) {
    go_on(std::array<Duration, 3>{2ms, 20ms, 2s}[random() % 3]);
    Machine& machine = *any();
    const int kind = random() % 7;
    if (kind < 2 && machine.up() && !(loss == 2 && &machine == stand_in)) machine.crash(Crash::power_cut);
    if (kind > 0 && kind < 4 && !machine.up()) machine.start();
    if (kind == 4) hold(machine.host(), any()->host());
    if (kind == 5) isolate(machine);
    if (kind == 6) release_all();
  }
  release_all();
  for (Machine* machine : cluster->machines()) {
    if (!machine->up()) machine->start();
    machine->drive().make_roomy();
  }
  pass(20s);
  acknowledged(pub->publish({"red"}));
}

TEST_F(BackupWithoutHistory, IsReplacedByABrokerWhereTheHistoryJustFitsAndNoSessionIsEnded) {
  pass(70s);
  broker("b2").drive().set_capacity(plan.settings[setting::disk_reserve_bytes] +
                                    primary().drive().used_bytes() * 108 / 100);
  pass(60s);
  EXPECT_EQ(holder(kStream, "backup").name(), "b2");
}

}  // namespace
}  // namespace weir::sim
