// Copies on brokers that no longer hold a log, or never did. A recovery must use what they have, and nobody may be
// misled by them.

#include "admin/status/recovery_check.h"
#include "core/cluster/placements.h"
#include "core/directory/keys.h"
#include "core/log/storage/local_log.h"
#include "protocol/directory_value.h"
#include "tests/sim/nodes/journal_contents.h"
#include "tests/sim/nodes/status.h"
#include "tests/sim/stories/story.h"

namespace weir::sim {
namespace {

constexpr const char* kStartAfresh = R"({"op":"recover","log":"stream-0","empty":true})";

class StaleCopy : public Story {
 protected:
  /// Leaves a session that is away, and is owed every event.
  void SetUp() override {
    begin();
    absent = &subscriber("absent");
    acknowledged(absent->subscribe(1, everything()));
    absent->app().kill();
    publish(40);
  }
  void publish(int count) {
    Publisher& feed = publisher(fmt::format("feed{}", owed.size()), "a4");
    for (const std::uint64_t serial : publish_bulk(feed, "red", count)) owed.push_back(serial);
    feed.app().kill();
  }
  std::array<Machine*, 2> holders_of(const std::string& log) {
    return {&holder(log, "primary"), &holder(log, "backup")};
  }
  void wipe(std::array<Machine*, 2> holders) {
    absent->life().may_end_with = Code::data_lost;
    for (Machine* gone : holders) gone->crash();
    for (Machine* gone : holders) gone->drive().damage(Damage::emptied);
    for (Machine* gone : holders) gone->start();
  }
  void expect_every_event_and_then_a_loss() {
    Subscriber& back = successor(*absent);
    EXPECT_EQ(ending_of(back), Code::data_lost);
    EXPECT_EQ(back.received(), owed);
  }
  void until_notice_from(Machine& from, std::string_view notice) {
    bool has_come = false;
    cluster->on_notice = [&](Machine& machine, std::string_view what) {
      has_come |= &machine == &from && what == notice;
    };
    until([&] { return has_come; }, notice);
    cluster->on_notice = {};
  }
  /// The broker gives up whatever it lacks, and is cut off before it can propose a backup.
  void order_and_isolate_before_the_takeover(Machine& chosen, const std::string& order) {
    bool has_begun = false, is_isolated = false;
    cluster->on_notice = [&](Machine&, std::string_view what) {
      has_begun |= what == "recovery_forced";
      if (has_begun && what == "snapshot_installed" && !std::exchange(is_isolated, true)) isolate(chosen);
    };
    command(chosen, order);
    until([&] { return is_isolated; }, "a learner");
    cluster->on_notice = {};
  }
  /// Leaves etcd as a build did that recorded no orders.
  void erase_the_records_of_orders() {
    for (const auto keys = cluster->etcd().keys(); const auto& [key, value] : keys) {
      if (!key.starts_with("streams/") && !key.starts_with("groups/")) continue;
      Placement placement = decode_directory_value<Placement>(directory::value_from(0, value).bytes).value();
      if (std::exchange(placement.recovery, {}).is_pending)
        cluster->etcd().plant(key, directory::stored_as_new(encode_directory_value(placement)));
    }
  }

