#pragma once

#include <cstdlib>

#include "tools/cli/command.h"

namespace weir::cli {

/// How a command gets into a secure cluster.
struct SecurityFlags {
  std::string ca, credential;

  void declare(Command& command) {
    command.option("--ca", ca, "Use TLS, and trust this authority (default: $WEIR_CA)").value_name("FILE");
    command.option("--credential", credential, "The tenant's credential, or @FILE (default: $WEIR_CREDENTIAL)")
        .value_name("TEXT");
  }

  /// Puts them in the environment, where every client of this process and its children finds them.
  void apply() const {
    if (!ca.empty()) setenv("WEIR_CA", ca.c_str(), 1);
    if (!credential.empty()) setenv("WEIR_CREDENTIAL", credential.c_str(), 1);
  }
};

}  // namespace weir::cli
