#include "bench/generator/drive/assignment.h"

#include <algorithm>
#include <map>
#include <numeric>

namespace weir::bench {
namespace {

constexpr std::size_t kServersFromSite = 3;

/// Chooses among the brokers or shards of a site in rotation, and yields their indices.
class SiteRotation {
 public:
  template <class Sites>
  explicit SiteRotation(const Sites& sites) : count_(std::size(sites)) {
    for (int site = 0; site < kSites; ++site) {
      for (std::size_t i = 0; i < count_; ++i)
        if (sites[i] == site) members_[site].push_back(i);
      if (!members_[site].empty()) continue;
      members_[site].resize(count_);
      std::iota(members_[site].begin(), members_[site].end(), 0);
    }
  }

  /// The one whose turn it is, then up to `spares` more.
  std::vector<std::size_t> next(int site, std::size_t spares = 0) {
    const std::vector<std::size_t>& members = members_[site];
    const std::size_t first = round_robin(turns_[members.size() == count_ ? 0 : site]++, members.size());
    std::vector<std::size_t> chosen;
    for (std::size_t i = 0; i <= spares && i < members.size(); ++i)
      chosen.push_back(members[(first + i) % members.size()]);
    return chosen;
  }

 private:
  std::size_t count_;
  std::vector<std::size_t> members_[kSites];
  std::size_t turns_[kSites] = {};
};

/// Chooses the addresses that a connection may use: a few brokers in its site, and one in another.
class BrokerChooser {
 public:
  explicit BrokerChooser(std::span<const BrokerAddress> brokers) : brokers_(brokers), rotation_(sites_of(brokers)) {}

  std::vector<std::string> servers_for(int site) {
    const std::vector<std::size_t> chosen = rotation_.next(site, kServersFromSite - 1);
    std::vector<std::string> servers;
    for (const std::size_t index : chosen) servers.push_back(brokers_[index].client);
    const auto remote =
        std::ranges::find_if(brokers_, [&](const auto& other) { return other.site != brokers_[chosen[0]].site; });
    if (remote != brokers_.end() && std::ranges::count(servers, remote->client) == 0) servers.push_back(remote->client);
    return servers;
  }

 private:
  static std::vector<int> sites_of(std::span<const BrokerAddress> brokers) {
    std::vector<int> sites;
    for (const BrokerAddress& broker : brokers) sites.push_back(broker.site);
    return sites;
  }

  std::span<const BrokerAddress> brokers_;
  SiteRotation rotation_;
};

}  // namespace

Assignment assign_clients(const Workload& workload, std::span<const BrokerAddress> brokers, bool connection_each,
                          std::span<const int> shard_sites, int shard) {
  Assignment assignment;
  SiteRotation shards(shard_sites);
  const auto assign = [&](std::vector<ConnectionPlan>& connections, int site, ConnectionPlan offered) {
    const bool ours = shards.next(site)[0] == static_cast<std::size_t>(shard);
    if (ours) connections.push_back(std::move(offered));
    return ours;
  };

  BrokerChooser for_publishers(brokers), for_subscribers(brokers);
  for (std::uint32_t p = 0; p < workload.publishers.size(); ++p) {
    const int site = workload.publishers[p].site;
    assign(assignment.publishers, site, {for_publishers.servers_for(site), {p}});
  }

  struct Firm {
    std::vector<std::string> servers;
    bool assigned = false;
    std::optional<std::size_t> connection;  ///< If it is this shard's.
  };
  std::map<std::pair<int, int>, Firm> firms;
  for (std::uint32_t s = 0; s < workload.subscribers.size(); ++s) {
    const SubscriberPlan& plan = workload.subscribers[s];
    if (connection_each && !plan.stays_with_firm) {
      assign(assignment.subscribers, plan.site, {for_subscribers.servers_for(plan.site), {s}});
      continue;
    }
    Firm& firm = firms[{plan.site, plan.firm}];
    if (firm.servers.empty()) firm.servers = for_subscribers.servers_for(plan.site);
    if (connection_each || plan.slow) {
      assign(assignment.subscribers, plan.site, {firm.servers, {s}});
      continue;
    }
    if (!std::exchange(firm.assigned, true) && assign(assignment.subscribers, plan.site, {firm.servers}))
      firm.connection = assignment.subscribers.size() - 1;
    if (firm.connection) assignment.subscribers[*firm.connection].clients.push_back(s);
  }
  return assignment;
}

}  // namespace weir::bench
