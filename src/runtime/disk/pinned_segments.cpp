#include "runtime/disk/pinned_segments.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <algorithm>

#include "runtime/disk/folder.h"
#include "runtime/disk/inspector.h"
#include "runtime/os/process.h"

namespace weir::disk {

os::Descriptor PinnedSegments::open(std::uint64_t segment) const {
  return os::Descriptor(openat(folder_, segment_file_name(segment).c_str(), O_RDONLY | O_CLOEXEC));
}

/// A number may be used again by an empty folder, and a rollback of the device gives a file its earlier contents. Both
/// show in the time of change.
Result<std::vector<PinnedSegments::Segment>> PinnedSegments::pin_all(End end) {
  const auto names = names_in(folder_);
  if (!names) return names.error();
  std::vector<Segment> segments;
  std::map<std::uint64_t, Pin> pins;
  for (const std::uint64_t number : segments_among(*names)) {
    struct stat status {};
    if (fstatat(folder_, segment_file_name(number).c_str(), &status, 0) != 0)
      return os::last_error("cannot examine " + segment_file_name(number));
    const std::string version = fmt::format("{}-{}.{}", status.st_ino, status.st_ctim.tv_sec, status.st_ctim.tv_nsec);
    segments.push_back(number == end.segment ? Segment{number, end.bytes}
                                             : Segment{number, static_cast<std::uint64_t>(status.st_size), version});
    pins[number].bytes = segments.back().bytes;
  }
  const std::lock_guard lock(mutex_);
  pins_.swap(pins);
  used_at_ = Instant::clock::now();
  return segments;
}

Result<std::string> PinnedSegments::read(std::uint64_t segment, std::uint64_t byte_offset, std::size_t length) {
  std::unique_lock lock(mutex_);
  used_at_ = Instant::clock::now();
  const auto found = pins_.find(segment);
  if (found == pins_.end()) return Error{Code::conflict, "the backup was idle for too long, and has been given up"};
  const Pin& pin = found->second;
  if (pin.is_removed && !pin.file)
    return Error{Code::disk_full, "it has no room to keep what it trims until that is copied; copy faster"};
  const os::Descriptor file = pin.is_removed ? os::Descriptor(fcntl(*pin.file, F_DUPFD_CLOEXEC, 0)) : open(segment);
  if (!file) return os::last_error("cannot open " + segment_file_name(segment));
  length = std::min<std::uint64_t>(length, pin.bytes - std::min(pin.bytes, byte_offset));
  lock.unlock();
  Disk::Inspection read = read_from_device(file, byte_offset, length);
  if (read.has_failed || read.bytes.size() != length)
    return Error{Code::io_error, "cannot read " + segment_file_name(segment)};
  lock.lock();
  if (!pins_.contains(segment)) return Error{Code::conflict, "the segment may have been reused while it was read"};
  return std::move(read.bytes);
}

void PinnedSegments::unpin_below(std::uint64_t segment) {
  std::map<std::uint64_t, Pin> done;  // Closing a large file takes long, so that is done without the lock.
  const std::lock_guard lock(mutex_);
  while (!pins_.empty() && pins_.begin()->first < segment) done.insert(pins_.extract(pins_.begin()));
}

bool PinnedSegments::keep_if_pinned(std::uint64_t segment) {
  constexpr std::ptrdiff_t kMostOpenFiles = 256;
  const std::lock_guard lock(mutex_);
  const auto found = pins_.find(segment);
  if (found == pins_.end()) return false;
  const auto is_open = [](const auto& pin) { return bool(pin.second.file); };
  if (!std::exchange(found->second.is_removed, true) && std::ranges::count_if(pins_, is_open) < kMostOpenFiles)
    found->second.file = open(segment);
  return true;
}

void PinnedSegments::do_housekeeping(Instant now, bool is_room_short) {
  const std::lock_guard lock(mutex_);
  if (now > used_at_ + kIdleLimit) pins_.clear();
  if (!is_room_short) return;
  for (auto& [segment, pin] : pins_) pin.file = {};
}

}  // namespace weir::disk
