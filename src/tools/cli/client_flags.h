#pragma once

#include "tools/cli/security_flags.h"
#include "weir/client.h"

namespace weir::cli {

/// The options of every command that talks to a cluster.
struct ClientFlags {
  std::vector<std::string> servers;
  bool json = false;
  SecurityFlags security;

  void declare(Command& command) {
    command.option("-s,--server", servers, "Brokers to try, best first (default: a cluster on this machine)")
        .comma_separated()
        .value_name("HOST:PORT,...")
        .environment("WEIR_SERVER");
    security.declare(command);
    command.flag("--json", json, "Print JSON, for scripts");
  }

  ClientOptions options() const {
    // The default is a few brokers of `weir up`, since one may be dead, and then a `weir broker` with default settings.
    static const std::vector<std::string> kLocal{"127.1.0.1:7400", "127.1.0.2:7400", "127.2.0.1:7400",
                                                 "127.0.0.1:7400"};
    security.apply();
    return {.servers = servers.empty() ? kLocal : servers};
  }
};

inline Timeout seconds(double count) {
  return std::chrono::duration_cast<Timeout>(std::chrono::duration<double>(count));
}

}  // namespace weir::cli
