#pragma once

#include <memory>

#include "os/descriptor.h"
#include "tls/context.h"
#include "weir/client_options.h"

namespace weir::gateway {

struct Options {
  std::string broker;     ///< The name of the broker that it runs in.
  ClientOptions cluster;  ///< How to reach that broker as a native client.
  tls::Context tls;       ///< For callers, if the cluster is secure.
  std::size_t most_descriptors = 0;
};

/// Serves STOMP on a thread of its own. To the broker beside it, it is only some more native clients.
class Gateway {
 public:
  Gateway(os::Descriptor listener, Options options);
  ~Gateway();

 private:
  class Porter;
  std::unique_ptr<Porter> porter_;
};

}  // namespace weir::gateway
