#include "core/log/storage/local_log.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "core/cluster/settings.h"
#include "core/log/metrics.h"
#include "core/log/placement/salvage.h"
#include "core/log/settings.h"
#include "core/log/storage/segment_cleaner.h"
#include "tests/support/known_issue.h"
#include "tests/support/memory_disk.h"

namespace weir {
namespace {

using testing::ElementsAre;

/// One start of a process that holds one log.
struct Process {
  explicit Process(MemoryDisk& disk) : disk(disk), journal(context, disk) {
    context.settings[setting::segment_bytes] = 100;
    context.settings[setting::linger] = {};
    journal.load([&](const Record& record, Location location) { local_log.restore(record, location); });
    local_log.end_restoring();
  }
  void flush() {
    journal.work();
    if (disk.asked > journal.flushed()) journal.on_flushed(disk.asked);
    journal.work();
    local_log.evict(0);
  }
  std::vector<std::string> bodies() {
    std::vector<std::string> all;
    for (auto entry = local_log.after(0); entry != local_log.end(); ++entry) all.emplace_back(local_log.body(*entry));
    return all;
  }

  MemoryDisk& disk;
  Context context;
  Journal journal;
  LocalLog local_log{journal, LogId{0}, "lost"};
};

class LocalLogTest : public testing::Test {
 protected:
  void write(std::initializer_list<const char*> bodies) {
    Process process(disk);
    for (const char* body : bodies)
      process.local_log.append(offset_at(1, count_of(process.local_log.head()) + 1), body);
    process.flush();
  }
  MemoryDisk disk;
};

TEST_F(LocalLogTest, TakesTheEndsOfTheEpochsThatItLacksFromThePlacement) {
  Process process(disk);
  LocalLog& local_log = process.local_log;
  const std::vector listed{offset_at(1, 10), offset_at(2, 20), offset_at(3, 30)};
  local_log.write_snapshot(offset_at(3, 31), "");
  local_log.append(offset_at(3, 32), "");
  local_log.append(offset_at(4, 33), "");
  EXPECT_THAT(epoch_ends_of(local_log, listed),
              ElementsAre(offset_at(1, 10), offset_at(2, 20), offset_at(3, 32), offset_at(4, 33)));
  local_log.trim(offset_at(1, 10));
  EXPECT_THAT(epoch_ends_of(local_log, listed), ElementsAre(offset_at(2, 20), offset_at(3, 32), offset_at(4, 33)));
}

TEST_F(LocalLogTest, DoesNotTakeUpEntriesThatASnapshotHasReplaced) {
  {
    Process process(disk);
    LocalLog& local_log = process.local_log;
    local_log.append(offset_at(1, 1), "saved");
    local_log.append(offset_at(1, 2), "abandoned");
    local_log.write_snapshot(offset_at(1, 1), "received");
    local_log.note_saved(offset_at(1, 1));
    local_log.add_to_draft("own");
    local_log.end_draft(offset_at(1, 1));
    process.flush();
  }
  EXPECT_EQ(Process(disk).local_log.head(), offset_at(1, 1));
}

/// This shows a known issue. Only saved entries are sure to be on another disk.
TEST_F(LocalLogTest, StillNeedsADamagedUnsavedEntryBelowItsSnapshot) {
  {
    Process process(disk);
    LocalLog& local_log = process.local_log;
    local_log.append(offset_at(1, 1), "intact");
    local_log.append(offset_at(1, 2), "ruined, saved");
    local_log.note_saved(offset_at(1, 2));
    local_log.append(offset_at(1, 3), "ruined, unsaved");
    local_log.add_to_draft("state");
    local_log.end_draft(offset_at(1, 3));
    process.flush();
  }
  for (auto& [segment, bytes] : disk.files)
    for (std::size_t at = 0; (at = bytes.find("ruined", at)) != std::string::npos;) bytes[at] ^= 1;
  Process process(disk);
  process.local_log.fill(offset_at(1, 1), offset_at(1, 2), "ruined, saved");
  process.local_log.advance();
  EXPECTED_TO_FAIL(EXPECT_TRUE(process.local_log.is_complete()), "Actual: false");
}

/// A copy is discarded, and a snapshot for the next is begun. A restart takes the first copy up again, and it goes on.
TEST_F(LocalLogTest, KeepsADiscardedCopyThatARestartTookUpAgain) {
  const Offset first = offset_at(kEpochsSkippedByForce, 1);
  {
    Process process(disk);
    process.journal.write({Record::Kind::entry, LogId{0}, 0, first, 0, "one"});
    process.journal.write({Record::Kind::entry, LogId{0}, first, first + 1, first, "two"});
    process.journal.write({Record::Kind::draft_part, LogId{0}, 0, 0, 0, "part"});
    process.journal.write({Record::Kind::entry, LogId{0}, first + 1, first + 2, first + 1, "three"});
    process.flush();
  }
  EXPECT_THAT(Process(disk).bodies(), ElementsAre("one", "two", "three"));
}

/// The same, when no record of the first copy says that more than a recovery's first entry was saved.
TEST_F(LocalLogTest, KeepsARecoveredCopyThatARestartTookUpAgain) {
  const Offset mark = offset_at(kEpochsSkippedByForce, 0), first = offset_at(2 * kEpochsSkippedByForce, 1);
  {
    Process process(disk);
    process.journal.write({Record::Kind::older_entry, LogId{0}, 0, offset_at(1, 1), mark, "one"});
    process.journal.write({Record::Kind::older_entry, LogId{0}, offset_at(1, 1), mark, mark, "lost"});
    process.journal.write({Record::Kind::snapshot, LogId{0}, 0, mark, mark, "state"});
    process.journal.write({Record::Kind::draft_part, LogId{0}, 0, 0, 0, "part"});
    process.journal.write({Record::Kind::entry, LogId{0}, mark, first, mark, "two"});
    process.flush();
  }
  Process process(disk);
  EXPECT_THAT(process.bodies(), ElementsAre("one", "lost", "two"));
  EXPECT_EQ(process.local_log.stored_snapshot(), "state");
}

/// A recovery has kept the first and third of three entries, and has put a placeholder between them.
class ARecoveredCopy : public testing::Test {
 protected:
  static constexpr Offset kFirst = offset_at(1, 1), kMark = offset_at(1 + kEpochsSkippedByForce, 0);
  static constexpr Offset kLaterMark = offset_at(1 + 2 * kEpochsSkippedByForce, 0);

