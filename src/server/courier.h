#pragma once

#include <atomic>
#include <thread>
#include <vector>

#include "base/buffer.h"
#include "base/ids.h"
#include "tls/stream.h"

namespace weir::server {

/// A thread that makes one round of socket writes at a time, while the event loop goes on. Writing to dozens of clients
/// is a quarter of a busy edge's work, and the only part that shares nothing with the rest.
class Courier {
 public:
  struct Parcel {
    ConnectionId connection;
    int socket;        ///< It must stay open until the round has been collected, and so must `tls`.
    tls::Stream* tls;  ///< Null for plain TCP.
    Buffer bytes;      ///< Afterwards, what has not been sent,
    Buffer sealed;     ///< which comes after this, if it has been encrypted but not sent.
    std::size_t sent = 0;
    bool is_full = false, is_broken = false;
  };

  ~Courier();

  /// Only while the courier is not out.
  std::vector<Parcel>& parcels() { return parcels_; }
  void set_out();
  bool is_out() const { return state_ == State::out; }

 private:
  enum class State : int { in, out, dismissed };

  void work();
  void deliver(Parcel& parcel);

  std::vector<Parcel> parcels_;
  Buffer sealed_;
  std::atomic<State> state_ = State::in;
  std::thread thread_;  ///< Started when first needed.
};

}  // namespace weir::server
