#pragma once

#include "core/broker/clients/load_balancer.h"
#include "core/cluster/placements.h"
#include "core/tenant/account.h"

namespace weir {

/// Spreads new names over the logs. The NameResolver owns it.
class LogChooser {
 public:
  LogChooser(const ClusterView& cluster, Placements& placements, const LoadBalancer& balancer)
      : cluster_(cluster), placements_(placements), balancer_(balancer) {}

  LogId choose_stream(const Account* account);
  /// Chooses among the session groups that this broker leads. Returns kNoLog if there are none.
  LogId choose_group(const Account* account, const std::vector<LogId>& led);

 private:
  /// How far a tenant has got. A client is told which log it has, so counters that tenants shared would tell each of
  /// them how many names the others were opening.
  struct RoundRobin {
    std::uint32_t streams = 0, groups = 0;
  };

  RoundRobin& round_robin_of(const Account* account);

  const ClusterView& cluster_;
  Placements& placements_;
  const LoadBalancer& balancer_;
  std::map<const Account*, RoundRobin> round_robins_;
};

}  // namespace weir
