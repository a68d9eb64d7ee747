#pragma once

#include "core/edge/delivery/use_counts.h"
#include "core/tenant/account.h"

namespace weir {

/// Counts the different forms (see Form) among each tenant's filters at one edge. The index keeps separate trees for
/// each form, and an event may have to be matched against all of them, so a tenant may have only so many. Each form of
/// a tenant counts once for each of its terms, in Account::form_terms, for as long as some filter has it. The
/// FilterTable owns this.
class FormCounts {
 public:
  static constexpr std::size_t kMostTerms = 8192;

  /// Whether the tenant would stay within its limit if it added a filter of that form.
  bool has_room(const Account& account, Form form) const {
    return account.form_terms + form.terms <= kMostTerms || uses_.of(form.hash) > 0;
  }

  /// Putting a filter into the index, or taking it out, may mean going through the trees of all its tenant's forms.
  static Work work_to_load(const Account* account, Cost cost) {
    constexpr std::size_t kTermsThatDoubleTheWork = 128;
    return cost.work_to_load() * (1 + (account ? account->form_terms / kTermsThatDoubleTheWork : 0));
  }

  void add(Account& account, Form form) {
    if (uses_.add(form.hash) == 1) account.form_terms += form.terms;
  }
  void remove(Account& account, Form form) {
    if (uses_.remove(form.hash) == 0) account.form_terms -= form.terms;
  }

 private:
  UseCounts uses_;
};

}  // namespace weir
