#include "core/cluster/site_distances.h"

#include <algorithm>

namespace weir {
namespace {

using RoundTripTable = std::vector<std::vector<Duration>>;
constexpr Duration kUnmeasured = Duration::max();

/// The shortest that either end has measured, or all zero if any pair of `sites` lacks one.
RoundTripTable round_trips_between(const Membership& membership, const std::vector<std::uint32_t>& sites) {
  const std::uint32_t count = membership.shape.sites;
  RoundTripTable table(count, std::vector(count, kUnmeasured));
  for (const Member& member : membership.members) {
    if (!member.is_in_service()) continue;
    const std::uint32_t from = member.site % count;
    for (std::uint32_t to = 0; to < std::min<std::size_t>(count, member.round_trips_us.size()); ++to)
      if (member.round_trips_us[to] != 0)
        table[from][to] = table[to][from] = std::min<Duration>(table[from][to], 1us * member.round_trips_us[to]);
  }
  for (const std::uint32_t from : sites)
    for (const std::uint32_t to : sites)
      if (from != to && table[from][to] == kUnmeasured) return RoundTripTable(count, std::vector<Duration>(count));
  return table;
}

}  // namespace

SiteDistances::SiteDistances(const Membership& membership) : nearest_(membership.shape.sites) {
  const std::uint32_t count = membership.shape.sites;
  std::vector<bool> is_in_service(count);
  for (const Member& member : membership.members)
    if (member.is_in_service()) is_in_service[member.site % count] = true;
  for (std::uint32_t site = 0; site < count; ++site)
    if (is_in_service[site]) sites_.push_back(site);

  const RoundTripTable table = round_trips_between(membership, sites_);
  std::vector<Duration> shortest(count, kUnmeasured);
  Duration shortest_of_all = kUnmeasured;
  for (const std::uint32_t from : sites_) {
    for (const std::uint32_t to : sites_)
      if (to != from) shortest[from] = std::min(shortest[from], table[from][to]);
    shortest_of_all = std::min(shortest_of_all, shortest[from]);
    for (std::uint32_t to = (from + 1) % count; to != from; to = (to + 1) % count)
      if (is_in_service[to] && !is_clearly_shorter(shortest[from], table[from][to])) nearest_[from].push_back(to);
  }
  for (const std::uint32_t site : sites_)
    if (sites_.size() > 1 && !is_clearly_shorter(shortest_of_all, shortest[site])) central_.push_back(site);
}

}  // namespace weir
