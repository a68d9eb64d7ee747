// The edge: holding firms to their entitlements and quotas.

#include "session/edge.h"

namespace weir {

/// A session lives under one entitlement. Under another, a replay would bring events that it was never entitled to or
/// pass over some that it was owed, so it is ended in a way that its owner cannot miss.
bool Edge::check_entitlement(Session& session, const Registry::Session& record) {
  const std::uint64_t current = session.account->firm.entitlement_version;
  if (record.entitlement == current) return true;
  Group& group = *session.group;
  if (record.entitlement > current) {  // It is this broker that is behind.
    wire::write(network_.output(session.line->connection), wire::Redirect{session.channel, group.id()});
    return remove(session), false;
  }
  end_for_good(group, record, Code::entitlement_changed);
  end(session, reason_for(Code::entitlement_changed));
  return group.flush(), false;
}

/// Sessions that are away count too, since they cost memory and could all come back.
std::uint64_t Edge::count_subscriptions(const Account& account) const {
  std::uint64_t count = 0;
  for (const auto& [id, group] : groups_) {
    for (const auto& [number, record] : group.registry().sessions()) {
      if (!account.owns_session(record.name)) continue;
      const Session* session = group.attached(number);
      count += session && session->join_fence ? session->versions.size() : record.selectors.size();
    }
  }
  return count;
}

Error Edge::charge(Account& account, wire::Op op) {
  const Quotas& quotas = account.firm.quotas;
  if (op == wire::Op::subscribe && quotas.subscriptions) {
    // Sessions are deleted and groups move without telling the account, so its count is trusted only briefly, and
    // never for a refusal.
    const Duration trust = account.subscriptions < quotas.subscriptions ? context_.settings.heartbeat : Duration{};
    if (context_.now - account.counted_at > trust) {
      account.subscriptions = count_subscriptions(account);
      account.counted_at = context_.now;
    }
    if (account.subscriptions >= quotas.subscriptions)
      return {Code::quota_exceeded,
              "the firm may have " + std::to_string(quotas.subscriptions) + " subscriptions here"};
  }
  // Letting go is always allowed.
  if (op != wire::Op::unsubscribe && !account.spend_change(context_.now))
    return {Code::quota_exceeded,
            "the firm may make " + std::to_string(quotas.changes_per_second) + " changes a second"};
  if (op == wire::Op::subscribe) ++account.subscriptions;
  if (op == wire::Op::unsubscribe && account.subscriptions) --account.subscriptions;
  return {};
}

void Edge::enforce_lag_quotas(Group& group) {
  if (context_.accounts.empty() || !group.is_accepting()) return;
  group.flush();
  for (const auto& [number, record] : group.registry().sessions()) {
    const Account* account = context_.accounts.owner_of(record.name);
    const Duration limit = account ? 1s * Duration::rep(account->firm.quotas.lag_seconds) : 0s;
    if (limit == 0s || record.ended != Code::ok || clock_ - group.led_since() <= limit) continue;
    const bool is_away = !group.attached(number) && clock_ - group.away_since(number) > limit;
    if (is_away || lag_of(record.cursor) > limit) end_for_good(group, record, Code::session_expired);
  }
}

}  // namespace weir
