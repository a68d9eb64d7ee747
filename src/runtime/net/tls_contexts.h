#pragma once

#include "runtime/tls/context.h"

namespace weir::net {

/// How a broker meets each kind of party. All are plain TCP in a cluster without security.
struct TlsContexts {
  tls::Context for_clients;  ///< On every port but the peers'.
  tls::Context for_peers;
  tls::Context as_caller;  ///< To peers and to etcd.
};

}  // namespace weir::net
