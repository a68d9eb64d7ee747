#pragma once

#include <atomic>
#include <memory>

#include "gateway/service/stalls.h"
#include "runtime/accept/acceptor.h"
#include "weir/client_options.h"

namespace weir::gateway {

/// Written by the gateway's thread, and read by any.
struct Metrics {
  std::atomic<std::uint64_t> connections, accepted, turned_away, events_taken, messages_sent, errors_sent;
  std::atomic<std::uint64_t> descriptors, held_bytes, cut_for_memory;
  Stalls stalls;
};

struct Options {
  /// Asks the broker whether a credential is good. It is called on the gateway's thread, and may answer on any.
  /// The verdict comes with `on_seen` if the broker knows the credential, and otherwise once etcd has answered.
  using Authenticate =
      std::function<void(std::string credential, std::function<void()> on_seen, std::function<void(Error)> verdict)>;

  std::string broker;     ///< The name of the broker that it runs in.
  ClientOptions cluster;  ///< How to reach that broker as a native client.
  tls::Context tls;       ///< For callers, if the cluster is secure.
  Authenticate authenticate;
  std::size_t most_descriptors = 0, most_bytes = 0;
};

/// Serves STOMP on a thread of its own. To the broker beside it, it is only some more native clients.
class Gateway {
 public:
  Gateway(Options options, Metrics& metrics);
  ~Gateway();

  /// For an Acceptor, which passes each connection to this gateway once it has said something.
  accept::Listener listener(os::Descriptor socket);

 private:
  class Porter;
  std::unique_ptr<Porter> porter_;
};

}  // namespace weir::gateway
