#pragma once

#include "runtime/tls/context.h"

namespace weir::net {

/// The TLS contexts of one broker. In a cluster without security all are empty, which means plain TCP.
struct TlsContexts {
  tls::Context for_clients;  ///< For connections accepted on any port but the peers'.
  tls::Context for_peers;
  tls::Context as_client;  ///< For connections to peers and to etcd.
};

}  // namespace weir::net
