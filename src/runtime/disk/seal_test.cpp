#include "runtime/disk/seal.h"

#include <fcntl.h>
#include <gmock/gmock.h>

#include <thread>

#include "base/time.h"
#include "runtime/disk/file_disk.h"
#include "runtime/os/files.h"
#include "tests/support/known_issue.h"
#include "tests/support/scratch_folder.h"

namespace weir::disk {
namespace {

namespace fs = std::filesystem;

/// A file's times are those of the kernel's last tick.
void wait_for_a_tick() { std::this_thread::sleep_for(20ms); }

class CopiedFolder : public testing::Test {
 protected:
  void back_up() {
    fs::copy(folder, backup);
    wait_for_a_tick();
  }
  void remove_what_the_backup_lacks() {
    for (const fs::path& file : std::vector<fs::path>(fs::directory_iterator(folder), {}))
      if (!fs::exists(backup / file.filename())) fs::remove(file);
  }
  void empty_and_put_back() {
    for (const fs::path& file : std::vector<fs::path>(fs::directory_iterator(folder), {})) fs::remove(file);
    fs::copy(backup, folder);
  }

  os::ScratchFolder scratch;
  const fs::path folder = scratch.path() / "data", backup = scratch.path() / "backup";
};

/// The parameter says whether the file system keeps times of birth.
class ASeal : public CopiedFolder, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override { renew(1); }

  Seal read() {
    opened = {};
    opened = std::move(*os::lock_folder(folder));
    return *Seal::read(*opened, [](int in, const std::string& name) {
      os::FileStatus status = *os::status_of(in, name);
      // Without births, the worst case is that a copy gets the inode that the original had.
      if (!GetParam() && status.exists) status = {.exists = true, .inode = 7, .changed = status.changed};
      return status;
    });
  }
  void renew(std::uint64_t segment) {
    Seal seal = read();
    ASSERT_FALSE(os::replace_file(folder / segment_file_name(segment), "records"));
    ASSERT_FALSE(seal.renew(5, segment));
  }

  os::Descriptor opened;
};
INSTANTIATE_TEST_SUITE_P(, ASeal, testing::Bool());

TEST_P(ASeal, OutlastsBackupsWritesAndRenaming) {
  back_up();
  renew(2);
  fs::remove(folder / segment_file_name(2));
  fs::rename(folder, scratch.path() / "away");
  fs::rename(scratch.path() / "away", folder);
  EXPECT_EQ(read().state(), Seal::State::intact);
  EXPECT_EQ(read().copy_id(), 5);
  EXPECT_EQ(std::distance(fs::directory_iterator(folder), {}), 3);
}

/// Without times of birth this shows a known issue.
TEST_P(ASeal, OutlastsNewPermissionsOnlyWhereFilesHaveTimesOfBirth) {
  wait_for_a_tick();
  for (const fs::path& file : fs::directory_iterator(folder))
    fs::permissions(file, fs::perms::group_read, fs::perm_options::add);
  const Seal::State state = read().state();
  if (GetParam())
    EXPECT_EQ(state, Seal::State::intact);
  else
    EXPECTED_TO_FAIL(EXPECT_EQ(state, Seal::State::intact), "Seal::State::intact");
}

TEST_P(ASeal, IsBrokenInACopyOfTheFolder) {
  wait_for_a_tick();
  back_up();
  fs::remove_all(folder);
  fs::rename(backup, folder);
  EXPECT_EQ(read().state(), Seal::State::broken);
  EXPECT_EQ(read().copy_id(), 5);
}

TEST_P(ASeal, IsBrokenIfTheSameFolderIsEmptiedAndFilled) {
  back_up();
  empty_and_put_back();
  EXPECT_EQ(read().state(), Seal::State::broken);
}

TEST_P(ASeal, IsBrokenIfOnlyTheFilesThatDifferArePutBack) {
  back_up();
  renew(2);
  remove_what_the_backup_lacks();
  fs::copy(backup, folder, fs::copy_options::skip_existing | fs::copy_options::recursive);
  EXPECT_EQ(read().state(), Seal::State::broken);
}

TEST_P(ASeal, IsBrokenIfABackupIsWrittenOverTheFiles) {
  back_up();
  renew(2);
  fs::copy(backup, folder, fs::copy_options::overwrite_existing | fs::copy_options::recursive);
  EXPECT_EQ(read().state(), Seal::State::broken);
  renew(3);
  EXPECT_EQ(read().state(), Seal::State::intact);
}

TEST_P(ASeal, IsIntactIfItsRenewalWasInterrupted) {
  ASSERT_FALSE(os::replace_file(folder / "0000000000000001.stamp", ""));
  EXPECT_EQ(read().state(), Seal::State::intact);
}

class ADisksCopyId : public CopiedFolder {
 protected:
  /// Returns the id with which a process begins. It writes a segment, unless that is zero.
  std::uint64_t run(
      std::uint64_t segment, bool predates_seals = false, const std::function<void()>& meanwhile = [] {}) {
    FileDisk disk(
        std::move(*os::lock_folder(folder)),
        {.event_fd = -1, .segment_bytes = 1 << 20, .always_on_thread = true, .predates_seals = predates_seals});
    if (segment == 0) return disk.copy_id();
    Buffer bytes;
    bytes.append("records");
    disk.append(segment, std::move(bytes));
    for (disk.flush(1); !disk.take_flushed();) std::this_thread::yield();
    meanwhile();
    return disk.copy_id();
  }
};

TEST_F(ADisksCopyId, IsNewWithEachRestoreAndStaysOtherwise) {
  EXPECT_EQ(run(1), 0u);
  back_up();
  EXPECT_EQ(run(2), 0u);
  empty_and_put_back();
  const std::uint64_t first = run(2);
  EXPECT_NE(first, 0u);
  EXPECT_EQ(run(3), first);
  empty_and_put_back();
  EXPECT_THAT(run(2), testing::Not(testing::AnyOf(0u, first)));
}

TEST_F(ADisksCopyId, ShowsThatTheOpenSegmentAloneHasBeenPutBack) {
  run(1);
  back_up();
  fs::rename(backup / segment_file_name(1), folder / segment_file_name(1));
  EXPECT_NE(run(0), 0u);
}

TEST_F(ADisksCopyId, ShowsACopyOfARunningBrokerThatIsWrittenOverItsFiles) {
  run(1, false, [this] { back_up(); });
  fs::copy(backup, folder, fs::copy_options::overwrite_existing | fs::copy_options::recursive);
  EXPECT_NE(run(0), 0u);
}

TEST_F(ADisksCopyId, TakesSegmentsWithoutASealForCopiesUnlessTheirFormatHadNone) {
  fs::create_directory(folder);
  ASSERT_FALSE(os::replace_file(folder / segment_file_name(1), "records"));
  EXPECT_NE(run(0), 0u);
  EXPECT_EQ(run(0, /*predates_seals=*/true), 0u);
  EXPECT_EQ(std::distance(fs::directory_iterator(folder), {}), 1);  // Only a write seals it.
  EXPECT_EQ(run(2, /*predates_seals=*/true), 0u);
  EXPECT_EQ(run(0), 0u);
}

}  // namespace
}  // namespace weir::disk
