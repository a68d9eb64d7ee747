#pragma once

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>

#include "runtime/os/descriptor.h"

namespace weir::disk {

/// Space on a file system that no other process can take. It is an unlinked file, so it is given back when this process
/// ends. The SegmentWriter owns it. On a file system that cannot allocate ahead, it stays empty.
class HeldSpace {
 public:
  std::uint64_t bytes() const { return bytes_; }

  /// Takes so much more from the file system of `folder`, or nothing if that fails.
  void take(int folder, std::uint64_t bytes) {
    if (!file_) {
      file_ = os::Descriptor(openat(folder, kName, O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
      unlinkat(folder, kName, 0);
      if (!file_) return;
    }
    if (fallocate(*file_, 0, bytes_, bytes) == 0 && takes_up(bytes_ + bytes))
      bytes_ += bytes;
    else
      cut_to(bytes_);  // A part may have been allocated.
  }

  /// Gives so much back, or all that there is.
  void give_back(std::uint64_t bytes) {
    if (bytes > 0 && bytes_ > 0) cut_to(bytes_ - std::min(bytes_, bytes));
  }

 private:
  static constexpr const char* kName = "held";

  /// ZFS says that it has allocated the space, but only makes the file longer.
  bool takes_up(std::uint64_t bytes) const {
    struct stat status {};
    return fstat(*file_, &status) == 0 && static_cast<std::uint64_t>(status.st_blocks) * S_BLKSIZE >= bytes;
  }

  void cut_to(std::uint64_t bytes) {
    bytes_ = ftruncate(*file_, bytes) == 0 ? bytes : 0;
    if (bytes_ == 0) file_ = {};
  }

  os::Descriptor file_;
  std::uint64_t bytes_ = 0;
};

}  // namespace weir::disk
