#include "core/broker/usage_aggregator.h"

#include "base/check.h"
#include "core/cluster/settings.h"

namespace weir {
namespace {

using Kind = UsageAggregator::UsageReport::Kind;

/// The least time between a node's updates, so that one message covers the changes of many children.
constexpr Duration kUpdateInterval = 50ms;
constexpr LogId kFirstStream{0};
/// Usage is rounded down to these steps, because most modifications alter a filter too little to be worth reporting.
constexpr std::uint64_t kFilterBytesStep = 4096, kFilterWorkStep = 64;

/// A resource that has no quota is reported as zero, so that it causes no messages.
Usage usage_to_report(const Account& account, Usage usage) {
  usage.filter_bytes -= usage.filter_bytes % kFilterBytesStep;
  usage.filter_work -= usage.filter_work % kFilterWorkStep;
  for (const Resource& resource : kResources)
    if (account.tenant.quotas.most.*resource.amount == 0) usage.*resource.amount = 0;
  return usage;
}

/// Usage that is not being reported just now counts as reserved, so that nobody else takes its room.
Tally tally_of(const Usage& reported, const Account& account) {
  const Usage used = usage_to_report(account, account.usage_here());
  Usage reserved = usage_to_report(account, account.reservation.ceiling());
  for (const Resource& resource : kResources) {
    const auto amount = resource.amount;
    reserved.*amount = std::max({reserved.*amount, used.*amount, reported.*amount}) - reported.*amount;
  }
  reserved.connections = 0;
  return {reserved, account.reservation.is_short(), account.fatal_sessions};
}

bool is_in_use(const Usage& usage) { return usage.connections > 0 && usage.sessions + usage.publishers > 0; }

}  // namespace

UsageAggregator::UsageAggregator(Context& context, Peers& peers, Placements& placements)
    : context_(context), peers_(peers), placements_(placements) {
  nodes_[kLeaf].usage_node.join(kOwnAccounts);
  context.tenants.accounts.needs_reservations = true;
}

void UsageAggregator::receive(Link from, const UsageReport& message) {
  if (message.to_tier > kLeaf) return peers_.disconnect(from, "it spoke of a tier that does not exist");
  if (message.kind > Kind::leaving) return peers_.disconnect(from, "it sent an unknown kind of usage report");
  Node& node = nodes_[message.to_tier];
  const bool is_from_child = message.from_tier > message.to_tier;
  const UsageNode::SideId side = is_from_child ? std::uint64_t{raw(from.peer)} << 32 | message.from_tier : kParent;
  if (is_from_child && message.kind == Kind::joining) {
    node.is_unsettled |= node.attachments.contains(side);
    node.attachments[side] = {from, message.from_tier, message.attachment};
    return node.usage_node.join(side);
  }
  const auto attachment = node.attachments.find(side);
  if (attachment == node.attachments.end() || attachment->second.link != from ||
      attachment->second.number != message.attachment)
    return;
  node.is_unsettled |= message.is_unsettled || message.kind == Kind::leaving;
  if (!message.route.empty()) {
    if (!is_from_child) return pass_down(message.to_tier, message.route);
    std::vector<std::uint64_t> route = message.route;
    route.push_back(side);
    return pass_up(message.to_tier, std::move(route));
  }
  if (message.kind != Kind::leaving) return node.usage_node.receive(side, message.readings);
  node.attachments.erase(attachment);
  node.usage_node.leave(side);
}

/// A question or an answer that finds no way on is dropped, and the question is repeated.
void UsageAggregator::pass_up(std::uint32_t tier, std::vector<std::uint64_t> route) {
  if (tier == 0) return pass_down(tier, std::move(route));
  Node& node = nodes_[tier];
  if (!node.attachments.contains(kParent)) set_parent(tier, choose_parent(tier));
  const auto parent = node.attachments.find(kParent);
  if (parent == node.attachments.end()) return;
  if (node.usage_node.has_updates()) send_updates(tier);
  const Attachment& up = parent->second;
  peers_.send(up.link, UsageReport{Kind::readings, tier, up.tier, up.number, {}, false, std::move(route)});
}

void UsageAggregator::pass_down(std::uint32_t tier, std::vector<std::uint64_t> route) {
  Node& node = nodes_[tier];
  if (node.usage_node.has_updates()) send_updates(tier);
  if (tier == kLeaf) {
    is_root_silent_ = false;
    if (question_ && question_->number == route.front()) grant_reservations();
    return;
  }
  const auto child = node.attachments.find(route.back());
  if (child == node.attachments.end()) return;
  route.pop_back();
  const Attachment& down = child->second;
  peers_.send(down.link, UsageReport{Kind::readings, tier, down.tier, down.number, {}, false, std::move(route)});
}

void UsageAggregator::review_reservations() {
  Accounts& accounts = context_.tenants.accounts;
  for (auto& [name, account] : accounts) {
    if (account.tally_elsewhere.brokers_short > 0) accounts.has_unreported_usage |= account.reservation.release();
    if (!account.reservation.expire(context_.clock.now, context_.settings[setting::heartbeat])) continue;
    accounts.has_unreported_usage = true;
    context_.clock.wake_at(context_.clock.now);
  }
}

/// New sessions and publishers must not depend on the first stream. So if the root does not answer, the broker goes by
/// the counts that it has.
void UsageAggregator::ask_for_reservations() {
  Accounts& accounts = context_.tenants.accounts;
  const Instant now = context_.clock.now;
  // The last question is repeated, or the next one would not be waited for, however long ago the root had come back.
  if (is_root_silent_ && has_quotas_ && context_.clock.housekeeping) pass_up(kLeaf, {questions_asked_});
  if (!question_ && std::exchange(accounts.has_new_wants, false)) {
    // Even if every broker has its share, half of the room is left for those that need more.
    const std::size_t shares = 2 * context_.cluster.membership.members.size();
    bool has_asked = false;
    for (auto& [name, account] : accounts) {
      if (!account.reservation.is_pending()) continue;
      has_asked |= account.reservation.ask(account.usage_here(), accounts.available_here(account, now),
                                           account.tally_elsewhere.brokers_short > 0 ? 0 : shares);
    }
    if (!has_asked) return;
    report_own_usage();
    question_ = {++questions_asked_, now,
                 is_root_silent_ ? now : now + 2 * context_.settings[setting::heartbeat_timeout]};
  }
  if (!question_) return;
  if (now >= question_->repeat_at) {
    question_->repeat_at = now + context_.settings[setting::heartbeat];
    pass_up(kLeaf, {question_->number});
  }
  if (!question_ || !context_.clock.due(question_->give_up_at)) return;
  is_root_silent_ = true;
  grant_reservations();
}

void UsageAggregator::grant_reservations() {
  Accounts& accounts = context_.tenants.accounts;
  question_.reset();
  for (auto& [name, account] : accounts)
    if (account.reservation.is_pending())
      account.reservation.on_answer(accounts.available_here(account, context_.clock.now), context_.clock.now,
                                    context_.settings[setting::heartbeat], context_.random);
  report_own_usage();
  context_.clock.wake_at(context_.clock.now);
}

void UsageAggregator::work() {
  if (context_.tenants.accounts.empty()) return;
  if (context_.clock.housekeeping) {
    review_reservations();
    for (auto& [name, account] : context_.tenants.accounts)
      account.review_quarantine(context_.clock.now, context_.settings[setting::heartbeat_timeout]);
  }
  ask_for_reservations();
  if (context_.clock.housekeeping && context_.tenants.accounts.has_unreported_usage) report_own_usage();
  if (context_.clock.housekeeping) context_.tenants.accounts.has_several_in_use = count_tenants_in_use() > 1;
  for (std::uint32_t tier = kLeaf + 1; tier-- > 0;) {
    Node& node = nodes_[tier];
    if (context_.clock.housekeeping) {
      drop_dead_attachments(node);
      const bool is_needed = tier == kLeaf ? has_quotas_ : node.attachments.size() > node.attachments.count(kParent);
      set_parent(tier, is_needed && tier > 0 ? choose_parent(tier) : Attachment{});
    }
    node.is_unsettled &= node.usage_node.has_updates();
    if (node.usage_node.has_updates() && (tier == kLeaf || context_.clock.due(node.next_update))) send_updates(tier);
  }
}

std::size_t UsageAggregator::count_tenants_in_use() const {
  std::size_t tenants = 0;
  for (const auto& [name, account] : context_.tenants.accounts) {
    Usage total = account.here;
    total += account.elsewhere;
    tenants += is_in_use(total);
  }
  for (const auto& [name, reading] : elsewhere_) tenants += is_in_use(reading.usage);
  return tenants;
}

void UsageAggregator::report_own_usage() {
  const bool may_be_double_counted = context_.clock.now < context_.tenants.accounts.double_counted_until;
  context_.tenants.accounts.has_unreported_usage = may_be_double_counted;
  if (!may_be_double_counted)
    nodes_[kLeaf].is_unsettled |= std::exchange(context_.tenants.accounts.has_moved_a_log, false);
  has_quotas_ = false;
  std::vector<Reading> readings;
  for (auto& [name, account] : context_.tenants.accounts) {
    const Quotas& quotas = account.tenant.quotas;
    has_quotas_ |= quotas.most != Usage{} || quotas.changes_per_second != 0 || quotas.limits_publishing() ||
                   quotas.lookups_per_second != 0;
    // Other brokers may have reported the tenant's usage before this broker had its record.
    if (const auto received = elsewhere_.extract(name)) {
      account.elsewhere = received.mapped().usage;
      account.tally_elsewhere = received.mapped().tally;
    }
    Reading& reported = reported_[name];
    const Usage usage = may_be_double_counted ? reported.usage : usage_to_report(account, account.usage_here());
    const Tally tally = tally_of(usage, account);
    const Spending spent{account.changes.take_unreported_ns(), account.publishing.take_unreported_ns(),
                         account.lookups.take_unreported_ns(), account.placement_reads.take_unreported_ns(),
                         account.second_steps.take_unreported_ns()};
    if (reported.usage != usage || spent != Spending{} || reported.tally != tally)
      readings.push_back({name, usage, spent, tally});
    reported.usage = usage;
    reported.tally = tally;
  }
  nodes_[kLeaf].usage_node.receive(kOwnAccounts, readings);
}

void UsageAggregator::apply_usage_elsewhere(const std::vector<Reading>& elsewhere) {
  for (const Reading& reading : elsewhere) {
    if (Account* account = context_.tenants.accounts.named(reading.tenant)) {
      elsewhere_.erase(reading.tenant);
      account->elsewhere = reading.usage;
      account->tally_elsewhere = reading.tally;
      // Even a charge of nothing would use up the time in which changes have waited here.
      if (reading.spent.changes_ns > 0) account->changes.charge(Duration(reading.spent.changes_ns), context_.clock.now);
      // A reading may come after its quota has been lifted.
      if (account->tenant.quotas.limits_publishing())
        account->publishing.charge(Duration(reading.spent.publishing_ns), context_.clock.now);
      account->lookups.charge(Duration(reading.spent.lookups_ns), context_.clock.now);
      account->placement_reads.charge(Duration(reading.spent.placement_reads_ns), context_.clock.now);
      account->second_steps.charge(Duration(reading.spent.second_steps_ns), context_.clock.now);
    } else {
      elsewhere_[reading.tenant] = reading;
    }
  }
}

void UsageAggregator::drop_dead_attachments(Node& node) {
  std::erase_if(node.attachments, [&](const auto& attachment) {
    if (peers_.is_alive(attachment.second.link)) return false;
    node.usage_node.leave(attachment.first);
    node.is_unsettled = true;
    return true;
  });
}

UsageAggregator::Attachment UsageAggregator::choose_parent(std::uint32_t tier) {
  const std::uint32_t above = tier == kLeaf ? context_.cluster.layout.relay_tiers(context_.cluster.self) : tier - 1;
  if (above == 0) return {peers_.reach_by_any_path(placements_.of(kFirstStream).primary), above};
  for (const BrokerId relay : context_.cluster.layout.relays(context_.cluster.self, /*lane=*/0, above))
    if (const Link link = peers_.reach(relay); link || !peers_.detector().is_down(relay)) return {link, above};
  return {};
}

void UsageAggregator::set_parent(std::uint32_t tier, Attachment parent) {
  Node& node = nodes_[tier];
  if (const auto found = node.attachments.find(kParent); found != node.attachments.end()) {
    const Attachment old = found->second;
    if (old.link == parent.link && old.tier == parent.tier) return;
    peers_.send(old.link, UsageReport{Kind::leaving, tier, old.tier, old.number});
    node.attachments.erase(found);
    node.usage_node.leave(kParent);
    node.is_unsettled = true;
  }
  if (!parent.link) return;
  WEIR_CHECK(parent.tier < tier);  // Otherwise the tree could have a cycle.
  parent.number = ++attachments_made_;
  node.attachments[kParent] = parent;
  node.usage_node.join(kParent);
  peers_.send(parent.link, UsageReport{Kind::joining, tier, parent.tier, parent.number});
}

void UsageAggregator::send_updates(std::uint32_t tier) {
  Node& node = nodes_[tier];
  node.next_update = context_.clock.now + kUpdateInterval;
  const bool is_unsettled = std::exchange(node.is_unsettled, false);
  node.usage_node.send_updates([&](UsageNode::SideId side, std::vector<Reading> readings) {
    if (side == kOwnAccounts && is_unsettled)
      context_.tenants.accounts.unsettle(context_.clock.now, context_.settings[setting::heartbeat_timeout]);
    if (side == kOwnAccounts) return apply_usage_elsewhere(readings);
    const Attachment& attachment = node.attachments.at(side);
    peers_.send(attachment.link, UsageReport{Kind::readings, tier, attachment.tier, attachment.number,
                                             std::move(readings), is_unsettled});
  });
}

}  // namespace weir
