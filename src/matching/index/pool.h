#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

namespace weir::match {

/// Allocates the memory of one Index, in whole cache lines. An index needs blocks of only a few sizes, so each size has
/// a free list. A chunk is returned to the heap when its last block is freed, unless little other memory is spare.
class Pool {
 public:
  static constexpr std::size_t kLineBytes = 64, kMaxBlockBytes = 32 << 10;

  /// The address of a cache line, in half the size of a pointer. It is never zero, is below 2^29, and is consecutive
  /// within a block.
  using Line = std::uint32_t;

  static constexpr std::size_t lines_for(std::size_t bytes) { return (bytes + kLineBytes - 1) / kLineBytes; }

  Pool() = default;
  Pool(const Pool&) = delete;
  Pool& operator=(const Pool&) = delete;
  ~Pool();

  Line allocate(std::size_t lines);
  void free(Line first, std::size_t lines);

  /// Allocates any size from the heap, and counts it. This is for long-lived blocks, which would keep a chunk from
  /// being freed.
  void* allocate_unpooled(std::size_t lines);
  void free_unpooled(void* memory, std::size_t lines);

  char* operator[](Line line) const { return chunks_[line / kChunkLines] + line % kChunkLines * kLineBytes; }

  std::size_t bytes_in_use() const { return (in_use_ + unpooled_) * kLineBytes; }
  std::size_t bytes_spare() const { return (reserved_ - in_use_) * kLineBytes; }

 private:
  static constexpr std::size_t kChunkLines = 1 << 14;

  /// The header of a free block. In the first block of a list, `previous` is not maintained.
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
  void free_chunk(std::size_t chunk);

  std::vector<char*> chunks_{nullptr};
  std::vector<Occupancy> occupancy_{Occupancy{}};  ///< By chunk.
  std::vector<std::uint32_t> free_chunk_ids_;      ///< The numbers of chunks, to be used again.
  std::vector<Line> free_lists_;                   ///< By size.
  Line next_ = 0;
  std::size_t newest_chunk_ = 0, unpooled_ = 0;
  std::size_t chunk_lines_ = 32, left_ = 0, in_use_ = 0, reserved_ = 0;
};

}  // namespace weir::match
