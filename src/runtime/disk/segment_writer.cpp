#include "runtime/disk/segment_writer.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <algorithm>

#include "ports/disk.h"
#include "runtime/os/process.h"

namespace weir::disk {
namespace {

/// A snapshot frees dozens of segments at once. Deleting them all would keep the device busy with discards and stall
/// every writer, so their files are kept, erased and used again.
constexpr std::size_t kMostSpares = 64;
constexpr Duration kSpareLife = 1min;
constexpr std::uint64_t kLeastAllocation = 256 << 10, kMostAllocation = 1 << 20;
constexpr std::uint64_t kBallastBytes = 4 << 20;
/// With less room for events than this, nothing is allocated ahead.
constexpr std::uint64_t kSegmentsOfAmpleRoom = 4;
/// Space is held in whole steps, so that small changes cost no system call.
constexpr std::uint64_t kStepOfHeldSpace = 64 << 10;
/// A spare is named after the segment that it held, and a blank one has held none.
constexpr std::uint64_t kNoSegment = 0;

std::string spare_file_name(std::uint64_t segment) { return fmt::format("{:016x}.spare", segment); }

bool disk_is_full() { return errno == ENOSPC || errno == EDQUOT; }

/// After a failed write or fsync the file's contents are unknown, so the process exits and its successor reads them.
void exit_unless(bool succeeded, std::string_view doing) {
  if (succeeded) return;
  os::log_now("disk_failed", os::last_error(doing).message);
  _exit(1);
}

Seal seal_of(int folder) {
  Result<Seal> seal = Seal::read(folder);
  if (!seal) throw DiskError(seal.error().message);
  return std::move(*seal);
}

}  // namespace

SegmentWriter::SegmentWriter(os::Descriptor folder, std::uint64_t segment_bytes, std::uint64_t reserve_bytes,
                             bool predates_seals)
    : folder_(std::move(folder)),
      seal_(seal_of(*folder_)),
      segment_bytes_(segment_bytes),
      reserve_bytes_(reserve_bytes),
      blank_(*folder_, spare_file_name(kNoSegment), (segment_bytes / kBlockBytes + 1) * kBlockBytes) {
  const auto names = names_in(*folder_);
  if (!names) throw DiskError(names.error().message);
  for (const std::string& name : *names)
    if (name == spare_file_name(std::strtoull(name.c_str(), nullptr, 16))) unlinkat(*folder_, name.c_str(), 0);
  found_ = segments_among(*names);
  if (seal_.state() == Seal::State::intact) {
    copy_id_ = *seal_.copy_id();
  } else if (seal_.state() == Seal::State::broken || !(found_.empty() || predates_seals)) {
    copy_id_ = random_id();
  }
  // A process that was killed leaves bytes that can be read but would not survive a power cut.
  for (const std::uint64_t segment : found_) {
    const os::Descriptor file(openat(*folder_, segment_file_name(segment).c_str(), O_RDONLY | O_CLOEXEC));
    if (!file) throw DiskError(os::last_error("cannot open " + segment_file_name(segment)).message);
    exit_unless(fdatasync(*file) == 0, "cannot flush " + segment_file_name(segment));
  }
  exit_unless(fsync(*folder_) == 0, "cannot flush the data folder");
  // The folder itself may have just been made.
  if (const os::Descriptor parent{openat(*folder_, "..", O_RDONLY | O_CLOEXEC)}) fsync(*parent);
}

/// A segment begins blank, so that a sector which a power cut has left unwritten can be told from a damaged one.
void SegmentWriter::use_spare_as(const std::string& name) {
  if (spares_.empty()) return;
  const auto spare = std::ranges::find(spares_.begin(), spares_.end() - 1, kNoSegment, &Spare::segment);
  const std::string spare_name = spare_file_name(spare->segment);
  const bool is_blank = spare->segment == kNoSegment || erase_contents(spare_name);
  if (!is_blank || renameat(*folder_, spare_name.c_str(), *folder_, name.c_str()) != 0)
    unlinkat(*folder_, spare_name.c_str(), 0);
  spares_.erase(spare);
}

/// The file keeps its blocks, so the device is sent no discards.
bool SegmentWriter::erase_contents(const std::string& name) {
  sync_folder();  // Otherwise a power cut could bring the file back as a segment that has lost its records.
  const os::Descriptor file(openat(*folder_, name.c_str(), O_WRONLY | O_CLOEXEC));
  return file && fallocate(*file, FALLOC_FL_ZERO_RANGE, 0, lseek(*file, 0, SEEK_END)) == 0 && fdatasync(*file) == 0;
}

bool SegmentWriter::open_segment(std::uint64_t segment) {
  file_ = {};
  const std::string name = segment_file_name(segment);
  if (segment != claimed_) {
    // A file of that name was missed when the folder was listed, and the next start may find it.
    struct stat status {};
    errno = EEXIST;
    exit_unless(fstatat(*folder_, name.c_str(), &status, 0) != 0 && errno == ENOENT, "cannot create " + name);
    claimed_ = segment;
  }
  use_spare_as(name);
  file_ = os::Descriptor(openat(*folder_, name.c_str(), O_WRONLY | O_CREAT | O_DSYNC | O_CLOEXEC, 0600));
  if (!file_ && disk_is_full()) {
    held_.give_back(kStepOfHeldSpace);
    return false;
  }
  if (!file_ && (errno == EMFILE || errno == ENFILE)) return false;
  exit_unless(bool(file_), "cannot create " + name);
  segment_ = segment;
  posix_fadvise(*file_, 0, 0, POSIX_FADV_DONTNEED);  // Drop cached pages now, or each direct write would have to.
  is_direct_ = fcntl(*file_, F_SETFL, O_DIRECT) == 0;
  allocated_ = lseek(*file_, 0, SEEK_END);
  folder_dirty_ = true;
  renew_seal();
  sync_folder();
  return true;
}

/// A broker must write on a full disk too. If that leaves the seal broken, the worst is a needless break in its logs.
void SegmentWriter::renew_seal() {
  if (segment_ == 0) return;
  const std::optional<Error> error = seal_.renew(copy_id_, segment_);
  if (error && !is_seal_due_) os::log("folder_unsealed", error->message);
  is_seal_due_ = error.has_value();
  if (!error) folder_dirty_ = false;
}

void SegmentWriter::allocate(std::uint64_t bytes, bool is_busy) {
  if (bytes <= allocated_) return;
  // After more than two steps ext4 has no room for the file's extents in its inode, and each flush takes one more
  // write.
  const std::uint64_t step = std::min(std::clamp(bytes, kLeastAllocation, kMostAllocation), segment_bytes_);
  std::uint64_t wanted = is_busy && bytes < segment_bytes_ ? segment_bytes_ + kBlockBytes : bytes + step;
  // A segment ends when its next record does not fit, and the rest of its file is then wasted. The reserve and the room
  // for snapshots do not allow for that.
  if (room_for_events(free_bytes()) < kSegmentsOfAmpleRoom * segment_bytes_) wanted = bytes;
  use_held_space_for(wanted - allocated_);
  // Failure costs only speed, and the write that follows will meet the cause if it matters.
  fallocate(*file_, 0, allocated_, wanted - allocated_);
  allocated_ = wanted;
}

void SegmentWriter::hold_space(std::uint64_t bytes) {
  const auto in_whole_steps = [](std::uint64_t amount) { return amount - amount % kStepOfHeldSpace; };
  bytes_to_hold_ = bytes;
  const std::uint64_t wanted = in_whole_steps(bytes);
  if (wanted <= held_.bytes()) return held_.give_back(held_.bytes() - wanted);
  const std::uint64_t free = bytes_free_to_all();
  const std::uint64_t available = in_whole_steps(free - std::min(free, reserve_bytes_ / 2));
  if (available > 0) held_.take(*folder_, std::min(wanted - held_.bytes(), available));
}

/// Once the file system is down to half of the reserve, what we write comes out of the space that we hold. No more than
/// that is given back, so other processes gain nothing.
void SegmentWriter::use_held_space_for(std::uint64_t bytes) {
  if (held_.bytes() == 0) return;
  const std::uint64_t free = bytes_free_to_all();
  // Without the held space, the disk would have run out. Holding alone leaves half of the reserve, however small.
  if (free < std::min(kLeastAllocation, reserve_bytes_ / 4)) free_spare_space();
  if (free < bytes + reserve_bytes_ / 2) held_.give_back(bytes);
}

bool SegmentWriter::is_complete(const Write& write, std::int64_t outcome) {
  if (outcome >= 0) return static_cast<std::uint64_t>(outcome) == write.length;
  errno = -outcome;
  exit_unless(disk_is_full() || errno == EINVAL, "cannot write a segment");
  return false;
}

bool SegmentWriter::write(const Write& write, bool is_busy) {
  if ((!file_ || write.segment != segment_) && !open_segment(write.segment)) return false;
  allocate(write.end(), is_busy);
  while (!write_once(write)) {
    if (held_.bytes() == 0) return false;
    held_.give_back(write.length + kStepOfHeldSpace);  // Another process took what was meant for this write.
  }
  return true;
}

bool SegmentWriter::write_once(const Write& write) {
  ssize_t count = pwritev(*file_, write.parts.data(), write.parts.size(), write.byte_offset);
  if (count < 0 && errno == EINVAL && is_direct_) {  // The device has larger blocks than kBlockBytes.
    is_direct_ = false;
    exit_unless(fcntl(*file_, F_SETFL, 0) == 0, "cannot give up direct writes");
    count = pwritev(*file_, write.parts.data(), write.parts.size(), write.byte_offset);
  }
  exit_unless(count >= 0 || disk_is_full(), "cannot write a segment");
  return static_cast<std::uint64_t>(count) == write.length;
}

void SegmentWriter::remove(std::uint64_t segment, bool may_reuse) {
  if (segment == segment_) file_ = {};
  folder_dirty_ = true;
  const std::string name = segment_file_name(segment);
  // If the ballast is gone, space is short. A file from an earlier process is not reused, since it may hold records of
  // any segment number.
  bool keep = may_reuse && ballast_ && spares_.size() < kMostSpares && !std::ranges::binary_search(found_, segment);
  // Nor is one that a large record has stretched. It would keep its size, and so its room, through every reuse.
  struct stat status {};
  keep = keep && fstatat(*folder_, name.c_str(), &status, 0) == 0 &&
         static_cast<std::uint64_t>(status.st_size) <= 2 * (segment_bytes_ + kBlockBytes);
  if (keep && renameat(*folder_, name.c_str(), *folder_, spare_file_name(segment).c_str()) == 0) {
    spares_.push_back({segment, Instant::clock::now()});
  } else {
    exit_unless(unlinkat(*folder_, name.c_str(), 0) == 0 || errno == ENOENT, "cannot remove " + name);
  }
}

void SegmentWriter::prepare_spare() {
  if (std::ranges::count(spares_, kNoSegment, &Spare::segment) > 0 || !has_room_for_blank(free_bytes())) return;
  if (!blank_.has_begun() && !spares_.empty()) {
    sync_folder();  // As in erase_contents().
    if (renameat(*folder_, spare_file_name(spares_.back().segment).c_str(), *folder_,
                 spare_file_name(kNoSegment).c_str()) == 0)
      spares_.pop_back();
  }
  if (blank_.write_piece()) spares_.push_back({kNoSegment, Instant::clock::now()});
}

/// Many brokers may share the disk.
bool SegmentWriter::has_room_for_blank(std::uint64_t free) const {
  return room_for_events(free) / segment_bytes_ >= 4 * kMostSpares;
}

void SegmentWriter::sync_folder() {
  if (!folder_dirty_) return;
  folder_dirty_ = false;
  exit_unless(fsync(*folder_) == 0, "cannot flush the data folder");
}

void SegmentWriter::delete_oldest_spare() {
  unlinkat(*folder_, spare_file_name(spares_.front().segment).c_str(), 0);
  spares_.pop_front();
}

void SegmentWriter::free_spare_space() {
  ballast_ = {};
  blank_.discard();
  while (!spares_.empty()) delete_oldest_spare();
}

std::uint64_t SegmentWriter::bytes_free_to_all() const {
  struct statvfs space {};
  exit_unless(fstatvfs(*folder_, &space) == 0, "cannot measure the disk");
  return std::uint64_t{space.f_bavail} * space.f_frsize;
}

std::uint64_t SegmentWriter::do_housekeeping(Instant now) {
  if (!spares_.empty() && now - spares_.front().since > kSpareLife) delete_oldest_spare();
  // Spares must never be the reason that space is short, so they take only a part of the room for events.
  std::uint64_t free = free_bytes();
  if (!has_room_for_blank(free)) blank_.discard();
  for (; spares_.size() * segment_bytes_ > room_for_events(free) / 4; free = free_bytes()) delete_oldest_spare();
  if (is_seal_due_) renew_seal();
  sync_folder();
  if (!ballast_ && free - held_.bytes() > 4 * kBallastBytes) {
    ballast_ = os::Descriptor(openat(*folder_, "ballast", O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
    unlinkat(*folder_, "ballast", 0);
    if (ballast_) fallocate(*ballast_, 0, 0, kBallastBytes);
  }
  return free;
}

}  // namespace weir::disk
