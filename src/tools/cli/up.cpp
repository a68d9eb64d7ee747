#include <fmt/core.h>

#include <utility>

#include "runtime/os/process.h"
#include "tools/cli/command.h"
#include "tools/deploy/broker_file.h"
#include "tools/deploy/launch.h"
#include "tools/deploy/plan.h"

namespace weir::cli {
namespace {

struct Arguments {
  std::string folder, etcd = "etcd";
  std::uint32_t brokers = 6, sites = 3, streams = 0, lanes = 0;
  std::uint16_t port = server::kDefaultPort;
  std::vector<std::string> settings;
  /// Uses TLS and credentials, which keep tenants apart. It is off because this cluster listens only on loopback, and
  /// so that a first client needs no certificate. At full load on 9 brokers it took p99 from about 19 to 70 ms
  /// (journal/bugs/README.md). Turn it on to try tenants, or on a machine that others use (journal/security.md).
  bool secure = false;
};

Result<deploy::Inventory> inventory_for(const Arguments& arguments) {
  if (deploy::Plan::exists(arguments.folder)) {
    os::log("resuming", fmt::format("the cluster in {}, with the size and ports that it has", arguments.folder));
    return deploy::Plan::read(arguments.folder);
  }
  deploy::Inventory inventory = deploy::local_inventory(arguments.brokers, arguments.sites, arguments.port);
  Shape& shape = inventory.shape;
  if (arguments.streams) shape.streams = arguments.streams;
  shape.lanes = std::min(arguments.lanes ? arguments.lanes : shape.lanes, shape.streams);
  return inventory;
}

int run(const Arguments& arguments) {
  auto inventory = inventory_for(arguments);
  if (!inventory) return fail(inventory.error());
  if (const auto error = deploy::add_overrides(inventory->settings, arguments.settings)) return fail(*error);
  if (arguments.secure) inventory->security = deploy::Inventory::Security::tls;
  const auto etcd = os::find_program(arguments.etcd);
  if (!etcd) {
    return fail(
        {Code::invalid_config, "cannot find '" + arguments.etcd + "': install etcd-server, or give --etcd PATH"});
  }
  // Every process is about to start, so an etcd that has been open can now ask its clients for certificates.
  inventory->etcd_plain_peers |= !std::exchange(inventory->etcd_tls, true);
  inventory->etcd_program = *etcd;
  inventory->data = arguments.folder;
  const auto error = deploy::run_cluster(*inventory, arguments.folder);
  return error ? fail(*error) : 0;
}

const Registration registration("up", "Run a whole cluster on this machine, etcd included", [](Command& command) {
  auto& arguments = command.state<Arguments>();
  command.option("--dir", arguments.folder, "Holds the cluster; one that is there already is resumed")
      .required()
      .value_name("DIR");
  command.option("--brokers", arguments.brokers, "How many brokers").range(2, deploy::kMaxBrokers);
  command.option("--sites", arguments.sites, "How many sites").range(1, 26);
  command.option("--base-port", arguments.port, "The client port; the five after it are used too")
      .range(1, deploy::kHighestBasePort);
  command.option("--streams", arguments.streams, "How many streams; 0 suits the size").range(0, deploy::kMaxStreams);
  command.option("--lanes", arguments.lanes, "How many lanes; 0 suits the size").range(0, deploy::kMaxLanes);
  command.option("--set", arguments.settings, "A setting for every broker; may be repeated").value_name("NAME=VALUE");
  command.option("--etcd", arguments.etcd, "The etcd program").value_name("PATH").environment("WEIR_ETCD");
  command.flag("--secure", arguments.secure, "Use TLS and credentials").environment("WEIR_SECURE");
  command.examples(
      "weir up --dir /tmp/weir\n"
      "weir up --dir /tmp/large --brokers 80 --set session_limit=30s");
  command.run([&] { return run(arguments); });
});

}  // namespace
}  // namespace weir::cli
