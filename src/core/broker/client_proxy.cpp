#include "core/broker/client_proxy.h"

#include "base/check.h"
#include "protocol/client_messages.h"

namespace weir {

ClientProxy::ClientProxy(Context& context, Network& network, Forwarder::OnClosed on_closed)
    : context_(context),
      network_(network),
      on_closed_(std::move(on_closed)),
      forwarder_(context, network, Forwarder::Callers::clients, std::bind_front(&ClientProxy::forget, this)) {}

BrokerId ClientProxy::broker_at(std::string_view address) const {
  for (std::uint32_t id = 0; id < context_.roster.members.size(); ++id) {
    const Member& member = context_.roster[BrokerId{id}];
    if (member.client_address == address && !member.retired && BrokerId{id} != context_.self) return BrokerId{id};
  }
  return kNoBroker;
}

/// A firm may take no more than it leaves free, so there is always room for the next.
bool ClientProxy::has_room(const Account* account, const FirmUse& firm) const {
  const std::size_t free = kMostConnections - callers_.size();
  if (!account) return free > 0;
  const std::uint64_t quota = account->firm.quotas.most.connections;
  return firm.connections < free && (quota == 0 || firm.connections < quota);
}

Error ClientProxy::open(ConnectionId caller, BrokerId target, Bytes credential, const Account* account) {
  WEIR_CHECK(context_.roster.has(target) && target != context_.self);
  FirmUse& firm = firms_[account];
  if (!has_room(account, firm)) return {Code::unavailable, "it forwards as many of the firm's connections as it may"};
  if (firm.opening.solvent_at() > context_.now)
    return {Code::unavailable, "the firm asks too often for connections to be forwarded"};
  firm.opening.owe(Meter::price_of(1, kOpensPerSecond), context_.now);
  ++firm.connections;
  callers_.emplace(caller, Caller{&firm, target});

  Buffer hello;
  wire::write(hello, wire::Hello{.credential = credential});
  forwarder_.open(caller, context_.roster[target].client_address, hello.view().substr(wire::kLengthBytes));
  return {};
}

void ClientProxy::forget(ConnectionId caller) {
  const auto entry = callers_.extract(caller);
  WEIR_CHECK(entry && entry.mapped().firm->connections > 0);
  --entry.mapped().firm->connections;
  on_closed_(caller);
}

std::size_t ClientProxy::onward_bytes(ConnectionId caller) const {
  if (!owns(caller)) return 0;
  const ConnectionId onward = forwarder_.other_side(caller);
  return network_.backlog(onward) + network_.partial_bytes(onward);
}

std::map<BrokerId, std::size_t> ClientProxy::by_target() const {
  std::map<BrokerId, std::size_t> counts;
  for (const auto& [connection, caller] : callers_) ++counts[caller.target];
  return counts;
}

}  // namespace weir