  void SetUp() override {
    Process process(disk);
    process.context.settings[setting::segment_bytes] = 1 << 20;  // So every record is read again, needed or not.
    begin_recovery(process.local_log, kMark);
    process.local_log.prepend(kFirst + 1, "three");
    process.local_log.prepend(kFirst, "lost");
    process.local_log.prepend(0, "one");
    process.flush();
  }
  static void begin_recovery(LocalLog& local_log, Offset mark) {
    local_log.note_saved(mark);
    local_log.write_aside(kFirst + 2, mark, "lost");
    local_log.write_snapshot(mark, "");
  }
  MemoryDisk disk;
};

TEST_F(ARecoveredCopy, KeepsOnlyItsRealEntriesOnceItIsWithdrawn) {
  for (const bool is_restart : {false, true, true}) {
    Process process(disk);
    if (!is_restart) process.local_log.withdraw_recovery(kFirst + 2);
    EXPECT_EQ(process.local_log.saved(), 0);
    EXPECT_EQ(process.local_log.furthest(), kFirst + 2);
    EXPECT_TRUE(process.local_log.run_with(kFirst) && process.local_log.run_with(kFirst + 2));
    EXPECT_FALSE(process.local_log.run_with(kFirst + 1) || process.local_log.run_with(kMark));
    process.flush();
  }
}

TEST_F(ARecoveredCopy, KeepsTheEntryThatReplacedItsPlaceholderAcrossARestart) {
  {
    Process process(disk);
    begin_recovery(process.local_log, kLaterMark);
    process.local_log.write_aside(kFirst, kFirst + 1, "two");
    process.flush();
  }
  EXPECT_THAT(Process(disk).bodies(), ElementsAre("one", "two", "three", "lost"));
}

TEST_F(ARecoveredCopy, DoesNotLendItsPlaceholderToTheCopyThatReplacesIt) {
  {
    Process process(disk);
    process.journal.write({Record::Kind::snapshot, LogId{0}, 0, kFirst + 2, kFirst + 2, "state"});
    process.flush();
  }
  EXPECT_EQ(Process(disk).local_log.start(), kFirst + 1);
}

/// The real entries keep the placeholder's segment on disk, while the new copy's first snapshot is replaced.
TEST_F(ARecoveredCopy, DoesNotGetItsPlaceholderBackWhileTheNextCopyIsFetched) {
  {
    Process process(disk);
    process.local_log.withdraw_recovery(kFirst + 2);
    process.local_log.note_saved(kLaterMark);
    for (int snapshot = 0; snapshot < 3; ++snapshot) process.local_log.write_snapshot(kLaterMark, std::string(90, 's'));
    process.flush();
  }
  for (int restart = 0; restart < 2; ++restart) {
    Process process(disk);
    EXPECT_FALSE(process.local_log.run_with(kFirst + 1));
    process.flush();
  }
  {
    Process process(disk);
    process.local_log.prepend(kFirst + 2, "lost");
    EXPECT_FALSE(process.local_log.is_complete());
    if (!process.local_log.is_complete()) process.local_log.prepend(kFirst, "two");
    process.flush();
  }
  EXPECT_THAT(Process(disk).bodies(), ElementsAre("one", "two", "three", "lost"));
}

/// Something else keeps the placeholder's segment on disk, and nothing keeps that of the next copy's first snapshot.
TEST_F(ARecoveredCopy, IsForgottenForGoodWhenItIsDiscarded) {
  {
    Process process(disk);
    process.context.settings[setting::segment_bytes] = 1 << 20;
    process.local_log.discard();
    begin_recovery(process.local_log, kMark);
    process.local_log.prepend(kFirst + 1, "three");
    process.local_log.prepend(kFirst, "lost");
    process.journal.write({.kind = Record::Kind::test});  // It is never released.
    process.context.settings[setting::segment_bytes] = 100;
    process.local_log.discard();
    process.local_log.add_to_draft(std::string(100, 's'));
    process.local_log.note_saved(kLaterMark);
    process.local_log.end_draft(kLaterMark);
    for (int snapshot = 0; snapshot < 3; ++snapshot) process.local_log.write_snapshot(kLaterMark, std::string(90, 's'));
    process.flush();
  }
  for (int restart = 0; restart < 2; ++restart) {
    Process process(disk);
    EXPECT_FALSE(process.local_log.run_with(kFirst + 1));
    EXPECT_EQ(process.local_log.head(), kLaterMark);
    EXPECT_EQ(process.local_log.withdrawn(), 0);
    process.flush();
  }
  {
    Process process(disk);
    process.local_log.prepend(kFirst + 2, "lost");
    if (process.local_log.start() == kFirst + 1) process.local_log.prepend(kFirst, "two");
    if (process.local_log.start() == kFirst) process.local_log.prepend(0, "one");
    process.flush();
  }
  EXPECT_THAT(Process(disk).bodies(), ElementsAre("one", "two", "three", "lost"));
}

/// The broker restarts before the next copy begins, and finds the placeholder but no head.
TEST_F(ARecoveredCopy, IsForgottenIfARestartFollowsItsDiscard) {
  {
    Process process(disk);
    process.local_log.discard();
    begin_recovery(process.local_log, kMark);
    process.local_log.prepend(kFirst + 1, std::string(100, 'x'));
    process.local_log.prepend(kFirst, "lost");
    process.context.settings[setting::segment_bytes] = 1 << 20;
    process.journal.write({.kind = Record::Kind::test});  // It is never released.
    process.local_log.discard();
    process.flush();
  }
  for (const bool is_restart : {false, true, true}) {
    Process process(disk);
    ASSERT_EQ(process.local_log.has_stray_placeholders(), !is_restart);
    if (!is_restart) {
      process.local_log.withdraw_recovery(kFirst);
      process.local_log.add_to_draft("state");
      process.local_log.note_saved(kLaterMark);
      process.local_log.end_draft(kLaterMark);
    }
    EXPECT_FALSE(process.local_log.run_with(kFirst + 1));
    EXPECT_EQ(process.local_log.head(), kLaterMark);
    process.flush();
    EXPECT_EQ(process.local_log.stored_snapshot(), "state");
    process.local_log.write_snapshot(kLaterMark, "state");
    process.flush();
  }
}

TEST_F(LocalLogTest, KeepsTheEndsOfManyEpochsAcrossSnapshotsUntilTheyAreTrimmed) {
  constexpr Epoch kLast = 80;
  std::vector<Offset> ends;
  for (Epoch epoch = 1; epoch <= kLast; ++epoch) {
    Process process(disk);
    LocalLog& local_log = process.local_log;
    if (epoch > 1) ends.push_back(local_log.head());
    local_log.note_saved(offset_at(epoch, epoch));
    local_log.append(offset_at(epoch, epoch), "");
    local_log.write_snapshot(local_log.head(), "");
    local_log.keep_epoch_ends(epoch);
    process.flush();
    const std::vector<Offset> kept = Process(disk).local_log.kept_epoch_ends(epoch);
    ASSERT_LT(ends.size() - kept.size(), kMostEpochEnds);
    ASSERT_TRUE(std::ranges::equal(kept, std::span(ends).first(kept.size())));
  }
  Process process(disk);
  EXPECT_THAT(process.local_log.kept_epoch_ends(kLast + 1 + kEpochsSkippedByForce), ElementsAre());
  process.local_log.trim(process.local_log.head());
  process.local_log.write_snapshot(process.local_log.head(), std::string(100, 's'));
  process.local_log.keep_epoch_ends(kLast);
  process.flush();
  EXPECT_THAT(process.local_log.kept_epoch_ends(kLast), ElementsAre());
  EXPECT_EQ(process.journal.segment_count(), 1);
}

TEST_F(LocalLogTest, KeepsTheSnapshotThatReplacedAnAbandonedRecovery) {
  for (const std::uint32_t count : {0, 2}) {
    MemoryDisk own_disk;
    {
      Process process(own_disk);
      process.journal.write({Record::Kind::snapshot, LogId{0}, 0, offset_at(kEpochsSkippedByForce, count),
                             offset_at(kEpochsSkippedByForce, count), "abandoned"});
      process.local_log.add_to_draft("state");
      process.local_log.trim(offset_at(1, 1));
      process.local_log.end_draft(offset_at(1, 1));
      process.flush();
    }
    Process process(own_disk);
    EXPECT_EQ(process.local_log.saved(), offset_at(1, 1));
    EXPECT_EQ(process.local_log.stored_snapshot(), "state");
  }
}

TEST_F(LocalLogTest, SaysHowFarItMustBeTrimmedToFreeTheBytesOfASegment) {
  Process process(disk);
  LocalLog& local_log = process.local_log;
  const std::string body(90, 'x');  // Each takes a segment of its own.
  local_log.write_snapshot(offset_at(1, 2), "");
  local_log.prepend(offset_at(1, 1), body);
  local_log.prepend(0,
                    body + std::string(10, 'x'));  // No smaller a record than the other, whose predecessor is longer.
  local_log.append(offset_at(1, 3), body);
  local_log.append(offset_at(1, 4), body);
  EXPECT_EQ(local_log.trim_to_free(1), 0);
  EXPECT_EQ(local_log.trim_to_free(2), offset_at(1, 1));
  EXPECT_EQ(local_log.trim_to_free(3), offset_at(1, 2));
  EXPECT_EQ(local_log.trim_to_free(4), offset_at(1, 3));

  local_log.trim(offset_at(1, 3));
  EXPECT_EQ(local_log.trim_to_free(4), 0);
  const std::uint64_t last_entry = local_log.after(offset_at(1, 3))->location.length;
  EXPECT_EQ(local_log.bytes(), local_log.snapshot_bytes() + last_entry);
  local_log.write_snapshot(local_log.head(), "");
  EXPECT_EQ(local_log.bytes(), local_log.snapshot_bytes() + last_entry);
}

TEST_F(LocalLogTest, LetsGoOfTrimmedEntriesSoonerWhenTheyFillTheBroker) {
  Process process(disk);
  LocalLog& local_log = process.local_log;
  Context& context = process.context;
  local_log.write_snapshot(0, std::string(100, 's'));
  for (std::uint32_t count = 1; count <= 20; ++count) local_log.append(offset_at(1, count), std::string(90, 'x'));
  local_log.trim(local_log.head());
  process.flush();
  EXPECT_FALSE(local_log.wants_snapshot(context.settings[setting::segment_bytes]));

  context.settings[setting::retention_bytes] = 2000;
  for (int tick = 0; tick < 5; ++tick) {  // A sudden loss of room is believed only after a few ticks.
    context.clock.now += context.settings[setting::watermark_interval];
    process.flush();
  }
  ASSERT_TRUE(process.journal.is_nearly_full());
  ASSERT_TRUE(local_log.wants_snapshot(context.settings[setting::segment_bytes]));
  local_log.write_snapshot(local_log.head(), std::string(100, 's'));
  process.flush();
  EXPECT_FALSE(process.journal.is_nearly_full());
  EXPECT_FALSE(local_log.wants_snapshot(context.settings[setting::segment_bytes]));
}

TEST_F(LocalLogTest, ReplacesAnOutdatedSnapshotThatTakesMostOfTheRoom) {
  Process process(disk);
  Context& context = process.context;
  context.settings[setting::retention_bytes] = 3000;
  process.local_log.write_snapshot(0, std::string(1800, 's'));
  for (std::uint32_t count = 1; count <= 12; ++count)
    process.local_log.append(offset_at(1, count), std::string(90, 'x'));
  process.local_log.trim(process.local_log.head());
  process.flush();
  ASSERT_TRUE(process.journal.is_nearly_full());
  EXPECT_TRUE(process.local_log.wants_snapshot(context.settings[setting::segment_bytes]));
  process.local_log.write_snapshot(process.local_log.head(), std::string(1800, 's'));
  EXPECT_FALSE(process.local_log.wants_snapshot(context.settings[setting::segment_bytes]));
}

TEST_F(LocalLogTest, LetsGoOfAFewLargeTrimmedEntriesThatFillTheBroker) {
  Process process(disk);
  Context& context = process.context;
  const std::size_t segment = context.settings[setting::segment_bytes];
  context.settings[setting::retention_bytes] = 20 * segment;
  for (std::uint32_t count = 1; count <= 2; ++count)
    process.local_log.append(offset_at(1, count), std::string(5 * segment, 'x'));
  process.local_log.write_snapshot(process.local_log.head(), std::string(10 * segment, 's'));
  process.local_log.trim(process.local_log.head());
  process.flush();
  ASSERT_TRUE(process.journal.is_nearly_full());
  EXPECT_TRUE(process.local_log.wants_snapshot(segment));
  process.local_log.write_snapshot(process.local_log.head(), std::string(10 * segment, 's'));
  EXPECT_FALSE(process.local_log.wants_snapshot(segment));
}

/// Twenty entries of history are fetched while twenty more arrive, and then the ten oldest are trimmed.
class HalfTrimmedHistory : public LocalLogTest {
 protected:
  static std::string body_of(std::uint32_t count) { return std::string(count <= 20 ? 200 : 5, 'A' + count); }
  static void configure(Process& process) {
    process.context.settings[setting::segment_bytes] = 500;
    process.context.settings[setting::chunk_bytes] = 40;
    process.context.settings[setting::retention_bytes] = 5500;
  }
  static void turn(Process& process, SegmentCleaner& cleaner) {
    process.context.clock.now += process.context.settings[setting::watermark_interval];
    process.flush();
    if (process.local_log.wants_snapshot(500)) process.local_log.write_snapshot(process.local_log.head(), "state");
    cleaner.work();
  }
  static void fetch_and_trim(Process& process) {
    configure(process);
    process.local_log.write_snapshot(offset_at(1, 20), "state");
    for (std::uint32_t count = 20; count > 0; --count) {
      process.local_log.prepend(count == 1 ? 0 : offset_at(1, count - 1), body_of(count));
      process.local_log.append(offset_at(1, 41 - count), body_of(41 - count));
    }
    process.local_log.trim(offset_at(1, 10));
    process.local_log.write_snapshot(process.local_log.head(), "state");
    process.flush();
  }
  static void expect_cleans_up(Process& process) {
    SegmentCleaner cleaner(process.context, process.journal, process.local_log);
    for (int turns = 0; turns < 30; ++turns) turn(process, cleaner);
    std::vector<std::string> kept;
    for (std::uint32_t count = 11; count <= 40; ++count) kept.push_back(body_of(count));
    EXPECT_TRUE(process.local_log.is_complete());
    EXPECT_EQ(process.bodies(), kept);
    std::uint64_t on_disk = 0;
    for (const auto& [number, bytes] : process.disk.files) on_disk += bytes.size();
    EXPECT_LT(on_disk, process.local_log.bytes() + 500);
    EXPECT_THAT(process.journal.space().sparse, testing::IsEmpty());
  }
};

TEST_F(HalfTrimmedHistory, IsNotAskedForMoreWhileItWaitsToBeCleaned) {
  Process process(disk);
  fetch_and_trim(process);
  for (int tick = 0; tick < 70; ++tick) {
    process.context.clock.now += process.context.settings[setting::watermark_interval];
    process.flush();
  }
  EXPECT_GE(process.journal.space().used_percent, 100);
  EXPECT_EQ(process.journal.space().remove_now, 0);
  expect_cleans_up(process);
}

TEST_F(HalfTrimmedHistory, SurvivesACrashAtEveryStepOfCleaningWhicheverRemovalsItUndoes) {
  for (int steps = 0; steps < 12; ++steps) {
    MemoryDisk live;
    Process process(live);
    fetch_and_trim(process);
    const auto before = live.files;
    SegmentCleaner cleaner(process.context, process.journal, process.local_log);
    for (int step = 0; step < steps; ++step) turn(process, cleaner);
    for (const std::uint64_t every : {1, 2, 100}) {
      MemoryDisk crashed{};
      crashed.files = live.files;  // Without what the last step wrote.
      for (const auto& file : before)
        if (file.first % every == 0) crashed.files.insert(file);
      Process restarted(crashed);
      configure(restarted);
      expect_cleans_up(restarted);
    }
  }
}

TEST_F(HalfTrimmedHistory, TakesLittleExtraRoomToCleanThoughAnotherLogsHistoryLiesAmongIt) {
  Process process(disk);
  configure(process);
  LocalLog other(process.journal, LogId{1});
  const std::array local_logs{&process.local_log, &other};
  for (LocalLog* local_log : local_logs) local_log->write_snapshot(offset_at(1, 60), "state");
  for (std::uint32_t count = 60; count > 0; --count) {
    for (LocalLog* local_log : local_logs)
      local_log->prepend(count == 1 ? 0 : offset_at(1, count - 1), std::string(100, 'x'));
    process.local_log.append(offset_at(1, 121 - count), "new");
  }
  process.local_log.trim(offset_at(1, 59));
  for (LocalLog* local_log : local_logs) local_log->write_snapshot(local_log->head(), "state");
  const auto used = [this] {
    std::uint64_t sum = 0;
    for (const auto& [number, bytes] : disk.files) sum += bytes.size();
    return sum;
  };
  process.flush();
  const std::uint64_t before = used();

  SegmentCleaner ours(process.context, process.journal, process.local_log),
      theirs(process.context, process.journal, other);
  for (int turns = 0; turns < 400; ++turns) {
    if (turns > 100) turn(process, ours);  // The other log has a long start.
    process.context.clock.now += process.context.settings[setting::watermark_interval];
    theirs.work();
    process.flush();
    ASSERT_LT(used(), before + 2 * process.context.settings[setting::segment_bytes]);
  }
  EXPECT_LT(used(), before * 2 / 3);
}

/// A log whose fetched history is trimmed and cleaned while entries arrive, with flushes that take a random time.
class CleaningLog {
 public:
  static constexpr std::uint32_t kHistory = 60;
  static std::string body_of(std::uint32_t count) { return std::string(count <= kHistory ? 150 : 9, 'a' + count % 26); }

