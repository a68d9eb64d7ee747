#pragma once

#include <sys/uio.h>

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "base/buffer.h"

namespace weir::disk {

/// Direct I/O needs addresses, byte offsets and lengths to be multiples of this.
inline constexpr std::size_t kBlockBytes = 4096;

/// Whole blocks of one segment, to be written at once.
struct Write {
  std::uint64_t segment = 0, byte_offset = 0, length = 0;
  std::vector<iovec> parts;

  std::uint64_t end() const { return byte_offset + length; }
};

/// Aligned buffers that hold the most recently appended bytes. FileDisk owns it. Direct writes are made from these
/// buffers and bypass the kernel's page cache, so they also serve as the cache for readers. A page is reused only after
/// all of it has been taken for writing.
class RecentPages {
 public:
  static constexpr std::size_t kPageBytes = 256 << 10;

  explicit RecentPages(std::size_t keep_bytes) : keep_pages_(keep_bytes / kPageBytes + 1) {}

  /// This must not be called while the writes from the last take_writes() are in progress.
  void append(std::uint64_t segment, Bytes bytes);
  /// Returns writes for everything appended since the last call. A partly filled block is padded with zeros and is
  /// written again next time. Its earlier contents are then overwritten with the same bytes, so a torn write cannot
  /// damage them (journal/disk.md).
  std::vector<Write> take_writes();

  bool holds(std::uint64_t segment, std::uint64_t byte_offset) const {
    return find(segment, byte_offset) != pages_.end();
  }
  /// Returns up to `length` bytes. holds() must be true of the first.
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
