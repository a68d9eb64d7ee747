#include "runtime/disk/file_disk.h"

#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sched.h>
#include <sys/eventfd.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <fstream>
#include <future>
#include <random>

#include "runtime/os/files.h"
#include "tests/support/known_issue.h"
#include "tests/support/scratch_folder.h"

namespace weir::disk {
namespace {

std::ptrdiff_t files_beside_the_seal(const std::filesystem::path& folder) {
  return std::count_if(std::filesystem::directory_iterator(folder), {}, [](const auto& file) {
    return file.path().extension() != ".seal" && file.path().extension() != ".stamp";
  });
}

class FileDiskTest : public testing::Test {
 protected:
  void open() {
    disk.reset();
    disk.emplace(std::move(*os::lock_folder(folder.path())),
                 FileDisk::Options{*event_fd, 1 << 20, false, recent_bytes});
  }

  void append(std::uint64_t segment, Bytes bytes) {
    Buffer buffer;
    buffer.append(bytes);
    disk->append(segment, std::move(buffer));
  }

  void await_flush() {
    for (eventfd_t count; take_flushed() != asked;) eventfd_read(*event_fd, &count);
  }

  std::uint64_t take_flushed() {
    flushed = disk->take_flushed().value_or(flushed);
    return flushed;
  }

  /// Reads the file as a restarted process would see it.
  std::string file_of(std::uint64_t segment) {
    std::ifstream file(folder / segment_file_name(segment));
    return {std::istreambuf_iterator<char>(file), {}};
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
    EXPECT_LT(take_flushed(), asked);
    EXPECT_EQ(disk->free_bytes(), 0);
    std::filesystem::remove(folder / "hog");
    await_flush();
    EXPECT_TRUE(file_of(1).starts_with(small + large + "end"));
  }

  void fill_the_disk_and_remove_a_segment() {
    open();
    append(1, std::string(12 << 20, 'o'));
    flush();
    append(2, std::string(14 << 20, 'n'));
    disk->flush(++asked);
    while (disk->free_bytes() != 0) std::this_thread::sleep_for(1ms);
    disk->remove(1);
    await_flush();
  }

  /// Another process takes every byte that it can get.
  void take_all_free_space() { std::ofstream(folder / "hog", std::ios::app) << std::string(24 << 20, 'h'); }
  std::uint64_t bytes_free_to_all() { return std::filesystem::space(folder.path()).available; }

  /// Runs `scenario` in a process that has a small disk of its own.
  void on_a_small_disk(const std::function<void()>& scenario) {
    constexpr int kCannotMount = 77;
    const pid_t child = fork();
    if (child == 0) {
      if (!mount_small_disk()) _exit(kCannotMount);
      alarm(60);
      scenario();
      _exit(HasFailure());
    }
    int status = 0;
    waitpid(child, &status, 0);
    if (WIFEXITED(status) && WEXITSTATUS(status) == kCannotMount) GTEST_SKIP() << "needs a mount namespace";
    EXPECT_EQ(status, 0);
  }

