#include "core/directory/witnesses.h"

#include <map>
#include <set>
#include <tuple>

namespace weir::directory {
namespace {

/// Six witnesses tolerate an old disk together with the loss of any two brokers, or of one site of three. More would
/// only add connections.
constexpr std::size_t kMostInOneGroup = 6, kMostInEachOfTwoGroups = 3;

bool is_at_least_half(std::size_t part, std::size_t whole) { return whole > 0 && 2 * part >= whole; }
bool is_more_than_half(std::size_t part, std::size_t whole) { return 2 * part > whole; }

bool has_quorum(const WitnessSet& set, const BrokerTest& has_replied, bool (*is_enough)(std::size_t, std::size_t)) {
  const auto group_has_quorum = [&](const std::vector<BrokerId>& group) {
    const std::size_t replies = std::ranges::count_if(group, std::cref(has_replied));
    return (set.confirms_by_majority ? is_more_than_half : is_enough)(replies, group.size());
  };
  return is_enough(std::ranges::count_if(set.groups, group_has_quorum), set.groups.size());
}

std::size_t most_in_one_site(const Membership& membership, const std::vector<BrokerId>& brokers) {
  std::map<std::uint32_t, std::size_t> in_site;
  std::size_t most = 0;
  for (const BrokerId broker : brokers) most = std::max(most, ++in_site[membership[broker].site]);
  return most;
}

/// If the brokers in service are on just two hosts, returns one that is draining on a third. Otherwise kNoBroker.
BrokerId draining_on_third_host(const Membership& membership, const std::vector<BrokerId>& brokers) {
  const auto host_of = [&](BrokerId broker) -> std::string_view {
    return membership[broker].machine.empty() ? membership[broker].name : membership[broker].machine;
  };
  std::set<std::string_view> in_service;
  for (const BrokerId broker : brokers)
    if (!membership[broker].draining) in_service.insert(host_of(broker));
  if (in_service.size() != 2) return kNoBroker;
  const auto found = std::ranges::find_if(brokers, [&](BrokerId one) { return !in_service.contains(host_of(one)); });
  return found == brokers.end() ? kNoBroker : *found;
}

}  // namespace

std::vector<BrokerId> WitnessSet::members() const {
  std::vector<BrokerId> members;
  for (const std::vector<BrokerId>& group : groups) members.insert(members.end(), group.begin(), group.end());
  return members;
}

bool WitnessSet::can_confirm(const BrokerTest& has_replied) const {
  return has_quorum(*this, has_replied, is_at_least_half);
}

bool WitnessSet::can_check(const BrokerTest& has_replied) const {
  return has_quorum(*this, has_replied, is_more_than_half);
}

bool WitnessSet::can_check_despite(BrokerId forgetful, const BrokerTest& has_replied) const {
  return !can_confirm([&](BrokerId broker) { return broker == forgetful || !has_replied(broker); });
}

bool WitnessSet::can_split() const {
  const auto is_even = [](const auto& items) { return !items.empty() && items.size() % 2 == 0; };
  return is_even(groups) || (!confirms_by_majority && std::ranges::any_of(groups, is_even));
}

bool Witnesses::can_confirm(const BrokerTest& has_replied) const {
  return current.can_confirm(has_replied) && (former.empty() || former.can_confirm(has_replied));
}

bool Witnesses::can_check(const BrokerTest& has_replied) const {
  return current.can_check(has_replied) && (former.empty() || former.can_check(has_replied));
}

bool Witnesses::can_check_despite(BrokerId forgetful, const BrokerTest& has_replied) const {
  return current.can_check_despite(forgetful, has_replied) && former.can_check_despite(forgetful, has_replied);
}

std::vector<BrokerId> Witnesses::all() const {
  std::vector<BrokerId> all = former.members();
  for (const BrokerId broker : current.members())
    if (std::ranges::count(all, broker) == 0) all.push_back(broker);
  return all;
}

std::vector<std::string> names_of(const Membership& membership, const std::vector<BrokerId>& brokers) {
  std::vector<std::string> names;
  for (const BrokerId broker : brokers)
    if (membership.has(broker)) names.push_back(membership[broker].name);
  return names;
}

Tolerance tolerance_of(const Membership& membership, const WitnessSet& set) {
  if (set.empty()) return {};
  Tolerance tolerance{true, true, true, true, true};
  for (const BrokerId lost : set.members()) {
    const auto is_another = [&](BrokerId broker) { return broker != lost; };
    const auto is_on_another_host = [&](BrokerId broker) {
      return broker != lost &&
             (membership[lost].machine.empty() || membership[broker].machine != membership[lost].machine);
    };
    const auto is_in_another_site = [&](BrokerId broker) { return membership[broker].site != membership[lost].site; };
    tolerance.checks_without_any_broker &= set.can_check(is_another);
    tolerance.confirms_without_any_host &= set.can_confirm(is_on_another_host);
    tolerance.checks_without_any_host &= set.can_check(is_on_another_host);
    tolerance.checks_without_any_site &= set.can_check(is_in_another_site);
    tolerance.confirms_without_any_site &= set.can_confirm(is_in_another_site);
  }
  return tolerance;
}

bool has_no_spare_in_service(const Membership& membership, const WitnessSet& set) {
  const auto is_retired = [&](BrokerId broker) { return membership[broker].retired; };
  const auto is_needed = [&](BrokerId failed) {
    return !set.can_check([&](BrokerId broker) { return broker != failed && !is_retired(broker); });
  };
  const std::vector<BrokerId> members = set.members();
  return std::ranges::any_of(members, is_retired) && std::ranges::any_of(members, is_needed);
}

bool is_better(const Membership& membership, const WitnessSet& one, const WitnessSet& other) {
  const auto merit_of = [&](const WitnessSet& set) {
    const std::vector<BrokerId> members = set.members();
    return std::tuple(tolerance_of(membership, set), members.size(), set.confirms_by_majority,
                      members.size() - most_in_one_site(membership, members));
  };
  return merit_of(one) > merit_of(other);
}

std::vector<BrokerId> possible_witnesses(const Membership& membership) {
  std::vector<BrokerId> brokers;
  for (std::uint32_t id = 0; id < membership.members.size(); ++id)
    if (!membership.members[id].retired) brokers.push_back(BrokerId{id});
  const auto is_draining = [&](BrokerId broker) { return membership[broker].draining; };
  const std::size_t in_service = brokers.size() - std::ranges::count_if(brokers, is_draining);
  if (in_service < 2) return brokers;  // No drain can finish, since every log needs two holders.
  const auto first_draining = std::ranges::find_if(brokers, is_draining);
  BrokerId third = draining_on_third_host(membership, brokers);
  if (third == kNoBroker && in_service < kFewestTolerantWitnesses && first_draining != brokers.end())
    third = *first_draining;
  std::erase_if(brokers, [&](BrokerId broker) { return is_draining(broker) && broker != third; });
  return brokers;
}

std::vector<BrokerId> spread_out(const Membership& membership, const std::vector<BrokerId>& candidates) {
  std::map<std::string_view, int> seen_on_host;
  std::map<std::pair<std::uint32_t, int>, int> seen_in_site;  // Counted afresh for each round of the hosts.
  std::map<std::tuple<int, int, std::uint32_t>, BrokerId> ranked;
  for (const BrokerId broker : candidates) {
    const Member& member = membership[broker];
    const int host_round = member.machine.empty() ? 0 : seen_on_host[member.machine]++;
    const int site_round = seen_in_site[{member.site, host_round}]++;
    ranked[{host_round, site_round, member.site}] = broker;
  }
  std::vector<BrokerId> order;
  for (const auto& [rank, broker] : ranked) order.push_back(broker);
  return order;
}

WitnessSet choose_witnesses(const Membership& membership, const std::vector<BrokerId>& candidates) {
  WitnessSet best;
  const auto consider = [&](const WitnessSet& set) {
    if (is_better(membership, set, best)) best = set;
  };
  std::vector<BrokerId> first_few;
  std::map<std::uint32_t, std::vector<BrokerId>> first_in_site;
  for (const BrokerId broker : spread_out(membership, candidates)) {
    if (auto& group = first_in_site[membership[broker].site]; group.size() < kMostInEachOfTwoGroups)
      group.push_back(broker);
    if (first_few.size() == kMostInOneGroup) continue;
    first_few.push_back(broker);
    if (first_few.size() < kMostInOneGroup) consider({{first_few}});
    if (first_few.size() > kFewestTolerantWitnesses && first_few.size() % 2 == 0)
      consider({.groups = {first_few}, .confirms_by_majority = true});
  }
  if (first_in_site.size() == 2) consider({{first_in_site.begin()->second, first_in_site.rbegin()->second}});
  return best;
}

}  // namespace weir::directory
