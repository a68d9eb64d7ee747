#include "runtime/disk/reserve_files.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "runtime/os/descriptor.h"

namespace weir::disk {
namespace {

/// Overwrites so much of `to` with what `from` has, and zeros after that.
bool overwrite(const os::Descriptor& to, std::uint64_t bytes, const os::Descriptor& from) {
  constexpr std::uint64_t kPieceBytes = 256 << 10;
  const off_t contents = from ? lseek(*from, 0, SEEK_END) : 0;
  if (contents < 0) return false;
  std::string piece;
  for (off_t at = 0; std::cmp_less(at, bytes); at += std::ssize(piece)) {
    piece.assign(std::min(kPieceBytes, bytes - at), '\0');
    const ssize_t wanted = std::min(contents - at, std::ssize(piece));
    if (wanted > 0 && pread(*from, piece.data(), wanted, at) != wanted) return false;
    if (pwrite(*to, piece.data(), piece.size(), at) != std::ssize(piece)) return false;
  }
  return fdatasync(*to) == 0;
}

}  // namespace

ReserveFiles::ReserveFiles(int folder, std::uint64_t file_bytes, std::size_t count)
    : folder_(folder), file_bytes_(file_bytes) {
  for (std::size_t number = 0; number < count; ++number)
    keep_if_allocated(files_.emplace_back(File{fmt::format("reserve-{}.spare", number)}));
}

/// A copy of the folder may be sparse, and some file systems only claim to allocate.
void ReserveFiles::keep_if_allocated(File& file) const {
  struct stat status {};
  file.is_free = fstatat(folder_, file.name.c_str(), &status, 0) == 0 && std::cmp_equal(status.st_size, file_bytes_) &&
                 std::cmp_greater_equal(status.st_blocks * S_BLKSIZE, file_bytes_);
  if (!file.is_free) unlinkat(folder_, file.name.c_str(), 0);
}

std::uint64_t ReserveFiles::free_bytes() const { return file_bytes_ * std::ranges::count_if(files_, &File::is_free); }

void ReserveFiles::top_up(std::uint64_t room) {
  for (File& file : files_) {
    if (file.is_free || !file.borrower.empty() || room < file_bytes_) continue;
    if (const os::Descriptor made{openat(folder_, file.name.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600)})
      fallocate(*made, 0, 0, file_bytes_);
    keep_if_allocated(file);
    if (!file.is_free) return;
    room -= file_bytes_;
  }
}

void ReserveFiles::give_back() {
  for (File& file : files_)
    if (std::exchange(file.is_free, false)) unlinkat(folder_, file.name.c_str(), 0);
}

bool ReserveFiles::lend_to(const std::string& segment_name, std::uint64_t bytes) {
  const auto file = std::ranges::find_if(files_, &File::is_free);
  if (file == files_.end()) return false;
  const os::Descriptor to(openat(folder_, file->name.c_str(), O_WRONLY | O_CLOEXEC));
  const os::Descriptor from(openat(folder_, segment_name.c_str(), O_RDONLY | O_CLOEXEC));
  if (bytes > file_bytes_ || !to || (!from && errno != ENOENT) || !overwrite(to, file_bytes_, from) ||
      renameat(folder_, file->name.c_str(), folder_, segment_name.c_str()) != 0) {
    give_back();  // The write may yet get their space.
    return false;
  }
  file->is_free = false;
  file->borrower = segment_name;
  return true;
}

bool ReserveFiles::take_back(const std::string& segment_name) {
  const auto file = std::ranges::find(files_, segment_name, &File::borrower);
  if (file == files_.end()) return false;
  file->borrower.clear();
  if (renameat(folder_, segment_name.c_str(), folder_, file->name.c_str()) != 0) return false;
  keep_if_allocated(*file);
  return true;
}

}  // namespace weir::disk