  explicit CleaningLog(unsigned seed) : random_(seed) {
    start();
    LocalLog& local_log = process_->local_log;
    local_log.write_snapshot(offset_at(1, kHistory), "state");
    for (std::uint32_t count = kHistory; count > 0; --count) {
      local_log.prepend(count == 1 ? 0 : offset_at(1, count - 1), body_of(count));
      append();
    }
    process_->flush();
    acknowledged_ = local_log.head();
    flushed_ = disk_.files;
  }

  void take_a_step() {
    LocalLog& local_log = process_->local_log;
    Journal& journal = process_->journal;
    process_->context.clock.now += process_->context.settings[setting::watermark_interval];
    if (one_in(4)) append();
    if (one_in(3) && local_log.trimmed() < acknowledged_)
      local_log.trim(std::max(local_log.trimmed() + 1, offset_at(1, 1)));
    // As in ReplicaStorage, a snapshot must not reach the disk ahead of an entry below it.
    const bool is_idle = journal.flushed() == journal.written();
    if (is_idle && local_log.wants_snapshot(kSegmentBytes)) local_log.write_snapshot(local_log.head(), "state");
    cleaner_->work();

    removed_.insert(disk_.files.begin(), disk_.files.end());
    const Journal::Mark asked_before = disk_.asked;
    journal.work();
    std::erase_if(removed_, [this](const auto& file) { return disk_.files.contains(file.first); });
    if (disk_.asked != asked_before) {
      being_flushed_ = disk_.files;
      head_being_flushed_ = local_log.head();
    } else if (disk_.asked > journal.flushed() && one_in(2)) {
      journal.on_flushed(disk_.asked);
      flushed_ = being_flushed_;
      acknowledged_ = head_being_flushed_;
      local_log.evict(0);
    }
  }

