// A log moves to another broker, and something else goes wrong just then.

#include "core/cluster/settings.h"
#include "core/log/settings.h"
#include "tests/sim/nodes/journal_contents.h"
#include "tests/sim/stories/story.h"

namespace weir::sim {
namespace {

class Move : public Story {
 protected:
  /// Publishes events while the subscriber is away, so that it can get them only from the stream's log.
  void owe(int events) {
    begin();
    pub = &publisher();
    absent = &subscriber();
    acknowledged(absent->subscribe(1, topic_is("red")));
    absent->app().kill();
    owed = publish_bulk(*pub, "red", events);
  }

  void expect_owed_events() {
    Subscriber& again = successor(*absent);
    until([&] { return again.received().size() >= owed.size(); }, "the missed events");
    EXPECT_EQ(again.received(), owed);
  }

  /// The primary proposes a replacement for its backup, and etcd goes down with the swap still on its way.
  void lose_etcd_in_mid_move() {
    cluster->etcd().hold_swaps(primary().host());
    drain(backup());
    pass(5s);
    ASSERT_GT(cluster->etcd().held_swaps(), 0);
    cluster->etcd().set_down(true);
    pass(5s);
  }

  void land_the_swap() {
    cluster->etcd().let_swaps_through();
    cluster->etcd().set_down(false);
  }

  void until_backup(Machine& machine, bool complete) {
    until([&] {
      const ClusterReport report = cluster->report();
      const ClusterReport::Copy* copy = report.find(kStream, "backup");
      return copy && copy->broker == machine.name() && copy->complete == complete;
    });
  }

