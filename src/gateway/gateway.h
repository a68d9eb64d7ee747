#pragma once

#include <atomic>
#include <memory>

#include "os/descriptor.h"
#include "tls/context.h"
#include "weir/client_options.h"

namespace weir::gateway {

/// Written by the gateway's thread, and read by any.
struct Figures {
  std::atomic<std::uint64_t> connections, accepted, turned_away, events_taken, messages_sent, errors_sent;
};

struct Options {
  std::string broker;     ///< The name of the broker that it runs in.
  ClientOptions cluster;  ///< How to reach that broker as a native client.
  tls::Context tls;       ///< For callers, if the cluster is secure.
  std::size_t most_descriptors = 0;
};

/// Serves STOMP on a thread of its own. To the broker beside it, it is only some more native clients.
class Gateway {
 public:
  Gateway(os::Descriptor listener, Options options, Figures& figures);
  ~Gateway();

 private:
  class Porter;
  std::unique_ptr<Porter> porter_;
};

}  // namespace weir::gateway
