#include "core/log/replica.h"

#include <gmock/gmock.h>

#include "core/cluster/settings.h"
#include "core/log/settings.h"
#include "tests/support/replica_group.h"

namespace weir {
namespace {

using testing::ElementsAre;

/// A log that has been founded on the layout's first two brokers, and has acknowledged the entry "a".
class ReplicaTest : public testing::Test {
 protected:
  void SetUp() override {
    for (const BrokerId broker : {first, second, third}) group.start(broker);
    ASSERT_TRUE(settles_on(first, second));
    ASSERT_TRUE(write(first, "a"));
    group.run_for(1s);
  }

  Replica& replica(BrokerId broker) { return *group[broker].replica; }
  std::string_view state_of(BrokerId broker) { return group[broker].states.back(); }

  bool settles_on(BrokerId primary, BrokerId backup) {
    return group.run_until([&] {
      return replica(primary).is_leading() && replica(primary).placement().backup == backup &&
             replica(primary).status().settled && replica(backup).status().settled;
    });
  }
  void append(BrokerId primary, std::string body) {
    replica(primary).append(body, [this, body] { acknowledged += body; });
  }
  bool write(BrokerId primary, std::string body) {
    append(primary, body);
    return group.run_until([&] { return acknowledged.ends_with(body); });
  }

