#include "core/broker/clients/load_monitor.h"

#include "core/cluster/settings.h"

namespace weir {

void LoadMonitor::work() {
  if (is_reading_due()) read_memory();
  if (context_.clock.housekeeping) close_sessions_in_quarantine();
  LoadShedder& shedder = context_.tenants.shedder;
  for (const std::string& tenant : shedder.take_newly_shed()) {
    const LoadShedder::Shed* shed = shedder.find(tenant);
    if (!shed) continue;
    const bool is_unloaded = shed->stage == LoadShedder::Stage::unloaded;
    context_.telemetry.notice(is_unloaded ? "tenant_unloaded" : "tenant_refused",
                              (tenant.empty() ? "all clients" : tenant) + ": " + shed->reason());
    if (is_unloaded) close_connections_of(tenant, *shed);
  }
}

void LoadMonitor::close_sessions_in_quarantine() {
  const auto is_in_quarantine = [](const auto& entry) { return entry.second.is_in_quarantine(); };
  if (std::ranges::none_of(context_.tenants.accounts, is_in_quarantine)) return;
  std::map<ConnectionId, const Account*> to_close;
  for (const auto& [connection, client] : connections_.all())
    if (const Account* account = client.identity.account;
        account && account->is_in_quarantine() && load_.has_sessions(connection))
      to_close[connection] = account;
  for (const auto& [connection, account] : to_close) connections_.close(connection, account->reason_for_quarantine());
}

/// Filters can be loaded at a gigabyte a second, and may take more memory than was estimated. So memory is also read as
/// they are loaded, or a broker that takes over a heavy session could be killed between two heartbeats.
bool LoadMonitor::is_reading_due() const {
  constexpr std::uint64_t kReadingsOnTheWayToTheLimit = 128;
  const std::uint64_t limit = context_.settings[setting::memory_limit];
  return context_.clock.housekeeping ||
         (limit && load_.bytes_loaded() - bytes_loaded_at_reading_ > limit / kReadingsOnTheWayToTheLimit);
}

void LoadMonitor::read_memory() {
  Tenancy& tenants = context_.tenants;
  const std::uint64_t limit = context_.settings[setting::memory_limit];
  bytes_loaded_at_reading_ = load_.bytes_loaded();
  const std::uint64_t allocated = tenants.read_memory && limit ? tenants.read_memory() : 0;
  LoadShedder::Reading reading{allocated - std::min(allocated, load_.unsheddable_bytes()), limit};
  if (reading.used > limit / 4 * 3) reading.used -= std::min(reading.used, load_.unused_record_bytes());
  tenants.shedder.on_reading(reading, reading.is_near_limit() ? weigh_tenants() : LoadShedder::Weights{},
                             context_.clock.now);
}

LoadShedder::Weights LoadMonitor::weigh_tenants() const {
  const Accounts& accounts = context_.tenants.accounts;
  LoadShedder::Weights weights;
  load_.weigh_sessions(weights);
  weights[""] += accounts.request_bytes_of(nullptr);
  for (const auto& [name, account] : accounts)
    weights[name] += accounts.request_bytes_of(&account) + account.summary_bytes;
  // A connection that has not shown a credential yet belongs to no tenant.
  for (const auto& [connection, client] : connections_.all())
    if (client.is_admitted) weights[tenant_of(client.identity.account)] += connections_.bytes_held(connection);
  return weights;
}

/// A client retries after `unavailable`, so a tenant that is unloaded comes back by itself. Connections without
/// sessions stay open, unless their buffers together are large or the tenant's waiting requests are. A proxied
/// connection may have sessions at its far end, whose deliveries would fill its buffers here again.
void LoadMonitor::close_connections_of(const std::string& tenant, const LoadShedder::Shed& shed) {
  constexpr std::size_t kOrdinaryBufferBytes = 1 << 20;
  Accounts& accounts = context_.tenants.accounts;
  const bool requests_hold_much = accounts.request_bytes_of(accounts.named(tenant)) > kOrdinaryBufferBytes;
  std::set<ConnectionId> to_close;
  std::vector<std::pair<std::size_t, ConnectionId>> others_by_size;
  for (const auto& [connection, client] : connections_.all()) {
    if (!client.is_admitted || tenant_of(client.identity.account) != tenant) continue;
    const bool may_refill = client.is_proxied && shed.cause == LoadShedder::Cause::memory;
    if (requests_hold_much || may_refill || load_.has_sessions(connection)) {
      to_close.insert(connection);
    } else {
      others_by_size.emplace_back(connections_.buffered_bytes(connection), connection);
    }
  }
  std::ranges::sort(others_by_size);
  std::size_t total_bytes = 0;
  for (const auto& [bytes, connection] : others_by_size) {
    total_bytes += bytes;
    if (total_bytes > kOrdinaryBufferBytes) to_close.insert(connection);
  }
  for (const ConnectionId connection : to_close) connections_.close(connection, {Code::unavailable, shed.reason()});
  context_.clock.wake_at(context_.clock.now);
}

}  // namespace weir
