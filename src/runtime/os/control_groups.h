#pragma once

#include <filesystem>
#include <string_view>
#include <vector>

namespace weir::os {

/// The folders of this process's control groups and of those above them: all of version 2, and those of version 1 for
/// that controller. Tests give another `root` for /proc and /sys.
std::vector<std::filesystem::path> control_group_folders(const std::filesystem::path& root,
                                                         std::string_view controller);

/// How many cores this process may keep busy: the least of its affinity and of those groups' quotas, rounded up.
std::size_t available_cores(const std::filesystem::path& root = "/");

}  // namespace weir::os
