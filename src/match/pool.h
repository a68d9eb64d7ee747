#pragma once

#include <cstddef>
#include <vector>

namespace weir::match {

/// Memory for one index, which needs blocks of a few sizes only. Freed blocks are reused, and never given back.
class Pool {
 public:
  static constexpr std::size_t kAlignment = 32, kMaxBlockBytes = 32 << 10;

  Pool() = default;
  Pool(const Pool&) = delete;
  Pool& operator=(const Pool&) = delete;
  ~Pool();

  /// `bytes` is a multiple of kAlignment.
  void* allocate(std::size_t bytes);
  void free(void* block, std::size_t bytes);

  std::size_t bytes_in_use() const { return in_use_; }

 private:
  struct Chunk {
    char* memory;
    std::size_t bytes;
  };
  void add_chunk(std::size_t at_least);

  std::vector<void*> free_lists_;  ///< By size. A free block starts with the address of the next.
  std::vector<Chunk> chunks_;
  char* next_ = nullptr;
  std::size_t left_ = 0, in_use_ = 0;
};

}  // namespace weir::match
