#pragma once

#include "tools/deploy/host_folder.h"
#include "tools/deploy/secrets.h"

namespace weir::deploy {

/// Turns an inventory into configuration files, for `weir plan` and `weir up`. It writes this folder:
///
///     inventory.toml       the inventory with every default spelled out
///     founders.toml        the brokers that the cluster was first planned with
///     hosts/MACHINE/       what to copy to that machine (host_folder.h)
///     tls/, private/       the authority and the operator's credential (secrets.h)
class Plan {
 public:
  enum class Folders {
    one_for_each_host,
    shared,  ///< For a cluster that stays on this machine. The plan's own folder stands for every host's.
  };

  Plan(Inventory inventory, const std::filesystem::path& folder, Folders folders = Folders::one_for_each_host);

  static bool exists(const std::filesystem::path& folder);
  static Result<Inventory> read(const std::filesystem::path& folder);

  /// If the folder holds an earlier plan, this keeps that plan's founders, so that new brokers join the existing
  /// cluster. It refuses an inventory that does not fit that cluster.
  [[nodiscard]] std::optional<Error> write() const;

  bool is_secure() const { return inventory_.security == Inventory::Security::tls; }
  Secrets secrets() const { return Secrets(folder_); }
  /// The folder of the machine that has this address.
  HostFolder folder_for(const os::Address& address) const;
  /// What each machine runs, by the machine's name.
  std::map<std::string, HostFolder::Contents> hosts() const;

  /// Lists the etcd members first, and then the brokers.
  std::vector<Job> jobs() const;

  /// Writes cluster.json (docs/deploying.md). `pids` are by name, for those that have one.
  [[nodiscard]] std::optional<Error> write_cluster_json(const std::map<std::string, int>& pids = {}) const;

 private:
  std::optional<Error> check_against(const Inventory& earlier) const;
  void remove_what_has_moved(const Inventory& earlier) const;
  std::set<std::string> founding_hosts() const;
  RunOptions run_options() const { return {inventory_.data, inventory_.etcd_program, inventory_.security}; }
  std::string broker_file(const server::BrokerSpec& broker, bool may_found, const std::string& operator_hash) const;
  std::string etcd_file(std::size_t index) const;
  std::string security_lines(const std::string& name, const std::string& operator_hash) const;
  std::string founders_file() const;
  Job broker_job(const server::BrokerSpec& broker) const;
  Job etcd_job(std::size_t index) const;

  Inventory inventory_;
  std::filesystem::path folder_;
  Folders folders_;
};

}  // namespace weir::deploy
