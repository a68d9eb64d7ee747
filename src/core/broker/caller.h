#pragma once

#include "core/tenant/account.h"

namespace weir {

/// Who sent an admin request. Without an account it may do anything: the cluster has no security, or the request is the
/// broker's own.
struct Caller {
  Account* account = nullptr;
  std::string credential_id;

  bool may_administer() const { return !account || account->tenant.rights.administer; }
  bool may_monitor() const { return !account || account->tenant.rights.may_monitor(); }
  /// The name under which the cluster keeps a session that it has named. Only an administrator can name another's.
  std::string session_name(std::string_view given) const {
    return may_administer() ? std::string(given) : account->session_name(given);
  }
  /// For audit lines.
  std::string describe() const { return account ? account->name + " (credential " + credential_id + ")" : "a client"; }
};

}  // namespace weir