  ReplicaGroup group;
  const BrokerId first = group.holders()[0], second = group.holders()[1], third = group.holders()[2];
  std::string acknowledged;
};

/// An operator ordered that recovery because entries were lost. The ones that are left must not pass for the whole log.
TEST_F(ReplicaTest, TheLogDoesNotGoOnFromWhatAWithdrawnRecoveryHasKept) {
  MemoryDisk& disk = group[first].disk();
  for (const BrokerId holder : {first, second}) group.kill(holder);
  group.erase_disk(second);
  {
    Context context;
    context.settings[setting::linger] = {};
    Journal journal(context, disk);
    LocalLog local_log(journal, ReplicaGroup::kLog);
    journal.load([&](const Record& record, Location location) { local_log.restore(record, location); });
    local_log.end_restoring();
    const Offset mark = offset_at(epoch_of(local_log.head()) + kEpochsSkippedByForce, 0);
    local_log.note_saved(mark);
    local_log.write_aside(local_log.head(), mark, {});
    local_log.write_snapshot(mark, {});
    local_log.withdraw_recovery(mark);
    journal.work();
  }
  for (const BrokerId holder : {first, second}) group.start(holder);
  group.run_for(10s);
  for (const BrokerId holder : {first, second}) {
    EXPECT_FALSE(replica(holder).is_trusted());
    EXPECT_EQ(replica(holder).local_log().head(), 0);
  }
  EXPECT_NE(replica(first).local_log().furthest(), 0);
}

/// The new backup restarts with only the first entry of its epoch, and hears only of the placement before.
TEST_F(ReplicaTest, AnEpochAfterManyRebuildsOfEtcdDoesNotPassForARecovery) {
  const Placement before = replica(first).placement();
  group[first].peers().gossip().set_known_write({.generation = 50}, {});
  group.kill(second);
  ASSERT_TRUE(settles_on(first, third));
  group.run_for(1s);
  const Offset head = replica(third).local_log().head();
  ASSERT_GT(epoch_of(head), before.epoch + 400);

  group.is_directory_up = false;
  for (const BrokerId holder : {first, third}) group.kill(holder);
  group.start(third);
  replica(third).receive(Link{}, replication::PlacementUpdate{ReplicaGroup::kLog, before});
  EXPECT_EQ(replica(third).copy_state().saved, head);
}

TEST_F(ReplicaTest, TheFirstChoiceFoundsTheLogAndTheSecondFollows) {
  EXPECT_THAT(group[first].states, ElementsAre("Founding", "Leading"));
  EXPECT_THAT(group[first].leadership, ElementsAre(true));
  EXPECT_THAT(group[second].states, ElementsAre("Founding", "Following"));
  EXPECT_TRUE(replica(second).is_trusted());
  EXPECT_EQ(group[second].text(), "a");
  EXPECT_THAT(group[third].states, ElementsAre("Founding", "Waiting"));
  EXPECT_TRUE(replica(third).is_finished());
}

TEST_F(ReplicaTest, AnEntryCommitsOnlyWhenItIsOnBothDisks) {
  for (const BrokerId slow : {first, second}) {
    group[slow].does_disk_hang = true;
    append(first, "b");
    group.run_for(100ms);
    EXPECT_LT(replica(first).committed(), replica(first).local_log().head());

    group[slow].does_disk_hang = false;
    group.run_for(100ms);
    EXPECT_EQ(replica(first).committed(), replica(first).local_log().head());
  }
}

TEST_F(ReplicaTest, NothingCommitsOrIsConfirmedWhileTheBackupIsSilent) {
  const Offset committed = replica(first).committed();
  group[second].is_paused = true;
  append(first, "b");
  const Replica::Goal goal = replica(first).set_goal();
  group.run_for(100ms);
  EXPECT_EQ(replica(first).committed(), committed);
  EXPECT_LT(replica(first).confirmed(), goal.round);
  EXPECT_FALSE(replica(first).has_reached(goal));
  EXPECT_THAT(replica(first).obstacle_to(goal), testing::StartsWith("an answer from the backup"));

  group[second].is_paused = false;
  group.run_for(100ms);
  EXPECT_TRUE(replica(first).has_reached(goal));
}

TEST_F(ReplicaTest, AFollowerNeverStoresAMalformedEntryOrSnapshot) {
  append(first, "!");
  group.run_for(5ms);
  EXPECT_EQ(group[second].text(), "a");

  group.kill(second);  // The primary now sends its state to the third broker as a snapshot.
  group.run_for(5s);
  EXPECT_THAT(group[third].states, testing::Contains("Following"));
  EXPECT_EQ(group[third].text(), "");
  EXPECT_EQ(acknowledged, "a");
}

TEST_F(ReplicaTest, ThePrimaryReplacesADeadBackupWithoutCeasingToLead) {
  group.kill(second);
  ASSERT_TRUE(write(first, "b"));
  EXPECT_EQ(replica(first).placement().epoch, 2);  // The entry was not acknowledged before it had a second holder.
  ASSERT_TRUE(settles_on(first, third));
  EXPECT_THAT(group[first].leadership, ElementsAre(true));
  EXPECT_THAT(group[third].states, ElementsAre("Founding", "Waiting", "Following"));
  EXPECT_EQ(group[third].text(), "ab");
  EXPECT_EQ(acknowledged, "ab");
}

TEST_F(ReplicaTest, TheBackupTakesOverFromADeadPrimaryOnceTheDirectoryAnswers) {
  group.is_directory_up = false;
  group.kill(first);
  group.run_for(5s);
  EXPECT_EQ(state_of(second), "TakingOver");
  EXPECT_FALSE(replica(third).is_trusted());

  group.is_directory_up = true;
  ASSERT_TRUE(settles_on(second, third));
  EXPECT_THAT(group[second].states, ElementsAre("Founding", "Following", "TakingOver", "Leading"));
  EXPECT_EQ(group[third].text(), "a");
}

TEST_F(ReplicaTest, ADeposedPrimaryNeverAcknowledgesWhatItAloneHeld) {
  group[first].is_paused = true;
  ASSERT_TRUE(settles_on(second, third));
  append(first, "x");
  group[first].is_paused = false;
  ASSERT_TRUE(group.run_until([&] { return !replica(first).is_leading(); }));
  EXPECT_EQ(state_of(first), "Waiting");
  EXPECT_THAT(group[first].leadership, ElementsAre(true, false));

  ASSERT_TRUE(settles_on(first, second));  // The log returns to the layout's choice.
  EXPECT_EQ(group[first].text(), "a");
  EXPECT_EQ(acknowledged, "a");
}

/// The backup has taken over with the third broker, and has lost its disk before it could tell that one. The former
/// primary has noticed nothing, and the third broker has yet to hear from the directory.
class AnUnannouncedTakeover : public ReplicaTest {
 protected:
  void SetUp() override {
    ReplicaTest::SetUp();
    group[first].deaf_to = second;
    group[first].context().settings[setting::heartbeat_timeout] = 1h;
    group[second].peers().disconnect(group[second].peers().reach(first), "the link is broken");
    group[second].work = [this] { group[third].is_paused = replica(second).is_leading(); };
    ASSERT_TRUE(group.run_until([&] { return group[third].is_paused; }));
    group.kill(second);
    group.erase_disk(second);
    group.is_directory_up = group[third].is_paused = false;
    group.run_for(1s);
    ASSERT_TRUE(replica(first).status().settled);
  }

