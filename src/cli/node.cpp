#include "cli/command.h"
#include "deploy/launch.h"
#include "deploy/plan.h"

namespace weir::cli {
namespace {

struct Arguments {
  std::string folder, host, data, etcd;
  bool no_restart = false, insecure = false;
};

int run(const Arguments& arguments) {
  auto inventory = deploy::Plan::read(arguments.folder);
  if (!inventory) return fail(inventory.error());
  if (!arguments.data.empty()) inventory->data = arguments.data;
  if (!arguments.etcd.empty()) inventory->etcd_program = arguments.etcd;
  using Security = deploy::Inventory::Security;
  if (arguments.insecure && inventory->security == Security::tls)
    return fail({Code::invalid_config, "this plan is secure; for one that is not, use weir plan --insecure"});
  if (arguments.insecure) inventory->security = Security::none;
  const auto error = deploy::run_node(*inventory, arguments.folder, arguments.host, !arguments.no_restart);
  return error ? fail(*error) : 0;
}

const Registration registration("node", "Run this machine's part of a plan", [](Command& command) {
  auto& arguments = command.state<Arguments>();
  command.option("--plan", arguments.folder, "What `weir plan` wrote").required().value_name("DIR");
  command.option("--host", arguments.host, "This machine, as the inventory names it").required().value_name("HOST");
  command.option("--data", arguments.data, "Keep data here, whatever the plan says").value_name("DIR");
  command.option("--etcd", arguments.etcd, "The etcd program").value_name("PATH").environment("WEIR_ETCD");
  command.flag("--no-restart", arguments.no_restart, "Leave a process that ends stopped");
  command.flag("--insecure", arguments.insecure, "Allow no security beyond loopback, as weir plan --insecure does");
  command.examples("weir node --plan /etc/weir --host 10.1.0.4");
  command.run([&] { return run(arguments); });
});

}  // namespace
}  // namespace weir::cli
