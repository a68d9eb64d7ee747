#include "runtime/os/memory.h"

#include <sys/resource.h>
#include <unistd.h>

#include <fstream>

#include "runtime/os/process.h"

// Null except in a build with sanitizers, which bring their own allocator.
// NOLINTNEXTLINE(bugprone-reserved-identifier): the sanitizers chose the name.
extern "C" [[gnu::weak]] std::size_t __sanitizer_get_current_allocated_bytes();

namespace weir::os {
namespace {

namespace fs = std::filesystem;

/// A group without a limit has no such file, or has "max" in it.
std::uint64_t lowest_limit(fs::path folder, const fs::path& group, const char* file, std::uint64_t lowest) {
  for (const fs::path& part : fs::path(".") / group.relative_path()) {
    folder /= part;
    if (std::uint64_t limit = 0; std::ifstream(folder / file) >> limit) lowest = std::min(lowest, limit);
  }
  return lowest;
}

}  // namespace

std::uint64_t available_memory(const fs::path& root) {
  std::uint64_t bytes = static_cast<std::uint64_t>(sysconf(_SC_PHYS_PAGES)) * sysconf(_SC_PAGESIZE);
  for (const auto resource : {RLIMIT_AS, RLIMIT_DATA, RLIMIT_RSS})
    if (rlimit limit{}; getrlimit(resource, &limit) == 0) bytes = std::min<std::uint64_t>(bytes, limit.rlim_cur);
  // Each line is NUMBER:CONTROLLERS:GROUP. In version 2 of control groups there is one, with no controllers.
  std::ifstream groups(root / "proc/self/cgroup");
  std::string number, controllers, group;
  while (std::getline(groups, number, ':') && std::getline(groups, controllers, ':') && std::getline(groups, group)) {
    if (controllers.empty()) bytes = lowest_limit(root / "sys/fs/cgroup", group, "memory.max", bytes);
    if (controllers == "memory")
      bytes = lowest_limit(root / "sys/fs/cgroup/memory", group, "memory.limit_in_bytes", bytes);
  }
  return bytes;
}

std::uint64_t memory_in_use() {
  if (__sanitizer_get_current_allocated_bytes) return __sanitizer_get_current_allocated_bytes();
  const std::size_t allocated = allocated_bytes();
  return allocated ? allocated : resident_bytes();
}

}  // namespace weir::os
