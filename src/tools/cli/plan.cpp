#include "tools/deploy/plan.h"
#include "admin/status/site_loss.h"

#include <fmt/format.h>

#include "tools/cli/command.h"
#include "tools/deploy/broker_file.h"
#include "tools/deploy/warnings.h"

namespace weir::cli {
namespace {

struct Arguments {
  std::string inventory, folder;
  int port = -1;
  deploy::Flags flags;
  /// Plans a cluster without security, and sets server::Config::insecure, whose comment has the gain and the risk. Use
  /// it only where everybody on the network is trusted (journal/security.md).
  bool insecure = false;
};

int run(const Arguments& arguments) {
  std::optional<deploy::Inventory> earlier;
  if (deploy::Plan::exists(arguments.folder)) {
    const auto read = deploy::Plan::read(arguments.folder);
    if (!read) return fail(read.error());
    earlier = *read;
  }
  const int port = arguments.port >= 0 ? arguments.port : earlier ? earlier->port_by_flag : 0;
  auto inventory = deploy::read_inventory(deploy::Table::load(arguments.inventory), static_cast<std::uint16_t>(port));
  if (!inventory) return fail(inventory.error());
  if (const auto error = deploy::apply(arguments.flags, earlier, *inventory)) return fail(*error);
  if (arguments.insecure) inventory->security = deploy::Inventory::Security::none;

  const deploy::Plan plan(*inventory, arguments.folder);
  if (const auto error = plan.write()) return fail(*error);
  if (const auto error = plan.write_cluster_json()) return fail(*error);
  for (const auto& [machine, contents] : plan.hosts()) {
    std::vector<std::string> processes = contents.brokers;
    processes.insert(processes.end(), contents.etcd.begin(), contents.etcd.end());
    print("{:<24} {}\n", machine, fmt::join(processes, " "));
  }
  print("\n{}\n", admin::describe_copies(inventory->asks_for_two_sites(), inventory->sites.size()));
  if (earlier && !earlier->etcd_tls) print_aside("warning: {}\n", deploy::kEtcdGainsTls);
  for (const std::string& warning : deploy::warnings_about(*inventory)) print_aside("warning: {}\n", warning);
  print(
      "\nCopy {0}/hosts/HOST to /etc/weir on each host, and there run, in any order:\n"
      "  weir node --plan /etc/weir --host HOST\n"
      "If the cluster is new, then found it, once. Until then its brokers wait:\n"
      "  weir init --plan {0}\n",
      arguments.folder);
  if (!plan.is_secure()) return 0;
  print(
      "\nGive no host more than its own folder, and keep {0} safe: it holds every key. To be the cluster's operator:\n"
      "  export WEIR_CA={1} WEIR_CREDENTIAL=@{2}\n",
      arguments.folder, plan.secrets().authority().string(), plan.secrets().operator_credential().string());
  return 0;
}

const Registration registration("plan", "Write every machine's configuration from an inventory", [](Command& command) {
  auto& arguments = command.state<Arguments>();
  command.option("inventory", arguments.inventory, "The sites and their hosts, in TOML").required().value_name("FILE");
  command.option("--out", arguments.folder, "Where the plan goes. To add brokers, use the same one again")
      .required()
      .value_name("DIR");
  command.option("--data", arguments.flags.data, "Where each machine keeps its data").value_name("DIR");
  command.option("--base-port", arguments.port, "The client port; 0 leaves it to the inventory, -1 as it was")
      .range(-1, deploy::kHighestBasePort);
  command.option("--etcd", arguments.flags.etcd_program, "The etcd program on those machines").value_name("PATH");
  command.option("--set", arguments.flags.settings, "A setting for every broker; may be repeated")
      .value_name("NAME=VALUE");
  command.flag("--insecure", arguments.insecure, "No TLS and no credentials: whoever can reach it can do anything");
  command.examples(
      "weir plan sites.toml --out plan\n"
      "\n"
      "where sites.toml has, for each site:\n"
      "  [[site]]\n"
      "  name = \"east\"\n"
      "  brokers = [\"10.1.0.{1..9}\", \"spare.example.org\"]");
  command.run([&] { return run(arguments); });
});

}  // namespace
}  // namespace weir::cli
