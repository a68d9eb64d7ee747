// A loss comes to light late, or only some logs are there to hear of it. Those that come later must still be told.

#include "core/directory/keys.h"
#include "core/transit/stream/settings.h"
#include "protocol/directory_value.h"
#include "tests/sim/stories/restore_story.h"

namespace weir::sim {
namespace {

using testing::IsEmpty;

class LateNotice : public Restore {
 protected:
  /// Restores everything, but leaves these brokers down.
  void restore_without(const std::vector<Machine*>& late) {
    restart_all([&] {
      for (Machine* machine : cluster->machines()) machine->drive().damage(Damage::rolled_back);
      cluster->etcd().restore();
      for (Machine* machine : late) machine->gone = true;
    });
  }
  void start(const std::vector<Machine*>& late) {
    for (Machine* machine : late) machine->gone = false;
    for (Machine* machine : late) machine->start();
    pass(15s);
  }
  void set_clocks_ahead(Duration time) {
    cluster->history().clock_was_wrong = true;
    for (Machine* machine : cluster->machines()) machine->time_of_day_error = time;
  }
  void clear_lost_names() {
    command(broker("b2"), fmt::format(R"({{"op":"clear_names_lost","revision":{}}})",
                                      *cluster->report().membership_revisions.rbegin()));
  }
  /// Takes a backup, and returns an absent session that has changed its filter since.
  Subscriber& change_a_filter_after_a_backup(const char* edge) {
    Subscriber& sub = subscriber("desk", edge);
    sub.life().may_end_with = Code::data_lost;
    acknowledged(sub.subscribe(1, topic_is("red")));
    back_up_all();
    acknowledged(sub.modify(1, topic_is("blue")));
    sub.app().kill();
    sub.life().incarnations.front().changes.pop_back();  // The restore will undo it.
    return sub;
  }
  /// This session's process shows the restore to its own group alone.
  Subscriber& witness(const char* edge) {
    Subscriber& sub = subscriber("witness", edge);
    sub.life().may_end_with = Code::data_lost;
    return sub;
  }
  void expect_to_be_told(Subscriber& earlier) {
    Subscriber& back = successor(earlier);
    pass(10s);
    EXPECT_EQ(back.ending(), Code::data_lost);
  }
  Subscriber& new_screen() {
    SessionLife& life = cluster->new_session("screen");
    life.uses_keys = true;
    life.may_end_with = Code::data_lost;
    Subscriber& sub = app_near("b5").subscriber(life, OpenMode::create);
    acknowledged(sub.send({{}, ChangeOp::subscribe, 1, everything(), false, {true, true}}));
    return sub;
  }
};

TEST_F(LateNotice, NoNumberIsPublishedAgainWhileAnotherStreamHasYetToStart) {
  begin();
  Publisher& first = feed(Sequencing::sequenced);
  acknowledged(first.publish({.topic = "red", .sequence = 1}));
  Machine& late = holder("stream-1", "backup");
  Subscriber& running = subscriber("running", "a3");
  running.life().may_end_with = Code::data_lost;
  back_up_all();
  acknowledged(running.subscribe(1, topic_is("blue")));
  acknowledged(first.publish({.topic = "red", .sequence = 3}));
  first.app().kill();
  restart_all([&] {
    for (Machine* machine : cluster->machines()) machine->drive().damage(Damage::rolled_back);
    cluster->etcd().restore();
    late.gone = true;
  });
  EXPECT_EQ(ending_of(running), Code::data_lost);
  Publisher& second = feed(Sequencing::sequenced);
  const Publication& again = second.publish({.topic = "red", .sequence = 3});
  pass(5s);
  EXPECT_FALSE(again.acknowledged());
  late.gone = false;
  late.start();
  EXPECT_EQ(ending_of(second), Code::data_lost);
}

TEST_F(LateNotice, NorIfTheEvidenceComesWhileEtcdIsDown) {
  begin();
  Publisher& first = feed(Sequencing::sequenced);
  acknowledged(first.publish({.topic = "red", .sequence = 1}));
  back_up_all();
  Subscriber& running = subscriber("running");
  running.life().may_end_with = Code::data_lost;
  acknowledged(first.publish({.topic = "red", .sequence = 3}));
  first.app().kill();
  running.app().pause_reading(true);
  restore_all();
  Publisher& second = feed(Sequencing::sequenced);
  until([&] { return second.opened(); }, "the name");
  cluster->etcd().set_down(true);
  running.app().pause_reading(false);
  pass(10s);
  EXPECT_EQ(second.ending(), Code::data_lost);
  Publisher& third = feed(Sequencing::sequenced);
  const Publication& again = third.publish({.topic = "red", .sequence = 3});
  pass(5s);
  EXPECT_FALSE(again.acknowledged());
  cluster->etcd().set_down(false);
  EXPECT_EQ(ending_of(third), Code::data_lost);
}

TEST_F(LateNotice, ASessionIsToldIfItTookASnapshotBeforeTheEvidenceCame) {
  begin();
  Publisher& pub = feed(Sequencing::none, {.key = "topic"});
  acknowledged(pub.publish({"red", 6}));
  back_up_all();
  const Publication& lost = acknowledged(pub.publish({"red", 7}));
  pub.app().pause_reading(true);
  restore_all();
  SessionLife& life = cluster->new_session("screen");
  life.uses_keys = true;
  life.may_end_with = Code::data_lost;
  Subscriber& sub = app_near("b5").subscriber(life, OpenMode::create);
  acknowledged(sub.send({{}, ChangeOp::subscribe, 1, everything(), false, {true, true}}));
  pub.app().pause_reading(false);
  EXPECT_EQ(ending_of(pub), Code::data_lost);
  pass(10s);
  EXPECT_EQ(sub.ending(), Code::data_lost);
  excuse(lost);
}

TEST_F(LateNotice, SoItIsIfOnlyAnotherGroupShowsTheRestore) {
  begin();
  quote("red", 6);
  back_up_all();
  excuse(quote("red", 7));
  Subscriber& running = witness("a3");
  running.app().pause_reading(true);
  restore_all();
  Subscriber& sub = new_screen();
  running.app().pause_reading(false);
  pass(10s);
  EXPECT_EQ(sub.ending(), Code::data_lost);
}

TEST_F(LateNotice, SoItIsIfOnlyTheStreamHasGoneBack) {
  begin();
  Publisher& pub = feed(Sequencing::none, {.key = "topic"});
  pass(11s);
  acknowledged(pub.publish({"red", 6}));  // A mark is written now, and then not for five seconds.
  back_up_all();
  excuse(acknowledged(pub.publish({"red", 7})));
  pub.app().pause_reading(true);
  for (Machine* machine : {&primary(), &backup()}) machine->crash();
  for (Machine* machine : {&primary(), &backup()}) {
    machine->drive().damage(Damage::rolled_back);
    machine->start();
  }
  pass(10s);
  Subscriber& sub = new_screen();
  pub.app().pause_reading(false);
  pass(10s);
  ASSERT_EQ(sub.ending(), Code::data_lost);
  Subscriber& next = accept_gap(sub);
  pass(10s);
  EXPECT_FALSE(next.ending());
}

TEST_F(LateNotice, SnapshotsAndReplaysThatWaitedForTheLastStreamAreTold) {
  plan.settings[setting::keep] = 1h;
  begin();
  const Time began(1'800'000'000s + world.now());
  quote("red", 6);
  pass(6s);
  back_up_all();
  excuse(quote("red", 7));
  Subscriber& running = witness("b5");
  const std::vector late{&holder("stream-1", "backup")};
  restore_without(late);
  EXPECT_EQ(ending_of(running), Code::data_lost);
  SessionLife &screen_life = cluster->new_session("screen"), &replay_life = cluster->new_session("replay");
  screen_life.uses_keys = true;
  replay_life.may_end_with = Code::data_lost;
  Subscriber& screen = app_near("b5").subscriber(screen_life, OpenMode::create);
  screen.send({{}, ChangeOp::subscribe, 1, everything(), false, {true, true}});
  Subscriber& replay = app_near("b5").subscriber(replay_life, SessionOptions{.from = ReplayStart{began}});
  replay.subscribe(1, everything());
  pass(3s);
  cluster->etcd().hold_swaps_of(Membership::kKey);  // They finish before the verdict.
  start(late);
  cluster->etcd().let_swaps_through();
  pass(10s);
  EXPECT_EQ(screen.record().snapshots.at(0).ending, Code::data_lost);
  EXPECT_EQ(replay.ending(), Code::data_lost);
  screen.app().kill();
  screen_life.incarnations.back().snapshots.clear();  // The checkers allow no incomplete one.
  screen_life.incarnations.back().changes.clear();
}

TEST_F(LateNotice, AStreamThatFirstStartsAtALaterRestartDoesNotHideTheRestore) {
  begin();
  Subscriber &sub = change_a_filter_after_a_backup("b5"), &running = witness("a3");
  running.app().pause_reading(true);
  Machine& late = holder("stream-1", "backup");
  restore_without({&late});
  restart_all([&] { late.gone = false; });
  running.app().pause_reading(false);
  EXPECT_EQ(ending_of(running), Code::data_lost);
  expect_to_be_told(sub);
}

TEST_F(LateNotice, ASequencedPublisherWaitsForNoStreamThatHasKeptRunning) {
  begin();
  Publisher& sequenced = feed(Sequencing::sequenced);
  acknowledged(sequenced.publish({.topic = "red", .sequence = 1}));
  sequenced.app().kill();
  Subscriber& running = witness("a3");
  pass(11s);
  acknowledged(running.subscribe(1, topic_is("blue")));  // A mark is written now, and then not for five seconds.
  back_up_all();
  acknowledged(running.modify(1, topic_is("green")));
  for (const char* name : {"a1", "a2", "a3", "a4"}) broker(name).crash();
  for (const char* name : {"a3", "a4"}) broker(name).drive().damage(Damage::rolled_back);
  for (const char* name : {"a1", "a2", "a3", "a4"}) broker(name).start();
  EXPECT_EQ(ending_of(running), Code::data_lost);
  pass(2s);
  acknowledged(feed(Sequencing::sequenced).publish({.topic = "red", .sequence = 2}));
}

TEST_F(LateNotice, AGroupThatStartsAfterLostNamesWereClearedTellsItsSessions) {
  begin();
  Subscriber &sub = change_a_filter_after_a_backup("a3"), &running = witness("b5");
  const std::vector late{&broker("a3"), &broker("a4")};
  restore_without(late);
  EXPECT_EQ(ending_of(running), Code::data_lost);
  clear_lost_names();
  start(late);
  expect_to_be_told(sub);
}

TEST_F(LateNotice, SoDoesOneThatStartsDaysLater) {
  begin();
  Subscriber &sub = change_a_filter_after_a_backup("a3"), &running = witness("b5");
  const std::vector late{&broker("a3"), &broker("a4")};
  restore_without(late);
  EXPECT_EQ(ending_of(running), Code::data_lost);
  for (Machine* machine : late) machine->time_of_day_error = 48h;
  set_clocks_ahead(48h);
  start(late);
  expect_to_be_told(sub);
}

TEST_F(LateNotice, AGroupThatStartsLongAfterTheOthersShowsThemTheRestore) {
  begin();
  restart_all();
  Subscriber& absent = absent_reader();
  back_up_all();
  Subscriber& running = subscriber("running", "a3");
  running.life().may_end_with = Code::data_lost;
  const std::array late{&broker("a3"), &broker("a4")};
  restart_all([&] {
    for (Machine* machine : cluster->machines()) machine->drive().damage(Damage::rolled_back);
    cluster->etcd().restore();
    for (Machine* machine : late) machine->gone = true;
  });
  pass(20s);
  for (Machine* machine : late) machine->gone = false;
  for (Machine* machine : late) machine->start();
  EXPECT_EQ(ending_of(running), Code::data_lost);
  Subscriber& back = successor(absent);
  pass(10s);
  EXPECT_EQ(back.ending(), Code::data_lost);
}

TEST_F(LateNotice, SoDoesOneThatStartsDaysAfterThemAndNobodyIsToldTwice) {
  begin();
  Publisher& first = feed(Sequencing::sequenced);
  acknowledged(first.publish({.topic = "red", .sequence = 1}));
  first.app().kill();
  Subscriber &sub = change_a_filter_after_a_backup("b5"), &running = witness("a3");
  const std::vector late{&broker("a3"), &broker("a4")};
  restore_without(late);
  set_clocks_ahead(48h);
  for (Machine* machine : late) machine->time_of_day_error = 48h;
  start(late);
  EXPECT_EQ(ending_of(running), Code::data_lost);
  expect_to_be_told(sub);
  EXPECT_EQ(ending_of(feed(Sequencing::sequenced)), Code::data_lost);
  Publisher& second = feed(Sequencing::sequenced, {.resume_after = 1});
  acknowledged(second.publish({.topic = "red", .sequence = 2}));
  second.app().kill();
  restart_all();
  acknowledged(feed(Sequencing::sequenced).publish({.topic = "red", .sequence = 3}));
}

TEST_F(LateNotice, ALateGroupThatHadRestartedJustBeforeTheBackupTellsItsSessions) {
  begin();
  const std::vector late{&broker("a3"), &broker("a4")};
  for (Machine* machine : late) machine->crash();
  start(late);
  SessionLife& life = cluster->new_session("desk");
  life.may_end_with = Code::data_lost;
  Subscriber& sub = app_near("a3").subscriber(life, OpenMode::create);
  acknowledged(sub.subscribe(1, topic_is("red")));
  sub.app().kill();
  back_up_all();
  Subscriber& running = witness("b5");
  restore_without(late);
  EXPECT_EQ(ending_of(running), Code::data_lost);
  pass(30s);
  start(late);
  expect_to_be_told(sub);
}

TEST_F(LateNotice, AGroupThatGoesBackASecondTimeStillShowsTheRestore) {
  begin();
  Subscriber& absent = absent_reader();
  back_up_all();
  Subscriber& running = subscriber("running", "a3");
  running.life().may_end_with = Code::data_lost;
  running.app().pause_reading(true);
  restore_all();
  const std::array holders{&broker("a3"), &broker("a4")};
  for (Machine* machine : holders) machine->crash();
  for (Machine* machine : holders) machine->drive().damage(Damage::rolled_back);
  for (Machine* machine : holders) machine->start();
  pass(10s);
  recover_stuck_logs(/*empty=*/false);
  running.app().pause_reading(false);
  EXPECT_EQ(ending_of(running), Code::data_lost);
  Subscriber& back = successor(absent);
  pass(10s);
  EXPECT_EQ(back.ending(), Code::data_lost);
}

TEST_F(LateNotice, SoDoesAStream) {
  begin();
  Subscriber& sub = change_a_filter_after_a_backup("b5");
  Publisher& pub = feed();
  excuse(acknowledged(pub.publish({"green"})));
  pub.app().pause_reading(true);
  restore_all();
  const std::array holders{&primary(), &backup()};
  for (Machine* machine : holders) machine->crash();
  for (Machine* machine : holders) machine->drive().damage(Damage::rolled_back);
  for (Machine* machine : holders) machine->start();
  pass(10s);
  recover_stuck_logs(/*empty=*/false);
  pub.app().pause_reading(false);
  EXPECT_EQ(ending_of(pub), Code::data_lost);
  pass(5s);
  const std::string stored = cluster->etcd().keys().at(Membership::kKey).bytes;
  EXPECT_NE(decode_directory_value<Membership>(directory::value_from(0, {stored, 1}).bytes)->timeline, 0u);
  expect_to_be_told(sub);
}

TEST_F(LateNotice, AStreamThatStartsDaysLaterDoesNotHideTheRestore) {
  begin();
  Subscriber &sub = change_a_filter_after_a_backup("b5"), &running = witness("a3");
  const std::vector late{&holder("stream-1", "backup")};
  restore_without(late);
  EXPECT_EQ(ending_of(running), Code::data_lost);
  for (Machine* machine : late) machine->time_of_day_error = 48h;
  set_clocks_ahead(48h);
  start(late);
  expect_to_be_told(sub);
}

TEST_F(LateNotice, AGroupThatIsNewerThanTheRestoreTellsNobodyAtItsFirstRestart) {
  begin();
  back_up_all();
  Subscriber& running = witness("b5");
  restore_all();
  EXPECT_EQ(ending_of(running), Code::data_lost);
  const std::string added = cluster->join(0).name();
  pass(10s);
  Subscriber& sub = app_near(added).subscriber(cluster->new_session("desk"), OpenMode::create);
  acknowledged(sub.subscribe(1, everything()));
  restart_all();
  until_received(sub, acknowledged(publisher("other").publish({"red"})));
  EXPECT_FALSE(sub.ending());
}

TEST_F(LateNotice, AcceptingAGapDoesNotCoverARestoreThatCameAfterIt) {
  begin();
  Subscriber& sub = reader("desk", topic_is("red"));
  back_up_all();
  acknowledged(feed().publish({"green"}));
  restore_all();
  EXPECT_EQ(ending_of(sub), Code::data_lost);
  clear_lost_names();
  back_up_all();
  Subscriber& second = accept_gap(sub);
  acknowledged(second.modify(1, topic_is("blue")));
  second.app().kill();
  Subscriber& running = witness("a3");
  restore_all();
  EXPECT_EQ(ending_of(running), Code::data_lost);
  sub.life().incarnations.back().changes.clear();  // The restore has undone it.
  const Publication& later = acknowledged(publisher("other").publish({"red"}));
  Subscriber& third = accept_gap(sub);
  pass(10s);
  ASSERT_EQ(third.ending(), Code::data_lost);
  EXPECT_THAT(third.received(), IsEmpty());
  until_received(accept_gap(sub), later);
}

TEST_F(LateNotice, AProcessOfAnotherBranchIsToldOfTheLossAndNotOfATakeover) {
  begin();
  Subscriber& earlier = absent_reader();
  back_up_all();
  for (int takeover = 0; takeover < 2; ++takeover) successor(earlier).app().kill();
  restart_all([this] {
    for (Machine* machine : cluster->machines()) machine->drive().swap_with_backup();
    cluster->etcd().swap_with_backup();
  });
  Subscriber& running = successor(earlier);
  restore_all();
  EXPECT_EQ(ending_of(running), Code::data_lost);
}

/// Like a folder that has missed a restore, it knows of a later generation than etcd, and not of a stream's last start.
TEST_F(LateNotice, ABrokerThatRestartsAsEtcdLosesARebuildKeepsItsFolder) {
  begin();
  Machine& late = broker("a4");
  for (Machine* machine : cluster->machines()) machine->crash();
  for (Machine* machine : cluster->machines())
    if (machine != &late) machine->start();
  pass(10s);
  cluster->etcd().back_up();
  command(broker("a1"), R"({"op":"rebuild","replace":0})");
  pass(2s);
  bool has_rebuilt = false;
  cluster->on_notice = [&](Machine& machine, std::string_view what) {
    has_rebuilt |= &machine == &late && what == "etcd_rebuilt";
  };
  late.start();
  until([&] { return has_rebuilt; }, "the rebuild");
  cluster->on_notice = [](Machine&, std::string_view) {};
  cluster->etcd().set_down(true);
  pass(5ms);
  for (Machine* machine : cluster->machines()) machine->crash();
  cluster->etcd().restore();
  cluster->etcd().set_down(false);
  late.start();
  pass(3s);
  for (Machine* machine : cluster->machines())
    if (machine != &late) machine->start();
  pass(10s);
  EXPECT_TRUE(late.up());
}

}  // namespace
}  // namespace weir::sim
