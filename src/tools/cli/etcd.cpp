#include "tools/cli/command.h"
#include "tools/deploy/etcd_file.h"
#include "tools/etcd_launcher/launcher.h"

namespace weir::cli {
namespace {

struct Arguments {
  std::string config, data, program;
  /// Sets launcher::Config::insecure, whose comment has the gain and the risk
  /// (journal/bugs/etcd-alone-listens-without-security.md).
  bool insecure = false;
};

int run(const Arguments& arguments) {
  auto config = deploy::read_etcd_file(arguments.config);
  if (!config) return fail(config.error());
  if (!arguments.data.empty()) config->data = arguments.data;
  if (!arguments.program.empty()) config->program = arguments.program;
  config->insecure |= arguments.insecure;
  return fail(launcher::launch(*config));
}

const Registration registration("etcd", "Run one etcd member, rejoining the others if need be", [](Command& command) {
  auto& arguments = command.state<Arguments>();
  command.option("--config", arguments.config, "Its configuration, in TOML").required().value_name("FILE");
  command.option("--data-dir", arguments.data, "Keep its data here, whatever the file says").value_name("DIR");
  command.option("--etcd", arguments.program, "The etcd program, whatever the file says").value_name("PATH");
  command.flag("--insecure", arguments.insecure, "Listen beyond loopback even if the file sets up no security");
  command.examples("weir etcd --config /etc/weir/etcd/etcd-1.toml");
  command.run([&] { return run(arguments); });
});

}  // namespace
}  // namespace weir::cli
