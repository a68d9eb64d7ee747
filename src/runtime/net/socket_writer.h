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
  struct PendingWrite {
    ConnectionId connection;
    int socket;        ///< It must stay open until the round has been collected, and so must `tls`.
    tls::Stream* tls;  ///< Null for plain TCP.
    Buffer bytes;      ///< Afterwards, what has not been sent,
    Buffer encrypted;  ///< which comes after this, if it has been encrypted but not sent.
    std::size_t sent = 0;
    bool is_full = false, is_broken = false;
  };

  ~SocketWriter();

  // These three only while the socket writer is not out.
  std::vector<PendingWrite>& batch() { return batch_; }
  os::ThreadMeter::Reading last_batch_times() const { return last_batch_times_; }
  /// From when it is given some until they have been collected.
  bool has_batch() const { return !batch_.empty(); }
  void start_batch();

  bool is_busy() const { return is_busy_; }

 private:
  void work();
  bool wait_for_batch();
  void write(PendingWrite& pending);

  std::vector<PendingWrite> batch_;
  Buffer encrypted_;
  os::ThreadMeter::Reading last_batch_times_;

  std::atomic<bool> is_busy_ = false;
  bool is_stopping_ = false;
  std::mutex mutex_;
  std::condition_variable wake_;  ///< Waiting on an atomic begins by yielding, which on a busy machine takes long.
  std::thread thread_;            ///< Started when first needed.
};

}  // namespace weir::net