  Subscriber* absent = nullptr;
  std::vector<std::uint64_t> owed;
};

TEST_F(StaleCopy, OnARetiredBrokerSuppliesItsEventsToARecovery) {
  backup().crash();
  command(broker("b2"), R"({"op":"drain","broker":"a2","state":"retired"})");
  pass(5s);
  // After this the placement no longer names the retired broker even as the former holder.
  kill_for_good(primary());
  pass(10s);
  const auto holders = holders_of(kStream);
  wipe(holders);
  backup().start();
  pass(5s);
  command(*holders[0], kStartAfresh);
  expect_every_event_and_then_a_loss();
}

/// The parameter says whether the stale copy is there. Without it, the rebuild has only what etcd has kept.
class ALostSessionGroup : public StaleCopy, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(, ALostSessionGroup, testing::Bool());

TEST_P(ALostSessionGroup, IsStillReportedAfterARebuildOfEtcd) {
  std::string group;
  for (const auto& [log, copies] : cluster->report().logs)
    if (log != kStream && &holder(log, "primary") == &edge()) group = log;
  Machine& former = holder(group, "backup");
  former.crash();
  pass(5s);
  const auto holders = holders_of(group);
  wipe(holders);
  pass(5s);
  recover_stuck_logs(/*empty=*/true);
  pass(5s);
  cluster->etcd().back_up();  // It has the session's binding, which is older than the recovery.
  publish(1);

  // The former holder learns of the new placement, but is not told to discard its copy.
  for (Machine* machine : holders_of(group)) machine->crash();
  if (!GetParam()) former.drive().damage(Damage::emptied);
  former.start();
  pass(3s);
  cluster->etcd().restore();
  pass(5s);
  for (Machine* machine : cluster->machines())
    if (!machine->up()) machine->start();
  until([&] { return cluster->report().totals["etcd_generation"] >= cluster->machines().size(); }, "a rebuild");
  EXPECT_EQ(ending_of(successor(*absent)), Code::data_lost);
}

/// A broker that is no holder is told to start the log afresh, but stops before its takeover. The holders return.
/// The parameter says whether that broker once held the log, and so had events to keep.
class AnAbandonedRecovery : public StaleCopy, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    StaleCopy::SetUp();
    bystander = GetParam() ? &backup() : &replacement();
    bystander->crash();
    pass(5s);
    const auto holders = holders_of(kStream);
    for (Machine* holder : holders) holder->crash();
    bystander->start();
    pass(3s);
    command(*bystander, kStartAfresh);
    isolate(*bystander);
    pass(1s);
    bystander->crash();
    release_all();
    for (Machine* holder : holders) holder->start();
    pass(10s);
    publish(10);
  }
  void expect_every_event() {
    Subscriber& back = successor(*absent);
    until([&] { return back.received().size() >= owed.size(); }, "every event");
    EXPECT_EQ(back.received(), owed);
  }
  /// The journal still has the records of a copy that was discarded, and a restart reads them again.
  void restart(std::array<Machine*, 2> holders) {
    for (Machine* holder : holders) holder->crash();
    for (Machine* holder : holders) holder->start();
    pass(10s);
  }
  /// Leaves the events only on a former holder, and returns a present one.
  Machine& lose_both_holders() {
    Machine& former = holder(kStream, "backup");
    former.crash();
    pass(5s);
    const auto holders = holders_of(kStream);
    wipe(holders);
    for (Machine* machine : {&former, bystander}) machine->start();
    pass(5s);
    return *holders[0];
  }

  Machine* bystander = nullptr;
};
INSTANTIATE_TEST_SUITE_P(, AnAbandonedRecovery, testing::Bool());

TEST_P(AnAbandonedRecovery, DoesNotKeepItsBrokerFromHoldingTheLog) {
  bystander->start();
  pass(5s);
  if (bystander != &backup()) kill_for_good(backup());  // Otherwise the log moves back to it unprompted.
  pass(15s);
  EXPECT_THAT(holders_of(kStream), testing::Contains(bystander));
  kill_for_good(holder(kStream, "primary"));
  expect_every_event();
}

TEST_P(AnAbandonedRecovery, DoesNotMakeAnIntactCopySeemOutOfDate) {
  const auto [gone, survivor] = holders_of(kStream);
  kill_for_good(*gone);
  survivor->crash();
  for (Machine* machine : {survivor, bystander}) machine->start();
  pass(5s);
  const admin::Health health = status_of(*cluster, 1s);
  EXPECT_EQ(admin::check_recovery(health, kStream, survivor->name(), /*empty=*/false).message, "");
  EXPECT_THAT(cluster->ask(*survivor, kStartAfresh), testing::HasSubstr("the best copy"));
  command(*survivor, R"({"op":"recover","log":"stream-0"})");
  pass(10s);
  EXPECT_THAT(holders_of(kStream), testing::Contains(bystander));
  kill_for_good(*survivor);
  expect_every_event();
}

TEST_P(AnAbandonedRecovery, DoesNotComeBackWhenItsBrokerRestartsAsAHolder) {
  bystander->start();
  pass(5s);
  if (bystander != &backup()) kill_for_good(backup());
  pass(15s);
  ASSERT_THAT(holders_of(kStream), testing::Contains(bystander));
  restart(holders_of(kStream));
  expect_every_event();
}

TEST_P(AnAbandonedRecovery, DoesNotComeBackAfterARecoveryFromAnIntactCopy) {
  const auto [gone, survivor] = holders_of(kStream);
  kill_for_good(*gone);
  survivor->crash();
  for (Machine* machine : {survivor, bystander}) machine->start();
  pass(5s);
  command(*survivor, R"({"op":"recover","log":"stream-0"})");
  pass(10s);
  ASSERT_THAT(holders_of(kStream), testing::Contains(bystander));
  restart(holders_of(kStream));
  kill_for_good(*survivor);
  expect_every_event();
}

TEST_P(AnAbandonedRecovery, DoesNotComeBackAfterALaterOneOnTheSameBroker) {
  lose_both_holders();
  command(*bystander, kStartAfresh);
  pass(500ms);
  const auto holders = holders_of(kStream);
  ASSERT_EQ(holders[0], bystander);
  restart(holders);
  kill_for_good(*holders[1]);
  expect_every_event_and_then_a_loss();
}

