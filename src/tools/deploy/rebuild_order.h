#pragma once

#include <set>

#include "base/time.h"
#include "ports/store.h"
#include "weir/error.h"

namespace weir::deploy {

/// Orders a rebuild by a record in etcd, which brokers obey even while they can admit nobody. It waits for the rebuild,
/// and returns the new generation. `store` comes from connect_to_etcd(). `on_waiting` is told the reason for each wait.
Result<std::uint64_t> rebuild_by_order(Store& store, const std::set<std::string>& without, Instant deadline,
                                       const std::function<void(const std::string&)>& on_waiting);

}  // namespace weir::deploy
