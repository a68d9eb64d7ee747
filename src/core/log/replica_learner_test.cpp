// How a replica chooses, brings up to date and gives up on a learner, and which copies an operator may recover from.

#include <gmock/gmock.h>

#include "core/cluster/settings.h"
#include "core/log/replica.h"
#include "core/log/settings.h"
#include "tests/support/replica_group.h"

namespace weir {
namespace {

/// A log on the first two of four brokers, which has acknowledged a few entries.
class Learner : public testing::Test {
 protected:
  void SetUp() override {
    group.add_broker();
    const std::vector<BrokerId> holders = group.holders();
    std::tie(first, second, third, fourth) = std::tie(holders.at(0), holders.at(1), holders.at(2), holders.at(3));
    for (const BrokerId broker : holders) start(broker);
    ASSERT_TRUE(settles_on(first, second));
    append(20);
    group.run_for(1s);
  }

  void start(BrokerId broker) {
    group.start(broker);
    Settings& settings = group[broker].context().settings;
    settings[setting::chunk_bytes] = 50;
    settings[setting::unsaved_bytes] = settings[setting::link_backlog_bytes] = 1000;
  }
  Replica& replica(BrokerId broker) { return *group[broker].replica; }
  bool settles_on(BrokerId primary, BrokerId backup) {
    return group.run_until([&] {
      return replica(primary).is_leading() && replica(primary).placement().backup == backup &&
             replica(primary).status().settled;
    });
  }
  void append(int entries) {
    while (entries-- > 0) replica(first).append(std::string(100, 'a'));
  }
  /// Makes that broker's disk say that the log has been in an epoch which the directory has forgotten.
  void make_decline(BrokerId broker) { replica(broker).local_log().note_saved(offset_at(99, 1)); }
  /// Lets `learner` come into sync but not finish, and then appends more than its link carries.
  void outrun(BrokerId learner) {
    group[learner].does_disk_hang = true;
    ASSERT_TRUE(group.run_until([&] { return replica(first).learner() == learner; }));
    group.run_for(10ms);
    group[first].link_backlog = 2000;
    append(20);
    group.run_for(10ms);
    ASSERT_EQ(replica(first).local_log().saved(), replica(first).local_log().head());
  }