  os::ScratchFolder folder;
  os::Descriptor event_fd{eventfd(0, 0)};
  std::size_t recent_bytes = 0;
  std::uint64_t flushed = 0, asked = 0;
  std::optional<FileDisk> disk;
};

TEST(SegmentWriter, PreparesOneBlankFileForTheNextSegmentIfRoomIsAmple) {
  constexpr std::uint64_t kSegmentBytes = 2 * BlankFile::kPieceBytes;
  const os::ScratchFolder folder;
  std::optional<SegmentWriter> writer;
  const auto files = [&] { return files_beside_the_seal(folder.path()); };
  const auto files_after_preparing = [&] {
    for (int piece = 0; piece < 10; ++piece) writer->prepare_spare();
    return files();
  };
  writer.emplace(std::move(*os::lock_folder(folder.path())), kSegmentBytes);
  EXPECT_EQ(files_after_preparing(), 1);
  RecentPages pages(0);
  pages.append(1, "record");
  ASSERT_TRUE(writer->write(pages.take_writes().front(), /*is_busy=*/false));
  EXPECT_EQ(files(), 1);
  EXPECT_EQ(files_after_preparing(), 2);
  std::ifstream file(folder / segment_file_name(1));
  EXPECT_TRUE(std::string(std::istreambuf_iterator<char>(file), {}) ==
              "record" + std::string(kSegmentBytes + kBlockBytes - 6, 0));

  writer.reset();
  writer.emplace(std::move(*os::lock_folder(folder.path())), kSegmentBytes, /*reserve_bytes=*/std::uint64_t{1} << 60);
  EXPECT_EQ(files_after_preparing(), 1);
}

TEST(SegmentWriter, KeepsManySegmentsThatAreFreedTogetherAndLetsThemGoOneAtATime) {
  const os::ScratchFolder folder;
  SegmentWriter writer(std::move(*os::lock_folder(folder.path())), 4096);
  const auto spares = [&] {
    return std::count_if(std::filesystem::directory_iterator(folder.path()), {},
                         [](const auto& file) { return file.path().extension() == ".spare"; });
  };
  writer.do_housekeeping(Instant::clock::now());
  for (std::uint64_t segment = 1; segment <= 30; ++segment) {
    std::ofstream(folder / segment_file_name(segment)) << "records";
    writer.remove(segment);
  }
  writer.do_housekeeping(Instant::clock::now());
  EXPECT_EQ(spares(), 30);
  writer.do_housekeeping(Instant::clock::now() + 1h);
  EXPECT_EQ(spares(), 29);
}

TEST(SegmentWriter, LeavesNothingOfARemovedSegmentInABlankFile) {
  const os::ScratchFolder folder;
  SegmentWriter writer(std::move(*os::lock_folder(folder.path())), 4096);
  writer.do_housekeeping(Instant::clock::now());
  std::ofstream(folder / segment_file_name(1)) << std::string(15'000, 'x');
  writer.remove(1);
  writer.prepare_spare();
  RecentPages pages(0);
  pages.append(2, "record");
  ASSERT_TRUE(writer.write(pages.take_writes().front(), /*is_busy=*/false));
  EXPECT_EQ(files_beside_the_seal(folder.path()), 1);
  std::ifstream file(folder / segment_file_name(2));
  EXPECT_EQ(std::count(std::istreambuf_iterator<char>(file), {}, 'x'), 0);
}

TEST(SegmentWriter, DoesNotReuseAFileThatALargeRecordHasStretched) {
  const os::ScratchFolder folder;
  SegmentWriter writer(std::move(*os::lock_folder(folder.path())), 4096);
  writer.do_housekeeping(Instant::clock::now());
  std::ofstream(folder / segment_file_name(1)) << std::string(100'000, 'x');
  writer.remove(1);
  for (const auto& file : std::filesystem::directory_iterator(folder.path()))
    EXPECT_NE(file.path().extension(), ".spare");
}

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
  EXPECT_EQ(files_beside_the_seal(folder.path()), 2);
}

TEST_F(FileDiskTest, ALaterSegmentHasNothingOfARemovedOne) {
  open();
  append(1, std::string(kBlockBytes, '.') + "old");
  append(2, "middle");
  disk->remove(1);
  flush();
  append(3, "new");
  flush();
  EXPECT_EQ(file_of(3).substr(0, 3), "new");
  EXPECT_EQ(file_of(3).find_first_not_of('\0', 3), std::string::npos);
  EXPECT_EQ(disk->read(1, 0, 11), std::nullopt);
}

TEST_F(FileDiskTest, WhatWasFlushedIsInTheFileAndCanBeReadWhateverTheSizes) {
  recent_bytes = 1 << 20;
  open();
  std::mt19937 random(1);
  std::map<std::uint64_t, std::string> written;
  for (std::uint64_t step = 0, segment = 1; step < 600; ++step, segment += random() % 100 == 0) {
    std::string bytes(1 + random() % (1 << random() % 20), '\0');
    std::ranges::generate(bytes, std::ref(random));
    append(segment, bytes);
    written[segment] += bytes;
    if (random() % 2) disk->flush(++asked);  // The next append then meets a write under way.
    if (random() % 2) continue;
    flush();
    const std::uint64_t earlier = 1 + random() % segment, byte_offset = random() % written[earlier].size();
    const std::string expected = written[earlier].substr(byte_offset, random() % (1 << 19));
    while (!disk->fetch(earlier, byte_offset, expected.size())) std::this_thread::yield();
    ASSERT_TRUE(disk->read(earlier, byte_offset, expected.size()) == expected) << step;
  }
  disk.reset();
  for (const auto& [segment, bytes] : written) EXPECT_TRUE(file_of(segment).starts_with(bytes)) << segment;
}

TEST_F(FileDiskTest, ABrokerThatWritesLittleStaysSmall) {
  open();
  for (int count = 0; count < 100; ++count) {
    append(1, "a few bytes");
    flush();
  }
  EXPECT_LT(file_of(1).size(), 512 << 10);
}

TEST_F(FileDiskTest, FilesOfAnEarlierProcessAreNeverReused) {
  open();
  append(1, std::string(kBlockBytes, '.') + "old");
  open();
  disk->remove(1);
  append(2, "new");
  flush();
  EXPECT_EQ(file_of(2).find("old"), std::string::npos);
}

TEST_F(FileDiskTest, ReadsStopAtTheEndOfATruncatedFileAndOtherFilesAreIgnored) {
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

TEST_F(FileDiskTest, AFailedReadIsNotTheEndOfTheSegment) {
  std::filesystem::create_directory(folder / segment_file_name(1));  // It can be opened, but not read.
  std::ofstream(folder / segment_file_name(1) / "content") << "so that its size is not zero";
  open();
  EXPECT_EQ(disk->read(1, 0, 10), std::nullopt);
  EXPECT_EQ(disk->read(2, 0, 10), std::nullopt);
}

/// Makes every later attempt of this thread to read a folder fail.
bool break_listings() {
  sock_filter program[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                           BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_getdents64, 0, 1),
                           BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EIO),
                           BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
  const sock_fprog filter{std::size(program), program};
  return prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 && prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter) == 0;
}

TEST_F(FileDiskTest, AFailedListingIsNotAnEmptyFolder) {
  bool can_break = false;
  std::thread([&] {
    can_break = break_listings();
    if (!can_break) return;
    EXPECT_THROW(SegmentWriter(std::move(*os::lock_folder(folder.path())), 4096), DiskError);
  }).join();
  if (!can_break) GTEST_SKIP() << "needs seccomp";
}

TEST_F(FileDiskTest, AFileThatTheListingMissedIsNeverOverwritten) {
  SegmentWriter writer(std::move(*os::lock_folder(folder.path())), 4096);
  std::ofstream(folder / segment_file_name(1)) << "records";
  RecentPages pages(0);
  pages.append(1, "new");
  EXPECT_EXIT(std::ignore = writer.write(pages.take_writes().at(0), false), testing::ExitedWithCode(1), "File exists");
  EXPECT_EQ(file_of(1), "records");
}

TEST_F(FileDiskTest, AnInspectionSeesTheFilesAndNotWhatIsInMemory) {
  const auto inspection = [this] {
    for (;; std::this_thread::yield())
      if (const auto ended = disk->take_inspection()) return *ended;
  };
  recent_bytes = 1 << 20;
  open();
  append(1, std::string(5000, '.') + "hello");
  flush();
  std::fstream(folder / segment_file_name(1)).seekp(5000) << 'j';
  disk->inspect_bytes(1, 4999, 6);
  EXPECT_EQ(inspection().bytes, ".jello");
  disk->inspect_segments();
  EXPECT_EQ(inspection().segments, std::vector<std::uint64_t>{1});

  std::filesystem::remove(folder / segment_file_name(1));
  disk->inspect_bytes(1, 0, 6);
  EXPECT_EQ(inspection().bytes, "");
  disk->inspect_segments();
  EXPECT_TRUE(inspection().segments.empty());
}

TEST_F(FileDiskTest, TwoCannotShareAFolder) {
  open();
  EXPECT_FALSE(os::lock_folder(folder.path()));
}

TEST_F(FileDiskTest, AFullDiskDelaysWritesAndLosesNone) {
  on_a_small_disk([this] { fill_the_disk_and_free_it(); });
}

TEST_F(FileDiskTest, ARemovalOvertakesWritesThatWaitForRoom) {
  on_a_small_disk([this] { fill_the_disk_and_remove_a_segment(); });
}

TEST_F(FileDiskTest, SpaceThatIsHeldCanBeWrittenThoughAnotherProcessTakesAllThatItCan) {
  on_a_small_disk([this] {
    open();
    disk->hold_space(12 << 20);
    for (const std::uint64_t segment : {1, 2}) {
      append(segment, "small");
      flush();
    }
    ASSERT_LT(bytes_free_to_all(), 12 << 20);
    EXPECT_GT(disk->free_bytes(), 16 << 20);
    take_all_free_space();
    const std::string part(1 << 20, 'p');
    for (std::uint64_t segment = 3; segment < 14; ++segment) {
      append(segment, part);
      flush();
      EXPECT_TRUE(file_of(segment).starts_with(part));
    }
  });
}

TEST_F(FileDiskTest, ASnapshotFitsInTheSpaceThatIsHeldForItThoughItsSegmentsEndEarly) {
  on_a_small_disk([this] {
    constexpr std::uint64_t kParts = 32, kPartBytes = 640 << 10;
    SegmentWriter writer(std::move(*os::lock_folder(folder.path())), 1 << 20, 2 << 20);
    writer.hold_space(kParts * kPartBytes);
    RecentPages pages(0);
    for (std::uint64_t segment = 1; segment <= kParts; ++segment) {
      pages.append(segment, std::string(kPartBytes, 'p'));
      for (const Write& write : pages.take_writes()) ASSERT_TRUE(writer.write(write, /*is_busy=*/true));
    }
    EXPECT_GE(writer.free_bytes(), 2 << 20);
  });
}

TEST_F(FileDiskTest, HalfOfTheReserveIsNeverHeld) {
  on_a_small_disk([this] {
    SegmentWriter writer(std::move(*os::lock_folder(folder.path())), 1 << 20, 8 << 20);
    writer.hold_space(100 << 20);
    EXPECT_EQ(bytes_free_to_all(), 4 << 20);
    RecentPages pages(0);
    pages.append(1, std::string(2 << 20, 'x'));
    EXPECT_TRUE(writer.write(pages.take_writes().at(0), /*is_busy=*/true));
    EXPECT_EQ(bytes_free_to_all(), 4 << 20);
    writer.hold_space(0);
    EXPECT_EQ(bytes_free_to_all(), writer.free_bytes());
  });
}

TEST_F(FileDiskTest, HoldingSpaceDoesNotUseUpTheBallastIfThereIsNoReserve) {
  on_a_small_disk([this] {
    SegmentWriter writer(std::move(*os::lock_folder(folder.path())), 1 << 20, 0);
    ASSERT_EQ(writer.do_housekeeping(Instant::clock::now()), 24 << 20);
    writer.hold_space(100 << 20);
    RecentPages pages(0);
    pages.append(1, "small");
    ASSERT_TRUE(writer.write(pages.take_writes().at(0), /*is_busy=*/false));
    EXPECT_LE(writer.free_bytes(), 20 << 20);
  });
}

/// From now on this process's `fallocate` succeeds and reserves nothing, as on ZFS.
void only_claim_to_allocate() {
  sock_filter succeed_idly[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                                BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_fallocate, 0, 1),
                                BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO),
                                BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
  const sock_fprog program{std::size(succeed_idly), succeed_idly};
  ASSERT_EQ(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
  ASSERT_EQ(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program), 0);
}

TEST_F(FileDiskTest, SpaceThatAFileSystemOnlyClaimsToAllocateIsNotCountedTwice) {
  on_a_small_disk([this] {
    only_claim_to_allocate();
    SegmentWriter writer(std::move(*os::lock_folder(folder.path())), 1 << 20, 4 << 20);
    writer.hold_space(8 << 20);
    EXPECT_EQ(writer.free_bytes(), 24 << 20);
  });
}

TEST_F(FileDiskTest, SpaceIsNotYetHeldOnAFileSystemThatCannotAllocateAhead) {
  on_a_small_disk([this] {
    only_claim_to_allocate();
    SegmentWriter writer(std::move(*os::lock_folder(folder.path())), 1 << 20, 4 << 20);
    writer.hold_space(12 << 20);
    EXPECTED_TO_FAIL(EXPECT_LE(bytes_free_to_all(), 12 << 20), "actual: 2[0-9]{7} vs");
  });
}

TEST_F(FileDiskTest, SpareFilesGoWhenNothingIsLeftBesideTheReserveAndTheRoomForSnapshots) {
  on_a_small_disk([this] {
    SegmentWriter writer(std::move(*os::lock_folder(folder.path())), 1 << 20, 4 << 20);
    writer.do_housekeeping(Instant::clock::now());
    std::ofstream(folder / segment_file_name(1)) << std::string(1 << 20, 'x');
    writer.remove(1);
    ASSERT_EQ(writer.do_housekeeping(Instant::clock::now()), 19 << 20);
    writer.hold_space(15 << 20);
    EXPECT_EQ(writer.do_housekeeping(Instant::clock::now()), 20 << 20);
  });
}

class PausedDiskTest : public FileDiskTest {
 protected:
  using Segments = std::vector<PinnedSegments::Segment>;

