// Folders are put back as copies of their files, with no client running. The brokers must notice that by themselves,
// and must raise no alarm while a holder has its original files.

#include "core/edge/sessions/settings.h"
#include "tests/sim/nodes/journal_contents.h"
#include "tests/sim/stories/restore_story.h"

namespace weir::sim {
namespace {

using testing::ElementsAre;

class Copies : public Restore {
 protected:
  void start_all() {
    for (Machine* machine : cluster->machines()) machine->start();
  }
  void cut_power() {
    for (Machine* machine : cluster->machines()) machine->crash(Crash::power_cut);
  }
  void expect_told(Subscriber& absent) {
    const Publication& later = publish_once();
    Subscriber& back = successor(absent);
    EXPECT_EQ(ending_of(back), Code::data_lost);
    EXPECT_THAT(back.received(), testing::Not(testing::Contains(later.serial)));
  }
  void expect_untold(Subscriber& absent) {
    absent.life().may_end_with.reset();
    Subscriber& back = successor(absent);
    until_received(back, publish_once());
    pass(2s);
    EXPECT_FALSE(back.ending());
  }
};

TEST_F(Copies, OfEverythingAreToldToAnAbsentSessionBeforeItsOldFilterYieldsAnEvent) {
  begin();
  Subscriber& sub = reader("desk", topic_is("red"));
  back_up_all();
  acknowledged(sub.modify(1, topic_is("blue")));
  sub.app().kill();
  put_back_all();
  sub.life().incarnations.front().changes.pop_back();  // The restore has undone it.
  expect_told(sub);
}

TEST_F(Copies, OfEverythingLetNoNumberBePublishedAgain) {
  begin();
  back_up_all();
  Publisher& first = feed(Sequencing::sequenced);
  acknowledged(first.publish({.topic = "red", .sequence = 2}));
  first.app().kill();
  put_back_all();
  Publisher& second = feed(Sequencing::sequenced);
  const Publication& again = second.publish({.topic = "red", .sequence = 2});
  EXPECT_EQ(ending_of(second), Code::data_lost);
  EXPECT_EQ(again.number, 0u);
}

TEST_F(Copies, OfAStoppedClusterGiveASessionItsLastEventsBeforeTheNotice) {
  plan.settings[setting::watermark_interval] = 5s;
  begin();
  Subscriber& absent = absent_reader();
  const Publication& last = publish_once();
  pass(600ms);
  for (Machine* machine : cluster->machines()) machine->stop();
  back_up_all();
  put_back_all();
  Subscriber& back = successor(absent);
  EXPECT_EQ(ending_of(back), Code::data_lost);
  EXPECT_THAT(back.received(), ElementsAre(last.serial));
}

/// Only the stream's two holders stop, so that no other log's break can stand in for its own.
class CopiesOfTwoHolders : public Copies {
 protected:
  void SetUp() override {
    begin();
    absent = &absent_reader();
    publish_once();
    cut_their_power();
    for (Machine* holder : {&primary(), &backup()}) holder->drive().copy_files();
  }
  void cut_their_power() {
    for (Machine* holder : {&primary(), &backup()}) holder->crash(Crash::power_cut);
  }
  /// The backup is brought into sync, and the placement that would follow is never made.
  void run_up_to_the_start() {
    cluster->etcd().hold_swaps_of("streams/0");
    start_all();
    pass(5s);
    ASSERT_GT(cluster->etcd().held_swaps(), 0u);
  }

