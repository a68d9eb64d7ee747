#pragma once

// One etcd member's configuration file, for `weir etcd`. docs/settings.md describes it.

#include "tools/etcd_launcher/config.h"

namespace weir::deploy {

inline constexpr std::uint32_t kMostEtcdMoves = 1'000'000;

/// Paths in the file are relative to its folder.
Result<launcher::Config> read_etcd_file(const std::filesystem::path& file);

std::string to_toml(const launcher::Config& config);

}  // namespace weir::deploy
