#pragma once

#include <vector>

#include "base/buffer.h"

namespace weir::net {

/// Output buffers, lent for as long as a connection has something to send. An idle connection thus holds no memory,
/// and a busy one does not grow a buffer afresh every turn.
class BufferPool {
 public:
  Buffer take() {
    if (spares_.empty()) return {};
    Buffer taken = std::move(spares_.back());
    spares_.pop_back();
    bytes_ -= taken.capacity();
    return taken;
  }

  void give(Buffer buffer) {
    if (buffer.capacity() == 0 || buffer.capacity() > kLargest || bytes_ + buffer.capacity() > kMostBytes) return;
    buffer.clear();
    bytes_ += buffer.capacity();
    spares_.push_back(std::move(buffer));
  }

 private:
  static constexpr std::size_t kLargest = 1 << 20, kMostBytes = 16 << 20;

  std::vector<Buffer> spares_;
  std::size_t bytes_ = 0;
};

}  // namespace weir::net