TEST_P(AnAbandonedRecovery, DoesNotTrimALogThatHasSincePassedItsEpoch) {
  const auto [gone, survivor] = holders_of(kStream);
  kill_for_good(*gone);
  survivor->crash();
  survivor->start();
  pass(5s);
  command(*survivor, R"({"op":"recover","log":"stream-0"})");
  pass(10s);
  // The bystander is invited before it can be told to discard its copy, since nobody else could be the backup.
  const auto holders = holders_of(kStream);
  Machine* const partner = holders[holders[0] == survivor];
  std::vector<Machine*> others;
  for (Machine* machine : cluster->machines())
    if (machine->up() && machine != survivor) others.push_back(machine);
  kill_for_good(*partner);
  std::erase(others, partner);
  for (Machine* machine : others) machine->crash();
  pass(1s);
  bystander->start();
  pass(5s);
  for (Machine* machine : others) machine->start();
  pass(2s);
  ASSERT_THAT(holders_of(kStream), testing::Contains(bystander));
  kill_for_good(*survivor);
  expect_every_event();
}

TEST_P(AnAbandonedRecovery, DoesNotCostALaterOneItsEvents) {
  command(lose_both_holders(), kStartAfresh);
  expect_every_event_and_then_a_loss();
}

TEST_P(AnAbandonedRecovery, DoesNotCostALaterOneOnTheSameBrokerItsEvents) {
  lose_both_holders();
  command(*bystander, kStartAfresh);
  expect_every_event_and_then_a_loss();
}

/// One holder has lost its disk, and is told to start a log afresh while the other is down. It stops before its
/// takeover, and then both return.
/// The parameter says whether etcd has a record of the order.
class AHoldersInterruptedRecovery : public StaleCopy, public testing::WithParamInterface<bool> {
 protected:
  void interrupt_on(Machine& chosen, const std::string& log) {
    chosen.start();
    pass(3s);
    order_and_isolate_before_the_takeover(chosen, fmt::format(R"({{"op":"recover","log":"{}","empty":true}})", log));
    pass(1s);
    chosen.crash();
    if (!GetParam()) erase_the_records_of_orders();
    release_all();
    chosen.start();
  }
  void recover_from_the_intact_copy(const std::string& log) {
    const auto [wiped, intact] = holders_of(log);
    for (Machine* holder : {wiped, intact}) holder->crash();
    wiped->drive().damage(Damage::emptied);
    interrupt_on(*wiped, log);
    intact->start();
    pass(10s);
    if (!GetParam()) {
      const admin::Health health = status_of(*cluster, 1s);
      EXPECT_EQ(admin::check_recovery(health, log, intact->name(), /*empty=*/false).message, "");
      command(*intact, fmt::format(R"({{"op":"recover","log":"{}"}})", log));
      pass(10s);
    }
    Subscriber& back = successor(*absent);
    until([&] { return back.received().size() >= owed.size() || back.ending(); }, "every event");
    EXPECT_EQ(back.received(), owed);
  }
};
INSTANTIATE_TEST_SUITE_P(, AHoldersInterruptedRecovery, testing::Bool());

TEST_P(AHoldersInterruptedRecovery, DoesNotReplaceTheOtherCopyOfAStream) { recover_from_the_intact_copy(kStream); }

TEST_P(AHoldersInterruptedRecovery, DoesNotReplaceTheOtherCopyOfASessionGroup) {
  recover_from_the_intact_copy("sessions-b5-0");
}

/// Each holder has events that the other lacks, and only the one that was given the order knows of the last ten.
TEST_P(AHoldersInterruptedRecovery, DoesNotLetAnOldCopyPassForTheLog) {
  pass(1s);
  backup().drive().back_up();
  publish(10);
  pass(1s);
  for (Machine* holder : {&primary(), &backup()}) holder->crash();
  backup().drive().damage(Damage::rolled_back);
  for (const StoredRecord& record : records_on(primary().drive()))
    if (record.log == LogId{0} && (!record.is_entry() || count_of(record.offset) == 6))
      spoil(primary().drive(), record, world.random());
  absent->life().may_end_with = Code::data_lost;
  interrupt_on(primary(), kStream);
  backup().start();
  pass(10s);
  EXPECT_THAT(cluster->ask(backup(), R"({"op":"recover","log":"stream-0"})"), testing::HasSubstr("data_lost"));
  command(primary(), kStartAfresh);
  expect_every_event_and_then_a_loss();
}

