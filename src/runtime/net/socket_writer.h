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

/// A thread that writes to a batch of sockets while the event loop continues. Writing to dozens of clients or children
/// is a quarter of a busy edge's or relay's work, and it shares no state with the rest.
///
/// TcpNetwork owns one for each Port. It fills batch(), calls start_batch(), and once is_busy() is false reads the
/// results from batch() and clears it.
class SocketWriter {
 public:
  struct PendingWrite {
    ConnectionId connection;
    int socket;        ///< This and `tls` must stay valid until the batch has been collected.
    tls::Stream* tls;  ///< Null for plain TCP.
    Buffer bytes;      ///< What to send. Afterwards it holds what was neither sent nor encrypted.
    Buffer encrypted;  ///< Afterwards, what was encrypted but not sent. It precedes `bytes`.
    std::size_t sent = 0;
    bool is_full = false, is_broken = false;
  };

  ~SocketWriter();

  // While is_busy() is true, only has_batch() and is_busy() may be called.
  std::vector<PendingWrite>& batch() { return batch_; }
  os::ThreadMeter::Reading last_batch_times() const { return last_batch_times_; }
  /// True from when writes are added until their results have been collected.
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
  /// An atomic's wait() is not used because it begins by yielding, which takes long on a busy machine.
  std::condition_variable wake_;
  std::thread thread_;  ///< Started when first needed. Until that succeeds, start_batch() does the writing.
};

}  // namespace weir::net
