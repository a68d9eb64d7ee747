#pragma once

#include <list>

#include "core/tenant/account.h"
#include "ports/directory.h"

namespace weir {

/// Keeps a broker's accounts up to date with the directory, and checks credentials against them. The Authenticator
/// owns it, in a secure cluster only. An account is only ever replaced by a newer revision of its record.
///
/// A broker that has never been able to use the directory admits nobody, not even the operator. Its disk and etcd may
/// both be from before a revocation.
class TenantRegistry {
 public:
  /// Called for every change to a tenant that this broker already knew.
  using OnChanged = std::function<void(Account& account, const Tenant& before)>;
  /// Whether the directory may be read, just now, for a credential that is not known here.
  using MayCheck = std::function<bool()>;
  using OnChecked = std::function<void(Result<Account*>)>;
  /// Changes a tenant's record, or says why not. A tenant that does not exist yet has no pseudonym key.
  using Edit = std::function<Error(Tenant&)>;

  /// `operator_hash` is used until the directory has a record of the operator.
  TenantRegistry(
      Directory& directory, Accounts& accounts, std::string operator_hash, OnChanged on_changed,
      MayCheck may_check = [] { return true; });

  /// Reads the operator's record about once a second until an answer has come, and then does the same for
  /// learn_of_all(). It also writes Account::fatal_sessions_to_record. Call it at each housekeeping.
  void do_housekeeping(Instant now);

  /// A broker learns of the tenants and their changes one by one. This calls `done` once it has heard of all that the
  /// directory holds now, or with false, which may be before it returns, if the directory cannot be asked.
  void learn_of_all(std::function<void(bool reached)> done);

  /// Null if the credential is not known here, which may only mean that this broker is behind.
  Account* recognise(std::string_view credential);
  /// Checks a credential, asking the directory if it is well formed but not known here. If the directory cannot be
  /// asked, the error is Code::unavailable. `done` may be called before this returns.
  void check(std::string credential, OnChecked done);

  /// Reads one tenant's record afresh.
  void refresh(const std::string& tenant, std::function<void(bool reached)> done);
  /// Applies `edit` to the tenant's latest record and writes the result. It starts again if another write comes first.
  /// A wider entitlement needs the streams' present `offsets`.
  void update(const std::string& tenant, Edit edit, std::function<void(Error)> done,
              const std::vector<Offset>& offsets = {});

 private:
  /// A record on its way to the directory.
  struct Write {
    std::string bytes;
    std::function<void(Error)> done;  ///< Null once it has been called.
  };

  bool knows_operator() const { return accounts_.named(kOperator) != nullptr; }
  void record_fatal_sessions(Instant now);
  void apply_record(const std::string& name, const Directory::Value& value);
  void set_record(const std::string& name, const Directory::Value& value);

  Directory& directory_;
  Accounts& accounts_;
  const std::string operator_hash_;
  const OnChanged on_changed_;
  const MayCheck may_check_;
  std::size_t checks_ = 0;
  std::list<Write> writes_;
  bool has_learnt_of_all_ = false;
  Instant next_fatal_write_;  ///< kNever while one is under way.
  Instant next_read_;         ///< kNever while housekeeping's last read is under way.
};

}  // namespace weir
