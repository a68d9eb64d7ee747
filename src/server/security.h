#pragma once

#include "server/config.h"

namespace weir::server {

/// How a broker meets each kind of party. All are plain TCP in a cluster without security.
struct Tls {
  tls::Context for_clients;  ///< On every port but the peers'.
  tls::Context for_peers;
  tls::Context as_caller;  ///< To peers and to etcd.
};

/// Refuses a broker that would be open to other machines without security, unless it has been told to be.
Result<Tls> prepare_security(const Config& config);

}  // namespace weir::server
