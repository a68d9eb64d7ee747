#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/check.h"
#include "base/sparse_array.h"
#include "core/tenant/account.h"
#include "matching/filter/filter.h"

namespace weir {

/// Counts the different forms (see Form) among each tenant's filters at one edge. The index keeps separate trees for
/// each form, and an event may have to be matched against all of them, so a tenant may have only so many. The
/// FilterTable owns it, and numbers the filters. Each form of a tenant counts once for each of its terms, for as long
/// as some filter has it.
class FormCounts {
 public:
  static constexpr std::size_t kMostTerms = 8192;

  /// Whether the tenant would stay within its limit if it added the filter.
  bool has_room(const Account& account, const Filter& filter) const {
    const auto tenant = tenants_.find(&account);
    if (tenant == tenants_.end() || tenant->second.terms + kMaxTerms <= kMostTerms) return true;
    const Form form = form_of(filter.encoded_terms());
    return tenant->second.terms + form.terms <= kMostTerms || tenant->second.uses.contains(form.hash);
  }

  /// Putting a filter into the index, or taking it out, may mean going through the trees of all its tenant's forms.
  Work work_to_load(const Account* account, Cost cost) const {
    constexpr std::size_t kTermsThatDoubleTheWork = 128;
    const auto tenant = account ? tenants_.find(account) : tenants_.end();
    return cost.work_to_load() * (1 + (tenant == tenants_.end() ? 0 : tenant->second.terms / kTermsThatDoubleTheWork));
  }

  void add(std::uint32_t filter, const Account& account, Form form) {
    filters_.occupy(filter) = {&account, form.hash};
    Tenant& tenant = tenants_[&account];
    Use& use = tenant.uses.try_emplace(form.hash, Use{0, form.terms}).first->second;
    if (use.filters == 0) tenant.terms += use.terms;
    ++use.filters;
  }

  /// Returns the filter's tenant, or null if it was never added.
  const Account* remove(std::uint32_t filter) {
    if (filter >= filters_.end() || !filters_[filter].account) return nullptr;
    const auto [account, hash] = filters_[filter];
    filters_.vacate(filter);
    Tenant& tenant = tenants_.at(account);
    const auto use = tenant.uses.find(hash);
    WEIR_CHECK(use != tenant.uses.end());
    --use->second.filters;
    if (use->second.filters == 0) {
      tenant.terms -= use->second.terms;
      tenant.uses.erase(use);
    }
    return account;
  }

  std::size_t spare_bytes() const { return filters_.spare_bytes(); }

 private:
  struct Counted {
    const Account* account = nullptr;
    std::uint64_t hash = 0;
  };
  struct Use {
    std::uint32_t filters, terms;
  };
  struct Tenant {
    boost::unordered_flat_map<std::uint64_t, Use> uses;  ///< By the form's hash.
    std::size_t terms = 0;
  };

  boost::unordered_flat_map<const Account*, Tenant> tenants_;
  SparseArray<Counted> filters_;
};

}  // namespace weir