  /// Each segment keeps any amount of what was not flushed, and any removal may be undone.
  MemoryDisk disk_after_a_power_cut() {
    MemoryDisk left;
    for (const auto& [number, bytes] : disk_.files) {
      const std::size_t safe = flushed_.contains(number) ? flushed_.at(number).size() : 0;
      left.files[number] = bytes.substr(0, one_in(3) ? bytes.size() : safe + random_() % (bytes.size() - safe + 1));
    }
    for (const auto& file : removed_)
      if (one_in(4)) left.files.insert(file);
    return left;
  }

  void restart_from(const MemoryDisk& left) {
    rewritten_ += process_->context.telemetry.counters[metric::bytes_rewritten];
    disk_ = left;
    flushed_ = left.files;
    removed_.clear();
    start();
  }

  bool one_in(unsigned count) { return random_() % count == 0; }
  Offset acknowledged() const { return acknowledged_; }
  Offset trimmed() const { return process_->local_log.trimmed(); }
  std::uint64_t rewritten() const { return rewritten_ + process_->context.telemetry.counters[metric::bytes_rewritten]; }

 private:
  using Files = std::map<std::uint64_t, std::string>;
  static constexpr std::uint64_t kSegmentBytes = 600;

  void start() {
    process_.emplace(disk_);
    process_->context.settings[setting::segment_bytes] = kSegmentBytes;
    process_->context.settings[setting::chunk_bytes] = 100;
    process_->context.settings[setting::retention_bytes] = 6000;
    cleaner_.emplace(process_->context, process_->journal, process_->local_log);
  }
  void append() {
    const std::uint32_t count = count_of(process_->local_log.head()) + 1;
    process_->local_log.append(offset_at(1, count), body_of(count));
  }

