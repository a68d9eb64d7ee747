#pragma once

#include <list>

#include "gateway/stomp/limits.h"

namespace weir::stomp {

/// What a ProtocolHandler has decoded behind a frame that waits, in its search for ACKs or a SEND, and has yet to
/// handle.
class ReadAhead {
 public:
  /// As Decoder::next() returns it: a frame, or the error after which nothing can be decoded.
  using Decoded = Result<std::optional<Frame>>;

  bool empty() const { return queue_.empty(); }
  std::size_t bytes() const { return bytes_; }
  bool has_room(std::size_t most_bytes) const { return bytes_ < most_bytes; }
  bool ends_with_disconnect() const { return !empty() && queue_.back() && (*queue_.back())->command == "DISCONNECT"; }
  bool has_a_send() const { return sends_ > 0; }

  void push(Decoded next) {
    bytes_ += bytes_of(next);
    sends_ += is_send(next);
    queue_.push_back(std::move(next));
  }
  Decoded pop() {
    bytes_ -= bytes_of(queue_.front());
    sends_ -= is_send(queue_.front());
    Decoded next = std::move(queue_.front());
    queue_.pop_front();
    return next;
  }

 private:
  static bool is_send(const Decoded& next) { return next && (*next)->command == "SEND"; }
  static std::size_t bytes_of(const Decoded& next) { return sizeof next + (next ? (*next)->bytes() : 0); }

  std::list<Decoded> queue_;
  std::size_t bytes_ = 0, sends_ = 0;
};

}  // namespace weir::stomp
