#pragma once

#include <cstdint>
#include <string>

#include "weir/error.h"

namespace weir::os {

/// What the kernel records of a file or folder, and no program can copy. Times are in nanoseconds since 1970.
struct FileStatus {
  bool exists = false;
  std::uint64_t inode = 0;
  std::uint64_t born = 0;     ///< It is zero on a file system that keeps no times of birth.
  std::uint64_t changed = 0;  ///< When the contents, the name, the owner or the permissions last changed.

  /// Some file systems number their files anew when they are mounted, so the time of birth is better.
  std::uint64_t identity() const { return born != 0 ? born : inode; }
};

/// `name` is relative to the open folder.
Result<FileStatus> status_of(int folder, const std::string& name);

}  // namespace weir::os
