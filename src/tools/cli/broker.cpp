#include "runtime/heap/heap.h"
#include "server/security.h"
#include "server/serve.h"
#include "tools/cli/command.h"
#include "tools/deploy/broker_file.h"

namespace weir::cli {
namespace {

struct Arguments {
  std::string config, data;
  std::vector<std::string> settings;
  /// `insecure` sets server::Config::insecure, whose comment has the gain and the risk (journal/security.md).
  bool check = false, insecure = false;
};

int run(const Arguments& arguments) {
  auto config = deploy::read_broker_file(arguments.config, arguments.settings);
  if (!config) return fail(config.error());
  config->insecure |= arguments.insecure;
  if (arguments.check) {
    const auto tls = server::prepare_security(*config);
    return tls ? 0 : fail(tls.error());
  }
  if (!arguments.data.empty()) config->data = arguments.data;
  heap::start_prefaulting();
  const auto error = server::serve(*config);
  return error ? fail(*error) : 0;
}

const Registration registration("broker", "Run one broker", [](Command& command) {
  auto& arguments = command.state<Arguments>();
  command.option("--config", arguments.config, "Its configuration, in TOML").required().value_name("FILE");
  command.option("--data", arguments.data, "Keep its data here, whatever the file says").value_name("DIR");
  command.option("--set", arguments.settings, "Override a setting; may be repeated").value_name("NAME=VALUE");
  command.flag("--insecure", arguments.insecure, "Listen beyond loopback even if the file sets up no security");
  command.flag("--check", arguments.check, "Only check the configuration");
  command.examples("weir broker --config /etc/weir/brokers/a1.toml");
  command.run([&] { return run(arguments); });
});

}  // namespace
}  // namespace weir::cli
