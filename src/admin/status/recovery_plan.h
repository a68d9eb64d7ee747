#pragma once

#include "admin/status/health.h"

namespace weir::admin {

/// One order of `weir recover --all`.
struct PlannedRecovery {
  std::string log, broker;
  bool empty = false;  ///< No copy in reach has all that was saved.
  /// The broker may accept an order without `empty` all the same, if its copy is older or lacks only damaged entries.
  bool may_do = false;
  /// The broker with the next best older copy, if any. That will do if the best ends with entries that a failover
  /// abandoned.
  std::string runner_up = {};

  friend bool operator==(const PlannedRecovery&, const PlannedRecovery&) = default;
};

/// Whether some broker in reach can go on with the log by itself.
bool is_working(const Health& health, const std::string& log);

/// Finds every log that no broker in reach can go on with by itself. Each is given to the broker with its best copy, or
/// else to the one that has the most of it. Those of which nothing is left are spread over the brokers in service.
std::vector<PlannedRecovery> plan_recoveries(const Health& health);

}  // namespace weir::admin
