#pragma once

#include <cstdint>
#include <filesystem>

namespace weir::os {

/// How much memory this process could have before the kernel ends it: the least of the machine's, its resource
/// limits, and the limits of its control group and those above that. Tests give another `root` for /proc and /sys.
std::uint64_t available_memory(const std::filesystem::path& root = "/");

/// What the process has allocated and not freed. If the allocator cannot say, it is what is resident.
std::uint64_t memory_in_use();

}  // namespace weir::os
