#pragma once

#include "tools/deploy/inventory.h"

namespace weir::deploy {

inline constexpr const char* kEtcdWithoutTls =
    "this cluster's etcd asks for no certificate, so a web page can write to it. To change that, wait until weir "
    "status "
    "exits 0, stop the cluster, move the data folders of etcd aside, set `etcd_tls = true` in the plan's "
    "inventory.toml, "
    "and run this command again. The brokers then rebuild etcd.";

/// What the operator should know about losing one of this cluster's machines, in plain sentences.
std::vector<std::string> warnings_about(const Inventory& inventory);

}  // namespace weir::deploy
