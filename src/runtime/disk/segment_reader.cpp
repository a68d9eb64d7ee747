#include "runtime/disk/segment_reader.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "runtime/disk/segment_writer.h"

namespace weir::disk {
namespace {

/// A flush may have to wait behind one piece.
constexpr std::uint64_t kPieceBytes = 512 << 10, kPiecesAhead = 8;
/// After this long the kernel may have dropped a piece again.
constexpr Duration kTrustedFor = 30s;

os::Descriptor open_segment(int folder, std::uint64_t segment) {
  return os::Descriptor(openat(folder, segment_file_name(segment).c_str(), O_RDONLY | O_CLOEXEC));
}

std::uint64_t size_of(const os::Descriptor& file) {
  struct stat status {};
  return fstat(*file, &status) == 0 ? status.st_size : 0;
}

/// Errors are left for the read that follows to meet.
void bring_into_cache(int folder, std::uint64_t segment, std::uint64_t byte_offset) {
  thread_local std::string ignored(kPieceBytes, '\0');
  const os::Descriptor file = open_segment(folder, segment);
  posix_fadvise(*file, 0, 0, POSIX_FADV_RANDOM);  // Or the kernel would read further, in larger steps.
  [[maybe_unused]] const ssize_t count = pread(*file, ignored.data(), kPieceBytes, byte_offset);
}

}  // namespace

std::string SegmentReader::read(std::uint64_t segment, std::uint64_t byte_offset, std::size_t length) {
  if (!file_ || segment_ != segment) {
    file_ = {};  // First, so that there is a descriptor to be had.
    file_ = open_segment(folder_, segment);
    segment_ = segment;
    file_bytes_ = 0;
  }
  if (byte_offset >= file_bytes_ || length > file_bytes_ - byte_offset) file_bytes_ = size_of(file_);
  if (byte_offset >= file_bytes_) return {};
  std::string bytes(std::min<std::uint64_t>(length, file_bytes_ - byte_offset), '\0');
  const ssize_t count = pread(*file_, bytes.data(), bytes.size(), byte_offset);
  if (count < 0) os::log("disk_unreadable", os::last_error(segment_file_name(segment)).message);
  bytes.resize(std::max<ssize_t>(count, 0));
  return bytes;
}

bool SegmentReader::fetch(Piece piece, Instant now) {
  Request& request = requests_[piece];
  if (request.number == 0 || (request.number <= fetched_ && now - request.made > kTrustedFor)) {
    request = {++requested_, now};
    if (!worker_) worker_.emplace("weir-read");
    worker_->give([this, piece] {
      bring_into_cache(folder_, piece.first, piece.second * kPieceBytes);
      ++fetched_;
    });
  }
  return request.number <= fetched_;
}

bool SegmentReader::fetch(std::uint64_t segment, std::uint64_t byte_offset, std::size_t length) {
  const Instant now = Instant::clock::now();
  const Piece last{segment, (byte_offset + length) / kPieceBytes};
  bool at_hand = true;
  for (Piece piece{segment, byte_offset / kPieceBytes}; piece <= last; ++piece.second) at_hand &= fetch(piece, now);
  if (std::exchange(ahead_of_, last) != last)
    for (std::uint64_t ahead = 1; ahead <= kPiecesAhead; ++ahead) fetch({segment, last.second + ahead}, now);
  return at_hand;
}

void SegmentReader::forget(std::uint64_t segment) {
  if (segment == segment_) file_ = {};
  requests_.erase(requests_.lower_bound({segment, 0}), requests_.lower_bound({segment + 1, 0}));
}

}  // namespace weir::disk
