#include "server/file_disk.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/wait.h>

#include <fstream>

#include "os/files.h"
#include "os/scratch_folder.h"

namespace weir::server {
namespace {

class FileDiskTest : public testing::Test {
 protected:
  void open() {
    disk.reset();
    disk.emplace(std::move(*os::lock_folder(folder.path())), [this](std::uint64_t token) {
      flushed = token;
      flushed.notify_all();
    });
  }

  void append(std::uint64_t segment, Bytes bytes) {
    Buffer buffer;
    buffer.append(bytes);
    disk->append(segment, std::move(buffer));
  }

  void await_flush() {
    for (std::uint64_t seen; (seen = flushed) != asked;) flushed.wait(seen);
  }

  void flush() {
    disk->flush(++asked);
    await_flush();
  }

  /// Gives this process a small disk of its own at `folder`.
  bool mount_small_disk() {
    if (getuid() != 0) {
      const std::string user = "0 " + std::to_string(getuid()) + " 1", group = "0 " + std::to_string(getgid()) + " 1";
      if (unshare(CLONE_NEWUSER) != 0) return false;
      std::ofstream("/proc/self/setgroups") << "deny";
      std::ofstream("/proc/self/uid_map") << user;
      std::ofstream("/proc/self/gid_map") << group;
    }
    return unshare(CLONE_NEWNS) == 0 && mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) == 0 &&
           mount("small", folder.path().c_str(), "tmpfs", 0, "size=24m") == 0;
  }

  void fill_the_disk_and_free_it() {
    const std::string small(1 << 20, 's'), large(6 << 20, 'L');
    open();
    std::ofstream(folder / "hog") << std::string(24 << 20, 'h');
    append(1, small);
    flush();  // The ballast makes room for this much.
    append(1, large);
    append(1, "end");
    disk->flush(++asked);
    std::this_thread::sleep_for(200ms);
    EXPECT_LT(flushed, asked);
    EXPECT_EQ(disk->free_bytes(), 0);
    std::filesystem::remove(folder / "hog");
    await_flush();
    EXPECT_TRUE(disk->read(1, 0, 8 << 20).starts_with(small + large + "end"));
  }

  os::ScratchFolder folder;
  std::atomic<std::uint64_t> flushed = 0;
  std::uint64_t asked = 0;
  std::optional<FileDisk> disk;
};

TEST_F(FileDiskTest, TheNextProcessFindsWhatWasAppendedAndNotWhatWasRemoved) {
  open();
  append(9, "gone");
  append(10, "hello ");
  append(10, "world");
  append(300, "last");
  disk->remove(9);
  flush();
  EXPECT_EQ(disk->read(10, 6, 5), "world");
  open();
  EXPECT_EQ(disk->segments(), (std::vector<std::uint64_t>{10, 300}));
  EXPECT_EQ(disk->read(10, 0, 11), "hello world");
  EXPECT_EQ(disk->read(300, 0, 4), "last");
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(folder.path()), {}), 2);
}

TEST_F(FileDiskTest, ARemovedSegmentsFileIsOverwrittenByALaterOne) {
  open();
  append(1, "old old old");
  append(2, "middle");
  disk->remove(1);
  append(3, "new");
  flush();
  EXPECT_EQ(disk->read(3, 0, 11), "new old old");
  EXPECT_EQ(disk->read(1, 0, 11), "");
}

TEST_F(FileDiskTest, FilesOfAnEarlierProcessAreNeverReused) {
  open();
  append(1, "old old old");
  open();
  disk->remove(1);
  append(2, "new");
  flush();
  EXPECT_EQ(disk->read(2, 0, 11).find("old"), std::string::npos);
}

TEST_F(FileDiskTest, ReadsStopAtTheEndOfATruncatedFileAndStrangersAreIgnored) {
  open();
  append(1, "0123456789");
  disk.reset();
  std::filesystem::resize_file(folder / segment_file_name(1), 4);
  std::ofstream(folder / "2.segment.bak") << "?";
  open();
  EXPECT_EQ(disk->segments(), std::vector<std::uint64_t>{1});
  EXPECT_EQ(disk->read(1, 2, SIZE_MAX), "23");
  EXPECT_EQ(disk->read(1, 7, 10), "");
}

TEST_F(FileDiskTest, TwoCannotShareAFolder) {
  open();
  EXPECT_FALSE(os::lock_folder(folder.path()));
}

TEST_F(FileDiskTest, AFullDiskDelaysWritesAndLosesNone) {
  constexpr int kCannotMount = 77;
  const pid_t child = fork();
  if (child == 0) {
    if (!mount_small_disk()) _exit(kCannotMount);
    alarm(60);
    fill_the_disk_and_free_it();
    _exit(HasFailure());
  }
  int status = 0;
  waitpid(child, &status, 0);
  if (WIFEXITED(status) && WEXITSTATUS(status) == kCannotMount) GTEST_SKIP() << "needs a mount namespace";
  EXPECT_EQ(status, 0);
}

}  // namespace
}  // namespace weir::server
