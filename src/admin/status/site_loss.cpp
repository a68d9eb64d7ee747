#include "admin/status/site_loss.h"

#include <fmt/format.h>

#include <map>
#include <set>

#include "admin/status/fields.h"

namespace weir::admin {
namespace {

/// The site is given by its name or its number.
const BrokerHealth* any_broker_of(const Health& health, std::string_view site) {
  auto found = std::ranges::find(health.brokers, site, &BrokerHealth::site_name);
  if (found == health.brokers.end())
    found = std::ranges::find(health.brokers, site, [](const BrokerHealth& one) { return std::to_string(one.site); });
  return found == health.brokers.end() ? nullptr : &*found;
}

}  // namespace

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
  const BrokerHealth* of_site = any_broker_of(health, site);
  if (!of_site) return Error{Code::invalid_name, fmt::format("the cluster has no site {}", site)};
  std::vector<std::string> names;
  for (const BrokerHealth& broker : health.brokers) {
    if (broker.retired) continue;
    if (broker.site == of_site->site && broker.up)
      return Error{Code::invalid_request,
                   fmt::format("{} of site {} is running, so nothing was done", broker.name, site)};
    if (std::ranges::count(list(broker.report, "sites_heard"), boost::json::value(of_site->site)) > 0)
      return Error{Code::invalid_request,
                   fmt::format("{} still hears site {}, so nothing was done", broker.name, site)};
    if (broker.site != of_site->site && !broker.up)
      return Error{Code::unavailable, fmt::format("{0} of site {1} does not answer either, so nothing was done; start "
                                                  "it, or retire it with weir drain {0} --retire",
                                                  broker.name, broker.site_name)};
    if (broker.site == of_site->site) names.push_back(broker.name);
  }
  return names;
}

Result<bool> is_lost_with_site(const Health& health, std::string_view site, const boost::json::value& placement) {
  const std::uint64_t given_up = any_broker_of(health, site)->site;
  const boost::json::array& holders = list(placement, "holders");
  bool had_copy = false;
  std::vector<std::string_view> absent;
  for (const BrokerHealth& broker : health.brokers) {
    const bool is_holder = std::ranges::count(holders, boost::json::value(broker.name)) > 0;
    // A rebuild of etcd without both holders leaves no record of them, and then any broker may be one.
    if (broker.site == given_up)
      had_copy |=
          holders.empty() ? text(placement, "home") == broker.name || text(placement, "home").empty() : is_holder;
    else if (!broker.up && (is_holder || holders.empty()))
      absent.push_back(broker.name);
  }
  if (!had_copy || absent.empty()) return had_copy;
  return Error{Code::unavailable, fmt::format("it is left alone, since a copy may be outside the site, on {}; start "
                                              "those, or give it up with weir recover --all --empty",
                                              fmt::join(absent, ", "))};
}

/// Brokers do not say how much of their memory is for sessions, so all of it counts.
void judge_room_for_a_lost_site(Health& health) {
  constexpr std::size_t kFewestSitesToGoOn = 3;
  if (!health.has_copies_in_two_sites) return;
  std::map<std::string, std::uint64_t> limit_of_site;
  std::uint64_t used = 0, limit = 0;
  for (const BrokerHealth& broker : health.brokers) {
    if (!broker.up || broker.draining) continue;
    const std::uint64_t own_limit = number(field(broker.report, "gauges"), "memory_limit_bytes");
    if (own_limit == 0) return;  // It has none.
    used += number(field(broker.report, "gauges"), "memory_used_bytes");
    limit += own_limit;
    limit_of_site[broker.site_name] += own_limit;
  }
  for (const auto& [site, lost] : limit_of_site)
    if (limit_of_site.size() >= kFewestSitesToGoOn && used > limit - lost)
      health.problems.push_back({Problem::About::risk, "",
                                 fmt::format("the other sites have too little memory to take over if site {} is lost; "
                                             "add brokers, or raise memory_limit",
                                             site)});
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
