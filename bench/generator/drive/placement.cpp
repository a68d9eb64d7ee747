#include "bench/generator/drive/placement.h"

#include <algorithm>
#include <map>
#include <numeric>

namespace weir::bench {
namespace {

constexpr std::size_t kServersFromSite = 3;

/// Hands out the indices of those in a site, in turn.
class Dealer {
 public:
  template <class Sites>
  explicit Dealer(const Sites& sites) : count_(std::size(sites)) {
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
    const std::size_t first = deal(turns_[members.size() == count_ ? 0 : site]++, members.size());
    std::vector<std::size_t> hand;
    for (std::size_t i = 0; i <= spares && i < members.size(); ++i)
      hand.push_back(members[(first + i) % members.size()]);
    return hand;
  }

 private:
  std::size_t count_;
  std::vector<std::size_t> members_[kSites];
  std::size_t turns_[kSites] = {};
};

class Usher {
 public:
  explicit Usher(std::span<const BrokerAddress> brokers) : brokers_(brokers), dealer_(sites_of(brokers)) {}

  std::vector<std::string> servers_for(int site) {
    const std::vector<std::size_t> hand = dealer_.next(site, kServersFromSite - 1);
    std::vector<std::string> servers;
    for (const std::size_t index : hand) servers.push_back(brokers_[index].client);
    const auto afar =
        std::ranges::find_if(brokers_, [&](const auto& other) { return other.site != brokers_[hand[0]].site; });
    if (afar != brokers_.end() && std::ranges::count(servers, afar->client) == 0) servers.push_back(afar->client);
    return servers;
  }

 private:
  static std::vector<int> sites_of(std::span<const BrokerAddress> brokers) {
    std::vector<int> sites;
    for (const BrokerAddress& broker : brokers) sites.push_back(broker.site);
    return sites;
  }

  std::span<const BrokerAddress> brokers_;
  Dealer dealer_;
};

}  // namespace

Placement place(const Workload& workload, std::span<const BrokerAddress> brokers, bool connection_each,
                std::span<const int> shard_sites, int shard) {
  Placement placement;
  Dealer shards(shard_sites);
  const auto seat = [&](std::vector<Seat>& seats, int site, Seat offered) {
    const bool ours = shards.next(site)[0] == static_cast<std::size_t>(shard);
    if (ours) seats.push_back(std::move(offered));
    return ours;
  };

  Usher for_publishers(brokers), for_subscribers(brokers);
  for (std::uint32_t p = 0; p < workload.publishers.size(); ++p) {
    const int site = workload.publishers[p].site;
    seat(placement.publishers, site, {for_publishers.servers_for(site), {p}});
  }

  struct Firm {
    std::vector<std::string> servers;
    bool seated = false;
    std::optional<std::size_t> seat;  ///< If it is this shard's.
  };
  std::map<std::pair<int, int>, Firm> firms;
  for (std::uint32_t s = 0; s < workload.subscribers.size(); ++s) {
    const SubscriberPlan& plan = workload.subscribers[s];
    if (connection_each && !plan.stays_with_firm) {
      seat(placement.subscribers, plan.site, {for_subscribers.servers_for(plan.site), {s}});
      continue;
    }
    Firm& firm = firms[{plan.site, plan.firm}];
    if (firm.servers.empty()) firm.servers = for_subscribers.servers_for(plan.site);
    if (connection_each || plan.slow) {
      seat(placement.subscribers, plan.site, {firm.servers, {s}});
      continue;
    }
    if (!std::exchange(firm.seated, true) && seat(placement.subscribers, plan.site, {firm.servers}))
      firm.seat = placement.subscribers.size() - 1;
    if (firm.seat) placement.subscribers[*firm.seat].clients.push_back(s);
  }
  return placement;
}

}  // namespace weir::bench
