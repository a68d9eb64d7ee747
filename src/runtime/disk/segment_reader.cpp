#include "runtime/disk/segment_reader.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "runtime/disk/segment_writer.h"
#include "runtime/os/try_thread.h"

namespace weir::disk {
namespace {

/// Pieces are small because a flush may have to wait for the device to read one.
constexpr std::uint64_t kPieceBytes = 512 << 10, kPiecesAhead = 8;
/// After this long the kernel may have dropped a piece again.
constexpr Duration kAssumeCachedFor = 30s;

os::Descriptor open_segment(int folder, std::uint64_t segment) {
  return os::Descriptor(openat(folder, segment_file_name(segment).c_str(), O_RDONLY | O_CLOEXEC));
}

/// Errors are ignored here, since the real read will report them.
void bring_into_cache(int folder, std::uint64_t segment, std::uint64_t byte_offset) {
  thread_local std::string ignored(kPieceBytes, '\0');
  const os::Descriptor file = open_segment(folder, segment);
  posix_fadvise(*file, 0, 0, POSIX_FADV_RANDOM);  // This turns off the kernel's own, larger, read-ahead.
  [[maybe_unused]] const ssize_t count = pread(*file, ignored.data(), kPieceBytes, byte_offset);
}

}  // namespace

std::optional<std::string> SegmentReader::read(std::uint64_t segment, std::uint64_t byte_offset, std::size_t length) {
  if (!file_ || segment_ != segment) {
    file_ = {};  // Close it first, in case the process is out of descriptors.
    segment_ = segment;
    file_bytes_ = 0;
    file_ = open_segment(folder_, segment);
    if (!file_) return fail();
  }
  if (byte_offset >= file_bytes_ || length > file_bytes_ - byte_offset) {
    struct stat status {};
    if (fstat(*file_, &status) != 0) return fail();
    file_bytes_ = status.st_size;
  }
  if (byte_offset >= file_bytes_) return std::string();
  std::string bytes(std::min<std::uint64_t>(length, file_bytes_ - byte_offset), '\0');
  // A read that meets an error part of the way returns what it has, and only the next one reports the error.
  for (std::size_t filled = 0; filled < bytes.size();) {
    errno = ENODATA;
    const ssize_t count = pread(*file_, bytes.data() + filled, bytes.size() - filled, byte_offset + filled);
    if (count <= 0 && errno != EINTR) return fail();
    filled += std::max<ssize_t>(count, 0);
  }
  return bytes;
}

std::nullopt_t SegmentReader::fail() {
  const Error error = os::last_error(segment_file_name(segment_));
  file_ = {};
  if (const Instant now = Instant::clock::now(); now >= next_complaint_) {
    next_complaint_ = now + 1s;
    os::log("disk_unreadable", error.message);
  }
  return std::nullopt;
}

bool SegmentReader::fetch(Piece piece, Instant now) {
  Request& request = requests_[piece];
  if (request.number == 0 || (request.number <= fetched_ && now - request.made > kAssumeCachedFor)) {
    // Without a thread, the caller has to wait for the disk itself.
    if (!worker_ && !os::try_to_start_thread([this] { worker_.emplace("weir-read"); })) return true;
    request = {++requested_, now};
    worker_->post([this, piece] {
      bring_into_cache(folder_, piece.first, piece.second * kPieceBytes);
      ++fetched_;
    });
  }
  return request.number <= fetched_;
}

bool SegmentReader::fetch(std::uint64_t segment, std::uint64_t byte_offset, std::size_t length) {
  const Instant now = Instant::clock::now();
  const Piece last{segment, (byte_offset + length) / kPieceBytes};
  bool is_cached = true;
  for (Piece piece{segment, byte_offset / kPieceBytes}; piece <= last; ++piece.second) is_cached &= fetch(piece, now);
  if (ahead_of_ != last) {
    ahead_of_ = last;
    for (std::uint64_t ahead = 1; ahead <= kPiecesAhead; ++ahead) fetch({segment, last.second + ahead}, now);
  }
  return is_cached;
}

void SegmentReader::forget(std::uint64_t segment) {
  if (segment == segment_) file_ = {};
  requests_.erase(requests_.lower_bound({segment, 0}), requests_.lower_bound({segment + 1, 0}));
}

}  // namespace weir::disk
