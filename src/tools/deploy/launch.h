#pragma once

// Running a plan's processes in the foreground, until SIGINT or SIGTERM.

#include "tools/deploy/host_folder.h"

namespace weir::deploy {

/// Runs every process on this machine, and writes cluster.json once every broker is ready. It restarts none.
[[nodiscard]] std::optional<Error> run_cluster(const Inventory& inventory, const std::filesystem::path& folder);

/// Runs the processes of one host.
[[nodiscard]] std::optional<Error> run_node(const HostFolder& folder, const HostFolder::Contents& contents,
                                            bool restart);

}  // namespace weir::deploy
