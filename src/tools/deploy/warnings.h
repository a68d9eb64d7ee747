#pragma once

#include "tools/deploy/inventory.h"

namespace weir::deploy {

inline constexpr const char* kEtcdGainsTls =
    "this cluster's etcd has asked for no certificate, so a web page could write to it. In this plan it does. Copy "
    "every host's folder and restart its node. Take the hosts of etcd last, since a broker with the old folder cannot "
    "use a member with the new one.";

/// What the operator should know about losing one of this cluster's machines, in plain sentences.
std::vector<std::string> warnings_about(const Inventory& inventory);

}  // namespace weir::deploy