  Segments pause(Duration limit) {
    std::promise<Segments> pinned;
    disk->pause(Instant::clock::now() + limit, [&](const Result<Segments>& segments) { pinned.set_value(*segments); });
    auto answer = pinned.get_future();
    while (answer.wait_for(1ms) != std::future_status::ready) take_flushed();
    return answer.get();
  }
};

TEST_F(PausedDiskTest, PinsTheWriteInProgressAndBeginsNoOtherUntilItResumes) {
  open();
  append(1, "closed");
  append(2, "begun");
  disk->flush(++asked);
  const Segments segments = pause(1h);
  append(2, " and held");
  disk->flush(++asked);
  ASSERT_EQ(segments.size(), 2);
  EXPECT_NE(segments[0].version, "");
  EXPECT_EQ(std::pair(segments[1].bytes, segments[1].version), std::pair(std::uint64_t{5}, std::string()));
  std::this_thread::sleep_for(50ms);
  EXPECT_EQ(take_flushed(), asked - 1);
  EXPECT_EQ(file_of(2).substr(0, 6), std::string("begun\0", 6));
  EXPECT_TRUE(disk->resume());
  await_flush();
  EXPECT_EQ(*disk->pinned_segments().read(2, 0, 100), "begun");
}

TEST_F(PausedDiskTest, ResumesByItselfAndSaysSo) {
  open();
  append(1, "first");
  flush();
  pause(0s);
  append(1, "second");
  disk->flush(++asked);
  await_flush();
  EXPECT_FALSE(disk->resume());
}

TEST_F(PausedDiskTest, KeepsARemovedSegmentFromReuseUnlessItNeedsTheRoom) {
  open();
  append(1, "wanted");
  append(2, "open");
  flush();
  pause(1h);
  disk->resume();
  disk->remove(1);
  for (std::uint64_t segment = 3; segment < 6; ++segment) {
    append(segment, "later");
    flush();
  }
  ASSERT_FALSE(std::filesystem::exists(folder / segment_file_name(1)));
  EXPECT_EQ(*disk->pinned_segments().read(1, 0, 6), "wanted");
  disk->pinned_segments().do_housekeeping(Instant::clock::now(), /*is_room_short=*/true);
  EXPECT_EQ(disk->pinned_segments().read(1, 0, 6).error().code, Code::disk_full);
  EXPECT_EQ(*disk->pinned_segments().read(2, 0, 4), "open");
  disk->pinned_segments().do_housekeeping(Instant::clock::now() + 2 * PinnedSegments::kIdleLimit, false);
  EXPECT_EQ(disk->pinned_segments().read(2, 0, 4).error().code, Code::conflict);
}

}  // namespace
}  // namespace weir::disk
