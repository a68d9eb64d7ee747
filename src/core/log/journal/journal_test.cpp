#include "core/log/journal/journal.h"

#include <gmock/gmock.h>

#include "base/protobuf.h"
#include "core/log/journal/scrubber.h"
#include "core/log/settings.h"
#include "core/log/storage/local_log.h"
#include "tests/support/memory_disk.h"

namespace weir {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::uint64_t kSecret = 42;

/// One start of a process that holds one log.
struct Start {
  explicit Start(MemoryDisk& disk, std::uint64_t secret = kSecret) : disk(disk), journal(context, disk, secret) {
    context.settings[setting::linger] = {};
    journal.load([&](const Record& record, Location location) {
      found.push_back(record.offset);
      local_log.restore(record, location);
    });
    local_log.end_restoring();
  }
  Location append(Bytes body) {
    local_log.append(local_log.head() + 1, body);
    return (local_log.end() - 1)->location;
  }
  void run_for(Duration time) {
    for (const Instant end = context.clock.now + time; context.clock.now < end; context.clock.now += 100ms) {
      scrubber.work();
      journal.work();
      if (disk.asked > journal.flushed()) journal.on_flushed(disk.asked);
    }
  }

  MemoryDisk& disk;
  Context context;
  Journal journal;
  Scrubber scrubber{context, disk, journal};
  LocalLog local_log{journal, LogId{0}};
  std::vector<Offset> found;
};

class JournalTest : public testing::Test {
 protected:
  void write(int entries, std::size_t bytes, std::uint64_t secret = kSecret) {
    Start start(disk, secret);
    while (entries-- > 0) places.push_back(start.append(std::string(bytes, 'x')));
    start.run_for(1s);
  }
  void erase(Location place) { disk.files[place.segment].replace(place.byte_offset, place.length, place.length, '\0'); }

