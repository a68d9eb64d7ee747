#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <vector>

#include "core/edge/filters/use_counts.h"
#include "core/tenant/account.h"
#include "matching/filter/dimension_counts.h"
#include "matching/filter/filter.h"

namespace weir {

/// Counts the different forms (see Form) among each tenant's filters at one edge. The index keeps separate trees for
/// each form, and an event may have to be matched against all of them, so a tenant may have only so many. Each form of
/// a tenant counts once for each of its terms, in Account::form_terms, for as long as some filter has it. The
/// FilterTable owns this.
///
/// It also counts the different expressions in those forms, since the edge and its relays compute each for every event.
/// And it charges the tenant for the different dimensions that they test, in Account::summary_bytes.
class FormCounts {
 public:
  static constexpr std::size_t kMostTerms = 8192, kMostExpressions = 128;

  /// Whether the tenant would stay within its limit if it added a filter of that form.
  bool has_room(const Account& account, Form form) const {
    return account.form_terms + form.terms <= kMostTerms || uses_.of(form.hash) > 0;
  }
  /// The same for the limit on expressions. `form` is the filter's.
  bool has_room_for_expressions(const Account& account, Form form, const Filter& filter) const;

  /// Putting a filter into the index, or taking it out, may mean going through the trees of all its tenant's forms.
  /// So the tenant is charged this many times the estimate. Slices go by the clock, since it seldom takes that long.
  static Work surcharge(const Account* account) {
    constexpr std::size_t kTermsThatDoubleTheWork = 128;
    return 1 + (account ? account->form_terms / kTermsThatDoubleTheWork : 0);
  }

  /// What add() would return.
  std::uint64_t growth(const Account& account, Form form, const Filter& filter) const;
  /// Returns how many bytes it has charged.
  std::uint64_t add(Account& account, Form form, const Filter& filter);
  /// These take a form's hash.
  void remove(std::uint64_t form);
  void prefetch(std::uint64_t form) const { uses_.prefetch(form); }
  /// How many tenants have filters.
  std::size_t tenants() const { return tenants_; }

 private:
  struct Known {
    Account* account;
    std::uint32_t terms;
    std::vector<std::uint64_t> expressions, dimensions;
  };

  UseCounts uses_;
  std::size_t tenants_ = 0;
  boost::unordered_flat_map<std::uint64_t, Known> known_;  ///< Only a form's first and last use touch this.
  /// For each tenant that has any, how many forms have each expression.
  boost::unordered_flat_map<const Account*, boost::unordered_flat_map<std::uint64_t, std::uint32_t>> expressions_;
  boost::unordered_flat_map<const Account*, DimensionCounts> dimensions_;
};

}  // namespace weir