/// One holder is told to recover a log while the other is down. The other returns with an intact copy before anything
/// has been given up.
class AHolderThatReturnsDuringARecovery : public StaleCopy {
 protected:
  void order_and_isolate(Machine& chosen, const std::string& order) {
    absent->life().may_end_with = Code::data_lost;
    chosen.start();
    pass(3s);
    command(chosen, order);
    isolate(chosen);
  }
  void expect_nothing_to_be_lost() {
    pass(10s);
    Subscriber& back = successor(*absent);
    pass(10s);
    EXPECT_EQ(back.received(), owed);
  }
  void stop_both_and_damage_the_primary() {
    pass(1s);
    for (Machine* holder : {&primary(), &backup()}) holder->crash();
    for (const StoredRecord& record : records_on(primary().drive()))
      if (record.log == LogId{0} && record.is_entry() && count_of(record.offset) == 6)
        spoil(primary().drive(), record, world.random());
  }
};

TEST_F(AHolderThatReturnsDuringARecovery, StopsAFreshStart) {
  const auto [wiped, intact] = holders_of("sessions-b5-0");
  for (Machine* holder : {wiped, intact}) holder->crash();
  wiped->drive().damage(Damage::emptied);
  order_and_isolate(*wiped, R"({"op":"recover","log":"sessions-b5-0","empty":true})");
  intact->start();
  pass(1s);
  release_all();
  expect_nothing_to_be_lost();
}

TEST_F(AHolderThatReturnsDuringARecovery, SavesADamagedEntryIfTheRecoveryWasInterrupted) {
  stop_both_and_damage_the_primary();
  order_and_isolate(primary(), R"({"op":"recover","log":"stream-0"})");
  pass(1s);
  primary().crash();
  release_all();
  for (Machine* holder : {&primary(), &backup()}) holder->start();
  expect_nothing_to_be_lost();
}

TEST_F(AHolderThatReturnsDuringARecovery, StopsAFreshStartWhoseRecordIsOnItsWayToEtcd) {
  const auto [gone, intact] = holders_of(kStream);
  kill_for_good(*gone);
  intact->crash();
  pass(50s);  // Their lease runs out.
  cluster->etcd().hold_swaps(relay().host());
  cluster->ask(relay(), kStartAfresh);
  ASSERT_GT(cluster->etcd().held_swaps(), 0u);
  intact->start();
  pass(2s);
  cluster->etcd().let_swaps_through();
  pass(5s);
  command(*intact, R"({"op":"recover","log":"stream-0"})");
  expect_nothing_to_be_lost();
}

TEST_F(AHolderThatReturnsDuringARecovery, SavesADamagedEntryWhoseLossIsOnItsWayToEtcd) {
  stop_both_and_damage_the_primary();
  primary().start();
  pass(3s);
  cluster->on_notice = [this](Machine&, std::string_view what) {
    if (what == "recovery_forced") cluster->etcd().hold_swaps(primary().host());
    EXPECT_NE(what, "entry_given_up");
  };
  command(primary(), R"({"op":"recover","log":"stream-0"})");
  pass(2s);
  ASSERT_GT(cluster->etcd().held_swaps(), 0u);
  backup().start();
  pass(2s);
  cluster->etcd().let_swaps_through();
  expect_nothing_to_be_lost();
}

/// The stream has lost both holders for good. Its first backup has the first 40 events, and its second has all 50.
class OnlyFormerHolders : public StaleCopy {
 protected:
  void SetUp() override {
    StaleCopy::SetUp();
    backup().crash();
    pass(5s);
    publish(10);
    replacement().crash();
    pass(5s);
    before_the_holders_are_lost();
    for (Machine* holder : holders_of(kStream)) kill_for_good(*holder);
    absent->life().may_end_with = Code::data_lost;
  }
  virtual void before_the_holders_are_lost() {}
  /// Only that broker is up, so it gives up whatever events it lacks. Afterwards both former holders are up.
  void abandon_a_recovery_on(Machine& machine, bool is_recorded = true) {
    machine.start();
    pass(3s);
    order_and_isolate_before_the_takeover(machine, kStartAfresh);
    pass(10s);
    machine.crash();
    if (!is_recorded) erase_the_records_of_orders();
    release_all();
    for (Machine* former : {&backup(), &replacement()}) former->start();
    pass(5s);
  }
  std::uint64_t head_on(const Machine& machine) {
    ClusterReport report = cluster->report();
    for (const ClusterReport::Copy& copy : report.logs[kStream])
      if (copy.broker == machine.name()) return copy.head;
    return 0;
  }
  /// A recovery is recorded while the first backup is down. That broker is then the only possible backup.
  void expect_the_first_backup_to_get_every_event() {
    pass(3s);
    command(replacement(), kStartAfresh);
    pass(5s);
    start_the_first_backup_as_the_only_choice();
    kill_for_good(replacement());
    pass(5s);
    EXPECT_EQ(received_before_the_loss(), owed);
  }
  void start_the_first_backup_as_the_only_choice() {
    std::vector<Machine*> stopped;
    for (Machine* machine : cluster->machines())
      if (machine != &replacement() && machine->up()) stopped.push_back(machine);
    for (Machine* machine : stopped) machine->crash();
    pass(2s);
    backup().start();
    pass(5s);
    for (Machine* machine : stopped) machine->start();
    pass(5s);
    ASSERT_THAT(holders_of(kStream), testing::UnorderedElementsAre(&replacement(), &backup()));
  }
  std::vector<std::uint64_t> received_before_the_loss() {
    Subscriber& back = successor(*absent);
    EXPECT_EQ(ending_of(back), Code::data_lost);
    return back.received();
  }
};

