#include "tools/deploy/etcd_connection.h"

#include <random>

#include "server/security.h"
#include "tools/deploy/broker_file.h"
#include "tools/deploy/plan.h"

namespace weir::deploy {
namespace {

namespace fs = std::filesystem;

Result<fs::path> find_broker_file(const fs::path& plan) {
  std::error_code ignored;
  if (fs::is_regular_file(plan, ignored)) return plan;
  if (Plan::exists(plan)) {
    const auto inventory = Plan::read(plan);
    if (!inventory) return inventory.error();
    const server::BrokerSpec& first = inventory->brokers.front();
    const bool has_hosts = fs::is_directory(plan / "hosts", ignored);
    return (has_hosts ? HostFolder::in_plan(plan, first.machine) : HostFolder(plan)).broker_file(first.name);
  }
  const HostFolder host(plan);
  const auto contents = host.read_contents();
  if (!contents) return contents.error();
  if (contents->brokers.empty())
    return Error{Code::invalid_config, plan.string() + " has no broker; use the whole plan, or another host's folder"};
  return host.broker_file(contents->brokers.front());
}

}  // namespace

Result<std::unique_ptr<Store>> connect_to_etcd(const fs::path& plan) {
  const auto file = find_broker_file(plan);
  if (!file) return file.error();
  const auto config = read_broker_file(*file);
  if (!config) return config.error();
  const auto tls = server::tls_for_etcd(*config);
  if (!tls) return tls.error();
  std::random_device random;
  etcd::EtcdStore::Options options{.members = config->etcd,
                                   .prefix = config->etcd_prefix(),
                                   .post = [](const std::function<void()>& task) { task(); },
                                   .notice = [](std::string_view, std::string_view) {},
                                   .tls = *tls,
                                   .writer = std::uniform_int_distribution<std::uint64_t>()(random),
                                   .may_be_plain = !config->security};
  return std::unique_ptr<Store>(std::make_unique<etcd::EtcdStore>(std::move(options)));
}

}  // namespace weir::deploy
