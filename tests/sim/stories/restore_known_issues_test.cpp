// The open faults of restores and recoveries. Each story checks the right behaviour, and that check is expected to
// fail.

#include "tests/sim/stories/restore_story.h"
#include "tests/support/known_issue.h"

namespace weir::sim {
namespace {

class RestoreFaults : public Restore {
 protected:
  bool has_a_waiting_log() {
    return std::ranges::any_of(cluster->report().logs, [](const auto& log) {
      return std::ranges::none_of(log.second, &ClusterReport::Copy::in_sync);
    });
  }
};

TEST_F(RestoreFaults, SnapshotsDoNotYetStartUnaidedIfEtcdWasEmptiedBetweenThem) {
  begin();
  publish_once();
  back_up_all();
  cluster->etcd().lose_data();
  pass(15s);
  primary().crash();
  primary().drive().damage(Damage::emptied);
  fail_over_and_back(primary());
  publish_once();
  pass(6s);
  broker("b2").drive().back_up();
  restore_all();
  pass(60s);
  const bool waits = has_a_waiting_log();
  EXPECTED_TO_FAIL(EXPECT_FALSE(waits));
}

TEST_F(RestoreFaults, FoldersThatMissedItAreStillAcceptedIfFiveFindEtcdEmptyFirst) {
  begin();
  back_up_all();
  std::vector<Machine*> added;
  for (int count = 0; count < 5; ++count) {
    added.push_back(&cluster->join(0));
    pass(3s);
  }
  for (Machine* machine : added) kill_for_good(*machine);
  restore_all();
  bool has_joined = false;
  cluster->on_notice = [&](Machine&, std::string_view what) { has_joined |= what == "etcd_rebuilding"; };
  for (Machine* machine : cluster->machines()) machine->crash();
  cluster->etcd().lose_data();
  for (Machine* machine : added) machine->gone = false;
  for (Machine* machine : added) machine->start();
  pass(15s);
  cluster->on_notice = [](Machine&, std::string_view) {};
  EXPECTED_TO_FAIL(EXPECT_FALSE(has_joined));
  for (Machine* machine : added) machine->crash();
  for (Machine* machine : added) machine->gone = true;
  cluster->etcd().lose_data();
  for (Machine* machine : cluster->machines()) machine->start();
  pass(10s);
}

TEST_F(RestoreFaults, ASessionWhoseProcessRanThroughItIsStillToldTwice) {
  begin();
  Subscriber& earlier = absent_reader();
  back_up_all();
  Subscriber& running = successor(earlier);
  until_received(running, publish_once());
  restore_all();
  EXPECT_EQ(ending_of(running), Code::data_lost);
  Subscriber& next = accept_gap(earlier);
  pass(10s);
  EXPECTED_TO_FAIL(EXPECT_FALSE(next.ending()));
}

TEST_F(RestoreFaults, AnAbsentSessionIsStillToldTwiceOfWhatItsGroupAndAStreamHaveLost) {
  begin();
  Subscriber &running = reader("running"), &absent = absent_reader();
  const Publication& kept = publish_once();
  pass(3s);
  back_up_all();
  const Publication& lost = publish_once();
  until_received(running, lost);
  acknowledged(running.modify(1, topic_is("red")));
  restore_all();
  EXPECT_EQ(ending_of(successor(absent)), Code::data_lost);
  excuse(lost);
  Subscriber& next = accept_gap(absent);
  pass(10s);
  EXPECTED_TO_FAIL(EXPECT_FALSE(next.ending()));
  EXPECT_THAT(next.received(), testing::ElementsAre(kept.serial));
  until_received(accept_gap(absent), publish_once());
}

TEST_F(RestoreFaults, TwoHoldersThatGoBackToARecentColdBackupStillMakeUnknownNamesCountAsLost) {
  begin();
  back_up_all();
  restart_all();
  publish_once();
  pass(6s);
  for (Machine* machine : {&primary(), &backup()}) machine->crash();
  for (Machine* machine : {&primary(), &backup()}) {
    machine->drive().damage(Damage::rolled_back);
    machine->start();
  }
  pass(10s);
  recover_stuck_logs(/*empty=*/false);
  pass(10s);
  SessionLife& life = cluster->new_session("new");
  life.may_end_with = Code::data_lost;
  Subscriber& sub = app_near("b5").subscriber(life);
  pass(5s);
  EXPECTED_TO_FAIL(EXPECT_FALSE(sub.ending()));
}

TEST_F(RestoreFaults, ASessionThatAcceptsTheGapStillHasTheBackupsFilters) {
  begin();
  Subscriber& sub = reader("desk", topic_is("red"));
  back_up_all();
  acknowledged(sub.modify(1, topic_is("blue")));
  restore_all();
  EXPECT_EQ(ending_of(sub), Code::data_lost);
  Subscriber& next = accept_gap(sub);
  publish_once({"red"});
  pass(5s);
  EXPECTED_TO_FAIL(EXPECT_THAT(next.received(), testing::IsEmpty()));
  sub.life().incarnations.front().changes.pop_back();  // The checkers would report the same.
}

TEST_F(RestoreFaults, ANumberIsStillPublishedAgainBeforeTheEvidenceComes) {
  begin();
  Subscriber& running = reader("running");
  back_up_all();
  Publisher& first = feed(Sequencing::sequenced);
  const Publication& lost = acknowledged(first.publish({.topic = "red", .sequence = 2}));
  until_received(running, lost);
  first.app().kill();
  running.app().pause_reading(true);
  restore_all();
  Publisher& second = feed(Sequencing::sequenced);
  const Publication& again = answered(second.publish({.topic = "red", .sequence = 2}));
  EXPECTED_TO_FAIL(EXPECT_EQ(again.number, 0u));
  running.app().pause_reading(false);
  EXPECT_EQ(ending_of(second), Code::data_lost);
  cluster->history().events[lost.serial].content.sequence = 1;  // The checkers would report the same.
}

class TwoHoldersGoBack : public Restore {
 protected:
  void roll_back(const std::array<Machine*, 2>& holders) {
    for (Machine* machine : holders) machine->crash();
    for (Machine* machine : holders) machine->drive().damage(Damage::rolled_back);
    for (Machine* machine : holders) machine->start();
    pass(10s);
  }
  /// Stops everything for a backup, `quiet` after the stream's last event. Returns what each holder of that backup
  /// says to an order to recover, up to the first that obeys.
  std::vector<std::string> recover_a_cold_backup(Duration quiet, int later_starts) {
    begin();
    const std::array holders{&primary(), &backup()};
    quote("red", 6);
    pass(quiet);
    for (Machine* machine : cluster->machines()) machine->crash();
    for (Machine* machine : holders) machine->drive().back_up();
    for (Machine* machine : cluster->machines()) machine->start();
    pass(10s);
    excuse(publish_once());
    pass(7s);
    for (int start = 1; start < later_starts; ++start) restart_all();
    roll_back(holders);
    std::vector<std::string> answers;
    for (Machine* machine : holders) {
      answers.push_back(cluster->ask(*machine, fmt::format(R"({{"op":"recover","log":"{}"}})", kStream)));
      if (answers.back() == "{}") break;
    }
    pass(5s);
    return answers;
  }
  /// Restores everything, and later the stream's holders again, before a publisher brings the evidence. Returns whether
  /// a sequenced name of the other stream can then publish a number that the first restore lost.
  bool repeats_a_number(bool restarts_in_between) {
    begin();
    cluster->history().lost_publishers.insert("other");
    const auto other = [this]() -> Publisher& { return app_near("b3").publisher("other", {}, Sequencing::sequenced); };
    Publisher &witness = feed(), &first = other();
    acknowledged(witness.publish({"green"}));
    acknowledged(first.publish({.topic = "red", .sequence = 1}));
    pass(4s);
    back_up_all();
    excuse(acknowledged(witness.publish({"green"})));
    const Publication& lost = acknowledged(first.publish({.topic = "red", .sequence = 2}));
    excuse(lost);
    first.app().kill();
    witness.app().pause_reading(true);
    restore_all();
    if (restarts_in_between) restart_all();
    roll_back({&primary(), &backup()});
    recover_stuck_logs(/*empty=*/false);
    witness.app().pause_reading(false);
    EXPECT_EQ(ending_of(witness), Code::data_lost);
    pass(7s);
    Publisher& second = other();
    const Publication& again = second.publish({.topic = "red", .sequence = 2});
    pass(10s);
    cluster->history().events[lost.serial].content.sequence = 1;  // The checkers would report the same.
    EXPECT_EQ(second.ending() == Code::data_lost, again.number == 0);
    return again.number != 0;
  }
};

TEST_F(TwoHoldersGoBack, AndABusyStreamsBackupIsStillRefusedAfterTwoStarts) {
  const std::vector<std::string> answers = recover_a_cold_backup(0s, 2);
  EXPECTED_TO_FAIL(EXPECT_THAT(answers, testing::Contains("{}")));
  EXPECT_THAT(answers, testing::Each(testing::HasSubstr("copy is missing saved entries")));
  recover_stuck_logs(/*empty=*/true);
  pass(5s);
  const std::set<std::uint64_t> last_values = incomplete_snapshot();
  EXPECTED_TO_FAIL(EXPECT_EQ(last_values.size(), 1u));
}

TEST_F(TwoHoldersGoBack, AndABusyStreamsBackupIsRecoveredAfterOneStart) {
  EXPECT_THAT(recover_a_cold_backup(0s, 1), testing::Contains("{}"));
  EXPECT_EQ(incomplete_snapshot().size(), 1u);
}

TEST_F(TwoHoldersGoBack, AndAQuietStreamsBackupIsRecoveredAfterTwoStarts) {
  EXPECT_THAT(recover_a_cold_backup(3s, 2), testing::Contains("{}"));
  EXPECT_EQ(incomplete_snapshot().size(), 1u);
}

TEST_F(TwoHoldersGoBack, AndARestartInBetweenStillHidesAnEarlierRestore) {
  const bool is_repeated = repeats_a_number(/*restarts_in_between=*/true);
  EXPECTED_TO_FAIL(EXPECT_FALSE(is_repeated));
}

TEST_F(TwoHoldersGoBack, AndWithoutARestartTheEarlierRestoreIsRevealed) {
  EXPECT_FALSE(repeats_a_number(/*restarts_in_between=*/false));
}

/// The receipt is from a drill, in which a copy of this cluster's backup was started later than the cluster itself, and
/// at the same addresses.
TEST(RestoreDrill, ACopysReceiptStillShowsALossInTheOriginal) {
  LogHistory original;
  original.note({.id = LogStart::id_above(1000, 0), .previous = offset_at(1, 5), .first = offset_at(2, 6)});
  EXPECTED_TO_FAIL(EXPECT_EQ(original.start_that_lacks({LogStart::id_above(2000, 0), offset_at(2, 6)}), nullptr));
}

TEST(RestoreDrill, SoDoesOneIfTheOriginalHasMovedSinceTheBackup) {
  LogHistory original;
  original.note({.id = LogStart::id_above(1000, 1), .previous = offset_at(1, 5), .first = offset_at(2, 6)});
  EXPECTED_TO_FAIL(EXPECT_EQ(original.start_that_lacks({LogStart::id_above(2000, 1), offset_at(2, 6)}), nullptr));
}

TEST(RestoreDrill, SoDoesOneFromOtherAddressesIfTheOriginalHasStartedSince) {
  LogHistory original;
  original.note({.id = LogStart::id_above(3000, 0), .previous = offset_at(1, 5), .first = offset_at(2, 6)});
  EXPECTED_TO_FAIL(EXPECT_EQ(original.start_that_lacks({LogStart::id_above(2000, 1), offset_at(2, 6)}), nullptr));
}

}  // namespace
}  // namespace weir::sim
