#include "deploy/plan.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/json.hpp>

#include "deploy/broker_file.h"
#include "os/files.h"
#include "os/process.h"

namespace weir::deploy {
namespace {

namespace fs = std::filesystem;
namespace json = boost::json;
using server::Service;

constexpr const char* kInventoryFile = "inventory.toml";
constexpr const char* kFoundersFile = "founders.toml";

/// A machine often takes its own name to mean loopback, so one that is known by name listens everywhere.
os::Address to_listen_on(const os::Address& address) {
  if (os::Endpoint::numeric(address)) return address;
  return {address.host == "localhost" ? "127.0.0.1" : "0.0.0.0", address.port};
}

/// Every loopback address is on the one machine.
bool share_memory(const os::Address& one, const os::Address& other) {
  const auto is_local = [](const os::Address& address) {
    const auto endpoint = os::Endpoint::numeric(to_listen_on(address));
    return endpoint && endpoint->is_loopback();
  };
  return one.host == other.host || (is_local(one) && is_local(other));
}

os::Address peer_of(const Inventory::EtcdMember& member) {
  return {member.client.host, static_cast<std::uint16_t>(member.client.port + 1)};
}

/// Members and brokers alike must show a certificate from the cluster's authority.
void add_tls_options(std::vector<std::string>& command, const tls::Files& files) {
  for (const std::string side : {"--", "--peer-"}) {
    command.insert(command.end(),
                   {side + "cert-file=" + files.certificate.string(), side + "key-file=" + files.key.string(),
                    side + "trusted-ca-file=" + files.authority.string(), side + "client-cert-auth=true"});
  }
}

std::string shell_script(const Job& job) {
  std::string script = fmt::format("#!/bin/sh\n# Run this on {}.\nexec", job.host);
  for (const std::string& word : job.command) {
    script += " \\\n  '";
    for (const char letter : word) script += letter == '\'' ? std::string("'\\''") : std::string(1, letter);
    script += '\'';
  }
  return script + '\n';
}

json::object describe(const Job& job, std::uint32_t site, const std::map<std::string, int>& pids) {
  json::object entry{{"name", job.name}, {"site", site}, {"host", job.host}};
  if (pids.contains(job.name)) entry["pid"] = pids.at(job.name);
  entry["command"] = json::array(job.command.begin(), job.command.end());
  return entry;
}

}  // namespace

Plan::Plan(Inventory inventory, const fs::path& folder)
    : inventory_(std::move(inventory)), folder_(fs::absolute(folder).lexically_normal()) {
  inventory_.data = fs::absolute(inventory_.data).lexically_normal();
}

bool Plan::exists(const fs::path& folder) { return access((folder / kInventoryFile).c_str(), F_OK) == 0; }
Result<Inventory> Plan::read(const fs::path& folder) { return read_inventory(Table::load(folder / kInventoryFile)); }

std::optional<Error> Plan::write() const {
  std::vector<std::pair<fs::path, std::string>> files;
  if (exists(folder_)) {
    const auto earlier = read(folder_);
    if (!earlier) return earlier.error();
    if (auto error = check_against(*earlier)) return error;
  } else {
    files.emplace_back(kFoundersFile, founders_file());
  }
  const Result<std::string> operator_hash = is_secure() ? secrets().write(inventory_) : std::string();
  if (!operator_hash) return operator_hash.error();
  for (const auto& broker : inventory_.brokers)
    files.emplace_back("brokers/" + broker.name + ".toml", broker_file(broker, *operator_hash));
  for (std::size_t index = 0; index < inventory_.etcd.size(); ++index) {
    files.emplace_back("etcd/" + inventory_.name_of_etcd(index) + ".sh", shell_script(etcd_job(index)));
  }
  files.emplace_back(kInventoryFile, to_toml(inventory_));  // Last, since it marks the plan as made.
  for (const auto& [name, contents] : files) {
    if (auto error = os::make_folder((folder_ / name).parent_path())) return error;
    if (auto error = os::replace_file(folder_ / name, contents)) return error;
  }
  return std::nullopt;
}

std::optional<Error> Plan::check_against(const Inventory& earlier) const {
  const auto refuse = [&](const std::string& what) {
    return Error{Code::invalid_config, fmt::format("{}, unlike in {}; for a new cluster, use a new folder", what,
                                                   (folder_ / kInventoryFile).string())};
  };
  if (earlier.cluster != inventory_.cluster) return refuse("the cluster is named " + inventory_.cluster);
  if ((earlier.security == Inventory::Security::tls) != is_secure())
    return refuse(is_secure() ? "the cluster would be secure" : "the cluster would have no security");
  if (earlier.sites != inventory_.sites) return refuse("the sites are " + quote_all(inventory_.sites));
  if (earlier.etcd != inventory_.etcd) return refuse("etcd would run elsewhere (list its hosts to keep them)");
  for (const server::Place& broker : inventory_.brokers) {
    const auto same_place = std::ranges::find(earlier.brokers, broker.address, &server::Place::address);
    if (same_place != earlier.brokers.end() && same_place->name != broker.name) {
      return refuse(fmt::format("{} would be {} (add brokers at a list's end)", broker.address.text(), broker.name));
    }
  }
  return std::nullopt;
}

std::string Plan::security_lines(const std::string& name, const std::string& operator_hash) const {
  if (!is_secure()) return inventory_.security == Inventory::Security::none ? "insecure = true\n" : "";
  const tls::Files files = Secrets("..").files_of(name);
  return fmt::format("\n[security]\nca = {}\ncertificate = {}\nkey = {}\noperator_hash = {}\n",
                     quote(files.authority.string()), quote(files.certificate.string()), quote(files.key.string()),
                     quote(operator_hash));
}

std::string Plan::broker_file(const server::Place& broker, const std::string& operator_hash) const {
  auto members = inventory_.etcd;
  std::stable_partition(members.begin(), members.end(), [&](const auto& member) { return member.site == broker.site; });
  std::vector<std::string> etcd;
  for (const auto& member : members) etcd.push_back(member.client.text());
  Overrides settings = inventory_.settings;
  const auto neighbours = std::ranges::count_if(
      inventory_.brokers, [&](const server::Place& other) { return share_memory(other.address, broker.address); });
  if (neighbours > 1) settings.try_emplace("brokers_on_host", std::to_string(neighbours));
  return fmt::format("name = {}\nsite = {}\nhost = {}\nport = {}\nlisten = {}\n", quote(broker.name), broker.site,
                     quote(broker.address.host), broker.address.port, quote(to_listen_on(broker.address).host)) +
         fmt::format("data = {}\ncluster = {}\netcd = {}\nfounders = \"../{}\"\n",
                     quote((inventory_.data / broker.name).string()), quote(inventory_.cluster), quote_all(etcd),
                     kFoundersFile) +
         security_lines(broker.name, operator_hash) + to_toml(settings);
}

std::string Plan::founders_file() const {
  std::string text = "brokers = [\n";
  for (const server::Place& broker : inventory_.brokers) {
    text += fmt::format("  {{name = {}, site = {}, host = {}, port = {}}},\n", quote(broker.name), broker.site,
                        quote(broker.address.host), broker.address.port);
  }
  return text + "]\n" + to_toml(inventory_.shape);
}

Job Plan::broker_job(const server::Place& broker) const {
  Job job{broker.name,
          broker.address.host,
          {os::own_program(), "broker", "--config", folder_ / "brokers" / (broker.name + ".toml"), "--data",
           inventory_.data / broker.name}};
  if (inventory_.security == Inventory::Security::none) job.command.push_back("--insecure");
  for (const Service service : {Service::client, Service::stomp, Service::http, Service::peer}) {
    job.listens_on.push_back(to_listen_on(address_of(service, broker.address)));
  }
  return job;
}

Job Plan::etcd_job(std::size_t index) const {
  const auto url = [&](const os::Address& address) { return (is_secure() ? "https://" : "http://") + address.text(); };
  std::vector<std::string> everyone;
  for (const auto& member : inventory_.etcd) {
    everyone.push_back(inventory_.name_of_etcd(everyone.size()) + '=' + url(peer_of(member)));
  }
  const std::string name = inventory_.name_of_etcd(index);
  const os::Address client = inventory_.etcd[index].client, peer = peer_of(inventory_.etcd[index]);
  Job job{
      name,
      client.host,
      {inventory_.etcd_program, "--name=" + name, "--data-dir=" + (inventory_.data / name).string(),
       "--listen-client-urls=" + url(to_listen_on(client)), "--advertise-client-urls=" + url(client),
       "--listen-peer-urls=" + url(to_listen_on(peer)), "--initial-advertise-peer-urls=" + url(peer),
       fmt::format("--initial-cluster={}", fmt::join(everyone, ",")), "--initial-cluster-token=" + inventory_.cluster,
       // Failover waits for etcd's elections, and pre-vote keeps a returning member from causing one.
       "--heartbeat-interval=50", "--election-timeout=400", "--pre-vote=true", "--auto-compaction-mode=periodic",
       // Brokers never read old revisions, and clients can make new ones as fast as their quotas allow.
       "--auto-compaction-retention=1m", "--quota-backend-bytes=4294967296", "--snapshot-count=10000", "--logger=zap",
       "--log-level=warn"},
      {to_listen_on(client), to_listen_on(peer)}};
  if (is_secure()) add_tls_options(job.command, secrets().files_of(name));
  return job;
}

std::vector<Job> Plan::jobs() const {
  std::vector<Job> jobs;
  for (std::size_t index = 0; index < inventory_.etcd.size(); ++index) jobs.push_back(etcd_job(index));
  for (const server::Place& broker : inventory_.brokers) jobs.push_back(broker_job(broker));
  return jobs;
}

std::optional<Error> Plan::write_cluster_json(const std::map<std::string, int>& pids) const {
  std::vector<std::string> brokers, etcd;
  for (const server::Place& broker : inventory_.brokers) {
    json::object entry = describe(broker_job(broker), broker.site, pids);
    entry["client"] = address_of(Service::client, broker.address).text();
    entry["stomp"] = address_of(Service::stomp, broker.address).text();
    entry["http"] = address_of(Service::http, broker.address).text();
    entry["peer"] = address_of(Service::peer, broker.address).text();
    entry["data"] = (inventory_.data / broker.name).string();
    brokers.push_back(json::serialize(entry));
  }
  for (const auto& member : inventory_.etcd) {
    json::object entry = describe(etcd_job(etcd.size()), member.site, pids);
    entry["client"] = member.client.text();
    etcd.push_back(json::serialize(entry));
  }
  return os::replace_file(folder_ / "cluster.json", fmt::format("{{\"brokers\": [\n{}],\n\"etcd\": [\n{}]}}\n",
                                                                fmt::join(brokers, ",\n"), fmt::join(etcd, ",\n")));
}

}  // namespace weir::deploy
