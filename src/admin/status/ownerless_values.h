#pragma once

#include "admin/status/observer.h"
#include "base/time.h"

namespace weir::admin {

/// How many last values each publisher's name has of which nobody can tell which tenant published them.
using OwnerlessValues = std::map<std::string, std::uint64_t>;

/// Asks the primary of every stream of a secure cluster, and fails if one has not answered within `patience`.
Result<OwnerlessValues> find_ownerless_values(Observer& cluster, Duration patience);

}  // namespace weir::admin