  MemoryDisk disk;
  std::vector<Location> places;
};

TEST_F(JournalTest, HoldsTheSpaceToWriteEachSnapshotAgain) {
  Start start(disk);
  start.local_log.write_snapshot(1, std::string(5000, 's'));
  start.run_for(1s);
  EXPECT_EQ(disk.held_bytes, start.local_log.snapshot_bytes());
}

TEST_F(JournalTest, SeesFreeSpaceShrinkWhileASnapshotIsWrittenIntoTheRoomThatWasKeptForIt) {
  Start start(disk);
  start.context.settings[setting::disk_reserve_bytes] = 10'000;
  start.local_log.write_snapshot(1, std::string(100'000, 's'));
  start.run_for(1s);
  const std::uint64_t snapshot_bytes = start.local_log.snapshot_bytes();
  disk.free = snapshot_bytes + 10'000 + 5000;
  const SpaceBudget::Spare before = start.journal.spare_by_limit();
  ASSERT_EQ(before.on_disk, 5000);

  start.local_log.add_to_draft(std::string(60'000, 's'));
  const std::uint64_t written = start.journal.unflushed_bytes();
  start.journal.note_rewrite(LogId{0}, {written, written, snapshot_bytes}, before);
  *disk.free -= written;
  start.run_for(300ms);
  EXPECT_EQ(start.journal.spare_bytes(), 5000);
  *disk.free -= 5000;
  start.run_for(100ms);
  EXPECT_TRUE(start.journal.is_nearly_full());
}

TEST_F(JournalTest, AnyFlippedBitCostsOnlyItsOwnRecord) {
  write(4, 20);
  for (std::size_t index = 0; index < places.size(); ++index) {
    std::vector<Offset> others{1, 2, 3, 4};
    others.erase(others.begin() + index);
    for (std::size_t bit = 0; bit < 8 * std::size_t{places[index].length}; ++bit) {
      MemoryDisk damaged = disk;
      damaged.files[1][places[index].byte_offset + bit / 8] ^= static_cast<char>(1 << bit % 8);
      ASSERT_EQ(Start(damaged).found, others) << "record " << index << ", bit " << bit;
    }
  }
}

TEST_F(JournalTest, ReadsOnPastMegabytesOfZerosThoughTheRecordsHaveNoNonce) {
  write(7, 1500 << 10, /*secret=*/0);
  for (const int index : {0, 2, 3, 4, 5}) erase(places[index]);
  EXPECT_THAT(Start(disk).found, ElementsAre(2, 7));
}

TEST_F(JournalTest, APayloadThatImitatesARecordIsNotTakenForOne) {
  write(1, 20);
  // What follows the last record is whatever the file held before it was reused.
  std::string& file = disk.files[1];
  file += std::string(100, '\0');
  const std::string forged = proto::encoded(Record{.log = LogId{0}, .previous = 1, .offset = 2, .body = "forged"});
  std::string header(kRecordHeaderBytes, '\0');
  store(header.data(), static_cast<std::uint32_t>(forged.size()));
  store(header.data() + 4, record_checksum(forged, {1, static_cast<std::uint32_t>(file.size())}));
  file += header + forged;
  EXPECT_THAT(Start(disk).found, ElementsAre(1));
}

TEST_F(JournalTest, AReadErrorStopsTheStart) {
  write(1, 20);
  disk.do_reads_fail = true;
  EXPECT_THROW(Start{disk}, DiskError);
}

TEST_F(JournalTest, EntriesBeyondAHoleAreKeptAndCountOnceItIsFilled) {
  write(5, 20);
  erase(places[2]);
  {
    Start start(disk);
    ASSERT_EQ(start.local_log.head(), 2);
    ASSERT_EQ(start.local_log.wanted()->newest, 3);
    EXPECT_TRUE(start.local_log.run_with(5));
    start.local_log.fill(2, 3, "fetched");
    EXPECT_TRUE(start.local_log.advance());
    start.append("sixth");
    start.run_for(1s);
  }
  const Start restarted(disk);
  EXPECT_EQ(restarted.local_log.head(), 6);
  EXPECT_FALSE(restarted.local_log.wanted());
}

TEST_F(JournalTest, ASnapshotThatAPowerCutKeptWithoutAnUnsavedEntryBelowItLeavesTheCopyComplete) {
  {
    Start start(disk);
    start.append("saved");
    start.local_log.note_saved(1);
    places.push_back(start.append("torn"));
    start.local_log.end_draft(2);
    start.run_for(1s);
  }
  erase(places[0]);
  const Start restarted(disk);
  EXPECT_EQ(restarted.local_log.head(), 1);
  EXPECT_TRUE(restarted.local_log.is_complete());
}

TEST_F(JournalTest, TheScrubberFindsAnyFlippedBitInRecordsOfAnySize) {
  for (const std::size_t bytes : {10, 300 << 10, 2 << 20}) {
    for (const std::uint32_t byte_in_record : {0, 2, 5, 13, 25}) {
      MemoryDisk live;
      Start start(live);
      Location last;
      for (int count = 0; count < 3; ++count) last = start.append(std::string(bytes, 'x'));
      start.run_for(15s);
      ASSERT_THAT(start.journal.damaged_segments(), IsEmpty());
      live.files[1][last.byte_offset + byte_in_record] ^= 1;
      start.run_for(15s);
      ASSERT_THAT(start.journal.damaged_segments(), ElementsAre(1));
    }
  }
}

TEST_F(JournalTest, TheScrubberRaisesNoAlarmForAnOldHoleOrAPassingError) {
  write(5, 20);
  erase(places[2]);
  Start start(disk);
  disk.do_reads_fail = true;
  start.run_for(2s);
  disk.do_reads_fail = false;
  start.run_for(30s);
  EXPECT_THAT(start.journal.damaged_segments(), IsEmpty());
  disk.do_reads_fail = true;
  start.run_for(30s);
  EXPECT_THAT(start.journal.damaged_segments(), ElementsAre(1));
}

}  // namespace
}  // namespace weir