  std::mt19937 random_;
  MemoryDisk disk_;
  std::optional<Process> process_;
  std::optional<SegmentCleaner> cleaner_;
  Files flushed_, being_flushed_, removed_;
  Offset acknowledged_ = 0, head_being_flushed_ = 0;
  std::uint64_t rewritten_ = 0;
};

TEST(SegmentCleaner, LosesNothingThatWasFlushedToAPowerCutAtAnyStep) {
  for (unsigned seed = 1; seed <= 40; ++seed) {
    CleaningLog log(seed);
    for (int step = 0; step < 300; ++step) {
      SCOPED_TRACE(testing::Message() << "seed " << seed << ", step " << step);
      log.take_a_step();
      MemoryDisk left = log.disk_after_a_power_cut();
      Process restarted(left);
      LocalLog& local_log = restarted.local_log;
      ASSERT_TRUE(local_log.is_complete());
      ASSERT_GE(local_log.head(), log.acknowledged());
      ASSERT_LE(local_log.trimmed(), log.trimmed());
      for (auto entry = local_log.after(local_log.trimmed()); entry != local_log.end(); ++entry)
        ASSERT_EQ(local_log.body(*entry), CleaningLog::body_of(count_of(entry->offset)));
      if (log.one_in(40)) log.restart_from(left);
    }
    EXPECT_GT(log.rewritten(), 0);
  }
}

TEST_F(LocalLogTest, RewritesNothingThatIsTrimmedInTheOrderOfTheJournal) {
  Process process(disk);
  process.context.settings[setting::segment_bytes] = 500;
  process.context.settings[setting::retention_bytes] = 6000;
  for (std::uint32_t count = 1; count <= 40; ++count)
    process.local_log.append(offset_at(1, count), std::string(90, 'x'));
  for (std::uint32_t count = 1; count <= 10; ++count) {
    process.local_log.trim(offset_at(1, count));
    process.local_log.write_snapshot(process.local_log.head(), "");
    process.context.clock.now += process.context.settings[setting::watermark_interval];
    process.flush();
    ASSERT_GE(process.journal.space().used_percent, 50);
    ASSERT_THAT(process.journal.space().sparse, testing::IsEmpty());
  }
}

TEST_F(LocalLogTest, ComesBackAfterARestart) {
  write({"a", "", "c"});
  Process process(disk);
  EXPECT_THAT(process.bodies(), ElementsAre("a", "", "c"));
  EXPECT_EQ(process.local_log.head(), offset_at(1, 3));
  EXPECT_TRUE(process.local_log.is_complete());
}

TEST_F(LocalLogTest, AnyFlippedBitLeavesATruePrefix) {
  const std::vector<std::string> all{"first", "second", "third", "fourth", "fifth", "sixth"};
  write({"first", "second", "third", "fourth", "fifth", "sixth"});
  ASSERT_GT(disk.files.size(), 1u);
  for (const auto& [segment, bytes] : disk.files) {
    for (std::size_t bit = 0; bit < 8 * bytes.size(); ++bit) {
      MemoryDisk damaged = disk;
      damaged.files[segment][bit / 8] ^= static_cast<char>(1 << bit % 8);
      const std::vector<std::string> found = Process(damaged).bodies();
      ASSERT_LT(found.size(), all.size());
      ASSERT_TRUE(std::equal(found.begin(), found.end(), all.begin()));
    }
  }
}

TEST_F(LocalLogTest, KeepsWhatANewBranchDescendsFromAndNothingElse) {
  write({"a", "b", "never committed"});
  {
    Process process(disk);
    process.local_log.write_snapshot(offset_at(2, 3), "state");
    EXPECT_FALSE(process.local_log.is_complete());
    process.local_log.prepend(offset_at(1, 2), "c");
    EXPECT_TRUE(process.local_log.is_complete());
    EXPECT_THAT(process.bodies(), ElementsAre("a", "b", "c"));
    process.flush();
  }
  Process restarted(disk);
  EXPECT_THAT(restarted.bodies(), ElementsAre("a", "b", "c"));
  EXPECT_EQ(restarted.local_log.stored_snapshot(), "state");
}

/// Found by seed 8009778.
TEST_F(LocalLogTest, AnObsoleteSnapshotOnTheDiskCostsNoHistory) {
  const std::string state(100, 's'), padding(100, ' ');  // A segment each.
  {
    Process process(disk);
    process.local_log.write_snapshot(offset_at(1, 2), state);
    process.flush();
    const auto obsolete = *disk.files.begin();
    process.local_log.write_snapshot(offset_at(2, 3), state);
    process.local_log.prepend(offset_at(1, 2), "c" + padding);
    process.local_log.prepend(offset_at(1, 1), "b");
    process.local_log.prepend(0, "a");
    process.local_log.write_snapshot(offset_at(2, 3), state);
    process.flush();
    disk.files.insert(obsolete);  // As if another log still needed that segment.
  }
  Process restarted(disk);
  EXPECT_TRUE(restarted.local_log.is_complete());
  EXPECT_THAT(restarted.bodies(), ElementsAre("a", "b", "c" + padding));
}

TEST_F(LocalLogTest, ADraftIsTheSnapshotOnlyOnceItHasEnded) {
  for (const bool ends : {false, true}) {
    Process process(disk);
    process.local_log.add_to_draft("first half, ");
    process.local_log.append(offset_at(1, count_of(process.local_log.head()) + 1), "between");
    process.local_log.add_to_draft("second half");
    if (ends) process.local_log.end_draft(process.local_log.head());
    process.flush();
    Process restarted(disk);
    EXPECT_EQ(restarted.local_log.stored_snapshot(), ends ? "first half, second half" : "");
    EXPECT_EQ(restarted.local_log.snapshot_offset(), ends ? process.local_log.head() : 0);
  }
}

TEST_F(LocalLogTest, ADraftIsBackedUpWhileMuchOfItIsNotOnDisk) {
  Process process(disk);
  const std::string part(1 << 20, 'x');
  for (int round = 0; round < 2; ++round) {
    process.local_log.add_to_draft(part);
    EXPECT_FALSE(process.local_log.is_draft_backed_up());
    process.local_log.add_to_draft(part);
    EXPECT_TRUE(process.local_log.is_draft_backed_up());
    process.flush();
  }
}

TEST_F(LocalLogTest, NoLossOfSegmentsMakesOneSnapshotOutOfTwoDrafts) {
  const auto part = [](char letter) { return std::string(70, letter); };  // A segment holds one.
  {
    Process process(disk);
    for (const char* letters : {"abc", "xyz"}) {
      for (const char letter : std::string_view(letters)) process.local_log.add_to_draft(part(letter));
      process.local_log.end_draft(process.local_log.head());
    }
    process.journal.work();  // Written, but nothing has been removed yet.
  }
  const std::vector<std::uint64_t> segments = disk.segments();
  ASSERT_GE(segments.size(), 6);
  std::set<std::string> found;
  for (unsigned lost = 0; lost < 1u << segments.size(); ++lost) {
    MemoryDisk damaged = disk;
    for (std::size_t at = 0; at < segments.size(); ++at)
      if (lost >> at & 1) damaged.files.erase(segments[at]);
    found.insert(Process(damaged).local_log.stored_snapshot());
  }
  EXPECT_THAT(found, ElementsAre("", part('a') + part('b') + part('c'), part('x') + part('y') + part('z')));
}

TEST_F(LocalLogTest, FreesSegmentsOnlyOnceTheSnapshotThatReplacesThemIsOnDisk) {
  write({"first", "second", "third", "fourth", "fifth", "sixth"});
  const std::uint64_t oldest = disk.files.begin()->first;
  Process process(disk);
  process.local_log.trim(offset_at(1, 5));
  process.local_log.write_snapshot(process.local_log.head(), "state");
  process.journal.work();
  EXPECT_TRUE(disk.files.contains(oldest));
  process.flush();
  EXPECT_FALSE(disk.files.contains(oldest));

  Process restarted(disk);
  EXPECT_TRUE(restarted.local_log.is_complete());
  EXPECT_THAT(restarted.bodies(), ElementsAre("sixth"));
}

TEST_F(LocalLogTest, ACopyThatBecameCompleteByTrimmingIsStillCompleteAfterARestart) {
  {
    Process process(disk);
    process.local_log.write_snapshot(offset_at(1, 5), "state");
    ASSERT_FALSE(process.local_log.is_complete());
    process.local_log.trim(offset_at(1, 5));
    process.local_log.write_trimmed();
    process.flush();
  }
  Process process(disk);
  EXPECT_TRUE(process.local_log.is_complete());
  EXPECT_EQ(process.local_log.stored_snapshot(), "state");
}

/// A holder with an abandoned entry is sent a snapshot, and the power fails before the entry that came with it is on
/// disk.
class ATornTail : public LocalLogTest {
 protected:
  void receive_snapshot(const std::function<void(LocalLog&)>& afterwards = [](LocalLog&) {}) {
    write({"saved", "abandoned"});
    {
      Process process(disk);
      process.local_log.note_saved(offset_at(1, 1));
      process.local_log.write_aside(offset_at(1, 1), offset_at(2, 2), std::string(100, 'x'));
      process.local_log.add_to_draft("state");
      process.local_log.end_draft(offset_at(2, 2));
      afterwards(process.local_log);
      process.journal.work();  // No flush ends, so no segment is removed.
    }
    const auto has_tail = [](const auto& file) { return file.second.find("xxxx") != std::string::npos; };
    disk.files.erase(std::ranges::find_if(disk.files, has_tail));
  }
};

TEST_F(ATornTail, LeavesTheCopyAsItWasBeforeTheSnapshot) {
  receive_snapshot();
  {
    Process process(disk);
    EXPECT_TRUE(process.local_log.is_complete());
    EXPECT_THAT(process.bodies(), ElementsAre("saved", "abandoned"));
    process.local_log.append(offset_at(3, 3), "later");
    process.local_log.note_saved(offset_at(3, 3));
    process.local_log.write_saved();
    process.journal.work();
  }
  EXPECT_THAT(Process(disk).bodies(), ElementsAre("saved", "abandoned", "later"));
}

TEST_F(ATornTail, IsDamageIfALaterRecordSaysThatItWasSaved) {
  receive_snapshot([](LocalLog& local_log) {
    local_log.note_saved(offset_at(2, 2));
    local_log.append(offset_at(2, 3), "later");
  });
  Process process(disk);
  EXPECT_EQ(process.local_log.head(), offset_at(2, 3));
  process.local_log.fill(offset_at(1, 1), offset_at(2, 2), "tail");
  EXPECT_THAT(process.bodies(), ElementsAre("saved", "tail", "later"));
}

TEST_F(ATornTail, DoesNotCostTheRecordWhichSaysThatItWasSaved) {
  receive_snapshot([](LocalLog& local_log) {
    local_log.add_to_draft(std::string(100, 'd'));  // So the next record has a segment to itself.
    local_log.note_saved(offset_at(2, 2));
    local_log.write_saved();
  });
  Process(disk).flush();
  EXPECT_EQ(Process(disk).local_log.saved(), offset_at(2, 2));
}

TEST_F(ATornTail, IsNoLossIfTheEntryWasWrittenAgain) {
  receive_snapshot([](LocalLog& local_log) { local_log.rewrite(*local_log.after(offset_at(1, 1))); });
  EXPECT_THAT(Process(disk).bodies(), ElementsAre("saved", std::string(100, 'x')));
}

}  // namespace
}  // namespace weir
