#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <vector>

#include "base/time.h"
#include "runtime/accept/by_source.h"
#include "runtime/os/descriptor.h"
#include "runtime/tls/stream.h"

namespace weir::accept {

/// A connection that has finished its TLS handshake and sent its opening message. Whoever takes it moves the socket and
/// the stream out and lets go of the rest, which tells the acceptor that it has been taken.
struct Arrival {
  os::Descriptor socket;
  std::unique_ptr<tls::Stream> tls;  ///< Null for plain TCP. It has nothing waiting to be sent.
  std::string bytes;                 ///< All that the caller has said so far, decrypted.
  Source source;
};

/// What a caller's first bytes amount to.
enum class Opening : std::uint8_t { incomplete, complete, garbage };

/// One port. Its functions are called on the acceptor's thread.
struct Listener {
  os::Descriptor socket;
  tls::Context tls;
  std::string caller;           ///< Who calls this port, for the log: "a client", for one.
  std::string answer_to_plain;  ///< Sent to a caller who does not speak TLS, if the port needs it.
  std::function<Opening(Bytes)> judge;
  std::function<void(std::shared_ptr<Arrival>)> on_arrival;
};

/// Written by the acceptor's thread, and read by any.
struct Metrics {
  std::atomic<std::uint64_t> waiting, evicted, accept_failures, tls_failures, dropped_for_garbage, dropped_for_silence;
};

/// Accepts the connections to all of a broker's ports, and keeps each until it has finished its handshake and sent its
/// opening message. It has a thread of its own, so however many strangers call, they take at most one processor, and
/// none of the time of the threads that serve established connections.
///
/// Both its time and its room are shared fairly between sources (by_source.h). A caller is dropped when its time is up,
/// or when room is short and its source has the most.
class Acceptor {
 public:
  struct Options {
    /// How many connections may wait here, which is whatever descriptors the rest of the process can spare.
    std::function<std::size_t()> capacity;
    /// To say something, and then as long again to finish. It is enough for a handshake over a slow and lossy path.
    Duration patience = 10s;
    /// Of those that wait, how many may have begun a handshake, which takes tens of KiB.
    std::size_t most_handshakes = 4096;
    /// A handshake younger than this gives way only to a source that has fewer. Otherwise a crowd of honest callers
    /// could each evict an earlier one, and none would finish.
    Duration grace = 3s;
  };

  Acceptor(std::vector<Listener> listeners, Options options, Metrics& metrics);
  ~Acceptor();

 private:
  class Loop;
  std::unique_ptr<Loop> loop_;
};

}  // namespace weir::accept
