#include "core/broker/usage_aggregator.h"

#include "base/check.h"
#include "core/cluster/settings.h"

namespace weir {
namespace {

/// The least time between a node's updates, so that one message covers the changes of many children.
constexpr Duration kUpdateInterval = 50ms;
/// A tenant that keeps asking beyond its quota makes every broker report so often.
constexpr Duration kCensusInterval = 20ms;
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

Tally tally_of(const Usage& reported, const Account& account) {
  Usage reserved = usage_to_report(account, account.reservation.ceiling());
  for (const Resource& resource : kResources) {
    const auto amount = resource.amount;
    reserved.*amount = std::max(reserved.*amount, reported.*amount) - reported.*amount;
  }
  reserved.connections = 0;
  return {reserved, account.reservation.is_short(), account.fatal_sessions};
}

bool is_in_use(const Usage& usage) { return usage.connections > 0 && usage.sessions + usage.publishers > 0; }
bool is_publishing(const Usage& usage) { return usage.connections > 0 && usage.publishers > 0; }

}  // namespace

UsageAggregator::UsageAggregator(Context& context, Peers& peers, Placements& placements)
    : context_(context), peers_(peers), placements_(placements) {
  nodes_[kLeaf].usage_node.join(kOwnAccounts);
  context.tenants.accounts.needs_reservations = true;
}

void UsageAggregator::receive(Link from, const UsageReport& message) {
  if (message.to_tier > kLeaf) return peers_.disconnect(from, "it spoke of a tier that does not exist");
  if (message.kind > Kind::reported) return peers_.disconnect(from, "it sent an unknown kind of usage report");
  Node& node = nodes_[message.to_tier];
  const bool is_from_child = message.from_tier > message.to_tier;
  const UsageNode::SideId side = is_from_child ? std::uint64_t{raw(from.peer)} << 32 | message.from_tier : kParent;
  if (is_from_child && message.kind == Kind::joining) {
    detach(node, side);
    node.attachments[side] = {from, message.from_tier, message.attachment};
    return node.usage_node.join(side);
  }
  const auto attachment = node.attachments.find(side);
  if (attachment == node.attachments.end() || attachment->second.link != from ||
      attachment->second.number != message.attachment)
    return;
  if (!message.route.empty()) {
    if (message.kind == Kind::report_now) return begin_census(message.to_tier, message.route.front());
    if (message.kind == Kind::reported) {
      if (message.route.front() == node.census) node.unreported.erase(side);
      return;
    }
    if (!is_from_child) return pass_down(message.to_tier, message.kind, message.route);
    Route route = message.route;
    route.push_back(side);
    return pass_up(message.to_tier, message.kind, std::move(route));
  }
  if (message.kind == Kind::leaving) return detach(node, side);
  node.usage_node.receive(side, message.readings);
}

/// What a node has kept, its former parent now keeps.
void UsageAggregator::detach(Node& node, UsageNode::SideId side) {
  if (!node.attachments.erase(side)) return;
  node.unreported.erase(side);
  if (side == kParent)
    node.usage_node.release_kept();
  else
    node.usage_node.keep_reserved(side);
  node.usage_node.leave(side);
}

void UsageAggregator::review_logs() {
  LogSum& all = context_.tenants.accounts.all_logs;
  const std::uint32_t count = context_.cluster.membership.log_count();
  if (logs_summed_ != count) {
    all = {};
    for (logs_summed_ = 0; logs_summed_ < count; ++logs_summed_) all += LogSum::of(LogId{logs_summed_});
  }
  for (Node& node : nodes_) node.usage_node.review_kept(all);
  may_answer_ = placements_.of(kFirstStream).primary == context_.cluster.self &&
                (may_answer_ || nodes_[0].usage_node.logs() == all);
}

/// It follows the node's updates. One that finds no way on is dropped, and the question is repeated.
void UsageAggregator::send(std::uint32_t tier, UsageNode::SideId side, Kind kind, Route route) {
  Node& node = nodes_[tier];
  const auto found = node.attachments.find(side);
  if (found == node.attachments.end()) return;
  const Attachment to = found->second;
  if (node.usage_node.has_updates()) send_updates(tier);
  peers_.send(to.link, UsageReport{kind, tier, to.tier, to.number, {}, std::move(route)});
}

void UsageAggregator::ask(std::optional<Question>& question, Kind kind) {
  if (!question || context_.clock.now < question->repeat_at) return;
  question->repeat_at = context_.clock.now + context_.settings[setting::heartbeat];
  pass_up(kLeaf, kind, {question->number});
}

void UsageAggregator::pass_up(std::uint32_t tier, Kind kind, Route route) {
  if (tier > 0) {
    if (!nodes_[tier].attachments.contains(kParent)) set_parent(tier, choose_parent(tier));
    return send(tier, kParent, kind, std::move(route));
  }
  if (kind == Kind::census) return for_next_census_.push_back(std::move(route));
  review_logs();
  if (may_answer_) pass_down(tier, kind, std::move(route));
}

void UsageAggregator::pass_down(std::uint32_t tier, Kind kind, Route route) {
  if (tier != kLeaf) {
    const UsageNode::SideId child = route.back();
    route.pop_back();
    return send(tier, child, kind, std::move(route));
  }
  if (nodes_[kLeaf].usage_node.has_updates()) send_updates(kLeaf);
  if (question_ && question_->number == route.front()) grant_reservations();
  if (!census_question_ || census_question_->number != route.front()) return;
  context_.tenants.accounts.census_at = std::exchange(census_question_, {})->asked_at;
  for (auto& [name, account] : context_.tenants.accounts) account.reservation.on_census();
  context_.clock.wake_at(context_.clock.now);
}

void UsageAggregator::begin_census(std::uint32_t tier, std::uint64_t number) {
  if (tier == kLeaf && context_.tenants.accounts.has_unreported_usage) report_own_usage();
  Node& node = nodes_[tier];
  node.census = number;
  node.unreported.clear();
  for (const auto& [side, attachment] : node.attachments)
    if (side != kParent) node.unreported.insert(side);
  for (const UsageNode::SideId child : std::set(node.unreported)) send(tier, child, Kind::report_now, {number});
}

void UsageAggregator::advance_censuses() {
  const Instant now = context_.clock.now;
  if (!census_question_ && std::exchange(context_.tenants.accounts.wants_census, false))
    census_question_ = {++questions_asked_, now, now};
  ask(census_question_, Kind::census);
  if (in_census_.empty() && !for_next_census_.empty() && context_.clock.due(next_census_)) {
    next_census_ = now + kCensusInterval;
    in_census_.swap(for_next_census_);
    begin_census(0, ++censuses_begun_);
  }
  for (std::uint32_t tier = kLeaf + 1; tier-- > 0;) {
    Node& node = nodes_[tier];
    if (node.census == 0 || !node.unreported.empty()) continue;
    send(tier, kParent, Kind::reported, {std::exchange(node.census, 0)});
    if (tier > 0) continue;
    for (Route& route : std::exchange(in_census_, {})) pass_down(tier, Kind::census, std::move(route));
    if (!for_next_census_.empty()) context_.clock.wake_at(next_census_);
  }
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

/// Only the root's answer grants room, however long that takes. Brokers that cannot reach it could all take the same.
void UsageAggregator::ask_for_reservations() {
  Accounts& accounts = context_.tenants.accounts;
  const Instant now = context_.clock.now;
  if (!question_ && std::exchange(accounts.has_new_wants, false)) {
    // Even if every broker has its share, half of the room is left for those that need more.
    const std::size_t shares = 2 * context_.cluster.membership.members.size();
    bool has_asked = false;
    for (auto& [name, account] : accounts) {
      if (!account.reservation.is_pending()) continue;
      has_asked |= account.reservation.ask(account.usage_here(), account.available_here(),
                                           account.tally_elsewhere.brokers_short > 0 ? 0 : shares);
    }
    if (!has_asked) return;
    report_own_usage();
    question_ = {++questions_asked_, now, now};
  }
  ask(question_, Kind::readings);
}

void UsageAggregator::grant_reservations() {
  Accounts& accounts = context_.tenants.accounts;
  question_.reset();
  for (auto& [name, account] : accounts)
    if (account.reservation.is_pending())
      account.reservation.on_answer(account.available_here(), context_.clock.now, context_.settings[setting::heartbeat],
                                    context_.random);
  report_own_usage();
  context_.clock.wake_at(context_.clock.now);
}

void UsageAggregator::work() {
  advance_censuses();
  if (context_.tenants.accounts.empty()) return;
  if (context_.clock.housekeeping) {
    review_reservations();
    for (auto& [name, account] : context_.tenants.accounts)
      account.review_quarantine(context_.clock.now, context_.settings[setting::heartbeat_timeout]);
  }
  review_logs();
  ask_for_reservations();
  if (context_.clock.housekeeping && context_.tenants.accounts.has_unreported_usage) report_own_usage();
  if (context_.clock.housekeeping) {
    context_.tenants.accounts.has_several_in_use = count_tenants(is_in_use) > 1;
    context_.tenants.accounts.do_several_publish = count_tenants(is_publishing) > 1;
  }
  for (std::uint32_t tier = kLeaf + 1; tier-- > 0;) {
    Node& node = nodes_[tier];
    if (context_.clock.housekeeping) {
      drop_dead_attachments(node);
      const bool is_needed = tier == kLeaf ? has_quotas_ : node.attachments.size() > node.attachments.count(kParent);
      set_parent(tier, is_needed && tier > 0 ? choose_parent(tier) : Attachment{});
    }
    if (node.usage_node.has_updates() && (tier == kLeaf || context_.clock.due(node.next_update))) send_updates(tier);
  }
}

std::size_t UsageAggregator::count_tenants(bool (*test)(const Usage&)) const {
  std::size_t tenants = 0;
  for (const auto& [name, account] : context_.tenants.accounts) {
    Usage total = account.here;
    total += account.elsewhere;
    tenants += test(total);
  }
  for (const auto& [name, reading] : elsewhere_) tenants += test(reading.usage);
  return tenants;
}

void UsageAggregator::report_own_usage() {
  Accounts& accounts = context_.tenants.accounts;
  accounts.has_unreported_usage = false;
  if (std::exchange(accounts.has_lost_a_log, false)) nodes_[kLeaf].usage_node.keep_reserved(kOwnAccounts);
  has_quotas_ = false;
  std::vector<Reading> readings;
  if (Tally& reported = reported_[UsageNode::kLogs].tally; reported.logs != accounts.logs_here) {
    reported.logs = accounts.logs_here;
    readings.push_back({.tenant = UsageNode::kLogs, .tally = reported});
  }
  for (auto& [name, account] : accounts) {
    const Quotas& quotas = account.tenant.quotas;
    has_quotas_ |= quotas.most != Usage{} || quotas.changes_per_second != 0 || quotas.limits_publishing() ||
                   quotas.lookups_per_second != 0;
    // Other brokers may have reported the tenant's usage before this broker had its record.
    if (const auto received = elsewhere_.extract(name)) {
      account.elsewhere = received.mapped().usage;
      account.tally_elsewhere = received.mapped().tally;
    }
    Reading& reported = reported_[name];
    const Usage usage = usage_to_report(account, account.usage_here());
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
    if (reading.tenant == UsageNode::kLogs) {
      context_.tenants.accounts.logs_elsewhere = reading.tally.logs;
    } else if (Account* account = context_.tenants.accounts.named(reading.tenant)) {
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
  for (auto next = node.attachments.begin(); next != node.attachments.end();) {
    const auto [side, attachment] = *next++;
    if (!peers_.is_alive(attachment.link)) detach(node, side);
  }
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
    detach(node, kParent);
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
  node.usage_node.send_updates([&](UsageNode::SideId side, std::vector<Reading> readings) {
    if (side == kOwnAccounts) return apply_usage_elsewhere(readings);
    const Attachment& attachment = node.attachments.at(side);
    peers_.send(attachment.link,
                UsageReport{Kind::readings, tier, attachment.tier, attachment.number, std::move(readings)});
  });
}

}  // namespace weir
