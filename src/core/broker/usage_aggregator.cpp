#include "core/broker/usage_aggregator.h"

#include "base/check.h"

namespace weir {
namespace {

using Kind = UsageAggregator::Statement::Kind;

/// Least time between a node's tellings, so that it speaks once for many children.
constexpr Duration kPace = 50ms;
constexpr LogId kFirstStream{0};
/// Most modifies alter a filter's length a little, which is not worth telling every broker.
constexpr std::uint64_t kFilterBytesWorthTelling = 4096, kFilterWorkWorthTelling = 64;

/// What has no quota is not counted, and so costs no messages.
Usage worth_telling(const Account& account) {
  Usage usage = account.here;
  usage.filter_bytes -= usage.filter_bytes % kFilterBytesWorthTelling;
  usage.filter_work -= usage.filter_work % kFilterWorkWorthTelling;
  for (const Resource& resource : kResources)
    if (account.tenant.quotas.most.*resource.amount == 0) usage.*resource.amount = 0;
  return usage;
}

bool is_in_use(const Usage& usage) { return usage.connections > 0 && usage.sessions + usage.publishers > 0; }

}  // namespace

UsageAggregator::UsageAggregator(Context& context, Peers& peers, Placements& placements)
    : context_(context), peers_(peers), placements_(placements) {
  nodes_[kLeaf].usage_node.join(kOwnAccounts);
}

void UsageAggregator::receive(Link from, const Statement& statement) {
  if (statement.to_tier > kLeaf) return peers_.cut(from, "it spoke of a tier that does not exist");
  if (statement.kind > Kind::leaving) return peers_.cut(from, "it sent an unknown kind of usage statement");
  Node& node = nodes_[statement.to_tier];
  const bool is_from_child = statement.from_tier > statement.to_tier;
  const UsageNode::SideId side = is_from_child ? std::uint64_t{raw(from.peer)} << 32 | statement.from_tier : kParent;
  if (is_from_child && statement.kind == Kind::joining) {
    node.bonds[side] = {from, statement.from_tier, statement.bond};
    return node.usage_node.join(side);
  }
  const auto bond = node.bonds.find(side);
  if (bond == node.bonds.end() || bond->second.link != from || bond->second.number != statement.bond) return;
  if (statement.kind != Kind::leaving) return node.usage_node.hear(side, statement.readings);
  node.bonds.erase(bond);
  node.usage_node.leave(side);
}

void UsageAggregator::work() {
  if (context_.tenants.accounts.empty()) return;
  if (context_.clock.housekeeping && context_.tenants.accounts.have_news) report_own_usage();
  if (context_.clock.housekeeping) context_.tenants.accounts.has_several_in_use = count_tenants_in_use() > 1;
  for (std::uint32_t tier = kLeaf + 1; tier-- > 0;) {
    Node& node = nodes_[tier];
    if (context_.clock.housekeeping) {
      drop_dead_bonds(node);
      const bool is_needed = tier == kLeaf ? has_quotas_ : node.bonds.size() > node.bonds.count(kParent);
      set_parent(tier, is_needed && tier > 0 ? choose_parent(tier) : Bond{});
    }
    if (node.usage_node.has_news() && (tier == kLeaf || context_.clock.due(node.next_telling))) tell(tier);
  }
}

std::size_t UsageAggregator::count_tenants_in_use() const {
  std::size_t tenants = 0;
  for (const auto& [name, account] : context_.tenants.accounts)
    tenants += is_in_use(Usage(account.here) += account.elsewhere);
  for (const auto& [name, usage] : elsewhere_) tenants += is_in_use(usage);
  return tenants;
}

void UsageAggregator::report_own_usage() {
  const bool is_in_doubt = context_.clock.now < context_.tenants.accounts.in_doubt_until;
  context_.tenants.accounts.have_news = is_in_doubt;
  has_quotas_ = false;
  std::vector<Reading> readings;
  for (auto& [name, account] : context_.tenants.accounts) {
    const Quotas& quotas = account.tenant.quotas;
    has_quotas_ |= quotas.most != Usage{} || quotas.changes_per_second != 0 || quotas.limits_publishing() ||
                   quotas.lookups_per_second != 0;
    // For a tenant that the cluster had spoken of before this broker knew it.
    if (const auto heard = elsewhere_.extract(name)) account.elsewhere = heard.mapped();
    Usage& reported = reported_[name];
    const Usage usage = is_in_doubt ? reported : worth_telling(account);
    const Spending spent{account.changes.take_unreported_ns(), account.publishing.take_unreported_ns(),
                         account.lookups.take_unreported_ns(), account.placement_reads.take_unreported_ns()};
    if (std::exchange(reported, usage) != usage || spent != Spending{}) readings.push_back({name, usage, spent});
  }
  nodes_[kLeaf].usage_node.hear(kOwnAccounts, readings);
}

void UsageAggregator::adopt(const std::vector<Reading>& elsewhere) {
  for (const Reading& reading : elsewhere) {
    if (Account* account = context_.tenants.accounts.named(reading.tenant)) {
      elsewhere_.erase(reading.tenant);
      account->elsewhere = reading.usage;
      account->changes.owe(Duration(reading.spent.changes_ns), context_.clock.now);
      // A reading may come after its quota has been lifted.
      if (account->tenant.quotas.limits_publishing())
        account->publishing.owe(Duration(reading.spent.publishing_ns), context_.clock.now);
      account->lookups.owe(Duration(reading.spent.lookups_ns), context_.clock.now);
      account->placement_reads.owe(Duration(reading.spent.placement_reads_ns), context_.clock.now);
    } else {
      elsewhere_[reading.tenant] = reading.usage;
    }
  }
}

void UsageAggregator::drop_dead_bonds(Node& node) {
  std::erase_if(node.bonds, [&](const auto& bond) {
    if (peers_.is_alive(bond.second.link)) return false;
    node.usage_node.leave(bond.first);
    return true;
  });
}

UsageAggregator::Bond UsageAggregator::choose_parent(std::uint32_t tier) {
  const std::uint32_t above = tier == kLeaf ? context_.cluster.layout.relay_tiers(context_.cluster.self) : tier - 1;
  if (above == 0) return {peers_.reach_by_any_path(placements_.of(kFirstStream).primary), above};
  for (const BrokerId relay : context_.cluster.layout.relays(context_.cluster.self, /*lane=*/0, above))
    if (const Link link = peers_.reach(relay); link || !peers_.is_down(relay)) return {link, above};
  return {};
}

void UsageAggregator::set_parent(std::uint32_t tier, Bond parent) {
  Node& node = nodes_[tier];
  if (const auto found = node.bonds.find(kParent); found != node.bonds.end()) {
    const Bond old = found->second;
    if (old.link == parent.link && old.tier == parent.tier) return;
    peers_.send(old.link, Statement{Kind::leaving, tier, old.tier, old.number});
    node.bonds.erase(found);
    node.usage_node.leave(kParent);
  }
  if (!parent.link) return;
  WEIR_CHECK(parent.tier < tier);  // Or usage would go round in a circle.
  parent.number = ++bonds_made_;
  node.bonds[kParent] = parent;
  node.usage_node.join(kParent);
  peers_.send(parent.link, Statement{Kind::joining, tier, parent.tier, parent.number});
}

void UsageAggregator::tell(std::uint32_t tier) {
  Node& node = nodes_[tier];
  node.next_telling = context_.clock.now + kPace;
  node.usage_node.tell([&](UsageNode::SideId side, std::vector<Reading> readings) {
    if (side == kOwnAccounts) return adopt(readings);
    const Bond& bond = node.bonds.at(side);
    peers_.send(bond.link, Statement{Kind::readings, tier, bond.tier, bond.number, std::move(readings)});
  });
}

}  // namespace weir
