#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "base/time.h"
#include "runtime/os/socket.h"
#include "runtime/tls/context.h"

namespace weir::launcher {

/// Config::moves follows this. etcd ignores the option, but shows its command line to the other members' launchers.
inline constexpr std::string_view kMovesOption = "--discovery-srv-name=moves-";

/// An etcd member as the plan names it.
struct Member {
  std::string name;
  os::Address client;

  /// Where the other members reach it.
  os::Address peer() const { return {client.host, static_cast<std::uint16_t>(client.port + 1)}; }
};

/// The whole configuration of `weir etcd`.
struct Config {
  Member self;
  std::vector<Member> others;
  /// How many times any member had been moved when this was planned. Of two machines with one member's name, it tells
  /// which has the later plan.
  std::uint32_t moves = 0;
  std::string listen_host;
  std::string cluster = "weir";
  std::filesystem::path data;
  std::string program = "etcd";
  std::vector<std::string> options;  ///< Passed on to etcd.
  std::optional<tls::Files> security;
  /// It may listen beyond loopback although it has no security. That spares certificates; what it gains in speed was
  /// not measured. It is off because whoever can reach etcd can then rewrite the cluster's records. Turn it on only for
  /// brokers that are `insecure` too (journal/bugs/etcd-alone-listens-without-security.md).
  bool insecure = false;
  /// Members begin with `security` on the client port only, since their data may list each other's addresses as plain
  /// HTTP. They then close their peer ports in turn. See peer_port.h.
  bool plain_peers = false;
  bool has_closed_peer_port = false;  ///< The launcher sets it.
  Duration election_timeout{};        ///< The launcher sets it, and it then overrides the one in `options`.

  /// `option` ends with its equals sign.
  std::optional<std::uint64_t> number_in_option(std::string_view option) const {
    std::optional<std::uint64_t> number;
    for (const std::string& given : options)
      if (given.starts_with(option)) number = std::strtoull(given.c_str() + option.size(), nullptr, 10);
    return number;
  }

  bool is_peer_port_secure() const { return security && (!plain_peers || has_closed_peer_port); }
  /// The address is that of a peer port. With `plain_peers` this is the URL with which its member began.
  std::string url_of(const os::Address& address) const {
    return (security && !plain_peers ? "https://" : "http://") + address.text();
  }
  std::string client_url_of(const os::Address& address) const {
    return (security ? "https://" : "http://") + address.text();
  }
};

}  // namespace weir::launcher
