#pragma once

#include <atomic>
#include <condition_variable>
#include <thread>
#include <vector>

#include "base/buffer.h"
#include "base/ids.h"
#include "runtime/os/thread_meter.h"
#include "runtime/tls/stream.h"

namespace weir::net {

/// A thread that makes one round of socket writes at a time, while the event loop goes on. Writing to dozens of clients
/// or children is a quarter of a busy edge's or relay's work, and the only part that shares nothing with the rest.
class SocketWriter {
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

  ~SocketWriter();

  // These three only while the socket writer is not out.
  std::vector<Parcel>& parcels() { return parcels_; }
  os::ThreadMeter::Reading last_round() const { return last_round_; }
  /// From when it is given some until they have been collected.
  bool has_parcels() const { return !parcels_.empty(); }
  void set_out();

  bool is_out() const { return is_out_; }

 private:
  void work();
  bool wait_for_a_round();
  void deliver(Parcel& parcel);

  std::vector<Parcel> parcels_;
  Buffer sealed_;
  os::ThreadMeter::Reading last_round_;

  std::atomic<bool> is_out_ = false;
  bool is_dismissed_ = false;
  std::mutex mutex_;
  std::condition_variable wake_;  ///< Waiting on an atomic begins by yielding, which on a busy machine takes long.
  std::thread thread_;            ///< Started when first needed.
};

}  // namespace weir::net
