#include "runtime/disk/blank_file.h"

#include <fcntl.h>
#include <unistd.h>

#include "runtime/disk/recent_pages.h"

namespace weir::disk {

bool BlankFile::write_piece() {
  alignas(kBlockBytes) static char zeros[kPieceBytes];
  if (!file_) {
    file_ = os::Descriptor(openat(folder_, name_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
    if (!file_) return false;
    written_ = 0;
    fcntl(*file_, F_SETFL, O_DIRECT);
    fallocate(*file_, 0, 0, bytes_);  // So that it has few extents.
  }
  const auto length = static_cast<ssize_t>(std::min<std::uint64_t>(kPieceBytes, bytes_ - written_));
  const bool is_last = written_ + length == bytes_;
  if (pwrite(*file_, zeros, length, written_) != length ||
      (is_last && (ftruncate(*file_, bytes_) != 0 || fdatasync(*file_) != 0))) {
    discard();
    return false;
  }
  written_ += length;
  if (is_last) file_ = {};
  return is_last;
}

void BlankFile::discard() {
  if (file_) unlinkat(folder_, name_.c_str(), 0);
  file_ = {};
}

}  // namespace weir::disk
