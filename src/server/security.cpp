#include "server/security.h"

#include "runtime/os/process.h"

namespace weir::server {
namespace {

Result<net::TlsContexts> load(const BrokerSpec& broker, const Security& security) {
  using Side = tls::Context::Side;
  std::optional<tls::SecondCertificate> second;
  if (const std::optional<tls::Files>& files = security.client_files) {
    if (auto error = broker.check_advertised_for_client_tls()) return *error;
    second = {files->certificate, files->key, broker.address.host, broker.advertised ? broker.advertised->host : ""};
  }
  net::TlsContexts tls;
  for (const auto& [side, context] : {std::pair(Side::server, &tls.for_clients),
                                      {Side::mutual_server, &tls.for_peers},
                                      {Side::client, &tls.as_client}}) {
    const auto loaded = tls::Context::load(side, security.files, side == Side::server ? second : std::nullopt);
    if (!loaded) return loaded.error();
    *context = *loaded;
  }
  return tls;
}

Result<net::TlsContexts> tls_for_network(const Config& config) {
  if (config.security) return load(config.broker, *config.security);
  if (config.insecure) return net::TlsContexts{};
  const auto endpoint = os::Endpoint::resolve({config.listen_host, config.broker.address.port});
  if (!endpoint) return endpoint.error();
  if (endpoint->is_loopback()) return net::TlsContexts{};
  return Error{Code::invalid_config,
               "refusing to listen on " + config.listen_host +
                   " without security, where anyone could read, publish and administer: add a [security] table "
                   "(weir plan makes one), or give --insecure"};
}

}  // namespace

void Tls::reload() const {
  // The first reads all the cluster's own files, so a bad one changes none of the contexts.
  for (const tls::Context* context : {&network.as_client, &network.for_peers, &network.for_clients, &etcd})
    if (const auto error = context->reload()) return os::log("certificates_not_reloaded", error->message);
  os::log("certificates_reloaded", "");
}

std::vector<tls::Context> Tls::with_certificates() const {
  if (network.as_client) return {network.as_client, network.for_clients};
  return etcd ? std::vector{etcd} : std::vector<tls::Context>();
}

Result<Tls> prepare_security(const Config& config) {
  const auto network = tls_for_network(config);
  if (!network) return network.error();
  const auto etcd = tls_for_etcd(config);
  if (!etcd) return etcd.error();
  return Tls{*network, *etcd};
}

Result<tls::Context> tls_for_etcd(const Config& config) {
  return config.etcd_tls ? tls::Context::load(tls::Context::Side::client, *config.etcd_tls) : tls::Context();
}

}  // namespace weir::server
