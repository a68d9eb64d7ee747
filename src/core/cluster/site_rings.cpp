#include "core/cluster/site_rings.h"

#include <algorithm>
#include <map>
#include <optional>

namespace weir {

SiteRings::SiteRings(Membership membership) : membership_(std::move(membership)), rings_(membership_.shape.sites) {
  const std::uint32_t count = membership_.members.size();
  std::map<std::string_view, std::uint32_t> first_on_machine;
  std::vector<std::uint32_t> brokers_on_machine(count), nth_on_machine(count);
  for (std::uint32_t id = 0; id < count; ++id) {
    const Member& member = membership_.members[id];
    const std::uint32_t machine =
        member.machine.empty() ? id : first_on_machine.try_emplace(member.machine, id).first->second;
    machines_.push_back(machine);
    nth_on_machine[id] = brokers_on_machine[machine]++;
    rings_[site_of(BrokerId{id})].push_back(BrokerId{id});
  }
  slots_.resize(count);
  for (std::vector<BrokerId>& ring : rings_) {
    std::ranges::sort(ring, {},
                      [&](BrokerId broker) { return std::pair(nth_on_machine[raw(broker)], machine_of(broker)); });
    for (std::uint32_t slot = 0; slot < ring.size(); ++slot) slots_[raw(ring[slot])] = slot;
  }
}

void SiteRings::extend(std::vector<BrokerId>& list, const std::vector<BrokerId>& ring, std::size_t start,
                       std::size_t count) const {
  for (; count > 0; --count) {
    std::optional<BrokerId> best;
    std::ptrdiff_t fewest = std::ssize(list) + 1;
    for (std::size_t step = 0; step < ring.size() && fewest > 0; ++step) {
      const BrokerId broker = ring[(start + step) % ring.size()];
      if (!membership_[broker].is_in_service() || std::ranges::count(list, broker)) continue;
      const auto beside = std::ranges::count_if(list, [&](BrokerId listed) { return share_a_machine(listed, broker); });
      if (beside >= fewest) continue;
      best = broker;
      fewest = beside;
    }
    if (!best) return;
    list.push_back(*best);
  }
}

void SiteRings::add_other_sites(std::vector<BrokerId>& list, std::uint32_t site, std::size_t start) const {
  constexpr std::size_t kChoicesInEachOtherSite = 2;
  for (std::size_t step = 1; step < rings_.size(); ++step)
    extend(list, rings_[(site + step) % rings_.size()], start, kChoicesInEachOtherSite);
}

}  // namespace weir
