#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

namespace weir::match {

/// Memory for one index, in whole cache lines. It needs blocks of a few sizes only. Freed blocks are reused. A chunk
/// is given back with its last block, unless there is little else to spare.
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

  /// For what may outlast the blocks around it, and would keep their chunks from being given back. Of any size.
  void* allocate_apart(std::size_t lines);
  void free_apart(void* memory, std::size_t lines);

  char* operator[](Line line) const { return chunks_[line / kChunkLines] + line % kChunkLines * kLineBytes; }

  std::size_t bytes_in_use() const { return (in_use_ + apart_) * kLineBytes; }
  std::size_t bytes_spare() const { return (reserved_ - in_use_) * kLineBytes; }

 private:
  static constexpr std::size_t kChunkLines = 1 << 14;

  /// How a free block starts. In the first of a list, `previous` means nothing.
  struct FreeBlock {
    Line next, previous;
    std::uint32_t lines;
  };
  struct Occupancy {
    std::uint32_t size, issued, in_use;  ///< In lines.
  };

  FreeBlock& free_block(Line line) const { return *reinterpret_cast<FreeBlock*>((*this)[line]); }
  void link(Line block, std::size_t lines);
  /// Returns the block's size.
  std::size_t unlink(Line block);
  void add_chunk(std::size_t at_least);
  void give_back(std::size_t chunk);

  std::vector<char*> chunks_{nullptr};
  std::vector<Occupancy> occupancy_{Occupancy{}};  ///< By chunk.
  std::vector<std::uint32_t> given_back_;          ///< The numbers of chunks, to be used again.
  std::vector<Line> free_lists_;                   ///< By size.
  Line next_ = 0;
  std::size_t newest_chunk_ = 0, apart_ = 0;
  std::size_t chunk_lines_ = 32, left_ = 0, in_use_ = 0, reserved_ = 0;
};

}  // namespace weir::match
