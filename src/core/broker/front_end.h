#pragma once

#include "core/broker/caller.h"
#include "core/broker/clients/authenticator.h"
#include "core/broker/clients/connection_limits.h"
#include "core/broker/led_logs.h"
#include "core/broker/tenant_lease.h"

namespace weir {

/// Receives every frame from clients, and passes it to whatever handles it: the first frame to the Authenticator, Open
/// to the NameResolver, events to a stream, and changes and confirmations to the edge. Nothing but the first frame is
/// accepted from a client that has not been admitted. Roles owns it, and it owns the parts in clients/.
class FrontEnd {
 public:
  /// Answers an operator's request. It must call `reply` exactly once.
  using Ask = std::function<void(const Caller&, std::string_view json, std::function<void(std::string)> reply)>;

  FrontEnd(LogServices& services, Network& network, Directory& directory, Logs& logs, Edge& edge, Ask ask);

  void on_accepted(ConnectionId connection) { connections_.on_accepted(connection); }
  void on_frame(ConnectionId connection, Bytes frame);
  /// Whether on_frame() would leave the edge alone, so that transit may call it.
  bool is_for_transit(ConnectionId connection, Bytes frame) const;
  void on_closed(ConnectionId connection);
  void work();

  /// See NameResolver::unbind().
  void unbind(const std::string& name, std::uint64_t revision) { resolver_.unbind(name, revision); }
  /// See NameResolver::withdraw_invitations().
  void withdraw_invitations() { resolver_.withdraw_invitations(); }

  std::size_t connections() const { return connections_.all().size(); }
  std::size_t lookups_waiting() const { return limiter_.waiting(); }
  const ClientProxy& proxy() const { return connections_.proxy(); }
  /// Returns null in a cluster without security.
  TenantRegistry* tenants() { return authenticator_.registry(); }

 private:
  void on(ConnectionId connection, const wire::Open& open);
  void on(ConnectionId connection, const wire::Publish& publish);
  void on(ConnectionId connection, const wire::Change& change);
  void on(ConnectionId connection, const wire::Confirm& confirm);
  void on(ConnectionId connection, const wire::List& list);
  void on(ConnectionId connection, const wire::SaveBookmark& save);
  void on(ConnectionId connection, const wire::Close& close);
  void on(ConnectionId connection, const wire::AdminRequest& ask);
  void on(ConnectionId connection, const wire::Ping& ping);
  void close_channels(ConnectionId connection, bool will_return);

  Context& context_;
  TurnClock& clock_;
  Network& network_;
  PeerGossip& gossip_;
  bool has_given_up_ = false;  ///< See Pace::gives_up_everything().
  Logs& logs_;
  Edge& edge_;
  const Ask ask_;
  std::map<ConnectionId, std::uint32_t> unanswered_asks_;  ///< For each open connection that has sent an AdminRequest.

  DirectoryLimiter limiter_;  ///< Every operation on the directory that a client can cause goes through this.
  LedLogs led_logs_;
  ConnectionTable connections_;
  Authenticator authenticator_;
  std::optional<TenantLease> tenant_lease_;
  ConnectionLimits connection_limits_;
  NameLimits name_limits_;
  NameResolver resolver_;
  LoadMonitor load_monitor_;
};

}  // namespace weir
