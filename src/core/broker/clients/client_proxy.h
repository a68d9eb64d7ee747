#pragma once

#include "core/cluster/context.h"
#include "core/cluster/forwarder.h"
#include "core/tenant/account.h"
#include "protocol/client_messages.h"

namespace weir {

/// Passes clients' connections on to brokers that they cannot reach (wire::Forward). The broker at the far end checks
/// the client's credential for itself and applies every quota, so a client gains nothing but a path.
///
/// The front end owns it, and has checked the credential before it calls open(). It dials only brokers of the
/// membership. It bounds how many connections each tenant has here, and how fast it opens them, since each costs a TLS
/// handshake.
class ClientProxy {
 public:
  static constexpr std::size_t kMostConnections = 4096;
  static constexpr std::uint64_t kOpensPerSecond = 200;  ///< For each tenant.

  /// `on_closed` is told of every caller that open() took on, once its connection has been closed.
  ClientProxy(Context& context, Network& network, Forwarder::OnClosed on_closed);

  /// The broker in service, other than this one, that has that client address. Otherwise kNoBroker.
  BrokerId broker_at(std::string_view address) const;
  /// Says why not, or else takes on the connection. Without security there is no `account`.
  Error open(ConnectionId caller, BrokerId target, const wire::Hello& hello, const Account* account);

  /// These take a caller's connection, or the one that was dialled for it.
  bool owns(ConnectionId connection) const { return forwarder_.owns(connection); }
  void on_frame(ConnectionId connection, Bytes frame) { forwarder_.on_frame(connection, frame); }
  void close(ConnectionId connection) { forwarder_.on_closed(connection); }

  void work() { forwarder_.work(); }
  std::size_t connections() const { return callers_.size(); }
  /// What is buffered on the connection that was dialled for this caller.
  std::size_t onward_bytes(ConnectionId caller) const;
  /// How many connections are being passed on to each broker.
  std::map<BrokerId, std::size_t> by_target() const;

 private:
  struct TenantUse {
    std::size_t connections = 0;
    Meter opening;
  };
  struct Caller {
    TenantUse* tenant;
    BrokerId target;
  };

  bool has_room(const Account* account, const TenantUse& tenant) const;
  void forget(ConnectionId caller);

  Context& context_;
  Network& network_;
  const Forwarder::OnClosed on_closed_;
  Forwarder forwarder_;
  std::map<const Account*, TenantUse> tenants_;
  std::map<ConnectionId, Caller> callers_;
};

}  // namespace weir