TEST_F(OnlyFormerHolders, ReplaceAPlaceholderThatAnAbandonedRecoveryLeft) {
  abandon_a_recovery_on(backup());
  command(backup(), kStartAfresh);
  EXPECT_EQ(received_before_the_loss(), owed);
}

/// The placement names neither of them any more, so the one that has fewer events is asked first.
class OnlyLongFormerHolders : public OnlyFormerHolders {
  void before_the_holders_are_lost() override {
    kill_for_good(holder(kStream, "backup"));
    pass(5s);
  }
};

TEST_F(OnlyLongFormerHolders, DoNotPassOnAPlaceholderThatAnAbandonedRecoveryLeft) {
  abandon_a_recovery_on(backup());
  command(edge(), kStartAfresh);
  EXPECT_EQ(received_before_the_loss(), owed);
}

TEST_F(OnlyLongFormerHolders, DoNotPassOnAPlaceholderThatEtcdNeverRecorded) {
  abandon_a_recovery_on(backup(), /*is_recorded=*/false);
  command(edge(), kStartAfresh);
  EXPECT_EQ(received_before_the_loss(), owed);
}

TEST_F(OnlyFormerHolders, KeepTheEventsOfARecoveryThatEtcdNeverRecorded) {
  abandon_a_recovery_on(replacement(), /*is_recorded=*/false);
  command(replacement(), kStartAfresh);
  EXPECT_EQ(received_before_the_loss(), owed);
}

/// The placeholder is on a disk that may return at any time.
TEST_F(StaleCopy, ThatHasGivenUpEventsKeepsTheHoldersFromGoingOnUnasked) {
  backup().crash();
  pass(5s);
  publish(10);
  kill_for_good(replacement());
  pass(5s);
  const auto holders = holders_of(kStream);
  for (Machine* holder : holders) holder->crash();
  backup().start();
  pass(3s);
  order_and_isolate_before_the_takeover(backup(), kStartAfresh);
  backup().crash();
  release_all();
  for (Machine* machine : {holders[0], holders[1], &backup()}) machine->start();
  pass(10s);
  EXPECT_FALSE(cluster->report().find(kStream, "primary")->in_sync);

  command(*holders[0], R"({"op":"recover","log":"stream-0"})");
  pass(15s);
  ASSERT_THAT(holders_of(kStream), testing::Contains(&backup()));
  kill_for_good(*holders[0]);
  Subscriber& back = successor(*absent);
  until([&] { return back.received() == owed; }, "every event");
}

TEST_F(OnlyFormerHolders, KeepTheEventsOfAnAbandonedRecoveryUntilTheyAreFetchedAgain) {
  abandon_a_recovery_on(replacement());
  const std::uint64_t abandoned = head_on(replacement());
  command(backup(), kStartAfresh);
  until([&] { return head_on(replacement()) != abandoned; }, "an invitation");
  kill_for_good(backup());
  pass(5s);
  command(replacement(), kStartAfresh);
  EXPECT_EQ(received_before_the_loss(), owed);
}

/// The parameters are how many milliseconds after withdrawing its recovery a broker stops, and whether its power is
/// cut.
class AWithdrawnRecovery : public OnlyFormerHolders, public testing::WithParamInterface<std::tuple<int, bool>> {
 protected:
  void stop_after_withdrawal(Machine& machine, Machine& recovering) {
    const std::uint64_t abandoned = head_on(machine);
    recovering.process().ask(kStartAfresh, [](const std::string&) {});
    pass(1990ms);  // It waits two seconds for the holders to answer.
    until([&] { return head_on(machine) != abandoned; }, "the withdrawal");
    const auto [delay_ms, is_power_cut] = GetParam();
    pass(delay_ms * 1ms);
    is_power_cut ? machine.crash(Crash::power_cut) : machine.crash();
  }
  /// The order is refused if the interrupted recovery had taken effect.
  void recover_again_on(Machine& machine) {
    machine.start();
    pass(5s);
    for (const char* order : {R"({"op":"recover","log":"stream-0"})", kStartAfresh}) {
      cluster->ask(machine, order);
      pass(5s);
    }
  }
};
INSTANTIATE_TEST_SUITE_P(, AWithdrawnRecovery, testing::Combine(testing::Values(0, 2, 5, 20, 500), testing::Bool()));

