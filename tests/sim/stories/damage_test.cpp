// Disks that fail to read, flip bits or lose files. Whatever is intact on either holder must reach its subscribers.

#include "admin/status/recovery_check.h"
#include "core/cluster/settings.h"
#include "core/log/placement/salvage.h"
#include "core/log/settings.h"
#include "tests/sim/nodes/journal_contents.h"
#include "tests/sim/nodes/status.h"
#include "tests/sim/stories/story.h"
#include "tests/support/known_issue.h"

namespace weir::sim {
namespace {

constexpr const char* kStartAfresh = R"({"op":"recover","log":"stream-0","empty":true})";

/// A session is away, and the stream keeps forty events for it in several segments.
class DamagedDisk : public Story {
 protected:
  void store_events() {
    begin();
    absent = &subscriber("absent");
    acknowledged(absent->subscribe(1, everything()));
    absent->app().kill();
    feed = &publisher();
    serials = publish_bulk(*feed, "red", 40);
  }
  void expect_every_event() {
    Subscriber& back = successor(*absent);
    until([&] { return back.received().size() >= serials.size(); }, "every event");
    EXPECT_EQ(back.received(), serials);
  }
  /// The absent session gets exactly so many events, and so none from beyond the gap, and is then told of it.
  void expect_a_loss_after(std::size_t count) {
    Subscriber& back = successor(*absent);
    EXPECT_EQ(ending_of(back), Code::data_lost);
    EXPECT_EQ(back.received(), first_events(count));
  }
  void give_up_events(std::vector<std::size_t> events) {
    store_events();
    absent->life().may_end_with = Code::data_lost;
    for (; !events.empty(); events.pop_back()) spoil_event(backup(), events.back());
    kill_for_good(primary());
    pass(20s);
    command(backup(), R"({"op":"recover","log":"stream-0"})");
  }
  Subscriber& accept_gap() { return app_near("b2").subscriber(absent->life(), OpenMode::either, /*accept_gap=*/true); }
  void expect_after_accepting(std::size_t first) {
    Subscriber& back = accept_gap();
    acknowledged(back.subscribe(2, topic_is("green")));
    EXPECT_EQ(back.received(), std::vector(serials.begin() + first, serials.end()));
  }
  std::vector<std::uint64_t> first_events(std::size_t count) const {
    return {serials.begin(), serials.begin() + count};
  }

  /// The record of the event with that index.
  static StoredRecord record_of(Machine& machine, std::size_t event) {
    std::vector<StoredRecord> records = records_on(machine.drive());
    std::erase_if(records,
                  [](const StoredRecord& record) { return !record.is_entry() || record.location.length < 1000; });
    return records.at(event);
  }
  void spoil_event(Machine& machine, std::size_t event) {
    spoil(machine.drive(), record_of(machine, event), world.random());
  }
  static void delete_files(Machine& machine) {
    while (!machine.drive().files().empty()) machine.drive().delete_file(machine.drive().files().begin()->first);
  }
  void until_noticed(Machine& machine) {
    cluster->on_notice = [this, &machine](Machine& who, std::string_view what) {
      has_noticed |= &who == &machine && what == "journal_damaged";
    };
    until([this] { return has_noticed; }, "the damage to be noticed");
  }

