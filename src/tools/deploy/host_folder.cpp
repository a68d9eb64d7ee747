#include "tools/deploy/host_folder.h"

#include <fmt/core.h>

#include "runtime/os/process.h"
#include "tools/deploy/broker_file.h"
#include "tools/deploy/etcd_file.h"

namespace weir::deploy {

namespace fs = std::filesystem;
using server::Service;

HostFolder HostFolder::in_plan(const fs::path& plan, const std::string& machine) {
  return HostFolder(plan / "hosts" / machine);
}

Result<HostFolder> HostFolder::find(const fs::path& folder, const std::string& machine) {
  const fs::path absolute = fs::absolute(folder).lexically_normal();
  std::error_code ignored;
  const bool is_whole_plan = fs::is_directory(absolute / "hosts", ignored);
  const HostFolder found = is_whole_plan ? in_plan(absolute, machine) : HostFolder(absolute);
  const std::string nothing = fmt::format("the plan has nothing for the host '{}'", machine);
  if (is_whole_plan && !fs::exists(found.path(), ignored))
    return Error{Code::invalid_config,
                 fmt::format("{}; those it has are in {}", nothing, (absolute / "hosts").string())};
  const auto contents = found.read_contents();
  if (!contents) return contents.error();
  if (contents->machine != machine)
    return Error{Code::invalid_config, fmt::format("{}; {} is for '{}'", nothing, folder.string(), contents->machine)};
  return found;
}

tls::Files HostFolder::tls_files(const std::string& name) const {
  return {path_ / "tls" / "ca.pem", path_ / "tls" / (name + ".pem"), path_ / "tls" / (name + ".key")};
}

Result<HostFolder::Contents> HostFolder::read_contents() const {
  Table table = Table::load(contents_file());
  for (const char* key : {"machine", "data", "etcd_program"}) table.require(key);
  const Contents contents{.machine = table.text("machine"),
                          .options = {table.text("data"), table.text("etcd_program"), read_security(table)},
                          .brokers = table.texts("brokers"),
                          .etcd = table.texts("etcd")};
  table.refuse_unknown_keys();
  if (table.error()) return *table.error();
  return contents;
}

std::string to_toml(const HostFolder::Contents& contents) {
  const RunOptions& options = contents.options;
  std::string text =
      fmt::format("machine = {}\ndata = {}\netcd_program = {}\nsecurity = {}\n", quote(contents.machine),
                  quote(options.data.string()), quote(options.etcd_program), quote(name_of(options.security)));
  if (!contents.brokers.empty()) text += fmt::format("brokers = {}\n", quote_all(contents.brokers));
  if (!contents.etcd.empty()) text += fmt::format("etcd = {}\n", quote_all(contents.etcd));
  return text;
}

Result<std::vector<Job>> HostFolder::read_jobs(const Contents& contents) const {
  std::vector<Job> jobs;
  for (const std::string& name : contents.etcd) {
    const auto config = read_etcd_file(etcd_file(name));
    if (!config) return config.error();
    jobs.push_back(etcd_job(config->self, config->listen_host, contents.options));
  }
  for (const std::string& name : contents.brokers) {
    const auto config = read_broker_file(broker_file(name));
    if (!config) return config.error();
    jobs.push_back(broker_job(config->broker, config->listen_host, contents.options));
  }
  return jobs;
}

Job HostFolder::broker_job(const server::BrokerSpec& broker, const std::string& listen_host,
                           const RunOptions& options) const {
  Job job{broker.name,
          broker.address.host,
          {os::own_program(), "broker", "--config", broker_file(broker.name), "--data", options.data / broker.name}};
  if (options.security == Inventory::Security::none) job.command.push_back("--insecure");
  for (const Service service : {Service::client, Service::stomp, Service::http, Service::peer})
    job.listens_on.push_back(address_of(service, {listen_host, broker.address.port}));
  return job;
}

Job HostFolder::etcd_job(const launcher::Member& member, const std::string& listen_host,
                         const RunOptions& options) const {
  Job job{member.name,
          member.client.host,
          {os::own_program(), "etcd", "--config", etcd_file(member.name)},
          {{listen_host, member.client.port}, {listen_host, member.peer().port}}};
  if (options.security == Inventory::Security::none) job.command.push_back("--insecure");
  job.command.push_back("--data-dir=" + (options.data / member.name).string());
  job.command.push_back("--etcd=" + options.etcd_program);
  job.is_etcd = true;
  return job;
}

}  // namespace weir::deploy