  Publisher* pub = nullptr;
  Subscriber* absent = nullptr;
  std::vector<std::uint64_t> owed;
};

TEST_F(Move, GoesOnWithoutEtcdThoughTheLinkToTheNewHolderBreaks) {
  owe(5);
  lose_etcd_in_mid_move();
  reset_link(primary(), replacement());
  owed.push_back(acknowledged(pub->publish({"red"})).serial);

  // The swap names the pairing that broke, and must make the replacement a true backup all the same.
  kill_for_good(primary());
  land_the_swap();
  expect_owed_events();
}

TEST_F(Move, GoesOnWithoutEtcdThoughTheOldBackupMakesTheNewHolderItsLearner) {
  owe(5);
  lose_etcd_in_mid_move();
  reset_link(primary(), backup());
  pass(1s);
  owed.push_back(acknowledged(pub->publish({"red"})).serial);
  land_the_swap();
  expect_owed_events();
}

TEST_F(Move, NeedsNoOperatorWhenItsPrimaryDiesAndTheSwapLandsLate) {
  owe(5);
  lose_etcd_in_mid_move();
  // The replacement gets further than the backup, which then makes it its learner and so sets it back.
  hold(primary().host(), backup().host());
  const Publication& unsure = pub->publish({"blue"});
  pass(10ms);
  primary().crash(Crash::power_cut);
  primary().gone = true;
  pass(2s);
  land_the_swap();
  acknowledged(unsure);
  expect_owed_events();
}

TEST_F(Move, DoesNotGiveUpABackupForALearnerThatDiedWhileEtcdWasAway) {
  plan.settings[setting::heartbeat_timeout] = 3s;
  owe(5);
  cluster->etcd().set_down(true);
  pass(15s);
  backup().drive().set_full(true);
  pass(2s);
  replacement().crash(Crash::power_cut);
  cluster->etcd().set_down(false);
  pass(2s);
  EXPECT_EQ(cluster->report().find(kStream, "primary")->partner, backup().name());
  expect_owed_events();
}

TEST_F(Move, IsGivenUpWhenItsDestinationIsDrained) {
  owe(5);
  // The stream begins to move to the replacement, whose disk is too slow for the move to finish.
  replacement().drive().set_crawling(plan.settings[setting::slow_disk] * 3 / 4);
  drain(backup());
  until([&] { return cluster->report().learners.contains(replacement().name()); }, "the move to begin");
  drain(replacement());
  until([&] {
    const ClusterReport report = cluster->report();
    EXPECT_NE(report.find(kStream, "primary")->partner, replacement().name());
    return HasFailure() || report.why_not_drained(replacement().name()).empty();
  });
  kill_for_good(replacement());
  expect_owed_events();
}

TEST_F(Move, IsHeardOfByARelayThatCannotReachEtcd) {
  owe(5);
  cluster->cut({&relay().host()}, {&cluster->etcd().host()});
  kill_for_good(primary());
  owed.push_back(acknowledged(pub->publish({"red"})).serial);
  expect_owed_events();
  release_all();
}

TEST_F(Move, IsNotUndoneByAStaleAnswerFromEtcd) {
  owe(5);
  const auto revision = [&] { return cluster->etcd().keys().at("streams/0").revision; };
  const auto before = revision();
  drain(primary());
  until([&] { return revision() != before; });

  // The old primary has read of its hand-over, but not heard from its successor, when etcd and their link both go.
  backup().process().pause();
  pass(20ms);
  cluster->etcd().set_down(true);
  reset_link(primary(), backup());
  pass(100ms);
  backup().process().resume();
  owed.push_back(acknowledged(pub->publish({"red"})).serial);
  cluster->etcd().set_down(false);
  expect_owed_events();
}

TEST_F(Move, WaitsForEtcdWhenTheBackupHasRestarted) {
  owe(5);
  Publisher& elsewhere = publisher("elsewhere", "b1");
  cluster->etcd().set_down(true);
  backup().crash();
  backup().start();
  const Publication& late = pub->publish({"blue"});
  acknowledged(elsewhere.publish({"blue"}));
  pass(10s);
  EXPECT_EQ(late.answered, kNotYet);

  cluster->etcd().set_down(false);
  acknowledged(late);
  expect_owed_events();
}

TEST_F(Move, WaitsForEtcdAndSoDoChangesInOtherSites) {
  begin();
  Publisher& elsewhere = publisher("elsewhere", "b1");
  Subscriber& far_away = subscriber();
  acknowledged(far_away.subscribe(1, topic_is("red")));
  cluster->etcd().set_down(true);
  backup().crash();
  backup().start();
  const Change& change = far_away.subscribe(2, topic_is("blue"));
  pass(10s);
  until_received(far_away, elsewhere.publish({"red"}));
  EXPECT_EQ(change.answered, kNotYet);

  cluster->etcd().set_down(false);
  acknowledged(change);
}

TEST_F(Move, IsNotMadeByABackupWhoseCopyIsOnlyInMemory) {
  owe(5);
  backup().crash();
  backup().drive().damage(Damage::emptied);
  for (Machine* machine : {&backup(), &replacement()}) machine->drive().set_slow(1h);
  // The primary can reach nobody else, and so waits for its old backup.
  for (Machine* machine : cluster->machines())
    if (machine != &primary() && machine != &backup()) cluster->cut({&primary().host()}, {&machine->host()});
  pass(2s);
  backup().start();
  until_backup(backup(), /*complete=*/true);
  primary().crash();
  release_all();
  pass(3s);

  for (Machine* machine : {&backup(), &replacement()}) lose_unflushed(*machine);
  for (Machine* machine : cluster->machines()) machine->start();
  expect_owed_events();
}

TEST_F(Move, IsNotMadeByABackupWhoseOlderEntriesAreOnlyInMemory) {
  plan.network.in_site = 10ms;
  owe(25);
  backup().crash();
  // However soon the replacement asks, the primary cannot give it the oldest entries.
  for (const StoredRecord& record : records_on(primary().drive()))
    if (record.log == LogId{0} && record.is_entry() && count_of(record.offset) <= 6)
      spoil(primary().drive(), record, world.random());
  until_backup(replacement(), /*complete=*/false);
  pass(20ms);
  primary().crash();
  primary().drive().damage(Damage::emptied);
  drain(backup());

  // The replacement has the head on disk. It gets the rest from the old backup, whom a new placement would not name.
  for (Machine* machine : {&replacement(), &broker("a4")}) machine->drive().set_slow(1h);
  backup().start();
  pass(5s);
  for (Machine* machine : {&replacement(), &broker("a4")}) lose_unflushed(*machine);
  for (Machine* machine : cluster->machines()) machine->start();
  expect_owed_events();
}

TEST_F(Move, DoesNotTrustACopyThatADeposedPrimaryHasReleased) {
  plan.settings[setting::heartbeat] = 1s;
  plan.settings[setting::heartbeat_timeout] = 10s;
  plan.settings[setting::failback_delay] = 500ms;
  owe(5);
  backup().crash();
  until_backup(replacement(), /*complete=*/true);
  pass(1s);

  // The log goes back to its old backup. The message that the replacement may give up its copy is held on the way.
  hold(replacement().host(), primary().host());
  backup().start();
  until([&] { return cluster->report().find(kStream, "primary")->partner == backup().name(); });
  pass(10ms);
  hold(primary().host(), replacement().host());
  cluster->network().heal(replacement().host(), primary().host());
  pass(300ms);

  // The backup takes over with that same replacement, which hears the old message before it hears of the swap.
  cluster->etcd().hold_swaps(backup().host());
  primary().process().pause();
  reset_link(primary(), backup());
  pass(200ms);
  ASSERT_GT(cluster->etcd().held_swaps(), 0);
  backup().process().pause();
  reset_link(backup(), replacement());
  pass(5ms);
  release_all();
  pass(5ms);
  cluster->etcd().let_swaps_through();
  pass(20s);

  primary().process().resume();
  backup().process().resume();
  expect_owed_events();
}

TEST_F(Move, IsNotMadeByABackupThatWasItselfHeldUp) {
  owe(5);
  bool hung_up = false;
  cluster->on_notice = [&](Machine& machine, Bytes what) { hung_up |= &machine == &primary() && what == "peer_down"; };
  backup().process().pause();
  until([&] { return hung_up; });
  cluster->on_notice = {};

  // The backup wakes to a closed link just as the primary, in its turn, is kept waiting for a processor.
  primary().process().pause();
  backup().process().resume();
  pass(200ms);
  primary().process().resume();
  pass(1s);
  EXPECT_EQ(holder(kStream, "primary").name(), primary().name());
  expect_owed_events();
}

TEST_F(Move, IsMadeInTheEndByABackupThatIsAlwaysLate) {
  owe(5);
  isolate(primary());
  bool has_led = false;  // It is so slow that it soon hands the stream on.
  for (int round = 0; round < 30; ++round) {
    backup().process().pause();
    pass(310ms);
    backup().process().resume();
    pass(20ms);
    has_led |= holder(kStream, "primary").name() == backup().name();
  }
  EXPECT_TRUE(has_led);
  EXPECT_NE(holder(kStream, "primary").name(), primary().name());
  release_all();
  expect_owed_events();
}

}  // namespace
}  // namespace weir::sim
