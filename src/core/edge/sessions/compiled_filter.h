#pragma once

#include <span>
#include <vector>

#include "core/tenant/account.h"
#include "matching/filter/filter.h"

namespace weir {

/// What a filter can cause in summaries. A *key* is one value in terms of one form, and a term with no set has its
/// bounds as its key. See KeyCounts.
struct FilterKeys {
  std::vector<std::uint64_t> hashes;  ///< No two tenants have one in common.
  std::uint64_t digest = 0;           ///< Their sum, which stands for all of them.
};

/// A filter, with all that an edge needs to know about it and that depends on nothing else.
struct CompiledFilter {
  Filter filter;
  Cost cost;
  std::uint32_t text_bytes = 0;
  // These two are set only for a tenant's filter.
  Form form;  ///< No two tenants have a hash in common.
  FilterKeys keys;
};

/// Compiles one tenant's selectors. It has its own copy of what it needs, so any thread may use it.
class FilterCompiler {
 public:
  /// `account` is null in a cluster without security.
  explicit FilterCompiler(const Account* account)
      : entitlement_(account ? account->entitlement : Restriction()),
        tenant_(reinterpret_cast<std::uintptr_t>(account)) {}

  /// Restricts the filter to what the tenant is entitled to. It reuses the memory of `compiled`, whose cost and size it
  /// sets even if it fails.
  Error compile(Bytes selector, CompiledFilter& compiled, SelectorOrigin origin = SelectorOrigin::offered) const;
  /// See Restriction::confine_by_reference().
  void set_shares_entitlement(bool shares) { shares_entitlement_ = shares; }

 private:
  Restriction entitlement_;
  std::uint64_t tenant_;  ///< It seeds the hashes.
  bool shares_entitlement_ = false;
};

}  // namespace weir
