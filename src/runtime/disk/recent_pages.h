#pragma once

#include <sys/uio.h>

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "base/buffer.h"

namespace weir::disk {

/// Direct I/O wants addresses, offsets and lengths in multiples of this.
inline constexpr std::size_t kBlockBytes = 4096;

/// Whole blocks of one segment, to be written at once.
struct Write {
  std::uint64_t segment = 0, byte_offset = 0, length = 0;
  std::vector<iovec> parts;

  std::uint64_t end() const { return byte_offset + length; }
};

/// The newest bytes of the newest segments. The device takes them straight from here, and since that bypasses the
/// kernel's cache, so do readers.
class RecentPages {
 public:
  static constexpr std::size_t kPageBytes = 256 << 10;

  explicit RecentPages(std::size_t keep_bytes) : keep_pages_(keep_bytes / kPageBytes + 1) {}

  /// Not while the last writes taken are still being made.
  void append(std::uint64_t segment, Bytes bytes);
  /// All that has been appended since the last call. A partly filled block ends in zeros, and comes again next time.
  /// What it held is then written over with the same bytes, so a torn write leaves them whole (docs/disk.md).
  std::vector<Write> take_writes();

  bool holds(std::uint64_t segment, std::uint64_t byte_offset) const {
    return find(segment, byte_offset) != pages_.end();
  }
  /// Up to `length` bytes, from a place that it holds.
  std::string read(std::uint64_t segment, std::uint64_t byte_offset, std::size_t length) const;
  /// Readers no longer find this segment.
  void forget(std::uint64_t segment);

 private:
  struct alignas(kBlockBytes) Memory {
    char bytes[kPageBytes];
  };
  struct Page {
    std::uint64_t segment, byte_offset;
    std::unique_ptr<Memory> memory;
    std::size_t filled = 0, taken = 0;
    bool forgotten = false;
  };

  void add_page(std::uint64_t segment, std::uint64_t byte_offset);
  std::deque<Page>::const_iterator find(std::uint64_t segment, std::uint64_t byte_offset) const;

  const std::size_t keep_pages_;
  std::deque<Page> pages_;
};

}  // namespace weir::disk
