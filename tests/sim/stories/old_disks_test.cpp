// Both copies of a log are old or gone, and no operator has said so. No ID may be used again, and whoever has evidence
// of the loss must have it told.

#include "core/cluster/placements.h"
#include "core/directory/keys.h"
#include "core/log/placement/saved_marks.h"
#include "ports/name_keys.h"
#include "protocol/directory_value.h"
#include "tests/sim/stories/story.h"
#include "tests/support/known_issue.h"

namespace weir::sim {
namespace {

constexpr const char* kGroup = "sessions-b5-0";

class BothDisksAreOld : public Story {
 protected:
  void back_up(const std::string& log) {
    pass(1s);
    holders = {&holder(log, "primary"), &holder(log, "backup")};
    for (Machine* machine : holders) machine->drive().back_up();
    keys_at_backup = cluster->etcd().keys();
  }
  /// What is lost is so recent that no saved mark shows it. Only readers and running clients have evidence.
  void restore() {
    for (Machine* machine : holders) machine->crash();
    forget_later_marks();
    start_with_old_disks();
  }
  void forget_later_marks() {
    for (const auto& [key, value] : std::map(cluster->etcd().keys()))
      if (key.starts_with(kSavedMarkKeys)) cluster->etcd().plant(key, keys_at_backup[key].bytes);
  }
  void start_with_old_disks() {
    for (Machine* machine : holders) machine->crash();
    for (Machine* machine : holders) machine->drive().damage(Damage::rolled_back);
    for (Machine* machine : holders) machine->start();
  }
  void let_marks_be_written() { pass(6s); }
  void expect_it_to_wait(const std::string& log) {
    pass(10s);
    EXPECT_TRUE(std::ranges::none_of(cluster->report().logs.at(log), &ClusterReport::Copy::in_sync));
  }
  /// Neither copy may pass for the whole log, even on an operator's order, while any broker might have more.
  void recover_the_waiting(const std::string& log) {
    expect_it_to_wait(log);
    broker("b3").crash();
    for (Machine* machine : holders)
      EXPECT_THAT(cluster->ask(*machine, fmt::format(R"({{"op":"recover","log":"{}"}})", log)),
                  testing::HasSubstr("missing saved entries"));
    broker("b3").start();
    command(*holders[0], fmt::format(R"({{"op":"recover","log":"{}","empty":true}})", log));
  }
  /// The session is away, and has changed its filter since the backup.
  Subscriber& absent_since_a_change() {
    begin();
    Subscriber& sub = reader("desk");
    back_up(kGroup);
    acknowledged(sub.modify(1, topic_is("red")));
    sub.app().kill();
    return sub;
  }
  /// The session is owed every event, and may be told of a loss.
  Subscriber& reader(std::string name, std::string_view near = "b5") {
    Subscriber& sub = subscriber(std::move(name), near);
    sub.life().may_end_with = Code::data_lost;
    acknowledged(sub.subscribe(1, everything()));
    return sub;
  }
  const Publication& publish_once(std::string_view near = "a4") {
    Publisher& pub = publisher("feed", near);
    const Publication& event = acknowledged(pub.publish({"red"}));
    pub.app().kill();
    return event;
  }
  /// Has the checkers take the event for one that was never acknowledged, since every record of it is destroyed.
  void excuse(const Publication& lost) { cluster->history().events[lost.serial].answered = kNotYet; }