  void expect_that_the_log_goes_on() {
    group.is_directory_up = true;
    for (const BrokerId broker : {first, second}) group.start(broker);
    ASSERT_TRUE(settles_on(first, second));
    EXPECT_EQ(group[second].text(), "a");
  }
};

TEST_F(AnUnannouncedTakeover, IsNotUndoneByTheFormerPrimary) {
  EXPECT_EQ(group[third].text(), "a");
  expect_that_the_log_goes_on();
}

TEST_F(AnUnannouncedTakeover, IsNotUndoneByALateAnswer) {
  replica(third).receive(group[third].peers().reach(first),
                         replication::DiscardCopy{ReplicaGroup::kLog, replica(first).placement(), /*answer=*/1});
  EXPECT_EQ(group[third].text(), "a");
  expect_that_the_log_goes_on();
}

TEST_F(ReplicaTest, ADrainingPrimaryRefusesAppendsHandsOverAndDiscardsItsCopy) {
  group.drain(first);
  ASSERT_TRUE(group.run_until([&] { return !replica(first).can_append(); }));
  EXPECT_TRUE(replica(first).is_leading());
  ASSERT_TRUE(group.run_until([&] { return replica(first).is_finished(); }));
  EXPECT_THAT(group[first].states, ElementsAre("Founding", "Leading", "TakingOver", "Following", "Waiting"));
  EXPECT_EQ(group[second].text(), "a");
  EXPECT_EQ(group[third].text(), "a");
}

TEST_F(ReplicaTest, APrimaryWhoseDiskHangsLeavesTheLogToTheOthers) {
  group[first].does_disk_hang = true;
  append(first, "b");
  ASSERT_TRUE(settles_on(second, third));
  EXPECT_THAT(group[first].leadership, ElementsAre(true, false));
  EXPECT_EQ(group[third].text(), "ab");
}

TEST_F(ReplicaTest, ARestartedHolderIsNotTrustedUntilItHasComparedCopiesWithTheOther) {
  group.kill(first);
  group.kill(second);
  group.start(second);
  group.run_for(10s);
  EXPECT_THAT(group[second].states, ElementsAre("Founding", "Waiting"));

  group.start(first);
  ASSERT_TRUE(settles_on(first, second));
  EXPECT_THAT(group[first].states, ElementsAre("Founding", "Waiting", "TakingOver", "Leading"));
  EXPECT_EQ(group[first].text(), "a");
}

TEST_F(ReplicaTest, AfterBothRestartTheLongerCopyLeadsEvenIfItWasTheBackups) {
  group.kill(first);
  group.kill(second);
  group.erase_disk(first);
  group.start(first);
  group.start(second);
  ASSERT_TRUE(group.run_until([&] { return replica(first).is_leading() || replica(second).is_leading(); }));
  EXPECT_TRUE(replica(second).is_leading());
  ASSERT_TRUE(settles_on(first, second));
  EXPECT_EQ(group[first].text(), "a");
}

TEST_F(ReplicaTest, AnOperatorCanForceALoneCopyButNotAWorkingLog) {
  EXPECT_EQ(group.recover(first, /*empty=*/false), Code::invalid_request);
  EXPECT_EQ(group.recover(second, /*empty=*/false), Code::invalid_request);

  group.kill(first);
  group.kill(second);
  group.start(second);
  group.run_for(1s);
  EXPECT_EQ(group.recover(second, /*empty=*/false), Code::ok);
  ASSERT_TRUE(settles_on(second, third));
  EXPECT_THAT(group[second].states, ElementsAre("Founding", "Waiting", "TakingOver", "Leading"));
  EXPECT_EQ(group[third].text(), "a");
  EXPECT_EQ(replica(second).placement().reset_count, 0);
}

TEST_F(ReplicaTest, ALogWhoseCopiesAreBothLostStartsAgainOnlyIfAnOperatorSaysEmpty) {
  for (const BrokerId broker : {first, second}) {
    group.kill(broker);
    group.erase_disk(broker);
    group.start(broker);
  }
  group.run_for(10s);
  EXPECT_THAT(group[first].states, ElementsAre("Founding", "Waiting"));
  EXPECT_THAT(group[second].states, ElementsAre("Founding", "Waiting"));
  EXPECT_EQ(group.recover(first, /*empty=*/false), Code::data_lost);

  EXPECT_EQ(group.recover(first, /*empty=*/true), Code::ok);
  ASSERT_TRUE(settles_on(first, second));
  EXPECT_EQ(replica(first).placement().reset_count, 1);
  EXPECT_EQ(group[first].text(), "");
}

TEST(Replica, ALearnerWhoseFounderDiesGoesBackToFounding) {
  ReplicaGroup group;
  const std::vector<BrokerId> holders = group.holders();
  for (const BrokerId broker : holders) group.start(broker);
  Replica& learner = *group[holders[1]].replica;
  ASSERT_TRUE(group.run_until([&] { return group[holders[1]].states.back() == "Following"; }));
  group.kill(holders[0]);
  ASSERT_TRUE(group.run_until([&] { return learner.is_leading(); }));
  EXPECT_THAT(group[holders[1]].states, ElementsAre("Founding", "Following", "Founding", "Leading"));
}

}  // namespace
}  // namespace weir
