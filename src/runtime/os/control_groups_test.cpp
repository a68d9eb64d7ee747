#include "runtime/os/control_groups.h"

#include <gtest/gtest.h>

#include <fstream>

#include "tests/support/scratch_folder.h"

namespace weir::os {
namespace {

TEST(Cores, AreLimitedByTheQuotasOfControlGroups) {
  const ScratchFolder folder;
  const std::filesystem::path root = folder.path();
  const auto write = [&](const std::filesystem::path& file, const char* text) {
    std::filesystem::create_directories((root / file).parent_path());
    std::ofstream(root / file) << text;
  };
  const std::size_t machine = available_cores(root);
  write("proc/self/cgroup", "4:cpu,cpuacct:/old\n0::/slice/unit\n");
  write("sys/fs/cgroup/slice/unit/cpu.max", "max 100000\n");
  write("sys/fs/cgroup/cpu,cpuacct/old/cpu.cfs_quota_us", "-1\n");
  write("sys/fs/cgroup/cpu,cpuacct/old/cpu.cfs_period_us", "100000\n");
  EXPECT_EQ(available_cores(root), machine);
  write("sys/fs/cgroup/slice/cpu.max", "150000 100000\n");
  EXPECT_EQ(available_cores(root), std::min<std::size_t>(machine, 2));
  write("sys/fs/cgroup/cpu,cpuacct/old/cpu.cfs_quota_us", "50000\n");
  EXPECT_EQ(available_cores(root), 1u);
}

}  // namespace
}  // namespace weir::os
