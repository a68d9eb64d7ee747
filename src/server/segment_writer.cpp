#include "server/segment_writer.h"

#include <dirent.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/statvfs.h>

#include <algorithm>

#include "os/process.h"

namespace weir::server {
namespace {

constexpr std::size_t kMostSpares = 6;
constexpr Duration kSpareLife = 1min;
constexpr std::uint64_t kLeastAllocation = 64 << 10, kMostAllocation = 4 << 20;
constexpr std::uint64_t kBallastBytes = 4 << 20;

std::string spare_file_name(std::uint64_t segment) { return fmt::format("{:016x}.spare", segment); }

bool disk_is_full() { return errno == ENOSPC || errno == EDQUOT; }

/// After a failed write or sync nobody knows what the file holds. The next process will read it and find out.
void must(bool succeeded, std::string_view doing) {
  if (succeeded) return;
  os::log("disk_failed", os::last_error(doing).message);
  _exit(1);
}

std::vector<std::string> names_in(int folder) {
  DIR* listing = fdopendir(openat(folder, ".", O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  must(listing, "cannot list the data folder");
  std::vector<std::string> names;
  while (const dirent* entry = readdir(listing)) names.push_back(entry->d_name);
  closedir(listing);
  return names;
}

}  // namespace

std::string segment_file_name(std::uint64_t segment) { return fmt::format("{:016x}.segment", segment); }

SegmentWriter::SegmentWriter(os::Descriptor folder) : folder_(std::move(folder)) {
  for (const std::string& name : names_in(*folder_)) {
    const std::uint64_t number = std::strtoull(name.c_str(), nullptr, 16);
    if (name == spare_file_name(number)) unlinkat(*folder_, name.c_str(), 0);
    if (name == segment_file_name(number)) found_.push_back(number);
  }
  std::ranges::sort(found_);
  // A process that was killed leaves bytes that can be read but would not survive a power cut.
  for (const std::uint64_t segment : found_) {
    const os::Descriptor file(openat(*folder_, segment_file_name(segment).c_str(), O_RDONLY | O_CLOEXEC));
    must(file && fdatasync(*file) == 0, "cannot flush " + segment_file_name(segment));
  }
  must(fsync(*folder_) == 0, "cannot flush the data folder");
  // The folder itself may have just been made.
  if (const os::Descriptor parent{openat(*folder_, "..", O_RDONLY | O_CLOEXEC)}) fsync(*parent);
}

bool SegmentWriter::open_segment(std::uint64_t segment) {
  if (file_dirty_) sync();
  file_ = {};
  const std::string name = segment_file_name(segment);
  // Old contents can be told from new only if they were written under another number.
  if (!spares_.empty() && spares_.back().segment < segment &&
      renameat(*folder_, spare_file_name(spares_.back().segment).c_str(), *folder_, name.c_str()) == 0) {
    spares_.pop_back();
  }
  file_ = os::Descriptor(openat(*folder_, name.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  if (!file_ && (disk_is_full() || errno == EMFILE || errno == ENFILE)) return false;
  must(bool(file_), "cannot create " + name);
  segment_ = segment;
  length_ = 0;
  allocated_ = lseek(*file_, 0, SEEK_END);
  // Before anything is overwritten, or a power cut could bring the file back, spoiled, under its old name.
  folder_dirty_ = true;
  sync();
  return true;
}

void SegmentWriter::allocate(std::uint64_t bytes) {
  if (bytes <= allocated_) return;
  const std::uint64_t wanted = bytes + std::clamp(bytes, kLeastAllocation, kMostAllocation);
  // Failure costs only speed, and the write that follows will meet the cause if it matters.
  fallocate(*file_, 0, allocated_, wanted - allocated_);
  allocated_ = wanted;
}

bool SegmentWriter::append(std::uint64_t segment, Bytes bytes) {
  if ((!file_ || segment != segment_) && !open_segment(segment)) return false;
  allocate(length_ + bytes.size());
  file_dirty_ = true;
  for (std::size_t done = 0; done < bytes.size();) {
    const ssize_t count = pwrite(*file_, bytes.data() + done, bytes.size() - done, length_ + done);
    if (count < 0 && disk_is_full()) return false;
    must(count > 0, "cannot write a segment");
    done += count;
  }
  length_ += bytes.size();
  return true;
}

void SegmentWriter::remove(std::uint64_t segment) {
  if (file_dirty_) sync();  // What was appended may be what replaces this segment.
  if (segment == segment_) file_ = {};
  folder_dirty_ = true;
  const std::string name = segment_file_name(segment);
  // Without ballast, space is short. A file from an earlier process may hold records under any number.
  const bool keep = ballast_ && spares_.size() < kMostSpares && !std::ranges::binary_search(found_, segment);
  if (keep && renameat(*folder_, name.c_str(), *folder_, spare_file_name(segment).c_str()) == 0) {
    spares_.push_back({segment, Instant::clock::now()});
  } else {
    must(unlinkat(*folder_, name.c_str(), 0) == 0 || errno == ENOENT, "cannot remove " + name);
  }
}

void SegmentWriter::sync() {
  if (std::exchange(file_dirty_, false)) must(fdatasync(*file_) == 0, "cannot flush a segment");
  if (std::exchange(folder_dirty_, false)) must(fsync(*folder_) == 0, "cannot flush the data folder");
}

void SegmentWriter::delete_oldest_spare() {
  unlinkat(*folder_, spare_file_name(spares_.front().segment).c_str(), 0);
  spares_.pop_front();
}

void SegmentWriter::shed() {
  ballast_ = {};
  while (!spares_.empty()) delete_oldest_spare();
}

std::uint64_t SegmentWriter::tend(Instant now) {
  while (!spares_.empty() && now - spares_.front().since > kSpareLife) delete_oldest_spare();
  struct statvfs space {};
  must(fstatvfs(*folder_, &space) == 0, "cannot measure the disk");
  const std::uint64_t free = std::uint64_t{space.f_bavail} * space.f_frsize;
  if (!ballast_ && free > 4 * kBallastBytes) {
    ballast_ = os::Descriptor(openat(*folder_, "ballast", O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
    unlinkat(*folder_, "ballast", 0);
    if (ballast_) fallocate(*ballast_, 0, 0, kBallastBytes);
  }
  return free;
}

}  // namespace weir::server
