#pragma once

#include <cstdint>
#include <filesystem>

namespace weir::os {

/// How much memory this process could have before the kernel ends it: the least of the machine's, its resource
/// limits, and the limits of its control group and those above that. Tests give another `root` for /proc and /sys.
std::uint64_t available_memory(const std::filesystem::path& root = "/");

/// What the process has allocated and not freed. If the allocator cannot say, it is what is resident.
std::uint64_t memory_in_use();

/// Asks the kernel to map the program's code with huge pages, which its processes share. A short turn runs a little of
/// many functions, and would miss the TLB for most. It does nothing where the kernel or the file system cannot.
void use_huge_pages_for_code();

}  // namespace weir::os
