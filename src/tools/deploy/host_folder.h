#pragma once

#include "tools/deploy/inventory.h"
#include "tools/etcd_launcher/config.h"

namespace weir::deploy {

/// One process of a cluster.
struct Job {
  std::string name;
  std::string host;  ///< Where others reach it.
  std::vector<std::string> command;
  std::vector<os::Address> listens_on;
  bool is_etcd = false;
};

/// Where processes keep their data and find etcd, and whether they may go without security.
struct RunOptions {
  std::filesystem::path data;
  std::string etcd_program;
  Inventory::Security security = Inventory::Security::tls;
};

/// The folder with the part of a plan that one machine needs. Paths within it are relative, so it may be copied
/// anywhere.
///
///     host.toml            the machine's name and its processes, for `weir node`
///     founders.toml        the brokers that the cluster was first planned with, if this machine may found it
///     brokers/NAME.toml    for `weir broker --config`
///     etcd/NAME.toml       for `weir etcd --config`
///     tls/                 the authority's certificate, and the keys of these processes alone
class HostFolder {
 public:
  /// What host.toml says.
  struct Contents {
    std::string machine;
    RunOptions options;
    std::vector<std::string> brokers, etcd;
  };

  explicit HostFolder(std::filesystem::path path) : path_(std::move(path)) {}

  /// Where a plan has the folder for that machine.
  static HostFolder in_plan(const std::filesystem::path& plan, const std::string& machine);
  /// `folder` is a whole plan, or else that machine's own folder.
  static Result<HostFolder> find(const std::filesystem::path& folder, const std::string& machine);

  const std::filesystem::path& path() const { return path_; }
  std::filesystem::path contents_file() const { return path_ / "host.toml"; }
  std::filesystem::path founders_file() const { return path_ / "founders.toml"; }
  std::filesystem::path broker_file(const std::string& name) const { return path_ / "brokers" / (name + ".toml"); }
  std::filesystem::path etcd_file(const std::string& name) const { return path_ / "etcd" / (name + ".toml"); }
  tls::Files tls_files(const std::string& name) const;

  Result<Contents> read_contents() const;
  /// Lists the etcd members first, and then the brokers.
  Result<std::vector<Job>> read_jobs(const Contents& contents) const;

  Job broker_job(const server::BrokerSpec& broker, const std::string& listen_host, const RunOptions& options) const;
  Job etcd_job(const launcher::Member& member, const std::string& listen_host, const RunOptions& options) const;

 private:
  std::filesystem::path path_;
};

std::string to_toml(const HostFolder::Contents& contents);

}  // namespace weir::deploy
