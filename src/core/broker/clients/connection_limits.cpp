#include "core/broker/clients/connection_limits.h"

#include "core/edge/sessions/settings.h"

namespace weir {

void ConnectionLimits::enforce() {
  close_largest_buffers();
  close_dead_connections();
  connections_.close_those_beyond_quota();
}

/// Each connection's buffers have a limit, but a tenant may have many connections, so their total needs one too.
void ConnectionLimits::close_largest_buffers() {
  // Sessions are left to catch up first, so deliveries reach this limit only if many connections have one large event.
  const std::uint64_t most = 2 * settings_[setting::edge_backlog_bytes];
  std::vector<std::pair<std::size_t, ConnectionId>> by_size;
  for (const auto& [connection, client] : connections_.all()) {
    const std::size_t bytes = client.identity.account ? connections_.buffered_bytes(connection) : 0;
    if (bytes) by_size.emplace_back(bytes, connection);
  }
  std::ranges::sort(by_size);
  std::map<const Account*, std::uint64_t> totals;
  for (const auto& [bytes, connection] : by_size) {
    std::uint64_t& total = totals[connections_.account_of(connection)];
    total += bytes;
    if (total <= most) continue;
    connections_.reject(connection,
                        {Code::unavailable, "the tenant's connections hold too much that is unread or unfinished"});
  }
}

/// TCP takes a quarter of an hour to give up on a broken path. Meanwhile the connection would count against its
/// tenant's quota, and could keep out the very connection that is to replace it.
void ConnectionLimits::close_dead_connections() {
  constexpr Duration kBetweenSearches = 1s, kDeadAfter = 4 * kLongestRoundTrip;
  if (clock_.now < next_search_for_dead_) return;
  next_search_for_dead_ = clock_.now + kBetweenSearches;
  std::vector<ConnectionId> dead;
  for (const auto& [connection, client] : connections_.all()) {
    const Account* account = client.identity.account;
    if (!account || account->tenant.quotas.most.connections == 0) continue;
    const std::uint64_t in_use = account->here.connections + account->elsewhere.connections;
    const bool is_quota_tight = 2 * in_use > account->tenant.quotas.most.connections;
    if (is_quota_tight && network_.unacknowledged_for(connection) >= kDeadAfter) dead.push_back(connection);
  }
  for (const ConnectionId connection : dead)
    connections_.reject(connection, {Code::unavailable, "the client has stopped acknowledging packets"});
}

}  // namespace weir
