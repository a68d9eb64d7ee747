#pragma once

#include "tools/deploy/inventory.h"

namespace weir::deploy {

inline constexpr const char* kEtcdWithoutTls =
    "this cluster's etcd asks for no certificate, so a web page can write to it. To change that, set `etcd_tls = true` "
    "and `etcd_plain_peers = true` in the plan's inventory.toml, run this command again, copy the folders, and restart "
    "every node.";

/// What the operator should know about losing one of this cluster's machines, in plain sentences.
std::vector<std::string> warnings_about(const Inventory& inventory);

}  // namespace weir::deploy
