#pragma once

#include <functional>
#include <vector>

#include "core/cluster/membership.h"

namespace weir::directory {

/// With fewer, a check needs every witness.
inline constexpr std::size_t kFewestTolerantWitnesses = 3;

using BrokerTest = std::function<bool(BrokerId)>;

/// A few brokers, and the rule for how many of them must reply to a poll. At least half *confirm* a write, and more
/// than half *check* etcd, so every check meets every confirmation in some broker.
///
/// Usually they are one group. If there are several, the same rule applies first within each group and then to the
/// groups, and so the two still meet. That lets each of two sites confirm without waiting for the other.
struct WitnessSet {
  static constexpr int kFieldNumbers[] = {1, 2};
  std::vector<std::vector<BrokerId>> groups;
  /// Just half of a group cannot confirm. In a group of four or six, a check and a confirmation then meet in two
  /// brokers, so one of those may have an old disk.
  bool confirms_by_majority = false;

  bool empty() const { return groups.empty(); }
  std::vector<BrokerId> members() const;
  bool can_confirm(const BrokerTest& has_replied) const;
  bool can_check(const BrokerTest& has_replied) const;
  /// Whether those that have replied include, for every confirmation, one of its witnesses other than `forgetful`.
  bool can_check_despite(BrokerId forgetful, const BrokerTest& has_replied) const;
  /// Whether two confirmations can have no witness in common.
  bool can_split() const;

  friend bool operator==(const WitnessSet&, const WitnessSet&) = default;
};

/// The brokers that remember etcd's newest write, so that no broker can overlook a loss of writes. They are named in
/// etcd's root, and so are the same for every broker. While they are being replaced, a poll needs both sets.
struct Witnesses {
  static constexpr int kFieldNumbers[] = {1, 2};
  WitnessSet current;
  WitnessSet former;  ///< Empty unless `current` is just replacing them.

  bool can_confirm(const BrokerTest& has_replied) const;
  bool can_check(const BrokerTest& has_replied) const;
  bool can_check_despite(BrokerId forgetful, const BrokerTest& has_replied) const;
  /// Those of both sets, each once, the former first.
  std::vector<BrokerId> all() const;
  bool includes(BrokerId broker) const { return std::ranges::count(all(), broker) > 0; }

  friend bool operator==(const Witnesses&, const Witnesses&) = default;
};

/// An id that the membership does not have yet is left out.
std::vector<std::string> names_of(const Membership& membership, const std::vector<BrokerId>& brokers);

/// Which failures a set of witnesses tolerates. The members are in order of importance, and greater is better.
struct Tolerance {
  bool checks_without_any_broker = false;
  bool confirms_without_any_host = false;
  bool checks_without_any_host = false;
  bool checks_without_any_site = false;
  bool confirms_without_any_site = false;

  friend auto operator<=>(const Tolerance&, const Tolerance&) = default;
};

Tolerance tolerance_of(const Membership& membership, const WitnessSet& set);

/// Whether the set includes a retired broker, and could not check etcd if one of its other members failed.
bool has_no_spare_in_service(const Membership& membership, const WitnessSet& set);

/// Whether `one` tolerates more than `other`, or else is larger, or else confirms by majority, or else is spread more
/// evenly over the sites.
bool is_better(const Membership& membership, const WitnessSet& one, const WitnessSet& other);

/// Every broker that is in service. If there are just two, or they are on just two hosts, a third that is draining is
/// added, which they can do without.
std::vector<BrokerId> possible_witnesses(const Membership& membership);

/// Orders the candidates round-robin by site, and so that no host appears twice before all have appeared once.
/// Otherwise their order is kept.
std::vector<BrokerId> spread_out(const Membership& membership, const std::vector<BrokerId>& candidates);

/// The best of these sets: the first one to six of spread_out(), or the first three in each site if there are two.
WitnessSet choose_witnesses(const Membership& membership, const std::vector<BrokerId>& candidates);

/// The best set if every broker is up.
inline Witnesses ideal_witnesses(const Membership& membership) {
  return {.current = choose_witnesses(membership, possible_witnesses(membership))};
}

}  // namespace weir::directory
