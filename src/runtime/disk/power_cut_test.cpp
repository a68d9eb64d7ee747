// FileDisk on real file systems, each on a loop device. A copy of the device's bytes, taken while it is mounted, is
// what a power cut would leave. Needs root, and is skipped without.

#include <fmt/core.h>
#include <gtest/gtest.h>
#include <sched.h>
#include <sys/eventfd.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <fstream>
#include <random>

#include "runtime/disk/file_disk.h"
#include "runtime/os/files.h"
#include "tests/support/scratch_folder.h"

namespace weir::disk {
namespace {

struct FileSystem {
  const char *name, *make, *repair, *options;
  bool on_thread = false;
};

constexpr FileSystem kFileSystems[] = {
    {"Ext4", "mkfs.ext4 -q -b 4096", "true", "loop"},
    {"Ext4WithoutJournal", "mkfs.ext4 -q -b 4096 -O ^has_journal", "e2fsck -fy", "loop"},
    {"Ext4WithoutDirectWrites", "mkfs.ext4 -q -b 4096", "true", "loop,data=journal"},
    {"Ext4OnTheThread", "mkfs.ext4 -q -b 4096", "true", "loop", true},
    {"Xfs", "mkfs.xfs -q", "true", "loop,nouuid"},
};

class PowerCutTest : public testing::TestWithParam<FileSystem> {
 protected:
  void SetUp() override {
    const bool is_alone = unshare(CLONE_NEWNS) == 0 && mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) == 0;
    if (!is_alone || !run("mkdir live after && truncate -s 320M device && {} device && mount -o {} device live",
                          GetParam().make, GetParam().options))
      GTEST_SKIP() << "needs root, loop devices and " << GetParam().make;
    disk.emplace(std::move(*os::lock_folder(folder / "live/data")),
                 FileDisk::Options{*event_fd, 512 << 10, GetParam().on_thread});
  }

  void TearDown() override {
    disk.reset();
    run("umount live after");
  }

  bool run(std::string_view command, const auto&... arguments) {
    const std::string line = fmt::format(fmt::runtime(command), arguments...);
    return std::system(fmt::format("cd '{}' && ({}) >/dev/null 2>&1", folder.path().c_str(), line).c_str()) == 0;
  }

  void append_and_flush(std::uint64_t segment) {
    std::string bytes(1 + random() % 20'000, '\0');
    std::ranges::generate(bytes, std::ref(random));
    written[segment] += bytes;
    Buffer buffer;
    buffer.append(bytes);
    disk->append(segment, std::move(buffer));
    disk->flush(1);
    for (eventfd_t count; !disk->take_flushed();) eventfd_read(*event_fd, &count);
  }

  /// A loop device has no cache to lose, but counts how often it is told to empty it.
  std::uint64_t cache_flushes() {
    struct stat status {};
    stat((folder / "live").c_str(), &status);
    std::ifstream counters(fmt::format("/sys/dev/block/{}:{}/stat", major(status.st_dev), minor(status.st_dev)));
    std::uint64_t counter = 0;
    for (int field = 1; field <= 16; ++field) counters >> counter;
    return counter;
  }

  void expect_all_to_survive_a_power_cut() {
    ASSERT_TRUE(
        run("cp --sparse=always device cut; {} cut; mount -o {} cut after", GetParam().repair, GetParam().options));
    for (const auto& [segment, bytes] : written) {
      std::ifstream file(folder / "after/data" / segment_file_name(segment));
      EXPECT_TRUE(std::string(std::istreambuf_iterator<char>(file), {}).starts_with(bytes)) << segment;
    }
    ASSERT_TRUE(run("umount after && rm cut"));
  }

  os::ScratchFolder folder;
  os::Descriptor event_fd{eventfd(0, 0)};
  std::optional<FileDisk> disk;
  std::mt19937 random{1};
  std::map<std::uint64_t, std::string> written;
};

TEST_P(PowerCutTest, WhatWasFlushedSurvivesInNewFilesAndInReusedOnes) {
  for (std::uint64_t segment = 1; segment <= 5; ++segment) {
    for (int flush = 0; flush < 40; ++flush) {
      const std::uint64_t before = cache_flushes();
      append_and_flush(segment);
      ASSERT_GT(cache_flushes(), before);
    }
    expect_all_to_survive_a_power_cut();
    if (written.erase(segment - 2)) disk->remove(segment - 2);
  }
}

INSTANTIATE_TEST_SUITE_P(On, PowerCutTest, testing::ValuesIn(kFileSystems),
                         [](const auto& test) { return test.param.name; });

}  // namespace
}  // namespace weir::disk
