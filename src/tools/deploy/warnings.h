#pragma once

#include "tools/deploy/inventory.h"

namespace weir::deploy {

/// What the operator should know about losing one of this cluster's machines, in plain sentences.
std::vector<std::string> warnings_about(const Inventory& inventory);

}  // namespace weir::deploy
