#pragma once

#include <deque>

#include "base/buffer.h"
#include "base/prefetch.h"

namespace weir::bench {

/// Load that has been written ahead of time: a queue of records, in chunks, so that it can grow to gigabytes and never
/// be copied.
class Script {
 public:
  bool empty() const { return bytes_ == 0; }
  std::size_t bytes() const { return bytes_; }

  /// Returns the copy of the body.
  std::span<char> append(Bytes head, Bytes body = {}) {
    const std::size_t bytes = head.size() + body.size();
    if (bytes == 0) return {};
    if (chunks_.empty() || written_to_last_ + bytes > kChunkBytes) {
      chunks_.emplace_back().room(std::max(bytes, kChunkBytes));
      written_to_last_ = 0;
    }
    chunks_.back().append(head);
    chunks_.back().append(body);
    written_to_last_ += bytes;
    bytes_ += bytes;
    return std::span(chunks_.back().data(), chunks_.back().size()).last(body.size());
  }

  /// Begins with the whole of the first record, if there is one.
  Bytes front() const { return empty() ? Bytes() : chunks_.front().view(); }
  void pop(std::size_t bytes) {
    constexpr std::size_t kBytesAhead = 512;
    if (bytes == 0) return;
    Buffer& first = chunks_.front();
    prefetch(first.data() + kBytesAhead, std::min(bytes, kBytesAhead));
    first.consume(bytes);
    bytes_ -= bytes;
    if (first.empty()) chunks_.pop_front();
  }

 private:
  static constexpr std::size_t kChunkBytes = 64 << 10;

  std::deque<Buffer> chunks_;  ///< None is empty.
  std::size_t bytes_ = 0, written_to_last_ = 0;
};

}  // namespace weir::bench
