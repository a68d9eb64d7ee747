// The front end: acting on the LoadShedder's decisions.

#include "core/broker/front_end.h"

namespace weir {

/// Filters can be loaded at a gigabyte a second, and may take more than they count for. So memory is also read as they
/// are loaded, or a broker that takes over a heavy session could be killed between two heartbeats.
bool FrontEnd::is_memory_check_due() const {
  constexpr std::uint64_t kReadingsOnTheWayToTheLimit = 128;
  const std::uint64_t limit = context_.settings.memory_limit;
  return context_.clock.housekeeping ||
         (limit && edge_.bytes_loaded() - bytes_loaded_at_reading_ > limit / kReadingsOnTheWayToTheLimit);
}

/// An index of filters or entries keeps some memory of those that have gone, for those that come next. The index of the
/// logs has a limit of its own, and shedding a tenant would only make it grow.
void FrontEnd::check_memory() {
  bytes_loaded_at_reading_ = edge_.bytes_loaded();
  const std::uint64_t allocated =
      context_.tenants.read_memory && context_.settings.memory_limit ? context_.tenants.read_memory() : 0;
  const std::uint64_t left_out =
      edge_.dispatcher().spare_bytes() + context_.tenants.downstream_spare_bytes + journal_.index_bytes();
  const LoadShedder::Reading reading{allocated - std::min(allocated, left_out), context_.settings.memory_limit};
  LoadShedder::Weights weights;
  if (reading.is_near_limit()) {
    edge_.weigh_tenants(weights);
    weights[""] += context_.tenants.accounts.request_bytes_of(nullptr);
    for (const auto& [name, account] : context_.tenants.accounts)
      weights[name] += context_.tenants.accounts.request_bytes_of(&account) + account.summary_bytes;
    // A connection that has shown no credential yet belongs to no tenant.
    for (const auto& [connection, visitor] : visitors_)
      if (visitor.has_greeted) weights[tenant_of(visitor.account)] += buffered_bytes(connection);
  }
  context_.tenants.shedder.on_reading(reading, weights, context_.clock.now);
}

std::size_t FrontEnd::buffered_bytes(ConnectionId connection) const {
  return network_.backlog(connection) + network_.partial_bytes(connection) + proxy_.onward_bytes(connection);
}

/// A client takes `unavailable` as a reason to try again, so a tenant that is unloaded comes back by itself.
/// Connections that only publish or ask questions are left alone, unless together they hold much, or the tenant's
/// waiting requests do. A forwarded connection may have sessions at its far end, whose deliveries would fill its
/// buffers again.
void FrontEnd::shed_tenants() {
  constexpr std::size_t kOrdinaryBufferBytes = 1 << 20;
  for (const std::string& tenant : context_.tenants.shedder.take_news()) {
    const LoadShedder::Shed* shed = context_.tenants.shedder.find(tenant);
    if (!shed) continue;
    const bool is_unloaded = shed->stage == LoadShedder::Stage::unloaded;
    context_.telemetry.notice(is_unloaded ? "tenant_unloaded" : "tenant_refused",
                              (tenant.empty() ? "all clients" : tenant) + ": " + shed->reason());
    if (!is_unloaded) continue;
    const bool requests_hold_much =
        context_.tenants.accounts.request_bytes_of(context_.tenants.accounts.named(tenant)) > kOrdinaryBufferBytes;
    std::set<ConnectionId> to_cut;
    std::vector<std::pair<std::size_t, ConnectionId>> others;
    for (const auto& [connection, visitor] : visitors_) {
      if (!visitor.has_greeted || tenant_of(visitor.account) != tenant) continue;
      const bool may_refill = visitor.is_forwarded() && shed->cause == LoadShedder::Cause::memory;
      if (requests_hold_much || may_refill || edge_.has_sessions(connection)) {
        to_cut.insert(connection);
      } else {
        others.emplace_back(buffered_bytes(connection), connection);
      }
    }
    std::ranges::sort(others);
    std::size_t total_bytes = 0;
    for (const auto& [bytes, connection] : others)
      if ((total_bytes += bytes) > kOrdinaryBufferBytes) to_cut.insert(connection);
    for (const ConnectionId connection : to_cut) hang_up(connection, {Code::unavailable, shed->reason()});
    context_.clock.wake_at(context_.clock.now);
  }
}

bool FrontEnd::keeps_out(ConnectionId connection) {
  const LoadShedder::Shed* shed = context_.tenants.shedder.find(tenant_of(visitors_.at(connection).account));
  if (!shed || shed->stage != LoadShedder::Stage::unloaded) return false;
  hang_up(connection, {Code::unavailable, shed->reason()});
  return true;
}

}  // namespace weir
