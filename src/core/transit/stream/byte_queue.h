#pragma once

#include <deque>
#include <memory>

#include "base/buffer.h"

namespace weir {

/// Keeps copies of short strings, which are dropped in the order in which they came. They lie side by side in chunks,
/// and never move. So neither adding nor dropping one waits for memory that is out of the cache.
class ByteQueue {
 public:
  static constexpr std::size_t kLongest = 1 << 10;

  Bytes push(Bytes bytes) {
    if (bytes.empty()) return {};
    if (chunks_.empty() || chunks_.back().used + bytes.size() > kChunkBytes) chunks_.emplace_back();
    Chunk& chunk = chunks_.back();
    char* const copy = chunk.bytes.get() + chunk.used;
    store_bytes(copy, bytes);
    chunk.used += bytes.size();
    return {copy, bytes.size()};
  }

  /// Drops the oldest, which has that size.
  void pop(std::size_t size) {
    if (size == 0 || (dropped_ += size) < chunks_.front().used) return;
    chunks_.pop_front();
    dropped_ = 0;
  }

 private:
  static constexpr std::size_t kChunkBytes = 16 * kLongest;

  struct Chunk {
    std::unique_ptr<char[]> bytes = std::make_unique_for_overwrite<char[]>(kChunkBytes);
    std::size_t used = 0;
  };

  std::deque<Chunk> chunks_;
  std::size_t dropped_ = 0;  ///< Of the first chunk.
};

}  // namespace weir
