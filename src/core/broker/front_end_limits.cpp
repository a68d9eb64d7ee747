// The front end: bounds on the names that clients can make, and on what their connections hold.

#include "core/broker/front_end.h"

namespace weir {
namespace {

const Resource& resource_of(wire::Role role) { return role == wire::Role::publisher ? kPublishers : kSessions; }

}  // namespace

void FrontEnd::count_publishers(Account& account) {
  account.here.publishers = 0;
  for (const auto& [log, stream] : logs_.streams())
    account.here.publishers += stream.stream_writer.publisher_table().usage_of(account.name).names;
}

Error FrontEnd::check_room_for_name(Account* account, wire::Role role, LogId log) {
  const Settings& settings = context_.settings;
  if (role == wire::Role::subscriber) {
    if (const auto* shed = context_.tenants.shedder.find(tenant_of(account)))
      return {shed->stage == LoadShedder::Stage::unloaded ? Code::unavailable : Code::quota_exceeded, shed->reason()};
    std::size_t sessions = 0;
    for (const auto& [id, group] : edge_.groups()) sessions += group.session_table().sessions().size();
    if (sessions >= settings.most_sessions)
      return {Code::quota_exceeded, "this broker has all the sessions that its setting most_sessions allows"};
  } else if (leads(log) && logs_.streams().at(log).stream_writer.publisher_table().size() >= settings.most_publishers) {
    return {Code::quota_exceeded, "this stream has all the names that the setting most_publishers allows"};
  }
  if (!account) return {};
  if (role == wire::Role::publisher) count_publishers(*account);
  return edge_.check_room(*account, resource_of(role), 1);
}

/// A publisher's binding is for ever, and is made before its stream hears of it, so bindings are counted here as well.
Error FrontEnd::check_room_for_binding(Account* account, wire::Role role, LogId log) {
  if (account && role == wire::Role::publisher) {
    const std::uint64_t most = account->tenant.quotas.most.publishers;
    if (most && account->publishers_bound >= most) return account->refusal(kPublishers);
  }
  return check_room_for_name(account, role, log);
}

/// Opening a known name takes no lookup, but it does add an entry to the name's log.
bool FrontEnd::may_reopen(Account* account, const wire::Open& open) {
  if (!account || account->spend_on_reopening(resource_of(open.role), open.advertisement.size(), context_.clock.now))
    return true;
  context_.telemetry.notice("reopening_slowed", account->name);
  return false;
}

void FrontEnd::recount_if_changed() {
  std::uint64_t mark = context_.tenants.accounts.size();
  for (const auto& [log, group] : edge_.groups()) mark = mark * 31 + raw(log) + group.log().head();
  for (const auto& [log, stream] : logs_.streams())
    mark = mark * 31 + raw(log) + stream.stream_writer.publisher_table().size();
  if (std::exchange(logs_when_counted_, mark) == mark) return;
  edge_.count_usage();
  for (auto& [name, account] : context_.tenants.accounts) count_publishers(account);
}

/// Each connection's buffers have a limit, but a tenant has many. Those that are cut come back and lose nothing.
void FrontEnd::cut_hoarders() {
  // Deliveries alone never come to this, since their sessions fall behind first.
  const std::uint64_t most = 2 * context_.settings.edge_backlog_bytes;
  std::vector<std::pair<std::size_t, ConnectionId>> hoards;
  for (const auto& [connection, visitor] : visitors_) {
    const std::size_t bytes = visitor.account ? buffered_bytes(connection) : 0;
    if (bytes) hoards.emplace_back(bytes, connection);
  }
  std::ranges::sort(hoards);
  std::map<const Account*, std::uint64_t> totals;
  for (const auto& [bytes, connection] : hoards)
    if ((totals[visitors_.at(connection).account] += bytes) > most)
      turn_away(connection, {Code::unavailable, "the tenant's connections hold too much that is unread or unfinished"});
}

/// TCP takes a quarter of an hour to give up on a broken path. Meanwhile the connection would count against its
/// tenant's quota, and could keep out the very connection that is to replace it.
void FrontEnd::cut_vanished_clients() {
  constexpr Duration kBetweenSearches = 1s, kVanishedAfter = 4 * kLongestRoundTrip;
  if (context_.clock.now < next_search_for_vanished_) return;
  next_search_for_vanished_ = context_.clock.now + kBetweenSearches;
  std::vector<ConnectionId> vanished;
  for (const auto& [connection, visitor] : visitors_) {
    const Account* account = visitor.account;
    if (!account || account->tenant.quotas.most.connections == 0) continue;
    const std::uint64_t in_use = account->here.connections + account->elsewhere.connections;
    const bool is_quota_tight = 2 * in_use > account->tenant.quotas.most.connections;
    if (is_quota_tight && network_.unacknowledged_for(connection) >= kVanishedAfter) vanished.push_back(connection);
  }
  for (const ConnectionId connection : vanished)
    turn_away(connection, {Code::unavailable, "the client has stopped acknowledging packets"});
}

}  // namespace weir
