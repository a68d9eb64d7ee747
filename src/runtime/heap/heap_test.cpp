#include "runtime/heap/heap.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <fstream>
#include <string>
#include <thread>
#include <vector>

#include "runtime/os/process.h"
#include "tests/support/known_issue.h"

namespace weir::heap {
namespace {

constexpr std::size_t kMiB = 1 << 20;

class Heap : public testing::Test {
 protected:
  void SetUp() override {
    if (os::allocated_bytes() == 0) GTEST_SKIP() << "a sanitizer has brought its own allocator";
    keep_what_is_freed();
  }

  /// Frees all but one in every so many of the blocks, so that no long range is free.
  static void thin_out(std::vector<std::string>& blocks, std::size_t one_in) {
    for (std::size_t i = 0; i < blocks.size(); ++i)
      if (i % one_in != 0) std::string().swap(blocks[i]);
  }

  /// Runs `check` in a new process, whose heap no other test has used.
  static void expect_in_new_process(bool (*check)()) {
    GTEST_FLAG_SET(death_test_style, "threadsafe");
    EXPECT_EXIT(_exit(check() ? 0 : 1), testing::ExitedWithCode(0), "");
  }

  static std::vector<std::string> filled(std::size_t mebibytes, std::size_t bytes_each = 100'000) {
    return {mebibytes * kMiB / bytes_each, std::string(bytes_each, 'x')};
  }
};

TEST_F(Heap, CountsWhatIsAllocated) {
  const std::size_t before = os::allocated_bytes();
  const std::string block(10 * kMiB - 1, 'x');
  EXPECT_NEAR(os::allocated_bytes() - before, block.size(), kMiB);
}

TEST_F(Heap, DoesNotCountWhatIsBeingFaultedInAhead) {
  expect_in_new_process([] {
    const std::size_t in_use = bytes_in_use(), resident = os::resident_bytes();
    start_prefaulting();
    alarm(60);
    for (bool has_faulted = false; !has_faulted;) {
      has_faulted = os::resident_bytes() > resident + 20 * kMiB;
      if (bytes_in_use() > in_use + 3 * kMiB) return false;
    }
    return true;
  });
}

TEST_F(Heap, MakesLargeBlocksOutOfSmallOnesThatWereFreed) {
  filled(200, 64);
  const std::size_t before = os::resident_bytes();
  const auto large = filled(150, kMiB - 1);
  EXPECT_LT(os::resident_bytes(), before + 50 * kMiB);
}

TEST_F(Heap, GivesBackAfterEachBacklogAndHarmsNothingThatIsInUse) {
  std::vector<std::string> kept;
  for (const std::size_t backlog : {600, 400, 600}) {
    auto blocks = filled(backlog);
    for (std::size_t i = 0; i < blocks.size(); i += 3000) kept.push_back(std::move(blocks[i]));
    EXPECT_GT(os::resident_bytes(), backlog * kMiB);
    blocks.clear();
    give_back_spare();
    EXPECT_LT(os::resident_bytes(), 300 * kMiB);
  }
  for (const std::string& block : kept) EXPECT_EQ(std::ranges::count(block, 'x'), std::ssize(block));
}

TEST_F(Heap, LetsAThreadThatHasNeverAllocatedFreeLargeBlocks) {
  const auto free_on_a_new_thread = [] {
    alarm(30);  // The fault was a deadlock.
    auto blocks = filled(8);
    std::thread([&] { blocks.clear(); }).join();
    _exit(0);
  };
  EXPECT_EXIT(free_on_a_new_thread(), testing::ExitedWithCode(0), "");
}

TEST_F(Heap, StillClearsMemoryThatIsAskedForClear) {
  filled(50);
  char* volatile block = static_cast<char*>(std::calloc(8 * kMiB, 1));
  EXPECT_EQ(std::count(block, block + 8 * kMiB, 0), 8 * kMiB);
  std::free(block);
}

TEST_F(Heap, KeepsNoMoreSpareThanItsLimitHoweverSmallThePieces) {
  expect_in_new_process([] {
    auto blocks = filled(400);
    limit_spare(64 * kMiB);
    thin_out(blocks, 10);
    return os::resident_bytes() < 200 * kMiB && std::ranges::count(blocks[10], 'x') == std::ssize(blocks[10]);
  });
}

TEST_F(Heap, CountsSpareMemoryThatItCannotGiveBack) {
  expect_in_new_process([] {
    auto blocks = filled(300, 1000);
    limit_spare(64 * kMiB);
    thin_out(blocks, 4);
    return os::allocated_bytes() < 120 * kMiB && bytes_in_use() > 200 * kMiB;
  });
}

TEST_F(Heap, DoesNotYetCountAllResidentMemoryAgainstTheLimit) {
  const auto is_counted = [] {
    auto blocks = filled(200);
    limit_spare(128 * kMiB);
    thin_out(blocks, 2);
    return os::resident_bytes() < bytes_in_use() + 32 * kMiB;
  };
  EXPECTED_TO_FAIL(expect_in_new_process(is_counted), "Exited with exit status 1");
}

TEST_F(Heap, TakesNoAddressSpaceToGiveBack) {
  expect_in_new_process([] {
    const auto mapped_pages = [] {
      std::size_t pages = 0;
      std::ifstream("/proc/self/statm") >> pages;
      return pages;
    };
    auto blocks = filled(400);
    thin_out(blocks, 10);
    const std::size_t before = mapped_pages();
    give_back_spare();
    return mapped_pages() < before + 32 * kMiB / 4096;
  });
}

}  // namespace
}  // namespace weir::heap
