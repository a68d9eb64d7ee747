#pragma once

#include <list>

#include "core/tenant/account.h"
#include "ports/directory.h"

namespace weir {

/// Keeps a broker's accounts in step with the directory, and checks credentials against them.
class TenantRegistry {
 public:
  /// Hears of every change to a tenant that was known.
  using OnChanged = std::function<void(Account& account, const Tenant& before)>;
  /// Whether the directory may be read, just now, for a credential that is not known here.
  using MayCheck = std::function<bool()>;
  using Verdict = std::function<void(Result<Account*>)>;
  /// Changes a tenant's record, or says why not. A tenant that does not exist yet has no pseudonym key.
  using Amendment = std::function<Error(Tenant&)>;

  /// `operator_hash` stands until the directory has a record of the operator.
  TenantRegistry(
      Directory& directory, Accounts& accounts, std::string operator_hash, OnChanged on_changed,
      MayCheck may_check = [] { return true; });

  /// Null if the credential is not known here, which may only mean that this broker is behind.
  Account* recognise(std::string_view credential);
  /// Refuses a credential as Code::unauthenticated only on the directory's word. It may answer at once.
  void check(std::string credential, Verdict verdict);

  /// Reads one tenant's record afresh.
  void refresh(const std::string& tenant, std::function<void(bool reached)> done);
  void amend(const std::string& tenant, Amendment amendment, std::function<void(Error)> done);

 private:
  /// A record on its way to the directory.
  struct Write {
    std::string bytes;
    std::function<void(Error)> done;  ///< Null once it has been called.
  };

  void adopt(const std::string& name, const Directory::Value& value);

  Directory& directory_;
  Accounts& accounts_;
  const std::string operator_hash_;
  const OnChanged on_changed_;
  const MayCheck may_check_;
  std::size_t checks_ = 0;
  std::list<Write> writes_;
};

}  // namespace weir
