// A stream's holders go back to a backup that was taken just after its last event, so no copy has noted that the event
// was saved.

#include "tests/sim/stories/restore_story.h"

namespace weir::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class ABusyStreamsBackup : public Restore {
 protected:
  /// Publishes two last values, and returns the first. Only the primary gets the second.
  const Publication& leave_an_event_under_way() {
    Publisher& pub = feed(Sequencing::none, {.key = "topic"});
    const Publication& saved = acknowledged(pub.publish({"red", 6}));
    hold(primary().host(), backup().host());
    under_way = pub.publish({"green", 7}).serial;
    pass(100ms);
    pub.app().kill();
    return saved;
  }
  void stop_and_back_up() {
    for (Machine* machine : cluster->machines()) machine->crash();
    release_all();
    for (Machine* machine : cluster->machines()) machine->drive().back_up();
    for (Machine* machine : cluster->machines()) machine->start();
    pass(10s);
  }
  void go_on_and_trim() {
    excuse(publish_once());
    pass(7s);
  }
  void restore(Damage of_the_backup = Damage::rolled_back) {
    for (Machine* machine : {&primary(), &backup()}) machine->crash();
    primary().drive().damage(Damage::rolled_back);
    backup().drive().damage(of_the_backup);
    for (Machine* machine : {&primary(), &backup()}) machine->start();
    pass(10s);
  }
  std::string recover_on(Machine& machine, bool empty = false) {
    std::string answer =
        cluster->ask(machine, fmt::format(R"({{"op":"recover","log":"{}","empty":{}}})", kStream, empty));
    pass(5s);
    return answer;
  }

  std::uint64_t under_way = 0;
};

/// The parameter is the number of starts since the backup. After two, the placement no longer lists its last epoch.
class ABusyStreamsColdBackup : public ABusyStreamsBackup, public testing::WithParamInterface<int> {
 protected:
  void back_up_and_go_on() {
    stop_and_back_up();
    go_on_and_trim();
    for (int start = 1; start < GetParam(); ++start) restart_all();
  }
};
INSTANTIATE_TEST_SUITE_P(, ABusyStreamsColdBackup, testing::Values(1, 2));

TEST_P(ABusyStreamsColdBackup, IsRecoveredWithItsLastValues) {
  begin();
  const Publication& last = quote("red", 6);
  back_up_and_go_on();
  restore();
  EXPECT_EQ(recover_on(primary()), "{}");
  EXPECT_THAT(incomplete_snapshot(), ElementsAre(last.serial));
}

TEST_P(ABusyStreamsColdBackup, IsRecoveredIfTheStreamWasQuiet) {
  begin();
  const Publication& last = quote("red", 6);
  pass(3s);
  back_up_and_go_on();
  restore();
  EXPECT_EQ(recover_on(primary()), "{}");
  EXPECT_THAT(incomplete_snapshot(), ElementsAre(last.serial));
}

TEST_P(ABusyStreamsColdBackup, IsRecoveredFromOneHolderAlone) {
  begin();
  const Publication& last = quote("red", 6);
  back_up_and_go_on();
  restore(Damage::emptied);
  EXPECT_EQ(recover_on(primary()), "{}");
  EXPECT_THAT(incomplete_snapshot(), ElementsAre(last.serial));
}

TEST_P(ABusyStreamsColdBackup, IsRecoveredFromTheLongerCopyIfTheyDiffer) {
  begin();
  const Publication& last = leave_an_event_under_way();
  back_up_and_go_on();
  restore();
  EXPECT_THAT(recover_on(backup()), HasSubstr("data_lost"));
  EXPECT_EQ(recover_on(primary()), "{}");
  EXPECT_THAT(incomplete_snapshot(), ElementsAre(last.serial, under_way));
}

TEST_F(ABusyStreamsBackup, KeepsTheEventsThatBothCopiesHaveIfItIsStartedAfresh) {
  begin();
  Subscriber& absent = absent_reader();
  pass(6s);  // Its group then has a record of how far the streams have come.
  const Publication& last = publish_once();
  stop_and_back_up();
  Subscriber& reading = successor(absent);
  go_on_and_trim();
  fail_over_and_back(backup());
  reading.app().kill();
  restart_all([this] {
    for (Machine* machine : cluster->machines()) machine->drive().damage(Damage::rolled_back);
  });
  EXPECT_EQ(recover_on(primary(), /*empty=*/true), "{}");
  recover_stuck_logs(/*empty=*/false);
  EXPECT_EQ(ending_of(successor(absent)), Code::data_lost);
  until_received(accept_gap(absent), last);
}

TEST_F(ABusyStreamsBackup, IsRecoveredFromTheShorterCopyIfAFailoverAbandonedTheEndOfTheLonger) {
  begin();
  absent_reader().life().over = true;  // It keeps the epoch from being trimmed.
  const Publication& last = leave_an_event_under_way();
  primary().crash();
  for (Machine* machine : {&primary(), &backup()}) machine->drive().back_up();
  pass(5s);
  release_all();
  primary().start();
  pass(15s);
  go_on_and_trim();
  restore();
  EXPECT_THAT(recover_on(primary()), HasSubstr("data_lost"));
  EXPECT_EQ(recover_on(backup()), "{}");
  EXPECT_THAT(incomplete_snapshot(), ElementsAre(last.serial));
}

}  // namespace
}  // namespace weir::sim
