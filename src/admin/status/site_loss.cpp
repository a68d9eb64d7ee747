#include "admin/status/site_loss.h"

#include <fmt/format.h>

#include <map>
#include <set>

namespace weir::admin {

std::string describe_copies(bool are_in_two_sites, std::size_t sites) {
  if (sites < 2) return "Copies are in one site, and there is no other. Losing it would lose everything.";
  if (!are_in_two_sites)
    return "Copies are in one site (copies=one-site). While a site is down, changes of filter wait everywhere. Losing "
           "it "
           "for good would lose its sessions, and its events that have not been delivered.";
  if (sites == 2)
    return "Copies are in two sites (copies=two-sites). Losing a site would lose nothing, but with no third site all "
           "would wait until it returns or is given up.";
  return "Copies are in two sites (copies=two-sites). Losing any one site would lose nothing, and the others would "
         "carry "
         "on by themselves.";
}

std::string describe_copies(const Health& health) {
  std::set<std::uint64_t> sites;
  for (const BrokerHealth& broker : health.brokers)
    if (broker.up && !broker.draining && !broker.retired) sites.insert(broker.site);
  return describe_copies(health.has_copies_in_two_sites, sites.size());
}

void judge_sites(Health& health) {
  std::map<std::string, bool> is_up;
  for (const BrokerHealth& broker : health.brokers)
    if (!broker.retired) is_up[broker.site_name] |= broker.up;
  if (std::ranges::none_of(is_up, [](const auto& site) { return site.second; })) return;
  for (const auto& [site, up] : is_up) {
    if (up) continue;
    health.problems.push_back(
        {Problem::About::risk, "",
         fmt::format("site {0} is down or cut off; if it is stopped for good, give it up with weir recover --site {0}, "
                     "which {1}",
                     site,
                     health.has_copies_in_two_sites ? "loses nothing that has a copy elsewhere"
                                                    : "loses its sessions and its undelivered events")});
  }
}

Result<std::vector<std::string>> brokers_to_give_up(const Health& health, std::string_view site) {
  auto of_site = std::ranges::find(health.brokers, site, &BrokerHealth::site_name);
  if (of_site == health.brokers.end())
    of_site = std::ranges::find(health.brokers, site, [](const BrokerHealth& one) { return std::to_string(one.site); });
  if (of_site == health.brokers.end())
    return Error{Code::invalid_name, fmt::format("the cluster has no site {}", site)};
  std::vector<std::string> names;
  for (const BrokerHealth& broker : health.brokers) {
    if (broker.retired) continue;
    if (broker.site == of_site->site && broker.up)
      return Error{Code::invalid_request,
                   fmt::format("{} of site {} is running, so nothing was done", broker.name, site)};
    if (broker.site != of_site->site && !broker.up)
      return Error{Code::unavailable, fmt::format("{0} of site {1} does not answer either, so nothing was done; start "
                                                  "it, or retire it with weir drain {0} --retire",
                                                  broker.name, broker.site_name)};
    if (broker.site == of_site->site) names.push_back(broker.name);
  }
  return names;
}

void judge_copies(Health& health) {
  std::vector<std::string_view> dissenters;
  std::size_t brokers = 0;
  for (const BrokerHealth& broker : health.brokers) {
    if (broker.retired) continue;
    ++brokers;
    if (broker.asks_for_two_sites != health.has_copies_in_two_sites) dissenters.push_back(broker.name);
  }
  if (dissenters.empty()) return;
  if (2 * dissenters.size() > brokers)
    return health.warnings.push_back("copies=two-sites is not in force, because only one site has a broker in service");
  health.warnings.push_back(
      fmt::format("copies={} is not in force, because it takes most brokers, and was given only to {}",
                  health.has_copies_in_two_sites ? "one-site" : "two-sites", fmt::join(dissenters, ", ")));
}

}  // namespace weir::admin
