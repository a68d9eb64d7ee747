#pragma once

#include <vector>

#include "base/buffer.h"

namespace weir::net {

/// A pool of output buffers, which TcpNetwork owns. A connection holds one only while it has something to send, so an
/// idle connection uses no memory and a busy one does not grow a new buffer every turn. The pool frees a buffer that is
/// very large or that would take it over its limit.
class BufferPool {
 public:
  Buffer take() {
    if (spares_.empty()) return {};
    Buffer taken = std::move(spares_.back());
    spares_.pop_back();
    bytes_ -= taken.capacity();
    return taken;
  }

  void put_back(Buffer buffer) {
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
