#include "runtime/os/memory.h"

#include <sys/resource.h>
#include <unistd.h>

#include <fstream>

#include "runtime/os/control_groups.h"
#include "runtime/os/process.h"

// Null except in a build with sanitizers, which bring their own allocator.
// NOLINTNEXTLINE(bugprone-reserved-identifier): the sanitizers chose the name.
extern "C" [[gnu::weak]] std::size_t __sanitizer_get_current_allocated_bytes();

namespace weir::os {

std::uint64_t available_memory(const std::filesystem::path& root) {
  std::uint64_t bytes = static_cast<std::uint64_t>(sysconf(_SC_PHYS_PAGES)) * sysconf(_SC_PAGESIZE);
  for (const auto resource : {RLIMIT_AS, RLIMIT_DATA, RLIMIT_RSS})
    if (rlimit limit{}; getrlimit(resource, &limit) == 0) bytes = std::min<std::uint64_t>(bytes, limit.rlim_cur);
  // A group without a limit has no such file, or has "max" in it.
  for (const auto& folder : control_group_folders(root, "memory"))
    for (const char* file : {"memory.max", "memory.high", "memory.limit_in_bytes"})
      if (std::uint64_t limit = 0; std::ifstream(folder / file) >> limit) bytes = std::min(bytes, limit);
  return bytes;
}

std::uint64_t memory_in_use() {
  if (__sanitizer_get_current_allocated_bytes) return __sanitizer_get_current_allocated_bytes();
  const std::size_t allocated = allocated_bytes();
  return allocated ? allocated : resident_bytes();
}

}  // namespace weir::os
