#include "core/cluster/membership.h"

#include <algorithm>

namespace weir {

Shape Shape::suggested(std::uint32_t brokers, std::uint32_t sites) {
  const std::uint32_t per_site = std::max(1u, brokers / sites);
  // Every lane costs each edge a link, and every stream costs each fence a message, so both stay few. In a site of up
  // to four brokers, each leads one stream and is the relay of its lane, which saves those events a hop.
  const std::uint32_t lanes = std::min(per_site, 4u), streams_per_site = per_site < 40 ? lanes : 8;
  return {sites, sites * streams_per_site, lanes, per_site < 12 ? 4u : 2u};
}

BrokerId Membership::find(std::string_view name) const {
  const auto found = std::ranges::find(members, name, &Member::name);
  return found == members.end() ? kNoBroker : BrokerId(found - members.begin());
}

bool Membership::asks_for_two_sites() const {
  int lead = 0;
  for (const Member& member : members)
    if (!member.retired) lead += member.asks_for_two_sites ? 1 : -1;
  return lead > 0;
}

std::string Membership::name_of_site(std::uint32_t site) const {
  for (const Member& member : members)
    if (member.site == site && !member.site_name.empty()) return member.site_name;
  return std::to_string(site);
}

std::string Membership::name_of(LogId log) const {
  if (is_stream(log)) return "stream-" + std::to_string(raw(log));
  const std::uint32_t group = raw(log) - shape.streams;
  const BrokerId home{group / shape.groups_per_broker};
  return "sessions-" + (has(home) ? (*this)[home].name : "?") + "-" + std::to_string(group % shape.groups_per_broker);
}

}  // namespace weir
