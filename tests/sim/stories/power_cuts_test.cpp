// A power cut keeps some of a disk's unflushed writes and loses others, though they came earlier.

#include "core/cluster/settings.h"
#include "core/log/settings.h"
#include "core/log/storage/local_log.h"
#include "tests/sim/stories/story.h"

namespace weir::sim {
namespace {

using PowerCut = Story;

/// Found by the simulator. A new snapshot survived and an entry below it did not, so the only copy had a hole.
TEST_F(PowerCut, LeavesNoHoleInACopyThatWasBeingCompacted) {
  plan.settings[setting::segment_bytes] = 2 << 10;
  plan.settings[setting::slow_disk] = 10s;
  begin();
  Publisher& pub = publisher();
  // Which writes survive is a matter of chance.
  for (int round = 0; round < 12; ++round) {
    Machine &leader = holder(kStream, "primary"), &follower = holder(kStream, "backup");
    publish_bulk(pub, "red", 4);
    pass(3 * plan.settings[setting::watermark_interval]);
    leader.drive().hang_writes(true);
    const Publication* last = nullptr;
    for (int i = 0; i < 30; ++i) {
      last = &pub.publish({.topic = "red", .payload_bytes = 1000});
      pass(plan.settings[setting::heartbeat] / 2);
    }
    leader.crash(Crash::power_cut);
    follower.crash(Crash::power_cut);
    leader.drive().hang_writes(false);
    follower.drive().damage(Damage::emptied);
    leader.start();
    follower.start();
    until_replicated();
    acknowledged(*last);
  }
}

/// Found by the simulator. Both holders lost the record of their latest epoch, and so did etcd. One still had a part of
/// that epoch on its disk, and took every invitation for that of a deposed primary.
TEST_F(PowerCut, MayLeaveEntriesOfAnEpochThatNobodyRemembers) {
  begin();
  Publisher& pub = publisher();
  acknowledged(pub.publish({"red"}));
  const ClusterReport::Copy before = *cluster->report().find(kStream, "primary");
  primary().crash(Crash::power_cut);
  backup().crash(Crash::power_cut);

  // A random power cut seldom leaves exactly this, so it is written by hand: a later snapshot without the entry below
  // it.
  Context context{.settings = plan.settings};
  context.settings[setting::linger] = {};
  Drive& drive = backup().drive();
  drive.mount([](std::uint64_t) {});
  Journal journal(context, drive);
  journal.load([](const Record&, Location) {});
  LocalLog(journal, LogId{0}).write_snapshot(offset_at(before.epoch + 1, count_of(before.head) + 1), {});
  journal.work();
  pass(1s);
  drive.unmount(/*power_lost=*/false);

  primary().start();
  backup().start();
  until_replicated();
  acknowledged(pub.publish({"red"}));
}

/// The primary had begun an epoch when it lost power. Its disk kept entries of that epoch but not the placement, and
/// etcd lost the placement too. If the next epoch had the same number, those entries would pass for the real ones.
TEST_F(PowerCut, LeavesNoEntriesThatPassForThoseOfALaterEpoch) {
  plan.settings[setting::slow_disk] = 60s;
  begin();
  Publisher& pub = publisher("feed", "a4");
  Subscriber& absent = subscriber();
  acknowledged(absent.subscribe(1, everything()));
  absent.app().kill();
  publish_bulk(pub, "red", 10);
  cluster->etcd().lose_data();
  pass(5s);
  ASSERT_EQ(cluster->report().totals["etcd_generation"], cluster->machines().size());
  until_replicated();

  // The entries are written by hand, and only now, so that the log moves before their broker is heard of again.
  const ClusterReport::Copy before = *cluster->report().find(kStream, "primary");
  backup().drive().hang_reads(true);
  primary().crash(Crash::power_cut);
  {
    Context context{.settings = plan.settings};
    context.settings[setting::linger] = {};
    Drive& drive = primary().drive();
    drive.mount([](std::uint64_t) {});
    Journal journal(context, drive);
    journal.load([](const Record&, Location) {});
    for (Offset previous = before.head; count_of(previous) < count_of(before.head) + 6;) {
      const Offset offset = offset_at(before.epoch + 1, count_of(previous) + 1);
      journal.write({Record::Kind::entry, LogId{0}, std::exchange(previous, offset), offset, before.head});
    }
    journal.work();
    pass(1s);
    drive.unmount(/*power_lost=*/false);
  }
  const Publication& event = acknowledged(pub.publish({"red"}));
  publish_bulk(pub, "red", 4);

  // It is needed as a backup before the log has settled. Otherwise it would first be told to discard its copy.
  primary().start();
  pass(1s);
  kill_for_good(replacement());
  backup().drive().hang_reads(false);
  pass(3 * plan.settings[setting::failback_delay]);
  ASSERT_EQ(holder(kStream, "primary").name(), primary().name());
  until_received(successor(absent), event);
}

/// Found by the simulator. A new backup, whose history was only in memory, sent a snapshot to the restarted primary.
/// That replaced the only complete copy on a disk, and a power cut then kept the snapshot and lost the entries below
/// it.
TEST_F(PowerCut, CannotStrikeWhileTheOnlyCopyOnADiskIsBeingReplaced) {
  plan.settings[setting::slow_disk] = 60s;
  begin();
  Publisher& pub = publisher("feed", "a4");
  Subscriber& absent = subscriber();
  acknowledged(absent.subscribe(1, everything()));
  absent.app().kill();
  publish_bulk(pub, "red", 10);
  // The replacement flushes enough to be named, and then gets the history only into its memory.
  primary().drive().hang_reads(true);
  kill_for_good(backup());
  pass(2 * plan.settings[setting::heartbeat_timeout]);
  ASSERT_EQ(holder(kStream, "backup").name(), replacement().name());
  ASSERT_FALSE(cluster->report().find(kStream, "backup")->complete);
  replacement().drive().hang_writes(true);
  primary().drive().hang_reads(false);
  pass(2 * plan.settings[setting::heartbeat_timeout]);
  ASSERT_TRUE(cluster->report().find(kStream, "backup")->complete);

  // The primary gets an entry that the backup lacks, so that it can follow the backup only from a snapshot.
  hold(primary().host(), replacement().host());
  const Publication& last = pub.publish({"red"});
  pass(plan.settings[setting::heartbeat]);
  const std::uint64_t head = cluster->report().find(kStream, "primary")->head;
  ASSERT_GT(head, cluster->report().find(kStream, "backup")->head);
  primary().crash();
  reset_link(replacement(), primary());
  release_all();
  primary().start();
  pass(4 * plan.settings[setting::heartbeat_timeout]);
  ASSERT_EQ(holder(kStream, "primary").name(), primary().name());
  EXPECT_EQ(cluster->report().find(kStream, "primary")->head, head);

  lose_unflushed(replacement());
  primary().crash(Crash::power_cut);
  replacement().drive().hang_writes(false);
  replacement().start();
  primary().start();
  until_replicated();
  until_received(successor(absent), acknowledged(last));
}

}  // namespace
}  // namespace weir::sim
