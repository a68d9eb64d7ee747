#pragma once

#include <filesystem>

#include "core/cluster/membership.h"
#include "core/cluster/settings.h"
#include "runtime/os/socket.h"
#include "runtime/tls/context.h"

namespace weir::server {

inline constexpr std::uint16_t kDefaultPort = 7400;

/// A broker's ports follow one another from the one that is configured.
enum class Service : std::uint16_t { client, stomp, http, peer };

inline os::Address address_of(Service service, const os::Address& base) {
  return {base.host, static_cast<std::uint16_t>(base.port + raw(service))};
}

/// A broker's name and location, as the operator configured them.
struct BrokerSpec {
  std::string name;
  std::uint32_t site = 0;
  os::Address address{"127.0.0.1", kDefaultPort};  ///< Where clients reach it.
  std::string machine;  ///< The name of the machine that it runs on, if that is not the address's host.
  std::string site_name = {};
  std::optional<os::Address> advertised = {};  ///< See Member::advertised_address.

  /// A client names no IP address in its handshake, and brokers dial each other's own hosts.
  std::optional<Error> check_advertised_for_client_tls() const {
    if (!advertised || (!os::Endpoint::numeric(*advertised) && advertised->host != address.host)) return std::nullopt;
    return Error{Code::invalid_config,
                 "[client_tls] is shown only to clients that dial a name other than the broker's own host, so "
                 "'advertise' cannot be " +
                     advertised->text()};
  }
  Member member() const {
    return {.name = name,
            .site = site,
            .peer_address = address_of(Service::peer, address).text(),
            .client_address = address.text(),
            .http_address = address_of(Service::http, address).text(),
            .machine = machine.empty() ? address.host : machine,
            .site_name = site_name,
            .advertised_address = advertised ? advertised->text() : ""};
  }
};

struct Security {
  tls::Files files;
  std::string operator_hash;
  std::optional<tls::Files> client_files =
      {};  ///< From another authority, for clients outside. See tls::SecondCertificate.
};

/// The whole configuration of one broker process.
struct Config {
  BrokerSpec broker;
  std::string listen_host;
  std::filesystem::path data;
  std::string cluster = "weir";   ///< Sets this cluster's keys apart from others' in the same etcd.
  std::vector<os::Address> etcd;  ///< Nearest first.
  Membership founders;            ///< Empty if the broker may only join a cluster that exists.
  Settings tuning;
  std::optional<Security> security;
  std::optional<tls::Files> etcd_tls;  ///< What it shows to etcd. Without them it speaks plain HTTP.
  /// It may listen beyond loopback even without security. That spares certificates and the cost of TLS: at full load on
  /// 9 brokers, p99 was about 19 ms without security and 70 ms with it (journal/bugs/README.md). It is off because
  /// whoever can reach the broker can then do anything. Turn it on only where everybody on the network is trusted
  /// (journal/security.md).
  bool insecure = false;

  std::string etcd_prefix() const { return "/weir/" + cluster + "/"; }
};

}  // namespace weir::server
