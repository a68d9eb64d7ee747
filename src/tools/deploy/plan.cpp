#include "tools/deploy/plan.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/json.hpp>

#include "runtime/os/files.h"
#include "tools/deploy/broker_file.h"
#include "tools/deploy/etcd_file.h"

namespace weir::deploy {
namespace {

namespace fs = std::filesystem;
namespace json = boost::json;
using server::Service;

constexpr const char* kInventoryFile = "inventory.toml";
constexpr const char* kFoundersFile = "founders.toml";
constexpr const char* kClusterFile = "cluster.json";
/// The founders' file lists every broker. If every host had a copy, a plan would grow with the square of its size.
constexpr std::size_t kFoundingHostsInSite = 8;

/// A machine often takes its own name to mean loopback, so one that is known by name listens everywhere.
os::Address to_listen_on(const os::Address& address) {
  if (os::Endpoint::numeric(address)) return address;
  return {address.host == "localhost" ? "127.0.0.1" : "0.0.0.0", address.port};
}

/// Every loopback address is on the one machine, whatever the inventory calls it.
bool share_memory(const server::BrokerSpec& one, const server::BrokerSpec& other) {
  const auto is_local = [](const server::BrokerSpec& broker) {
    const auto endpoint = os::Endpoint::numeric(to_listen_on(broker.address));
    return endpoint && endpoint->is_loopback();
  };
  return one.machine == other.machine || (is_local(one) && is_local(other));
}

/// The founders' file lists every broker of the newest plan, because a broker with an empty disk must know of all that
/// may have data before it founds a cluster. The shape, which ends the file, stays as it was first planned.
std::string with_shape_of(std::string_view earlier, std::string_view newest) {
  constexpr std::string_view kShape = "\n[shape]";
  const std::size_t shape = earlier.find(kShape);
  if (shape == earlier.npos) return std::string(newest);
  return std::string(newest.substr(0, newest.find(kShape))).append(earlier.substr(shape));
}

json::object describe(const Job& job, std::uint32_t site, const std::map<std::string, int>& pids) {
  json::object entry{{"name", job.name}, {"site", site}, {"host", job.host}};
  if (pids.contains(job.name)) entry["pid"] = pids.at(job.name);
  entry["command"] = json::array(job.command.begin(), job.command.end());
  return entry;
}

/// The other members must be a majority, to take it back. If the brokers change too, the move may be an accident of
/// etcd's default places.
bool moves_one_etcd_member(const Inventory& earlier, const Inventory& next) {
  const auto address = &server::BrokerSpec::address;
  if (earlier.etcd.size() != next.etcd.size() || next.etcd.size() < 3 ||
      !std::ranges::equal(earlier.brokers, next.brokers, {}, address, address))
    return false;
  std::size_t moved = 0;
  for (std::size_t index = 0; index < next.etcd.size(); ++index) moved += earlier.etcd[index] != next.etcd[index];
  return moved == 1;
}

}  // namespace

Plan::Plan(Inventory inventory, const fs::path& folder, Folders folders)
    : inventory_(std::move(inventory)), folder_(fs::absolute(folder).lexically_normal()), folders_(folders) {
  inventory_.data = fs::absolute(inventory_.data).lexically_normal();
}

bool Plan::exists(const fs::path& folder) { return !os::is_absent(folder / kInventoryFile); }
Result<Inventory> Plan::read(const fs::path& folder) { return read_inventory(Table::load(folder / kInventoryFile)); }

HostFolder Plan::folder_for(const os::Address& address) const {
  return folders_ == Folders::shared ? HostFolder(folder_)
                                     : HostFolder::in_plan(folder_, inventory_.machine_of(address));
}

std::map<std::string, HostFolder::Contents> Plan::hosts() const {
  std::map<std::string, HostFolder::Contents> hosts;
  const auto host_of = [&](const os::Address& address) -> HostFolder::Contents& {
    const std::string machine = inventory_.machine_of(address);
    return hosts.try_emplace(machine, HostFolder::Contents{machine, run_options()}).first->second;
  };
  for (const server::BrokerSpec& broker : inventory_.brokers) host_of(broker.address).brokers.push_back(broker.name);
  for (std::size_t index = 0; index < inventory_.etcd.size(); ++index)
    host_of(inventory_.etcd[index].client).etcd.push_back(inventory_.name_of_etcd(index));
  return hosts;
}

/// Only the first few hosts of each site may found the cluster. The others wait for one of them to write the
/// membership.
std::set<std::string> Plan::founding_hosts() const {
  std::set<std::string> hosts;
  std::vector<std::size_t> in_site(inventory_.sites.size());
  for (const server::BrokerSpec& broker : inventory_.brokers)
    if (in_site[broker.site] < kFoundingHostsInSite && hosts.insert(broker.machine).second) ++in_site[broker.site];
  return hosts;
}

std::optional<Error> Plan::write() const {
  // Everything that can be refused comes before the first change.
  std::optional<Inventory> earlier;
  if (exists(folder_)) {
    const auto read_earlier = read(folder_);
    if (!read_earlier) return read_earlier.error();
    if (auto error = check_against(*read_earlier)) return error;
    earlier = *read_earlier;
  } else if (!os::is_absent(folder_ / kClusterFile)) {
    // The plan was finished, and only its inventory said where the data is.
    return Error{Code::invalid_config,
                 fmt::format("{} is missing; put that file back, or for a new cluster use a new folder",
                             (folder_ / kInventoryFile).string())};
  }
  const bool has_founders = earlier || !os::is_absent(folder_ / kFoundersFile);
  const Result<std::string> earlier_founders =
      has_founders ? os::read_text_file(folder_ / kFoundersFile) : std::string();
  if (!earlier_founders) return earlier_founders.error();
  const std::string founders = with_shape_of(*earlier_founders, founders_file());
  // An operator who has just turned `etcd_tls` on has a plan, but no certificate yet.
  const tls::Files of_a_member = folder_for(inventory_.etcd.front().client).tls_files(inventory_.name_of_etcd(0));
  const bool lacks_authority = !is_secure() && os::is_absent(of_a_member.authority);
  const Result<Secrets::Keys> keys =
      inventory_.etcd_tls ? secrets().read_or_make(inventory_, !earlier || lacks_authority) : Secrets::Keys{};
  if (!keys) return keys.error();

  if (earlier && folders_ == Folders::one_for_each_host) remove_what_has_moved(*earlier);
  const auto tls_files = [this](const std::string& name, const os::Address& address) {
    return folder_for(address).tls_files(name);
  };
  if (inventory_.etcd_tls)
    if (auto error = secrets().issue_all(*keys, inventory_, tls_files)) return error;

  std::vector<std::pair<fs::path, std::string>> files{{folder_ / kFoundersFile, founders}};
  const std::set<std::string> founding = founding_hosts();
  for (const auto& broker : inventory_.brokers) {
    files.emplace_back(folder_for(broker.address).broker_file(broker.name),
                       broker_file(broker, founding.contains(broker.machine), keys->operator_hash));
  }
  for (std::size_t index = 0; index < inventory_.etcd.size(); ++index)
    files.emplace_back(folder_for(inventory_.etcd[index].client).etcd_file(inventory_.name_of_etcd(index)),
                       etcd_file(index));
  if (folders_ == Folders::one_for_each_host) {
    for (const auto& [machine, contents] : hosts()) {
      const HostFolder host = HostFolder::in_plan(folder_, machine);
      files.emplace_back(host.contents_file(), to_toml(contents));
      if (founding.contains(machine)) files.emplace_back(host.founders_file(), founders);
    }
  }
  os::NewFiles to_write;
  for (const auto& [file, contents] : files) {
    if (auto error = os::make_folder(file.parent_path())) return error;
    to_write[file] = {contents};
  }
  if (auto error = os::replace_files(to_write)) return error;
  return os::replace_file(folder_ / kInventoryFile, to_toml(inventory_));  // Last, since it marks the plan as made.
}

/// A host's folder must not keep the key of a process that now runs elsewhere.
void Plan::remove_what_has_moved(const Inventory& earlier) const {
  const auto present = hosts();
  std::error_code ignored;
  for (const auto& [machine, had] : Plan(earlier, folder_).hosts()) {
    const HostFolder host = HostFolder::in_plan(folder_, machine);
    const auto has = present.find(machine);
    if (has == present.end()) {
      fs::remove_all(host.path(), ignored);
      continue;
    }
    const auto remove = [&](const std::string& name, const fs::path& config) {
      for (const fs::path& file : {config, host.tls_files(name).certificate, host.tls_files(name).key})
        fs::remove(file, ignored);
    };
    for (const std::string& name : had.brokers)
      if (!std::ranges::count(has->second.brokers, name)) remove(name, host.broker_file(name));
    for (const std::string& name : had.etcd)
      if (!std::ranges::count(has->second.etcd, name)) remove(name, host.etcd_file(name));
  }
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
  if (earlier.etcd != inventory_.etcd && !moves_one_etcd_member(earlier, inventory_))
    return refuse("etcd would run elsewhere (list its hosts to keep them, or move one member and change nothing else)");
  // A shared folder holds its own data, and may be moved with it.
  if (folders_ == Folders::one_for_each_host && Plan(earlier, folder_).inventory_.data != inventory_.data) {
    return Error{Code::invalid_config,
                 fmt::format("the data would be in {}, but it is in {}; to move it, first change `data` in {}",
                             inventory_.data.string(), earlier.data.string(), (folder_ / kInventoryFile).string())};
  }
  for (const server::BrokerSpec& broker : inventory_.brokers) {
    const auto same_place = std::ranges::find(earlier.brokers, broker.address, &server::BrokerSpec::address);
    if (same_place != earlier.brokers.end() && same_place->name != broker.name) {
      return refuse(fmt::format("{} would be {} (add brokers at a list's end)", broker.address.text(), broker.name));
    }
  }
  return std::nullopt;
}

std::string Plan::security_lines(const std::string& name, const std::string& operator_hash) const {
  const tls::Files files = HostFolder("..").tls_files(name);
  const std::string paths = fmt::format("ca = {}\ncertificate = {}\nkey = {}\n", quote(files.authority.string()),
                                        quote(files.certificate.string()), quote(files.key.string()));
  if (is_secure()) return fmt::format("\n[security]\n{}operator_hash = {}\n", paths, quote(operator_hash));
  const std::string exposure = inventory_.security == Inventory::Security::none ? "insecure = true\n" : "";
  return inventory_.etcd_tls ? exposure + "\n[etcd_tls]\n" + paths : exposure;
}

std::string Plan::broker_file(const server::BrokerSpec& broker, bool may_found,
                              const std::string& operator_hash) const {
  auto members = inventory_.etcd;
  std::stable_partition(members.begin(), members.end(), [&](const auto& member) { return member.site == broker.site; });
  std::vector<std::string> etcd;
  for (const auto& member : members) etcd.push_back(member.client.text());
  Overrides settings = inventory_.settings;
  const auto neighbours = std::ranges::count_if(
      inventory_.brokers, [&](const server::BrokerSpec& other) { return share_memory(other, broker); });
  if (neighbours > 1) settings.try_emplace("brokers_on_host", std::to_string(neighbours));
  return fmt::format("name = {}\nsite = {}\nsite_name = {}\nhost = {}\nport = {}\nlisten = {}\n", quote(broker.name),
                     broker.site, quote(inventory_.sites[broker.site]), quote(broker.address.host), broker.address.port,
                     quote(to_listen_on(broker.address).host)) +
         fmt::format("machine = {}\ndata = {}\ncluster = {}\netcd = {}\n", quote(broker.machine),
                     quote((inventory_.data / broker.name).string()), quote(inventory_.cluster), quote_all(etcd)) +
         (broker.advertised ? fmt::format("advertise = {}\n", quote(broker.advertised->text())) : "") +
         (may_found ? fmt::format("founders = \"../{}\"\n", kFoundersFile) : "") +
         security_lines(broker.name, operator_hash) + client_tls_table(inventory_) + to_toml(settings);
}

std::string Plan::founders_file() const {
  std::string text = "brokers = [\n";
  for (const server::BrokerSpec& broker : inventory_.brokers) {
    text += fmt::format("  {{name = {}, site = {}, site_name = {}, host = {}, port = {}, machine = {}}},\n",
                        quote(broker.name), broker.site, quote(inventory_.sites[broker.site]),
                        quote(broker.address.host), broker.address.port, quote(broker.machine));
  }
  return text + "]\n" + to_toml(inventory_.shape);
}

std::string Plan::etcd_file(std::size_t index) const {
  const std::string name = inventory_.name_of_etcd(index);
  const os::Address& client = inventory_.etcd[index].client;
  launcher::Config config{.self = {name, client},
                          .moves = inventory_.etcd_moves,
                          .listen_host = to_listen_on(client).host,
                          .cluster = inventory_.cluster,
                          .data = inventory_.data / name,
                          .program = inventory_.etcd_program};
  // Failover waits for etcd's elections, and pre-vote keeps a returning member from causing one.
  config.options = {"--heartbeat-interval=50", "--election-timeout=400", "--pre-vote=true",
                    // Brokers never read old revisions, and clients can make new ones as fast as their quotas allow.
                    "--auto-compaction-mode=periodic", "--auto-compaction-retention=1m",
                    "--quota-backend-bytes=4294967296", "--snapshot-count=10000", "--logger=zap", "--log-level=warn"};
  for (std::size_t other = 0; other < inventory_.etcd.size(); ++other)
    if (other != index) config.others.push_back({inventory_.name_of_etcd(other), inventory_.etcd[other].client});
  if (inventory_.etcd_tls) config.security = HostFolder("..").tls_files(name);
  config.plain_peers = inventory_.etcd_plain_peers;
  config.insecure = inventory_.security == Inventory::Security::none;
  return to_toml(config);
}

Job Plan::broker_job(const server::BrokerSpec& broker) const {
  return folder_for(broker.address).broker_job(broker, to_listen_on(broker.address).host, run_options());
}

Job Plan::etcd_job(std::size_t index) const {
  const os::Address& client = inventory_.etcd[index].client;
  return folder_for(client).etcd_job({inventory_.name_of_etcd(index), client}, to_listen_on(client).host,
                                     run_options());
}

std::vector<Job> Plan::jobs() const {
  std::vector<Job> jobs;
  for (std::size_t index = 0; index < inventory_.etcd.size(); ++index) jobs.push_back(etcd_job(index));
  for (const server::BrokerSpec& broker : inventory_.brokers) jobs.push_back(broker_job(broker));
  return jobs;
}

std::optional<Error> Plan::write_cluster_json(const std::map<std::string, int>& pids) const {
  std::vector<std::string> brokers, etcd;
  for (const server::BrokerSpec& broker : inventory_.brokers) {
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
    entry["data"] = (inventory_.data / inventory_.name_of_etcd(etcd.size())).string();
    etcd.push_back(json::serialize(entry));
  }
  std::string etcd_tls;
  if (inventory_.etcd_tls) {
    const server::BrokerSpec& first = inventory_.brokers.front();
    const tls::Files files = folder_for(first.address).tls_files(first.name);
    const json::object paths{
        {"ca", files.authority.string()}, {"certificate", files.certificate.string()}, {"key", files.key.string()}};
    etcd_tls = ",\n\"etcd_tls\": " + json::serialize(paths);
  }
  return os::replace_file(folder_ / kClusterFile,
                          fmt::format("{{\"brokers\": [\n{}],\n\"etcd\": [\n{}]{}}}\n", fmt::join(brokers, ",\n"),
                                      fmt::join(etcd, ",\n"), etcd_tls));
}

}  // namespace weir::deploy
