#include "runtime/os/file_status.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "runtime/os/process.h"

namespace weir::os {

static std::uint64_t nanoseconds_of(statx_timestamp time) {
  return static_cast<std::uint64_t>(time.tv_sec) * 1'000'000'000 + time.tv_nsec;
}

Result<FileStatus> status_of(int folder, const std::string& name) {
  struct statx status {};
  if (statx(folder, name.c_str(), 0, STATX_INO | STATX_BTIME | STATX_CTIME, &status) != 0) {
    if (errno == ENOENT) return FileStatus{};
    return last_error("cannot examine " + name);
  }
  const bool has_birth = (status.stx_mask & STATX_BTIME) && status.stx_btime.tv_sec != 0;
  return FileStatus{.exists = true,
                    .inode = status.stx_ino,
                    .born = has_birth ? nanoseconds_of(status.stx_btime) : 0,
                    .changed = nanoseconds_of(status.stx_ctime)};
}

}  // namespace weir::os
