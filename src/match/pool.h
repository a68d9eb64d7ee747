#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

namespace weir::match {

/// Memory for one index, in whole cache lines. It needs blocks of a few sizes only. Freed blocks are reused, and never
/// given back.
class Pool {
 public:
  static constexpr std::size_t kLineBytes = 64, kMaxBlockBytes = 32 << 10;

  /// Half the size of a pointer. Never zero, below 2^31, and consecutive within a block.
  using Line = std::uint32_t;

  static constexpr std::size_t lines_for(std::size_t bytes) { return (bytes + kLineBytes - 1) / kLineBytes; }

  Pool() = default;
  Pool(const Pool&) = delete;
  Pool& operator=(const Pool&) = delete;
  ~Pool();

  Line allocate(std::size_t lines);
  void free(Line first, std::size_t lines);

  char* operator[](Line line) const { return chunks_[line / kChunkLines] + line % kChunkLines * kLineBytes; }

  std::size_t bytes_in_use() const { return in_use_ * kLineBytes; }
  std::size_t bytes_spare() const { return (reserved_ - in_use_) * kLineBytes; }

 private:
  static constexpr std::size_t kChunkLines = 1 << 14;

  void add_chunk(std::size_t at_least);

  std::vector<char*> chunks_{nullptr};
  std::vector<Line> free_lists_;  ///< By size. A free block starts with the number of the next.
  Line next_ = 0;
  std::size_t chunk_lines_ = 32, left_ = 0, in_use_ = 0, reserved_ = 0;
};

}  // namespace weir::match
