#pragma once

#include "runtime/net/tls_contexts.h"
#include "server/config.h"

namespace weir::server {

struct Tls {
  net::TlsContexts network;
  tls::Context etcd;

  /// Reads the certificates again, for later connections, and logs the outcome.
  void reload() const;
  /// Between them these have every certificate whose end matters.
  std::vector<tls::Context> with_certificates() const;
};

/// Loads the TLS contexts. Fails if a broker without security would listen beyond loopback, unless `insecure` is set.
Result<Tls> prepare_security(const Config& config);

/// What the broker, or a command that acts in its name, shows to etcd.
Result<tls::Context> tls_for_etcd(const Config& config);

}  // namespace weir::server
