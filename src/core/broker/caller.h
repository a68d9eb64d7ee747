#pragma once

#include "core/cluster/membership.h"
#include "core/tenant/account.h"
#include "protocol/client/connection.h"

namespace weir {

/// What to tell a client that is to reach the member. It `is_outside` if it did not dial a broker's own address.
inline std::string address_for_client(const Member& member, bool is_outside) {
  const bool is_advertised = is_outside && !member.advertised_address.empty() && !member.client_address.empty();
  return is_advertised ? member.advertised_address + wire::kBeforeBroker + member.name : member.client_address;
}

/// Who sent an admin request. Without an account it may do anything: the cluster has no security, or the request is the
/// broker's own.
struct Caller {
  Account* account = nullptr;
  std::string credential_id;
  SessionScope scope = {};
  bool is_outside = false;

  /// It must have an account.
  Rights rights() const { return scope.limit(account->tenant.rights); }
  bool may_administer() const { return !account || rights().administer; }
  bool may_monitor() const { return !account || rights().may_monitor(); }
  /// The name under which the cluster keeps a session that it has named. Only an administrator can name another's.
  std::string session_name(std::string_view given) const {
    return may_administer() ? std::string(given) : account->session_name(given);
  }
  /// For audit lines.
  std::string describe() const { return account ? account->name + " (credential " + credential_id + ")" : "a client"; }
};

}  // namespace weir
