#pragma once

#include <functional>
#include <vector>

#include "core/cluster/peers.h"

namespace weir {

/// What transit has received for the shard, in the order of its arrival. Transit may not call the edge or a session
/// group's replica, since the shard may be in the middle of its turn. Roles owns it, and the StateLock guards it.
class Mailbox {
 public:
  using Handler = std::function<void()>;

  bool empty() const { return letters_.empty(); }
  /// Transit reads nothing more until the shard has taken these.
  bool is_full() const { return bytes_ >= kMostBytes; }

  /// The handler owns `bytes` that came on that link.
  void post(Link from, std::size_t bytes, Handler handler) {
    letters_.push_back({from, std::move(handler)});
    bytes_ += sizeof(Letter) + bytes;
  }

  /// Calls the handlers. What came on a link that has since died is dropped, as if it had been lost on the way.
  void deliver(const Peers& peers) {
    bytes_ = 0;
    delivering_.swap(letters_);
    for (const Letter& letter : delivering_)
      if (peers.is_alive(letter.from)) letter.handler();
    delivering_.clear();
  }

 private:
  static constexpr std::size_t kMostBytes = 32 << 20;

  struct Letter {
    Link from;
    Handler handler;
  };

  std::vector<Letter> letters_, delivering_;
  std::size_t bytes_ = 0;
};

}  // namespace weir
