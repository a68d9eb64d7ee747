#include "core/broker/clients/client_proxy.h"

#include "base/check.h"

namespace weir {

ClientProxy::ClientProxy(Context& context, Network& network, FrameProxy::OnClosed on_closed)
    : context_(context),
      network_(network),
      on_closed_(std::move(on_closed)),
      frame_proxy_(context.settings, context.clock, network, FrameProxy::Callers::clients,
                   std::bind_front(&ClientProxy::forget, this)) {}

BrokerId ClientProxy::broker_at(std::string_view address) const {
  if (address.empty()) return kNoBroker;  // See leave_address().
  for (std::uint32_t id = 0; id < context_.cluster.membership.members.size(); ++id) {
    const Member& member = context_.cluster.membership[BrokerId{id}];
    const bool is_meant =
        wire::is_advertised(address)
            ? !member.client_address.empty() && member.name == address.substr(wire::part_to_dial(address).size() + 1)
            : member.client_address == address;
    if (is_meant && (!member.retired || BrokerId{id} == context_.cluster.self)) return BrokerId{id};
  }
  return kNoBroker;
}

/// A tenant may take no more than it leaves free, so there is always room for the next.
bool ClientProxy::has_room(const Account* account, const TenantUse& tenant) const {
  const std::size_t free = kMostConnections - callers_.size();
  if (!account) return free > 0;
  const std::uint64_t quota = account->tenant.quotas.most.connections;
  return tenant.connections < free && (quota == 0 || tenant.connections < quota);
}

Error ClientProxy::open(ConnectionId caller, BrokerId target, const wire::Hello& hello, const Account* account) {
  WEIR_CHECK(context_.cluster.membership.has(target) && target != context_.cluster.self);
  TenantUse& tenant = tenants_[account];
  if (!has_room(account, tenant))
    return {Code::unavailable, "it proxies as many of the tenant's connections as it may"};
  if (tenant.opening.allowed_at() > context_.clock.now)
    return {Code::unavailable, "the tenant asks too often for connections to be proxied"};
  tenant.opening.charge(RateLimiter::price_of(1, kOpensPerSecond), context_.clock.now);
  ++tenant.connections;
  callers_.emplace(caller, Caller{&tenant, target});

  Buffer frame;
  wire::write(frame, hello);
  frame_proxy_.open(caller, context_.cluster.membership[target].client_address,
                    frame.view().substr(wire::kLengthBytes));
  return {};
}

void ClientProxy::forget(ConnectionId caller) {
  const auto entry = callers_.extract(caller);
  WEIR_CHECK(entry && entry.mapped().tenant->connections > 0);
  --entry.mapped().tenant->connections;
  on_closed_(caller);
}

std::size_t ClientProxy::onward_bytes(ConnectionId caller) const {
  if (!owns(caller)) return 0;
  const ConnectionId onward = frame_proxy_.other_side(caller);
  return network_.bytes_held(onward);
}

std::map<BrokerId, std::size_t> ClientProxy::by_target() const {
  std::map<BrokerId, std::size_t> counts;
  for (const auto& [connection, caller] : callers_) ++counts[caller.target];
  return counts;
}

}  // namespace weir
