// While at most one disk is lost, recovery finds every acknowledged event, whichever brokers have it.

#include "core/cluster/settings.h"
#include "core/log/settings.h"
#include "tests/sim/stories/story.h"

namespace weir::sim {
namespace {

class FindingCopies : public Story {
 protected:
  FindingCopies() {
    plan.settings[setting::slow_disk] = 1h;
  }  // No log moves because of the disks that these stories hold up.

  /// Leaves a session that is away, and is owed every event.
  void begin_with_an_absent_session() {
    begin();
    pub = &publisher();
    sub = &subscriber();
    acknowledged(sub->subscribe(1, everything()));
    sub->app().kill();
  }
  void publish(int count) {
    for (const std::uint64_t serial : publish_bulk(*pub, "red", count)) owed.push_back(serial);
  }
  void until_backup_is(Machine& machine) {
    until([&] {
      const ClusterReport report = cluster->report();
      const ClusterReport::Copy* copy = report.find(kStream, "backup");
      return copy && copy->broker == machine.name();
    });
  }
  /// One holder loses power. The other and the replacement follow a moment later, before the replacement has flushed.
  void cut_power_in_turn(Machine& first, Machine& survivor, Damage to_survivor) {
    replacement().drive().set_slow(1h);
    first.crash(Crash::power_cut);
    pass(plan.settings[setting::heartbeat_timeout] + 500ms);
    pub->app().kill();
    survivor.crash(Crash::power_cut);
    survivor.drive().damage(to_survivor);
    lose_unflushed(replacement());
    for (Machine* machine : {&first, &survivor, &replacement()}) machine->start();
  }
  void expect_all_to_arrive() {
    Subscriber& next = successor(*sub);
    until([&] { return next.received().size() >= owed.size(); }, "the missed events");
    EXPECT_EQ(next.received(), owed);
  }

  Publisher* pub = nullptr;
  Subscriber* sub = nullptr;
  std::vector<std::uint64_t> owed;
};

TEST_F(FindingCopies, AfterPowerFailsInTurnAndTheSurvivorsDiskIsEmpty) {
  begin_with_an_absent_session();
  publish(20);
  cut_power_in_turn(backup(), primary(), Damage::emptied);
  expect_all_to_arrive();
}

TEST_F(FindingCopies, AfterPowerFailsInTurnAndTheSurvivorsDiskLacksItsLastEntry) {
  begin_with_an_absent_session();
  publish(20);
  backup().drive().back_up();
  publish(1);
  cut_power_in_turn(primary(), backup(), Damage::rolled_back);
  expect_all_to_arrive();
}

TEST_F(FindingCopies, OnABrokerThatWasTheBackupOnlyForAWhile) {
  begin_with_an_absent_session();
  publish(100);
  primary().drive().hang_reads(true);  // So neither new backup gets the history from the primary.
  backup().crash();
  until_backup_is(replacement());
  publish(100);
  backup().start();
  pass(1s);
  replacement().crash();
  until_backup_is(backup());
  kill_for_good(primary());
  replacement().start();
  expect_all_to_arrive();
}

TEST_F(FindingCopies, IsNotHeldUpByALearnerThatSeemsWellButGetsNowhere) {
  begin_with_an_absent_session();
  replacement().drive().hang_writes(true);
  kill_for_good(backup());
  publish(1);
  replacement().drive().hang_writes(false);
  expect_all_to_arrive();
}

/// The order comes from a program that has not compared the copies, as `weir recover` does.
class AnUncheckedOrder : public FindingCopies {
 protected:
  void expect_refusal(Machine& machine, bool empty, Machine& better) {
    EXPECT_THAT(cluster->ask(machine, fmt::format(R"({{"op":"recover","log":"stream-0","empty":{}}})", empty)),
                testing::AllOf(testing::HasSubstr("error"), testing::HasSubstr(better.name())));
  }
};

TEST_F(AnUncheckedOrder, DoesNotEmptyALogThatWorks) {
  begin_with_an_absent_session();
  publish(20);
  expect_refusal(relay(), /*empty=*/true, primary());
  pass(3s);
  expect_all_to_arrive();
}

TEST_F(AnUncheckedOrder, DoesNotEmptyALogThatHasAUsableCopy) {
  begin_with_an_absent_session();
  publish(20);
  for (Machine* holder : {&primary(), &backup()}) holder->crash();
  backup().start();
  pass(3s);
  for (Machine* machine : {&relay(), &backup()}) expect_refusal(*machine, /*empty=*/true, backup());
  command(backup(), R"({"op":"recover","log":"stream-0"})");
  primary().start();
  expect_all_to_arrive();
}

}  // namespace
}  // namespace weir::sim