  Subscriber* absent = nullptr;
};

TEST_F(CopiesOfTwoHolders, AreNotForgottenIfTheyRestartBeforeTheLogHas) {
  for (Machine* holder : {&primary(), &backup()}) {
    holder->start();
    pass(10s);
    cut_their_power();
  }
  start_all();
  expect_told(*absent);
}

TEST_F(CopiesOfTwoHolders, AreNotVouchedForByAnEmptyOneThatHasBeenFilledFromTheOther) {
  backup().drive().damage(Damage::emptied);
  run_up_to_the_start();
  cut_their_power();
  cluster->etcd().stop_holding_swaps();
  start_all();
  expect_told(*absent);
}

TEST_F(CopiesOfTwoHolders, AreToldThoughTheOneThatComparedThemDiesBeforeItLeads) {
  run_up_to_the_start();
  kill_for_good(primary());
  cluster->etcd().stop_holding_swaps();
  expect_told(*absent);
}

TEST_F(Copies, AreToldOnlyOnce) {
  begin();
  back_up_all();
  put_back_all();
  Subscriber& fresh = app_near("b5").subscriber(cluster->new_session("fresh"), OpenMode::create);
  acknowledged(fresh.subscribe(1, everything()));
  fresh.app().kill();
  cut_power();
  start_all();
  expect_untold(fresh);
}

/// The parameter names the holder.
class OneCopy : public Copies, public testing::WithParamInterface<const char*> {};
INSTANTIATE_TEST_SUITE_P(, OneCopy, testing::Values("a1", "a2", "b5", "b1"));

TEST_P(OneCopy, ThatIsOldRaisesNoAlarmAfterAPowerCut) {
  begin();
  Subscriber& absent = absent_reader();
  back_up_all();
  publish_once();
  cut_power();
  broker(GetParam()).drive().damage(Damage::put_back);
  start_all();
  expect_untold(absent);
}

TEST_P(OneCopy, ThatHasLostNothingRaisesNoAlarmThoughItLeads) {
  begin();
  Subscriber& absent = absent_reader();
  publish_once();
  restart_all([this] { broker(GetParam()).drive().copy_files(); });
  expect_untold(absent);
}

TEST_F(Copies, OfOneHolderRaiseNoAlarmIfItsUnsavedEntriesAreDamaged) {
  begin();
  Subscriber& absent = absent_reader();
  Publisher& pub = feed();
  hold(primary().host(), backup().host());
  for (int count = 0; count < 3; ++count) {
    pub.publish({"red"});
    pass(20ms);
  }
  pub.app().kill();
  for (Machine* holder : {&primary(), &backup()}) holder->crash(Crash::power_cut);
  release_all();
  std::vector<StoredRecord> entries = records_on(primary().drive());
  std::erase_if(entries, [](const StoredRecord& record) { return record.log != LogId{0} || !record.is_entry(); });
  spoil(primary().drive(), entries.at(entries.size() - 2), world.random());
  primary().drive().copy_files();
  start_all();
  expect_untold(absent);
}

TEST_F(Copies, OfOneHolderRaiseNoAlarmIfItTakesOverJustAfterItHasCaughtUp) {
  begin();
  Subscriber& absent = absent_reader();
  back_up_all();
  publish_once();
  backup().crash();
  backup().drive().damage(Damage::put_back);
  cluster->etcd().hold_swaps_of("streams/0");
  for (Machine* other : {&replacement(), &broker("a4")}) hold(primary().host(), other->host());
  backup().start();
  pass(2s);
  kill_for_good(primary());
  cluster->etcd().stop_holding_swaps();
  expect_untold(absent);
}

TEST_F(Copies, OfOneBrokerAfterAnotherRaiseNoAlarm) {
  begin();
  Subscriber& absent = absent_reader();
  for (Machine* machine : cluster->machines()) {
    machine->crash();
    machine->drive().copy_files();
    machine->start();
    pass(1s);
    until_replicated();
  }
  restart_all();
  expect_untold(absent);
}

TEST_F(Copies, OfEverythingStartWithoutOneOfThreeWitnesses) {
  plan.brokers_in_site = {3};
  plan.shape = {.sites = 1, .streams = 1, .lanes = 1, .groups_per_broker = 1};
  begin();
  back_up_all();
  kill_for_good(broker("a3"));
  put_back_all();
  publish_once();
}

/// The parameter is the seed.
class RandomCopies : public Copies, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    plan.shape.streams = random.one_of({2, 4});
    cluster.emplace(world, plan);
    until_replicated();
    for (const char* near : {"a1", "a4", "b2", "b5"}) {
      sessions.push_back(&subscriber(fmt::format("desk-{}", near), near));
      acknowledged(sessions.back()->subscribe(1, topic_is("red")));
      sessions.back()->app().kill();
    }
  }
  Publisher& numbered(const std::string& near) {
    return app_near(near).publisher("feed-" + near, {}, Sequencing::sequenced);
  }
  /// Each site's feed publishes that number. Returns the events.
  std::vector<const Publication*> publish(std::uint64_t number) {
    std::vector<const Publication*> events;
    for (const char* near : {"a2", "b3"}) {
      Publisher& pub = numbered(near);
      events.push_back(&acknowledged(pub.publish({.topic = "red", .sequence = number})));
      pub.app().kill();
    }
    pass(random.scaled(1ms, 8s));
    return events;
  }
  /// Brokers start in any order, and lose power again, mostly just as some log is starting.
  void start_fitfully() {
    std::string_view awaited;
    Machine* victim = nullptr;
    cluster->on_notice = [&](Machine& at, std::string_view what) { victim = what == awaited ? &at : victim; };
    for (auto faults = random.below(6); faults > 0; --faults) {
      awaited = random.one_of({"recovered_from_disk", "snapshot_installed", "took_over"});
      victim = nullptr;
      for (Machine* machine : cluster->machines())
        if (random.percent(90)) machine->start();
      world.run_until([&] { return victim != nullptr; }, 3s, 100us);
      pass(random.scaled(10us, 50ms));
      if (victim && random.percent(60))
        victim->crash(Crash::power_cut);
      else
        cut_power();
      pass(random.scaled(1ms, 2s));
    }
    cluster->on_notice = [](Machine&, std::string_view) {};
    start_all();
    until_replicated();
  }

  Random random{static_cast<std::uint64_t>(GetParam())};
  std::vector<Subscriber*> sessions;
};
INSTANTIATE_TEST_SUITE_P(, RandomCopies, testing::Range(1, 41));

TEST_P(RandomCopies, OfEverythingAreToldToEverybody) {
  publish(1);
  cluster->etcd().back_up();
  for (Machine* machine : cluster->machines()) machine->drive().back_up();
  const std::vector<const Publication*> lost = publish(2);
  cut_power();
  for (Machine* machine : cluster->machines()) machine->drive().damage(Damage::put_back);
  if (random.percent(40)) cluster->machines()[random.below(9)]->drive().damage(Damage::emptied);
  cluster->etcd().restore();
  start_fitfully();

  for (const Publication* event : lost) excuse(*event);
  for (const std::string near : {"a2", "b3"}) {
    cluster->history().lost_publishers.insert("feed-" + near);
    EXPECT_EQ(ending_of(numbered(near)), Code::data_lost) << near;
  }
  for (Subscriber* absent : sessions) {
    absent->life().may_end_with = Code::data_lost;
    expect_told(*absent);
  }
}

TEST_P(RandomCopies, OfOneBrokerAreToldToNobody) {
  publish(1);
  Machine& old = *cluster->machines()[random.below(9)];
  old.drive().back_up();
  publish(2);
  cut_power();
  old.drive().damage(Damage::put_back);
  start_fitfully();
  publish(3);
  for (Subscriber* absent : sessions) expect_untold(*absent);
}

}  // namespace
}  // namespace weir::sim
