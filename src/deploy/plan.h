#pragma once

#include "deploy/secrets.h"

namespace weir::deploy {

/// One process of a cluster.
struct Job {
  std::string name;
  std::string host;
  std::vector<std::string> command;
  std::vector<os::Address> listens_on;
};

/// An inventory worked out into a folder, which may be copied to every machine:
///
///     inventory.toml       the inventory with every default spelled out
///     founders.toml        the brokers that the cluster was first planned with
///     brokers/NAME.toml    for `weir broker --config`
///     etcd/NAME.sh         starts one etcd member
///     tls/, private/       in a secure cluster (secrets.h); private/ is not to be copied
class Plan {
 public:
  Plan(Inventory inventory, const std::filesystem::path& folder);

  static bool exists(const std::filesystem::path& folder);
  static Result<Inventory> read(const std::filesystem::path& folder);

  /// Over an earlier plan, this keeps its founders, so that further brokers join the cluster that exists, and refuses
  /// what would not fit that cluster.
  [[nodiscard]] std::optional<Error> write() const;

  bool is_secure() const { return inventory_.security == Inventory::Security::tls; }
  Secrets secrets() const { return Secrets(folder_); }

  /// The etcd members first.
  std::vector<Job> jobs() const;

  /// Writes cluster.json (docs/operations.md). `pids` are by name, for those that have one.
  [[nodiscard]] std::optional<Error> write_cluster_json(const std::map<std::string, int>& pids = {}) const;

 private:
  std::optional<Error> check_against(const Inventory& earlier) const;
  std::string broker_file(const server::Place& broker, const std::string& operator_hash) const;
  std::string security_lines(const std::string& name, const std::string& operator_hash) const;
  std::string founders_file() const;
  Job broker_job(const server::Place& broker) const;
  Job etcd_job(std::size_t index) const;

  Inventory inventory_;
  std::filesystem::path folder_;
};

}  // namespace weir::deploy
