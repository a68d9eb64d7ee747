#include "runtime/os/control_groups.h"

#include <sched.h>

#include <algorithm>
#include <fstream>
#include <thread>

namespace weir::os {

std::vector<std::filesystem::path> control_group_folders(const std::filesystem::path& root,
                                                         std::string_view controller) {
  std::vector<std::filesystem::path> folders;
  // Each line is NUMBER:CONTROLLERS:GROUP. In version 2 of control groups there is one, with no controllers.
  std::ifstream groups(root / "proc/self/cgroup");
  std::string number, controllers, group;
  while (std::getline(groups, number, ':') && std::getline(groups, controllers, ':') && std::getline(groups, group)) {
    const bool has_it = (',' + controllers + ',').find(',' + std::string(controller) + ',') != std::string::npos;
    if (!has_it && !controllers.empty()) continue;
    folders.push_back(root / "sys/fs/cgroup" / controllers);
    for (const auto& part : std::filesystem::path(group).relative_path()) folders.push_back(folders.back() / part);
  }
  return folders;
}

std::size_t available_cores(const std::filesystem::path& root) {
  cpu_set_t allowed;
  std::int64_t cores =
      sched_getaffinity(0, sizeof allowed, &allowed) == 0 ? CPU_COUNT(&allowed) : std::thread::hardware_concurrency();
  for (const auto& folder : control_group_folders(root, "cpu")) {
    // A group without a quota has no such file, or has "max" or -1 in it.
    std::int64_t quota = 0, period = 0;
    if (!(std::ifstream(folder / "cpu.max") >> quota >> period)) {
      std::ifstream(folder / "cpu.cfs_quota_us") >> quota;
      std::ifstream(folder / "cpu.cfs_period_us") >> period;
    }
    if (quota > 0 && period > 0) cores = std::min(cores, (quota + period - 1) / period);
  }
  return std::max<std::int64_t>(cores, 1);
}

}  // namespace weir::os