  Publisher* feed = nullptr;
  Subscriber* absent = nullptr;
  std::vector<std::uint64_t> serials;
  bool has_noticed = false;
};

TEST_F(DamagedDisk, ReadErrorsAsBothHoldersStartChangeNothing) {
  store_events();
  for (Machine* holder : {&primary(), &backup()}) holder->crash(Crash::power_cut);
  const auto before = primary().drive().files();
  for (Machine* holder : {&primary(), &backup()}) {
    holder->drive().fail_reads(true);
    holder->start();
  }
  pass(2s);
  EXPECT_TRUE(primary().drive().files() == before);
  for (Machine* holder : {&primary(), &backup()}) holder->drive().fail_reads(false);
  expect_every_event();
}

/// The parameter has the events that are damaged on the primary and on the backup.
class OnBothHolders : public DamagedDisk, public testing::WithParamInterface<std::pair<int, int>> {};
INSTANTIATE_TEST_SUITE_P(, OnBothHolders,
                         testing::Values(std::pair(3, 8), std::pair(8, 3), std::pair(20, 21), std::pair(2, 37),
                                         std::pair(38, 39), std::pair(39, 38)));

TEST_P(OnBothHolders, ABadRecordInDifferentPlacesLosesNothingAtARestart) {
  store_events();
  for (Machine* holder : {&primary(), &backup()}) holder->crash(Crash::power_cut);
  spoil_event(primary(), GetParam().first);
  spoil_event(backup(), GetParam().second);
  for (Machine* holder : {&primary(), &backup()}) holder->start();
  until_replicated();
  expect_every_event();
}

TEST_P(OnBothHolders, ABadRecordInDifferentPlacesIsRepairedWhileTheyRun) {
  store_events();
  spoil_event(primary(), GetParam().first);
  spoil_event(backup(), GetParam().second);
  pass(15s);
  until_replicated();
  kill_for_good(primary());
  expect_every_event();
}

/// Found by the simulator. Each copy went for the newest entry, which could not be reached, and so neither got further.
TEST_F(DamagedDisk, AnUnsavedEntryThatIsLostDoesNotHideTheSavedOnesBeforeIt) {
  plan.settings[setting::segment_bytes] = 1 << 20;  // So there is no snapshot, and every hole lies above the head.
  store_events();
  hold(primary().host(), backup().host());
  for (int unsaved = 0; unsaved < 2; ++unsaved) {
    feed->publish({.topic = "red", .payload_bytes = 1000});
    pass(20ms);
  }
  for (Machine* holder : {&primary(), &backup()}) holder->crash(Crash::power_cut);
  reset_link(primary(), backup());
  release_all();
  for (const std::size_t event : {40, 38}) spoil_event(primary(), event);
  spoil_event(backup(), 39);
  for (Machine* holder : {&primary(), &backup()}) holder->start();
  until_replicated();
  until_received(successor(*absent), acknowledged(feed->publish({"red"})));
}

TEST_F(DamagedDisk, BadRecordsInASessionGroupLoseNoFilter) {
  begin();
  Subscriber& sub = subscriber();
  for (int id = 1; id <= 6; ++id) acknowledged(sub.subscribe(id, topic_is(fmt::format("topic{}", id))));
  sub.app().kill();
  const std::array holders{&edge(), &broker("b1")};
  for (Machine* holder : holders) holder->crash(Crash::power_cut);
  for (const int which : {0, 1}) {
    Drive& drive = holders[which]->drive();
    for (const auto& [segment, bytes] : drive.files())
      if (const std::size_t at = bytes.find(which ? "topic2" : "topic4"); at != Bytes::npos)
        drive.flip_bit(segment, at);
    holders[which]->start();
  }
  until_replicated();
  Subscriber& back = successor(sub);
  Publisher& pub = publisher();
  for (int id = 1; id <= 6; ++id) until_received(back, pub.publish({fmt::format("topic{}", id)}));
}

TEST_F(DamagedDisk, ALogWaitsIfASavedEntryIsDamagedOnBothHolders) {
  store_events();
  for (Machine* holder : {&primary(), &backup()}) holder->crash(Crash::power_cut);
  for (Machine* holder : {&primary(), &backup()}) {
    holder->drive().back_up();
    spoil_event(*holder, 35);
    holder->start();
  }
  pass(10s);
  EXPECT_FALSE(status_of(*cluster, 1s).healthy());
  backup().crash();
  backup().drive().damage(Damage::rolled_back);
  backup().start();
  expect_every_event();
}

/// No later entry says that the last one was saved, so without a record of that it would pass for a torn write.
class TheLastEntry : public DamagedDisk {
 protected:
  /// Leaves both holders stopped, with disks that Damage::rolled_back makes whole again.
  void stop_an_idle_log() {
    plan.settings[setting::segment_bytes] = 1 << 20;  // So there is no snapshot.
    store_events();
    pass(4 * plan.settings[setting::heartbeat]);
    for (Machine* holder : {&primary(), &backup()}) {
      holder->crash(Crash::power_cut);
      holder->drive().back_up();
    }
  }
  void expect_the_log_to_wait_for_the_backups_disk() {
    for (Machine* holder : {&primary(), &backup()}) holder->start();
    pass(10s);
    EXPECT_FALSE(status_of(*cluster, 1s).healthy());
    backup().crash();
    backup().drive().damage(Damage::rolled_back);
    backup().start();
    expect_every_event();
  }
};

TEST_F(TheLastEntry, IsNotForgottenIfItIsDamagedOnBothHolders) {
  stop_an_idle_log();
  for (Machine* holder : {&primary(), &backup()}) spoil_event(*holder, 39);
  expect_the_log_to_wait_for_the_backups_disk();
}

TEST_F(TheLastEntry, IsNotForgottenIfItIsDamagedOnTheBackupAndThePrimarysDiskIsLost) {
  stop_an_idle_log();
  primary().drive().damage(Damage::emptied);
  spoil_event(backup(), 39);
  expect_the_log_to_wait_for_the_backups_disk();
}

/// Both holders stop as soon as the last entry is acknowledged, so no record says that it was saved.
class AJustAcknowledgedEntry : public TheLastEntry {
 protected:
  void SetUp() override {
    plan.settings[setting::segment_bytes] = 1 << 20;
    store_events();
    feed->app().kill();
    for (Machine* holder : {&primary(), &backup()}) {
      holder->crash(Crash::power_cut);
      holder->drive().back_up();
    }
  }
};

TEST_F(AJustAcknowledgedEntry, IsNotForgottenIfItIsDamagedOnBothHolders) {
  for (Machine* holder : {&primary(), &backup()}) spoil_event(*holder, 39);
  expect_the_log_to_wait_for_the_backups_disk();
}

TEST_F(AJustAcknowledgedEntry, IsNotForgottenIfItIsDamagedOnTheBackupAndThePrimarysDiskIsLost) {
  primary().drive().damage(Damage::emptied);
  spoil_event(backup(), 39);
  expect_the_log_to_wait_for_the_backups_disk();
}

TEST_F(AJustAcknowledgedEntry, IsGivenUpOnlyByAnOperatorAndSessionsAreTold) {
  absent->life().may_end_with = Code::data_lost;
  for (Machine* holder : {&primary(), &backup()}) {
    spoil_event(*holder, 39);
    holder->start();
  }
  pass(5s);
  command(primary(), R"({"op":"recover","log":"stream-0"})");
  expect_a_loss_after(39);
}

TEST_F(AJustAcknowledgedEntry, IsNotForgottenIfOneHoldersDamageBeginsAnEntryEarlier) {
  const Location last = record_of(primary(), 39).location;
  primary().drive().overwrite(last.segment, last.byte_offset + last.length - 8, "????????");
  const Location from = record_of(backup(), 38).location, to = record_of(backup(), 39).location;
  backup().drive().overwrite(from.segment, from.byte_offset,
                             std::string(to.byte_offset + to.length - from.byte_offset, '?'));
  expect_the_log_to_wait_for_the_backups_disk();
}

/// Where in the record the damage begins, counted from its end if that is negative, and what it leaves there.
using Overwriting = std::pair<int, std::string>;
class AnOverwrittenLastEntry : public AJustAcknowledgedEntry, public testing::WithParamInterface<Overwriting> {
 protected:
  static void overwrite(Machine& holder) {
    const Location at = record_of(holder, 39).location;
    const auto& [from, bytes] = GetParam();
    holder.drive().overwrite(at.segment, at.byte_offset + (from < 0 ? at.length : 0) + from, bytes);
  }
};
constexpr int kByteOfItsLog = kRecordHeaderBytes + 1;
INSTANTIATE_TEST_SUITE_P(, AnOverwrittenLastEntry,
                         testing::Values(Overwriting(0, std::string(20, '?')), Overwriting(-20, std::string(20, '?')),
                                         Overwriting(0, std::string(4000, '?')), Overwriting(kByteOfItsLog, "\x7f")));

TEST_P(AnOverwrittenLastEntry, IsNotForgottenIfBothHoldersHaveThatDamage) {
  for (Machine* holder : {&primary(), &backup()}) overwrite(*holder);
  expect_the_log_to_wait_for_the_backups_disk();
}

TEST_P(AnOverwrittenLastEntry, StopsNoLogIfOneHolderHasIt) {
  overwrite(primary());
  for (Machine* holder : {&primary(), &backup()}) holder->start();
  until_replicated();
  expect_every_event();
}

TEST_P(AnOverwrittenLastEntry, IsGivenUpOnlyByAnOperatorAndSessionsAreTold) {
  absent->life().may_end_with = Code::data_lost;
  for (Machine* holder : {&primary(), &backup()}) {
    overwrite(*holder);
    holder->start();
  }
  pass(5s);
  command(primary(), R"({"op":"recover","log":"stream-0"})");
  expect_a_loss_after(39);
}

/// These are the very bytes that a power cut can leave, after which the log must go on by itself.
TEST_F(TheLastEntry, PassesForATornWriteIfItsEndIsErasedOnBothHoldersButThatIsLogged) {
  plan.settings[setting::segment_bytes] = 1 << 20;
  begin();
  Publisher& pub = publisher();
  publish_bulk(pub, "red", 1);
  pub.app().kill();
  for (Machine* holder : {&primary(), &backup()}) holder->crash(Crash::power_cut);
  int notices = 0;
  cluster->on_notice = [&](Machine&, std::string_view what) { notices += what == "unfinished_entry_dropped"; };
  for (Machine* holder : {&primary(), &backup()}) {
    const Location at = record_of(*holder, 0).location;
    holder->drive().erase(at.segment, at.byte_offset + at.length / 2, at.length - at.length / 2);
    holder->start();
  }
  until_replicated();
  cluster->on_notice = {};
  EXPECT_EQ(notices, 1);
  // This is a known issue.
  EXPECTED_TO_FAIL(EXPECT_FALSE(status_of(*cluster, 1s).healthy()), "Actual: true");
}

TEST_F(DamagedDisk, AFormerHolderWhoseCopyLeadsToNoHeadStillSuppliesItsEntries) {
  plan.settings[setting::segment_bytes] = 1 << 20;  // So every entry hangs on the first record.
  plan.settings[setting::slow_disk] = 1h;
  store_events();
  backup().drive().hang_reads(true);  // So its damage is found only after the former holder has run for a while.
  spoil_event(backup(), 10);
  primary().crash(Crash::power_cut);
  const StoredRecord first_event = record_of(primary(), 0);
  for (const StoredRecord& record : records_on(primary().drive()))
    if (record.log == first_event.log && record.offset < first_event.offset)
      spoil(primary().drive(), record, world.random());
  pass(2s);
  primary().start();
  pass(3s);
  backup().drive().hang_reads(false);
  until_replicated();
  expect_every_event();
}

TEST_F(DamagedDisk, ABackupRepairsAFlippedBitSoThatThePrimaryMayBeLost) {
  store_events();
  spoil_event(backup(), 10);
  until_noticed(backup());
  until_replicated();
  kill_for_good(primary());
  expect_every_event();
}

/// No device reports a bit that flips, so the first check is expected to fail. Nothing but the scrubber reads a backup.
TEST_F(DamagedDisk, StatusLearnsOfAFlippedBitOnlyWhenItIsNextRead) {
  plan.settings[setting::slow_disk] = 1h;
  store_events();
  primary().drive().hang_reads(true);  // So there is no repair.
  spoil_event(backup(), 10);
  EXPECTED_TO_FAIL(EXPECT_FALSE(cluster->report().find(kStream, "backup")->complete), "Actual: true");
  pass(11s);
  EXPECT_FALSE(cluster->report().find(kStream, "backup")->complete);
  primary().drive().hang_reads(false);
  expect_every_event();
}

TEST_F(DamagedDisk, ABackupWritesDeletedFilesAgain) {
  store_events();
  delete_files(backup());
  until_noticed(backup());
  pass(1s);
  until_replicated();
  for (Machine* holder : {&primary(), &backup()}) holder->crash(Crash::power_cut);
  primary().drive().damage(Damage::emptied);
  for (Machine* holder : {&primary(), &backup()}) holder->start();
  expect_every_event();
}

TEST_F(DamagedDisk, StatusDoesNotCallACopyCompleteUntilItIsRepaired) {
  plan.settings[setting::slow_disk] = 1h;
  store_events();
  primary().drive().hang_reads(true);
  spoil_event(backup(), 10);
  until_noticed(backup());
  pass(5s);
  EXPECT_FALSE(cluster->report().find(kStream, "backup")->complete);
  EXPECT_FALSE(status_of(*cluster, 1s).healthy());
  primary().drive().hang_reads(false);
  until_replicated();
  expect_every_event();
}

TEST_F(DamagedDisk, APrimaryThatReadsABadRecordForASessionFetchesItAndGoesOn) {
  store_events();
  const BrokerProcess* process = &primary().process();
  spoil_event(primary(), 10);
  expect_every_event();
  EXPECT_TRUE(process->alive());
}

/// The parameter says whether the survivor restarts before the operator acts.
class OnTheOnlyCopy : public DamagedDisk, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(, OnTheOnlyCopy, testing::Bool());

TEST_P(OnTheOnlyCopy, AnOperatorCanGiveUpTheBadRecordsAndKeepTheRest) {
  store_events();
  absent->life().may_end_with = Code::data_lost;
  for (const std::size_t event : {20, 11, 10}) spoil_event(backup(), event);
  kill_for_good(primary());
  pass(20s);
  if (GetParam()) {
    backup().crash();
    replacement().crash();
    backup().start();
    replacement().start();
    pass(5s);
  }
  const admin::Health health = status_of(*cluster, 1s);
  EXPECT_FALSE(health.healthy());
  EXPECT_EQ(admin::check_recovery(health, kStream, backup().name(), /*empty=*/false).message, "");
  command(backup(), R"({"op":"recover","log":"stream-0"})");
  until_replicated();

  // The new backup has all that was left.
  kill_for_good(holder(kStream, "primary"));
  expect_a_loss_after(10);
  acknowledged(publisher("later", "a4").publish({"red"}));
}

TEST_F(DamagedDisk, ASessionGetsTheEventsAfterAnEntryThatWasGivenUpOnceItAcceptsTheGap) {
  store_events();
  absent->life().may_end_with = Code::data_lost;
  spoil_event(backup(), 10);
  kill_for_good(primary());
  pass(20s);
  command(backup(), R"({"op":"recover","log":"stream-0"})");
  Subscriber& back = successor(*absent);
  EXPECT_EQ(ending_of(back), Code::data_lost);
  EXPECT_EQ(back.received(), first_events(10));
  expect_after_accepting(11);
}

TEST_F(DamagedDisk, ASessionStaysStoppedAtAGapAndKeepsItsEventsThroughAFailoverAndAPowerCut) {
  give_up_events({10});
  expect_a_loss_after(10);
  pass(20s);
  edge().crash();
  expect_a_loss_after(0);
  edge().start();
  until_replicated();
  for (Machine* machine : cluster->machines()) machine->crash(Crash::power_cut);
  for (Machine* machine : cluster->machines()) machine->start();
  expect_a_loss_after(0);
  expect_after_accepting(11);
  Subscriber& later = successor(*absent);
  until_received(later, acknowledged(publisher("other").publish({"red"})));
}

TEST_F(DamagedDisk, AcceptingAGapCoversAdjoiningEntriesButNotALaterGap) {
  give_up_events({10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 28});
  expect_a_loss_after(10);
  Subscriber& next = accept_gap();
  EXPECT_EQ(ending_of(next), Code::data_lost);
  EXPECT_THAT(next.received(), testing::ElementsAre(serials[26], serials[27]));
  expect_after_accepting(29);
}

TEST_F(DamagedDisk, ASessionKeepsItsFiltersWhenAStreamThatItNeverReadIsLost) {
  begin();
  absent = &subscriber();
  acknowledged(absent->subscribe(1, topic_is("red")));
  absent->life().may_end_with = Code::data_lost;
  for (Machine* holder : {&primary(), &backup()}) holder->crash();
  for (Machine* holder : {&primary(), &backup()}) {
    holder->drive().damage(Damage::emptied);
    holder->start();
  }
  pass(10s);
  recover_stuck_logs(/*empty=*/true);
  EXPECT_EQ(ending_of(*absent), Code::data_lost);
  feed = &publisher();
  publish_bulk(*feed, "blue", 3);
  serials = publish_bulk(*feed, "red", 3);
  expect_after_accepting(0);
}

/// No fence passes, so the session has met the gap, and has not yet been told, when its edge fails.
TEST_F(DamagedDisk, ASessionThatHasMetAGapIsStillToldOfItByItsNextEdge) {
  store_events();
  absent->life().may_end_with = Code::data_lost;
  spoil_event(backup(), 10);
  kill_for_good(primary());
  pass(20s);
  command(backup(), R"({"op":"recover","log":"stream-0"})");
  until_replicated();
  Subscriber& back = successor(*absent);
  until([&] { return !back.received().empty(); }, "the first event");
  hold(relay().host(), edge().host());
  pass(300ms);
  kill_for_good(edge());
  release_all();
  EXPECT_EQ(ending_of(back), Code::data_lost);
  EXPECT_EQ(back.received(), first_events(10));
}

TEST_F(DamagedDisk, ASessionThatClosesAfterAGapIsToldOfIt) {
  store_events();
  absent->life().may_end_with = Code::data_lost;
  spoil_event(backup(), 10);
  kill_for_good(primary());
  pass(20s);
  command(backup(), R"({"op":"recover","log":"stream-0"})");
  until_replicated();
  Subscriber& back = successor(*absent);
  until([&] { return back.received().size() == 10; }, "the events before the gap");
  back.close();
  EXPECT_EQ(ending_of(back), Code::data_lost);
  EXPECT_EQ(back.received(), first_events(10));
  Subscriber& next = successor(back);
  EXPECT_EQ(ending_of(next), Code::data_lost);
  EXPECT_THAT(next.received(), testing::IsSubsetOf(first_events(10)));
}

TEST_F(DamagedDisk, AnOperatorsOrderGivesUpNoEntryThatCanBeReadAgain) {
  store_events();
  kill_for_good(primary());
  backup().drive().fail_reads(true);
  until([this] { return cluster->ask(backup(), R"({"op":"report"})").find("see weir recover") != std::string::npos; });
  pass(100ms);
  backup().drive().fail_reads(false);
  cluster->ask(backup(), R"({"op":"recover","log":"stream-0"})");
  expect_every_event();
}

/// The log's state depends on every entry since its snapshot.
class NewerThanTheSnapshot : public DamagedDisk {
 protected:
  void lose_on_both_holders(const std::set<std::size_t>& events) {
    plan.settings[setting::segment_bytes] = 1 << 20;
    store_events();
    absent->life().may_end_with = Code::data_lost;
    feed->app().kill();
    spoil_on_both_holders(events);
  }
  void spoil_on_both_holders(const std::set<std::size_t>& events) {
    for (Machine* holder : {&primary(), &backup()}) holder->crash(Crash::power_cut);
    for (Machine* holder : {&primary(), &backup()}) {
      for (auto event = events.rbegin(); event != events.rend(); ++event) spoil_event(*holder, *event);
      holder->start();
    }
    pass(10s);
  }
  /// The checkers allow no publisher to end with data_lost. They still judge any other ending.
  void excuse_data_lost_of_publishers() {
    for (Incarnation& incarnation : cluster->history().publishers.at("feed"))
      if (incarnation.ending == Code::data_lost) incarnation.ending.reset();
  }
};

TEST_F(NewerThanTheSnapshot, EntriesCanBeGivenUpAndTheRestKept) {
  lose_on_both_holders({3, 34, 35});
  command(primary(), R"({"op":"recover","log":"stream-0"})");
  until_replicated();
  kill_for_good(holder(kStream, "primary"));
  expect_a_loss_after(3);
}

TEST_F(NewerThanTheSnapshot, TheRestIsKeptEvenIfTheLogIsStartedAfresh) {
  lose_on_both_holders({35});
  command(backup(), kStartAfresh);
  until_replicated();
  acknowledged(publisher("later", "a4").publish({"red"}));
  expect_a_loss_after(35);
}

/// If the publisher's IDs began again, the session's client would take its events for repeats.
TEST_F(NewerThanTheSnapshot, ASessionThatHadTheLostEntryGoesOnAlthoughTheRecoveringBrokerCrashes) {
  plan.settings[setting::segment_bytes] = 1 << 20;
  begin();
  Subscriber& sub = subscriber();
  acknowledged(sub.subscribe(1, everything()));
  Publisher& pub = publisher();
  publish_bulk(pub, "red", 10);
  pass(2s);
  pub.app().kill();
  for (Machine* holder : {&primary(), &backup()}) holder->crash(Crash::power_cut);
  for (Machine* holder : {&primary(), &backup()}) {
    spoil_event(*holder, 9);
    holder->start();
  }
  pass(5s);
  cluster->on_notice = [this](Machine&, std::string_view what) {
    if (what == "entry_given_up") isolate(primary());
  };
  command(primary(), R"({"op":"recover","log":"stream-0"})");
  pass(5s);
  cluster->on_notice = {};
  primary().crash();
  release_all();
  primary().start();
  until_replicated();
  until_received(sub, acknowledged(publisher().publish({"red"})));
}

constexpr std::uint64_t kLessThanTheHistory = 20'000;

TEST_F(NewerThanTheSnapshot, TheRestIsKeptOnFullDisks) {
  lose_on_both_holders({35});
  spoil_event(primary(), 10);
  for (Machine* holder : {&primary(), &backup()}) holder->drive().set_free(kLessThanTheHistory);
  primary().crash();
  primary().start();
  pass(5s);
  command(primary(), R"({"op":"recover","log":"stream-0"})");
  pass(5s);
  for (Machine* holder : {&primary(), &backup()}) holder->drive().set_full(false);
  until_replicated();
  expect_a_loss_after(35);
}

TEST_F(NewerThanTheSnapshot, ABrokerThatHasNoRoomForTheRestRefusesToStartTheLogAfresh) {
  lose_on_both_holders({35});
  replacement().drive().set_free(kLessThanTheHistory);
  EXPECT_THAT(cluster->ask(replacement(), kStartAfresh),
              testing::AllOf(testing::HasSubstr("disk_full"), testing::ContainsRegex("recover the log on a[12]")));
  replacement().drive().set_full(false);
  command(primary(), kStartAfresh);
  until_replicated();
  expect_a_loss_after(35);
}

/// The parameter says whether the operator then makes room, or gives the order to another broker.
class RoomRunsOutDuringARecovery : public NewerThanTheSnapshot, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(, RoomRunsOutDuringARecovery, testing::Bool());

TEST_P(RoomRunsOutDuringARecovery, AndNothingIsGivenUpForThat) {
  lose_on_both_holders({35});
  cluster->on_notice = [this](Machine& machine, std::string_view what) {
    if (what == "recovery_forced") machine.drive().set_free(kLessThanTheHistory);
  };
  command(replacement(), kStartAfresh);
  cluster->on_notice = {};
  pass(5s);
  EXPECT_THAT(cluster->ask(replacement(), R"({"op":"report"})"), testing::HasSubstr("no room for the history"));
  if (!GetParam()) command(primary(), kStartAfresh);
  pass(2s);
  replacement().drive().set_full(false);
  until_replicated();
  expect_a_loss_after(35);
}

/// An entry of `feed` is lost, while other publishers are open.
class OpenPublishers : public NewerThanTheSnapshot {
 protected:
  void SetUp() override {
    plan.settings[setting::segment_bytes] = 1 << 20;
    begin();
    feed = &publisher();
  }
  void give_up_sixth_event() {
    spoil_on_both_holders({5});
    command(primary(), R"({"op":"recover","log":"stream-0"})");
    until_replicated();
    pass(5s);
  }
  static StoredRecord last_entry_on(Machine& holder) {
    std::vector<StoredRecord> records = records_on(holder.drive());
    std::erase_if(records, [](const StoredRecord& record) { return record.log != LogId{0} || !record.is_entry(); });
    return records.back();
  }
  /// Takes the entry's records on the primary and on the backup.
  void give_up(const std::array<StoredRecord, 2>& entry) {
    for (Machine* holder : {&primary(), &backup()}) holder->crash(Crash::power_cut);
    spoil(primary().drive(), entry[0], world.random());
    spoil(backup().drive(), entry[1], world.random());
    for (Machine* holder : {&primary(), &backup()}) holder->start();
    pass(5s);
    command(primary(), R"({"op":"recover","log":"stream-0"})");
    until_replicated();
  }
  Publisher& sequenced(std::string name) {
    return app_near("a3").publisher(std::move(name), {}, Sequencing::sequenced);
  }
};

TEST_F(OpenPublishers, ThatHaveLostNothingOutliveTheRecovery) {
  Subscriber& sub = subscriber();
  acknowledged(sub.subscribe(1, topic_is("green")));
  Publisher& active = sequenced("active");
  acknowledged(active.publish({.topic = "green", .sequence = 1}));
  publish_bulk(*feed, "red", 10);
  until_received(sub, acknowledged(active.publish({.topic = "green", .sequence = 2})));
  give_up_sixth_event();
  ASSERT_FALSE(active.ending());
  until_received(sub, acknowledged(active.publish({.topic = "green", .sequence = 3})));
  EXPECT_EQ(ending_of(*feed), Code::data_lost);
  excuse_data_lost_of_publishers();
}

TEST_F(OpenPublishers, AreToldIfTheLostEntryHadTheirLastEvent) {
  Publisher& other = publisher("other");
  acknowledged(other.publish({"green"}));
  publish_bulk(*feed, "red", 6);
  acknowledged(other.publish({"green"}));
  give_up_sixth_event();
  EXPECT_FALSE(other.ending());
  EXPECT_EQ(ending_of(*feed), Code::data_lost);
  excuse_data_lost_of_publishers();
}

/// This shows a known issue.
TEST_F(OpenPublishers, AreStillAllToldIfNoEventFollowsTheLostEntry) {
  Publisher& other = publisher("other");
  acknowledged(other.publish({"green"}));
  publish_bulk(*feed, "red", 6);
  pass(2s);
  cluster->history().lost_publishers.insert("other");
  give_up_sixth_event();
  EXPECTED_TO_FAIL(EXPECT_FALSE(other.ending()) << name_of(*other.ending()), "data_lost");
  excuse_data_lost_of_publishers();
}

/// This shows a known issue.
TEST_F(OpenPublishers, AreStillToldIfTheyHaveSentNothingSinceTheLostEntry) {
  Publisher& idle = publisher("idle");
  acknowledged(idle.publish({"green"}));
  publish_bulk(*feed, "red", 10);
  cluster->history().lost_publishers.insert("idle");
  give_up_sixth_event();
  EXPECTED_TO_FAIL(EXPECT_FALSE(idle.ending()) << name_of(*idle.ending()), "data_lost");
  excuse_data_lost_of_publishers();
}

/// Subscribers have had that event, so it must not be sent again.
TEST_F(OpenPublishers, AreToldIfTheLostEntryHadAnEventWhoseAnswerTheyLack) {
  Subscriber& sub = subscriber();
  acknowledged(sub.subscribe(1, topic_is("red")));
  Publisher& other = publisher("other");
  acknowledged(other.publish({"green"}));
  publish_bulk(*feed, "red", 5);
  hold(primary().host(), feed->app().host());
  const Publication& unanswered = feed->publish({.topic = "red", .payload_bytes = 1000});
  until_received(sub, unanswered);
  cluster->cut({&feed->app().host()}, cluster->hosts_other_than(feed->app().host()));
  acknowledged(other.publish({"green"}));
  pass(2s);
  give_up_sixth_event();
  release_all();
  pass(15s);
  EXPECT_FALSE(unanswered.acknowledged());
  EXPECT_EQ(feed->ending(), Code::data_lost);
  EXPECT_FALSE(other.ending());
  excuse_data_lost_of_publishers();
}

TEST_F(OpenPublishers, ThatHaveDiedCannotVouchForTheirSequenceNumbers) {
  Publisher& dead = sequenced("dead");
  acknowledged(dead.publish({.topic = "green", .sequence = 1}));
  dead.app().kill();
  publish_bulk(*feed, "red", 10);
  give_up_sixth_event();
  cluster->history().lost_publishers.insert("dead");
  EXPECT_EQ(ending_of(sequenced("dead")), Code::data_lost);
  excuse_data_lost_of_publishers();
}

/// The later entries show that some name was opened in the lost one, but not which.
TEST_F(OpenPublishers, DoNotGoOnIfTheLostEntryMayHaveFencedThem) {
  Publisher& other = publisher("other");
  acknowledged(other.publish({"green"}));
  acknowledged(feed->publish({"red"}));
  cluster->cut({&feed->app().host()}, cluster->hosts_other_than(feed->app().host()));
  pass(5s);
  publisher().app().kill();
  pass(1s);
  const std::array openings{last_entry_on(primary()), last_entry_on(backup())};
  for (int count = 0; count < 3; ++count) acknowledged(other.publish({"green"}));
  other.app().kill();
  give_up(openings);
  release_all();
  EXPECT_EQ(ending_of(*feed), Code::data_lost);
  excuse_data_lost_of_publishers();
}

TEST_F(OpenPublishers, KeepTheirKeyThoughTheEntryThatNamedItIsLost) {
  const auto keyed_by = [&](std::string key) -> Publisher& {
    return app_near("a3").publisher("quotes", {}, Sequencing::none, {.key = std::move(key)});
  };
  acknowledged(feed->publish({"red"}));
  Publisher& first = keyed_by("topic");
  pass(1s);
  const std::array openings{last_entry_on(primary()), last_entry_on(backup())};
  for (int count = 0; count < 3; ++count) acknowledged(first.publish({"green"}));
  first.app().kill();
  give_up(openings);
  cluster->history().lost_publishers.insert("quotes");
  EXPECT_EQ(ending_of(keyed_by("level")), Code::invalid_request);
  cluster->history().publishers["quotes"].back().ending.reset();  // The checker expects no bad request.
  acknowledged(keyed_by("topic").publish({"green"}));
  excuse_data_lost_of_publishers();
}

/// No entry that is left says that the name has passed to another process.
TEST_F(NewerThanTheSnapshot, APublisherThatTheLostEntryFencedDoesNotGoOn) {
  plan.settings[setting::segment_bytes] = 1 << 20;
  begin();
  feed = &publisher();
  acknowledged(feed->publish({"red"}));
  cluster->cut({&feed->app().host()}, cluster->hosts_other_than(feed->app().host()));
  pass(5s);
  publisher().app().kill();
  pass(1s);
  for (Machine* holder : {&primary(), &backup()}) holder->crash(Crash::power_cut);
  for (Machine* holder : {&primary(), &backup()}) {
    std::vector<StoredRecord> records = records_on(holder->drive());
    std::erase_if(records, [](const StoredRecord& record) { return record.log != LogId{0} || !record.is_entry(); });
    spoil(holder->drive(), records.back(), world.random());
    holder->start();
  }
  pass(5s);
  command(primary(), R"({"op":"recover","log":"stream-0"})");
  until_replicated();
  release_all();
  EXPECT_EQ(ending_of(*feed), Code::data_lost);
  excuse_data_lost_of_publishers();
}

/// No entry that is left says which of the two sessions made the lost change, so both are told.
TEST_F(NewerThanTheSnapshot, ASessionGroupGivesUpOneEntryAndKeepsItsSessions) {
  plan.settings[setting::segment_bytes] = 1 << 20;
  begin();
  const std::array subscribers{&subscriber(), &subscriber("bystander")};
  for (Subscriber* sub : subscribers) {
    sub->life().may_end_with = Code::data_lost;
    acknowledged(sub->subscribe(1, topic_is("topic1")));
  }
  acknowledged(subscribers[0]->subscribe(2, topic_is("topic2")));
  acknowledged(subscribers[1]->subscribe(3, topic_is("topic3")));
  for (Subscriber* sub : subscribers) sub->app().kill();
  pass(1s);
  const std::array holders{&edge(), &broker("b1")};
  for (Machine* holder : holders) holder->crash(Crash::power_cut);
  for (Machine* holder : holders) {
    for (const auto& [segment, bytes] : holder->drive().files())
      if (const std::size_t at = bytes.find("topic2"); at != Bytes::npos) holder->drive().flip_bit(segment, at);
    holder->start();
  }
  pass(10s);
  recover_stuck_logs(/*empty=*/false);
  until_replicated();
  const Publication& event = acknowledged(publisher().publish({"topic3"}));
  for (Subscriber* sub : subscribers) EXPECT_EQ(ending_of(successor(*sub)), Code::data_lost);
  until_received(app_near("b2").subscriber(subscribers[1]->life(), OpenMode::either, /*accept_gap=*/true), event);
}

/// The entries with which an epoch begins are damaged on both holders, so the log no longer says what came before.
class TheStartOfAnEpoch : public DamagedDisk {
 protected:
  /// Returns the broker that was the primary.
  Machine& lose_entries(const std::function<bool(Offset)>& is_lost) {
    return lose_entries_on({&holder(kStream, "primary"), &holder(kStream, "backup")}, is_lost);
  }
  Machine& lose_entries_on(std::array<Machine*, 2> holders, const std::function<bool(Offset)>& is_lost) {
    for (Machine* holder : holders) holder->crash(Crash::power_cut);
    for (Machine* holder : holders) {
      for (const StoredRecord& record : records_on(holder->drive()))
        if (record.log == LogId{0} && record.is_entry() && is_lost(record.offset))
          spoil(holder->drive(), record, world.random());
      holder->start();
    }
    return *holders[0];
  }
  void start_afresh_on(Machine& machine) {
    pass(5s);
    command(machine, kStartAfresh);
  }
  /// The snapshots are damaged too. Otherwise the state is left, and the log need not be started afresh.
  void lose_entries_from_epoch(Epoch first) {
    spoil_snapshots();
    lose_entries([=](Offset offset) { return epoch_of(offset) >= first; });
    start_afresh_on(broker("a4"));
  }
  void spoil_snapshots() {
    for (Machine* machine : {&holder(kStream, "primary"), &holder(kStream, "backup")})
      for (const StoredRecord& record : records_on(machine->drive()))
        if (record.log == LogId{0} && record.kind == Record::Kind::draft_end)
          spoil(machine->drive(), record, world.random());
  }
  void publish_three_more() {
    Publisher& later = publisher("later", "a4");
    for (int event = 0; event < 3; ++event) acknowledged(later.publish({"red"}));
    later.app().kill();
  }
  /// Each restart of the backup begins one.
  void begin_epochs(std::size_t count) {
    for (; count > 0; --count) {
      Machine& restarting = holder(kStream, "backup");
      restarting.crash();
      restarting.start();
      until_replicated();
    }
  }
  void fail_over_twice(const std::function<void()>& in_between = [] {}) {
    store_events();
    absent->life().may_end_with = Code::data_lost;
    feed->app().kill();
    for (Machine* gone : {&primary(), &backup()}) {
      kill_for_good(*gone);
      pass(5s);
      until_replicated();
      if (gone == &primary()) in_between();
    }
  }
};

TEST_F(TheStartOfAnEpoch, MayBeLostAndTheEventsOfEarlierEpochsAreKept) {
  fail_over_twice();
  lose_entries_from_epoch(2);
  expect_a_loss_after(serials.size());
}

TEST_F(TheStartOfAnEpoch, CostsNoOlderEventsEvenIfSeveralEntriesAreLost) {
  fail_over_twice([this] { publish_three_more(); });
  lose_entries_from_epoch(2);
  expect_a_loss_after(serials.size());
}

/// The parameter says whether the first of the lost epochs had events.
class WholeEpochs : public TheStartOfAnEpoch, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(, WholeEpochs, testing::Bool());

TEST_P(WholeEpochs, AreGivenUpWithoutStartingAfreshIfASnapshotIsLeft) {
  fail_over_twice([this] {
    if (GetParam()) publish_three_more();
  });
  lose_entries([](Offset offset) { return epoch_of(offset) >= 2; });
  pass(5s);
  EXPECT_THAT(cluster->ask(broker("a4"), kStartAfresh), testing::HasSubstr("the best copy of this log is on a4"));
  command(broker("a4"), R"({"op":"recover","log":"stream-0"})");
  expect_a_loss_after(serials.size());
}

/// The parameter says whether a later entry is lost too. The state is in a newer snapshot, so it need not start afresh.
class OlderThanTheSnapshot : public TheStartOfAnEpoch, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(, OlderThanTheSnapshot, testing::Bool());

TEST_P(OlderThanTheSnapshot, TheStartOfAnEpochCanBeGivenUpAndASessionBeyondItGoesOn) {
  store_events();
  absent->life().may_end_with = Code::data_lost;
  Subscriber& present = subscriber();
  acknowledged(present.subscribe(1, everything()));
  begin_epochs(1);
  for (int event = 0; event < 5; ++event) acknowledged(feed->publish({"red"}));
  kill_for_good(primary());
  until_replicated();
  const std::uint64_t first = count_of(record_of(backup(), 39).offset) + 1;
  until([&] { return present.received().size() == 5; }, "the later events");
  pass(1s);
  Machine& has_newest_snapshot = holder(kStream, "backup");
  lose_entries(
      [=](Offset offset) { return count_of(offset) == first || (GetParam() && count_of(offset) == first + 3); });
  pass(5s);
  command(has_newest_snapshot, R"({"op":"recover","log":"stream-0"})");
  until_received(present, acknowledged(feed->publish({"red"})));
  expect_a_loss_after(serials.size());
}

/// An epoch began so long ago that the placement no longer says where the one before it ended.
class TheStartOfAnOldEpoch : public TheStartOfAnEpoch {
 protected:
  void SetUp() override {
    TheStartOfAnEpoch::SetUp();
    plan.settings[setting::segment_bytes] = 1 << 20;
    fail_over_twice();
    begin_epochs(kMostEpochEnds);
  }
  Machine& lose_the_epoch() {
    return lose_entries([](Offset offset) { return epoch_of(offset) == 2; });
  }
};

TEST_F(TheStartOfAnOldEpoch, CostsNoOlderEvents) {
  lose_the_epoch();
  pass(5s);
  EXPECT_THAT(cluster->ask(broker("a4"), kStartAfresh), testing::HasSubstr("the best copy of this log is on a4"));
  command(broker("a4"), R"({"op":"recover","log":"stream-0"})");
  expect_a_loss_after(serials.size());
}

TEST_F(TheStartOfAnOldEpoch, CostsNoOlderEventsIfTheLogStartsAfresh) {
  spoil_snapshots();
  start_afresh_on(lose_the_epoch());
  expect_a_loss_after(serials.size());
}

TEST_F(TheStartOfAnOldEpoch, CostsNoOlderEventsIfAnotherBrokerRecoversTheLog) {
  spoil_snapshots();
  lose_the_epoch();
  start_afresh_on(relay());
  expect_a_loss_after(serials.size());
}

TEST_F(TheStartOfAnOldEpoch, CostsNoOlderEventsAfterTheLogHasMoved) {
  for (int move = 0; move < 2; ++move) {
    kill_for_good(holder(kStream, "primary"));
    pass(5s);
    until_replicated();
  }
  Machine& last_primary = lose_the_epoch();
  pass(5s);
  command(last_primary, R"({"op":"recover","log":"stream-0"})");
  expect_a_loss_after(serials.size());
}

/// The parameter is the number of epochs that begin between the one which abandons the event and the damage.
class AnAbandonedEvent : public TheStartOfAnEpoch, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(, AnAbandonedEvent, testing::Values(0, 2, int{kMostEpochEnds}));

/// By its count, the former primary's last entry could be the predecessor of the second lost one.
TEST_P(AnAbandonedEvent, IsNotDeliveredAfterARecovery) {
  plan.settings[setting::segment_bytes] = 1 << 20;
  store_events();
  absent->life().may_end_with = Code::data_lost;
  hold(primary().host(), backup().host());
  feed->publish({.topic = "red", .payload_bytes = 1000});
  pass(20ms);
  feed->app().kill();
  kill_for_good(primary());
  const Offset branch = record_of(primary(), 40).offset;
  pass(5s);
  release_all();
  for (const StoredRecord& record : records_on(backup().drive()))
    ASSERT_FALSE(record.log == LogId{0} && record.offset == branch);
  publish_three_more();
  begin_epochs(GetParam());
  if (GetParam() > 0) {
    // During any restart a learner may have become the backup. The broker that it replaced must discard its copy.
    pass(1s);
    spoil_snapshots();
  }
  Machine& last_primary = lose_entries([=](Offset offset) { return count_of(offset) - count_of(branch) <= 1; });
  primary().gone = false;
  primary().start();
  start_afresh_on(last_primary);
  expect_a_loss_after(serials.size());
}

/// The parameter says whether the log is handed over to its backup, or gets a new one.
class WhileEtcdDecidesOnAMove : public TheStartOfAnEpoch, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(, WhileEtcdDecidesOnAMove, testing::Bool());

/// These events come after the end that the placement lists for their epoch.
TEST_P(WhileEtcdDecidesOnAMove, TheEventsThatAreAcknowledgedOutliveTheNextEpochsStart) {
  plan.settings[setting::segment_bytes] = 1 << 20;
  store_events();
  absent->life().may_end_with = Code::data_lost;
  const std::array holders{&primary(), GetParam() ? &backup() : &replacement()};
  cluster->etcd().hold_swaps(primary().host());
  drain(GetParam() ? primary() : backup());
  pass(5s);
  for (int event = 0; event < 3; ++event) serials.push_back(acknowledged(feed->publish({"red"})).serial);
  feed->app().kill();
  cluster->etcd().let_swaps_through();
  cluster->etcd().hold_swaps(backup().host());  // So the log moves no further.
  pass(1s);
  if (GetParam()) kill_for_good(replacement());  // It has begun to copy the log.
  lose_entries_on(holders, [](Offset offset) { return epoch_of(offset) > 1; });
  cluster->etcd().stop_holding_swaps();
  start_afresh_on(primary());
  expect_a_loss_after(serials.size());
}

/// No record says yet that the last event was saved, and the placement lists an earlier end for its epoch.
TEST_F(NewerThanTheSnapshot, AnEventThatWasAcknowledgedWhileEtcdDecidedOnAHandoverIsKept) {
  plan.settings[setting::segment_bytes] = 1 << 20;
  store_events();
  absent->life().may_end_with = Code::data_lost;
  Subscriber& later = subscriber("later");
  acknowledged(later.subscribe(1, topic_is("blue")));
  until_received(later, acknowledged(feed->publish({"blue"})));
  pass(2s);
  later.app().kill();
  cluster->etcd().hold_swaps(primary().host());
  drain(primary());
  pass(5s);
  const Publication& last = acknowledged(feed->publish({"blue"}));
  feed->app().kill();
  primary().crash(Crash::power_cut);
  kill_for_good(backup());
  cluster->etcd().let_swaps_through();
  cluster->etcd().stop_holding_swaps();
  spoil_event(primary(), 35);
  primary().start();
  pass(5s);
  command(primary(), R"({"op":"recover","log":"stream-0"})");
  until_received(successor(later), last);
  expect_a_loss_after(35);
}

/// The holders had asked everybody for the entry while the only broker that has it was down. The parameter says whether
/// that broker first came back without its disk, and so told them that it did not have the entry.
class AnEntryThatAFormerHolderBringsBack : public DamagedDisk, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(, AnEntryThatAFormerHolderBringsBack, testing::Bool());

TEST_P(AnEntryThatAFormerHolderBringsBack, IsNotGivenUpForWantOfRoom) {
  store_events();
  feed->app().kill();
  backup().crash();
  pass(5s);
  const std::array holders{&primary(), &holder(kStream, "backup")};
  const Offset lost = record_of(primary(), 10).offset;
  for (Machine* holder : holders) holder->crash(Crash::power_cut);
  for (Machine* holder : holders) {
    for (const StoredRecord& record : records_on(holder->drive()))
      if (record.log == LogId{0} && record.is_entry() && record.offset == lost)
        spoil(holder->drive(), record, world.random());
    holder->start();
  }
  pass(10s);
  if (GetParam()) {
    backup().drive().back_up();
    backup().drive().damage(Damage::emptied);
    backup().start();
    pass(5s);
    backup().crash();
    backup().drive().damage(Damage::rolled_back);
  }
  cluster->history().disk_was_full = true;
  for (Machine* holder : holders) holder->drive().set_free(kLessThanTheHistory);
  pass(2s);
  if (GetParam()) holders[1]->crash();
  backup().host().distance = 50ms;  // The holders take a while to ask it again, and must not give up meanwhile.
  backup().start();
  pass(5s);
  for (int attempt = 0; attempt < 50; ++attempt, pass(30ms))
    ASSERT_THAT(cluster->ask(primary(), R"({"op":"recover","log":"stream-0"})"), testing::HasSubstr("still fetching"));
  pass(2s);
  for (Machine* holder : holders) holder->drive().set_full(false);
  if (GetParam()) holders[1]->start();
  expect_every_event();
}

TEST_F(DamagedDisk, TheEventsOnAFormerHolderAreKeptIfBothHoldersAreGone) {
  store_events();
  absent->life().may_end_with = Code::data_lost;
  feed->app().kill();
  backup().crash();
  pass(3s);
  const std::array holders{&holder(kStream, "primary"), &holder(kStream, "backup")};
  for (Machine* gone : holders) gone->crash();
  for (Machine* gone : holders) gone->drive().damage(Damage::emptied);
  for (Machine* machine : {holders[0], holders[1], &backup()}) machine->start();
  pass(5s);
  recover_stuck_logs(/*empty=*/true);
  expect_a_loss_after(serials.size());
}

TEST_F(DamagedDisk, AnEntryThatNoCopyCanSupplyDoesNotHoldUpTheRepairOfOthers) {
  store_events();
  const StoredRecord lost = record_of(primary(), 5);
  backup().drive().back_up();
  spoil_event(backup(), 5);
  primary().drive().delete_file(lost.location.segment);
  pass(25s);
  EXPECT_THAT(cluster->report().unready, testing::Contains(primary().name()));
  std::set<Offset> on_disk;
  for (const StoredRecord& record : records_on(primary().drive()))
    if (record.is_entry() && record.log == lost.log) on_disk.insert(record.offset);
  EXPECT_THAT(on_disk, testing::IsSupersetOf({lost.offset - 2, lost.offset - 1, lost.offset + 1, lost.offset + 2}));
  EXPECT_FALSE(status_of(*cluster, 1s).healthy());

  backup().crash();
  backup().drive().damage(Damage::rolled_back);
  backup().start();
  expect_every_event();
}

}  // namespace
}  // namespace weir::sim
