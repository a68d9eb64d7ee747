#include "tools/deploy/warnings.h"

#include <fmt/core.h>

namespace weir::deploy {

std::vector<std::string> warnings_about(const Inventory& inventory) {
  std::set<std::string> machines;
  std::vector<std::set<std::string>> machines_in_site(inventory.sites.size());
  for (const server::BrokerSpec& broker : inventory.brokers) {
    machines.insert(broker.machine);
    machines_in_site[broker.site].insert(broker.machine);
  }
  if (machines.size() == 1) {
    return {
        fmt::format("every broker is on the host {}, so the two copies of a log cannot be kept apart. Losing that "
                    "host's disks loses acknowledged events and sessions.",
                    *machines.begin())};
  }

  std::vector<std::string> warnings;
  if (machines.size() == 2) {
    warnings.emplace_back(
        "the brokers are on only two hosts. Losing one loses no data, but may stop the other until an operator says "
        "that it is gone. It takes brokers on three hosts to fail over unaided.");
  }
  for (std::size_t site = 0; site < inventory.sites.size(); ++site) {
    if (machines_in_site[site].size() > 1 || inventory.asks_for_two_sites()) continue;
    warnings.push_back(
        fmt::format("site {} has only the host {}, so its logs keep their second copy in another site, and "
                    "their acknowledgements wait for that round trip.",
                    inventory.sites[site], *machines_in_site[site].begin()));
  }
  std::map<std::string, std::size_t> members_on;
  for (const Inventory::EtcdMember& member : inventory.etcd) ++members_on[inventory.machine_of(member.client)];
  if (inventory.asks_for_two_sites()) {
    for (std::size_t site = 0; site < inventory.sites.size(); ++site)
      if (2 * std::ranges::count(inventory.etcd, site, &Inventory::EtcdMember::site) >= std::ssize(inventory.etcd))
        warnings.push_back(
            fmt::format("etcd has no majority without site {}, so the others cannot carry on while that is down. That "
                        "takes etcd members in three sites.",
                        inventory.sites[site]));
  }
  for (const auto& [machine, members] : members_on) {
    if (2 * members < inventory.etcd.size()) continue;
    warnings.push_back(
        fmt::format("etcd has no majority without the host {}, so nothing fails over while that host is "
                    "down. That takes etcd members on three hosts.",
                    machine));
  }
  return warnings;
}

}  // namespace weir::deploy
