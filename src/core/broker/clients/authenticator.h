#pragma once

#include <set>

#include "core/broker/clients/connection_table.h"
#include "core/tenant/directory_limiter.h"
#include "core/tenant/tenant_registry.h"

namespace weir {

/// Handles a connection's first frame: it checks the protocol version, the credential and the tenant's quota of
/// connections, and then admits or rejects the client. It also closes connections whose credential is revoked or
/// expires.
///
/// The FrontEnd owns it. In a cluster without security it admits every client that speaks the protocol.
class Authenticator {
 public:
  /// Returns whether this broker's link to that one has failed, in which case it cannot be a proxy for it.
  using IsDown = std::function<bool(BrokerId)>;

  Authenticator(Context& context, Network& network, Directory& directory, DirectoryLimiter& limiter,
                ConnectionTable& connections, IsDown is_down);

  /// Both of these may have to ask the directory about the credential. The connection is not read meanwhile.
  void on(ConnectionId connection, const wire::Hello& hello) { authenticate(connection, hello, kNoBroker); }
  void on(ConnectionId connection, const wire::Forward& forward);

  /// Closes those of the tenants that Tenancy::check_record() now refuses.
  void close_doubtful_connections();
  void close_expired_connections();

  /// Returns null in a cluster without security.
  TenantRegistry* registry() { return registry_ ? &*registry_ : nullptr; }

 private:
  // In these three, `proxy_target` is kNoBroker for a client that wants this broker itself.
  void authenticate(ConnectionId connection, const wire::Hello& hello, BrokerId proxy_target);
  void check_tenant(ConnectionId connection, Account& account, Bytes credential, BrokerId proxy_target);
  void admit(ConnectionId connection, ConnectionTable::Identity identity, Bytes credential, BrokerId proxy_target);
  bool has_expired(const CredentialTerms& terms) const;
  void on_tenant_changed(const Account& account, const Tenant& before);

  Context& context_;
  Network& network_;
  ConnectionTable& connections_;
  const IsDown is_down_;
  std::optional<TenantRegistry> registry_;
  std::set<std::string, std::less<>> expired_;  ///< The hashes of those whose connections have been closed.
};

}  // namespace weir
