#pragma once

#include "core/cluster/context.h"
#include "core/cluster/frame_proxy.h"
#include "core/tenant/account.h"
#include "protocol/client/connection.h"

namespace weir {

/// Acts as a proxy between clients and brokers that they cannot reach (wire::Forward). The broker at the far end checks
/// the client's credential for itself and applies every quota, so a client gains nothing but a path.
///
/// The ConnectionTable owns it, and the credential has been checked before open() is called. It dials only brokers of
/// the membership. It bounds how many connections each tenant has here, and how fast it opens them, since each costs a
/// TLS handshake.
class ClientProxy {
 public:
  static constexpr std::size_t kMostConnections = 4096;
  static constexpr std::uint64_t kOpensPerSecond = 200;  ///< For each tenant.

  /// `on_closed` is told of every caller that open() took on, once its connection has been closed.
  ClientProxy(Context& context, Network& network, FrameProxy::OnClosed on_closed);

  /// The broker that has that client address or advertised address, if it is this one or is not retired. Otherwise
  /// kNoBroker.
  BrokerId broker_at(std::string_view address) const;
  /// Starts to proxy the connection, or returns why it cannot. Without security there is no `account`.
  Error open(ConnectionId caller, BrokerId target, const wire::Hello& hello, const Account* account);

  /// These take a caller's connection, or the one that was dialled for it.
  bool owns(ConnectionId connection) const { return frame_proxy_.owns(connection); }
  void on_frame(ConnectionId connection, Bytes frame) { frame_proxy_.on_frame(connection, frame); }
  void close(ConnectionId connection) { frame_proxy_.on_closed(connection); }

  void work() { frame_proxy_.work(); }
  std::size_t connections() const { return callers_.size(); }
  /// What is buffered on the connection that was dialled for this caller.
  std::size_t onward_bytes(ConnectionId caller) const;
  /// How many connections are being proxied to each broker.
  std::map<BrokerId, std::size_t> by_target() const;

 private:
  struct TenantUse {
    std::size_t connections = 0;
    RateLimiter opening;
  };
  struct Caller {
    TenantUse* tenant;
    BrokerId target;
  };

  bool has_room(const Account* account, const TenantUse& tenant) const;
  void forget(ConnectionId caller);

  Context& context_;
  Network& network_;
  const FrameProxy::OnClosed on_closed_;
  FrameProxy frame_proxy_;
  std::map<const Account*, TenantUse> tenants_;
  std::map<ConnectionId, Caller> callers_;
};

}  // namespace weir
