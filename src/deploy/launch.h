#pragma once

// Running a plan's processes in the foreground, until SIGINT or SIGTERM.

#include "deploy/inventory.h"

namespace weir::deploy {

/// Runs all of them on this machine, and writes cluster.json once every broker is ready. None is started twice.
[[nodiscard]] std::optional<Error> run_cluster(const Inventory& inventory, const std::filesystem::path& folder);

/// Runs those that belong on `host`, from a plan that has been written.
[[nodiscard]] std::optional<Error> run_node(const Inventory& inventory, const std::filesystem::path& folder,
                                            const std::string& host, bool restart);

}  // namespace weir::deploy