TEST_P(AWithdrawnRecovery, KeepsItsEventsAcrossARestart) {
  abandon_a_recovery_on(replacement());
  stop_after_withdrawal(replacement(), backup());
  kill_for_good(backup());
  recover_again_on(replacement());
  EXPECT_EQ(received_before_the_loss(), owed);
}

TEST_P(AWithdrawnRecovery, DoesNotGetItsPlaceholderBackAtARestart) {
  abandon_a_recovery_on(backup());
  stop_after_withdrawal(backup(), backup());
  recover_again_on(backup());
  EXPECT_EQ(received_before_the_loss(), owed);
}

TEST_P(AWithdrawnRecovery, DoesNotGetItsPlaceholderBackAsTheBackup) {
  abandon_a_recovery_on(backup());
  stop_after_withdrawal(backup(), replacement());
  backup().start();
  pass(15s);
  ASSERT_THAT(holders_of(kStream), testing::Contains(&backup()));
  kill_for_good(replacement());
  EXPECT_EQ(received_before_the_loss(), owed);
}

TEST_F(OnlyFormerHolders, SupplyAHolderWhoseRecoveryWasAbandoned) {
  Machine& wiped = primary();
  wiped.gone = false;
  wiped.drive().damage(Damage::emptied);
  abandon_a_recovery_on(wiped);
  wiped.start();
  pass(5s);
  EXPECT_THAT(cluster->ask(wiped, R"({"op":"recover","log":"stream-0"})"), testing::HasSubstr("interrupted"));
  command(wiped, kStartAfresh);
  EXPECT_EQ(received_before_the_loss(), owed);
}

/// The holders alone had the last events, and only the start of a recovery says that anything is lost.
class AHolderThatWithdrawsARecovery : public OnlyFormerHolders, public testing::WithParamInterface<bool> {
  void before_the_holders_are_lost() override {
    publish(5);
    holders = holders_of(kStream);
  }

 protected:
  std::array<Machine*, 2> holders{};
};
/// The parameter says whether it restarts afterwards.
INSTANTIATE_TEST_SUITE_P(, AHolderThatWithdrawsARecovery, testing::Bool());

TEST_P(AHolderThatWithdrawsARecovery, DoesNotGoOnAsIfNothingWereLost) {
  for (Machine* holder : holders) {
    holder->gone = false;
    holder->drive().damage(Damage::emptied);
  }
  Machine& first = *holders[0];
  for (Machine* machine : {&first, &replacement()}) machine->start();
  pass(3s);
  // It can fetch the events, but cannot tell etcd.
  std::vector<Host*> others = cluster->hosts_other_than(first.host());
  std::erase(others, &replacement().host());
  first.drive().set_slow(100ms);
  command(first, kStartAfresh);
  cluster->cut({&first.host()}, others);
  pass(3s);
  first.crash();
  first.drive().set_slow({});
  release_all();
  for (Machine* machine : {&first, &backup()}) machine->start();
  pass(5s);

  const std::uint64_t abandoned = head_on(first);
  backup().host().distance = 1ms;  // So that it dies before it can follow its invitation with a snapshot.
  command(backup(), kStartAfresh);
  until([&] { return head_on(first) != abandoned; }, "an invitation");
  kill_for_good(backup());
  pass(1s);
  if (GetParam()) {
    first.crash();
    first.start();
  }
  holders[1]->start();
  pass(10s);
  command(first, kStartAfresh);
  owed.resize(50);
  EXPECT_EQ(received_before_the_loss(), owed);
}

TEST_F(OnlyFormerHolders, DoNotBringAnAbandonedPlaceholderIntoARecordedRecovery) {
  abandon_a_recovery_on(backup());
  backup().crash();
  expect_the_first_backup_to_get_every_event();
}

/// The first backup's disk is backed up after a recovery was abandoned on it. Another recovery is finished.
/// The first backup becomes a holder, and then goes back to that disk before it can be replaced.
class AHoldersOldDisk : public OnlyFormerHolders {
 protected:
  void SetUp() override {
    OnlyFormerHolders::SetUp();
    abandon_a_recovery_on(backup());
    backup().crash();
    backup().drive().back_up();
    pass(3s);
    command(replacement(), kStartAfresh);
    pass(5s);
    start_the_first_backup_as_the_only_choice();
    for (Machine* machine : cluster->machines())
      if (machine != &replacement() && machine != &backup() && machine->up()) others.push_back(machine);
    for (Machine* machine : others) machine->crash();
    pass(2s);
    backup().crash();
    backup().drive().damage(Damage::rolled_back);
    pass(2s);
    backup().start();
  }
  void leave_the_stream_to_that_holder() {
    pass(5s);
    for (Machine* machine : others) machine->start();
    pass(5s);
    ASSERT_THAT(holders_of(kStream), testing::UnorderedElementsAre(&replacement(), &backup()));
    kill_for_good(replacement());
    pass(5s);
  }