  ReplicaGroup group;
  BrokerId first{}, second{}, third{}, fourth{};
};

TEST_F(Learner, IsNotNamedByThePrimaryBeforeItHasFlushed) {
  group[third].does_disk_hang = true;
  group.kill(second);
  group.run_for(100ms);
  EXPECT_EQ(replica(first).learner(), third);
  EXPECT_EQ(replica(first).placement().backup, second);
  group[third].does_disk_hang = false;
  EXPECT_TRUE(settles_on(first, third));
}

TEST_F(Learner, ThatHasListedItsNamesTakesNoSnapshotUntilTheSourceHasSeenTheRebuildEnd) {
  for (const BrokerId broker : {third, fourth}) group[broker].context().names_listed_in = 1;
  group.kill(second);
  group.run_for(2s);
  EXPECT_EQ(group[third].text() + group[fourth].text(), "");
  group[first].peers().gossip().set_known_write({.generation = 1}, {});
  EXPECT_TRUE(group.run_until([&] { return replica(first).placement().backup != second; }));
}

TEST_F(Learner, IsNotNamedInATakeoverBeforeItHasFlushed) {
  const Offset acknowledged = replica(first).local_log().saved();
  group[third].does_disk_hang = true;
  group.kill(first);
  group.run_for(100ms);
  EXPECT_EQ(replica(second).learner(), third);
  EXPECT_FALSE(replica(second).is_leading());
  group[third].does_disk_hang = false;
  EXPECT_TRUE(settles_on(second, third));
  EXPECT_EQ(replica(second).placement().saved, acknowledged);
}

TEST_F(Learner, HasTheUnsavedEntriesAsSoonAsItHasTheSnapshot) {
  group.kill(second);
  append(5);
  ASSERT_TRUE(group.run_until([&] { return replica(third).local_log().head() != 0; }));
  EXPECT_LE(replica(third).local_log().start(), replica(first).local_log().saved());
}

TEST_F(Learner, FetchesTheHistoryHoweverBusyItsDiskIs) {
  group[third].other_writes = 2000;
  group.kill(second);
  append(5);
  EXPECT_TRUE(settles_on(first, third));
}

TEST_F(Learner, IsPassedOverInAFailoverIfItKeepsDeclining) {
  make_decline(third);
  group.kill(second);
  EXPECT_TRUE(settles_on(first, fourth));
}

TEST_F(Learner, IsNotTakenForARestartedBackupIfItsAnswerCrossesTheNewPlacement) {
  group[first].work = [this] {
    for (const BrokerId broker : {third, fourth}) group[first].peers().reach(broker);
  };
  group.run_for(5s);
  group[third].does_disk_hang = group[fourth].does_disk_hang = true;
  group.drain(second);
  ASSERT_TRUE(group.run_until([&] { return replica(first).learner() != kNoBroker; }));
  const BrokerId learner = replica(first).learner();
  group.run_for(50ms);
  group.is_directory_up = false;
  group[third].does_disk_hang = group[fourth].does_disk_hang = false;
  group.run_for(100ms);

  // The move has been proposed. The learner is invited again, and answers only once the proposal has succeeded.
  group[first].peers().disconnect(group[first].peers().reach(learner), "the link is reset");
  group[first].work = [&] { group[learner].is_paused = static_cast<bool>(group[first].peers().reach(learner)); };
  ASSERT_TRUE(group.run_until([&] { return group[learner].is_paused; }));
  group.is_directory_up = true;
  ASSERT_TRUE(group.run_until([&] { return replica(first).placement().backup == learner; }));
  group.is_directory_up = false;
  group[first].work = [] {};
  group[learner].is_paused = false;
  const Epoch epoch = replica(first).placement().epoch;
  group.run_for(1s);
  EXPECT_TRUE(replica(first).status().settled);
  EXPECT_EQ(replica(first).local_log().saved(), replica(first).local_log().head());
  EXPECT_EQ(replica(first).placement().epoch, epoch);
}

TEST_F(Learner, IsPassedOverInADrainIfItKeepsDeclining) {
  // A planned move goes only to a broker whose link has been up for a while.
  group[first].work = [this] {
    for (const BrokerId broker : {third, fourth}) group[first].peers().reach(broker);
  };
  group.run_for(5s);
  group.drain(second);
  std::vector<BrokerId> others = group.holders();
  std::erase(others, first);
  make_decline(others.at(0));
  group.run_for(500ms);
  ASSERT_TRUE(replica(first).placement().names(second));
  EXPECT_TRUE(group.run_until([&] { return replica(first).placement().names(others.at(1)); }));
}

TEST_F(Learner, ReplacesABackupThatIsLinkedButKeepsDeclining) {
  make_decline(second);
  group[first].peers().disconnect(group[first].peers().reach(second), "the link is reset");
  EXPECT_TRUE(settles_on(first, third));
}

TEST_F(Learner, IsTriedAgainIfThereIsNoOther) {
  make_decline(third);
  group.kill(fourth);
  group.kill(second);
  group.run_for(5s);
  start(third);
  EXPECT_TRUE(settles_on(first, third));
}

TEST_F(Learner, ThatFallsBehindHoldsWritersBackIfTheLogMustMove) {
  group.drain(second);
  outrun(third);
  EXPECT_TRUE(replica(first).is_congested());
  group[first].link_backlog = 0;
  EXPECT_FALSE(replica(first).is_congested());
}

TEST_F(Learner, ThatFallsBehindIsDroppedIfTheLogNeedNotMove) {
  group.kill(second);
  ASSERT_TRUE(settles_on(first, third));
  start(second);
  ASSERT_TRUE(group.run_until([&] { return replica(first).learner() == second; }));
  outrun(second);
  EXPECT_EQ(replica(first).learner(), kNoBroker);
  EXPECT_FALSE(replica(first).is_congested());

  group[first].link_backlog = 0;
  group[second].does_disk_hang = false;
  EXPECT_TRUE(settles_on(first, second));
}

using ForcedRecovery = Learner;

TEST_F(ForcedRecovery, IsRefusedOnAFormerHolder) {
  group.kill(first);
  ASSERT_TRUE(settles_on(second, third));
  replica(second).append("b");
  group.run_for(100ms);
  const Epoch epoch = replica(second).placement().epoch;
  group.kill(second);
  for (const BrokerId broker : {first, third}) start(broker);
  group.run_for(1s);

  EXPECT_THAT(replica(first).flaw_in_copy(), testing::HasSubstr("does not hold the log"));
  EXPECT_EQ(group.recover(first, /*empty=*/false), Code::invalid_request);
  EXPECT_EQ(group.recover(third, /*empty=*/false), Code::ok);
  ASSERT_TRUE(settles_on(third, first));
  EXPECT_THAT(group[first].text(), testing::EndsWith("b"));
  EXPECT_GT(replica(third).placement().epoch, epoch + kEpochsSkippedByForce);
}

}  // namespace
}  // namespace weir