  std::array<Machine*, 2> holders{};
  std::map<std::string, Store::Value> keys_at_backup;
};

TEST_F(BothDisksAreOld, ANameThatTheyLackGetsNoIdAgain) {
  begin();
  back_up(kStream);
  const Publication& lost = publish_once();
  EXPECT_EQ(lost.number, 1u);
  restore();
  EXPECT_GT(publish_once().number, lost.number);
}

TEST_F(BothDisksAreOld, NorDoesOneWhoseIdsHaveJumpedSince) {
  begin();
  publish_once();
  drain(primary());  // The next process of the name begins a million further on.
  pass(5s);
  back_up(kStream);
  const Publication& lost = publish_once();
  restore();
  EXPECT_GT(publish_once().number, lost.number);
}

TEST_F(BothDisksAreOld, EverySessionThatWasOwedTheLostEventsIsToldAndNoOther) {
  begin();
  Subscriber &present = reader("present"), &absent = reader("absent");
  absent.app().kill();
  const Publication& kept = publish_once();
  back_up(kStream);
  until_received(present, publish_once());
  restore();
  EXPECT_EQ(ending_of(present), Code::data_lost);

  Subscriber& fresh = subscriber("fresh");
  acknowledged(fresh.subscribe(1, everything()));
  fresh.app().kill();
  const Publication& later = publish_once();
  // The next primary has only a snapshot to go by.
  for (Machine* machine : holders) {
    until_replicated();
    drain(*machine);
    pass(10s);
  }
  until_received(successor(fresh), later);
  Subscriber& back = successor(absent);
  EXPECT_EQ(ending_of(back), Code::data_lost);
  EXPECT_THAT(back.received(), testing::ElementsAre(kept.serial));
}

TEST_F(BothDisksAreOld, ASessionIsToldThoughItsOwnRelayKnowsOfNoLoss) {
  begin();
  Subscriber &behind = reader("behind"), &ahead = reader("ahead", "a4");
  back_up(kStream);
  hold(primary().host(), relay().host());
  until_received(ahead, publish_once());
  // What was held back must not arrive later, and a reset loses only some of it.
  for (Socket* socket : cluster->network().open_sockets())
    if (socket->host == &relay().host() && socket->peer->host == &primary().host()) socket->inbound.clear();
  reset_link(primary(), relay());
  for (Machine* machine : holders) machine->crash();
  pass(100ms);
  release_all();
  for (Machine* machine : holders) machine->drive().damage(Damage::rolled_back);
  for (Machine* machine : holders) machine->start();
  // Those who know of the loss are heard a little later than the others.
  for (const char* name : {"a3", "a4"}) broker(name).host().distance = 50ms;
  EXPECT_EQ(ending_of(ahead), Code::data_lost);
  EXPECT_EQ(ending_of(behind), Code::data_lost);
  EXPECT_THAT(behind.received(), testing::IsEmpty());
}

TEST_F(BothDisksAreOld, ARunningPublisherIsToldOfALossAndNotOfARival) {
  begin();
  Publisher& pub = publisher();
  back_up(kStream);
  acknowledged(pub.publish({"red"}));
  restore();
  EXPECT_EQ(ending_of(pub), Code::data_lost);
  cluster->history().publishers.at("feed").back().ending.reset();  // The checkers allow no publisher that ending.
}

TEST_F(BothDisksAreOld, ARunningSessionWhoseChangeTheyLackIsTold) {
  begin();
  Subscriber& sub = reader("desk");
  back_up(kGroup);
  acknowledged(sub.modify(1, topic_is("red")));
  restore();
  EXPECT_EQ(ending_of(sub), Code::data_lost);
  EXPECT_EQ(ending_of(successor(sub)), Code::data_lost);
}

TEST_F(BothDisksAreOld, AnAbsentSessionThatTheyLackIsTold) {
  begin();
  back_up(kGroup);
  Subscriber& sub = reader("desk");
  sub.app().kill();
  let_marks_be_written();
  start_with_old_disks();
  recover_the_waiting(kGroup);
  EXPECT_EQ(ending_of(successor(sub)), Code::data_lost);
}

TEST_F(BothDisksAreOld, AnAbsentSessionDoesNotGoBackToItsOldFilters) {
  Subscriber& sub = absent_since_a_change();
  let_marks_be_written();
  start_with_old_disks();
  recover_the_waiting(kGroup);
  EXPECT_EQ(ending_of(successor(sub)), Code::data_lost);
}

TEST_F(BothDisksAreOld, ACleanStopLeavesNothingThatTheMarkDoesNotShow) {
  begin();
  Subscriber& sub = reader("desk");
  let_marks_be_written();
  back_up(kGroup);
  acknowledged(sub.modify(1, topic_is("red")));
  pass(500ms);  // A mark has just been written, so the next is not due.
  for (Machine* machine : holders) machine->drive().back_up();
  acknowledged(sub.modify(1, topic_is("blue")));
  sub.app().kill();
  for (Machine* machine : holders) machine->stop();
  pass(500ms);
  start_with_old_disks();
  recover_the_waiting(kGroup);
  EXPECT_EQ(ending_of(successor(sub)), Code::data_lost);
}

TEST_F(BothDisksAreOld, TheLogStillWaitsAfterARebuildOfEtcdAndAnotherRestart) {
  Subscriber& sub = absent_since_a_change();
  let_marks_be_written();
  start_with_old_disks();
  expect_it_to_wait(kGroup);
  command(broker("a3"), R"({"op":"rebuild","replace":0})");
  pass(10s);
  for (Machine* machine : holders) machine->crash();
  for (Machine* machine : holders) machine->start();
  recover_the_waiting(kGroup);
  EXPECT_EQ(ending_of(successor(sub)), Code::data_lost);
}

TEST_F(BothDisksAreOld, AMarkThatEtcdHadLostHasBeenWrittenAgain) {
  Subscriber& sub = absent_since_a_change();
  let_marks_be_written();
  cluster->etcd().lose_data();
  pass(15s);
  start_with_old_disks();
  recover_the_waiting(kGroup);
  EXPECT_EQ(ending_of(successor(sub)), Code::data_lost);
}

TEST_F(BothDisksAreOld, ARunningSessionThatTheyLackIsToldOfALoss) {
  begin();
  back_up(kGroup);
  Subscriber& sub = reader("desk");
  let_marks_be_written();
  start_with_old_disks();
  recover_the_waiting(kGroup);
  EXPECT_EQ(ending_of(sub), Code::data_lost);
}

/// This needs no order among claims, which a name has only for its first 16,384 holders.
TEST_F(BothDisksAreOld, TheMarkAloneShowsThatAProcessWasForgotten) {
  begin();
  Subscriber& earlier = reader("desk");
  back_up(kGroup);
  earlier.app().kill();
  Subscriber& sub = successor(earlier);
  let_marks_be_written();
  start_with_old_disks();
  recover_the_waiting(kGroup);
  EXPECT_EQ(ending_of(sub), Code::data_lost);
}

/// The log still names the earlier process.
TEST_F(BothDisksAreOld, ASessionsProcessThatTheyLackIsToldOfALossAndNotOfARival) {
  begin();
  Subscriber& earlier = reader("desk");
  back_up(kGroup);
  earlier.app().kill();
  Subscriber& sub = successor(earlier);
  acknowledged(sub.subscribe(2, topic_is("red")));
  restore();
  EXPECT_EQ(ending_of(sub), Code::data_lost);
  EXPECT_EQ(ending_of(successor(sub)), Code::data_lost);
}

TEST_F(BothDisksAreOld, APublishersProcessThatTheyLackIsToldOfALossAndNotOfARival) {
  begin();
  publish_once();
  back_up(kStream);
  Publisher& pub = publisher();
  acknowledged(pub.publish({"red"}));
  restore();
  EXPECT_EQ(ending_of(pub), Code::data_lost);
  cluster->history().publishers.at("feed").back().ending.reset();  // The checkers allow no publisher that ending.
}

/// The only brokers that have read the event are a3 and a4, which are down when the session returns.
TEST_F(BothDisksAreOld, ASessionIsToldThoughAllWhoReadTheLostEventAreDown) {
  begin();
  Subscriber& absent = reader("absent");
  absent.app().kill();
  back_up(kStream);
  hold(primary().host(), relay().host());
  publish_once();
  reset_link(primary(), relay());  // What was held back must not arrive later.
  for (const char* name : {"a3", "a4"}) broker(name).crash();
  for (Machine* machine : holders) machine->stop();
  pass(500ms);
  reset_link(primary(), relay());
  start_with_old_disks();
  release_all();
  recover_the_waiting(kStream);
  EXPECT_EQ(ending_of(successor(absent)), Code::data_lost);
  for (const char* name : {"a3", "a4"}) broker(name).start();
}

TEST_F(BothDisksAreOld, NoIdIsUsedAgainAfterAThousandRecoveries) {
  begin();
  const Directory::Value stored = directory::value_from(0, cluster->etcd().keys().at("streams/0"));
  Placement placement = decode_directory_value<Placement>(stored.bytes).value();
  placement.recovery_count = 1022;
  cluster->etcd().plant("streams/0", directory::stored_as_new(encode_directory_value(placement)));
  for (Machine* machine : {&primary(), &backup()}) machine->crash();
  for (Machine* machine : {&primary(), &backup()}) machine->start();
  pass(5s);
  back_up(kStream);
  const Publication& lost = publish_once();
  restore();
  const Publication& later = publish_once();
  EXPECT_GT(later.number, lost.number);
}

/// Every machine is stopped for a backup, runs for a while, and is then restored from that backup.
class AColdBackup : public BothDisksAreOld {
 protected:
  void restart_all(const std::function<void()>& meanwhile) {
    pass(1s);
    for (Machine* machine : cluster->machines()) machine->crash();
    meanwhile();
    for (Machine* machine : cluster->machines()) machine->start();
    pass(10s);
  }
  void take() {
    restart_all([this] {
      for (Machine* machine : cluster->machines()) machine->drive().back_up();
      cluster->etcd().back_up();
      keys_at_backup = cluster->etcd().keys();
    });
  }
  void put_back(const std::function<void()>& with_etcd) {
    restart_all([&] {
      for (Machine* machine : cluster->machines()) machine->drive().damage(Damage::rolled_back);
      with_etcd();
    });
  }
  Subscriber& reader_of_a_later_event() {
    begin();
    Subscriber& sub = reader("desk");
    take();
    const Publication& lost = publish_once();
    until_received(sub, lost);
    excuse(lost);
    return sub;
  }
};

TEST_F(AColdBackup, EndsARunningSessionThatWouldTakeNewEventsForRepeats) {
  Subscriber& sub = reader_of_a_later_event();
  put_back([this] { cluster->etcd().restore(); });
  EXPECT_EQ(ending_of(sub), Code::data_lost);
}

TEST_F(AColdBackup, DoesSoTooIfEtcdIsEmptied) {
  Subscriber& sub = reader_of_a_later_event();
  put_back([this] { cluster->etcd().lose_data(); });
  EXPECT_EQ(ending_of(sub), Code::data_lost);
}

TEST_F(AColdBackup, DoesSoTooIfThePlacementHasCountedFurther) {
  Subscriber& sub = reader_of_a_later_event();
  put_back([this] { forget_later_marks(); });
  EXPECT_EQ(ending_of(sub), Code::data_lost);
}

TEST_F(AColdBackup, SparesASessionIfOnlyEtcdIsRestored) {
  Subscriber& sub = reader_of_a_later_event();
  restart_all([this] { cluster->etcd().restore(); });
  until_received(sub, publish_once());
}

TEST_F(AColdBackup, HasNoIdUsedAgain) {
  begin();
  take();
  const Publication& lost = publish_once();
  put_back([this] { cluster->etcd().restore(); });
  const Publication& later = publish_once();
  EXPECT_GT(later.number, lost.number);
}

TEST_F(AColdBackup, NorDoIdsFallIfTheClusterHadRestartedSeveralTimesSince) {
  begin();
  publish_once();
  take();
  for (int start = 0; start < 3; ++start) restart_all([] {});
  const Publication& lost = publish_once();
  put_back([this] { cluster->etcd().restore(); });
  EXPECT_GT(publish_once().number, lost.number);
}

TEST_F(AColdBackup, OfAStreamAloneHasNoIdUsedAgainWhateverTheClocksSay) {
  begin();
  for (const Duration error : std::initializer_list<Duration>{24h, 0s, -1'800'000'000s, 0s}) {
    back_up(kStream);
    const Publication& lost = publish_once();
    for (Machine* machine : holders) machine->time_of_day_error = error;
    restore();
    EXPECT_GT(publish_once().number, lost.number);
    until_replicated();
  }
}

/// The backup is a snapshot of running machines, so the session's own group does not restart after it.
TEST_F(AColdBackup, DropsNoNewEventOfASessionIfOnlyItsStreamHasRestartedSince) {
  begin();
  Subscriber& sub = reader("desk");
  pass(1s);
  for (Machine* machine : cluster->machines()) machine->drive().back_up();
  cluster->etcd().back_up();
  for (Machine* machine : {&primary(), &backup()}) machine->crash();
  for (Machine* machine : {&primary(), &backup()}) machine->start();
  pass(5s);
  const Publication& lost = publish_once();
  until_received(sub, lost);
  excuse(lost);
  put_back([this] { cluster->etcd().restore(); });
  const Publication& later = publish_once();
  pass(10s);
  EXPECT_TRUE(sub.ending() == Code::data_lost || sub.received().back() == later.serial);
}

TEST_F(Story, ABusyBrokerWritesItsMarksOnceInFiveSecondsAndNobodyReadsThem) {
  begin();
  Publisher& pub = publisher();
  keep_busy(pub, subscriber());
  pass(10s);
  const std::uint64_t requests = cluster->etcd().requests(), swaps = cluster->etcd().mark_swaps();
  pass(20s);
  const std::uint64_t writes = cluster->etcd().mark_swaps() - swaps;
  EXPECT_GE(writes, 2 * 3u);
  EXPECT_LE(writes, 4 * cluster->machines().size());
  EXPECT_EQ(cluster->etcd().requests(), requests);
}

/// Site a is lost for good, and etcd's contents with it.
class ASiteIsLostWithEtcd : public BothDisksAreOld {
 protected:
  void lose_them(bool keeps_names = false, bool gives_groups_up = true) {
    pass(1s);
    for (const char* name : {"a1", "a2", "a3", "a4"}) kill_for_good(broker(name));
    const auto keys = cluster->etcd().keys();
    cluster->etcd().lose_data();
    for (const auto& [key, value] : keys)
      if (keeps_names && (key.starts_with("sessions/") || key.starts_with("groups/")))
        cluster->etcd().plant(key, value.bytes);
    pass(5s);
    command(broker("b2"), R"({"op":"rebuild","replace":0,"without":["a1","a2","a3","a4"]})");
    pass(15s);
    command(broker("b2"), R"({"op":"recover","log":"stream-0","empty":true})");
    if (gives_groups_up) start_its_groups_afresh();
    pass(10s);
  }
  void start_its_groups_afresh() {
    for (const char* log : {"sessions-a1-0", "sessions-a2-0", "sessions-a3-0", "sessions-a4-0"})
      command(broker("b2"), fmt::format(R"({{"op":"recover","log":"{}","empty":true}})", log));
  }
  /// Writes the bindings among those keys that the rebuilt etcd lacks, as `weir etcd` of earlier builds did.
  void put_names_back(const auto& former_keys) {
    for (const auto& [key, value] : former_keys) {
      const std::string rebuilt = directory::prefix_of(1) + key;
      if (key.starts_with("sessions/") && !cluster->etcd().keys().contains(rebuilt))
        cluster->etcd().plant(rebuilt, directory::stored_as_restored({directory::value_from(0, value).bytes, 1}));
    }
    pass(1s);
    start_its_groups_afresh();
    pass(10s);
  }
  /// Opens a session that the checkers take for a new one, and returns `ok` or why it was refused.
  Code try_to_open(const std::string& name, OpenMode mode = OpenMode::either) {
    Subscriber& sub = app_near("b2").subscriber(cluster->new_session(name), mode);
    until([&] { return sub.opened() || sub.left(); }, "an answer");
    sub.life().may_end_with = sub.ending();
    sub.drop();
    return sub.ending().value_or(Code::ok);
  }
  void erase(const std::string& name) {
    Subscriber& deletion = app_near("b4").subscriber(cluster->new_session(name));
    deletion.erase();
    EXPECT_EQ(ending_of(deletion), Code::closed);
  }
  bool are_names_lost() {
    return cluster->ask(broker("b2"), R"({"op":"membership"})").find(R"("names_lost":true)") != std::string::npos;
  }
  void clear_names_lost() {
    command(broker("b2"), fmt::format(R"({{"op":"clear_names_lost","revision":{}}})",
                                      *cluster->report().membership_revisions.rbegin()));
    pass(2s);
  }
};

TEST_F(ASiteIsLostWithEtcd, ItsPublishersGetNoIdAgain) {
  begin();
  const Publication& first = publish_once();
  lose_them();
  EXPECT_GT(publish_once("b1").number, first.number);
}

TEST_F(ASiteIsLostWithEtcd, ItsRunningSessionsAreTold) {
  begin();
  Subscriber& sub = reader("desk", "a3");
  lose_them();
  EXPECT_EQ(ending_of(sub), Code::data_lost);
}

TEST_F(ASiteIsLostWithEtcd, AbsentSessionsAreToldIfEtcdStillHasTheirNames) {
  begin();
  Subscriber& sub = reader("desk", "a3");
  sub.app().kill();
  lose_them(/*keeps_names=*/true);
  EXPECT_EQ(ending_of(successor(sub)), Code::data_lost);
}

TEST_F(ASiteIsLostWithEtcd, AbsentSessionsAreToldIfTheNamesArePutBackAfterTheRebuild) {
  begin();
  Subscriber& sub = reader("desk", "a3");
  sub.app().kill();
  const auto keys = cluster->etcd().keys();
  lose_them(/*keeps_names=*/false, /*gives_groups_up=*/false);
  put_names_back(keys);
  EXPECT_EQ(ending_of(successor(sub)), Code::data_lost);
}

TEST_F(ASiteIsLostWithEtcd, ASessionIsToldIfItReturnsBeforeItsGroupIsGivenUp) {
  begin();
  Subscriber& sub = reader("desk", "a3");
  sub.app().kill();
  const auto keys = cluster->etcd().keys();
  lose_them(/*keeps_names=*/false, /*gives_groups_up=*/false);
  Subscriber& back = app_near("b2").subscriber(sub.life());
  pass(10s);
  EXPECT_FALSE(back.opened() || back.left());
  put_names_back(keys);
  pass(3s);
  EXPECT_EQ(back.ending(), Code::data_lost);
}

TEST_F(ASiteIsLostWithEtcd, ASessionIsToldIfItsGroupHadBeenStartedAfreshBefore) {
  begin();
  holders = {&holder("sessions-a3-0", "primary"), &holder("sessions-a3-0", "backup")};
  for (Machine* machine : holders) machine->crash();
  for (Machine* machine : holders) machine->drive().damage(Damage::emptied);
  for (Machine* machine : holders) machine->start();
  pass(5s);
  recover_stuck_logs(/*empty=*/true);
  until_replicated();
  Subscriber& sub = reader("desk", "a3");
  sub.app().kill();
  const auto keys = cluster->etcd().keys();
  lose_them(/*keeps_names=*/false, /*gives_groups_up=*/false);
  put_names_back(keys);
  Subscriber& back = successor(sub);
  pass(3s);
  EXPECT_EQ(back.ending(), Code::data_lost);
}

/// No disk of any etcd member is left.
TEST_F(ASiteIsLostWithEtcd, ItsAbsentSessionsAreTold) {
  begin();
  Subscriber& sub = reader("desk", "a3");
  sub.app().kill();
  lose_them();
  Subscriber& back = successor(sub);
  pass(3s);
  EXPECT_EQ(back.ending(), Code::data_lost);
}

TEST_F(ASiteIsLostWithEtcd, AnUnknownNameIsNewOnlyIfItsClientOrTheOperatorSaysSo) {
  begin();
  lose_them();
  EXPECT_EQ(try_to_open("one", OpenMode::resume), Code::no_such_session);
  EXPECT_EQ(try_to_open("one"), Code::data_lost);
  EXPECT_EQ(try_to_open("one", OpenMode::create), Code::ok);
  EXPECT_EQ(try_to_open("one"), Code::ok);
  EXPECT_EQ(try_to_open("~generated"), Code::ok);
  EXPECT_EQ(try_to_open("two"), Code::data_lost);
  clear_names_lost();
  EXPECT_EQ(try_to_open("two"), Code::ok);
}

TEST_F(ASiteIsLostWithEtcd, ItsAbsentSessionsAreToldThoughTheWitnessesHaveChangedSince) {
  begin();
  Subscriber& sub = reader("desk", "a3");
  sub.app().kill();
  lose_them(/*keeps_names=*/false, /*gives_groups_up=*/false);
  const std::string root = cluster->etcd().keys().at(directory::Root::kKey).bytes;
  drain(broker("b3"));
  pass(20s);
  ASSERT_NE(cluster->etcd().keys().at(directory::Root::kKey).bytes, root);
  start_its_groups_afresh();
  pass(10s);
  EXPECT_TRUE(are_names_lost());
  EXPECT_EQ(ending_of(successor(sub)), Code::data_lost);
}

TEST_F(ASiteIsLostWithEtcd, DeletingANameFreesIt) {
  begin();
  ASSERT_EQ(try_to_open("survivor"), Code::ok);
  lose_them();
  for (const char* name : {"unknown", "survivor"}) {
    for (int deletions = 1; deletions <= 2; ++deletions) {
      for (int n = 0; n < deletions; ++n) erase(name);
      pass(1min);
      EXPECT_EQ(try_to_open(name, OpenMode::resume), Code::no_such_session) << name;
      EXPECT_EQ(try_to_open(name), Code::ok) << name;
    }
  }
}

/// etcd has gone back to when an earlier session of that name was in the other site.
TEST_F(ASiteIsLostWithEtcd, AStaleBindingDoesNotHideALostSession) {
  begin();
  ASSERT_EQ(try_to_open("desk"), Code::ok);
  const auto keys = cluster->etcd().keys();
  erase("desk");
  pass(1s);
  Subscriber& sub = reader("desk", "a3");
  sub.app().kill();
  lose_them(/*keeps_names=*/false, /*gives_groups_up=*/false);
  put_names_back(keys);
  EXPECT_EQ(ending_of(successor(sub)), Code::data_lost);
  EXPECT_EQ(try_to_open("desk"), Code::data_lost);
  erase("desk");
  EXPECT_EQ(try_to_open("desk"), Code::ok);
}

TEST_F(ASiteIsLostWithEtcd, ALaterRebuildThatLosesNothingDoesNotSayAgainThatNamesAreLost) {
  begin();
  lose_them();
  EXPECT_TRUE(are_names_lost());
  clear_names_lost();
  command(broker("b2"), R"({"op":"rebuild","replace":1})");
  pass(10s);
  EXPECT_EQ(try_to_open("desk"), Code::ok);
  EXPECT_FALSE(are_names_lost());
}

/// Once the groups have been given up, only etcd has the names of their sessions.
TEST_F(ASiteIsLostWithEtcd, ItsAbsentSessionsAreToldThoughEtcdIsLostOnlyAfterwards) {
  begin();
  Subscriber& sub = reader("desk", "a3");
  sub.app().kill();
  pass(1s);
  for (const char* name : {"a1", "a2", "a3", "a4"}) kill_for_good(broker(name));
  command(broker("b2"), R"({"op":"rebuild","replace":0,"without":["a1","a2","a3","a4"]})");
  pass(15s);
  command(broker("b2"), R"({"op":"recover","log":"stream-0","empty":true})");
  start_its_groups_afresh();
  pass(10s);
  EXPECT_EQ(try_to_open("new"), Code::ok);
  cluster->etcd().lose_data();
  pass(10s);
  EXPECT_EQ(ending_of(successor(sub)), Code::data_lost);
}

/// The group goes on without its first backup, and then gains a session. Its holders are lost with etcd, and that
/// backup returns. The parameter says whether it does so in time to give the rebuild its old placement.
class OnlyAStaleCopyOutlivesEtcd : public ASiteIsLostWithEtcd, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(, OnlyAStaleCopyOutlivesEtcd, testing::Bool());

TEST_P(OnlyAStaleCopyOutlivesEtcd, AndTheSessionsThatItLacksAreTold) {
  begin();
  reader("older").app().kill();
  cluster->history().sessions.back().over = true;
  Machine& stale = holder(kGroup, "backup");
  stale.crash();
  pass(10s);
  Subscriber &absent = reader("absent"), &running = reader("running");
  absent.app().kill();
  pass(1s);
  holders = {&holder(kGroup, "primary"), &holder(kGroup, "backup")};
  for (Machine* machine : holders) kill_for_good(*machine);
  cluster->etcd().lose_data();
  if (GetParam()) stale.start();
  pass(5s);
  command(broker("a2"), fmt::format(R"({{"op":"rebuild","replace":0,"without":["{}","{}"{}]}})", holders[0]->name(),
                                    holders[1]->name(), GetParam() ? "" : ",\"" + stale.name() + '"'));
  pass(15s);
  if (!GetParam()) {
    stale.start();
    pass(5s);
    command(broker("a2"), fmt::format(R"({{"op":"drain","broker":"{}","state":"active"}})", stale.name()));
    pass(5s);
  }
  command(stale, fmt::format(R"({{"op":"recover","log":"{}"}})", kGroup));
  // The group takes no new process until every stream has heard of its new primary.
  command(broker("b3"), R"({"op":"recover","log":"stream-1","empty":true})");
  pass(10s);
  EXPECT_EQ(try_to_open("older", OpenMode::resume), Code::ok);
  EXPECT_EQ(try_to_open("absent"), Code::data_lost);
  EXPECT_EQ(ending_of(running), Code::data_lost);
  absent.life().over = true;
}

}  // namespace
}  // namespace weir::sim