  std::vector<Machine*> others;
};

TEST_F(AHoldersOldDisk, DoesNotBringBackAnAbandonedPlaceholder) {
  leave_the_stream_to_that_holder();
  EXPECT_EQ(received_before_the_loss(), owed);
}

/// The parameters are how many microseconds after being given a snapshot the holder stops, and whether its power is
/// cut.
class AHoldersOldDiskThatIsCatchingUp : public AHoldersOldDisk,
                                        public testing::WithParamInterface<std::tuple<int, bool>> {};
INSTANTIATE_TEST_SUITE_P(, AHoldersOldDiskThatIsCatchingUp,
                         testing::Combine(testing::Values(0, 300, 1'000, 2'000, 5'000, 500'000), testing::Bool()));

TEST_P(AHoldersOldDiskThatIsCatchingUp, DoesNotGetThePlaceholderBackAtARestart) {
  bool has_snapshot = false;
  cluster->on_notice = [&](Machine& machine, std::string_view what) {
    has_snapshot |= &machine == &backup() && what == "snapshot_installed";
  };
  until([&] { return has_snapshot; }, "a snapshot");
  cluster->on_notice = {};
  const auto [delay_us, is_power_cut] = GetParam();
  pass(delay_us * 1us);
  is_power_cut ? backup().crash(Crash::power_cut) : backup().crash();
  backup().start();
  leave_the_stream_to_that_holder();
  EXPECT_EQ(received_before_the_loss(), owed);
}

/// The holder goes back to its old disk before any entry after the recorded mark has been saved.
TEST_F(OnlyFormerHolders, TellAnOldDisksMarkFromOneThatHasJustBeenRecorded) {
  abandon_a_recovery_on(backup());
  backup().crash();
  backup().drive().back_up();
  pass(3s);
  std::vector<Host*> others;
  for (Machine* machine : cluster->machines())
    if (machine != &replacement() && machine != &backup()) others.push_back(&machine->host());
  command(replacement(), kStartAfresh);
  cluster->cut({&replacement().host()}, others);
  pass(4s);
  bool is_recorded = false;
  cluster->on_notice = [&](Machine& machine, std::string_view what) {
    is_recorded |= &machine == &replacement() && what == "took_over";
  };
  backup().start();
  until([&] { return is_recorded; }, "the recovery to be recorded");
  cluster->on_notice = {};
  backup().crash();
  backup().drive().damage(Damage::rolled_back);
  backup().start();
  pass(5s);
  release_all();
  pass(5s);
  ASSERT_THAT(holders_of(kStream), testing::UnorderedElementsAre(&replacement(), &backup()));
  kill_for_good(replacement());
  pass(5s);
  EXPECT_EQ(received_before_the_loss(), owed);
}

/// A restart finds an abandoned recovery's placeholder, but not its mark or its snapshot. That is what a discard leaves
/// if another log keeps only the placeholder's segment on disk.
class AStrayPlaceholder : public OnlyLongFormerHolders {
 protected:
  void SetUp() override {
    OnlyLongFormerHolders::SetUp();
    abandon_a_recovery_on(backup());
    backup().crash();
    for (const StoredRecord& record : records_on(backup().drive()))
      if (record.log == LogId{0} && (!record.is_entry() || epoch_of(record.offset) >= kEpochsSkippedByForce))
        spoil(backup().drive(), record, world.random());
  }
  void recover_on(Machine& machine) {
    backup().start();
    pass(5s);
    command(machine, kStartAfresh);
    EXPECT_EQ(received_before_the_loss(), owed);
  }
};

TEST_F(AStrayPlaceholder, DoesNotJoinTheNextCopy) { expect_the_first_backup_to_get_every_event(); }
TEST_F(AStrayPlaceholder, IsNotPassedOn) { recover_on(edge()); }
TEST_F(AStrayPlaceholder, DoesNotJoinARecoveryOnItsOwnBroker) { recover_on(backup()); }

