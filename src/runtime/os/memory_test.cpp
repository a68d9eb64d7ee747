#include "runtime/os/memory.h"

#include <gtest/gtest.h>

#include <fstream>

#include "tests/support/scratch_folder.h"

namespace weir::os {
namespace {

TEST(Memory, IsTheLowestLimitOfTheControlGroupAndThoseAboveIt) {
  const ScratchFolder folder;
  const std::filesystem::path root = folder.path();
  const auto write = [&](const std::filesystem::path& file, const char* text) {
    std::filesystem::create_directories((root / file).parent_path());
    std::ofstream(root / file) << text;
  };
  const std::uint64_t machine = available_memory(root);
  write("proc/self/cgroup", "4:memory:/old\n0::/slice/unit\n");
  write("sys/fs/cgroup/slice/unit/memory.max", "max\n");
  EXPECT_EQ(available_memory(root), machine);
  write("sys/fs/cgroup/slice/memory.max", "3000000\n");
  EXPECT_EQ(available_memory(root), 3'000'000u);
  write("sys/fs/cgroup/memory.max", "2000000\n");
  EXPECT_EQ(available_memory(root), 2'000'000u);
  write("sys/fs/cgroup/memory/old/memory.limit_in_bytes", "1000000\n");
  EXPECT_EQ(available_memory(root), 1'000'000u);
}

}  // namespace
}  // namespace weir::os
