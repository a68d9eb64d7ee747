#pragma once

#include "core/cluster/context.h"
#include "protocol/client/opening.h"

namespace weir {

/// Limits how many sessions and publishers clients may create, and how often they may reopen them. The limits come
/// from the broker's settings and from the tenant's quotas. The FrontEnd owns it, and the NameResolver consults it.
///
/// Wherever it takes an account, null stands for the clients of a cluster without security, who have no quotas.
class NameLimits {
 public:
  /// What it needs to know of the logs that this broker leads.
  class Counts {
   public:
    virtual ~Counts() = default;
    virtual std::size_t sessions() const = 0;
    /// Returns zero unless this broker leads the stream.
    virtual std::size_t publishers_in(LogId stream) const = 0;
    virtual std::size_t publishers_of(const Account& account) const = 0;
    /// Returns why the tenant's quota does not allow one more, if it does not.
    virtual Error check_quota(const Account& account, const Resource& resource) = 0;
    /// Returns a hash that changes whenever `seed` does, or the sessions, filters or publishers in the logs may have.
    virtual std::uint64_t fingerprint(std::uint64_t seed) const = 0;
    /// Counts every tenant's sessions and filters again, into its account.
    virtual void recount_sessions() = 0;
  };

  NameLimits(Context& context, Counts& counts) : context_(context), counts_(counts) {}

  /// Returns why a new name may not be added to `log`, if it may not.
  Error check_new_name(Account* account, wire::Role role, LogId log);
  /// The same, before the name's binding is written to the directory.
  Error check_new_binding(Account* account, wire::Role role, LogId log);
  /// Returns true if the tenant has room for one more name, but this broker must first reserve it, and asks for that.
  bool must_await_reservation(Account* account, wire::Role role);
  /// Whether that refusal of a new name rests on other brokers' names, of which one may just have been deleted.
  static bool may_be_out_of_date(const Account* account, wire::Role role, const Error& refusal);
  /// While names are lost, deleting an unknown session leaves a binding that frees its name. A tenant could fill the
  /// directory so, and may therefore free only as many names through this process as it may have sessions.
  Error check_freeing(const Account* account) const;
  void on_freed(const Account* account) { ++names_freed_[account]; }
  /// Charges the tenant for opening a name that its log already knows, or returns false if it does that too often.
  /// Reopening needs no lookup in the directory, but it does add an entry to the log.
  bool allow_reopening(Account* account, const wire::Open& open);
  /// Returns false if the Open has an advertisement, and compiling the tenant's others has used its share of time.
  bool allow_advertising(const Account* account, const wire::Open& open);

  /// Brings every account's usage up to date, unless the logs are as they were at the last call.
  void recount_if_changed();

 private:
  Context& context_;
  Counts& counts_;
  std::uint64_t fingerprint_at_count_ = 0;
  std::map<const Account*, std::uint64_t> names_freed_;
};

}  // namespace weir
