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

/// A connection that has finished its TLS handshake and sent its first message. The receiver moves the socket and the
/// stream out, and then drops its reference, which tells the acceptor that the connection has been taken.
struct AcceptedConnection {
  os::Descriptor socket;
  std::unique_ptr<tls::Stream> tls;  ///< Null for plain TCP. It has nothing waiting to be sent.
  std::string bytes;                 ///< Everything received so far, decrypted.
  Source source;
};

/// Whether a connection's first bytes hold a whole message.
enum class FirstMessage : std::uint8_t { incomplete, complete, garbage };

/// One listening port. Its functions are called on the acceptor's thread.
struct Listener {
  os::Descriptor socket;
  tls::Context tls;
  std::string client_kind;         ///< Names this port's clients in the log, as in "a client".
  std::string reply_to_plaintext;  ///< Sent to a client that does not speak TLS, if the port needs it.
  std::function<FirstMessage(Bytes)> check_first_message;
  std::function<void(std::shared_ptr<AcceptedConnection>)> on_accepted;
};

/// Written by the acceptor's thread, and read by any.
struct Metrics {
  std::atomic<std::uint64_t> pending, evicted, accept_failures, tls_failures, dropped_for_bad_input,
      dropped_for_timeout, handshakes;
};

/// Accepts connections on all of a process's ports, and holds each as *pending* until it has finished its handshake and
/// sent its first message. It has its own thread, so a flood of connections takes at most one processor and no time
/// from the threads that serve established ones. The process owns it, and must destroy it before the objects that its
/// listeners call.
///
/// Its time and its capacity are shared fairly between sources (by_source.h). A pending connection is dropped when it
/// times out, or when the acceptor is full and its source has the most.
class Acceptor {
 public:
  /// The most memory that a pending connection takes once it has begun a handshake: OpenSSL's buffers for a record each
  /// way and for a message, its state, and the first message.
  static constexpr std::size_t kHandshakeBytes = 128 << 10;

  struct Options {
    /// How many connections may be pending, which depends on the descriptors that the rest of the process can spare.
    std::function<std::size_t()> capacity;
    /// A client has this long to send its first bytes, and as long again to finish. That is enough for a handshake over
    /// a slow and lossy path.
    Duration timeout = 10s;
    /// How many pending connections may have begun a TLS handshake.
    std::size_t most_handshakes = 4096;
    /// A handshake younger than this is evicted only for a source that has fewer. Otherwise, in a burst of honest
    /// clients each could evict an earlier one, and none would finish.
    Duration grace = 3s;
  };

  Acceptor(std::vector<Listener> listeners, Options options, Metrics& metrics);
  ~Acceptor();

 private:
  class Loop;
  std::unique_ptr<Loop> loop_;
};

}  // namespace weir::accept
