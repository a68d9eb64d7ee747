#pragma once

#include <deque>

#include "core/log/replica.h"

namespace weir {

/// Appends a role's entries to its log in order, and queues them while the log is being handed over. The role owns it.
/// The role must be able to end an entry at any time, because an entry travels in one frame, and one that outgrew a
/// frame could never be replicated.
class AppendQueue {
 public:
  explicit AppendQueue(Replica& replica) : replica_(replica) {}

  void append(Bytes body, std::function<void()> saved) {
    work();
    if (replica_.can_append()) return replica_.append(body, std::move(saved));
    waiting_.push_back({std::string(body), std::move(saved)});
    waiting_bytes_ += body.size();
  }

  void work() {
    for (; !waiting_.empty() && replica_.can_append(); waiting_.pop_front()) {
      waiting_bytes_ -= waiting_.front().body.size();
      replica_.append(waiting_.front().body, std::move(waiting_.front().saved));
    }
  }

  std::size_t waiting_bytes() const { return waiting_bytes_; }

 private:
  struct Entry {
    std::string body;
    std::function<void()> saved;
  };

  Replica& replica_;
  std::deque<Entry> waiting_;
  std::size_t waiting_bytes_ = 0;
};

}  // namespace weir
