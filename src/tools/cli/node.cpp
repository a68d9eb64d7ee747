#include "tools/cli/command.h"
#include "tools/deploy/launch.h"

namespace weir::cli {
namespace {

struct Arguments {
  std::string folder, host, data, etcd;
  /// `no_restart` leaves a process that ends stopped, so that a test or another supervisor decides when it comes back.
  /// It is off because a broker that crashed should return by itself. Nothing was measured, and it has no journal
  /// entry. `insecure` is as `weir plan --insecure`. The comment on server::Config::insecure has the gain and the risk
  /// (journal/security.md).
  bool no_restart = false, insecure = false;
};

int run(const Arguments& arguments) {
  const auto folder = deploy::HostFolder::find(arguments.folder, arguments.host);
  if (!folder) return fail(folder.error());
  auto contents = folder->read_contents();
  if (!contents) return fail(contents.error());
  deploy::RunOptions& options = contents->options;
  if (!arguments.data.empty()) options.data = std::filesystem::absolute(arguments.data).lexically_normal();
  if (!arguments.etcd.empty()) options.etcd_program = arguments.etcd;
  using Security = deploy::Inventory::Security;
  if (arguments.insecure && options.security == Security::tls)
    return fail({Code::invalid_config, "this plan is secure; for one that is not, use weir plan --insecure"});
  if (arguments.insecure) options.security = Security::none;
  const auto error = deploy::run_node(*folder, *contents, !arguments.no_restart);
  return error ? fail(*error) : 0;
}

const Registration registration("node", "Run this machine's part of a plan", [](Command& command) {
  auto& arguments = command.state<Arguments>();
  command.option("--plan", arguments.folder, "This host's folder of what `weir plan` wrote, or all of it")
      .required()
      .value_name("DIR");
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
