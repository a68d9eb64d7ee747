#include "core/broker/clients/connection_table.h"

#include "base/check.h"
#include "core/cluster/settings.h"
#include "protocol/client/opening.h"

namespace weir {
namespace {

/// Addresses are compared, not ids, because a broker that is replaced keeps its id.
std::vector<std::string> addresses_of_neighbours(const ClusterView& cluster, bool is_outside) {
  std::vector<std::string> addresses;
  for (const BrokerId neighbour : cluster.layout.neighbours(cluster.self))
    addresses.push_back(address_for_client(cluster.membership[neighbour], is_outside));
  std::erase(addresses, "");  // See leave_address().
  if (!addresses.empty()) return addresses;
  // All the others are draining. They can still tell a client where to go if this broker is replaced.
  constexpr std::size_t kMostDraining = 4;
  for (const Member& member : cluster.membership.members)
    if (!member.retired && !member.client_address.empty() && &member != &cluster.membership[cluster.self] &&
        addresses.size() < kMostDraining)
      addresses.push_back(address_for_client(member, is_outside));
  return addresses;
}

std::vector<std::string> all_addresses_of_neighbours(const ClusterView& cluster) {
  std::vector<std::string> addresses = addresses_of_neighbours(cluster, /*is_outside=*/true);
  std::ranges::move(addresses_of_neighbours(cluster, /*is_outside=*/false), std::back_inserter(addresses));
  return addresses;
}

}  // namespace

ConnectionTable::ConnectionTable(Context& context, Network& network, OnClosed on_closed)
    : context_(context),
      network_(network),
      on_closed_(std::move(on_closed)),
      proxy_(context, network, [this](ConnectionId caller) { clients_.erase(caller); }),
      neighbours_(all_addresses_of_neighbours(context.cluster)) {}

const SessionScope& ConnectionTable::scope_of(ConnectionId connection) const {
  const auto& [account, credential_hash] = clients_.at(connection).identity;
  return (account ? account->tenant.terms_of(credential_hash) : CredentialTerms::none()).scope;
}

ConnectionTable::Client& ConnectionTable::admit(ConnectionId connection, Identity identity) {
  // A client without an account may do anything, so a secure cluster must never admit one.
  WEIR_CHECK(context_.tenants.is_secure() == (identity.account != nullptr));
  Client& client = clients_.at(connection);
  WEIR_CHECK(!client.is_admitted);
  client.identity = std::move(identity);
  client.is_admitted = true;
  if (const Account* account = client.identity.account)
    network_.set_input_group(connection,
                             input_groups_.try_emplace(account, 2 * input_groups_.size() + 2).first->second);
  return client;
}

void ConnectionTable::note_publishing(ConnectionId connection) {
  Client& client = clients_.at(connection);
  if (std::exchange(client.has_published, true)) return;
  const Account* account = client.identity.account;
  network_.set_input_group(connection, (account ? input_groups_.at(account) : 0) + 1);
}

void ConnectionTable::welcome(ConnectionId connection, Identity identity) {
  Client& client = admit(connection, std::move(identity));
  if (Account* account = client.identity.account) {
    ++account->here.connections;
    client.quota_at_admission = account->tenant.quotas.most.connections;
    // The times differ, so that of two brokers the second usually sees what the first has closed, and keeps its own.
    const Duration wait = 2 * context_.settings[setting::heartbeat_timeout];
    if (client.quota_at_admission != 0)
      client.quota_check_at = context_.clock.now + wait + Duration(context_.random() % wait.count());
    context_.tenants.accounts.has_unreported_usage = true;
  }
  send_welcome(connection);
}

/// A proxied connection is not counted here, because the broker at its far end counts it.
void ConnectionTable::start_proxying(ConnectionId connection, Identity identity, BrokerId target, Bytes credential) {
  constexpr std::size_t kPaddedHelloBytes = 4000;  // A first frame may have 4 KiB.
  auto hello = wire::Hello::offering(clients_.at(connection).versions, credential);
  hello.wanted_padding = clients_.at(connection).wanted_padding;
  const std::size_t size = hello.wanted_padding > 0 ? kPaddedHelloBytes : 0;
  const std::string dialled = address_for(connection, target);
  hello.dialled = dialled;
  const std::string padding(size - std::min(credential.size() + dialled.size(), size), '\0');
  hello.padding = padding;
  const Error error = proxy_.open(connection, target, hello, identity.account);
  if (error.code != Code::ok) return reject(connection, error);
  admit(connection, std::move(identity)).is_proxied = true;
}

void ConnectionTable::send_welcome(ConnectionId connection) {
  const ClusterView& cluster = context_.cluster;
  const Member& self = cluster.membership[cluster.self];
  wire::Welcome welcome{self.name, self.site,
                        static_cast<std::uint32_t>(context_.settings[setting::heartbeat_timeout] / 1ms)};
  const std::vector<std::string> neighbours = addresses_of_neighbours(cluster, clients_.at(connection).is_outside);
  welcome.neighbours.assign(neighbours.begin(), neighbours.end());
  welcome.version = wire::highest_common(wire::kClientVersions, clients_.at(connection).versions).value();
  const std::string padding(std::exchange(clients_.at(connection).wanted_padding, 0), '\0');
  welcome.padding = padding;
  welcome.silence_after_traffic_ms = timeout_after_steady_traffic(context_.settings) / 1ms;
  welcome.knows_epochs = true;
  wire::write(network_.output(connection), welcome);
}

void ConnectionTable::on_closed(ConnectionId connection, bool will_return) {
  if (proxy_.owns(connection)) return proxy_.close(connection);
  if (const Client* client = find(connection); client && client->identity.account) {
    Account& account = *client->identity.account;
    WEIR_CHECK(account.here.connections > 0);
    --account.here.connections;
    context_.tenants.accounts.has_unreported_usage = true;
  }
  clients_.erase(connection);
  on_closed_(connection, will_return);
}

void ConnectionTable::close(ConnectionId connection, const Error& why) {
  wire::write(network_.output(connection), wire::Ended{0, why.code, why.message});
  on_closed(connection, /*will_return=*/why.code == Code::unavailable);
  network_.close(connection);
}

void ConnectionTable::close_all(const Error& why) {
  std::vector<ConnectionId> admitted;
  for (const auto& [connection, client] : clients_)
    if (client.is_admitted) admitted.push_back(connection);
  for (const ConnectionId connection : admitted) close(connection, why);
}

void ConnectionTable::reject(ConnectionId connection, const Error& why) {
  context_.telemetry.notice("client_refused", why.message + " (from " + network_.caller(connection) + ")");
  close(connection, why);
}

void ConnectionTable::close_for_protocol_error(ConnectionId connection, std::string_view why) {
  context_.telemetry.notice("client_dropped", why);
  close(connection, {Code::protocol_error, std::string(why)});
}

/// A connection that was within the quota when it came is kept, even if the quota has been lowered since.
void ConnectionTable::close_those_beyond_quota() {
  std::vector<ConnectionId> due;
  for (const auto& [connection, client] : clients_)
    if (context_.clock.now >= client.quota_check_at) due.push_back(connection);
  for (const ConnectionId connection : due) {
    Client& client = clients_.at(connection);
    client.quota_check_at = kNever;
    const Account& account = *client.identity.account;
    const std::uint64_t most = account.tenant.quotas.most.connections;
    const std::uint64_t in_use = account.here.connections + account.elsewhere.connections;
    if (most != 0 && account.elsewhere.connections > 0 && in_use > std::max(most, client.quota_at_admission))
      reject(connection, {Code::unavailable, account.refusal(kConnections).message});
  }
}

void ConnectionTable::announce_new_neighbours() {
  const ClusterView& cluster = context_.cluster;
  if (neighbours_revision_ == cluster.membership_revision) return;
  neighbours_revision_ = cluster.membership_revision;
  std::vector<std::string> neighbours = all_addresses_of_neighbours(cluster);
  if (neighbours == neighbours_) return;
  neighbours_ = std::move(neighbours);
  for (const auto& [connection, client] : clients_)
    if (client.is_admitted && !client.is_proxied) send_welcome(connection);
}

void ConnectionTable::send_heartbeats(const std::function<bool(ConnectionId)>& was_recently_written) {
  // Two long turns in a row would make clients leave, and an overloaded broker would then have to replay their events.
  const Duration since_last = context_.clock.now - std::exchange(heartbeats_sent_at_, context_.clock.now);
  const bool is_late = since_last > context_.settings[setting::heartbeat] * 5 / 4;
  for (auto& [connection, client] : clients_) {
    if (std::exchange(client.skips_heartbeat, false) && !is_late) continue;
    if (!client.is_admitted || client.is_proxied || was_recently_written(connection)) continue;
    client.skips_heartbeat = has_heartbeats_to_spare(context_.settings);
    if (Buffer& out = network_.output(connection); out.empty()) wire::write(out, wire::Heartbeat{});
  }
}

std::size_t ConnectionTable::bytes_held(ConnectionId connection) const {
  return network_.bytes_held(connection) + proxy_.onward_bytes(connection);
}

std::size_t ConnectionTable::buffered_bytes(ConnectionId connection) const {
  return network_.backlog(connection) + network_.partial_bytes(connection) + proxy_.onward_bytes(connection);
}

}  // namespace weir