/// A recovery gives up a damaged entry, and nothing is published after it. Its backup is replaced, and its primary is
/// lost before the new backup has the history, which is then only on the former backup.
class ARecordedRecovery : public OnlyFormerHolders {
 protected:
  /// The first backup stops `delay` after the recovery has been recorded.
  void leave_the_history_on_a_former_backup(Duration delay) {
    Machine& leader = replacement();
    for (const StoredRecord& record : records_on(leader.drive()))
      if (record.log == LogId{0} && record.is_entry() && count_of(record.offset) == 6)
        spoil(leader.drive(), record, world.random());
    leader.start();
    pass(50s);  // The holders' lease runs out.
    leader.process().ask(kStartAfresh, [](const std::string&) {});
    // The backup has the whole history before the recovery is recorded.
    bool has_learner = false;
    cluster->on_notice = [&](Machine&, std::string_view what) { has_learner |= what == "snapshot_installed"; };
    until([&] { return has_learner; }, "a learner");
    cluster->etcd().set_down(true);
    pass(1s);
    cluster->etcd().set_down(false);
    until_notice_from(leader, "took_over");
    pass(delay);
    Machine& former = broker(cluster->report().find(kStream, "primary")->partner);
    former.crash();
    // However long its replacement takes, the primary cannot pass the placeholder on.
    for (const StoredRecord& record : records_on(leader.drive()))
      if (record.log == LogId{0} && record.is_entry() && count_of(record.offset) == 7)
        spoil(leader.drive(), record, world.random());
    until_notice_from(leader, "backup_replaced");
    kill_for_good(leader);
    pass(1s);
    Machine& next = holder(kStream, "backup");
    EXPECT_FALSE(cluster->report().find(kStream, "backup")->complete);
    // The former backup learns that it has been replaced before it is asked for anything.
    isolate(next);
    former.start();
    pass(3s);
    release_all();
    pass(5s);
  }
  void expect_the_events_before_the_damage() {
    EXPECT_THAT(received_before_the_loss(), testing::ElementsAre(owed[0], owed[1]));
  }
  bool has_primary() { return cluster->report().find(kStream, "primary") != nullptr; }
};

TEST_F(ARecordedRecovery, IsSuppliedByItsFormerBackup) {
  leave_the_history_on_a_former_backup(1s);
  ASSERT_TRUE(has_primary());
  expect_the_events_before_the_damage();
}

TEST_F(ARecordedRecovery, IsSuppliedByABackupThatGotNothingAfterIt) {
  leave_the_history_on_a_former_backup({});
  ASSERT_TRUE(has_primary());
  expect_the_events_before_the_damage();
}

/// The first attempt fetches the last epoch from a damaged holder, which is then lost too. The second is interrupted
/// while it fetches the older events.
TEST_F(StaleCopy, SuppliesARecoveryThatIsInterruptedTwice) {
  backup().crash();
  pass(5s);
  publish(10);
  absent->life().may_end_with = Code::data_lost;
  kill_for_good(replacement());
  primary().crash();
  Offset stale_head = 0;
  for (const StoredRecord& record : records_on(backup().drive()))
    if (record.log == LogId{0} && record.is_entry()) stale_head = std::max(stale_head, record.offset);
  int later_entries = 0;
  for (const StoredRecord& record : records_on(primary().drive())) {
    if (record.log != LogId{0}) continue;
    if (record.is_entry() && record.offset > stale_head)
      ++later_entries;
    else
      spoil(primary().drive(), record, world.random());
  }
  primary().start();
  pass(5s);

  Machine& chosen = broker("a4");
  const auto count_entries = [&] {
    return std::ranges::count_if(records_on(chosen.drive()), [](const StoredRecord& record) {
      return record.log == LogId{0} && record.is_entry();
    });
  };
  const auto interrupt_once_it_has_written = [&](int entries) {
    const auto before = count_entries();
    chosen.process().ask(kStartAfresh, [](const std::string&) {});
    pass(1990ms);  // It waits two seconds for the holders to answer.
    for (int step = 0; step < 10'000 && count_entries() < before + entries; ++step) pass(100us);
    chosen.crash();
    chosen.start();
  };
  interrupt_once_it_has_written(1 + later_entries);  // Its mark, and the entries that the stale copy lacks.
  kill_for_good(primary());
  backup().start();
  pass(5s);
  interrupt_once_it_has_written(3);
  pass(5s);
  command(chosen, kStartAfresh);
  expect_every_event_and_then_a_loss();
}

TEST_F(OnlyFormerHolders, KeepTheEventsIfTwoRecoveriesInviteEachOther) {
  Machine &one = backup(), &other = replacement();
  for (Machine* machine : {&one, &other}) machine->start();
  pass(50s);  // The holders' lease runs out.
  // Each has fetched all the events before its disk lets it invite the other, and the invitations cross.
  for (Machine* machine : {&one, &other}) {
    machine->drive().set_slow(30ms);
    machine->process().ask(kStartAfresh, [](const std::string&) {});
  }
  pass(1990ms);  // They wait two seconds for the holders to answer.
  until([&] { return epoch_of(std::min(head_on(one), head_on(other))) > kEpochsSkippedByForce; }, "both recoveries");
  pass(10ms);
  hold(one.host(), other.host());
  hold(other.host(), one.host());
  pass(120ms);
  release_all();
  pass(10s);
  EXPECT_EQ(received_before_the_loss(), owed);
}

}  // namespace
}  // namespace weir::sim
