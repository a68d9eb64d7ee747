#include "gateway/service/tenants.h"

#include <algorithm>
#include <vector>

namespace weir::gateway {
namespace {

/// Resuming a tenant wakes all its connections, so it is considered only this often.
constexpr Duration kReviewInterval = 10ms;

void wake_all(const TenantState& tenant) {
  for (ChargedConnection* connection : tenant.connections) connection->wake();
}

}  // namespace

Tenants::Tenants(std::size_t most_descriptors, std::size_t most_bytes, bool is_secure)
    : descriptors_(most_descriptors, is_secure ? 3 : 0),
      kept_(most_bytes / 2, is_secure ? 3 : 0),
      buffered_(most_bytes / 4, is_secure ? 1 : 0) {}

TenantState& Tenants::named(const std::string& name) {
  TenantState& tenant = tenants_[name];
  tenant.name = name;
  return tenant;
}

Error Tenants::check_room(const TenantState& tenant, std::size_t descriptors, std::size_t kept_bytes) const {
  if (!descriptors_.has_room_for(descriptors))
    return {Code::unavailable, "this broker has no room for more STOMP clients"};
  if (descriptors > 0 && !descriptors_.has_room_for(descriptors, tenant.usage.descriptors))
    return {Code::quota_exceeded, "the tenant's STOMP clients have their share of this broker's open files"};
  if (!kept_.has_room_for(kept_bytes, tenant.usage.kept_bytes)) {
    return {Code::quota_exceeded,
            "the tenant's STOMP connections and subscriptions have their share of this broker's stomp_bytes"};
  }
  return {};
}

/// A tenant that holds little is never slowed, whatever others have done to the pool.
bool Tenants::has_buffers_to_spare(const TenantState& tenant, std::size_t spare) const {
  const std::size_t held = tenant.usage.buffered_bytes;
  return held <= buffered_.limit() / 64 || buffered_.has_room_for(spare, held);
}

void Tenants::charge(TenantState& tenant, ChargedConnection& connection, const Usage& usage, Instant now) {
  descriptors_.charge(tenant.usage.descriptors, connection.usage.descriptors, usage.descriptors);
  kept_.charge(tenant.usage.kept_bytes, connection.usage.kept_bytes, usage.kept_bytes);
  buffered_.charge(tenant.usage.buffered_bytes, connection.usage.buffered_bytes, usage.buffered_bytes);
  tenant.usage.idle_connections += usage.idle_connections;
  tenant.usage.idle_connections -= std::exchange(connection.usage.idle_connections, usage.idle_connections);
  if (buffered_.used() > 2 * buffered_.limit()) next_review_ = now;
  if (!has_buffers_to_spare(tenant, 0)) slow(tenant, now);
}

void Tenants::slow(TenantState& tenant, Instant now) {
  next_review_ = std::min(next_review_, now + kReviewInterval);
  if (tenant.are_buffers_full()) return;
  tenant.full_since = now;
  wake_all(tenant);
}

Instant Tenants::review(Instant now) {
  if (now < next_review_) return next_review_;
  // The heaviest goes first, since what it gives up may be enough for the others.
  std::vector<TenantState*> by_size;
  for (auto& [name, tenant] : tenants_)
    if (tenant.usage.buffered_bytes > 0 || tenant.are_buffers_full()) by_size.push_back(&tenant);
  std::ranges::sort(by_size, std::greater(), [](const TenantState* tenant) { return tenant->usage.buffered_bytes; });

  next_review_ = kNever;
  bool is_heavier_one_full = false;
  for (TenantState* tenant : by_size) {
    const bool is_overdue = tenant->full_since <= now - kTimeout && !has_buffers_to_spare(*tenant, 0);
    if ((is_overdue && !is_heavier_one_full) || buffered_.used() > 2 * buffered_.limit()) shed_from(*tenant);
    if (!has_buffers_to_spare(*tenant, 0)) {
      slow(*tenant, now);
      is_heavier_one_full = true;
    } else if (tenant->are_buffers_full()) {
      tenant->full_since = kNever;
      wake_all(*tenant);
    }
  }
  return next_review_;
}

/// Ends the tenant's largest connections, until the rest have some room to work in.
void Tenants::shed_from(TenantState& tenant) {
  std::vector<ChargedConnection*> by_size(tenant.connections.begin(), tenant.connections.end());
  std::ranges::sort(by_size, std::greater(),
                    [](const ChargedConnection* connection) { return connection->usage.buffered_bytes; });
  for (ChargedConnection* connection : by_size) {
    const bool is_far_over = buffered_.used() > 2 * buffered_.limit();
    if (connection->usage.buffered_bytes == 0) return;
    if (!is_far_over && has_buffers_to_spare(tenant, tenant.usage.buffered_bytes / 4)) return;
    connection->shed(
        {Code::quota_exceeded,
         "the tenant's STOMP connections have filled their share of this broker's stomp_bytes with what is "
         "unread, unacknowledged or half sent, and this one held the most"});
    WEIR_CHECK(connection->usage.buffered_bytes == 0);
  }
}

}  // namespace weir::gateway
