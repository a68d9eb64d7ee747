#pragma once

// Running a plan's processes in the foreground, until SIGINT or SIGTERM.

#include "tools/deploy/host_folder.h"

namespace weir::deploy {

/// Runs all of them on this machine, and writes cluster.json once every broker is ready. None is started twice.
[[nodiscard]] std::optional<Error> run_cluster(const Inventory& inventory, const std::filesystem::path& folder);

/// Runs those of one host.
[[nodiscard]] std::optional<Error> run_node(const HostFolder& folder, const HostFolder::Contents& contents,
                                            bool restart);

}  // namespace weir::deploy
