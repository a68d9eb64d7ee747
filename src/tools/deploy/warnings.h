#pragma once

#include "tools/deploy/inventory.h"

namespace weir::deploy {

inline constexpr const char* kEtcdGainsTls =
    "this cluster's etcd has asked for no certificate, so a web page could write to it. In this plan it does. Copy "
    "every host's folder, and then restart every node, since hosts with the old folder and the new cannot share an "
    "etcd.";

/// What the operator should know about losing one of this cluster's machines, in plain sentences.
std::vector<std::string> warnings_about(const Inventory& inventory);

}  // namespace weir::deploy
