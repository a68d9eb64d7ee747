#pragma once

#include "tools/deploy/tuning.h"

namespace weir::deploy {

/// A whole cluster as an operator describes it. docs/deploying.md describes the file.
struct Inventory {
  struct EtcdMember {
    std::uint32_t site = 0;
    os::Address client;  ///< Its peers use the next port.

    bool operator==(const EtcdMember&) const = default;
  };

  enum class Security {
    tls,
    loopback,  ///< There is no TLS, and brokers refuse to listen where other machines could reach them.
    none,
  };

  std::string cluster = "weir";
  Security security = Security::tls;
  /// etcd demands a certificate even without security, since it would obey any web page otherwise. This is false only
  /// in the plan of an earlier release. Its members' data then lists their addresses as plain HTTP.
  bool etcd_tls = true;
  bool etcd_plain_peers =
      false;  ///< With this, such a cluster can have `etcd_tls` for etcd's clients, and keep its data.
  std::filesystem::path data = "/var/lib/weir";  ///< Each process has a folder of its own name in it.
  std::string etcd_program = "etcd";
  std::vector<std::string> sites;
  std::vector<server::BrokerSpec> brokers;
  std::vector<EtcdMember> etcd;
  std::uint32_t etcd_moves = 0;                 ///< How many plans of this cluster have moved a member of etcd.
  std::map<std::string, std::string> machines;  ///< Maps a host to its machine's name, from the [[machine]] tables.
  std::vector<std::string> extra_names;         ///< Every broker's certificate has these too.
  std::optional<tls::Files> client_tls;         ///< Where each host has it. The plan neither reads nor copies it.
  Shape shape;
  Overrides settings;
  std::set<std::string> set_by_flag;  ///< The names of the settings that came from `weir plan --set`.
  std::uint16_t port_by_flag = 0;     ///< What `weir plan --base-port` gave, if anything.

  std::string name_of_etcd(std::size_t index) const { return "etcd-" + std::to_string(index + 1); }

  /// The name of the machine that has this address: the one that the operator gave, or else the address's host.
  std::string machine_of(const os::Address& address) const;
  bool asks_for_two_sites() const { return settings.contains("copies") && settings.at("copies") == "two-sites"; }

  /// Adds a broker to the last site, and names it after that: a1, a2... or east-1, east-2...
  void add_broker(os::Address address);
};

/// Reads the key called "security".
Inventory::Security read_security(Table& file);
std::string_view name_of(Inventory::Security security);

/// The table [client_tls], for an inventory or a broker's file. It is empty if there is none.
std::string client_tls_table(const Inventory& inventory);

/// `port`, unless zero, overrides the file's.
Result<Inventory> read_inventory(Table file, std::uint16_t port = 0);

/// What `weir plan` was given besides the inventory. An empty string was not given.
struct Flags {
  std::string data, etcd_program;
  std::vector<std::string> settings;  ///< Each is NAME=VALUE.
};

/// Applies the flags, and keeps from the earlier plan, if there is one, what flags gave it and nothing gives now.
[[nodiscard]] std::optional<Error> apply(const Flags& flags, const std::optional<Inventory>& earlier,
                                         Inventory& inventory);

/// Spells out every default, so that reading the text again gives the same cluster.
std::string to_toml(const Inventory& inventory);

/// A cluster on this machine, with a loopback address for each process and no other security.
Inventory local_inventory(std::uint32_t brokers, std::uint32_t sites, std::uint16_t port);

}  // namespace weir::deploy
