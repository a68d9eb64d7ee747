#pragma once

#include "core/cluster/peers.h"
#include "core/cluster/placements.h"
#include "core/tenant/usage_node.h"
#include "protocol/peer_type.h"

namespace weir {

/// Tells each account what its tenant is using at all other brokers. Usage is added up over the tree that the first
/// stream's events come down, so it needs no links of its own. No request ever waits for it.
class UsageAggregator {
 public:
  struct Statement {
    static constexpr auto kType = wire::PeerType::usage;
    static constexpr int kFieldNumbers[] = {1, 2, 3, 4, 5};
    enum class Kind : std::uint8_t { joining, readings, leaving };
    Kind kind;
    std::uint32_t from_tier, to_tier;
    std::uint64_t bond;  ///< Chosen by the child when it joins, so that late words from an earlier bond are ignored.
    std::vector<Reading> readings;
  };

  UsageAggregator(Context& context, Peers& peers, Placements& placements);

  void receive(Link from, const Statement& statement);
  /// Passes on `Account::here`, at housekeeping.
  void work();

 private:
  /// Tiers are numbered as relays are, from the stream's primary at 0. Every broker is also a leaf, below them all.
  static constexpr std::uint32_t kLeaf = 3;
  static constexpr UsageNode::SideId kOwnAccounts = ~0ull, kParent = ~1ull;

  struct Bond {
    Link link;
    std::uint32_t tier = 0;
    std::uint64_t number = 0;
  };
  struct Node {
    UsageNode usage_node;
    std::map<UsageNode::SideId, Bond> bonds;
    Instant next_telling;
  };

  std::size_t count_tenants_in_use() const;
  void report_own_usage();
  void adopt(const std::vector<Reading>& elsewhere);
  void drop_dead_bonds(Node& node);
  Bond choose_parent(std::uint32_t tier);
  void set_parent(std::uint32_t tier, Bond parent);
  void tell(std::uint32_t tier);

  Context& context_;
  Peers& peers_;
  Placements& placements_;
  std::array<Node, kLeaf + 1> nodes_;
  std::map<std::string, Usage> reported_, elsewhere_;
  std::uint64_t bonds_made_ = 0;
  bool has_quotas_ = false;
};

}  // namespace weir
